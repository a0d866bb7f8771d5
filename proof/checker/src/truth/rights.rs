//! Layers, control and a viewer's settings: what a change asks of them, and what they then are.
//!
//! Like the rule, this is the checker's own reading of the documents, and calls none of the servers'.

use std::collections::BTreeSet;

use meridian_world::{Land, ObjectId, Place, Refusal, Threshold};

use super::{
    ledger::Verb,
    rules::{AskedRules, Rules},
    values::AskedValues,
};
use crate::{
    line::{Line, Problem},
    rule::Rule,
    spans::Time,
};

pub(crate) const PUBLIC: u32 = 0;
pub(crate) const CAMERA: u32 = u32::MAX;
const MAX_LAYERS: usize = 64;
const MAX_REVOCATIONS: usize = 256;

/// A subscription's lowest x and y, and its highest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Area(pub [u32; 4]);

impl Area {
    /// Whether an object that is no camera's own avatar is seen.
    pub fn shows(self, Place { x, y, .. }: Place, layer: u32) -> bool {
        let [min_x, min_y, max_x, max_y] = self.0;
        (min_x..=max_x).contains(&x) && (min_y..=max_y).contains(&y) && layer != CAMERA
    }

    /// Whether a camera at `place` may have it.
    fn suits(self, place: Place, land: &Land) -> bool {
        let side = i64::from(land.region_side_mm);
        let margin = (side / 8).min(16_000);
        [place.x, place.y].into_iter().map(i64::from).enumerate().all(|(axis, along)| {
            let (start, low, high) =
                (along / side * side, self.0[axis].into(), self.0[axis + 2].into());
            along == start + side / 2
                && [start - margin, low, high, start + side - 1 + margin].is_sorted()
        })
    }
}

/// What one change says of them. Most changes say nothing.
#[derive(Clone, Debug, Default)]
pub(super) struct Asked {
    layer: Option<u32>,
    threshold: Option<Option<Threshold>>,
    /// Those that a login starts with.
    layers: BTreeSet<u32>,
    access: Option<(Access, u32)>,
    control: Option<Control>,
    area: Option<Area>,
    is_featured: Option<bool>,
    pub rules: AskedRules,
    pub values: AskedValues,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Access {
    Grant,
    Revoke,
    Withdraw,
    Pin,
}

#[derive(Clone, Copy, Debug)]
enum Control {
    Set { holder: Option<ObjectId>, is_claimable: bool },
    InTerm { act: Act, avatar: ObjectId, term: u64 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Act {
    Claim,
    Use,
    Release,
}

impl Asked {
    /// Takes the values that follow `word` at the end of a change's line. Returns whether it knew it.
    pub fn read(&mut self, word: &[u8], line: &mut Line) -> Result<bool, Problem> {
        let in_term = |act, line: &mut Line| -> Result<_, Problem> {
            Ok(Some(Control::InTerm {
                act,
                avatar: ObjectId(line.number()?),
                term: line.number()?,
            }))
        };
        match word {
            b"layer" => self.layer = Some(line.number()?),
            b"threshold" => self.threshold = Some(line.threshold()?),
            b"area" => self.area = line.optional()?.map(Area),
            b"featured" => self.is_featured = Some(line.number::<u8>()? > 0),
            b"sees" => _ = self.layers.insert(line.number()?),
            b"grant" => self.access = Some((Access::Grant, line.number()?)),
            b"revoke" => self.access = Some((Access::Revoke, line.number()?)),
            b"withdraw" => self.access = Some((Access::Withdraw, line.number()?)),
            b"pin" => self.access = Some((Access::Pin, line.number()?)),
            b"control" => {
                let holder = line.optional()?.map(|[id]| ObjectId(id));
                self.control =
                    Some(Control::Set { holder, is_claimable: line.number::<u8>()? > 0 });
            }
            b"claim" => self.control = in_term(Act::Claim, line)?,
            b"use" => self.control = in_term(Act::Use, line)?,
            b"release" => self.control = in_term(Act::Release, line)?,
            _ => return Ok(self.rules.read(word, line)? || self.values.read(word, line)?),
        }
        Ok(true)
    }

    pub fn layer(&self) -> Option<u32> {
        self.layer
    }

    /// A player's login starts with the layers of its token, whatever it names itself.
    pub fn start_with(&mut self, layers: &BTreeSet<u32>) {
        self.layers.clone_from(layers);
    }

    /// The avatar in whose name it acts under control.
    pub fn actor(&self) -> Option<ObjectId> {
        if let Some(Control::InTerm { avatar, .. }) = self.control { Some(avatar) } else { None }
    }

    pub fn is_use(&self) -> bool {
        matches!(self.control, Some(Control::InTerm { act: Act::Use, .. }))
    }

    pub fn is_release(&self) -> bool {
        matches!(self.control, Some(Control::InTerm { act: Act::Release, .. }))
    }

    pub fn is_camera(&self) -> bool {
        self.layer == Some(CAMERA)
    }

    pub fn sets_featured(&self) -> bool {
        self.is_featured.is_some()
    }

    pub fn has_area(&self) -> bool {
        self.area.is_some()
    }

    /// Whether it has an area that is illegal with this verb and place.
    pub fn has_bad_area(&self, verb: Verb, place: Option<Place>, land: &Land) -> bool {
        let is_camera = verb == Verb::Update || self.layer == Some(CAMERA);
        self.area.is_some_and(|area| !(is_camera && place.is_some_and(|it| area.suits(it, land))))
    }

    pub fn has_access(&self) -> bool {
        self.access.is_some()
    }

    /// The layer that it pins its avatar to, or the public one if it ends a pin.
    pub fn pin(&self) -> Option<u32> {
        self.access.filter(|it| it.0 == Access::Pin).map(|it| it.1)
    }

    /// Whether it ends a pin to `layer`, or replaces it.
    pub fn ends_pin(&self, layer: u32) -> bool {
        self.access.is_some_and(|it| it.0 == Access::Pin || it.0 != Access::Grant && it.1 == layer)
    }

    pub fn is_only_access(&self) -> bool {
        self.has_access()
            && !self.has_more()
            && self.rules == AskedRules::default()
            && self.values.private.0.is_empty()
    }

    /// Whether all of it can be saved for an avatar that is logged out.
    pub fn is_only_for_avatar(&self) -> bool {
        let AskedRules { is_for_avatar, owner, acknowledged_move, .. } = self.rules;
        is_for_avatar
            && (owner, acknowledged_move) == (None, None)
            && !self.has_more()
            && (!self.has_access() || self.pin().is_some())
    }

    fn has_more(&self) -> bool {
        self.layer.is_some() && self.pin().is_none()
            || self.threshold.is_some()
            || self.area.is_some()
            || self.has_control()
            || self.sets_featured()
    }

    pub fn has_control(&self) -> bool {
        self.control.is_some()
    }

    pub fn has_term(&self) -> bool {
        matches!(self.control, Some(Control::InTerm { .. }))
    }

    pub fn is_claim(&self) -> bool {
        matches!(self.control, Some(Control::InTerm { act: Act::Claim, .. }))
    }

    /// Counts the term or the move that it names as the checker counts versions.
    pub fn renumber_term(&mut self, renumber: impl Fn(u64) -> u64) {
        if let Some(Control::InTerm { term, .. }) = &mut self.control {
            *term = renumber(*term);
        }
        self.rules.acknowledged_move = self.rules.acknowledged_move.map(renumber);
    }

    /// Whether it may be made under this `tenure`.
    pub fn is_allowed_by(&self, tenure: Tenure) -> bool {
        match self.control {
            Some(Control::InTerm { act: Act::Claim, term, .. }) => {
                tenure.is_claimable && tenure.holder.is_none() && tenure.term == term
            }
            Some(Control::InTerm { avatar, term, .. }) => {
                tenure.holder == Some(avatar) && tenure.term == term
            }
            _ => true,
        }
    }

    /// Whether it may be made to an avatar, or else to an object that is none.
    pub fn suits(&self, is_avatar: bool) -> bool {
        let is_for_avatar =
            self.threshold.is_some() || self.access.is_some() || !self.layers.is_empty();
        self.rules.suits(is_avatar)
            && if is_avatar { self.control.is_none() } else { !is_for_avatar }
    }

    /// Why it is illegal whatever the object's state, in a world with this `rule`.
    pub fn flaw(&self, verb: Verb, rule: &Rule) -> Option<Refusal> {
        let access = self.access.filter(|&it| it != (Access::Pin, PUBLIC));
        let mut granted = self.layers.iter().chain(access.as_ref().map(|(_, layer)| layer));
        if granted.any(|layer| [PUBLIC, CAMERA].contains(layer))
            || self.pin().is_some_and(|it| Some(it) != self.layer)
            || (self.layer == Some(CAMERA) && verb != Verb::Login)
        {
            return Some(Refusal::BadLayer);
        }
        if self.rules.is_for_avatar && self.rules.sets_locks() {
            return Some(Refusal::WrongKind);
        }
        let is_finer =
            self.threshold.flatten().is_some_and(|own| Rule::of(own).is_finer_than(rule));
        is_finer.then_some(Refusal::BadThreshold)
    }

    /// Whether it would leave a viewer that `sees` these layers and has those `revoked` with too many.
    pub fn has_too_many_layers(&self, sees: &BTreeSet<u32>, revoked: &BTreeSet<u32>) -> bool {
        match self.access {
            Some((Access::Grant, layer)) => sees.len() >= MAX_LAYERS && !sees.contains(&layer),
            Some((Access::Revoke, layer)) => {
                revoked.len() >= MAX_REVOCATIONS && !revoked.contains(&layer)
            }
            _ => self.layers.len() > MAX_LAYERS,
        }
    }
}

/// An object's control at one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Tenure {
    pub holder: Option<ObjectId>,
    pub is_claimable: bool,
    pub term: u64,
    /// When the change that began the term was scheduled.
    pub since: Time,
}

/// Who has rights over an object at one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Ties {
    pub tenure: Tenure,
    /// The avatar of the player whose change named its parent. A service's change leaves this empty.
    pub hung_by: Option<ObjectId>,
    /// Whether it is an avatar that a player has logged in.
    pub is_players_avatar: bool,
    pub rules: Rules,
    pub outfit_bytes: u16,
    /// The layer that it is pinned to.
    pub pin: Option<u32>,
}

/// All of this that is known of one id at one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Rights {
    pub layer: u32,
    pub tenure: Tenure,
    /// Its position in the track's [`SettingsTable`].
    pub settings: u32,
    pub revoked: BTreeSet<u32>,
    pub pin: Option<u32>,
    pub is_featured: bool,
}

impl Rights {
    /// Follows a change that was scheduled `at` some time, and made `version`.
    pub fn apply(
        &mut self,
        (verb, asked): (Verb, Option<&Asked>),
        (version, at): (u64, Time),
        table: &mut SettingsTable,
    ) {
        if verb != Verb::Update {
            // A login that takes an avatar over leaves it featured.
            let is_featured = verb == Verb::Login && self.is_featured;
            self.clear();
            self.is_featured = is_featured;
        }
        if let Some(pin) = self.pin.filter(|_| verb == Verb::Login) {
            let layers = [pin].into();
            self.settings = table.position_of(Settings { layers, ..Settings::default() });
        }
        let Some(asked) = asked else { return };
        self.layer = asked.layer.unwrap_or(self.layer);
        self.is_featured = asked.is_featured.unwrap_or(self.is_featured);
        let mut settings = table.get(self.settings).clone();
        settings.threshold = asked.threshold.unwrap_or(settings.threshold);
        settings.area = asked.area.or(settings.area);
        settings.layers.extend(asked.layers.difference(&self.revoked));
        if let Some(earlier) = self.pin.take_if(|_| asked.pin().is_some()) {
            settings.layers.remove(&earlier);
        }
        if let Some((access, layer)) = asked.access.filter(|it| it.1 != PUBLIC) {
            self.pin.take_if(|it| *it == layer && access != Access::Grant);
            (_, _) = (settings.layers.remove(&layer), self.revoked.remove(&layer));
            match access {
                Access::Grant => _ = settings.layers.insert(layer),
                Access::Revoke => _ = self.revoked.insert(layer),
                Access::Withdraw => {}
                Access::Pin => (_, self.pin) = (settings.layers.insert(layer), Some(layer)),
            }
        }
        self.settings = table.position_of(settings);
        let kept = self.tenure.is_claimable;
        let (holder, is_claimable) = match asked.control {
            None | Some(Control::InTerm { act: Act::Use, .. }) => return,
            Some(Control::Set { holder, is_claimable }) => (holder, is_claimable),
            Some(Control::InTerm { act: Act::Claim, avatar, .. }) => (Some(avatar), kept),
            Some(Control::InTerm { act: Act::Release, .. }) => (None, kept),
        };
        self.tenure = Tenure { holder, is_claimable, term: version, since: at };
    }

    /// Only revocations and a pin outlive an object.
    pub fn clear(&mut self) {
        *self =
            Self { revoked: std::mem::take(&mut self.revoked), pin: self.pin, ..Self::default() };
    }

    /// The servers have taken control from a holder that is gone, which made `version`.
    pub fn release(&mut self, version: u64) {
        self.tenure = Tenure { holder: None, term: version, ..self.tenure };
    }
}

/// A viewer's own threshold, and the layers that it may see.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Settings {
    pub threshold: Option<Threshold>,
    pub layers: BTreeSet<u32>,
    /// The area that it subscribes to. Frames don't repeat that.
    pub area: Option<Area>,
}

impl Settings {
    /// Takes the rest of a line: a threshold, an area if it `has_area`, and any number of layers.
    pub fn read(line: &mut Line, has_area: bool) -> Result<Self, Problem> {
        let mut settings = Self { threshold: line.threshold()?, ..Self::default() };
        if has_area {
            settings.area = line.optional()?.map(Area);
        }
        while !line.is_empty() {
            settings.layers.insert(line.number()?);
        }
        Ok(settings)
    }
}

/// All the different settings that one avatar has had. The first is the default.
#[derive(Clone, Default)]
pub(crate) struct SettingsTable(Vec<(Settings, Option<Rule>)>);

impl SettingsTable {
    pub fn get(&self, position: u32) -> &Settings {
        static NONE: Settings = Settings { threshold: None, layers: BTreeSet::new(), area: None };
        self.entry(position).map_or(&NONE, |(settings, _)| settings)
    }

    #[inline]
    pub fn area(&self, position: u32) -> Option<Area> {
        self.entry(position)?.0.area
    }

    /// Every area that it has had.
    pub fn areas(&self) -> impl Iterator<Item = Area> {
        self.0.iter().filter_map(|(settings, _)| settings.area)
    }

    /// The rule of a viewer's own threshold, if it has one.
    #[inline]
    pub fn rule(&self, position: u32) -> Option<&Rule> {
        self.entry(position)?.1.as_ref()
    }

    #[inline]
    pub fn allows(&self, position: u32, layer: u32) -> bool {
        layer == PUBLIC || self.get(position).layers.contains(&layer)
    }

    #[inline]
    fn entry(&self, position: u32) -> Option<&(Settings, Option<Rule>)> {
        self.0.get(position.checked_sub(1)? as usize)
    }

    pub(super) fn position_of(&mut self, settings: Settings) -> u32 {
        let count = self.0.len() as u32;
        (0..=count).find(|&known| *self.get(known) == settings).unwrap_or_else(|| {
            let rule = settings.threshold.map(Rule::of);
            self.0.push((settings, rule));
            count + 1
        })
    }
}
