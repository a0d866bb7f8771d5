//! A world that is played twice: with some hidden objects, and without them.
//!
//! Hidden objects alter when things happen, since they share logs and links with all others. So the
//! players and the public service take turns, and each turn is over before the next begins. What a
//! player is told then depends on no race, and must be the same in both runs, word for word.

use std::{ops::Range, time::Duration};

use meridian_access::Grant;
use meridian_world::{
    Access, Change, Control, Data, Edit, Extras, ExtrasPatch, Layer, Layers, ObjectId, Offset,
    Patch, Pose, RulesPatch, Version,
};

use super::{AVATARS, LAYERS, Stage, caps, grant, ids};
use crate::{
    Scenario, Weather,
    dice::Dice,
    scenario::{
        OPENING,
        workload::{Cue, Role},
    },
};

/// These exist in only one run, on a layer that no player is ever granted.
const SECRETS: Range<u64> = 830_000..830_004;
pub(crate) const HIDDEN: Layer = LAYERS[2];
/// Each scene has ids of its own, from here on.
const FIRST_SCENE_ID: u64 = 831_000;
const TURNS: u64 = 45;

/// The clients, by their positions among the roles. The players come first.
pub(crate) const PLAYERS: Range<usize> = 0..2;
pub(crate) const SERVICE: usize = 2;
/// The service that has the hidden objects. It acts at any time.
pub(crate) const KEEPER: usize = 3;
/// A player whom the keeper pins to the hidden layer. It acts at any time, and in the other run is only a camera.
pub(crate) const HERMIT: usize = 4;
const HERMITS_AVATAR: ObjectId = ObjectId(832_000);

pub(crate) struct Plot {
    pub scenario: Scenario,
    pub stage: Stage,
    pub turns: Vec<Turn>,
    /// How long the cluster needs to show what it has answered.
    pub settling: Duration,
}

pub(crate) enum Turn {
    /// This client does one thing, with this luck.
    Improvise(usize, u64),
    /// The service makes one change after another, each as soon as the last is answered. The first of
    /// each pair is for the run with secrets, and the second for the run without.
    Scene { changes: Vec<[Option<Change>; 2]>, hangs_up: Option<usize> },
}

impl Plot {
    pub fn new(seed: u64) -> Self {
        let mut dice = Dice::new(seed.rotate_left(32) ^ u64::from_be_bytes(*b"secrets!"));
        let mut scenario = Scenario::draw(dice.any(), 0, None);
        // Control must not end by itself, at a time that differs between the runs.
        scenario.world.avatar_grace_ms = 3_600_000;
        let most_delay_ms = dice.pick(&[1, 1, 5, 20]);
        (scenario.faults, scenario.most_latency_us) = (Vec::new(), 1000 * most_delay_ms);
        scenario.machines = (0..dice.pick(&[1, 3, 3, 4])).collect();
        (scenario.weather, scenario.caps) = (Weather::Calm, caps(&mut dice));
        let stage = Stage::draw(&mut dice, &scenario.world);
        let settling = Duration::from_millis((300 + 10 * most_delay_ms).into());
        let mut plot = Self { scenario, stage, turns: Vec::new(), settling };
        plot.scenario.roles = PLAYERS.map(|it| plot.player(&mut dice, AVATARS[it])).collect();
        for _ in [SERVICE, KEEPER] {
            let cues = vec![(OPENING, Cue::Read(AVATARS[0]))];
            plot.scenario.roles.push(Role { cues, ..Role::default() });
        }
        for turn in 0..TURNS {
            let id = ObjectId(FIRST_SCENE_ID + 2 * turn);
            match dice.roll(0..=19) {
                roll if roll < 4 || turn < 5 => {
                    plot.turns.push(Turn::Improvise(SERVICE, dice.any()))
                }
                4 => plot.vanishing(&mut dice, id),
                5 => plot.draft(&mut dice, id),
                _ => plot.turns.push(Turn::Improvise(dice.index(PLAYERS.end), dice.any())),
            }
        }
        plot
    }

    pub fn add_hermit(&mut self) {
        let mut dice = Dice::new(self.scenario.luck ^ u64::from_be_bytes(*b"a hermit"));
        let pin = ExtrasPatch { access: Some(Access::Pin(HIDDEN)), ..ExtrasPatch::default() };
        let pin = Change { id: HERMITS_AVATAR, edit: Edit::Update(pin.into()), expected: None };
        self.scenario.roles[KEEPER].cues.push((OPENING, Cue::Submit(pin)));
        let pose = Pose { size_mm: 1, ..self.pose(&mut dice) };
        let camera = Data::default().with_extras(Extras { layer: Layer::CAMERA, ..Extras::NONE });
        let login = Change { id: HERMITS_AVATAR, edit: Edit::Login(pose, camera), expected: None };
        self.scenario.roles.push(Role {
            avatar: Some((HERMITS_AVATAR, pose.place)),
            grant: Some(Grant {
                camera: true,
                layers: Layers::NONE,
                ..grant(&mut dice, HERMITS_AVATAR)
            }),
            cues: vec![(OPENING + Duration::from_secs(1), Cue::Submit(login))],
            ..Role::default()
        });
    }

    /// One of the hermit's tries to be seen, or to make something that is.
    pub fn hermits_change(&self, dice: &mut Dice) -> Change {
        let thing = ObjectId(HERMITS_AVATAR.0 + u64::from(dice.roll(1..=4)));
        let (pose, other) = (self.pose(dice), dice.pick(&Vec::from_iter(ids())));
        let held = Pose { place: Offset::new(100, 0, 0).into(), ..pose };
        let (id, edit) = match dice.roll(0..=9) {
            0 | 1 => (HERMITS_AVATAR, Edit::Login(pose, Data::default())),
            2 => (HERMITS_AVATAR, put_on(Layer::PUBLIC)),
            3 => (HERMITS_AVATAR, Edit::Update(Patch::attach(other))),
            4 => (
                HERMITS_AVATAR,
                Edit::Update(Patch { place: Some(pose.place), ..Patch::default() }),
            ),
            5 => (thing, Edit::Delete),
            6 => (thing, Edit::Create(held, Data::default().with_parent(Some(HERMITS_AVATAR)))),
            _ => (thing, Edit::Create(pose, Data::default())),
        };
        Change { id, edit, expected: None }
    }

    /// The ids that only the keeper writes to.
    pub fn secrets() -> Vec<ObjectId> {
        SECRETS.map(ObjectId).collect()
    }

    fn player(&self, dice: &mut Dice, avatar: ObjectId) -> Role {
        let pose = self.pose(dice);
        let login = Change { id: avatar, edit: Edit::Login(pose, Data::default()), expected: None };
        Role {
            avatar: Some((avatar, pose.place)),
            grant: Some(grant(dice, avatar)),
            ignores_transfers: dice.chance(30),
            cues: vec![(OPENING, Cue::Submit(login))],
            ..Role::default()
        }
    }

    /// An object that the players have seen is hidden in one run, and deleted in the other. A player
    /// may be between two connections just then.
    fn vanishing(&mut self, dice: &mut Dice, id: ObjectId) {
        let creation = change(id, Edit::Create(self.pose(dice), free_on(Layer::PUBLIC)));
        self.turns
            .push(Turn::Scene { changes: vec![[creation.clone(), creation]], hangs_up: None });
        let changes = vec![[change(id, put_on(HIDDEN)), change(id, Edit::Delete)]];
        let hangs_up = dice.chance(50).then(|| dice.index(PLAYERS.end));
        self.turns.push(Turn::Scene { changes, hangs_up });
    }

    /// A hidden object is moved and published. In one run it had a child, which was deleted first.
    fn draft(&mut self, dice: &mut Dice, id: ObjectId) {
        let (child, both) =
            (ObjectId(id.0 + 1), |edit: Edit| [(); 2].map(|()| change(id, edit.clone())));
        let beside = Pose { place: Offset::new(100, 0, 0).into(), ..self.pose(dice) };
        let making = vec![
            both(Edit::Create(self.pose(dice), free_on(HIDDEN))),
            [change(child, Edit::Create(beside, Data::default().with_parent(Some(id)))), None],
        ];
        let elsewhere = Patch { place: Some(self.pose(dice).place), ..Patch::default() };
        let publishing = vec![
            [change(child, Edit::Delete), None],
            both(Edit::Update(elsewhere)),
            both(put_on(Layer::PUBLIC)),
        ];
        self.turns
            .extend([making, publishing].map(|changes| Turn::Scene { changes, hangs_up: None }));
    }

    fn pose(&self, dice: &mut Dice) -> Pose {
        let world = &self.scenario.world;
        Pose {
            place: self.stage.place(dice, world),
            size_mm: self.stage.size_mm(dice, world),
            ..Pose::default()
        }
    }
}

fn change(id: ObjectId, edit: Edit) -> Option<Change> {
    Some(Change { id, edit, expected: None })
}

fn put_on(layer: Layer) -> Edit {
    Edit::Update(ExtrasPatch { layer: Some(layer), ..ExtrasPatch::default() }.into())
}

/// The data of an object that is free to claim.
pub(crate) fn free_on(layer: Layer) -> Data {
    let control = Control::new(None, true, Version(1));
    Data::default().with_extras(Extras { layer, control, ..Extras::NONE })
}

/// A change of the private properties of any id that is not the first player's.
pub(crate) fn private_change(dice: &mut Dice) -> Change {
    let others = Vec::from_iter(ids().filter(|&it| it >= AVATARS[1]));
    let (other, value) =
        (dice.pick(&others), dice.any().to_le_bytes().repeat(dice.pick(&[0, 1, 1, 500])));
    let (id, private) = (
        dice.pick(&[AVATARS[1], other, other]),
        [(dice.pick(&[0, 1, 63]), value)].into_iter().collect(),
    );
    let rules =
        RulesPatch { private, is_for_avatar: AVATARS.contains(&id), ..RulesPatch::default() };
    Change {
        id,
        edit: Edit::Update(ExtrasPatch { rules, ..ExtrasPatch::default() }.into()),
        expected: None,
    }
}

/// The keeper's `change`, altered so that its object stays hidden and in no player's hands.
pub(crate) fn kept_hidden(mut change: Change) -> Option<Change> {
    match &mut change.edit {
        _ if !SECRETS.contains(&change.id.0) => return None,
        Edit::Create(_, data) => *data = free_on(HIDDEN).with_parent(data.parent()),
        Edit::Update(Patch { extras: Some(extras), .. }) => {
            (extras.layer, extras.control) = (None, None)
        }
        _ => {}
    }
    Some(change)
}
