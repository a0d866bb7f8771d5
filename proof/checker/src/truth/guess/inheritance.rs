//! The part of a guess that one login of an avatar leaves to the next.

use meridian_world::Place;

use super::Guess;
use crate::truth::{
    Parts,
    ledger::{Submission, Verb},
    properties::Properties,
    rules::{Movement, Reserved},
};

/// An avatar's rules, and the fields that they keep its player from setting.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Inheritance {
    reserved: Reserved,
    movement: Movement,
    /// Where it must log in. That is `Some(None)` if it rode, so that only a report can tell.
    place: Option<Option<Place>>,
    size_mm: Option<u32>,
    data_crc: u32,
    properties: Properties,
    outfit: Properties,
}

impl Inheritance {
    pub fn pins(&self, login: &Submission) -> bool {
        login.player.is_some() && self.place.is_some()
    }

    /// What it is once a service has updated the avatar while that is logged out.
    pub fn after(mut self, update: &Submission) -> Option<Box<Self>> {
        let asked = &update.asked().rules;
        self.reserved = asked.reserved.unwrap_or(self.reserved);
        self.movement = asked.movement.unwrap_or(self.movement);
        self.place = update.place.map(Some).or(self.place);
        self.size_mm = update.size_mm.or(self.size_mm);
        self.data_crc = update.data.map_or(self.data_crc, |[_, crc]| crc);
        self.properties.apply(&update.more().properties);
        self.outfit.apply(&asked.outfit);
        self.trimmed()
    }

    fn trimmed(mut self) -> Option<Box<Self>> {
        let Self { reserved, movement, .. } = self;
        self.place.take_if(|_| movement.may_teleport());
        self.size_mm.take_if(|_| !reserved.size);
        self.data_crc *= u32::from(reserved.data);
        self.properties.0.retain(|&[number, ..]| reserved.has_property(number));
        self.outfit.0.retain(|_| reserved.outfit);
        ((reserved, movement) != Default::default()).then(|| Box::new(self))
    }
}

impl Guess {
    /// What the next login would inherit.
    pub(super) fn inheritance(&self) -> Option<Box<Inheritance>> {
        let Some((pose, data_crc)) = self.body else { return self.saved.clone() };
        self.player?;
        Inheritance {
            reserved: self.rules.reserved,
            movement: self.rules.movement,
            place: Some((self.parent == 0 && !self.unreported.place).then_some(pose.place)),
            size_mm: Some(pose.size_mm),
            data_crc,
            properties: self.properties.clone(),
            outfit: self.outfit.clone(),
        }
        .trimmed()
    }

    /// Has `change` make the outfit and the rules of `version`. Returns what it inherits, if it is a login.
    pub(super) fn apply_rules(
        &mut self,
        change: &Submission,
        version: u64,
        is_present: bool,
    ) -> Option<Box<Inheritance>> {
        let inherited = if change.verb == Verb::Login { self.inheritance() } else { None };
        self.saved = match change.verb {
            _ if is_present => None,
            Verb::Update => self.saved.take().unwrap_or_default().after(change),
            _ => self.inheritance(),
        };
        if change.verb != Verb::Update {
            self.outfit.0.clear();
        }
        self.outfit.apply(&change.asked().rules.outfit);
        self.rules.apply(change);
        if self.player.is_some_and(|it| it != change.writer) && change.is_a_move() {
            self.rules.displace(version);
        }
        inherited
    }

    /// Corrects what a `login` has just made of it.
    pub(super) fn inherit(&mut self, earlier: Inheritance, login: &Submission) {
        let Inheritance { reserved, movement, .. } = earlier;
        if (self.rules.reserved, self.rules.movement) == Default::default() {
            (self.rules.reserved, self.rules.movement) = (reserved, movement);
        }
        let Some((pose, data_crc)) = self.body.as_mut().filter(|_| login.player.is_some()) else {
            return;
        };
        pose.place = earlier.place.flatten().unwrap_or(pose.place);
        pose.size_mm = earlier.size_mm.unwrap_or(pose.size_mm);
        if reserved.data {
            *data_crc = earlier.data_crc;
        }
        if reserved.outfit {
            self.outfit = earlier.outfit;
        }
        self.properties.0.retain(|&[number, ..]| !reserved.has_property(number));
        self.properties.apply(&earlier.properties);
        self.forget(Parts { place: earlier.place == Some(None), ..Parts::default() });
    }
}
