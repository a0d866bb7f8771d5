//! A player loses a layer where a long stop or a split cuts it off, and tries to go on using it next door.

use std::{ops::Range, time::Duration};

use meridian_access::{Grant, Role as TokenRole};
use meridian_world::{
    Access, Change, Data, Edit, Extras, ExtrasPatch, Layer, Moment, ObjectId, Patch, Place, Pose,
    RegionId, World,
};

use crate::{
    dice::Dice,
    scenario::{
        OPENING, Scenario,
        faults::Fault,
        workload::{Cue, Role},
    },
};

const ROOM: Layer = Layer(14);
/// The avatar's id is the first of these whose home is next door, its cup's the second, and so on.
const FIRST_ID: u64 = 830_000;
const SECRETS: usize = 4;

/// The roles for a `scenario` whose first fault is a split, with a majority of `region` on its small side.
pub(super) fn roles(dice: &mut Dice, scenario: &Scenario, region: RegionId) -> Vec<Role> {
    let (split, Fault::Cut { from: small_side, to: large_side, .. }) = &scenario.faults[0] else {
        return Vec::new();
    };
    let (world, door) = (&scenario.world, dice.pick(large_side));
    let [inside, next_door] = border(dice, world, region);
    let home = world.land.region_at(next_door);
    let mut ids = (FIRST_ID..).map(ObjectId).filter(|&id| world.land.home_of(id) == home);
    let [avatar, cup] = [(); 2].map(|()| ids.next().expect("there is no last id"));
    let pose = |place| Pose { place, size_mm: 2000, ..Pose::default() };
    let grant = Grant {
        avatar: Some(avatar),
        objects: Some((cup, cup)),
        layers: vec![ROOM].into(),
        ..Grant::new(avatar.to_string(), TokenRole::Player)
    };
    let session = |at| Role {
        avatar: Some((avatar, next_door)),
        grant: Some(grant.clone()),
        entrance: Some(door),
        cues: vec![(at, submit(avatar, Edit::Login(pose(next_door), Data::default())))],
        ..Role::default()
    };

    // A step over the border leaves its view where it is.
    let mut sessions = vec![session(OPENING)];
    let step = Edit::Update(Patch { place: Some(inside), ..Patch::default() });
    sessions[0].cues.push((OPENING, submit(cup, Edit::Create(pose(next_door), Data::default()))));
    sessions[0].cues.push((OPENING + Duration::from_secs(1), submit(avatar, step)));

    let revoked_at = split.start + dice.millis(0..3000);
    let revoke = ExtrasPatch { access: Some(Access::Revoke(ROOM)), ..ExtrasPatch::default() };
    let mut warden = Role { entrance: Some(dice.pick(small_side)), ..Role::default() };
    warden.cues.push((revoked_at, submit(avatar, Edit::Update(revoke.into()))));

    let back_at = revoked_at + dice.millis(1000..15_000);
    if dice.chance(60) {
        sessions[0].replaced = Some(back_at);
        sessions.push(session(back_at));
    }
    let player = sessions.last_mut().expect("there is one at least");
    let mut builder = Role { entrance: Some(door), ..Role::default() };
    for (at, secret) in moments(dice, back_at..split.end).zip(ids) {
        let hidden = Data::default().with_extras(Extras { layer: ROOM, ..Extras::NONE });
        builder.cues.push((at, submit(secret, Edit::Create(pose(next_door), hidden))));
        let hide = ExtrasPatch { layer: Some(ROOM), ..ExtrasPatch::default() };
        let deeds = [Cue::Read(secret), submit(cup, Edit::Update(hide.into()))];
        player.cues.push((at + Duration::from_millis(500), dice.pick(&deeds)));
    }
    sessions.into_iter().chain([warden, builder]).collect()
}

/// A place at the edge of `region`, and the next one, which is in a neighbour.
pub(super) fn border(dice: &mut Dice, world: &World, region: RegionId) -> [Place; 2] {
    let area = world.land.area_of(region);
    let y = dice.roll(area.min[1]..=area.max[1]);
    let x = if area.min[0] > 0 {
        [area.min[0], area.min[0] - 1]
    } else {
        [area.max[0], area.max[0] + 1]
    };
    x.map(|x| Place::new(x, y, 0))
}

/// One moment for each secret, in order.
fn moments(dice: &mut Dice, span: Range<Moment>) -> impl Iterator<Item = Moment> + use<> {
    let length_ms = (span.end - span.start).as_millis() as u32;
    let mut moments = [(); SECRETS].map(|()| span.start + dice.millis(0..length_ms));
    moments.sort_unstable();
    moments.into_iter()
}

fn submit(id: ObjectId, edit: Edit) -> Cue {
    Cue::Submit(Change { id, edit, expected: None })
}
