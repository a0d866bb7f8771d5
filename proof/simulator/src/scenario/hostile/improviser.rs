//! What a hostile player, or the service beside it, does at one turn.

mod economy;
mod instances;
mod rules;
mod schemes;

use meridian_access::Grant;
use meridian_world::{
    Access, Attachment, Change, Control, ControlChange, Data, Edit, Emission, Expected,
    ExtrasPatch, Filter, Layer, MAX_SIZE_MM, Object, ObjectId, Offset, Patch, Place, Pose,
    Properties, RegionId, Rotation, Ruling, Tenure, Version, World,
};

pub(super) use self::rules::dress_for_login;
use super::{AVATARS, LAYERS, OWN_IDS, PROPS, Stage};
use crate::dice::Dice;

pub(crate) enum Deed {
    Submit(Change),
    SubmitIf(Change, Expected),
    Read(ObjectId),
    Scan(RegionId),
    Find(Filter),
    Rule(Ruling),
    /// Breaks its connection, so that it sends all that is unanswered again.
    HangUp,
}

pub(crate) struct Improviser<'a> {
    pub dice: Dice,
    pub stage: Stage,
    pub world: &'a World,
    /// Absent for the service.
    pub grant: Option<&'a Grant>,
    /// The newest state of any object.
    pub find: &'a dyn Fn(ObjectId) -> Option<&'a Object>,
    /// The ids that it may name.
    pub cast: &'a [ObjectId],
    /// What it has submitted so far.
    pub past: &'a [Change],
}

impl Improviser<'_> {
    /// Several deeds go in one message.
    pub fn deeds(&mut self) -> Vec<Deed> {
        let count = self.dice.pick(&[1, 1, 1, 1, 2, 3]);
        let avatar = self.grant.and_then(|it| it.avatar);
        (0..count)
            .map(|_| match avatar {
                None if self.stage.has_warden => self.of_warden(),
                None if self.stage.is_a_bank => self.of_banker(),
                _ if self.stage.has_schemers && self.dice.chance(45) => {
                    avatar.map(|it| self.of_schemer(it)).unwrap_or_else(|| self.of_shopkeeper())
                }
                Some(avatar) if self.stage.has_rules && self.dice.chance(30) => {
                    Deed::Submit(self.of_player_under_rules(avatar))
                }
                Some(avatar) => self.of_player(avatar),
                None if self.stage.has_rules && self.dice.chance(45) => self.of_rule_maker(),
                None if self.dice.chance(4) => {
                    Deed::Scan(RegionId(self.dice.index(self.world.land.region_count()) as u32))
                }
                None => Deed::Submit(self.of_service()),
            })
            .collect()
    }

    fn of_player(&mut self, me: ObjectId) -> Deed {
        let is_held = |it: &Object| it.data.extras().control.holder == Some(me);
        let id = match self.dice.roll(0..=199) {
            0 => return Deed::HangUp,
            1..=8 => return Deed::Read(self.any_id()),
            9..=16 if !self.past.is_empty() => return Deed::Submit(self.dice.pick(self.past)),
            17..=59 => Some(me),
            60..=99 => self.one_that(is_held),
            100..=114 => self.one_that(|it| it.data.extras().control.is_free()),
            115..=129 => Some(self.any_id()),
            _ => None,
        };
        let id = id.unwrap_or_else(|| self.own_id(me));
        let is_own = (me.0..=me.0 + OWN_IDS).contains(&id.0)
            || (self.find)(id).is_some_and(|it| rules::is_sold_to(me, it));
        let parent = match self.dice.roll(0..=9) {
            0 => self.any_id(),
            1..=7 if id == me => self.one_that(|it| it.id != me).unwrap_or(me),
            1..=4 => me,
            _ => self.own_id(me),
        };
        let mut edit = match self.edit(id, parent) {
            edit if id == me && edit.is_deletion() => Edit::Update(Patch::detach()),
            Edit::Create(pose, data) if id == me && self.dice.chance(70) => Edit::Login(pose, data),
            Edit::Create(..) if !is_own && self.dice.chance(80) => Edit::Update(Patch::default()),
            edit => edit,
        };
        let control = (self.find)(id).map(|it| it.data.extras().control).unwrap_or_default();
        if self.dice.chance(if is_own && control.holder.is_none() { 4 } else { 85 }) {
            self.act_under(control, me, &mut edit);
        }
        Deed::Submit(self.change(id, edit))
    }

    /// Has `edit` name a term of control: mostly the right one, and mostly for the player itself.
    fn act_under(&mut self, control: Control, me: ObjectId, edit: &mut Edit) {
        use ControlChange::{Claim, Release, Use};
        let age = self.dice.pick(&[0, 0, 0, 0, 0, 0, 1, 2]);
        let avatar = if self.dice.chance(4) { control.holder.unwrap_or(AVATARS[0]) } else { me };
        let tenure = Tenure { avatar, term: Version(control.term.0.saturating_sub(age)) };
        let act = match control.holder {
            _ if self.dice.chance(4) => Claim,
            Some(_) => self.dice.pick(&[Use, Use, Use, Use, Use, Use, Release]),
            None => self.dice.pick(&[Claim, Claim, Claim, Claim, Use]),
        };
        match edit {
            Edit::Emit(emission) => emission.tenure = Some(tenure),
            Edit::Update(patch) => patch.extras.get_or_insert_default().control = Some(act(tenure)),
            _ => {}
        }
    }

    fn of_service(&mut self) -> Change {
        let props = Vec::from_iter(self.cast.iter().copied().filter(|it| it.0 >= PROPS.start));
        let missing = Vec::from_iter(props.iter().copied().filter(|&it| (self.find)(it).is_none()));
        let (id, extras) = match self.dice.roll(0..=19) {
            0..=11 if 3 * missing.len() > props.len() => (self.dice.pick(&missing), None),
            0..=4 => {
                let holder = self.dice.chance(65).then(|| self.dice.pick(&AVATARS));
                let control =
                    Some(ControlChange::Set { holder, is_claimable: self.dice.chance(70) });
                let id = self.one_that(|it| !it.data.extras().is_avatar);
                (id.unwrap_or(props[0]), Some(ExtrasPatch { control, ..Default::default() }))
            }
            5..=7 => {
                let verb = self.dice.pick(&[
                    Access::Grant,
                    Access::Grant,
                    Access::Revoke,
                    Access::Withdraw,
                ]);
                let access = Some(verb(self.dice.pick(&LAYERS[..2])));
                (self.dice.pick(&AVATARS), Some(ExtrasPatch { access, ..Default::default() }))
            }
            8..=10 => (self.any_id(), None),
            _ => (self.dice.pick(&props), None),
        };
        let parent = self.any_id();
        let mut edit = extras.map_or_else(|| self.edit(id, parent), |it| Edit::Update(it.into()));
        if AVATARS.contains(&id) && (edit.is_deletion() || matches!(edit, Edit::Create(..))) {
            edit = Edit::Update(Patch::attach(parent));
        } else if let Edit::Create(_, data) = &mut edit {
            let is_claimable = self.dice.chance(60);
            data.edit_extras(|extras| {
                extras.control = Control::new(None, is_claimable, Version(0))
            });
        }
        self.change(id, edit)
    }

    fn change(&mut self, id: ObjectId, edit: Edit) -> Change {
        let version = (self.find)(id).map_or(0, |it| it.version.0);
        let expected =
            self.dice.chance(5).then(|| Version(self.dice.pick(&[0, version, version + 1])));
        Change { id, edit, expected }
    }

    /// Anything at all for `id`, which mostly suits its state. It may name `parent`.
    fn edit(&mut self, id: ObjectId, parent: ObjectId) -> Edit {
        let object = (self.find)(id);
        if self.dice.chance(if object.is_none() { 85 } else { 2 }) {
            return self.creation(parent);
        }
        let is_attached =
            object.is_some_and(|it| it.data.parent().is_some()) != self.dice.chance(4);
        let mut patch = match self.dice.roll(0..=29) {
            0 => return Edit::Delete,
            1 | 2 => return Edit::DeleteWithChildren,
            3..=5 => return self.event(),
            6..=8 => Patch::attach(parent),
            9..=12 => Patch::attach_at(parent, self.offset(), self.rotation()),
            13..=15 if is_attached => {
                Patch { place: self.dice.chance(30).then(|| self.place()), ..Patch::detach() }
            }
            16..=18 => ExtrasPatch { layer: Some(self.layer()), ..Default::default() }.into(),
            19 => ExtrasPatch { properties: self.properties(), ..Default::default() }.into(),
            20 => self.oddity(),
            _ if is_attached => Patch::move_to_offset(self.offset()),
            _ => Patch { place: Some(self.place()), ..Patch::default() },
        };
        patch.rotation = self.dice.chance(15).then(|| self.rotation()).or(patch.rotation);
        if self.dice.chance(5) {
            patch.extras.get_or_insert_default().layer = Some(self.layer());
        } else if self.dice.chance(2) {
            patch.extras.get_or_insert_default().properties = self.properties();
        }
        Edit::Update(patch)
    }

    fn creation(&mut self, parent: ObjectId) -> Edit {
        let parent = self.dice.chance(35).then_some(parent);
        let place = if parent.is_some() { self.offset().into() } else { self.place() };
        let size_mm = self.stage.size_mm(&mut self.dice, self.world);
        let mut data = Data::from(&self.dice.any().to_le_bytes()[..]).with_parent(parent);
        if self.dice.chance(35) {
            let layer = self.layer();
            data.edit_extras(|extras| extras.layer = layer);
        }
        Edit::Create(Pose { place, size_mm, rotation: self.rotation() }, data)
    }

    fn event(&mut self) -> Edit {
        let payload = self.dice.any().to_le_bytes().repeat(self.dice.pick(&[1, 1, 1, 1, 5, 129]));
        let radius_mm = self.dice.chance(50).then(|| self.dice.scale(1..=4 * self.stage.radius_mm));
        Edit::Emit(Emission { payload: payload[..].into(), radius_mm, tenure: None }.into())
    }

    /// Something that is too large, or is not for a player to ask.
    fn oddity(&mut self) -> Patch {
        let (mut patch, mut extras) = (Patch::default(), ExtrasPatch::default());
        match self.dice.roll(0..=7) {
            0 => patch.size_mm = Some(self.dice.pick(&[0, MAX_SIZE_MM, MAX_SIZE_MM + 1])),
            1 => patch.size_mm = Some(self.stage.size_mm(&mut self.dice, self.world)),
            2 => patch.data = Some(vec![7; self.dice.pick(&[1024, 1025])][..].into()),
            3 => extras.access = Some(Access::Grant(self.dice.pick(&LAYERS[..2]))),
            4 => extras.layer = Some(Layer::CAMERA),
            5 => {
                extras.control =
                    Some(ControlChange::Set { holder: Some(AVATARS[0]), is_claimable: true })
            }
            6 => {
                let offset = Some(Offset::new(self.dice.pick(&[300_000, 499_000, 500_001]), 0, 0));
                extras.attachment = Attachment { parent: None, offset };
            }
            _ => {
                let threshold =
                    self.world.threshold.to_f64() * self.dice.pick(&[0.5, 1.0, 1.0, 8.0]);
                extras.threshold = Some(format!("{threshold:.6}").parse().ok());
            }
        }
        Patch { extras: extras.boxed(), ..patch }
    }

    fn properties(&mut self) -> Properties {
        let value = vec![self.dice.any() as u8; self.dice.pick(&[0, 1, 600, 600, 1100, 4097])];
        [(self.dice.pick(&[0, 1, 63]), value)].into_iter().collect()
    }

    fn layer(&mut self) -> Layer {
        let [first, second, hidden] = LAYERS;
        self.dice.pick(&[Layer::PUBLIC, Layer::PUBLIC, Layer::PUBLIC, first, first, second, hidden])
    }

    fn place(&mut self) -> Place {
        if self.dice.chance(93) {
            return self.stage.place(&mut self.dice, self.world);
        }
        let [x, y] = self.world.land.area().max.map(|max| self.dice.roll(0..=max + max / 20));
        Place::new(x, y, 0)
    }

    fn offset(&mut self) -> Offset {
        let most = self.stage.radius_mm / self.dice.pick(&[2, 20]);
        let [x, y] = [(); 2].map(|()| self.dice.roll(0..=2 * most) as i32 - most as i32);
        Offset::new(x, y, self.dice.roll(0..=1000) as i32)
    }

    fn rotation(&mut self) -> Rotation {
        let mut angle =
            |percent| if self.dice.chance(percent) { self.dice.any() as u16 } else { 0 };
        Rotation { yaw: angle(70), pitch: angle(10), roll: angle(10) }
    }

    fn own_id(&mut self, me: ObjectId) -> ObjectId {
        if self.stage.has_rules
            && self.dice.chance(25)
            && let Some(id) = self.one_that(|it| rules::is_sold_to(me, it))
        {
            return id;
        }
        let most = if self.dice.chance(5) { OWN_IDS } else { OWN_IDS - 1 };
        ObjectId(me.0 + u64::from(self.dice.roll(1..=most as u32)))
    }

    fn any_id(&mut self) -> ObjectId {
        self.dice.pick(self.cast)
    }

    fn one_that(&mut self, is_wanted: impl Fn(&Object) -> bool) -> Option<ObjectId> {
        let wanted = Vec::from_iter(
            self.cast.iter().copied().filter(|&id| (self.find)(id).is_some_and(&is_wanted)),
        );
        (!wanted.is_empty()).then(|| self.dice.pick(&wanted))
    }
}
