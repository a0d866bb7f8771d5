//! Letting a faster follower lead a region that is too much for this host.
//!
//! All of a region's replicas apply the same log, and its leader does under twice the work of a
//! follower. So a follower that is less than half as busy as its leader would lead with more ease. The
//! region's first choice of leader says in its heartbeats whom it has ceded the region to, and every
//! replica follows that in place of the map's order.

use std::collections::BTreeMap;

use meridian_mesh::{Health, Load, Presence};
use meridian_placement::Map;
use meridian_world::{Moment, RegionId, ServerId, timing};

/// Above this, a host has too little slack for a snapshot or a hiccup.
const TOO_BUSY: Load = Load(75);
/// A follower that is no busier than this would be about half busy as the leader.
const EASY: Load = Load(25);

#[derive(Default)]
pub(crate) struct Ceding {
    /// Each region that this server has ceded, and to whom.
    ceded: BTreeMap<RegionId, ServerId>,
    /// Since when this host has been too busy, and the work that each of its regions had done by then.
    too_busy_since: Option<(Moment, BTreeMap<RegionId, u64>)>,
    /// When it was last too busy to take its regions back.
    uneasy_at: Moment,
}

impl Ceding {
    pub fn ceded(&self) -> impl Iterator<Item = (RegionId, ServerId)> {
        self.ceded.iter().map(|(region, server)| (*region, *server))
    }

    /// Call it once a heartbeat. `work` counts all that each region of this owner has done, and `said`
    /// is what a peer last said, if it can be reached.
    pub fn review<'a>(
        &mut self,
        now: Moment,
        me: ServerId,
        busy: Load,
        map: &Map,
        work: impl Iterator<Item = (RegionId, u64)>,
        said: impl Fn(ServerId) -> Option<&'a Presence>,
    ) {
        let is_mine = |region| map.servers_of(region).first() == Some(&me);
        let is_fit = |server| said(server).is_some_and(|it| it.health == Health::Healthy);
        let idlest = |region| {
            let followers = map.servers_of(region).iter().filter(|&&it| is_fit(it));
            followers.filter_map(|&it| Some((said(it)?.host_busy, it))).min()
        };
        if busy > EASY {
            self.uneasy_at = now;
        }
        let is_needed = now - self.uneasy_at < timing::FIRST_REST_WHEN_SLOW;
        self.ceded.retain(|&region, successor| {
            let is_placed = map.servers_of(region).contains(successor) && is_fit(*successor);
            let next = if is_placed { Some(*successor) } else { idlest(region).map(|it| it.1) };
            next.inspect(|&next| *successor = next).is_some() && is_needed && is_mine(region)
        });

        let work = work.filter(|(region, _)| is_mine(*region));
        match self.too_busy_since.take().filter(|_| busy > TOO_BUSY) {
            None => self.too_busy_since = (busy > TOO_BUSY).then(|| (now, work.collect())),
            Some(since) if now - since.0 < timing::LOAD_MEMORY => self.too_busy_since = Some(since),
            Some((_, before)) => {
                let lately =
                    |&(region, work): &(_, u64)| Some(work.saturating_sub(*before.get(&region)?));
                if let Some((region, _)) = work.max_by_key(lately)
                    && let Some((_, successor)) = idlest(region).filter(|it| 2 * it.0.0 < busy.0)
                {
                    tracing::info!(%region, server = %successor, "this host is too busy, so a faster one is to lead");
                    self.ceded.insert(region, successor);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meridian_placement::{Member, Standing};
    use meridian_world::World;

    use super::*;

    /// Who server 0 has ceded its region to after each stage. A stage lasts so many seconds, and says
    /// how busy servers 0, 1 and 2 are. One that is 0% busy can't be reached.
    fn successors(stages: &[(u64, [u16; 3])]) -> Vec<Option<u32>> {
        let world = "name = ''\nregions = [1, 1]\nregion_side_m = 256\nthreshold = 0.02";
        let member = |id: u32| {
            let [peer_address, client_url, domain] = [id; 3].map(|id| id.to_string());
            (ServerId(id), Member { peer_address, client_url, domain, standing: Standing::Serving })
        };
        let members = (0..3).map(member).collect();
        let map = Map::found(1, World::from_toml(world).unwrap(), members, BTreeMap::new());
        let map = Map { placement: vec![(0..3).map(ServerId).collect()], ..map };
        let (mut ceding, mut now) = (Ceding::default(), Moment(0));
        let play = |&(seconds, busy): &(u64, [u16; 3])| {
            let healthy = Presence { health: Health::Healthy, ..Presence::default() };
            let all = busy.map(|it| Presence { host_busy: Load(it), ..healthy.clone() });
            let said =
                |id: ServerId| all.get(id.0 as usize).filter(|it| id.0 > 0 && it.host_busy.0 > 0);
            for _ in 0..10 * seconds {
                now = now + Duration::from_millis(100);
                let work = [(RegionId(0), now.0)].into_iter();
                ceding.review(now, ServerId(0), Load(busy[0]), &map, work, said);
            }
            ceding.ceded().next().map(|(_, server)| server.0)
        };
        stages.iter().map(play).collect()
    }

    #[test]
    fn a_region_goes_only_to_a_follower_that_would_lead_it_with_more_ease() {
        assert_eq!(
            successors(&[(5, [70, 20, 20]), (5, [95, 60, 55]), (1, [95, 60, 33])]),
            [None, None, Some(2)]
        );
    }

    #[test]
    fn it_stays_away_until_the_load_has_gone_even_if_its_new_leader_fails() {
        let stages = [(1, [95, 35, 33]), (60, [60, 35, 55]), (1, [60, 55, 0]), (31, [10, 5, 5])];
        assert_eq!(successors(&stages), [Some(2), Some(2), Some(1), None]);
    }
}
