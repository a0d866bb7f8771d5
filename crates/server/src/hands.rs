//! Threads that sleep until their owner lends them work.
//!
//! Nobody here spins or yields. A recent Linux makes a thread that yields give up the rest of its slice, so on a full
//! machine a pool that does either has its own caller kept waiting for tens of milliseconds. See journal/no-cliff.md.

use std::{
    io,
    panic::{self, AssertUnwindSafe},
    sync::{Arc, Condvar, Mutex, MutexGuard},
    thread,
};

fn x(name: &str) -> bool { std::env::var(name).is_ok_and(|it| it.contains(thread::current().name().unwrap_or("?"))) }
thread_local! {
    static AWAY: bool = x("X_AWAY");
    static FRESH: bool = x("X_FRESH");
    pub static RECALL: std::cell::Cell<f64> = const { std::cell::Cell::new(0.0) };
    pub static LOANS: std::cell::Cell<f64> = const { std::cell::Cell::new(0.0) };
}
type Work<'a> = &'a (dyn Fn() + Sync + 'a);

/// The threads end when this is dropped.
pub struct Hands(Vec<Arc<Hand>>);

#[derive(Default)]
struct Hand {
    state: Mutex<State>,
    changed: Condvar,
    tid: std::sync::OnceLock<rustix::thread::Pid>,
}

#[derive(Clone, Copy, Default)]
enum State {
    #[default]
    Idle,
    Offered(Work<'static>),
    Working,
    Failed,
    Dismissed,
}

/// The hands that have been offered one piece of work. Dropping it ends the offer.
pub struct Loan<'a> {
    hands: &'a [Arc<Hand>],
    work: Work<'a>,
    woken: usize,
}

impl Hands {
    pub fn start(count: usize) -> io::Result<Self> {
        let mut hands = Self(Vec::new());
        for number in 1..=count {
            let hand = Arc::<Hand>::default();
            hands.0.push(hand.clone());
            if FRESH.with(|it| *it) { continue }
            let name = format!("worker-{number}");
            thread::Builder::new().name(name).spawn(move || hand.serve())?;
        }
        Ok(hands)
    }

    /// Does `own`, which may wake hands for `work`. Then waits for those that have begun it, and takes it back from
    /// the rest. So `own` must leave nothing that only they would do.
    pub fn lend<T>(&mut self, work: Work, own: impl FnOnce(&mut Loan) -> T) -> T {
        own(&mut Loan { hands: &self.0, work, woken: 0 })
    }
}

impl Drop for Hands {
    fn drop(&mut self) {
        self.0.iter().for_each(|hand| hand.set(State::Dismissed));
    }
}

impl Loan<'_> {
    /// Wakes hands until so many have been, or all.
    pub fn wake(&mut self, count: usize) {
        #[expect(
            unsafe_code,
            reason = "no library lends borrowed work to threads that never yield"
        )]
        // SAFETY: a hand has the reference only while it is offered or working. Only `lend` owns a loan, and drops it
        // before the borrow ends, even in a panic. That waits until each hand is neither.
        let work = unsafe { std::mem::transmute::<Work<'_>, Work<'static>>(self.work) };
        for hand in self.hands.iter().take(count).skip(self.woken) {
            self.woken += 1;
            LOANS.set(LOANS.get() + 1.0);
            if AWAY.with(|it| *it) && let Some(&tid) = hand.tid.get() && let Ok(mut set) = rustix::thread::sched_getaffinity(None) {
                set.unset(rustix::thread::sched_getcpu());
                _ = rustix::thread::sched_setaffinity(Some(tid), &set);
            }
            hand.set(State::Offered(work));
            if FRESH.with(|it| *it) {
                let hand = hand.clone();
                let name = format!("{}-hand", thread::current().name().unwrap_or("?"));
                thread::Builder::new().name(name).spawn(move || {
                    let mut state = hand.state.lock().unwrap();
                    let State::Offered(work) = *state else { return };
                    *state = State::Working;
                    drop(state);
                    work();
                    hand.set(State::Idle);
                }).unwrap();
            }
        }
    }
}

impl Drop for Loan<'_> {
    fn drop(&mut self) {
        let recall = |hand: &Arc<Hand>| {
            std::mem::take(&mut *hand.wait_while(|it| matches!(it, State::Working)))
        };
        let began = std::time::Instant::now();
        let ends = self.hands[..self.woken].iter().map(recall);
        let failures = ends.filter(|it| matches!(it, State::Failed)).count();
        RECALL.set(RECALL.get() + began.elapsed().as_secs_f64());
        assert!(failures == 0 || thread::panicking(), "a worker has panicked");
    }
}

impl Hand {
    fn serve(&self) {
        _ = self.tid.set(rustix::thread::gettid());
        loop {
            let mut state = self.wait_while(|it| matches!(it, State::Idle | State::Failed));
            let State::Offered(work) = std::mem::replace(&mut *state, State::Working) else {
                return;
            };
            drop(state);
            let outcome = panic::catch_unwind(AssertUnwindSafe(work));
            self.set(if outcome.is_ok() { State::Idle } else { State::Failed });
        }
    }

    fn set(&self, state: State) {
        *self.state.lock().expect("no holder panics") = state;
        // The owner's wait and the hand's own can overlap, just after either was woken.
        self.changed.notify_all();
    }

    fn wait_while(&self, condition: impl Fn(&State) -> bool) -> MutexGuard<'_, State> {
        let state = self.state.lock().expect("no holder panics");
        self.changed.wait_while(state, |it| condition(it)).expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::{
        sync::{
            Barrier,
            atomic::{AtomicUsize, Ordering::SeqCst},
        },
        time::Duration,
    };

    use super::*;

    #[test]
    fn a_loan_ends_only_once_the_hands_that_began_are_done() {
        let (mut hands, all_begun) = (Hands::start(3).unwrap(), Barrier::new(3));
        let done = AtomicUsize::new(0);
        let work = || {
            all_begun.wait();
            thread::sleep(Duration::from_millis(20));
            done.fetch_add(1, SeqCst);
        };
        hands.lend(&work, |loan| {
            [1, 2, 1].into_iter().for_each(|count| loan.wake(count));
            all_begun.wait();
        });
        assert_eq!(done.load(SeqCst), 2);
    }

    #[test]
    fn work_that_is_taken_back_is_never_begun_afterwards() {
        let (mut hands, open) = (Hands::start(3).unwrap(), AtomicUsize::new(0));
        for round in 0..20_000 {
            open.store(round, SeqCst);
            hands.lend(&|| assert_eq!(open.load(SeqCst), round), |loan| loan.wake(9));
        }
    }

    #[test]
    #[should_panic(expected = "a worker has panicked")]
    fn a_hands_panic_reaches_its_owner() {
        let (mut hands, begun) = (Hands::start(1).unwrap(), Barrier::new(2));
        let work = || {
            begun.wait();
            panic!("on purpose");
        };
        hands.lend(&work, |loan| {
            loan.wake(1);
            begun.wait();
        });
    }
}
