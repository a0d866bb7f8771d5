//! Keeps an owner's outbox moving.
//!
//! A handoff is sent again after a known loss, or to a new owner. A target that is only slow is left in peace
//! until [`timing::HANDOFF_PATIENCE`] is up.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meridian_region::{Region, Shipment};
use meridian_world::{Moment, RegionId, limits, timing};

const MAX_UNCONFIRMED_HANDOFFS: u64 = 16_384;
/// A census goes round a thousand regions in about 3 s. Its owner's handoffs wait their turn too.
const CENSUS_TARGETS_A_TURN: usize = 8;
const CENSUS_TURN: Duration = Duration::from_millis(15);

/// A lane may always have this much on its way, so that no other can keep it waiting.
const LANE_SHARE_BYTES: usize = 4 << 10;

/// The data and properties in all of one server's handoffs that are sent and not confirmed.
///
/// A crowd's handoffs, sent all at once, would take so long that they were sent again behind themselves.
#[derive(Default)]
pub(crate) struct Window {
    pub used_bytes: usize,
}

impl Window {
    fn room_for(&self, lane: &Lane) -> usize {
        let share = LANE_SHARE_BYTES.saturating_sub(lane.unconfirmed_bytes());
        let free = limits::CHANGE_WINDOW_BYTES.saturating_sub(self.used_bytes);
        if lane.is_overdue { share } else { free.max(share) }
    }
}

/// What has been sent of one region's outbox. A new owner has sent nothing, so it resends all.
#[derive(Default)]
pub(crate) struct Courier {
    lanes: BTreeMap<RegionId, Lane>,
    /// In a census, when to look at more targets, and from which on.
    next_turn: (Moment, RegionId),
}

struct Lane {
    confirmed: u64,
    sent: u64,
    waiting_since: Moment,
    patience: Duration,
    /// Its target has confirmed nothing in time, and may be stopped for hours. Until it confirms
    /// something, the lane sends only its share, and takes none of the window.
    is_overdue: bool,
    /// The end of each unconfirmed shipment that carries any bytes, and how many.
    shipments: VecDeque<(u64, usize)>,
}

impl Lane {
    fn unconfirmed_bytes(&self) -> usize {
        self.shipments.iter().map(|(_, bytes)| bytes).sum()
    }
}

impl Courier {
    /// The shipments that are new, or overdue.
    pub fn dispatch(
        &mut self,
        now: Moment,
        region: &Region,
        window: &mut Window,
    ) -> Vec<(RegionId, Shipment)> {
        if region.unconfirmed_claims() > CENSUS_TARGETS_A_TURN {
            return self.dispatch_in_turn(now, region, window);
        }
        let mut old_lanes = std::mem::take(&mut self.lanes);
        let advance = |(target, confirmed)| {
            self.advance(now, region, (target, confirmed), old_lanes.remove(&target), window)
        };
        region.targets().filter_map(advance).collect()
    }

    /// In a census every region has something for every other. With a thousand regions, sending it
    /// all at once, or even looking through it after each entry, would silence the host.
    fn dispatch_in_turn(
        &mut self,
        now: Moment,
        region: &Region,
        window: &mut Window,
    ) -> Vec<(RegionId, Shipment)> {
        let (due, first) = self.next_turn;
        if now < due {
            return Vec::new();
        }
        let targets = region.targets_from(first).chain(region.targets());
        let advance = |(target, confirmed): (RegionId, u64)| {
            self.next_turn = (now + CENSUS_TURN, RegionId(target.0 + 1));
            let old = self.lanes.remove(&target);
            self.advance(now, region, (target, confirmed), old, window)
        };
        targets.take(CENSUS_TARGETS_A_TURN).filter_map(advance).collect()
    }

    /// Brings the lane to one target up to date, and returns what to send on it.
    fn advance(
        &mut self,
        now: Moment,
        region: &Region,
        (target, confirmed): (RegionId, u64),
        old: Option<Lane>,
        window: &mut Window,
    ) -> Option<(RegionId, Shipment)> {
        let fresh = |sent: u64| Lane {
            confirmed,
            sent: sent.max(confirmed),
            waiting_since: now,
            patience: timing::HANDOFF_PATIENCE,
            is_overdue: false,
            shipments: VecDeque::new(),
        };
        let mut lane = match old {
            None => fresh(0),
            Some(lane) if lane.confirmed < confirmed => {
                Lane { shipments: lane.shipments, ..fresh(lane.sent) }
            }
            Some(lane) if lane.sent == confirmed => Lane { waiting_since: now, ..lane },
            Some(lane) if now - lane.waiting_since < lane.patience => lane,
            Some(_) => Lane { is_overdue: true, ..fresh(0) },
        };
        let has_room = lane.sent - confirmed < MAX_UNCONFIRMED_HANDOFFS;
        lane.shipments.retain(|&(end, _)| end > confirmed);
        let ship = || region.ship_within(target, lane.sent, window.room_for(&lane));
        let shipment = has_room.then(ship).flatten();
        if let Some(shipment) = &shipment {
            let bytes = shipment.carried_bytes();
            lane.sent = shipment.end();
            window.used_bytes += if lane.is_overdue { 0 } else { bytes };
            lane.shipments.extend((bytes > 0).then_some((lane.sent, bytes)));
        }
        self.lanes.insert(target, lane);
        Some((target, shipment?))
    }

    /// Its part of the [`Window`].
    pub fn unconfirmed_bytes(&self) -> usize {
        self.lanes.values().filter(|it| !it.is_overdue).map(Lane::unconfirmed_bytes).sum()
    }

    /// Whether `target` has confirmed nothing for so long that it may have stopped.
    pub fn is_overdue(&self, target: RegionId) -> bool {
        self.lanes.get(&target).is_some_and(|it| it.is_overdue)
    }

    /// Handoffs for these targets may have been lost, or their confirmations.
    pub fn handle_loss(&mut self, is_meant: impl Fn(RegionId) -> bool) {
        for (_, lane) in self.lanes.iter_mut().filter(|(target, _)| is_meant(**target)) {
            lane.patience = timing::REPEAT_AFTER_LOSS;
        }
    }

    /// `target` has a new owner, who has been sent nothing.
    pub fn start_over(&mut self, target: RegionId) {
        self.lanes.remove(&target);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use meridian_region::{
        Batch, Command, Entry, Operation, Request, Submission, Unheard, WriterId,
    };
    use meridian_world::{Change, Data, Edit, Land, ObjectId, Place, Pose, ServerId, Stamp};

    use super::*;

    #[test]
    fn a_census_goes_to_a_few_regions_at_a_time_and_round_again_until_it_is_confirmed() {
        let land = Land { columns: 9, rows: 9, region_side_mm: 1000 };
        let mut region = Region::new(RegionId(40), land);
        let recover = Command::Recover { lineage: 1 << 32 }.encode();
        region.apply(&Entry::encode(Stamp(0), &recover), &mut Unheard);

        let (mut courier, mut now) = (Courier::default(), Moment(0));
        for _ in 0..2 {
            let mut reached = BTreeSet::new();
            for _ in 0..10 {
                let shipments = courier.dispatch(now, &region, &mut Window::default());
                assert_eq!(shipments.len(), CENSUS_TARGETS_A_TURN);
                assert!(courier.dispatch(now, &region, &mut Window::default()).is_empty());
                reached.extend(shipments.into_iter().map(|(target, _)| target));
                now = now + Duration::from_millis(20);
            }
            assert_eq!(reached.len(), 80);
            now = now + timing::HANDOFF_PATIENCE;
        }
    }

    /// A region in which a thousand large objects were created, all of them for its neighbour.
    fn crowded_exit(land: Land, id: RegionId) -> Region {
        let pose = Pose { place: Place::new(0, 0, 0), size_mm: 1, ..Pose::default() };
        let create = |id| {
            let edit = Edit::Create(pose, Data::from(&[0; 1000][..]));
            let submission = Submission::new(Change { id, edit, expected: None }, 1);
            Request::new(WriterId(id.0), Operation::Change(submission))
        };
        let ids = (1..).map(ObjectId).filter(|&it| land.home_of(it) == id);
        let requests = ids.take(1000).map(create).collect();
        let batch = Batch { gateway: ServerId(0), number: 0, sent: Stamp(0), requests };
        let mut region = Region::new(id, land);
        region.apply(&Entry::encode(Stamp(0), &Command::Serve(batch).encode()), &mut Unheard);
        region
    }

    #[test]
    fn all_of_a_servers_regions_share_one_window_and_each_gets_a_little() {
        let land = Land { columns: 3, rows: 3, region_side_mm: 1000 };
        let mut regions =
            Vec::from_iter((1..9).map(|id| (crowded_exit(land, RegionId(id)), Courier::default())));
        let (mut handed_off, mut neighbour) = (0, Region::new(RegionId(0), land));
        while handed_off < 8000 {
            let mut window = Window::default();
            for (region, courier) in &mut regions {
                let is_done = region.targets().next().is_none();
                let shipments = courier.dispatch(Moment(0), region, &mut window);
                assert_eq!(shipments.is_empty(), is_done);
                for (_, shipment) in shipments {
                    handed_off += shipment.carried_bytes() / 1000;
                    let admit = Command::Admit(shipment).encode();
                    neighbour.apply(&Entry::encode(Stamp(0), &admit), &mut Unheard);
                    let confirm = Command::Confirm(neighbour.tally_for(region.id()));
                    region.apply(&Entry::encode(Stamp(0), &confirm.encode()), &mut Unheard);
                }
            }
            assert!((1..limits::CHANGE_WINDOW_BYTES + 50_000).contains(&window.used_bytes));
        }
    }

    #[test]
    fn a_target_that_confirms_nothing_gives_its_part_of_the_window_back() {
        let land = Land { columns: 3, rows: 3, region_side_mm: 1000 };
        let (mut region, mut courier) = (crowded_exit(land, RegionId(1)), Courier::default());
        let mut dispatch_at = |seconds, region: &Region| {
            let mut window = Window { used_bytes: courier.unconfirmed_bytes() };
            let now = Moment(0) + Duration::from_secs(seconds);
            let [(_, shipment)] = courier.dispatch(now, region, &mut window).try_into().unwrap();
            (shipment, courier.unconfirmed_bytes())
        };
        assert_eq!(dispatch_at(0, &region).1, 1_000_000);
        let mut neighbour = Region::new(RegionId(0), land);
        for seconds in [3, 6] {
            let (shipment, held_bytes) = dispatch_at(seconds, &region);
            assert_eq!((shipment.carried_bytes(), held_bytes), (5000, 0));
            let admit = Command::Admit(shipment).encode();
            neighbour.apply(&Entry::encode(Stamp(0), &admit), &mut Unheard);
        }
        let confirm = Command::Confirm(neighbour.tally_for(region.id()));
        region.apply(&Entry::encode(Stamp(0), &confirm.encode()), &mut Unheard);
        assert_eq!(dispatch_at(6, &region).1, 995_000);
    }
}
