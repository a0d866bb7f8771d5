//! What outlives an avatar's logout, so that a player can't shed the game's rules by logging in again.

use serde::{Deserialize, Serialize};

use crate::{
    Access, Attachment, Blob, Data, Extras, ExtrasPatch, Garment, Lasting, MAX_GARMENTS,
    MAX_PROPERTIES, Movement, Outfit, Patch, Place, Pose, Properties, Reserved, RulesPatch,
    SavedField, Stamp,
};

/// An avatar's rules, and the values that take the place of whatever its player's next login names. Those are the
/// ones that the rules protect, and any that a service has set since the logout.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field is as in a live avatar")]
pub struct SavedAvatar {
    pub reserved: Reserved,
    pub movement: Movement,
    /// Where in the world it logs in.
    pub place: Option<Place>,
    pub size_mm: Option<u32>,
    pub data: Option<Blob>,
    /// As in an update, an empty value clears one.
    pub properties: Properties,
    /// As in an update, a garment may stand for taking one off.
    pub outfit: Outfit,
    /// A region stores those values apart, and lists them here only for scans and cuts.
    pub lasting: Lasting,
}

impl SavedAvatar {
    /// What there is to save of an avatar with this `pose` in the world, if it has any rules.
    pub fn of(pose: Pose, data: &Data) -> Option<Self> {
        let Extras { rules, properties, outfit, is_avatar, .. } = data.extras();
        let whole = || Self {
            reserved: rules.reserved,
            movement: rules.movement,
            place: Some(pose.place),
            size_mm: Some(pose.size_mm),
            data: Some(data.bytes().clone()),
            properties: properties.clone(),
            outfit: outfit.clone(),
            lasting: Lasting::default(),
        };
        (*is_avatar && !rules.is_empty()).then(whole)?.protected()
    }

    /// The same with the rules and the values that `patch` names.
    pub fn after(mut self, patch: &Patch) -> Self {
        (self.place, self.size_mm) = (patch.place.or(self.place), patch.size_mm.or(self.size_mm));
        self.data = patch.data.clone().or(self.data);
        if let Some(extras) = &patch.extras {
            self.reserved = extras.rules.reserved.unwrap_or(self.reserved);
            self.movement = extras.rules.movement.unwrap_or(self.movement);
            self.properties = self.properties.iter().chain(extras.properties.iter()).collect();
            let garments = self.outfit.iter().chain(extras.outfit.iter());
            self.outfit = garments.map(|(slot, garment)| (slot, garment.clone())).collect();
        }
        self
    }

    /// Whether an update is meant for an avatar that may be logged out, and needs no live one.
    pub fn takes(patch: &Patch) -> bool {
        patch.extras.as_deref().is_some_and(|extras| {
            let detachment = extras.attachment.parent.filter(Option::is_none);
            let pin = extras.access.filter(|it| matches!(it, Access::Pin(_)));
            let savable = || ExtrasPatch {
                access: pin,
                layer: pin.and(extras.layer),
                attachment: Attachment { parent: detachment, offset: None },
                properties: extras.properties.clone(),
                outfit: extras.outfit.clone(),
                rules: RulesPatch { owner: None, ..extras.rules.clone() },
                ..ExtrasPatch::default()
            };
            extras.rules.is_for_avatar && patch.rotation.is_none() && *extras == savable()
        })
    }

    /// The update that gives all this to an avatar that has no rules.
    pub fn to_patch(&self) -> Patch {
        let Self { reserved, movement, place, size_mm, data, properties, outfit, .. } =
            self.clone();
        let data = data.or(reserved.data.then(Blob::default));
        let (reserved, movement) = (Some(reserved), Some(movement));
        let rules = RulesPatch { reserved, movement, is_for_avatar: true, ..RulesPatch::default() };
        let extras = ExtrasPatch { properties, outfit, rules, ..ExtrasPatch::default() };
        Patch { place, size_mm, data, ..extras.into() }
    }

    /// Puts its values in place of whatever a login names for them. A reserved field that has none is emptied.
    pub fn impose_on(&self, size_mm: &mut u32, data: &mut Data) {
        *size_mm = self.size_mm.unwrap_or(*size_mm);
        if self.reserved.data || self.data.is_some() {
            data.set_bytes(self.data.clone().unwrap_or_default());
        }
        data.edit_extras(|extras| {
            let own = extras.properties.iter().filter(|it| !self.reserved.has_property(it.0));
            let own = own.filter(|it| self.properties.iter().all(|saved| saved.0 != it.0));
            let saved = self.properties.iter().filter(|(_, value)| !value.is_empty());
            extras.properties = own.chain(saved).collect();
            if self.reserved.outfit {
                extras.outfit = Outfit::NONE;
            }
            extras.outfit.apply(&self.outfit);
        });
    }

    /// Once it has been imposed, leaves out the login's own properties and garments, the highest first, until all fit.
    pub fn make_room_in(&self, Extras { properties, outfit, .. }: &mut Extras) {
        for number in (0..MAX_PROPERTIES).rev().filter(|&it| self.properties.get(it).is_empty()) {
            if properties.validate().is_ok() {
                break;
            }
            *properties = properties.iter().filter(|it| it.0 != number).collect();
        }
        for slot in (0..MAX_GARMENTS).rev().filter(|&it| self.outfit.get(it).is_none()) {
            if outfit.validate().is_ok() {
                break;
            }
            outfit.apply(&Outfit::from_iter([(slot, Garment::default())]));
        }
    }

    /// Its rules with only the values that they protect, unless it has none.
    pub fn protected(self) -> Option<Self> {
        let Self { reserved, movement, .. } = self;
        ((reserved, movement) != (Reserved::NONE, Movement::NONE)).then(|| Self {
            place: self.place.filter(|_| !movement.may_teleport()),
            size_mm: self.size_mm.filter(|_| reserved.size),
            data: self.data.filter(|it| reserved.data && !it.is_empty()),
            properties: self.properties.iter().filter(|it| reserved.has_property(it.0)).collect(),
            outfit: if reserved.outfit { self.outfit } else { Outfit::NONE },
            reserved,
            movement,
            lasting: Lasting::default(),
        })
    }

    /// Those that it has a value for.
    pub fn fields(&self) -> impl Iterator<Item = SavedField> {
        let plain = [
            self.place.map(|_| SavedField::Place),
            self.size_mm.map(|_| SavedField::Size),
            self.data.as_ref().map(|_| SavedField::Data),
        ];
        let properties = self.properties.iter().map(|it| SavedField::Property(it.0));
        let garments = self.outfit.iter().map(|it| SavedField::Garment(it.0));
        plain.into_iter().flatten().chain(properties).chain(garments)
    }

    /// The same with only some of its values.
    pub fn with_only(self, is_kept: impl Fn(SavedField) -> bool) -> Self {
        let properties = self.properties.iter().filter(|it| is_kept(SavedField::Property(it.0)));
        let garments = self.outfit.iter().filter(|it| is_kept(SavedField::Garment(it.0)));
        Self {
            place: self.place.filter(|_| is_kept(SavedField::Place)),
            size_mm: self.size_mm.filter(|_| is_kept(SavedField::Size)),
            data: self.data.filter(|_| is_kept(SavedField::Data)),
            properties: properties.collect(),
            outfit: garments.map(|(slot, garment)| (slot, garment.clone())).collect(),
            ..self
        }
    }

    /// A backup's, without the unprotected values that were saved up to the date `delivered`.
    pub fn without_delivered(self, delivered: Stamp) -> Self {
        let (reserved, movement, lasting) = (self.reserved, self.movement, self.lasting.clone());
        let is_protected = |field| match field {
            SavedField::Place => !movement.may_teleport(),
            SavedField::Size => reserved.size,
            SavedField::Data => reserved.data,
            SavedField::Property(number) => reserved.has_property(number),
            SavedField::Garment(_) => reserved.outfit,
        };
        self.with_only(|field| is_protected(field) || lasting.date_of(field) > delivered)
    }

    /// The same values, which await a player and were saved at these dates. Together they are no older than `newest`.
    pub fn dated(self, newest: Stamp, date_of: impl Fn(SavedField) -> Stamp) -> Self {
        let saved_at = self.fields().map(|it| date_of(it).max(newest)).max().unwrap_or_default();
        let dates = self.fields().map(|field| (field, date_of(field)));
        let other_dates = dates.filter(|&(_, date)| date != saved_at).collect();
        Self { lasting: Lasting { saved_at, other_dates, ..Lasting::default() }, ..self }
    }

    /// Whether it does more than clear values.
    pub fn gives_anything(&self) -> bool {
        (self.reserved, self.movement) != (Reserved::NONE, Movement::NONE)
            || self.place.is_some()
            || self.size_mm.is_some()
            || self.data.as_ref().is_some_and(|it| !it.is_empty())
            || self.properties.iter().any(|(_, value)| !value.is_empty())
            || self.outfit.iter().any(|(_, garment)| !garment.is_nothing())
    }

    /// The size of all that can make it large: its data, properties, outfit and dates.
    pub fn carried_bytes(&self) -> usize {
        self.data.as_ref().map_or(0, |it| it.len())
            + self.properties.bytes()
            + self.outfit.size_bytes()
            + self.lasting.carried_bytes()
    }
}
