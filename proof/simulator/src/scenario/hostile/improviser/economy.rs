//! The deeds of a service that keeps private properties, sets conditions, and locks things.

use meridian_world::{Change, Edit, Expected, ExtrasPatch, ObjectId, Patch, Properties, Reserved};

use super::{AVATARS, Deed, Improviser, rules::account};

impl Improviser<'_> {
    pub(super) fn of_banker(&mut self) -> Deed {
        let avatar = self.dice.pick(&AVATARS);
        let thing = self.one_that(|it| !it.data.extras().is_avatar).unwrap_or(avatar);
        let (mut patch, mut extras) = (Patch::default(), ExtrasPatch::default());
        let (any, mut id) = (self.any_id(), self.dice.pick(&[avatar, avatar, thing]));
        match self.dice.roll(0..=99) {
            0..=11 => return Deed::Read(id),
            12..=31 => {
                let [deletion, place, layer] = [(); 3].map(|()| self.dice.chance(40));
                let hanging =
                    self.one_that(|it| it.data.parent().is_some() && !it.data.extras().is_avatar);
                id = self.dice.pick(&[
                    hanging.unwrap_or(thing),
                    hanging.unwrap_or(thing),
                    thing,
                    any,
                ]);
                extras.rules.reserved = Some(Reserved { deletion, place, layer, ..Reserved::NONE });
            }
            32..=35 => {
                let mut edit = self.creation(avatar);
                if let Edit::Create(_, data) = &mut edit {
                    let private = self.private_values();
                    data.edit_extras(|it| it.rules.edit(|rules| rules.private = private));
                }
                if !AVATARS.contains(&any) {
                    return Deed::Submit(self.change(any, edit));
                }
            }
            36..=37 if !AVATARS.contains(&thing) => {
                let deletion = Change { id: thing, edit: Edit::Delete, expected: None };
                return Deed::SubmitIf(deletion, self.expectation(thing));
            }
            38..=42 => (id, extras.rules.owner) = (thing, Some(Some(account(avatar)))),
            43..=47 => (id, patch.place) = (thing, Some(self.place())),
            48..=52 => {
                (extras.properties, extras.rules.private) =
                    (self.properties(), self.private_values())
            }
            53..=57 => {
                (patch.rotation, extras.rules.private) =
                    (Some(self.rotation()), self.private_values())
            }
            _ => extras.rules.private = self.private_values(),
        }
        extras.rules.is_for_avatar = self.dice.chance(if AVATARS.contains(&id) { 90 } else { 0 });
        let change = self.change(id, Edit::Update(Patch { extras: extras.boxed(), ..patch }));
        if self.dice.chance(55) {
            Deed::SubmitIf(change, self.expectation(id))
        } else {
            Deed::Submit(change)
        }
    }

    /// One or two, of which few are empty or long. No other is ever written twice.
    fn private_values(&mut self) -> Properties {
        let count = self.dice.pick(&[1, 1, 2]);
        let value = |_| {
            let bytes = self
                .dice
                .any()
                .to_le_bytes()
                .repeat(self.dice.pick(&[0, 1, 1, 1, 1, 1, 1, 2, 300]));
            (self.dice.pick(&[0, 0, 0, 0, 0, 0, 1, 1, 63]), bytes)
        };
        (0..count).map(value).collect()
    }

    /// It goes by the private property that it has last set itself, so another service may have overtaken it.
    fn expectation(&mut self, id: ObjectId) -> Expected {
        let mut expected = Expected::default();
        let extras = (self.find)(id).map(|it| it.data.extras().clone()).unwrap_or_default();
        match self.dice.roll(0..=9) {
            0 => expected.owner = Some(extras.rules.owner.clone()),
            1 => expected.owner = Some(Some(account(self.dice.pick(&AVATARS)))),
            2 => expected.properties = [(0, extras.properties.get(0))].into_iter().collect(),
            3 => expected.properties = [(1, [])].into_iter().collect(),
            _ => {
                let own = self.past.iter().rev().filter(|it| it.id == id);
                let mut values =
                    own.filter_map(|it| it.edit.private()?.iter().find(|it| it.0 == 0));
                let last = values.nth(self.dice.pick(&[0, 0, 0, 1]));
                expected.private = [last.unwrap_or((0, &[]))].into_iter().collect();
            }
        }
        expected
    }
}
