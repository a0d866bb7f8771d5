//! A region that stays stopped past the retry limit and the grace, while the others go on.
//!
//! Ten minutes of virtual time would cost as much as thirty other seeds. The limit is a count of
//! collections, so these servers collect more often instead.

use std::{ops::Range, time::Duration};

use meridian_world::{Change, Data, Edit, Moment, ObjectId, Offset, Place, Pose, RegionId, World};

use crate::{
    dice::Dice,
    scenario::{
        OPENING,
        faults::Fault,
        founding_map,
        workload::{Cue, Role},
    },
};

/// The servers then forget after 33 s.
const COLLECTION_INTERVAL: Duration = Duration::from_millis(1500);
/// What they must remember. A change's timestamp may be 10 s old already, and the rest is slack.
const RETRY_LIMIT: Duration = Duration::from_secs(15);
const IDS: Range<u64> = 820_000..820_012;
const PARENTS: Range<u64> = 821_000..821_003;

#[derive(Clone, Debug)]
pub(crate) struct LongStop {
    span: Range<Moment>,
    luck: u64,
    pub collection_interval: Duration,
    pub retry_limit: Duration,
}

impl LongStop {
    pub fn new(dice: &mut Dice) -> Self {
        let start = OPENING + dice.millis(2000..4000);
        Self {
            span: start..start + dice.millis(39_000..42_000),
            luck: dice.any(),
            collection_interval: COLLECTION_INTERVAL,
            retry_limit: RETRY_LIMIT,
        }
    }

    pub fn region(&self, world: &World) -> RegionId {
        RegionId((self.luck % world.land.region_count() as u64) as u32)
    }

    /// Two of the region's three servers fail. Sometimes `storm` follows as they come back.
    pub fn faults(
        &self,
        world: &World,
        machines: &[usize],
        storm: Vec<(Range<Moment>, Fault)>,
    ) -> Vec<(Range<Moment>, Fault)> {
        let mut dice = Dice::new(self.luck);
        let map = founding_map(world, machines, &mut dice);
        let mut servers =
            Vec::from_iter(map.servers_of(self.region(world)).iter().map(|it| it.0 as usize));
        servers.remove(dice.pick(&[0, 1, 2, 2]));
        let others = (0..machines.len()).filter(|it| !servers.contains(it)).collect();
        let stop = match dice.roll(0..=5) {
            0..=2 => Fault::Crash { servers, is_power_loss: dice.chance(50), lie: None },
            3 => Fault::Pause { servers },
            _ => Fault::Cut { from: servers, to: others, is_both_ways: true, is_held: false },
        };
        let (delay, count) =
            (self.span.end - OPENING - dice.millis(0..2000), dice.pick(&[0, 0, 2]));
        let later = storm
            .into_iter()
            .take(count)
            .map(|(it, fault)| (it.start + delay..it.end + delay, fault));
        [(self.span.clone(), stop)].into_iter().chain(later).collect()
    }

    /// Ids are deleted in the region just before it stops. They are created again elsewhere once
    /// their homes have forgotten them, some as children, and once more after the region is back.
    pub fn role(&self, world: &World, quiet: Moment) -> Role {
        let (mut dice, mut role) = (Dice::new(!self.luck), Role::default());
        let mut submit = |at: Moment, id, edit| {
            role.cues.push((
                at.min(quiet),
                Cue::Submit(Change { id: ObjectId(id), edit, expected: None }),
            ));
        };
        let create = |dice: &mut Dice, region, parent: Option<u64>| {
            let area = world.land.area_of(region);
            let [x, y] = [0, 1].map(|axis| dice.roll(area.min[axis]..=area.max[axis]));
            let place =
                if parent.is_some() { Offset::new(500, 0, 0).into() } else { Place::new(x, y, 0) };
            let data = Data::from(&dice.any().to_le_bytes()[..]).with_parent(parent.map(ObjectId));
            Edit::Create(Pose { place, size_mm: 2000, ..Pose::default() }, data)
        };
        let anywhere = |dice: &mut Dice| RegionId(dice.index(world.land.region_count()) as u32);
        for id in PARENTS {
            let region = anywhere(&mut dice);
            submit(OPENING, id, create(&mut dice, region, None));
        }
        let before = |moment: Moment, by: Duration| Moment(moment.0 - by.as_micros() as u64);
        for id in IDS {
            submit(OPENING, id, create(&mut dice, self.region(world), None));
            submit(before(self.span.start, dice.millis(20..400)), id, Edit::Delete);
            for at in [
                before(self.span.end, dice.millis(500..3000)),
                self.span.end + dice.millis(2000..6000),
            ] {
                let parent = dice.chance(60).then(|| dice.pick(&Vec::from_iter(PARENTS)));
                let region = anywhere(&mut dice);
                submit(at, id, create(&mut dice, region, parent));
            }
        }
        role.cues.sort_by_key(|(at, _)| *at);
        role
    }
}
