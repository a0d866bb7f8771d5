//! One way in which an object's versions so far may have come about.
//!
//! While every change is answered there is just one. A change that never was may or may not have
//! taken effect, and then the checker follows every story that fits the answers.

mod hanging;

use meridian_world::{MAX_DATA_BYTES, MAX_HEIGHT_MM, MAX_SIZE_MM, ObjectId, Pose, Refusal};

use super::{
    Presence, State, Vague,
    ledger::{Submission, Verb, Writer},
    properties::Properties,
    rights::{CAMERA, Rights, SettingsTable, Tenure},
};
use crate::{Terms, distance::Allowance, fingerprint, spans::Time};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Guess {
    /// The pose and the data's CRC, unless it is deleted or not yet made.
    body: Option<(Pose, u32)>,
    /// 0 if it has none. Otherwise the pose is relative to it.
    parent: u64,
    vague: Vague,
    /// If it is deleted: whether its children were to be deleted too.
    with_children: bool,
    rights: Rights,
    properties: Properties,
    /// The session that logged it in, if it is an avatar.
    pub player: Option<Writer>,
    /// When the change that led here was scheduled.
    pub scheduled: Time,
    /// Whether the servers made this version by themselves, for which they have no deadline.
    pub is_release: bool,
    /// The extra time that this change gets.
    pub allowance: Allowance,
    /// When the last of all the changes that led here was scheduled.
    complete: Option<Time>,
    /// For each writer, the last of its unanswered changes that took effect.
    progress: Vec<(Writer, u32)>,
}

impl Guess {
    /// Whether a region could accept `change` as the version after `version`.
    pub fn allows(&self, change: &Submission, version: u64) -> bool {
        let fits = match change.verb {
            Verb::Create => self.body.is_none(),
            Verb::Login => self.body.is_none() || self.player.is_some(),
            Verb::Update | Verb::Delete | Verb::Emit => {
                self.body.is_some() && !self.overflows(change) || change.is_lone_access()
            }
        };
        let is_avatar = match change.verb {
            Verb::Create => false,
            _ => change.verb == Verb::Login || self.body.is_none() || self.player.is_some(),
        };
        let fits = fits
            && change
                .rights
                .iter()
                .all(|it| it.suits(is_avatar) && it.is_allowed_by(self.tenure()));
        let is_camera = match change.verb {
            Verb::Update => self.rights.layer == CAMERA,
            _ => change.rights.as_ref().is_some_and(|it| it.is_camera()),
        };
        let fits = fits
            && change.suits_parent(self.parent)
            && !(is_camera && change.more().hanging.named().is_some());
        let is_past =
            |&(writer, last): &(Writer, u32)| writer == change.writer && change.sequence <= last;
        fits && change.expected.is_none_or(|expected| expected == version)
            && !self.progress.iter().any(is_past)
    }

    /// Whether an update would leave the properties too long.
    fn overflows(&self, change: &Submission) -> bool {
        let changes = &change.more().properties;
        !changes.0.is_empty() && {
            let mut properties = self.properties.clone();
            properties.apply(changes);
            properties.is_too_long()
        }
    }

    /// Has `change` make `version`.
    pub fn apply(&mut self, change: &Submission, version: u64, settings: &mut SettingsTable) {
        let is_present =
            change.verb != Verb::Delete && (self.body.is_some() || change.verb != Verb::Update);
        self.rights.apply(
            (change.verb, change.rights.as_deref()),
            (version, change.scheduled),
            settings,
        );
        if change.verb != Verb::Update {
            self.properties = Properties::default();
        }
        self.properties.apply(&change.more().properties);
        let (old, old_crc) = self.body.filter(|_| change.verb == Verb::Update).unwrap_or_default();
        let (hanging, is_update) = (change.more().hanging, change.verb == Verb::Update);
        self.parent = hanging.parent.unwrap_or(if is_update { self.parent } else { 0 });
        self.with_children = hanging.with_children;
        self.vague.place &= is_update && change.place.or(hanging.offset).is_none();
        self.vague.rotation &= is_update && change.rotation.is_none();
        self.vague.layer &= is_update && !change.rights.as_ref().is_some_and(|it| it.sets_layer());
        let pose = Pose {
            place: change.place.or(hanging.offset).unwrap_or(old.place),
            size_mm: change.size_mm.unwrap_or(old.size_mm),
            rotation: change.rotation.unwrap_or(old.rotation),
        };
        let data_crc = change.data.map_or(old_crc, |[_, crc]| crc);
        self.body = is_present.then_some((pose, data_crc));
        self.player = match change.verb {
            Verb::Login => Some(change.writer),
            Verb::Update | Verb::Emit => self.player,
            Verb::Create | Verb::Delete => None,
        };
        (self.scheduled, self.allowance) = (change.scheduled, change.allowance);
        self.is_release = false;
        self.complete = self.complete.max(Some(change.scheduled));
        self.progress.retain(|(writer, _)| *writer != change.writer);
        if change.is_open() {
            self.progress.push((change.writer, change.sequence));
            self.progress.sort_unstable();
        }
    }

    pub fn expired(&self, earliest: Time) -> Self {
        let allowance = Allowance::default();
        let (parent, vague, with_children) = Default::default();
        let gone = Self { body: None, player: None, parent, vague, with_children, ..self.clone() };
        Self { scheduled: earliest, allowance, ..gone }
    }

    pub fn tenure(&self) -> Tenure {
        self.body.map_or_else(Tenure::default, |_| self.rights.tenure)
    }

    /// The servers take control from its holder, which makes `version`.
    pub fn released(&self, version: u64, earliest: Time) -> Self {
        let mut released =
            Self { scheduled: earliest, allowance: Allowance::default(), ..self.clone() };
        released.is_release = true;
        released.rights.release(version);
        released
    }

    /// Its state, from when a viewer could first be sent it.
    pub fn sight(&self) -> State {
        State { from: self.complete.unwrap_or(self.scheduled), ..self.state() }
    }

    pub fn state(&self) -> State {
        let Some((pose, data_crc)) = &self.body else {
            return State::bare(self.scheduled, Presence::Absent);
        };
        let Rights { layer, tenure, settings, .. } = self.rights;
        let control = [tenure.is_claimable, tenure.holder.is_some()];
        let data_crc = fingerprint::with_properties(*data_crc, self.properties.0.iter().copied());
        State {
            from: self.scheduled,
            layer,
            settings,
            place: pose.place,
            rotation: pose.rotation,
            parent: self.parent,
            vague: self.vague,
            is_carried: false,
            size_mm: pose.size_mm,
            fingerprint: fingerprint::with_parent(
                fingerprint::with_rights(fingerprint::of_parts(pose, data_crc), layer, control),
                self.parent,
            ),
            presence: Presence::Present,
            is_avatar: self.player.is_some(),
            property_bytes: self.properties.bytes() as u16,
        }
    }
}

/// Every reason for which `change` is illegal, whatever the object's state.
pub(super) fn flaws(
    id: ObjectId,
    change: &Submission,
    terms: &Terms,
) -> impl Iterator<Item = Refusal> + use<> {
    let land = &terms.run.world.land;
    let [width, depth] = [land.columns, land.rows].map(|count| count * land.region_side_mm);
    let is_off_land = (change.place)
        .is_some_and(|place| place.x >= width || place.y >= depth || place.z > MAX_HEIGHT_MM);
    [
        (id.0 == 0 || id > ObjectId::MAX, Refusal::BadId),
        (is_off_land, Refusal::OffLand),
        (change.size_mm.is_some_and(|size| size == 0 || size > MAX_SIZE_MM), Refusal::BadSize),
        (change.data.is_some_and(|[len, _]| len as usize > MAX_DATA_BYTES), Refusal::DataTooLong),
    ]
    .into_iter()
    .chain([(
        change.rights.as_ref().is_some_and(|it| it.has_bad_area(change.verb, change.place, land)),
        Refusal::BadArea,
    )])
    .chain(change.more().properties.flaws())
    .chain(change.more().hanging.flaws(id, change.place))
    .filter_map(|(is_so, flaw)| is_so.then_some(flaw))
    .chain(change.rights.as_ref().and_then(|it| it.flaw(change.verb, &terms.rule)))
}
