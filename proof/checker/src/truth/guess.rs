//! One way in which an object's versions so far may have come about.
//!
//! While every change is answered there is just one. A change that never was may or may not have
//! taken effect, and then the checker follows every story that fits the answers.

mod hanging;
mod inheritance;

use meridian_world::{MAX_DATA_BYTES, MAX_HEIGHT_MM, MAX_SIZE_MM, ObjectId, Place, Pose, Refusal};

use self::inheritance::Inheritance;
use super::{
    Parts, Presence, State, Ties,
    groups::{Cause, Loss, Step},
    ledger::{Answer, Submission, Verb, Writer},
    properties::Properties,
    rights::{CAMERA, PUBLIC, Rights, SettingsTable, Tenure},
    rules::{Rules, garment_bytes},
};
use crate::{Terms, distance::Allowance, fingerprint, spans::Time};

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Guess {
    /// The pose and the data's CRC, unless it is deleted or not yet made.
    body: Option<(Pose, u32)>,
    /// 0 if it has none. Otherwise the pose is relative to it.
    parent: u64,
    /// The avatar of the player whose change named that parent, unless a service's did.
    hung_by: Option<ObjectId>,
    unreported: Parts,
    /// How the last version came about, if that depends on other objects.
    pub step: Option<Step>,
    /// If it is deleted: how.
    pub loss: Loss,
    rights: Rights,
    properties: Properties,
    outfit: Properties,
    rules: Rules,
    /// If it is an avatar that is logged out.
    saved: Option<Box<Inheritance>>,
    /// Where it was then. That is `Some(None)` if only a report can tell.
    logged_out_at: Option<Option<Place>>,
    is_a_services_avatar: bool,
    /// Where its player had to log in, when a service did.
    players_place: Option<Option<Place>>,
    /// The session that logged it in, if it is an avatar.
    pub player: Option<Writer>,
    /// Whether that session has a player's token.
    is_players_avatar: bool,
    /// When the change that led here was scheduled.
    pub scheduled: Time,
    /// The avatar of the player who made that change, unless a service or the servers did.
    pub author: Option<ObjectId>,
    /// Whether the servers made this version by themselves, for which they have no deadline.
    pub is_unasked: bool,
    /// The extra time that this change gets.
    pub allowance: Allowance,
    /// When the last of all the changes that led here was scheduled.
    complete: Option<Time>,
    /// For each writer, the last of its unanswered changes that took effect.
    progress: Vec<(Writer, u32)>,
    /// It rests on an attempt that a forced recovery must have undone.
    pub is_undone: bool,
}

impl Guess {
    /// Whether a region could accept `change` as the version after `version`.
    pub fn allows(&self, change: &Submission, version: u64) -> bool {
        let fits = match change.verb {
            Verb::Create => self.body.is_none() && !self.is_saved(),
            Verb::Login => self.body.is_none() || self.player.is_some(),
            Verb::Update | Verb::Delete | Verb::Emit | Verb::Private => {
                self.body.is_some() && !self.overflows(change) || change.needs_no_login()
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
        let fits =
            fits && !change.asked().pin().is_some_and(|it| self.rights.revoked.contains(&it));
        let is_camera = match change.verb {
            Verb::Update => self.rights.layer == CAMERA,
            _ => change.rights.as_ref().is_some_and(|it| it.is_camera()),
        };
        let fits = fits
            && change.suits_parent(self.parent)
            && !(is_camera && change.more().hanging.named().is_some());
        let is_past =
            |&(writer, last): &(Writer, u32)| writer == change.writer && change.sequence <= last;
        fits && change.expects(version) && !self.progress.iter().any(is_past)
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

    /// All that it may be once `change` has made `version`.
    pub fn after(
        &self,
        change: &Submission,
        version: u64,
        settings: &mut SettingsTable,
    ) -> Vec<Self> {
        let mut next = self.clone();
        next.apply(change, version, settings);
        if matches!(next.step, Some(Step::LoggedInAgain(_))) {
            return next.logged_in_again(self);
        }
        if let Some(pins) = change.pins.as_ref().filter(|_| change.asked().layer().is_none()) {
            let on =
                |&layer| Self { rights: Rights { layer, ..next.rights.clone() }, ..next.clone() };
            return pins.iter().map(on).collect();
        }
        let names_parent = change.more().hanging.parent.is_some() || change.verb != Verb::Update;
        if names_parent || next.tenure().holder == self.tenure().holder {
            return vec![next];
        }
        next.changed_hands(change.asked().layer().is_some())
    }

    /// Has `change` make `version`, and leaves out what a change of holder does to an attachment.
    pub fn apply(&mut self, change: &Submission, version: u64, settings: &mut SettingsTable) {
        let (old_parent, was, was_live) = (self.parent, self.known_pose(), self.body.is_some());
        let is_present =
            change.verb != Verb::Delete && (self.body.is_some() || change.verb != Verb::Update);
        let (old_owner, was_camera) = (self.rules.owner, self.rights.layer == CAMERA);
        let was_held = self.tenure().holder.is_some();
        let inherited = self.apply_rules(change, version, is_present);
        self.rights.apply(
            (change.verb, change.rights.as_deref()),
            (version, change.scheduled),
            settings,
        );
        if self.rules.owner != old_owner && !change.has_control() && self.tenure().holder.is_some()
        {
            self.rights.release(version);
        }
        if was_camera && change.asked().pin().is_some() {
            self.rights.layer = CAMERA;
        }
        let pin = self.obey_pin(change);
        if change.verb != Verb::Update {
            self.properties = Properties::default();
        }
        self.properties.apply(&change.more().properties);
        let (old, old_crc) = self.body.filter(|_| change.verb == Verb::Update).unwrap_or_default();
        let is_pinned = inherited.as_ref().is_some_and(|it| it.pins(change));
        let hanging = if is_pinned { Default::default() } else { change.more().hanging };
        let is_update = change.verb == Verb::Update;
        self.parent = hanging.parent.unwrap_or(if is_update { self.parent } else { 0 });
        let is_sold = change.asked().rules.owner.is_some()
            && !was_held
            && self.rights.tenure.holder.is_none();
        if hanging.parent.is_some() || !is_update || is_sold {
            self.hung_by = change.player.as_ref().filter(|_| self.parent != 0).map(|it| it.avatar);
        }
        self.loss = if hanging.with_children {
            Loss::WithChildren(change.player.clone())
        } else {
            Loss::Alone
        };
        let unnamed = Parts {
            place: is_update && change.place.or(hanging.offset).is_none(),
            rotation: is_update && change.rotation.is_none(),
            layer: is_update && change.asked().layer().is_none(),
        };
        self.unreported.place &= unnamed.place;
        self.unreported.rotation &= unnamed.rotation;
        self.unreported.layer &= unnamed.layer;
        let pose = Pose {
            place: change.place.or(hanging.offset).unwrap_or(old.place),
            size_mm: change.size_mm.unwrap_or(old.size_mm),
            rotation: change.rotation.unwrap_or(old.rotation),
        };
        let data_crc = change.data.map_or(old_crc, |[_, crc]| crc);
        self.body = is_present.then_some((pose, data_crc));
        inherited.into_iter().for_each(|it| self.inherit(*it, change));
        let kept = Parts { layer: unnamed.layer && self.parent == 0, ..unnamed };
        self.step = None;
        if self.parent != old_parent && kept.any() {
            self.step =
                Some(Step::Rehung { cause: Cause::Asked(change.player.clone()), kept, was });
            self.forget(kept);
        } else if change.verb == Verb::Login {
            self.is_players_avatar = change.player.is_some();
            let is_plain = was_live && self.parent == 0 && change.asked().layer().or(pin).is_none();
            self.step = change.player.clone().filter(|_| is_plain).map(Step::LoggedInAgain);
        }
        self.note_sender(change);
    }

    /// Notes who sent the last change, and when.
    fn note_sender(&mut self, change: &Submission) {
        self.player = match change.verb {
            Verb::Login => Some(change.writer),
            Verb::Update | Verb::Emit | Verb::Private => self.player,
            Verb::Create | Verb::Delete => None,
        };
        (self.scheduled, self.allowance) = (change.scheduled, change.allowance);
        (self.author, self.is_unasked) = (change.player.as_ref().map(|it| it.avatar), false);
        self.is_undone |= matches!(change.answer, Answer::Undone { .. });
        self.complete = self.complete.max(Some(change.scheduled));
        self.progress.retain(|(writer, _)| *writer != change.writer);
        if change.is_open() {
            self.progress.push((change.writer, change.sequence));
            self.progress.sort_unstable();
        }
    }

    /// Puts a pinned avatar's login on its layer, and returns that. A service may name another private one.
    fn obey_pin(&mut self, change: &Submission) -> Option<u32> {
        let obeys = match change.player {
            Some(_) => !change.asked().is_camera(),
            None => self.rights.layer == PUBLIC,
        };
        self.rights.layer = self.rights.pin.filter(|_| change.verb == Verb::Login && obeys)?;
        self.rights.pin
    }

    pub fn expired(&self, earliest: Time) -> Self {
        let allowance = Allowance::default();
        let (parent, hung_by, unreported, step, loss) = Default::default();
        let gone = Self {
            body: None,
            player: None,
            saved: self.inheritance(),
            logged_out_at: self.last_place(),
            parent,
            hung_by,
            unreported,
            step,
            loss,
            ..self.clone()
        };
        Self { scheduled: earliest, allowance, ..gone }
    }

    /// A forced recovery makes it the newest version, `at` some time.
    pub fn restored(&self, at: Time) -> Self {
        let (allowance, step, loss) = Default::default();
        Self { scheduled: at, is_unasked: true, allowance, step, loss, ..self.clone() }
    }

    /// It is restored `at` some time, and loses its parent in the same entry.
    pub fn restored_as_orphan(&self, at: Time) -> Vec<Self> {
        let restore = |it: Self| match it.is_present() {
            true => it.restored(at),
            // Only a deletion of its parent may do that, which is checked later.
            false => Self { step: it.step.clone(), loss: it.loss.clone(), ..it.restored(at) },
        };
        self.orphaned().into_iter().map(restore).collect()
    }

    /// The same with another number for its term of control, if it has one.
    pub fn with_term(&self, renumber: impl Fn(u64) -> u64) -> Option<Self> {
        let mut next = self.clone();
        next.rights.tenure.term = renumber(Some(self.tenure().term).filter(|&it| it > 0)?);
        Some(next)
    }

    pub fn ties(&self) -> Ties {
        let is_players_avatar = self.is_players_avatar && self.player.is_some();
        let (rules, outfit_bytes) = (self.rules, garment_bytes(&self.outfit) as u16);
        Ties {
            tenure: self.tenure(),
            hung_by: self.hung_by,
            is_players_avatar,
            rules,
            outfit_bytes,
            pin: self.rights.pin,
        }
    }

    /// Whether it is a logged-out avatar of which something is saved.
    pub fn is_saved(&self) -> bool {
        self.body.is_none()
            && (self.saved.as_ref().is_some_and(|it| it.gives_anything())
                || self.rights.pin.is_some())
    }

    pub fn is_present(&self) -> bool {
        self.body.is_some()
    }

    /// The layers that are revoked for the avatar with this id.
    pub fn revoked(&self) -> &std::collections::BTreeSet<u32> {
        &self.rights.revoked
    }

    /// The layer that the avatar with this id is pinned to, or else the public one.
    pub fn pin(&self) -> u32 {
        self.rights.pin.unwrap_or_default()
    }

    pub fn tenure(&self) -> Tenure {
        self.body.map_or_else(Tenure::default, |_| self.rights.tenure)
    }

    /// The servers take control from its holder, which makes `version`.
    pub fn released(&self, version: u64, earliest: Time) -> Vec<Self> {
        let mut released =
            Self { scheduled: earliest, allowance: Allowance::default(), ..self.clone() };
        (released.is_unasked, released.step) = (true, None);
        released.rights.release(version);
        if released.rules.reserved.place {
            // The lock keeps it on any parent, which may then be by no player's consent.
            return vec![Self { hung_by: None, ..released.clone() }, released];
        }
        released.changed_hands(false)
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
        let data_crc = fingerprint::with_properties(
            *data_crc,
            self.properties.0.iter().chain(&self.outfit.0).copied(),
        );
        State {
            from: self.scheduled,
            layer,
            settings,
            place: pose.place,
            rotation: pose.rotation,
            parent: self.parent,
            unreported: self.unreported,
            ties: 0,
            is_carried: false,
            size_mm: pose.size_mm,
            fingerprint: fingerprint::with_parent(
                fingerprint::with_rights(fingerprint::of_parts(pose, data_crc), layer, control),
                self.parent,
            ),
            presence: Presence::Present,
            is_avatar: self.player.is_some(),
            is_featured: self.rights.is_featured,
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
        (change.rights.as_ref().is_some_and(|it| it.rules.has_bad_outfit(0)), Refusal::BadOutfit),
    ]
    .into_iter()
    .chain([(
        change.rights.as_ref().is_some_and(|it| it.has_bad_area(change.verb, change.place, land)),
        Refusal::BadArea,
    )])
    .chain(change.more().properties.flaws())
    .chain(change.asked().values.private.flaws())
    .chain([(
        change.verb != Verb::Create
            && change.expected.is_some()
            && !change.asked().values.private.0.is_empty(),
        Refusal::BadCondition,
    )])
    .chain(change.more().hanging.flaws(id, change.place))
    .filter_map(|(is_so, flaw)| is_so.then_some(flaw))
    .chain(change.rights.as_ref().and_then(|it| it.flaw(change.verb, &terms.rule)))
}
