//! Keeps many changes on their way at once.
//!
//! Answers are awaited in the order of their changes. With a task or a waker for each change, waking them
//! took more time than all else that an import does.

use std::{collections::VecDeque, time::Duration};

use futures_util::{FutureExt, future::BoxFuture};
use meridian_client::{Client, Error};
use meridian_world::{Change, Edit, ObjectId, Proviso, Refusal, Version};
use tokio::time::Instant;

use crate::ImportError;

/// As many as a server lets a service have unanswered.
const MAX_CHANGES: usize = 32_768;
const MAX_CARRIED_BYTES: usize = 8 << 20;
/// A change is repeated for so long while its region is stopped. One that was refused did nothing.
const PATIENCE: Duration = Duration::from_secs(30);
const REPEAT_EVERY: Duration = Duration::from_secs(1);

pub(crate) struct Pipeline<'a> {
    client: &'a Client,
    unanswered: VecDeque<Sent>,
    carried_bytes: usize,
    outcome: Outcome,
}

/// The changes that were not made as they were pushed.
#[derive(Default)]
pub(crate) struct Outcome {
    /// The objects whose changes were made by their fallbacks.
    pub fallbacks: Vec<ObjectId>,
    /// How many objects another run of the import had created.
    pub present: usize,
    /// The objects that somebody else changed or created first.
    pub overtaken: Vec<ObjectId>,
    /// Those of them that were not deleted for the sake of a rider.
    pub ridden: Vec<ObjectId>,
    /// The parents that somebody else has replaced, or for a rollback has sold or taken away. Their children were made by their fallbacks.
    pub lost_parents: Vec<ObjectId>,
    /// The changes that would have undone somebody else's, or had no room beside those.
    pub outranked: Vec<Write>,
    /// The avatars whose own properties or garments left no room.
    pub crowded: Vec<ObjectId>,
}

/// One change of an import's.
pub(crate) struct Write {
    pub id: ObjectId,
    pub edit: Edit,
    pub proviso: Option<Proviso>,
}

struct Step {
    change: Write,
    fallback: Option<Box<Write>>,
}

struct Sent {
    step: Step,
    answer: BoxFuture<'static, Result<Version, Error>>,
    refusals: Option<Refusals>,
}

/// When a change was refused because its region was stopped.
struct Refusals {
    first: Instant,
    last: Instant,
}

impl<'a> Pipeline<'a> {
    pub fn new(client: &'a Client) -> Self {
        Self { client, unanswered: VecDeque::new(), carried_bytes: 0, outcome: Outcome::default() }
    }

    /// Sends a change, once there is room. If it would make a group too large, or names a parent that has gone
    /// or become another, `fallback` is made instead.
    pub async fn push(
        &mut self,
        change: Write,
        fallback: Option<Write>,
    ) -> Result<(), ImportError> {
        while self.unanswered.len() >= MAX_CHANGES || self.carried_bytes >= MAX_CARRIED_BYTES {
            self.await_oldest().await?;
        }
        self.send(Step { change, fallback: fallback.map(Box::new) }, None);
        Ok(())
    }

    /// Waits until all have been answered.
    pub async fn finish(mut self) -> Result<Outcome, ImportError> {
        while !self.unanswered.is_empty() {
            self.await_oldest().await?;
        }
        Ok(self.outcome)
    }

    fn send(&mut self, step: Step, refusals: Option<Refusals>) {
        self.carried_bytes += step.change.edit.carried_bytes();
        let change = Change { id: step.change.id, edit: step.change.edit.clone(), expected: None };
        let answer = match step.change.proviso.clone() {
            Some(proviso) => self.client.write_with(change, proviso).boxed(),
            None => self.client.write(change).boxed(),
        };
        self.unanswered.push_back(Sent { step, answer, refusals });
    }

    async fn await_oldest(&mut self) -> Result<(), ImportError> {
        let Some(Sent { step, answer, refusals }) = self.unanswered.pop_front() else {
            return Ok(());
        };
        let Step { change, fallback } = step;
        let proviso = &change.proviso;
        self.carried_bytes -= change.edit.carried_bytes();
        let is_patient = || refusals.as_ref().is_none_or(|it| it.first.elapsed() < PATIENCE);
        match (answer.await, fallback) {
            (Ok(_), _) => {}
            (Err(Error::Refused(Refusal::UnknownId)), _) if change.edit.is_deletion() => {}
            (Err(Error::Refused(Refusal::WrongVersion)), _)
                if proviso.as_ref().is_some_and(|it| it.creation().is_some()) =>
            {
                self.outcome.present += 1
            }
            (Err(Error::Refused(why)), _) if is_outranked(why, proviso.as_ref()) => {
                self.outcome.outranked.push(change)
            }
            (
                Err(Error::Refused(
                    why @ (Refusal::WrongVersion | Refusal::DuplicateId | Refusal::WrongKind),
                )),
                _,
            ) => {
                let is_ridden = why == Refusal::WrongKind && change.edit.is_deletion();
                self.outcome.ridden.extend(is_ridden.then_some(change.id));
                self.outcome.overtaken.push(change.id)
            }
            (
                Err(Error::Refused(
                    why @ (Refusal::GroupTooLarge | Refusal::UnknownParent | Refusal::WrongParent),
                )),
                Some(fallback),
            ) => {
                let parent = change.edit.parent().filter(|_| why == Refusal::WrongParent);
                self.outcome.lost_parents.extend(parent);
                self.outcome.fallbacks.push(change.id);
                self.send(Step { change: *fallback, fallback: None }, None);
            }
            (Err(Error::Refused(Refusal::Unavailable | Refusal::InDeal)), fallback)
                if is_patient() =>
            {
                if let Some(Refusals { last, .. }) = refusals
                    && last.elapsed() < REPEAT_EVERY
                {
                    tokio::time::sleep_until(last + REPEAT_EVERY).await;
                }
                let last = Instant::now();
                let first = refusals.map_or(last, |it| it.first);
                self.send(Step { change, fallback }, Some(Refusals { first, last }));
            }
            (Err(Error::Refused(Refusal::PropertiesTooLong | Refusal::BadOutfit)), _)
                if matches!(proviso, Some(Proviso::Unruled(..))) =>
            {
                self.outcome.crowded.push(change.id)
            }
            (Err(Error::Refused(Refusal::Forgotten)), _)
                if matches!(proviso, Some(Proviso::Unruled(..) | Proviso::Ungranted(_))) =>
            {
                return Err(ImportError::Outdated(format!("a rule of avatar {}", change.id)));
            }
            (Err(error), _) => return Err(ImportError::Interrupted(change.id, error)),
        }
        Ok(())
    }
}

/// Whether a refusal means that the world has had a change which the import must leave as it is.
fn is_outranked(why: Refusal, proviso: Option<&Proviso>) -> bool {
    matches!(
        (why, proviso),
        (Refusal::WrongValue, Some(Proviso::MissingSince(..) | Proviso::Restored(..)))
            | (Refusal::WrongVersion, Some(Proviso::Unruled(..) | Proviso::Ungranted(_)))
            | (Refusal::WrongVersion | Refusal::PropertiesTooLong, Some(Proviso::NeverPrivate))
    )
}

/// Makes one request with a pipeline's patience for a region that is stopped.
pub(crate) async fn patiently<T, F>(request: impl Fn() -> F) -> Result<T, Error>
where
    F: Future<Output = Result<T, Error>>,
{
    let began = Instant::now();
    loop {
        match request().await {
            Err(Error::Refused(Refusal::Unavailable)) if began.elapsed() < PATIENCE => {
                tokio::time::sleep(REPEAT_EVERY).await;
            }
            answer => return answer,
        }
    }
}
