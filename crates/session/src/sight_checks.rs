//! A player's reads of other people's objects, which are allowed only for what it can see.
//!
//! Its view is asked first, and an unseen object is refused without going to a region, since even
//! the time that a region takes would tell something.

use std::time::Duration;

use meridian_world::{Moment, ObjectId, Viewpoint};

/// A view that has not answered by then is waiting for a region that has stopped.
const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct SightChecks {
    /// Reads that wait for the view's word: each request's number, its object, and when it came.
    waiting: Vec<(u64, ObjectId, Moment)>,
    eye: Option<Box<Viewpoint>>,
    /// The requests that the view has allowed, and that have no answer yet.
    allowed: Vec<(u64, ObjectId)>,
}

impl SightChecks {
    pub fn push(&mut self, now: Moment, request: u64, id: ObjectId) {
        self.waiting.push((request, id, now));
    }

    pub fn objects(&self) -> impl Iterator<Item = (ObjectId, Moment)> {
        self.waiting.iter().map(|&(_, id, came)| (id, came))
    }

    /// The viewer's place and settings when its view last allowed a read.
    pub fn eye(&self) -> Option<&Viewpoint> {
        self.eye.as_deref()
    }

    /// The view has said that it sees `id` `from` there, or doesn't. Returns the requests for it.
    pub fn take(
        &mut self,
        (id, asked): (ObjectId, Moment),
        from: Option<Box<Viewpoint>>,
    ) -> Vec<u64> {
        let requests = self
            .waiting
            .extract_if(.., |(_, it, came)| *it == id && (from.is_some() || *came <= asked))
            .map(|(request, ..)| request);
        let requests = Vec::from_iter(requests);
        self.allowed
            .extend(requests.iter().filter(|_| from.is_some()).map(|&request| (request, id)));
        self.eye = from.or(self.eye.take());
        requests
    }

    /// A region has answered a read. Returns whether the view had allowed it.
    pub fn finish(&mut self, request: u64, id: ObjectId) -> bool {
        self.allowed.extract_if(.., |it| *it == (request, id)).next().is_some()
    }

    /// Removes and returns the requests that have waited too long, or with `all` every one.
    pub fn take_overdue(&mut self, now: Moment, all: bool) -> Vec<u64> {
        self.waiting
            .extract_if(.., |(.., came)| all || now - *came > PATIENCE)
            .map(|(request, ..)| request)
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_no_settles_no_request_that_came_after_its_question() {
        let (mut checks, bus) = (SightChecks::default(), ObjectId(7));
        (1..=2).for_each(|request| checks.push(Moment(request), request, bus));
        assert_eq!(checks.take((bus, Moment(1)), None), [1]);
        assert_eq!(Vec::from_iter(checks.objects()), [(bus, Moment(2))]);
    }
}
