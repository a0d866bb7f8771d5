//! Which of a saved avatar's protected values would outlast their rule, and how old those are.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Reserved, SavedAvatar, SavedField, Stamp};

/// The protected fields that services have set since the logout. The player's next login gets those even if the rule
/// has been lifted by then.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
#[allow(missing_docs, reason = "each stands for the field of its name")]
pub struct Lasting {
    pub place: bool,
    pub size: bool,
    pub data: bool,
    /// Bit `n` stands for the property with the number `n`.
    pub properties: u64,
    /// Bit `n` stands for the slot `n`.
    pub outfit: u64,
    /// When a service last saved a value that awaits the player, protected or not. 0 if none does.
    pub saved_at: Stamp,
    /// The highest `saved_at` that a login has had. No import delivers such values again.
    pub delivered: Stamp,
    /// The dates of the values that were not saved at `saved_at`.
    pub other_dates: BTreeMap<SavedField, Stamp>,
}

/// Early folders of format 12 have no other dates. They have `place` where this has its first two kinds.
#[derive(Serialize, Deserialize)]
enum Stored {
    WithoutPlace(StoredRest),
    WithPlace(StoredRest),
    WithDates(bool, StoredRest, BTreeMap<SavedField, Stamp>),
}

type StoredRest = (bool, bool, u64, u64, Stamp, Stamp);

impl Lasting {
    /// The date of a value that an import sets only to make room. No player has had it, and it awaits none.
    pub const AT_ONCE: Stamp = Stamp(u64::MAX);

    /// Those fields of `whole` that its rules protect, and that are `pending` too.
    pub fn of(whole: &SavedAvatar, pending: &SavedAvatar) -> Self {
        let Reserved { data, size, outfit, properties, .. } = whole.reserved;
        Self {
            place: pending.place.is_some() && !whole.movement.may_teleport(),
            size: pending.size_mm.is_some() && size,
            data: pending.data.is_some() && data,
            properties: pending.properties.iter().map(|it| bit(it.0) & properties).sum(),
            outfit: pending.outfit.iter().filter(|_| outfit).map(|it| bit(it.0)).sum(),
            ..pending.lasting.clone()
        }
    }

    /// The values of `whole` that depend on no rule: these, and the unprotected ones. Those that were saved up to
    /// the date `delivered` are left out.
    pub fn pending_in(&self, whole: SavedAvatar, delivered: Stamp) -> SavedAvatar {
        let Reserved { data, size, outfit, properties, .. } = whole.reserved;
        let numbers = self.properties | !properties;
        let garments = whole.outfit.iter().filter(|it| !outfit || self.outfit & bit(it.0) != 0);
        let pending = SavedAvatar {
            place: whole.place.filter(|_| self.place || whole.movement.may_teleport()),
            size_mm: whole.size_mm.filter(|_| self.size || !size),
            data: whole.data.filter(|_| self.data || !data),
            properties: whole.properties.iter().filter(|it| numbers & bit(it.0) != 0).collect(),
            outfit: garments.map(|(slot, garment)| (slot, garment.clone())).collect(),
            ..SavedAvatar::default()
        };
        let awaits = |date| delivered < date && date != Self::AT_ONCE;
        pending.with_only(|it| awaits(self.date_of(it))).dated(self.saved_at, |it| self.date_of(it))
    }

    /// When a value was saved. One that has no date counts as the oldest.
    pub fn date_of(&self, field: SavedField) -> Stamp {
        self.other_dates.get(&field).copied().unwrap_or(self.saved_at).max(Stamp(1))
    }

    /// About what its other dates take on the wire.
    pub fn carried_bytes(&self) -> usize {
        24 * self.other_dates.len()
    }
}

impl From<Stored> for Lasting {
    fn from(stored: Stored) -> Self {
        let (place, rest, other_dates) = match stored {
            Stored::WithoutPlace(rest) => (false, rest, BTreeMap::new()),
            Stored::WithPlace(rest) => (true, rest, BTreeMap::new()),
            Stored::WithDates(place, rest, dates) => (place, rest, dates),
        };
        let (size, data, properties, outfit, saved_at, delivered) = rest;
        Self { place, size, data, properties, outfit, saved_at, delivered, other_dates }
    }
}

impl From<Lasting> for Stored {
    fn from(it: Lasting) -> Self {
        let rest = (it.size, it.data, it.properties, it.outfit, it.saved_at, it.delivered);
        match it.place {
            place if !it.other_dates.is_empty() => Self::WithDates(place, rest, it.other_dates),
            true => Self::WithPlace(rest),
            false => Self::WithoutPlace(rest),
        }
    }
}

fn bit(number: u8) -> u64 {
    1_u64.unbounded_shl(number.into())
}
