//! Questions about objects that a mirror doesn't show, which wait until it is known to have missed nothing.
//!
//! A "no" becomes a refusal, which must be true even if a feed is late. So the regions around the avatar must first
//! confirm that they have sent all that they had acknowledged when the question came. The wait is the same whether the
//! object is hidden, far away or not there, so it tells a player nothing.

use std::{collections::BTreeMap, time::Duration};

use meridian_relay::{Clearance, Heir, ViewId};
use meridian_world::{Moment, ObjectId, ServerId};

use crate::view_table::{Name, name_of};

/// A session repeats a question at every tick. One that hasn't for this long has given up, even in an overload.
const PATIENCE: Duration = Duration::from_secs(2);

/// Whether an avatar sees an object.
pub(crate) struct Question {
    pub session: (ServerId, ViewId),
    pub heir: Option<Heir>,
    pub avatar: ObjectId,
    pub id: ObjectId,
    /// When its request came, by the session's clock. A later request needs a later echo.
    pub since: Moment,
    pub clearance: Option<Box<Clearance>>,
    /// When it first came and when it last did, by the steady clock.
    pub came: [Moment; 2],
}

impl Question {
    fn key(&self) -> (Name, ObjectId, Moment) {
        (name_of(self.session), self.id, self.since)
    }
}

/// Players' windows bound it.
#[derive(Default)]
pub(crate) struct Denials(BTreeMap<(Name, ObjectId, Moment), Question>);

impl Denials {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Gives a question that is a repeat the time at which it first came.
    pub fn date(&self, mut question: Question) -> Question {
        if let Some(earlier) = self.0.get(&question.key()) {
            question.came[0] = earlier.came[0];
        }
        question
    }

    pub fn put_off(&mut self, question: Question) {
        self.0.insert(question.key(), question);
    }

    /// The object has been found in sight after all.
    pub fn withdraw(&mut self, question: &Question) {
        self.0.remove(&question.key());
    }

    /// Takes out all that are still being asked.
    pub fn take(&mut self, now: Moment) -> impl Iterator<Item = Question> + use<> {
        std::mem::take(&mut self.0).into_values().filter(move |it| now - it.came[1] <= PATIENCE)
    }
}
