//! The deeds of a service that pins players, keeps parcels on single layers, and finds things.

use meridian_world::{Access, Edit, ExtrasPatch, Filter, Layer, ObjectId, Parcel, Patch, Ruling};

use super::{AVATARS, Deed, Improviser, LAYERS, OWN_IDS, rules::account};

impl Improviser<'_> {
    pub(super) fn of_warden(&mut self) -> Deed {
        let avatar = self.dice.pick(&AVATARS);
        let layer =
            self.dice.pick(&[Layer::PUBLIC, Layer::PUBLIC, LAYERS[0], LAYERS[1], LAYERS[2]]);
        match self.dice.roll(0..=99) {
            0..=24 => {
                let access =
                    Some(Access::Pin(if self.dice.chance(3) { Layer::CAMERA } else { layer }));
                let place = self.dice.chance(20).then(|| self.place());
                let patch =
                    Patch { place, ..ExtrasPatch { access, ..ExtrasPatch::default() }.into() };
                let any = self.any_id();
                let id =
                    if self.dice.chance(5) && (self.find)(any).is_some() { any } else { avatar };
                Deed::Submit(self.change(id, Edit::Update(patch)))
            }
            25..=44 if self.stage.has_rules => {
                let accounts =
                    AVATARS.into_iter().filter(|_| self.dice.chance(30)).map(account).collect();
                let (area, accounts) = (self.plot(), self.dice.chance(70).then_some(accounts));
                Deed::Rule(Ruling::Parcel(Parcel { area, accounts, only_layer: Some(layer) }))
            }
            45..=59 => Deed::Find(Filter { layer: Some(layer), ..Filter::default() }),
            60..=69 => Deed::Find(Filter { area: Some(self.plot()), ..Filter::default() }),
            70..=79 => {
                Deed::Find(Filter { ids: Some((ObjectId(1), ObjectId::MAX)), ..Filter::default() })
            }
            _ => {
                let ids = self.dice.chance(70).then_some((avatar, ObjectId(avatar.0 + OWN_IDS)));
                Deed::Find(Filter { owner: Some(account(avatar)), ids, ..Filter::default() })
            }
        }
    }
}
