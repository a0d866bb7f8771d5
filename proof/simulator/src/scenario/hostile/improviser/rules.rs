//! The deeds that have to do with outfits and a game's own rules. A player's account is its avatar's id.

use meridian_world::{
    Account, Area, Ban, Change, Data, Edit, ExtrasPatch, Garment, Movement, Object, ObjectId,
    Offset, Outfit, Parcel, Patch, Reserved, Ruling, Version,
};

use super::{AVATARS, Deed, Improviser};
use crate::dice::Dice;

/// So few areas are ever parcels, so that each changes hands.
const PLOTS: u32 = 4;

impl Improviser<'_> {
    pub(super) fn of_rule_maker(&mut self) -> Deed {
        let (mut patch, mut extras) = (Patch::default(), ExtrasPatch::default());
        let avatar = self.dice.pick(&AVATARS);
        let thing = self.one_that(|it| !it.data.extras().is_avatar).unwrap_or(avatar);
        let mut id = self.dice.pick(&[avatar, thing]);
        match self.dice.roll(0..=99) {
            0..=19 => return Deed::Rule(self.parcel()),
            roll @ 20..=25 => {
                let until_s = if roll == 20 { Ban::FOR_GOOD_S } else { 0 };
                return Deed::Rule(Ruling::Ban(Ban {
                    account: account(avatar),
                    until_s,
                    reason: String::new(),
                }));
            }
            26..=44 => {
                (id, extras.rules.owner) =
                    (thing, Some(self.dice.chance(85).then(|| account(avatar))))
            }
            45..=59 => {
                let [data, size, outfit] = [(); 3].map(|()| self.dice.chance(50));
                let properties = self.dice.pick(&[0, 1, 2, 1 << 63, u64::MAX]);
                extras.rules.reserved =
                    Some(Reserved { data, size, outfit, properties, ..Reserved::NONE });
                extras.properties = self.properties();
            }
            60..=79 => {
                let slow = self.stage.radius_mm / self.dice.pick(&[1, 10, 100]);
                let top_speed_mm_per_s =
                    self.dice.pick(&[None, None, Some(0), Some(slow), Some(slow)]);
                extras.rules.movement =
                    Some(Movement { top_speed_mm_per_s, forbids_teleports: self.dice.chance(60) });
            }
            80..=86 => extras.outfit = outfit(&mut self.dice),
            _ => (id, patch.place) = (avatar, Some(self.place())),
        }
        extras.rules.is_for_avatar = id == avatar && self.dice.chance(70);
        Deed::Submit(self.change(id, Edit::Update(Patch { extras: extras.boxed(), ..patch })))
    }

    pub(super) fn plot(&mut self) -> Area {
        let mut plot = Dice::new(self.dice.roll(1..=PLOTS).into());
        let Area { min, max } =
            Area::under(self.stage.place(&mut plot, self.world)).widened(self.stage.radius_mm / 2);
        let edge = self.world.land.area().max;
        Area { min, max: [0, 1].map(|axis| max[axis].min(edge[axis])) }
    }

    fn parcel(&mut self) -> Ruling {
        let area = self.plot();
        let accounts = AVATARS.into_iter().filter(|_| self.dice.chance(30)).map(account).collect();
        Ruling::Parcel(Parcel {
            area,
            accounts: self.dice.chance(80).then_some(accounts),
            only_layer: None,
        })
    }

    /// It acknowledges a service's move, dresses, sets what may be reserved, or drives what it rides.
    pub(super) fn of_player_under_rules(&mut self, me: ObjectId) -> Change {
        let (mut id, mut patch, mut extras) = (me, Patch::default(), ExtrasPatch::default());
        let avatar = (self.find)(me).map(|it| it.data.extras());
        match (avatar.and_then(|it| it.rules.unacknowledged_move), self.dice.roll(0..=9)) {
            (Some(version), roll) => {
                extras.acknowledged_move = Some(Version(version.0 - u64::from(roll == 0)));
                patch.place = self.dice.chance(30).then(|| self.place());
            }
            (_, 0 | 1) => extras.outfit = outfit(&mut self.dice),
            (_, 2) => extras.properties = self.properties(),
            (_, 3) => {
                (id, patch.data) = (self.own_id(me), Some(self.dice.any().to_le_bytes()[..].into()))
            }
            _ => match avatar.and_then(|it| it.parent) {
                Some(vehicle) => (id, patch.place) = (vehicle, Some(self.place())),
                None => extras.attachment.parent = Some(Some(self.own_id(me))),
            },
        }
        self.change(id, Edit::Update(Patch { extras: extras.boxed(), ..patch }))
    }
}

pub(in crate::scenario::hostile) fn dress_for_login(dice: &mut Dice, data: &mut Data) {
    data.edit_extras(|extras| {
        extras.acknowledges_moves = dice.chance(70);
        extras.outfit =
            (0..dice.pick(&[0, 1, 15, 40])).map(|slot| (slot, garment(dice, 8))).collect();
        extras.properties = [(0, dice.any().to_le_bytes().to_vec())].into_iter().collect();
    });
}

pub(super) fn is_sold_to(avatar: ObjectId, object: &Object) -> bool {
    object.data.extras().rules.owner.as_ref().is_some_and(|it| *it == account(avatar))
}

pub(super) fn account(avatar: ObjectId) -> Account {
    avatar.to_string().as_str().into()
}

/// A few changes to an outfit, some of which are illegal.
fn outfit(dice: &mut Dice) -> Outfit {
    let count = dice.roll(1..=3);
    let change = |_| {
        let (slot, bytes) =
            (dice.pick(&[0, 0, 1, 1, 2, 14, 39, 39, 39, 40]), dice.pick(&[0, 8, 8, 900]));
        (slot, if dice.chance(30) { Garment::default() } else { garment(dice, bytes) })
    };
    (0..count).map(change).collect()
}

fn garment(dice: &mut Dice, bytes: usize) -> Garment {
    let [x, y, z] = [(); 3].map(|()| dice.roll(0..=2000) as i32 - 1000);
    let data = vec![dice.any() as u8; bytes][..].into();
    Garment {
        offset: Offset::new(x, y, z),
        size_mm: dice.roll(1..=5000),
        data,
        ..Garment::default()
    }
}
