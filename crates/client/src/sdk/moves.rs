//! Moves of which only the newest matters, so that a slow cluster is sent fewer of them.

use meridian_world::{Change, Edit, HashMap, ObjectId, Outcome, Patch, Version};
use tokio::sync::oneshot;

use crate::{Error, Session};

/// So many of one object's moves may await their answers. At 60 a second that is over the 250 ms
/// that an answer may take, so in normal operation none is held back.
const MAX_UNANSWERED: usize = 16;

/// Is told the version that its move made, or `None` if a later move replaced it.
pub(super) type Caller = oneshot::Sender<Result<Option<Version>, Error>>;

/// The objects that have such moves under way.
#[derive(Default)]
pub(super) struct Moves(HashMap<ObjectId, Moving>);

#[derive(Default)]
struct Moving {
    /// By their sequence numbers.
    unanswered: HashMap<u64, Caller>,
    held: Option<(Patch, Caller)>,
}

impl Moves {
    /// Submits a move, or holds it back in place of the one that is held now.
    pub fn push(&mut self, id: ObjectId, mut patch: Patch, caller: Caller, session: &mut Session) {
        let moving = self.0.entry(id).or_default();
        if let Some((replaced, its_caller)) = moving.held.take() {
            patch.rotation = patch.rotation.or(replaced.rotation);
            _ = its_caller.send(Ok(None));
        }
        moving.held = Some((patch, caller));
        if moving.unanswered.len() < MAX_UNANSWERED {
            self.release(id, session);
        }
    }

    /// Submits the move that is held back, if any. That must precede any other change to `id`.
    pub fn release(&mut self, id: ObjectId, session: &mut Session) {
        let Some(moving) = self.0.get_mut(&id) else { return };
        if let Some((patch, caller)) = moving.held.take() {
            match session.submit(Change { id, edit: Edit::Update(patch), expected: None }) {
                Ok(sequence) => _ = moving.unanswered.insert(sequence, caller),
                Err(error) => _ = caller.send(Err(error)),
            }
        }
        if moving.unanswered.is_empty() {
            self.0.remove(&id);
        }
    }

    /// Takes the answer to any change, whether or not it was one of these.
    pub fn answer(
        &mut self,
        (id, sequence): (ObjectId, u64),
        outcome: Outcome,
        session: &mut Session,
    ) {
        if let Some(caller) = self.0.get_mut(&id).and_then(|it| it.unanswered.remove(&sequence)) {
            _ = caller.send(outcome.map(Some).map_err(Error::from));
            self.release(id, session);
        }
    }
}
