//! Who has what.

use std::collections::BTreeMap;

use meridian_world::{Object, ObjectId, Properties, SavedRule};

use crate::{FIRST_ITEM, GOLD, first_owner};

/// Each player's gold and each item's owner. What it lacks is as it was at the opening.
#[derive(Clone, Debug, Default)]
pub struct Holdings {
    gold: BTreeMap<ObjectId, i64>,
    owners: BTreeMap<ObjectId, ObjectId>,
}

impl Holdings {
    /// Those of a world, from all that its scans or its export list.
    pub fn of<'a>(
        objects: impl IntoIterator<Item = &'a Object>,
        rules: impl IntoIterator<Item = &'a SavedRule>,
    ) -> Self {
        let mut holdings = Self::default();
        for rule in rules {
            match rule {
                SavedRule::Avatar(id, saved) => holdings.note_purse(*id, &saved.properties),
                SavedRule::Private(id, private) => holdings.note_purse(*id, private),
                _ => {}
            }
        }
        for Object { id, data, .. } in objects {
            let extras = data.extras();
            holdings.note_purse(*id, &extras.properties);
            holdings.note_purse(*id, &extras.rules.private);
            if id.0 > FIRST_ITEM {
                let owner = extras.rules.owner.as_ref().and_then(|it| it.as_str().parse().ok());
                holdings.set_owner(*id, ObjectId(owner.unwrap_or_default()));
            }
        }
        holdings
    }

    fn note_purse(&mut self, player: ObjectId, values: &Properties) {
        let gold = str::from_utf8(values.get(GOLD)).ok().and_then(|it| it.parse().ok());
        self.gold.extend(gold.map(|gold: i64| (player, gold)));
    }

    /// All players' gold, which is 0 unless some has been made or lost.
    pub fn total_gold(&self) -> i64 {
        self.gold.values().sum()
    }

    /// How many items it has found.
    pub fn items(&self) -> usize {
        self.owners.len()
    }

    pub(crate) fn gold_of(&self, player: ObjectId) -> i64 {
        self.gold.get(&player).copied().unwrap_or_default()
    }

    pub(crate) fn owner_of(&self, item: ObjectId) -> ObjectId {
        self.owners.get(&item).copied().unwrap_or(first_owner(item))
    }

    pub(crate) fn add_gold(&mut self, player: ObjectId, gold: i64) {
        *self.gold.entry(player).or_default() += gold;
    }

    pub(crate) fn set_owner(&mut self, item: ObjectId, player: ObjectId) {
        self.owners.insert(item, player);
    }
}
