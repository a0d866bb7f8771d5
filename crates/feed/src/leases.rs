//! How a mirror knows that it has missed no recent change to a region, such as a revocation.
//!
//! Hearing from the region's owner proves nothing: its words may have been held up, and it may have a
//! successor. So the mirror asks, and names the time by its own clock. An owner that is sure to have no
//! successor sends that time back in the region's feed, behind all that it has committed. The mirror then
//! has every change that was acknowledged before it asked. No two clocks are compared, and no heartbeat counts.
//!
//! All moments here are the steady clock's, so no overload stretches a lease.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Moment, RegionId, ServerId, timing};

/// A lease is renewed for this long after it was last needed.
const LINGER: Duration = Duration::from_secs(10);

/// One mirror's leases. A mirror that needs none asks for none.
#[derive(Debug, Default)]
pub(crate) struct Leases {
    leases: BTreeMap<RegionId, Lease>,
    /// An avatar may step into any of these at any time, so they are all leased while any region is needed.
    nearby: Vec<RegionId>,
    /// When a lease was last needed, if the nearby ones have yet to be told.
    needed_at: Option<Moment>,
}

#[derive(Debug, Default)]
struct Lease {
    needed_at: Moment,
    /// Which owner was last asked, and when.
    asked: Option<(ServerId, Moment)>,
    /// It holds until then, even if the region changes owner.
    ends: Moment,
}

impl Leases {
    pub fn set_nearby(&mut self, regions: Vec<RegionId>) {
        self.nearby = regions;
    }

    /// Whether the lease on `region` covers a `moment`, which may be past. From now on it is kept up.
    pub fn require(&mut self, moment: Moment, region: RegionId) -> bool {
        let lease = self.leases.entry(region).or_default();
        lease.needed_at = lease.needed_at.max(moment);
        self.needed_at = self.needed_at.max(Some(lease.needed_at));
        moment < lease.ends
    }

    /// The region's feed has brought the answer to a request that was made at `asked_at`.
    pub fn extend(&mut self, region: RegionId, asked_at: Moment) {
        if let Some(lease) = self.leases.get_mut(&region)
            && lease.asked.is_some_and(|(_, last)| asked_at <= last)
        {
            lease.ends = lease.ends.max(asked_at + timing::FEED_LEASE);
        }
    }

    /// The regions to ask each owner about now.
    pub fn poll_renewals(
        &mut self,
        now: Moment,
        owner_of: impl Fn(RegionId) -> Option<ServerId>,
    ) -> BTreeMap<ServerId, Vec<RegionId>> {
        if let Some(needed_at) = self.needed_at.take() {
            for &region in &self.nearby {
                self.leases.entry(region).or_default().needed_at = needed_at;
            }
        }
        self.leases.retain(|_, lease| now - lease.needed_at < LINGER);
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for (&region, lease) in &mut self.leases {
            let Some(owner) = owner_of(region) else { continue };
            // All are due on the same beat, so that one owner's share a message.
            let is_due = lease.asked.is_none_or(|(server, then)| {
                server != owner || now >= then.next_beat(timing::LEASE_RENEWAL, Duration::ZERO)
            });
            if is_due {
                lease.asked = Some((owner, now));
                by_owner.entry(owner).or_default().push(region);
            }
        }
        by_owner
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::tests::at;

    const HERE: RegionId = RegionId(0);
    const NEXT_DOOR: RegionId = RegionId(1);

    fn renewed(leases: &mut Leases, ms: u64, owner: u32) -> Vec<RegionId> {
        leases.poll_renewals(at(ms), |_| Some(ServerId(owner))).into_values().flatten().collect()
    }

    #[test]
    fn a_lease_runs_from_when_it_was_asked_for() {
        let mut leases = Leases::default();
        assert!(!leases.require(at(0), HERE));
        assert_eq!(renewed(&mut leases, 0, 0), [HERE]);
        leases.extend(HERE, at(0));
        assert_eq!([299, 300].map(|ms| leases.require(at(ms), HERE)), [true, false]);
    }

    #[test]
    fn nearby_regions_are_leased_while_any_is_needed_and_a_new_owner_is_asked_at_once() {
        let mut leases = Leases::default();
        leases.set_nearby(vec![NEXT_DOOR]);
        assert_eq!(renewed(&mut leases, 0, 0), []);
        leases.require(at(0), HERE);
        assert_eq!(renewed(&mut leases, 0, 0), [HERE, NEXT_DOOR]);
        assert_eq!(renewed(&mut leases, 20, 0), []);
        assert_eq!(renewed(&mut leases, 40, 1), [HERE, NEXT_DOOR]);
        assert_eq!(renewed(&mut leases, 100, 1), [HERE, NEXT_DOOR]);
        assert_eq!(renewed(&mut leases, 10_000, 1), []);
    }
}
