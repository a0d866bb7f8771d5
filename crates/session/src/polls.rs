//! When a session's view needs a poll, and how much credit that brings.
//!
//! A view on another server is polled at every review, since any message may be lost on the way.
//! One in the same process hears everything, so it is polled only when there is news for it.

use meridian_relay::Terms;

/// A view may write this many frames beyond those that have come. That lasts for two polls at the
/// fastest, and is all that a slow client can have waiting for it between servers.
pub(crate) const CREDIT_FRAMES: u64 = 12;
/// The same for a view in this process, whose credit is taken back as soon as its client is behind.
const LOCAL_CREDIT_FRAMES: u64 = 4 * CREDIT_FRAMES;
/// Views that have stalled are spared their polls, so even a local view is polled once in so many reviews.
const MOST_REVIEWS_A_POLL: u8 = 10;

/// What a local view was last told.
#[derive(Default)]
pub(crate) struct Polls {
    /// `None` unless that was a long credit.
    told: Option<(u64, Terms)>,
    reviews_since: u8,
}

impl Polls {
    /// The credit for this review's poll, if there is to be one. The view has brought so many `frames`,
    /// and its client has `room` for so many more.
    pub fn review(&mut self, is_local: bool, frames: u64, room: u64, terms: Terms) -> Option<u64> {
        if !is_local || room < CREDIT_FRAMES {
            self.forget();
            return Some(frames + room);
        }
        self.reviews_since += 1;
        let still_holds = |(credit, told): (u64, Terms)| credit >= frames + room && told == terms;
        if self.told.is_some_and(still_holds) && self.reviews_since < MOST_REVIEWS_A_POLL {
            return None;
        }
        let credit = frames + LOCAL_CREDIT_FRAMES;
        *self = Self { told: Some((credit, terms)), reviews_since: 0 };
        Some(credit)
    }

    /// The session has another view now, which has been told nothing.
    pub fn forget(&mut self) {
        self.told = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The reviews that send a poll, given the client's room and its tick at each. One frame comes between two.
    fn polled(is_local: bool, reviews: impl Iterator<Item = (u64, u32)>) -> Vec<u64> {
        let mut polls = Polls::default();
        let poll = |(frames, (room, steps_per_tick))| {
            let terms = Terms { steps_per_tick, ..Terms::default() };
            let credit = polls.review(is_local, frames, room, terms)?;
            assert_eq!(credit > frames, room > 0);
            Some(frames)
        };
        (0..).zip(reviews).filter_map(poll).collect()
    }

    #[test]
    fn a_local_view_is_polled_once_a_second_and_a_relayed_one_at_every_review() {
        let steady = || std::iter::repeat_n((CREDIT_FRAMES, 5), 25);
        assert_eq!(polled(true, steady()), [0, 10, 20]);
        assert_eq!(polled(false, steady()).len(), 25);
    }

    #[test]
    fn a_local_view_hears_at_once_of_new_terms_and_of_a_client_that_falls_behind_or_catches_up() {
        let full = CREDIT_FRAMES;
        let reviews = [(full, 5), (full, 5), (full, 3), (full, 3), (0, 3), (full, 3), (full, 3)];
        assert_eq!(polled(true, reviews.into_iter()), [0, 2, 4, 5]);
    }
}
