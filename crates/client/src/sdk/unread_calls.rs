//! The calls that have come, and still wait in a queue for the game.

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

/// No server leaves more with one service. Older ones count as read.
const MAX_WAITING: usize = 1 << 16;

/// Decides whether a queued call goes to the game, or to another service as this one closes. It is never both.
#[derive(Clone, Debug, Default)]
pub struct UnreadCalls(Arc<Mutex<Calls>>);

#[derive(Debug, Default)]
struct Calls {
    /// In the order in which they came.
    waiting: VecDeque<u64>,
    given_up: BTreeSet<u64>,
}

impl UnreadCalls {
    /// Whether the game may have this call. If so, it and all earlier ones count as read.
    pub fn take(&self, call: u64) -> bool {
        let mut calls = self.lock();
        if let Some(position) = calls.waiting.iter().position(|&it| it == call) {
            calls.waiting.drain(..=position);
        }
        !calls.given_up.contains(&call)
    }

    pub(super) fn push(&self, call: u64) {
        let waiting = &mut self.lock().waiting;
        if waiting.len() == MAX_WAITING {
            waiting.pop_front();
        }
        waiting.push_back(call);
    }

    /// Returns those that the game has not had, and now never will.
    pub(super) fn give_up(&self) -> BTreeSet<u64> {
        let Calls { waiting, given_up } = &mut *self.lock();
        given_up.extend(waiting.drain(..));
        given_up.clone()
    }

    fn lock(&self) -> MutexGuard<'_, Calls> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
