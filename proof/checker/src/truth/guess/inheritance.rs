//! The part of a guess that one login of an avatar leaves to the next.

use meridian_world::{MAX_OUTFIT_BYTES, Place};

use super::Guess;
use crate::truth::{
    Parts,
    ledger::{Submission, Verb},
    properties::Properties,
    rights::CAMERA,
    rules::{Movement, Reserved, garment_bytes},
};

/// An avatar's rules, and the values that its player's next login gets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Inheritance {
    reserved: Reserved,
    movement: Movement,
    protected: Values,
    /// What services have set since the player logged out.
    pending: Values,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Values {
    /// Where it must log in. That is `Some(None)` if it rode, so that only a report can tell.
    place: Option<Option<Place>>,
    size_mm: Option<u32>,
    data_crc: Option<u32>,
    /// These two may have empty values, which clear.
    properties: Properties,
    outfit: Properties,
}

impl Values {
    fn named_by(change: &Submission) -> Self {
        Self {
            place: change.place.map(Some),
            size_mm: change.size_mm,
            data_crc: change.data.map(|[_, crc]| crc),
            properties: change.more().properties.clone(),
            outfit: change.asked().rules.outfit.clone(),
        }
    }

    /// Its own, wherever there is no `newer` one.
    fn under(mut self, newer: &Self) -> Self {
        self.place = newer.place.or(self.place);
        self.size_mm = newer.size_mm.or(self.size_mm);
        self.data_crc = newer.data_crc.or(self.data_crc);
        self.properties.merge(&newer.properties);
        self.outfit.merge(&newer.outfit);
        self
    }

    /// The same, but it takes no place, and no field that it lacks.
    fn renewed_by(self, mut newer: Self) -> Self {
        newer.place = None;
        newer.size_mm = self.size_mm.and(newer.size_mm);
        newer.data_crc = self.data_crc.and(newer.data_crc);
        for (own, theirs) in
            [(&self.properties, &mut newer.properties), (&self.outfit, &mut newer.outfit)]
        {
            theirs.0.retain(|new| own.0.iter().any(|old| old[0] == new[0]));
        }
        self.under(&newer)
    }

    /// Keeps either the bytes, properties and garments that are `reserved`, or the others.
    fn keep(&mut self, reserved: Reserved, is_reserved: bool) {
        self.data_crc.take_if(|_| reserved.data != is_reserved);
        self.properties.0.retain(|&[number, ..]| reserved.has_property(number) == is_reserved);
        self.outfit.0.retain(|_| reserved.outfit == is_reserved);
    }
}

impl Inheritance {
    pub fn pins(&self, login: &Submission) -> bool {
        login.player.is_some() && self.values().place.is_some()
    }

    /// Whether it does more than clear values.
    pub fn gives_anything(&self) -> bool {
        let Values { place, size_mm, data_crc, properties, outfit } = self.values();
        self.reserved != Reserved::default()
            || self.movement.is_set()
            || place.is_some()
            || size_mm.is_some()
            || data_crc.is_some_and(|it| it != 0)
            || properties.0.iter().chain(&outfit.0).any(|&[_, length, _]| length > 0)
    }

    fn values(&self) -> Values {
        let mut unprotected = self.pending.clone();
        unprotected.keep(self.reserved, false);
        let place = self.pending.place.or(self.protected.place);
        Values { place, ..unprotected.under(&self.protected) }
    }

    /// What it is once a service has updated the avatar, which was logged out at `last_place`.
    fn after(
        mut self,
        update: &Submission,
        last_place: Option<Option<Place>>,
    ) -> Option<Box<Self>> {
        let (asked, named) = (&update.asked().rules, Values::named_by(update));
        self.protected = self.values().under(&named);
        self.protected.place = self.protected.place.or(last_place);
        self.pending = self.pending.under(&named);
        self.reserved = asked.reserved.unwrap_or(self.reserved);
        self.movement = asked.movement.unwrap_or(self.movement);
        self.trimmed()
    }

    fn trimmed(mut self) -> Option<Box<Self>> {
        self.protected.place.take_if(|_| self.movement.may_teleport());
        self.protected.size_mm.take_if(|_| !self.reserved.size);
        self.protected.keep(self.reserved, true);
        (self != Self::default()).then(|| Box::new(self))
    }
}

impl Guess {
    /// The properties that a condition meets. Those of an avatar that is logged out are the saved ones.
    pub(in crate::truth) fn properties_met(&self) -> Properties {
        match &self.saved {
            _ if self.body.is_some() => self.properties.clone(),
            saved => saved.as_ref().map(|it| it.values().properties).unwrap_or_default(),
        }
    }

    /// What the next login would inherit.
    pub(super) fn inheritance(&self) -> Option<Box<Inheritance>> {
        let Some((pose, data_crc)) = self.body else { return self.saved.clone() };
        self.player?;
        let protected = Values {
            place: self.players_place.or(self.last_place()),
            size_mm: Some(pose.size_mm).filter(|&it| (it, self.rights.layer) != (1, CAMERA)),
            data_crc: Some(data_crc),
            properties: self.properties.clone(),
            outfit: self.outfit.clone(),
        };
        let (reserved, movement) = (self.rules.reserved, self.rules.movement);
        Inheritance { reserved, movement, protected, pending: self.pending() }.trimmed()
    }

    fn pending(&self) -> Values {
        self.saved.as_ref().map(|it| it.pending.clone()).unwrap_or_default()
    }

    /// Where it is or last was, if that is as an avatar.
    pub(super) fn last_place(&self) -> Option<Option<Place>> {
        let Some((pose, _)) = self.body else { return self.logged_out_at };
        self.player.map(|_| (self.parent == 0 && !self.unreported.place).then_some(pose.place))
    }

    /// Has `change` make the outfit and the rules of `version`. Returns what it inherits, if it is a login.
    pub(super) fn apply_rules(
        &mut self,
        change: &Submission,
        version: u64,
        is_present: bool,
    ) -> Option<Box<Inheritance>> {
        let inherited = if change.verb == Verb::Login { self.inheritance() } else { None };
        let only = |pending| Inheritance { pending, ..Inheritance::default() }.trimmed();
        self.saved = match change.verb {
            Verb::Create => None,
            Verb::Login if change.player.is_some() => None,
            Verb::Update if is_present && !self.is_a_services_avatar => None,
            Verb::Update if is_present && change.asked().rules.is_for_avatar => {
                only(self.pending().under(&Values::named_by(change)))
            }
            Verb::Update if is_present => only(self.pending().renewed_by(Values::named_by(change))),
            _ if is_present => only(self.pending()),
            Verb::Update => self.saved.take().unwrap_or_default().after(change, self.logged_out_at),
            _ => self.inheritance(),
        };
        if change.verb != Verb::Update {
            self.is_a_services_avatar = change.verb == Verb::Login && change.player.is_none();
            self.players_place = inherited
                .as_ref()
                .and_then(|it| it.protected.place)
                .filter(|_| self.is_a_services_avatar);
        }
        self.logged_out_at = self.last_place().filter(|_| !is_present);
        if change.verb != Verb::Update {
            self.outfit.0.clear();
        }
        self.outfit.apply(&change.asked().rules.outfit);
        self.rules.apply(change);
        let was_moved = inherited.as_ref().is_some_and(|it| it.pending.place.is_some());
        if self.player.is_some_and(|it| it != change.writer) && change.is_a_move()
            || was_moved && change.player.is_some()
        {
            self.rules.displace(version);
        }
        inherited
    }

    /// Corrects what a `login` has just made of it.
    pub(super) fn inherit(&mut self, earlier: Inheritance, login: &Submission) {
        let (reserved, mut values) = (earlier.reserved, earlier.values());
        if self.rules.reserved == Reserved::default() {
            self.rules.reserved = reserved;
        }
        if !self.rules.movement.is_set() {
            self.rules.movement = earlier.movement;
        }
        if login.player.is_none() {
            let mut named = Values::named_by(login);
            named.size_mm.take_if(|it| *it == 1 && login.asked().is_camera());
            named.data_crc.take_if(|_| login.data.is_some_and(|[length, _]| length == 0));
            values = Values { place: None, ..values.under(&named) };
        }
        let Some((pose, data_crc)) = self.body.as_mut() else { return };
        pose.place = values.place.flatten().unwrap_or(pose.place);
        pose.size_mm = values.size_mm.unwrap_or(pose.size_mm);
        *data_crc = values.data_crc.unwrap_or(if reserved.data { 0 } else { *data_crc });
        self.outfit.0.retain(|_| !reserved.outfit);
        self.outfit.apply(&values.outfit);
        self.properties.0.retain(|&[number, ..]| !reserved.has_property(number));
        self.properties.apply(&values.properties);
        if login.player.is_some() {
            make_room(&mut self.properties, &values.properties, Properties::is_too_long);
            make_room(&mut self.outfit, &values.outfit, |it| garment_bytes(it) > MAX_OUTFIT_BYTES);
        }
        self.forget(Parts { place: values.place == Some(None), ..Parts::default() });
    }
}

/// A login's own values give way to the `saved` ones, the highest first.
fn make_room(all: &mut Properties, saved: &Properties, is_too_long: fn(&Properties) -> bool) {
    let is_own = |value: &[u32; 3]| saved.0.iter().all(|it| it[0] != value[0]);
    while let Some(last) = all.0.iter().rposition(is_own).filter(|_| is_too_long(all)) {
        all.0.remove(last);
    }
}
