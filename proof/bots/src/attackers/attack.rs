//! The attacks. proof/bots/README.md describes each.
//!
//! An attacker has one *main* connection, on which it logs in and sends all the changes that a
//! server might accept. Those go into the history, since honest witnesses will see them. Its
//! *extra* connections send only changes that no server can accept.

use std::{fmt, time::Duration};

use meridian_access::Caps;
use meridian_protocol::wire;
use meridian_world::{
    Access, Area, Change, ControlChange, Data, Edit, Emission, Extras as ObjectExtras, ExtrasPatch,
    Layer, Layers, MAX_DATA_BYTES, MAX_SIZE_MM, ObjectId, Offset, Patch, Place, Pose, Rotation,
    Tenure, Version,
};

use super::{
    Cheat,
    wire::{Claim, Introduction},
};

/// How many objects an attacker may try to create. Their ids follow its avatar's.
pub const OBJECTS: u64 = 8;
/// So many of a built-in workload's ids, from 1, are tried.
const HONEST_IDS: u64 = 500;
const OWN_LAYER: Layer = Layer(4_000_000_000);

/// One way to hurt other players.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "proof/bots/README.md describes each")]
pub enum Attack {
    RefusedTeleports,
    FalseHellos,
    ManyWriters,
    UnknownIds,
    InvisibleAvatar,
    IdleAdminConnections,
    Giants,
    HeavyObjects,
    LongWatches,
    DeafViewers,
    FalseWatches,
    FalseTransfers,
    NoHellos,
    RestlessViews,
    NoPongs,
    Shouting,
    HeavyProperties,
    FalseSubscriptions,
    RestlessThresholds,
    BlinkingLayers,
    FalseClaims,
    Hiding,
    HeavyGroups,
    WiggledGroup,
    #[serde(untagged)]
    Cheat(Cheat),
}

/// How an attack uses extra connections.
#[derive(Default)]
pub(super) struct Extras {
    pub per_server: usize,
    pub dials_per_s: u64,
    /// Without this, each is kept until its server closes it.
    pub life: Option<Duration>,
    /// Whether they continue the main session and view from its avatar, or are new writers.
    pub are_viewers: bool,
    /// Whether they name a random place, or one that their server serves.
    pub have_false_places: bool,
    /// Whether they stop reading once they are welcomed.
    pub are_deaf: bool,
    /// Whether they all go to the server of the main connection.
    pub have_one_target: bool,
    /// How long after its Greeting each says Hello.
    pub hello_delay: Duration,
    /// On each of them.
    pub changes_per_s: u64,
}

/// What the main connection was given, for the extra ones to misuse.
#[derive(Default)]
pub(super) struct Loot {
    pub ticket: Vec<u8>,
    /// The true Watch for its first frame.
    pub watch: wire::Watch,
    /// From its last Redirect.
    pub transfer: Vec<u8>,
}

impl Attack {
    /// Those that are no cheats.
    pub(super) const FLOODS: [Self; 24] = [
        Self::RefusedTeleports,
        Self::FalseHellos,
        Self::ManyWriters,
        Self::UnknownIds,
        Self::InvisibleAvatar,
        Self::IdleAdminConnections,
        Self::Giants,
        Self::HeavyObjects,
        Self::LongWatches,
        Self::DeafViewers,
        Self::FalseWatches,
        Self::FalseTransfers,
        Self::NoHellos,
        Self::RestlessViews,
        Self::NoPongs,
        Self::Shouting,
        Self::HeavyProperties,
        Self::FalseSubscriptions,
        Self::RestlessThresholds,
        Self::BlinkingLayers,
        Self::FalseClaims,
        Self::Hiding,
        Self::HeavyGroups,
        Self::WiggledGroup,
    ];

    pub(super) fn extras(self) -> Extras {
        let writers = Extras { per_server: 1, dials_per_s: 40, ..Extras::default() };
        let viewers = Extras { are_viewers: true, ..writers };
        let life = Some(Duration::from_millis(500));
        match self {
            Self::RefusedTeleports => Extras { changes_per_s: 45, ..viewers },
            Self::FalseClaims => Extras { changes_per_s: 1000, ..viewers },
            Self::FalseSubscriptions | Self::Hiding => Extras { changes_per_s: 5, ..viewers },
            Self::FalseHellos => {
                Extras { per_server: 8, dials_per_s: 163, life, have_false_places: true, ..viewers }
            }
            Self::ManyWriters => {
                Extras { per_server: 8, dials_per_s: 100, life, changes_per_s: 100, ..writers }
            }
            Self::WiggledGroup => Extras { dials_per_s: 2, life, changes_per_s: 100, ..writers },
            Self::UnknownIds => Extras { changes_per_s: 10_000, ..writers },
            Self::LongWatches | Self::FalseWatches | Self::FalseTransfers => {
                Extras { dials_per_s: 20, life, ..viewers }
            }
            Self::DeafViewers => Extras { per_server: 8, are_deaf: true, ..viewers },
            Self::NoHellos => Extras {
                per_server: 3000,
                dials_per_s: 500,
                have_one_target: true,
                hello_delay: Duration::MAX,
                ..writers
            },
            // Few enough that the cap on a player's rate lets them all through, on up to 16 servers.
            Self::RestlessViews => Extras { changes_per_s: 5, dials_per_s: 5, ..viewers },
            Self::NoPongs => {
                let hello_delay = Duration::from_millis(500);
                Extras { per_server: 7, dials_per_s: 5, hello_delay, ..viewers }
            }
            _ => Extras::default(),
        }
    }

    /// Makes an honest introduction false. An attack that has two lies picks one at random.
    pub(super) fn falsify(self, honest: Introduction, loot: &Loot) -> Introduction {
        let made_up = |count| Claim::MadeUp { count, floor: loot.watch.floor.clone() };
        let (claim, transfer) = match (self, rand::random()) {
            (Self::LongWatches, true) => (made_up(60_000), Vec::new()),
            (Self::LongWatches, false) => (made_up(250_000), Vec::new()),
            (Self::FalseWatches, true) => (made_up(2000), Vec::new()),
            (Self::FalseWatches, false) => (Claim::Watch(loot.watch.clone()), Vec::new()),
            (Self::FalseTransfers, true) => (Claim::default(), loot.transfer.clone()),
            (Self::FalseTransfers, false) => (Claim::default(), forge(&loot.transfer)),
            _ => return honest,
        };
        Introduction { claim, transfer, ..honest }
    }

    /// The change with this `sequence` for an extra connection. No server can accept it.
    pub(super) fn futile_change(self, avatar: ObjectId, sequence: u64, place: Place) -> Change {
        let (id, edit) = match self {
            // Nothing but the right that they lack stops these, so the checker sees if that fails.
            Self::FalseClaims | Self::Hiding => {
                return self.forbidden_change(avatar, sequence, place);
            }
            Self::UnknownIds => (ObjectId(avatar.0 + OBJECTS + sequence), Edit::Delete),
            Self::WiggledGroup => (ObjectId(avatar.0 + 1 + sequence % OBJECTS), go(place)),
            Self::ManyWriters => (ObjectId(avatar.0 + 1), go(place)),
            Self::FalseSubscriptions => {
                let everything = Area { min: [0; 2], max: [u32::MAX; 2] };
                let area = if sequence.is_multiple_of(2) { everything } else { Area::under(place) };
                (avatar, Edit::subscribe(area, place))
            }
            _ => (avatar, go(place)),
        };
        Change { id, edit, expected: Some(Version(1 << 40)) }
    }

    fn forbidden_change(self, avatar: ObjectId, sequence: u64, place: Place) -> Change {
        let update =
            |extras: ExtrasPatch| Edit::Update(Patch { place: Some(place), ..extras.into() });
        let tenure = Tenure { avatar, term: Version(sequence / HONEST_IDS % 4) };
        let (id, edit) = match (self, sequence % 3) {
            (Self::FalseClaims, kind) => {
                let unborn = Tenure { term: Version(1 << 40), ..tenure };
                let control = Some(if kind == 0 {
                    ControlChange::Claim(unborn)
                } else {
                    ControlChange::Use(tenure)
                });
                (
                    ObjectId(1 + sequence % HONEST_IDS),
                    update(ExtrasPatch { control, ..ExtrasPatch::default() }),
                )
            }
            (_, 0) => {
                let data = Data::default()
                    .with_extras(ObjectExtras { layer: Layer::CAMERA, ..ObjectExtras::NONE });
                (avatar, Edit::Login(Pose { place, size_mm: 1, ..Pose::default() }, data))
            }
            (_, 1) => {
                (avatar, update(ExtrasPatch { layer: Some(Layer(1)), ..ExtrasPatch::default() }))
            }
            _ => (
                avatar,
                update(ExtrasPatch {
                    access: Some(Access::Grant(Layer(1))),
                    ..ExtrasPatch::default()
                }),
            ),
        };
        Change { id, edit, expected: None }
    }

    /// The private layers that its token grants.
    pub(super) fn layers(self) -> Layers {
        (self == Self::BlinkingLayers).then_some(OWN_LAYER).into_iter().collect()
    }

    /// The main connection's change for this `turn` of the attack, if it has any.
    pub(super) fn main_change(self, avatar: ObjectId, turn: u64, place: Place) -> Option<Change> {
        let caps = Caps::default();
        let data = || [turn as u8; MAX_DATA_BYTES][..].into();
        let create = |size_mm| Edit::Create(Pose { place, size_mm, ..Pose::default() }, data());
        let update = |size_mm, data| Edit::Update(Patch { size_mm, data, ..Patch::default() });
        let (offset, edit) = match (self, turn) {
            (Self::ManyWriters, 0) => (1, create(1000)),
            (Self::FalseWatches, 0) => (0, go(place)),
            (Self::InvisibleAvatar, _) if turn.is_multiple_of(2) => (0, update(Some(1), None)),
            (Self::InvisibleAvatar, _) => (0, go(place)),
            (Self::Giants, 0) => (1, create(caps.size_mm?)),
            (Self::Giants, 1) => (1, update(Some(MAX_SIZE_MM), None)),
            (Self::Giants, ..OBJECTS) => (turn, create(caps.size_mm?)),
            (Self::Giants, _) if turn.is_multiple_of(16) => {
                (1, update(None, Some(data().bytes().clone())))
            }
            (Self::Giants, _) => (1, go(place)),
            (Self::HeavyObjects, ..OBJECTS) => (1 + turn, create(caps.giant_size_mm?)),
            (Self::HeavyObjects, _) => (1 + turn % OBJECTS, go(place)),
            (Self::Shouting, 0) => (1, create(caps.size_mm?)),
            (Self::Shouting, _) if turn.is_multiple_of(32) => (1, go(place)),
            (Self::Shouting, _) => {
                let payload =
                    turn.to_le_bytes().repeat(if turn.is_multiple_of(2) { 128 } else { 1 });
                (
                    1,
                    Edit::Emit(
                        Emission { payload: payload[..].into(), ..Emission::default() }.into(),
                    ),
                )
            }
            (Self::HeavyProperties, ..OBJECTS) => (1 + turn, create(caps.giant_size_mm?)),
            (Self::HeavyProperties, _) => {
                // It fills each object to the cap, tries now and then to go beyond, and flips a flag.
                let (number, bytes) = match turn / OBJECTS {
                    1 => (1, caps.property_bytes? as usize - 1),
                    round if round.is_multiple_of(32) => (2, 1000),
                    _ => (0, 1),
                };
                let patch = Patch::of_properties([(number, vec![(turn / OBJECTS) as u8; bytes])]);
                (1 + turn % OBJECTS, Edit::Update(Patch { place: Some(place), ..patch }))
            }
            (Self::RestlessThresholds, _) => {
                let threshold = Some("1000000".parse().ok().filter(|_| turn.is_multiple_of(2)));
                (0, Edit::Update(ExtrasPatch { threshold, ..ExtrasPatch::default() }.into()))
            }
            (Self::BlinkingLayers, 0) => (1, create(caps.size_mm?)),
            (Self::BlinkingLayers, _) => {
                let layer = Some(if turn.is_multiple_of(2) { Layer::PUBLIC } else { OWN_LAYER });
                (1, Edit::Update(ExtrasPatch { layer, ..ExtrasPatch::default() }.into()))
            }
            (Self::HeavyGroups, ..OBJECTS) => (1 + turn, create(caps.giant_size_mm?)),
            (Self::HeavyGroups, _) => heavy_group_change(avatar, turn, place),
            (Self::WiggledGroup, 0) => (1, create(1000)),
            (Self::WiggledGroup, 1..OBJECTS) => {
                let extras =
                    ObjectExtras { parent: Some(ObjectId(avatar.0 + 1)), ..ObjectExtras::NONE };
                let pose =
                    Pose { place: Offset::default().into(), size_mm: 1000, ..Pose::default() };
                (1 + turn, Edit::Create(pose, Data::default().with_extras(extras)))
            }
            (Self::WiggledGroup, _) => (1, go(place)),
            _ => return None,
        };
        Some(Change { id: ObjectId(avatar.0 + offset), edit, expected: None })
    }
}

/// Hangs objects from one another wherever they are, takes them off, and throws and spins the groups.
/// Returns the edit, after which of the attacker's objects it is for.
fn heavy_group_change(avatar: ObjectId, turn: u64, place: Place) -> (u64, Edit) {
    let rotation = Rotation { yaw: rand::random(), pitch: 0, roll: 0 };
    let [which, other] = [(); 2].map(|()| rand::random_range(1..=OBJECTS));
    let patch = match turn % 8 {
        0..3 => Patch::attach_at(ObjectId(avatar.0 + other), Offset::new(70_000, 0, 0), rotation),
        3 => Patch { place: Some(place), rotation: Some(rotation), ..Patch::detach() },
        4 => Patch { place: Some(place), ..Patch::default() },
        _ => Patch { rotation: Some(rotation), ..Patch::default() },
    };
    (which, Edit::Update(patch))
}

/// A transfer that is well formed, and differs a little from a true one, as a neighbour's might.
fn forge(transfer: &[u8]) -> Vec<u8> {
    let mut forged = if transfer.is_empty() { vec![0; 2] } else { transfer.to_vec() };
    let at = rand::random_range(0..forged.len());
    forged[at] ^= rand::random_range(1..0x80);
    forged
}

pub(super) fn go(place: Place) -> Edit {
    Edit::Update(Patch { place: Some(place), ..Patch::default() })
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        serde::Serialize::serialize(self, f)
    }
}
