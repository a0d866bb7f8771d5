//! One version of each object from those of a window in time, as `late` and `leaked` pair them.
//!
//! An attached object's place depends on several objects' versions, and any of those may be shown
//! before another. Two objects that share an ancestor are always placed by one version of it.

use std::ops::RangeInclusive;

use meridian_world::ObjectId;

use super::compose;
use crate::{
    choices::Choices,
    truth::{Presence, State, Track, Truth},
};

type Window<'a> = &'a dyn Fn(&Track) -> RangeInclusive<usize>;

pub(crate) struct Pairing<'a> {
    truth: &'a Truth,
    window: Window<'a>,
    picked: Vec<(ObjectId, &'a State)>,
    choices: &'a mut Choices,
}

impl<'a> Pairing<'a> {
    /// Whether `test` holds for every pairing of the versions that `window` gives each object.
    /// `test` is given the two objects' states in the world.
    pub fn all(
        truth: &Truth,
        window: Window,
        ids: [ObjectId; 2],
        test: impl Fn(&State, &State) -> bool,
    ) -> bool {
        !Choices::any(|choices| {
            let mut pairing = Pairing { truth, window, picked: Vec::new(), choices };
            let Some(first) = pairing.in_world(ids[0]) else { return false };
            pairing.in_world(ids[1]).is_some_and(|second| !test(&first, &second))
        })
    }

    /// There is nothing if these versions don't make a group, as when a parent is not there.
    fn in_world(&mut self, id: ObjectId) -> Option<State> {
        let own = self.pick(id)?;
        let doubt = State { presence: Presence::Doubtful, ..*own };
        let (mut ids, mut chain) = (vec![id], vec![own]);
        while let Some(parent) = chain.last().map(|it| ObjectId(it.parent)).filter(|it| it.0 != 0) {
            let above = self.pick(parent).filter(|_| !ids.contains(&parent))?;
            match above.presence {
                Presence::Absent => return None,
                Presence::Doubtful => return Some(doubt),
                Presence::Present => (ids.push(parent), chain.push(above)),
            };
        }
        Some(compose(&chain, &self.truth.land).unwrap_or(doubt))
    }

    fn pick(&mut self, id: ObjectId) -> Option<&'a State> {
        if let Some(&(_, state)) = self.picked.iter().find(|(picked, _)| *picked == id) {
            return Some(state);
        }
        let track = self.truth.track(id)?;
        let states = track.states.get((self.window)(track)).filter(|it| !it.is_empty())?;
        let state = &states[self.choices.pick(states.len())];
        self.picked.push((id, state));
        Some(state)
    }
}
