//! Which of a saved avatar's protected values would outlast their rule, and how old those are.

use serde::{Deserialize, Serialize};

use crate::{Reserved, SavedAvatar, Stamp};

/// The protected fields that services have set since the logout. The player's next login gets those even if the rule
/// has been lifted by then.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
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
}

impl Lasting {
    /// Those fields of `whole` that its rules protect, and that are `pending` too.
    pub fn of(whole: &SavedAvatar, pending: &SavedAvatar) -> Self {
        let Reserved { data, size, outfit, properties } = whole.reserved;
        Self {
            place: pending.place.is_some() && !whole.movement.may_teleport(),
            size: pending.size_mm.is_some() && size,
            data: pending.data.is_some() && data,
            properties: pending.properties.iter().map(|it| bit(it.0) & properties).sum(),
            outfit: pending.outfit.iter().filter(|_| outfit).map(|it| bit(it.0)).sum(),
            ..pending.lasting
        }
    }

    /// The values of `whole` that depend on no rule: these, and the unprotected ones.
    pub fn pending_in(self, whole: SavedAvatar) -> SavedAvatar {
        let Reserved { data, size, outfit, properties } = whole.reserved;
        let numbers = self.properties | !properties;
        let garments = whole.outfit.iter().filter(|it| !outfit || self.outfit & bit(it.0) != 0);
        let mut pending = SavedAvatar {
            place: whole.place.filter(|_| self.place || whole.movement.may_teleport()),
            size_mm: whole.size_mm.filter(|_| self.size || !size),
            data: whole.data.filter(|_| self.data || !data),
            properties: whole.properties.iter().filter(|it| numbers & bit(it.0) != 0).collect(),
            outfit: garments.map(|(slot, garment)| (slot, garment.clone())).collect(),
            ..SavedAvatar::default()
        };
        if pending != SavedAvatar::default() {
            pending.lasting.saved_at = self.date();
        }
        pending
    }

    /// The date of a backup's values. Those that have none count as the oldest.
    pub fn date(self) -> Stamp {
        self.saved_at.max(Stamp(1))
    }
}

fn bit(number: u8) -> u64 {
    1_u64.unbounded_shl(number.into())
}
