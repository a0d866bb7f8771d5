//! One connection's parcels and bans, on their way to the regions that keep them.
//!
//! A region looks for parcels only once it has heard that the world has any. So a connection's first parcel goes to
//! every region, and none is acknowledged until all of them have heard.

use std::collections::{BTreeMap, BTreeSet};

use meridian_region::{Answer, Operation, RulingCopy};
use meridian_world::{Land, Refusal, RegionId, Ruling, Stamp};

/// The limit on a connection's reads bounds it.
#[derive(Default)]
pub(crate) struct Rulings {
    /// By their stamps, which rise.
    under_way: BTreeMap<Stamp, UnderWay>,
    last_stamp: Stamp,
    /// The regions that have answered a parcel.
    informed: BTreeSet<RegionId>,
    /// The parcel that is on its way to all the others.
    announcement: Option<Stamp>,
}

struct UnderWay {
    request: u64,
    is_parcel: bool,
    awaited_regions: usize,
    refusal: Option<Refusal>,
}

impl Rulings {
    /// Returns what to ask, and of which regions. `clock` is raised to the ruling's stamp.
    pub fn begin(
        &mut self,
        (request, attempt): (u64, u64),
        ruling: Ruling,
        clock: &mut Stamp,
        land: &Land,
    ) -> (Operation, Vec<RegionId>) {
        let stamp = self.last_stamp.max(*clock).next();
        (self.last_stamp, *clock) = (stamp, stamp);
        let is_parcel = matches!(ruling, Ruling::Parcel(_));
        let announces = is_parcel && self.announcement.is_none() && !self.are_all_informed(land);
        self.announcement = self.announcement.or(announces.then_some(stamp));
        let is_asked = |it: &RegionId| {
            ruling.is_kept_by(*it, land) || (announces && !self.informed.contains(it))
        };
        let regions = Vec::from_iter(land.regions().filter(is_asked));
        let awaited_regions = regions.len();
        self.under_way
            .insert(stamp, UnderWay { request, is_parcel, awaited_regions, refusal: None });
        (Operation::Rule(Box::new(RulingCopy { ruling, stamp, request, attempt })), regions)
    }

    /// Takes one region's answer to the ruling with this `stamp`. Returns the requests that have ended, each with
    /// its refusal if it has one.
    pub fn handle_answer(
        &mut self,
        stamp: Stamp,
        region: RegionId,
        answer: Option<Answer>,
        land: &Land,
    ) -> Vec<(u64, Option<Refusal>)> {
        let ruling = self.under_way.get_mut(&stamp).expect("each region answers once");
        ruling.awaited_regions -= 1;
        if let Some(Answer::Ruled(is_taken)) = answer {
            ruling.refusal = ruling.refusal.or((!is_taken).then_some(Refusal::WrongVersion));
            self.informed.extend(ruling.is_parcel.then_some(region));
        } else {
            ruling.refusal = Some(Refusal::Unavailable);
        }
        if ruling.awaited_regions > 0 {
            return Vec::new();
        }
        self.announcement.take_if(|it| *it == stamp);
        let (is_announcing, is_known) = (self.announcement.is_some(), self.are_all_informed(land));
        let has_ended = |_: &Stamp, it: &mut UnderWay| {
            it.awaited_regions == 0 && !(it.is_parcel && is_announcing)
        };
        let outcome = |(_, it): (Stamp, UnderWay)| {
            (it.request, (it.is_parcel && !is_known).then_some(Refusal::Unavailable).or(it.refusal))
        };
        self.under_way.extract_if(.., has_ended).map(outcome).collect()
    }

    fn are_all_informed(&self, land: &Land) -> bool {
        self.informed.len() == land.region_count()
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Area, Parcel};

    use super::*;

    const LAND: Land = Land { columns: 2, rows: 1, region_side_mm: 1_000_000 };
    const NEAR: RegionId = RegionId(0);
    const FAR: RegionId = RegionId(1);

    fn begin(rulings: &mut Rulings, request: u64) -> Vec<RegionId> {
        let parcel = Parcel { area: Area { min: [0, 0], max: [9, 9] }, accounts: Some(Vec::new()) };
        rulings.begin((request, 1), Ruling::Parcel(parcel), &mut Stamp(0), &LAND).1
    }

    #[test]
    fn no_parcel_is_acknowledged_while_a_distant_region_would_ignore_it() {
        let (mut rulings, taken) = (Rulings::default(), || Some(Answer::Ruled(true)));
        assert_eq!([begin(&mut rulings, 1), begin(&mut rulings, 2)], [vec![NEAR, FAR], vec![NEAR]]);
        assert_eq!(rulings.handle_answer(Stamp(1), NEAR, taken(), &LAND), []);
        assert_eq!(rulings.handle_answer(Stamp(2), NEAR, taken(), &LAND), []);
        let stopped = [1, 2].map(|request| (request, Some(Refusal::Unavailable)));
        assert_eq!(rulings.handle_answer(Stamp(1), FAR, None, &LAND), stopped);

        assert_eq!(begin(&mut rulings, 3), [NEAR, FAR]);
        assert_eq!(rulings.handle_answer(Stamp(3), FAR, taken(), &LAND), []);
        assert_eq!(rulings.handle_answer(Stamp(3), NEAR, taken(), &LAND), [(3, None)]);
        assert_eq!(begin(&mut rulings, 4), [NEAR]);
    }
}
