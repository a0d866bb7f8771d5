//! What outlives an avatar's logout, so that a player can't shed the game's rules by logging in again.

use serde::{Deserialize, Serialize};

use crate::{
    Blob, Data, Extras, ExtrasPatch, Movement, Outfit, Patch, Place, Pose, Properties, Refusal,
    Reserved, RulesPatch,
};

/// An avatar's rules, and each of its fields that they keep its player from setting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field is as in a live avatar")]
pub struct SavedAvatar {
    pub reserved: Reserved,
    pub movement: Movement,
    /// Where it was in the world, if it may not teleport and has been anywhere.
    pub place: Option<Place>,
    pub size_mm: Option<u32>,
    pub data: Blob,
    pub properties: Properties,
    pub outfit: Outfit,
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
            data: data.bytes().clone(),
            properties: properties.clone(),
            outfit: outfit.clone(),
        };
        (*is_avatar && !rules.is_empty()).then(whole)?.trimmed()
    }

    /// What is saved once a service has made this update, which must [suit](Self::takes) it.
    pub fn after(mut self, patch: &Patch) -> Result<Option<Self>, Refusal> {
        (self.place, self.size_mm) = (patch.place.or(self.place), patch.size_mm.or(self.size_mm));
        self.data = patch.data.clone().unwrap_or(self.data);
        if let Some(extras) = &patch.extras {
            self.reserved = extras.rules.reserved.unwrap_or(self.reserved);
            self.movement = extras.rules.movement.unwrap_or(self.movement);
            self.properties.apply(&extras.properties);
            self.outfit.apply(&extras.outfit);
        }
        self.properties.validate().and(self.outfit.validate())?;
        Ok(self.trimmed())
    }

    /// Whether an update is meant for an avatar that may be logged out, and needs no live one.
    pub fn takes(patch: &Patch) -> bool {
        patch.extras.as_deref().is_some_and(|extras| {
            let savable = || ExtrasPatch {
                properties: extras.properties.clone(),
                outfit: extras.outfit.clone(),
                rules: RulesPatch { owner: None, ..extras.rules },
                ..ExtrasPatch::default()
            };
            extras.rules.is_for_avatar && *extras == savable()
        })
    }

    /// The update that gives all this to an avatar that has no rules.
    pub fn to_patch(&self) -> Patch {
        let Self { reserved, movement, place, size_mm, data, properties, outfit } = self.clone();
        let data = reserved.data.then_some(data);
        let (reserved, movement) = (Some(reserved), Some(movement));
        let rules = RulesPatch { owner: None, reserved, movement, is_for_avatar: true };
        let extras = ExtrasPatch { properties, outfit, rules, ..ExtrasPatch::default() };
        Patch { place, size_mm, data, ..extras.into() }
    }

    /// Puts the reserved fields in place of whatever a player's login names for them.
    pub fn impose_on(&self, size_mm: &mut u32, data: &mut Data) {
        *size_mm = self.size_mm.unwrap_or(*size_mm);
        if self.reserved.data {
            data.set_bytes(self.data.clone());
        }
        data.edit_extras(|extras| {
            let own = extras.properties.iter().filter(|it| !self.reserved.has_property(it.0));
            extras.properties = own.chain(self.properties.iter()).collect();
            if self.reserved.outfit {
                extras.outfit.clone_from(&self.outfit);
            }
        });
    }

    fn trimmed(self) -> Option<Self> {
        let Self { reserved, movement, .. } = self;
        ((reserved, movement) != (Reserved::NONE, Movement::NONE)).then(|| Self {
            place: self.place.filter(|_| !movement.may_teleport()),
            size_mm: self.size_mm.filter(|_| reserved.size),
            data: if reserved.data { self.data } else { Blob::default() },
            properties: self.properties.iter().filter(|it| reserved.has_property(it.0)).collect(),
            outfit: if reserved.outfit { self.outfit } else { Outfit::NONE },
            reserved,
            movement,
        })
    }
}
