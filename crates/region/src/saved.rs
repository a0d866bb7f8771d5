//! What belongs to an avatar's record and not to its object, and so is sent to no viewer: the layers that it may
//! not see whatever its token says, its pin, its player's account, what that player's next login inherits, and what its logins have had.
//! Any object's private properties are here too, and what its record has to do with deals and rollbacks.

use std::sync::Arc;

use meridian_world::{
    Access, Account, Layer, Layers, MAX_REVOCATIONS, ObjectId, Pledge, Private, Properties,
    Refusal, Stamp,
};
use serde::{Deserialize, Serialize};

use crate::{
    Player,
    dealings::Dealings,
    inheritance::Inheritance,
    repeals::{Repeals, Restriction},
    rollback::Mark,
};

/// Nearly every record has nothing saved, and then pays for one pointer.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Saved(Option<Box<Parts>>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
struct Parts {
    revoked: Layers,
    presence: Option<Presence>,
    /// As in [`Lasting`](meridian_world::Lasting).
    delivered: Stamp,
    repeals: Repeals,
    /// Absent unless it has ever had any.
    #[serde(skip)]
    private: Option<Arc<Private>>,
    /// If it has `private` properties: bit `n` is set if the number `n` has never been set or cleared.
    /// Format 13 didn't note that, so its records have no such bits.
    #[serde(skip)]
    unset: u64,
    #[serde(skip)]
    dealings: Dealings,
    /// A private layer that is not revoked.
    #[serde(skip)]
    pin: Option<Layer>,
    /// While a player is logged in as the avatar: the first and last id of its token's other objects.
    #[serde(skip)]
    token_ids: Option<(ObjectId, ObjectId)>,
    #[serde(skip)]
    mark: Option<Mark>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
enum Presence {
    LoggedIn(Account),
    LoggedOut(Box<Inheritance>),
}

/// The usual cases take fewer bytes than all the parts would.
#[derive(Serialize, Deserialize)]
enum Stored {
    Nothing,
    Revocations(Layers),
    LoggedOut(Layers, Box<Inheritance>),
    LoggedIn(Layers, Account),
    WithAPast(Parts),
    WithPrivate(Parts, Arc<Private>),
    WithDealings(Parts, Option<Arc<Private>>, Dealings),
    WithPin(Layer, Box<Stored>),
    /// With the bits of the private numbers that have been set, which are few.
    WithNumbers(u64, Box<Stored>),
    WithTokenIds((ObjectId, ObjectId), Box<Stored>),
    WithMark(Mark, Box<Stored>),
}

impl Saved {
    fn new(parts: Parts) -> Self {
        Self((parts != Parts::default()).then(|| Box::new(parts)))
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// Whether a service has saved anything that the avatar's next login would meet.
    pub fn has_anything_for_a_login(&self) -> bool {
        self.0.as_deref().is_some_and(|parts| {
            let Parts {
                revoked,
                presence,
                private,
                pin,
                delivered: _,
                repeals: _,
                dealings: _,
                unset: _,
                token_ids: _,
                mark: _,
            } = parts;
            !revoked.is_empty() || presence.is_some() || private.is_some() || pin.is_some()
        })
    }

    /// The layers that are revoked, if any are.
    pub fn layers(&self) -> Option<&Layers> {
        self.0.as_deref().map(|it| &it.revoked).filter(|it| !it.is_empty())
    }

    /// The layer that the avatar is pinned to.
    #[inline]
    pub fn pin(&self) -> Option<Layer> {
        self.0.as_ref()?.pin
    }

    pub fn mark(&self) -> Option<Mark> {
        self.0.as_ref()?.mark
    }

    pub fn set_mark(&mut self, mark: Mark) {
        self.0.get_or_insert_default().mark = Some(mark);
    }

    /// All that the rules of groups look at.
    pub fn pin_alone(&self) -> Self {
        Self::new(Parts { pin: self.pin(), ..Parts::default() })
    }

    pub fn inheritance(&self) -> Option<&Inheritance> {
        if let Some(Presence::LoggedOut(it)) = &self.0.as_ref()?.presence { Some(it) } else { None }
    }

    /// That of the player who is logged in as the avatar.
    pub fn account(&self) -> Option<&Account> {
        if let Some(Presence::LoggedIn(it)) = &self.0.as_ref()?.presence { Some(it) } else { None }
    }

    /// Those of the same player.
    pub fn token_ids(&self) -> Option<(ObjectId, ObjectId)> {
        self.0.as_ref()?.token_ids
    }

    /// Its private properties, if it has ever had any.
    #[inline]
    pub fn private_if_any(&self) -> Option<&Arc<Private>> {
        self.0.as_ref()?.private.as_ref()
    }

    pub fn private(&self) -> &Properties {
        self.private_if_any().map_or(const { &Properties::NONE }, |it| &it.properties)
    }

    /// The same, once these private properties have been set or cleared.
    pub fn with_private(&self, changes: &Properties) -> Result<Self, Refusal> {
        let before = self.private_if_any().map_or(const { &Private::NONE }, |it| it);
        let (private, unset) =
            (Some(before.after(changes)?.into()), self.unset() & !numbers(changes));
        Ok(Self::new(Parts { private, unset, ..self.parts() }))
    }

    /// Whether it has ever had a private property set or cleared that these name.
    pub fn has_had_any_of(&self, private: &Properties) -> bool {
        numbers(private) & !self.unset() != 0
    }

    fn unset(&self) -> u64 {
        self.0.as_ref().filter(|it| it.private.is_some()).map_or(u64::MAX, |it| it.unset)
    }

    /// Edits its private properties, if it has ever had any or they `are_needed`.
    pub fn edit_private(&mut self, are_needed: bool, edit: impl FnOnce(&mut Private)) {
        if are_needed || self.private_if_any().is_some() {
            let (unset, parts) = (self.unset(), self.0.get_or_insert_default());
            parts.unset = unset;
            edit(Arc::make_mut(parts.private.get_or_insert_default()));
        }
    }

    /// The same for an object that has been deleted, and was no avatar.
    pub fn without_private(&self) -> Self {
        Self::new(Parts { private: None, unset: 0, ..self.parts() })
    }

    #[inline]
    pub fn dealings(&self) -> &Dealings {
        static NONE: Dealings = Dealings::NONE;
        self.0.as_ref().map_or(&NONE, |it| &it.dealings)
    }

    #[inline]
    pub fn pledge(&self) -> Option<&Pledge> {
        self.dealings().pledge.as_deref()
    }

    pub fn edit_dealings<T>(&mut self, edit: impl FnOnce(&mut Dealings) -> T) -> T {
        let result = edit(&mut self.0.get_or_insert_default().dealings);
        self.0.take_if(|parts| **parts == Parts::default());
        result
    }

    /// The date of the newest saved update that the avatar's player has had.
    pub fn delivered(&self) -> Stamp {
        self.0.as_ref().map_or(Stamp(0), |it| it.delivered)
    }

    /// The date of an update that is saved `now`. An import may have brought dates from a clock that was ahead.
    pub fn next_date(&self, now: Stamp) -> Stamp {
        let last = self.inheritance().map_or(Stamp(0), Inheritance::saved_at).max(self.delivered());
        now.max(Stamp(last.0.saturating_add(1)))
    }

    /// The same, once the player has had the updates up to `date`.
    pub fn with_delivery(&self, date: Stamp) -> Self {
        Self::new(Parts { delivered: self.delivered().max(date), ..self.parts() })
    }

    /// What is left once the avatar's player has logged in.
    pub fn after_login_of(&self, player: &Player) -> Self {
        let saved_at = self.inheritance().map_or(Stamp(0), Inheritance::saved_at);
        let presence = player.account.clone().map(Presence::LoggedIn);
        Self::new(Parts { presence, token_ids: player.objects, mark: None, ..self.parts() })
            .with_delivery(saved_at)
    }

    /// The same, with this `inheritance` in place of any other.
    pub fn with_inheritance(&self, inheritance: Inheritance) -> Self {
        let inheritance = Some(inheritance).filter(|it| *it != Inheritance::default());
        let presence = inheritance.map(Box::new).map(Presence::LoggedOut);
        Self::new(Parts { presence, token_ids: None, ..self.parts() })
    }

    /// What is left once the id is no longer an avatar's.
    pub fn revocations_alone(&self) -> Self {
        let (revoked, dealings) =
            (self.layers().cloned().unwrap_or_default(), self.dealings().clone());
        Self::new(Parts { revoked, dealings, ..Parts::default() })
    }

    fn parts(&self) -> Parts {
        self.0.as_deref().cloned().unwrap_or_default()
    }

    pub fn note_repeal(&mut self, lifted: Restriction, now: Stamp) {
        self.0.get_or_insert_default().repeals.note(lifted, now);
    }

    /// Fails if that is no longer known.
    pub fn has_repeal_since(&self, lifted: Restriction, read_at: Stamp) -> Result<bool, Refusal> {
        self.0.as_ref().map_or(Ok(false), |it| it.repeals.has_since(lifted, read_at))
    }

    pub fn forget_before(&mut self, horizon: Stamp) {
        if let Some(parts) = &mut self.0 {
            parts.repeals.forget_before(horizon);
        }
        if self.dealings().has_verdicts() {
            self.edit_dealings(Dealings::age);
        }
    }

    /// What is saved after `access`.
    pub fn after(&self, access: Access) -> Result<Self, Refusal> {
        let mut parts = self.parts();
        match access {
            Access::Pin(layer) if parts.revoked.contains(layer) => return Err(Refusal::BadLayer),
            Access::Pin(layer) => parts.pin = layer.is_private().then_some(layer),
            Access::Grant(_) => {}
            Access::Revoke(layer) | Access::Withdraw(layer) => {
                _ = parts.pin.take_if(|it| *it == layer)
            }
        }
        parts.revoked.set(access.layer(), matches!(access, Access::Revoke(_)));
        parts.revoked.validate(MAX_REVOCATIONS)?;
        Ok(Self::new(parts))
    }

    /// Those of a token's layers that are not revoked, and that of any pin.
    pub fn spare(&self, granted: &Layers) -> Layers {
        granted
            .iter()
            .filter(|&layer| !self.layers().is_some_and(|it| it.contains(layer)))
            .chain(self.pin())
            .collect()
    }
}

fn numbers(properties: &Properties) -> u64 {
    properties.iter().filter_map(|(number, _)| 1_u64.checked_shl(number.into())).sum()
}

impl From<Stored> for Saved {
    fn from(stored: Stored) -> Self {
        let (revoked, presence) = match stored {
            Stored::Nothing => return Self::default(),
            Stored::WithAPast(parts) => return Self::new(parts),
            Stored::WithPin(layer, rest) => {
                return Self::new(Parts { pin: Some(layer), ..Self::from(*rest).parts() });
            }
            Stored::WithTokenIds(ids, rest) => {
                return Self::new(Parts { token_ids: Some(ids), ..Self::from(*rest).parts() });
            }
            Stored::WithMark(mark, rest) => {
                return Self::new(Parts { mark: Some(mark), ..Self::from(*rest).parts() });
            }
            Stored::WithNumbers(set, rest) => {
                return Self::new(Parts { unset: !set, ..Self::from(*rest).parts() });
            }
            Stored::WithPrivate(parts, it) => {
                return Self::new(Parts { private: Some(it), ..parts });
            }
            Stored::WithDealings(parts, private, dealings) => {
                return Self::new(Parts { private, dealings, ..parts });
            }
            Stored::Revocations(revoked) => (revoked, None),
            Stored::LoggedOut(revoked, it) => (revoked, Some(Presence::LoggedOut(it))),
            Stored::LoggedIn(revoked, it) => (revoked, Some(Presence::LoggedIn(it))),
        };
        Self::new(Parts { revoked, presence, ..Parts::default() })
    }
}

impl From<Saved> for Stored {
    #[inline]
    fn from(saved: Saved) -> Self {
        let Some(mut parts) = saved.0 else { return Self::Nothing };
        if let Some(ids) = parts.token_ids.take() {
            return Self::WithTokenIds(ids, Box::new(Saved::new(*parts).into()));
        } else if let Some(mark) = parts.mark.take() {
            return Self::WithMark(mark, Box::new(Saved::new(*parts).into()));
        } else if parts.unset != 0 {
            let set = !std::mem::take(&mut parts.unset);
            return Self::WithNumbers(set, Box::new(Self::from(Saved(Some(parts)))));
        } else if let Some(layer) = parts.pin.take() {
            return Self::WithPin(layer, Box::new(Saved::new(*parts).into()));
        } else if parts.dealings != Dealings::NONE {
            let (private, dealings) = (parts.private.take(), std::mem::take(&mut parts.dealings));
            return Self::WithDealings(*parts, private, dealings);
        } else if let Some(private) = parts.private.take() {
            return Self::WithPrivate(*parts, private);
        }
        match parts.presence {
            _ if parts.delivered > Stamp(0) || parts.repeals != Repeals::default() => {
                Self::WithAPast(*parts)
            }
            None => Self::Revocations(parts.revoked),
            Some(Presence::LoggedOut(it)) => Self::LoggedOut(parts.revoked, it),
            Some(Presence::LoggedIn(it)) => Self::LoggedIn(parts.revoked, it),
        }
    }
}
