//! The views that lack only the server's time for their first frames.

use std::time::Duration;

use meridian_world::Moment;

use crate::hosted_view::HostedView;

/// No step has time for more first frames. So no more are got ready, and no login joins a longer line.
const LONGEST_LINE: usize = 256;
/// A longer wait would take up half of the second that a login has.
pub(crate) const LONGEST_LOGIN_WAIT: Duration = Duration::from_millis(500);

/// Whose first frame it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Arrival {
    /// The client holds a set, which is growing old. Its last view has moved, or was lost.
    Displaced,
    /// The client holds nothing.
    Login,
}

/// Which views may write frames in a step.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Served {
    /// The front has yet to come back for more. Each view keeps its turn until it does.
    Nobody,
    /// Logins wait.
    AllButLogins,
    /// Any that is due.
    All,
}

/// How many views the last step had no time for. Those that wait for an avatar or a feed are not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Waiting {
    /// As in [`Arrival::Displaced`].
    pub displaced: usize,
    /// As in [`Arrival::Login`].
    pub logins: usize,
}

impl Waiting {
    /// Of both kinds.
    pub fn all(self) -> usize {
        self.displaced + self.logins
    }

    fn of(&mut self, arrival: Arrival) -> &mut usize {
        match arrival {
            Arrival::Displaced => &mut self.displaced,
            Arrival::Login => &mut self.logins,
        }
    }
}

#[derive(Default)]
pub(crate) struct Line {
    /// The slots of the views that may have their first frames in this step, in order.
    next: Vec<usize>,
    waiting: Waiting,
    /// How many waited as the last step began, with those that have opened since.
    length: usize,
    /// When the oldest login opened, of those that a step has passed over.
    oldest_login: Option<Moment>,
}

impl Line {
    pub fn note_opening(&mut self) {
        self.length += 1;
    }

    /// A step begins, in which these views are `ready`, each after its slot. Leaves those that may be served, in order.
    pub fn form(
        &mut self,
        ready: &mut Vec<(usize, &mut HostedView)>,
        oldest_login: Option<Moment>,
        served: Served,
    ) {
        self.waiting = Waiting::default();
        for (_, view) in ready.iter().filter(|(_, view)| view.is_kept_waiting()) {
            *self.waiting.of(view.arrival()) += 1;
        }
        (self.length, self.oldest_login) = (self.waiting.all(), oldest_login);
        ready.retain(|(_, view)| match served {
            Served::Nobody => false,
            Served::AllButLogins => view.arrival() == Arrival::Displaced,
            Served::All => true,
        });
        ready.sort_unstable_by_key(|(slot, view)| (view.place_in_line(), *slot));
        ready.truncate(LONGEST_LINE);
        self.next = ready.iter().map(|(slot, _)| *slot).collect();
    }

    /// The slots that [`Self::form`] left.
    pub fn take_next(&mut self) -> Vec<usize> {
        std::mem::take(&mut self.next)
    }

    /// One of those has had its turn.
    pub fn note_turn(&mut self, now: Moment, view: &mut HostedView) {
        *self.waiting.of(view.arrival()) -= usize::from(!view.is_stuck());
        view.note_turn(now);
    }

    pub fn waiting(&self) -> Waiting {
        self.waiting
    }

    pub fn is_too_long(&self) -> bool {
        self.length >= LONGEST_LINE
    }

    /// Whether so many views wait, or for so long, that no login should join them.
    pub fn is_full(&self, now: Moment) -> bool {
        self.is_too_long() || self.oldest_login.is_some_and(|then| now - then > LONGEST_LOGIN_WAIT)
    }
}
