//! A queue that seldom has more than one item.

use std::collections::VecDeque;

/// The first item is kept in place, so a process with thousands of sessions touches no more memory for it.
pub(crate) struct Queue<T> {
    first: Option<T>,
    rest: VecDeque<T>,
}

impl<T> Queue<T> {
    pub fn new() -> Self {
        Self { first: None, rest: VecDeque::new() }
    }

    pub fn push_back(&mut self, item: T) {
        match self.first {
            None if self.rest.is_empty() => self.first = Some(item),
            _ => self.rest.push_back(item),
        }
    }

    pub fn pop_front(&mut self) -> Option<T> {
        self.first.take().or_else(|| self.rest.pop_front())
    }
}
