//! The threads and clocks around a [`Member`]: one thread reports, one watches the ledger, one
//! stands for coordinator, and one raises the folder's generation, which may wait for the disk.

use std::{
    collections::BTreeMap,
    path::Path,
    sync::Arc,
    thread,
    time::{self, Duration},
};

use boot_time::Instant;
use meridian_files::Precedence;
use meridian_placement::{Halt, Identity, Map};
use meridian_world::{Moment, ServerId};
use parking_lot::{Condvar, Mutex};
use serde::{Serialize, de::DeserializeOwned};

use crate::{
    Directory, Error, Health, KeptCopy, Listing, Permit, Phase, Profile, directory::LEDGER,
    election::Candidate, member::Member, reporter::Reporter, store::Revision,
};

const REPORT_EVERY: Duration = Duration::from_secs(1);
/// The pace of the coordinator, of retries, and of reports while others are waiting for one.
const ROUND: Duration = Duration::from_millis(400);

/// Keeps a server in the cluster until it is dropped.
pub struct Membership {
    shared: Arc<Shared>,
}

struct Shared {
    member: Member,
    directory: Directory,
    name: String,
    /// By a clock that counts a suspend, since orders to recover must lapse in one.
    started: Instant,
    log: Mutex<Precedence>,
    is_stopping: Mutex<bool>,
    stopped: Condvar,
}

impl Membership {
    /// Starts reporting. It fails if `data` belongs to another server or another world.
    pub fn join(
        directory: Directory,
        data: &Path,
        profile: Profile,
        incarnation: u64,
    ) -> Result<Self, Error> {
        let (name, started) = (profile.name.clone(), Instant::now());
        let member = Member::join(directory.clone(), data, profile, incarnation, rand::random())?;
        let (log, is_stopping, stopped) = Default::default();
        let shared =
            Arc::new(Shared { member, directory, name, started, log, is_stopping, stopped });
        for work in [Shared::report, Shared::watch, Shared::coordinate, Shared::raise_generation] {
            let shared = shared.clone();
            thread::spawn(move || work(&shared));
        }
        Ok(Self { shared })
    }

    /// This server's id and a new map, if there is one within `wait`. An error means it must stop.
    /// If the error [is a halt](Error::Halted), this goes on reporting it, for an operator to see.
    pub fn next_map(&self, wait: Duration) -> Result<Option<(ServerId, Arc<Map>)>, Error> {
        self.shared.member.next_map(wait)
    }

    /// Every server in the last ledger that was heard of.
    pub fn listings(&self) -> BTreeMap<ServerId, Listing> {
        self.shared.member.listings()
    }

    /// Whether this server's data folder is new, and the regions have not had all their copies since.
    pub fn is_new(&self) -> bool {
        self.shared.member.is_so(|ledger, id| ledger.newcomers.contains(&id))
    }

    /// Whether this server's drain has ended, so that no region needs it.
    pub fn is_drained(&self) -> bool {
        self.shared.member.is_so(|ledger, id| {
            ledger.empty.contains(&id) && ledger.listings[&id].phase == Phase::Draining
        })
    }

    /// Has the folder's generation raised less often while the writes to its `log` are slow.
    pub fn give_way_to(&self, log: Precedence) {
        *self.shared.log.lock() = log;
    }

    /// Sets what the next report says. A server that stops calling this is taken to be hung.
    pub fn set_health(&self, health: Health) {
        self.shared.member.set_health(self.shared.now(), health);
    }

    /// Takes up the orders to recover those of the stopped regions in the last health that an
    /// operator has named. Each order is returned once at most, and only while it is fresh.
    pub fn claim_recoveries(&self) -> Option<Permit> {
        self.shared.member.claim_recoveries(self.shared.now(), rand::random())
    }

    /// Reports from now on that the server has stopped for this reason.
    pub fn halt(&self, why: Halt) {
        self.shared.member.halt(why);
    }

    /// A call that saves a peer's word of a recovery. Until a directory lists that, the server starts halted.
    pub fn recovery_keeper(&self) -> impl Fn(ServerId, Identity) + Send + use<> {
        let shared = self.shared.clone();
        move |server, identity| shared.member.remember_recovery(server, identity)
    }

    /// Why the server is halted. It is `None` again once the directory would let it in, and the
    /// process should then start afresh.
    pub fn halted(&self) -> Option<Halt> {
        self.shared.member.halted()
    }

    /// Those of the kept copies in the last health that an operator has ordered deleted.
    pub fn dropped_copies(&self) -> Vec<KeptCopy> {
        self.shared.member.dropped_copies()
    }

    /// Asks for this server's regions and viewers to be given to others until it is back.
    pub fn leave(&self) {
        self.shared.member.leave();
    }

    /// Leaves the note that `make` returns for this server's next process, if the directory can be reached.
    pub fn leave_note<T: Serialize>(&self, make: impl FnOnce() -> T) {
        // One report that has failed may only mean that the directory is electing a leader.
        if self.shared.member.is_confirmed()
            && let Err(error) = self.shared.directory.leave_note(&self.shared.name, make)
        {
            tracing::warn!("this server will have to catch up before it votes again: {error}");
        }
    }

    /// A call that takes the note that this server's last process left. No other process will be given it.
    pub fn note_taker<T: DeserializeOwned>(&self) -> impl FnOnce() -> Option<T> + Send + use<T> {
        let shared = self.shared.clone();
        move || {
            let take = || shared.directory.take_note(&shared.name);
            let taken = shared.member.is_confirmed().then(take)?;
            taken.inspect_err(|error| tracing::warn!("{error}")).ok()?
        }
    }

    /// Whether the last report got through, to a directory that holds the ledger.
    pub fn is_directory_reachable(&self) -> bool {
        self.shared.member.is_directory_reachable()
    }

    /// Whether reports have failed for a while, or the directory has lost the ledger. One failure proves nothing.
    pub fn is_directory_down(&self) -> bool {
        self.shared.member.is_directory_down(self.shared.now())
    }
}

impl Drop for Membership {
    fn drop(&mut self) {
        *self.shared.is_stopping.lock() = true;
        self.shared.stopped.notify_all();
        if self.is_directory_reachable() {
            _ = self.shared.candidate().resign();
        }
    }
}

impl Shared {
    fn now(&self) -> Moment {
        Moment(0) + self.started.elapsed()
    }

    fn candidate(&self) -> Candidate {
        Candidate::new(self.directory.clone(), self.name.clone())
    }

    /// Waits, and says whether to go on.
    fn rest(&self, span: Duration) -> bool {
        let mut is_stopping = self.is_stopping.lock();
        self.stopped.wait_while_for(&mut is_stopping, |is_stopping| !*is_stopping, span);
        !*is_stopping
    }

    fn report(&self) {
        let mut reporter = Reporter::new(self.directory.clone());
        while self.rest(Duration::ZERO) {
            self.member.report(self.now(), &mut reporter);
            self.member.await_urgency(if self.member.is_steady() { REPORT_EVERY } else { ROUND });
        }
    }

    fn watch(&self) {
        while self.rest(Duration::ZERO) {
            let round = self.member.level().and_then(|found| {
                let seen = found.map_or(Revision::ABSENT, |(_, revision)| revision);
                while !self.directory.store.wait(LEDGER, seen)? && self.rest(Duration::ZERO) {}
                Ok(())
            });
            match round.map_err(|error| self.member.refuse_if_fatal(error)) {
                Ok(()) => {}
                Err(None | Some(Error::Unreachable { .. })) => _ = self.rest(ROUND),
                Err(Some(error)) => {
                    tracing::error!("going on with the last map: {error}");
                    self.rest(25 * ROUND);
                }
            }
        }
    }

    fn raise_generation(&self) {
        let mut raised = time::Instant::now();
        while self.rest(REPORT_EVERY) {
            // With no other copy to catch up from, an older copy of this folder must never pass for it.
            let is_only_copy =
                self.member.is_so(|ledger, _| ledger.plan().iter().any(|it| it.len() < 3));
            if is_only_copy || self.log.lock().allows_chore(raised, time::Instant::now()) {
                self.member.raise_generation();
                raised = time::Instant::now();
            }
        }
    }

    fn coordinate(&self) {
        let mut candidate = self.candidate();
        while self.rest(if candidate.is_in_office() { ROUND } else { REPORT_EVERY }) {
            if let Err(error) = candidate.take_turn(self.now()) {
                tracing::debug!("no coordinating in this round: {error}");
            }
        }
    }
}
