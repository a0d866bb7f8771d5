//! The parts of a guess that depend on other objects.

use meridian_world::{Land, ObjectId, Pose};

use super::Guess;
use crate::truth::{
    State, Truth, Vague,
    groups::{Loss, MAX_STANCES, Stance},
    ledger::{Submission, Verb},
    rights::{CAMERA, PUBLIC},
};

impl Guess {
    pub fn parent(&self) -> Option<ObjectId> {
        Some(ObjectId(self.parent)).filter(|it| it.0 != 0)
    }

    /// All that this guess, to which `change` has been applied, may be if it was in the state `before`.
    /// There is nothing if a parent that it needs can't have existed.
    pub fn placed(
        self,
        before: &State,
        change: &Submission,
        (truth, land): (&Truth, &Land),
    ) -> Vec<Self> {
        let (hanging, span) = (change.more().hanging, change.under_way());
        let above = match hanging.named() {
            None => vec![None],
            Some(parent) => truth.stances(parent, &span).into_iter().map(Some).collect(),
        };
        if change.verb != Verb::Update || before.parent == self.parent {
            return Vec::from_iter((!above.is_empty()).then_some(self));
        }
        let kept = Vague {
            place: change.place.or(hanging.offset).is_none(),
            rotation: change.rotation.is_none(),
            layer: self.parent == 0 && !change.rights.as_ref().is_some_and(|it| it.sets_layer()),
        };
        let own = truth.stances_of([before].into_iter(), &span);
        if own.len() * above.len() > MAX_STANCES {
            let layers =
                Stance::distinct(own.iter().map(|it| Stance { composed: None, ..*it }).collect());
            return layers.iter().map(|own| self.kept(kept, own, None, land)).collect();
        }
        let pairs = own.iter().flat_map(|own| above.iter().map(move |above| (own, above)));
        pairs.map(|(own, above)| self.kept(kept, own, above.as_ref(), land)).collect()
    }

    /// The same guess, but with what is `kept` as it was in the world, under a parent or none.
    fn kept(&self, kept: Vague, own: &Stance, above: Option<&Stance>, land: &Land) -> Self {
        let mut next = self.clone();
        let Some((Pose { place, rotation, .. }, _)) = &mut next.body else { return next };
        if kept.place || kept.rotation {
            let is_known = above.is_none_or(|it| it.composed.is_some());
            let pose = own.composed.filter(|_| is_known);
            let pose =
                pose.map(|it| it.kept_under(above.and_then(|it| it.composed.as_ref()), land));
            if kept.place {
                (*place, next.vague.place) = (pose.unwrap_or_default().0, pose.is_none());
            }
            if kept.rotation {
                (*rotation, next.vague.rotation) = (pose.unwrap_or_default().1, pose.is_none());
            }
        }
        if kept.layer && next.player.is_none() {
            match own.layer {
                Some(PUBLIC | CAMERA) => {}
                Some(layer) => (next.rights.layer, next.vague.layer) = (layer, false),
                None => next.vague.layer = true,
            }
        }
        next
    }

    /// All that it may be in the version that it takes when its parent is deleted.
    pub fn orphaned(&self, (truth, land): (&Truth, &Land)) -> Vec<Self> {
        let (Some(parent), state) = (self.parent(), self.sight()) else { return Vec::new() };
        let losses = truth.losses(parent, state.from).unwrap_or_else(|| {
            let (scheduled, allowance) = (self.scheduled, self.allowance);
            let any = |with_children| Loss {
                version: 0,
                with_children,
                scheduled,
                allowance,
                is_answered: false,
            };
            [false, true].map(|it| (any(it), vec![Stance::default()])).into()
        });
        let mut all = Vec::new();
        for (Loss { with_children, scheduled, allowance, is_answered, .. }, stances) in losses {
            let (complete, is_release) = (self.complete.max(Some(scheduled)), !is_answered);
            let next =
                Self { parent: 0, scheduled, allowance, complete, is_release, ..self.clone() };
            if with_children && self.player.is_none() {
                all.push(Self { body: None, with_children, vague: Vague::default(), ..next });
                continue;
            }
            let kept = Vague { place: true, rotation: true, layer: true };
            let own = stances.iter().map(|above| Stance::of(&state, Some(above)));
            all.extend(own.map(|own| next.kept(kept, &own, None, land)));
        }
        all
    }

    /// The same guess, with nothing claimed of its place or rotation.
    pub fn blurred(mut self) -> Self {
        if let Some((pose, _)) = &mut self.body {
            *pose = Pose { size_mm: pose.size_mm, ..Pose::default() };
            (self.vague.place, self.vague.rotation) = (true, true);
        }
        self
    }

    /// The deletion that made `version`, if this guess is that there is no object.
    pub fn loss(&self, version: u64, is_answered: bool) -> Option<Loss> {
        let Self { with_children, scheduled, allowance, .. } = *self;
        self.body.is_none().then_some(Loss {
            version,
            with_children,
            scheduled,
            allowance,
            is_answered,
        })
    }
}
