//! Adds layers, cameras, viewers' own thresholds and control to a workload that has none of them.

use std::{ops::Range, time::Duration};

use meridian_world::{
    Access, Change, Control, ControlChange, Edit, ExtrasPatch, Layer, Moment, ObjectId, Patch,
    Place, Tenure, Threshold, Version, World,
};

use super::workload::{Cue, Role};
use crate::dice::Dice;

/// So few that viewers and objects often share one.
const LAYERS: [Layer; 3] = [Layer(1), Layer(2), Layer(70_000)];

pub(super) fn add(dice: &mut Dice, world: &World, span: Range<Moment>, roles: &mut Vec<Role>) {
    let avatars: Vec<_> = roles.iter().filter_map(|role| Some(role.avatar?.0)).collect();
    let mut objects: Vec<_> = roles.iter().flat_map(Role::ids).collect();
    objects.retain(|id| !avatars.contains(id));
    let percent = dice.pick(&[5, 20, 50]);
    let mut cast = Cast { dice, world, span, percent, avatars };
    for (_, cue) in roles.iter_mut().flat_map(|role| &mut role.cues) {
        if let Cue::Submit(change) | Cue::SubmitGuarded(change) = cue {
            cast.embellish(change);
        }
    }
    let mut doorman = Role::default();
    for avatar in cast.avatars.clone() {
        cast.repeat(&mut doorman, avatar, Cast::access);
    }
    let mut players = [Role::default(), Role::default()];
    for _ in 0..objects.len().min(3) {
        let object = cast.dice.pick(&objects);
        cast.repeat(&mut doorman, object, Cast::transfer);
        players.iter_mut().for_each(|role| cast.repeat(role, object, Cast::act_in_term));
    }
    for mut role in players.into_iter().chain([doorman]).filter(|role| !role.cues.is_empty()) {
        role.cues.sort_by_key(|(at, _)| *at);
        roles.push(role);
    }
}

struct Cast<'a> {
    dice: &'a mut Dice,
    world: &'a World,
    span: Range<Moment>,
    /// How often an object starts on a private layer.
    percent: u32,
    avatars: Vec<ObjectId>,
}

impl Cast<'_> {
    fn embellish(&mut self, Change { id, edit, .. }: &mut Change) {
        let layer = self.dice.chance(self.percent).then(|| self.dice.pick(&LAYERS));
        match edit {
            Edit::Create(_, data) => data.edit_extras(|extras| {
                extras.layer = layer.unwrap_or_default();
                extras.control = Control::new(None, self.dice.chance(20), Version(0));
            }),
            Edit::Login(_, data) => data.edit_extras(|extras| {
                let camera = self.dice.chance(15).then_some(Layer::CAMERA);
                extras.layer = camera.or(layer).unwrap_or_default();
                extras.settings.layers =
                    LAYERS.into_iter().filter(|_| self.dice.chance(50)).collect();
                extras.settings.threshold = self.threshold(0);
            }),
            Edit::Update(patch) => {
                let extras = ExtrasPatch {
                    layer: self.dice.chance(6).then_some(layer.unwrap_or_default()),
                    threshold: (self.avatars.contains(id) && self.dice.chance(8))
                        .then(|| self.threshold(3)),
                    ..patch.extras.as_deref().cloned().unwrap_or_default()
                };
                patch.extras = extras.boxed();
            }
            _ => {}
        }
    }

    /// The world's own, or a few times that, or with some chance one that is too fine.
    fn threshold(&mut self, percent_too_fine: u32) -> Option<Threshold> {
        let times = self.dice.pick(&[0.0, 0.0, 0.0, 1.0, 1.5, 4.0, 4.0, 30.0]);
        let times = if self.dice.chance(percent_too_fine) { 0.5 } else { times };
        format!("{:.6}", self.world.threshold.to_f64() * times).parse().ok()
    }

    /// Has `role` update `id` from time to time.
    fn repeat(&mut self, role: &mut Role, id: ObjectId, draw: fn(&mut Self) -> Patch) {
        let most_gap_ms = self.dice.pick(&[300, 1500, 6000]);
        let mut at = self.span.start + self.dice.millis(0..most_gap_ms);
        while at < self.span.end {
            let change = Change { id, edit: Edit::Update(draw(self)), expected: None };
            role.cues.push((at, Cue::Submit(change)));
            at = at + Duration::from_millis(1) + self.dice.millis(0..most_gap_ms);
        }
    }

    fn access(&mut self) -> Patch {
        let verbs =
            [Access::Grant, Access::Grant, Access::Revoke, Access::Revoke, Access::Withdraw];
        let access = Some(self.dice.pick(&verbs)(self.dice.pick(&LAYERS)));
        ExtrasPatch { access, ..ExtrasPatch::default() }.into()
    }

    fn transfer(&mut self) -> Patch {
        let holder = self.dice.chance(60).then(|| self.player());
        let control = Some(ControlChange::Set { holder, is_claimable: self.dice.chance(70) });
        ExtrasPatch { control, ..ExtrasPatch::default() }.into()
    }

    /// The servers trust a service to speak for any player, and judge the term all the same.
    /// That is filled in when the change is submitted.
    fn act_in_term(&mut self) -> Patch {
        use ControlChange::{Claim, Release, Use};
        let act = self.dice.pick(&[Claim, Claim, Use, Use, Use, Use, Release]);
        let control = Some(act(Tenure { avatar: self.player(), term: Version(0) }));
        let [x, y] = self.world.land.area().max.map(|max| self.dice.roll(0..=max));
        let place = self.dice.chance(50).then(|| Place::new(x, y, 0));
        Patch { place, ..ExtrasPatch { control, ..ExtrasPatch::default() }.into() }
    }

    /// One of two, so that a change often comes from the holder.
    fn player(&mut self) -> ObjectId {
        let ends = [self.avatars.first(), self.avatars.last()];
        self.dice.pick(&ends).copied().unwrap_or(ObjectId(1))
    }
}
