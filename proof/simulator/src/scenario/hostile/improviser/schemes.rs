//! Deeds that lead to a thing being left on a parcel, or to a seller finding what it has sold. Chance seldom strings
//! those together.

use meridian_world::{
    Change, Data, Edit, ExtrasPatch, Object, ObjectId, Offset, Patch, Place, Pose,
};

use super::{AVATARS, Deed, Improviser, OWN_IDS, rules::account};

impl Improviser<'_> {
    /// It builds long arms, picks them up or drives them onto a plot, and takes them apart there.
    pub(super) fn of_schemer(&mut self, me: ObjectId) -> Deed {
        let find = self.find;
        let has_made = |id: ObjectId| (me.0 + 1..=me.0 + OWN_IDS).contains(&id.0);
        let is_sold =
            |it: &Object| it.data.extras().rules.owner.iter().any(|it| *it != account(me));
        let (thing, other) = (self.own_id(me), self.own_id(me));
        let vehicle = find(me).and_then(|it| it.data.parent());
        let (id, edit) = match self.dice.roll(0..=19) {
            _ if find(thing).is_none() => {
                let (place, size_mm) =
                    (self.place(), self.stage.size_mm(&mut self.dice, self.world));
                (thing, Edit::Create(Pose { place, size_mm, ..Pose::default() }, Data::default()))
            }
            0..=3 => (thing, self.hanging_on(me)),
            4..=7 => (thing, self.hanging_on(other)),
            8..=12 => {
                let plot = self.plot();
                let [x, y] = [0, 1].map(|axis| self.dice.roll(plot.min[axis]..=plot.max[axis]));
                (
                    vehicle.unwrap_or(me),
                    Edit::Update(Patch { place: Some(Place::new(x, y, 0)), ..Patch::default() }),
                )
            }
            13 | 14 => {
                let child = self.one_that(|it| it.data.parent().is_some_and(has_made));
                (child.and_then(|it| find(it)?.data.parent()).unwrap_or(thing), Edit::Delete)
            }
            15..=17 if vehicle.is_some() => (me, Edit::Update(Patch::detach())),
            15..=17 => {
                let sold = self.one_that(|it| has_made(it.id) && is_sold(it));
                let seat = self.dice.pick(&[thing, sold.unwrap_or(thing)]);
                (me, self.hanging_on(seat))
            }
            _ => {
                let tag = self.one_that(|it| {
                    has_made(it.id) && it.data.parent().and_then(find).is_some_and(is_sold)
                });
                (tag.unwrap_or(thing), Edit::Update(Patch::detach()))
            }
        };
        Deed::Submit(Change { id, edit, expected: None })
    }

    /// It puts things in hands, sells things that have parts, and clears plots.
    pub(super) fn of_shopkeeper(&mut self) -> Deed {
        let avatar = self.dice.pick(&AVATARS);
        let thing = self.one_that(|it| !it.data.extras().is_avatar).unwrap_or(avatar);
        let (id, edit) = match self.dice.roll(0..=9) {
            0..=3 => (thing, self.hanging_on(avatar)),
            4 => {
                let mut sale = ExtrasPatch::default();
                sale.rules.owner = Some(Some(account(avatar)));
                let whole = (self.find)(thing).and_then(|it| it.data.parent());
                (whole.unwrap_or(thing), Edit::Update(sale.into()))
            }
            5 | 6 => (self.any_id(), Edit::DeleteInArea(self.plot())),
            _ => return Deed::Read(thing),
        };
        Deed::Submit(Change { id, edit, expected: None })
    }

    fn hanging_on(&mut self, parent: ObjectId) -> Edit {
        let Offset { x, y, z } = self.offset();
        Edit::Update(Patch::attach_at(parent, Offset::new(2 * x, y, z), self.rotation()))
    }
}
