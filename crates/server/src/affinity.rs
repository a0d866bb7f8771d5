//! Keeps a thread from waking on the core of the thread that wakes it.
//!
//! On a machine that is four fifths busy, Linux hardly looks for an idle core, and puts about half of a pool's hands on their
//! caller's. The two then take turns there, and the batch takes as long as with no help. See journal/idle-cores.md.
//!
//! This is only a hint. Where the kernel refuses it, or is not Linux, threads wake where they would have.

pub(crate) use kernel::Task;

#[cfg(target_os = "linux")]
mod kernel {
    use rustix::thread::{Pid, gettid, sched_getaffinity, sched_getcpu, sched_setaffinity};

    /// A thread, as the kernel names it. It must still be running.
    #[derive(Clone, Copy)]
    pub(crate) struct Task(Pid);

    impl Task {
        pub fn current() -> Self {
            Self(gettid())
        }

        /// Lets it run on any of the calling thread's cores but the one which that is on, if there is another.
        pub fn keep_off_this_core(self) {
            let Ok(mut cores) = sched_getaffinity(None) else { return };
            if cores.count() > 1 {
                cores.unset(sched_getcpu());
            }
            _ = sched_setaffinity(Some(self.0), &cores);
        }

        /// Lets the calling thread run wherever this one may.
        pub fn share_its_cores(self) {
            if let Ok(cores) = sched_getaffinity(Some(self.0)) {
                _ = sched_setaffinity(None, &cores);
            }
        }
    }

    #[cfg(test)]
    mod tests {
        use std::{sync::mpsc, thread};

        use super::*;

        #[test]
        fn a_thread_is_kept_off_one_of_its_wakers_cores_until_it_shares_them_again() {
            let (waker, all) = (Task::current(), sched_getaffinity(None).unwrap());
            let ((name, named), (wake, woken)) = (mpsc::channel(), mpsc::channel());
            let sleeper = thread::spawn(move || {
                name.send(Task::current()).unwrap();
                woken.recv().unwrap_or(());
                let at_first = sched_getaffinity(None).unwrap();
                waker.share_its_cores();
                (at_first, sched_getaffinity(None).unwrap())
            });
            named.recv().unwrap().keep_off_this_core();
            wake.send(()).unwrap();
            let (at_first, later) = sleeper.join().unwrap();
            assert_eq!(at_first.count(), (all.count() - 1).max(1));
            assert_eq!(later, all);
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod kernel {
    #[derive(Clone, Copy)]
    pub(crate) struct Task;

    impl Task {
        pub fn current() -> Self {
            Self
        }

        pub fn keep_off_this_core(self) {}

        pub fn share_its_cores(self) {}
    }
}
