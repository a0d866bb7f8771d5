//! Between the world's types and the schema's, for outfits and a game's own rules.

use meridian_world::{
    Account, Ban, Edit, Extras, ExtrasPatch, Garment, Lasting, Layer, Movement, ObjectId,
    ObjectRules, Outfit, Parcel, Private, Reserved, RulesPatch, Ruling, SavedAvatar, SavedRule,
    SharedRules, Stamp, Version,
};

use super::{gather, list};
use crate::{
    Malformed,
    wire::{self, change::Verb, rule::Kind},
};

impl wire::Change {
    /// Adds what `edit` says of outfits and rules.
    pub(crate) fn with_rules(mut self, edit: &Edit) -> Self {
        self.outfit = edit.outfit().map(garments).unwrap_or_default();
        if let Edit::Create(_, data) | Edit::Login(_, data) = edit {
            let extras = data.extras();
            self.is_featured = extras.is_featured.then_some(true);
            self.rules = wire::Rules::of(&RulesPatch::from(&*extras.rules));
            self.acknowledges_moves = extras.acknowledges_moves;
        } else if let Some(patch) = edit.extras_patch() {
            self.is_featured = patch.is_featured;
            let is_an_empty_list = || *patch == ExtrasPatch::default();
            self.rules =
                wire::Rules::of(&patch.rules).or_else(|| is_an_empty_list().then(Default::default));
            self.acknowledged_move = patch.acknowledged_move.map(|version| version.0);
        }
        self
    }

    /// Adds what it says of outfits and rules to `patch`, if it is an update.
    pub(crate) fn patch_with_rules(&self, patch: ExtrasPatch) -> ExtrasPatch {
        if self.verb() != Verb::Update {
            return patch;
        }
        ExtrasPatch {
            is_featured: self.is_featured,
            acknowledged_move: self.acknowledged_move.map(Version),
            outfit: outfit(&self.outfit),
            rules: self.rules.as_ref().map(wire::Rules::to_patch).unwrap_or_default(),
            ..patch
        }
    }

    /// Sets the same in the `extras` of the object that it makes.
    pub(crate) fn set_first_rules(&self, extras: &mut Extras) {
        (extras.is_featured, extras.acknowledges_moves) =
            (self.is_featured(), self.acknowledges_moves);
        extras.outfit.apply(&outfit(&self.outfit));
        extras.rules = self.rules.as_ref().map(wire::Rules::to_rules).unwrap_or_default();
        extras.rules.edit(|rules| _ = rules.owner.take_if(|owner| owner.as_str().is_empty()));
    }
}

impl wire::Object {
    /// Adds the outfit and the rules among `extras`.
    pub(crate) fn with_rules(self, extras: &Extras) -> Self {
        let rules = wire::Rules::of(&RulesPatch::from(&*extras.rules));
        Self { is_featured: extras.is_featured, outfit: garments(&extras.outfit), rules, ..self }
    }

    /// Undoes [`Self::with_rules`].
    pub(crate) fn set_rules(&self, extras: &mut Extras) {
        (extras.is_featured, extras.outfit) = (self.is_featured, outfit(&self.outfit));
        extras.rules = self.rules.as_ref().map(wire::Rules::to_rules).unwrap_or_default();
    }
}

impl wire::Rules {
    fn of(patch: &RulesPatch) -> Option<Self> {
        let name =
            |owner: &Option<Account>| owner.as_ref().map(Account::to_string).unwrap_or_default();
        (*patch != RulesPatch::default()).then(|| Self {
            owner: patch.owner.as_ref().map(name),
            reserved: patch.reserved.map(Into::into),
            movement: patch.movement.map(Into::into),
            is_for_avatar: patch.is_for_avatar,
            private_properties: list(&patch.private),
        })
    }

    fn to_patch(&self) -> RulesPatch {
        RulesPatch {
            owner: self.owner.as_deref().map(|name| (!name.is_empty()).then(|| name.into())),
            reserved: self.reserved.map(Into::into),
            movement: self.movement.map(Into::into),
            is_for_avatar: self.is_for_avatar,
            private: gather(&self.private_properties),
        }
    }

    fn to_rules(&self) -> SharedRules {
        SharedRules::from(ObjectRules {
            owner: self.owner.as_deref().map(Account::from),
            reserved: self.reserved.unwrap_or_default().into(),
            movement: self.movement.unwrap_or_default().into(),
            unacknowledged_move: None,
            private: gather(&self.private_properties),
        })
    }
}

fn garments(outfit: &Outfit) -> Vec<wire::Garment> {
    let garment = |(slot, garment): (u8, &Garment)| wire::Garment {
        slot: slot.into(),
        offset: Some(garment.offset).filter(|&it| it != Default::default()).map(Into::into),
        rotation: Some(garment.rotation).filter(|&it| it != Default::default()).map(Into::into),
        size_mm: garment.size_mm,
        data: garment.data.to_vec(),
    };
    outfit.iter().map(garment).collect()
}

/// A slot that is too high stays too high, so that its change is refused.
fn outfit(garments: &[wire::Garment]) -> Outfit {
    let garment = |it: &wire::Garment| Garment {
        offset: it.offset.unwrap_or_default().into(),
        rotation: it.rotation.unwrap_or_default().into(),
        size_mm: it.size_mm,
        data: it.data[..].into(),
    };
    garments.iter().map(|it| (it.slot.try_into().unwrap_or(u8::MAX), garment(it))).collect()
}

impl From<Reserved> for wire::Reserved {
    fn from(Reserved { data, size, outfit, properties, deletion, place, layer }: Reserved) -> Self {
        Self { data, size, outfit, properties, deletion, place, layer }
    }
}

impl From<wire::Reserved> for Reserved {
    fn from(it: wire::Reserved) -> Self {
        let wire::Reserved { data, size, outfit, properties, deletion, place, layer } = it;
        Self { data, size, outfit, properties, deletion, place, layer }
    }
}

impl wire::PrivateProperties {
    /// Those that the avatar `id` has at this `version`.
    pub fn new(id: ObjectId, version: Version, private: &Private) -> Self {
        let (properties, revision) = (list(&private.properties), private.revision);
        Self { id: id.0, properties, version: version.0, revision }
    }
}

impl From<&wire::PrivateProperties> for Private {
    fn from(it: &wire::PrivateProperties) -> Self {
        Self { revision: it.revision, properties: gather(&it.properties) }
    }
}

impl From<Movement> for wire::Movement {
    fn from(Movement { top_speed_mm_per_s, forbids_teleports }: Movement) -> Self {
        Self { top_speed_mm_per_s, forbids_teleports }
    }
}

impl From<wire::Movement> for Movement {
    fn from(wire::Movement { top_speed_mm_per_s, forbids_teleports }: wire::Movement) -> Self {
        Self { top_speed_mm_per_s, forbids_teleports }
    }
}

impl From<Lasting> for wire::Lasting {
    fn from(lasting: Lasting) -> Self {
        let Lasting { place, size, data, properties, outfit, .. } = lasting;
        let (saved_at, delivered) = (lasting.saved_at.0, lasting.delivered.0);
        let dates = lasting.other_dates.into_iter();
        let other_dates = dates
            .map(|(field, Stamp(saved_at))| wire::lasting::Date {
                field: field.to_string(),
                saved_at,
            })
            .collect();
        Self { place, size, data, properties, outfit, saved_at, delivered, other_dates }
    }
}

impl From<wire::Lasting> for Lasting {
    fn from(lasting: wire::Lasting) -> Self {
        let wire::Lasting { place, size, data, properties, outfit, .. } = lasting;
        let [saved_at, delivered] = [lasting.saved_at, lasting.delivered].map(Stamp);
        let known = |it: &wire::lasting::Date| Some((it.field.parse().ok()?, Stamp(it.saved_at)));
        let other_dates = lasting.other_dates.iter().filter_map(known).collect();
        Self { place, size, data, properties, outfit, saved_at, delivered, other_dates }
    }
}

impl From<&SavedRule> for wire::Rule {
    fn from(rule: &SavedRule) -> Self {
        let kind = match rule {
            SavedRule::Ruling(Ruling::Parcel(Parcel { area, accounts, only_layer })) => {
                Kind::Parcel(wire::Parcel {
                    area: Some((*area).into()),
                    accounts: accounts.iter().flatten().map(Account::to_string).collect(),
                    is_freed: accounts.is_none(),
                    layer: only_layer.map(|it| it.0),
                })
            }
            SavedRule::Ruling(Ruling::Ban(ban)) => Kind::Ban(wire::Ban {
                account: ban.account.to_string(),
                until_s: ban.until_s,
                reason: ban.reason.clone(),
            }),
            SavedRule::Private(id, properties) => {
                Kind::PrivateProperties(wire::PrivateProperties {
                    id: id.0,
                    properties: list(properties),
                    ..Default::default()
                })
            }
            SavedRule::Pin(id, layer) => Kind::Pin(wire::Pin { avatar: id.0, layer: layer.0 }),
            SavedRule::Verdict(it) => Kind::Verdict(it.into()),
            SavedRule::Avatar(id, saved) => Kind::Avatar(wire::SavedAvatar {
                id: id.0,
                reserved: Some(saved.reserved.into()),
                movement: Some(saved.movement.into()),
                place: saved.place.map(Into::into),
                size_mm: saved.size_mm,
                data: saved.data.as_ref().map(|it| it.to_vec()),
                properties: list(&saved.properties),
                outfit: garments(&saved.outfit),
                lasting: (saved.lasting != Lasting::default())
                    .then(|| saved.lasting.clone().into()),
            }),
        };
        Self { kind: Some(kind) }
    }
}

impl TryFrom<wire::Rule> for SavedRule {
    type Error = Malformed;

    fn try_from(rule: wire::Rule) -> Result<Self, Malformed> {
        Ok(match rule.kind.ok_or("a rule is empty, or of an unknown kind")? {
            Kind::Parcel(wire::Parcel { area, accounts, is_freed, layer }) => {
                let accounts =
                    (!is_freed).then(|| accounts.iter().map(|it| it[..].into()).collect());
                let area = area.ok_or("a parcel has no area")?.into();
                Self::Ruling(Ruling::Parcel(Parcel {
                    area,
                    accounts,
                    only_layer: layer.map(Layer),
                }))
            }
            Kind::Ban(wire::Ban { account, until_s, reason }) => {
                Self::Ruling(Ruling::Ban(Ban { account: account[..].into(), until_s, reason }))
            }
            Kind::PrivateProperties(it) => Self::Private(ObjectId(it.id), gather(&it.properties)),
            Kind::Pin(it) => Self::Pin(ObjectId(it.avatar), Layer(it.layer)),
            Kind::Verdict(it) => Self::Verdict(it.into()),
            Kind::Avatar(it) => {
                let saved = SavedAvatar {
                    reserved: it.reserved.unwrap_or_default().into(),
                    movement: it.movement.unwrap_or_default().into(),
                    place: it.place.map(Into::into),
                    size_mm: it.size_mm,
                    data: it.data.map(|it| it[..].into()),
                    properties: gather(&it.properties),
                    outfit: outfit(&it.outfit),
                    lasting: it.lasting.unwrap_or_default().into(),
                };
                Self::Avatar(ObjectId(it.id), saved)
            }
        })
    }
}

impl wire::Rule {
    /// Those of `rules` whose kinds this release knows.
    pub fn known(rules: Vec<Self>) -> Vec<SavedRule> {
        rules.into_iter().filter_map(|rule| rule.try_into().ok()).collect()
    }
}
