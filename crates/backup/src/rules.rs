//! The rules in a backup that belong to no object that an import creates.

use std::collections::BTreeMap;

use meridian_world::{Account, DealId, ObjectId, Parcel, Plot, Ruling, SavedAvatar, SavedRule};

use crate::Item;

/// A world's parcels and bans, and the rules of its avatars, whether or not those are logged in.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Rules(BTreeMap<Subject, SavedRule>);

/// What a rule is about. A world has at most one rule for each.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Subject {
    Parcel(Plot),
    Ban(Account),
    Avatar(ObjectId),
    Private(ObjectId),
    Pin(ObjectId),
    Deal(DealId),
}

impl From<&SavedRule> for Subject {
    fn from(rule: &SavedRule) -> Self {
        match rule {
            SavedRule::Ruling(Ruling::Parcel(parcel)) => Self::Parcel(parcel.plot()),
            SavedRule::Ruling(Ruling::Ban(ban)) => Self::Ban(ban.account.clone()),
            SavedRule::Avatar(id, _) => Self::Avatar(*id),
            SavedRule::Private(id, _) => Self::Private(*id),
            SavedRule::Pin(id, _) => Self::Pin(*id),
            SavedRule::Verdict(it) => Self::Deal(it.deal.clone()),
        }
    }
}

impl Rules {
    /// Adds a rule, and returns any for the same area, account or avatar that it takes the place of.
    pub fn insert(&mut self, rule: SavedRule) -> Option<SavedRule> {
        self.0.insert((&rule).into(), rule)
    }

    /// Takes out the rule for the same area, account or avatar as `rule`.
    pub(crate) fn remove(&mut self, rule: &SavedRule) -> Option<SavedRule> {
        self.0.remove(&rule.into())
    }

    /// The parcels, then the bans, the avatars, their private properties and pins, and the verdicts of deals.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &SavedRule> {
        self.0.values()
    }

    pub(crate) fn parcels(&self) -> impl Iterator<Item = &Parcel> {
        self.iter().map_while(|rule| match rule {
            SavedRule::Ruling(Ruling::Parcel(it)) => Some(it),
            _ => None,
        })
    }

    /// Whether it has just this one, for the same accounts.
    pub(crate) fn has_parcel(&self, parcel: &Parcel) -> bool {
        let held = self.0.get(&Subject::Parcel(parcel.plot()));
        matches!(held, Some(SavedRule::Ruling(Ruling::Parcel(it))) if it == parcel)
    }

    /// Adds those of an item, if it is an avatar that has any. If a service is logged in as it, its region may
    /// have listed them already, with the values that await its player.
    pub(crate) fn note(&mut self, Item { object, world, .. }: &Item) {
        let Some(live) = SavedAvatar::of(*world, &object.data) else { return };
        match self.0.get_mut(&Subject::Avatar(object.id)) {
            Some(SavedRule::Avatar(_, listed)) => listed.place = listed.place.or(live.place),
            _ => _ = self.insert(SavedRule::Avatar(object.id, live)),
        }
    }

    /// Whether it has anything for an avatar with this id, which no other object may then have.
    pub(crate) fn has_avatar(&self, id: ObjectId) -> bool {
        matches!(self.0.get(&Subject::Avatar(id)), Some(SavedRule::Avatar(_, it)) if it.gives_anything())
            || self.0.contains_key(&Subject::Private(id))
            || self.0.contains_key(&Subject::Pin(id))
    }

    /// Those avatars. One may come twice.
    pub(crate) fn avatars(&self) -> impl Iterator<Item = ObjectId> {
        let id = |it: &Subject| {
            if let Subject::Avatar(id) | Subject::Private(id) | Subject::Pin(id) = it {
                Some(*id)
            } else {
                None
            }
        };
        self.0.keys().filter_map(id).filter(|&id| self.has_avatar(id))
    }

    /// The rule for the same area, account or avatar as `rule`.
    pub(crate) fn rival_of(&self, rule: &SavedRule) -> Option<&SavedRule> {
        self.0.get(&rule.into())
    }
}
