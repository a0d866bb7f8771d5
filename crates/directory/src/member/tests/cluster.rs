//! Machines that each run a real [`Member`] on a real folder, around a server that does as it is told.

use std::{collections::BTreeMap, fs, path::PathBuf, sync::Arc, time::Duration};

use meridian_placement::Map;
use meridian_world::{Moment, RegionId, ServerId};
use rand::{RngExt, SeedableRng, rngs::SmallRng, seq::SliceRandom};
use serde_json::{Value, json};
use tempfile::TempDir;

use super::store::{Faulty, seeds};
use crate::{
    Directory, Error, Health, IfMissing, Ledger, Order, Owned, Permit, Phase, Profile, Recovery,
    Report, Risk, Status, Stopped,
    coordinator::tests::{profile, town},
    directory::LEDGER,
    document,
    election::Candidate,
    member::Member,
    reporter::Reporter,
    store::{Entry, Revision, Store},
};

const STEP: Duration = Duration::from_millis(500);
pub const REGION: RegionId = RegionId(0);

pub struct Cluster {
    pub now: Moment,
    pub store: Arc<Faulty>,
    pub directory: Directory,
    /// By machine. Each has one data folder.
    pub processes: BTreeMap<usize, Process>,
    /// Why processes have ended by themselves, by machine.
    pub exits: BTreeMap<usize, Error>,
    /// Every recovery that a machine has been let carry out.
    pub permits: Vec<(usize, Permit)>,
    pub rng: SmallRng,
    /// Part of the addresses of the processes that start from now on.
    pub site: &'static str,
    folder: TempDir,
}

pub struct Process {
    pub member: Member,
    /// The number in its name.
    pub server: usize,
    pub map: Option<(ServerId, Arc<Map>)>,
    pub is_paused: bool,
    /// Whether it is still reading its log, and so says nothing of its health.
    pub is_starting: bool,
    /// What it says of itself once it has a map.
    pub health: Health,
    pub started: Moment,
    has_halted: bool,
    reporter: Reporter,
    candidate: Candidate,
    ledger_seen: Revision,
}

impl Cluster {
    pub fn new(seed: u64) -> Self {
        let folder = temporary_folder();
        let store = Arc::new(Faulty::for_seed(seed, folder.path()));
        Self {
            site: "live",
            now: Moment(0),
            directory: Directory { store: store.clone() },
            store,
            processes: BTreeMap::new(),
            exits: BTreeMap::new(),
            permits: Vec::new(),
            rng: SmallRng::seed_from_u64(seed),
            folder,
        }
    }

    /// A new world, in which machine `n` runs server `n`.
    pub fn found(seed: u64, servers: usize) -> Self {
        let mut cluster = Self::new(seed);
        (0..servers).for_each(|server| cluster.start(server));
        cluster.run(1);
        let ledger = Ledger::found(7, town(), &cluster.directory.last_reports().unwrap());
        cluster.directory.write_ledger(&ledger, Revision::ABSENT, None).unwrap();
        cluster.run(5);
        cluster
    }

    pub fn data(&self, machine: usize) -> PathBuf {
        self.folder.path().join(machine.to_string())
    }

    pub fn cache_file(&self, machine: usize) -> PathBuf {
        self.data(machine).join("membership.json")
    }

    pub fn start(&mut self, machine: usize) {
        self.start_as(machine, machine);
    }

    /// Starts a process under the name of `server`, in place of any that runs on the machine.
    pub fn start_as(&mut self, machine: usize, server: usize) {
        self.processes.remove(&machine);
        self.exits.remove(&machine);
        fs::create_dir_all(self.data(machine)).unwrap();
        let (directory, (incarnation, folder)) = (self.directory.clone(), self.rng.random());
        let data = self.data(machine);
        let [peer_address, client_url] = [(); 2].map(|()| format!("{}-{server}", self.site));
        let own = Profile { peer_address, client_url, ..profile(server) };
        match Member::join(directory.clone(), &data, own, incarnation, folder) {
            Err(refusal) => _ = self.exits.insert(machine, refusal),
            Ok(member) => {
                let process = Process {
                    member,
                    server,
                    map: None,
                    is_paused: false,
                    is_starting: false,

                    health: Health { is_ready: true, copies: 1, ..Health::default() },
                    started: self.now,
                    has_halted: false,
                    reporter: Reporter::new(directory.clone()),
                    candidate: Candidate::new(directory, profile(server).name),
                    ledger_seen: Revision::ABSENT,
                };
                self.processes.insert(machine, process);
            }
        }
    }

    pub fn kill(&mut self, machines: &[usize]) {
        self.processes.retain(|machine, _| !machines.contains(machine));
    }

    pub fn process(&mut self, machine: usize) -> &mut Process {
        let exit = self.exits.get(&machine);
        self.processes.get_mut(&machine).unwrap_or_else(|| panic!("{machine} ended: {exit:?}"))
    }

    pub fn id_on(&mut self, machine: usize) -> Option<u32> {
        self.process(machine).map.as_ref().map(|(id, _)| id.0)
    }

    pub fn set_directory_down(&self, is_down: bool) {
        self.store.faults.lock().is_down = is_down;
    }

    pub fn back_directory_up(&self) -> BTreeMap<String, Entry> {
        self.store.back_up()
    }

    pub fn restore_directory(&self, backup: BTreeMap<String, Entry>) {
        self.store.put_back(backup);
    }

    pub fn ledger(&self) -> Ledger {
        self.directory.ledger().unwrap()
    }

    pub fn phase(&self, server: u32) -> Phase {
        self.ledger().listings[&ServerId(server)].phase
    }

    pub fn own_all_regions(&mut self, machine: usize) {
        let owned = |region| Owned { region, ..Owned::default() };
        self.process(machine).health.owned = town().land.regions().map(owned).collect();
    }

    /// Stops every process, leaves all ledgers as the release before folders had ids would have, and starts them again.
    /// Each folder keeps a backup of its ledger, in `membership.old`.
    pub fn upgrade_from_format_1(&mut self) {
        let in_format_1 = |text: &str, ledger_at: &str| {
            let mut body: Value = document::decode("", text).unwrap();
            let ledger = body.pointer_mut(ledger_at).unwrap().as_object_mut().unwrap();
            ledger.retain(|key, _| !["history", "tenures", "forgotten"].contains(&key.as_str()));
            json!({"format": 1, "body": body}).to_string()
        };
        let mut entries = self.back_directory_up();
        entries.entry(LEDGER.to_owned()).and_modify(|it| it.value = in_format_1(&it.value, ""));
        self.restore_directory(entries);
        let machines = Vec::from_iter(std::mem::take(&mut self.processes).into_keys());
        for &machine in &machines {
            let text =
                in_format_1(&fs::read_to_string(self.cache_file(machine)).unwrap(), "/ledger");
            fs::write(self.cache_file(machine).with_extension("old"), &text).unwrap();
            fs::write(self.cache_file(machine), text).unwrap();
        }
        machines.into_iter().for_each(|machine| self.start(machine));
        self.run(5);
    }

    /// Lets time pass. In each step the processes take their turns in another order.
    pub fn run(&mut self, seconds: u64) {
        for _ in 0..2 * seconds {
            self.now = self.now + STEP;
            let awake = self.processes.iter().filter(|(_, process)| !process.is_paused);
            let mut machines = Vec::from_iter(awake.map(|(&machine, _)| machine));
            machines.shuffle(&mut self.rng);
            for machine in machines {
                let process = self.processes.get_mut(&machine).unwrap();
                if process.has_halted && process.member.halted().is_none() {
                    let server = process.server;
                    self.start_as(machine, server);
                    continue;
                }
                match process.take_turn(self.now, &*self.store, &mut self.rng) {
                    Ok(permit) => self.permits.extend(permit.map(|permit| (machine, permit))),
                    Err(Error::Halted(_)) => (process.map, process.has_halted) = (None, true),
                    Err(refusal) => {
                        self.processes.remove(&machine);
                        self.exits.insert(machine, refusal);
                    }
                }
            }
        }
    }

    fn live_reports(&mut self) -> Result<Vec<Report>, Error> {
        let before = self.directory.read_reports()?;
        self.run(1);
        let is_new = |(_, revision): &(Report, _)| before.iter().all(|(_, old)| old != revision);
        let live = self.directory.read_reports()?.into_iter().filter(is_new);
        Ok(live.map(|(report, _)| report).collect())
    }

    /// What `meridian status` would show, which takes a second.
    pub fn status(&mut self) -> Result<Status, Error> {
        let live = self.live_reports()?;
        Ok(Status::new(&self.directory.ledger()?, live, None))
    }

    /// Does as `meridian restore-directory` does, and gives the servers time to follow.
    pub fn restore(&mut self, if_missing: IfMissing) -> Result<Ledger, Error> {
        let live = self.live_reports()?;
        self.directory.ask_for_ledger(&live)?;
        self.run(1);
        let ledger = self.directory.take_offer(&live, if_missing, self.rng.random())?;
        self.run(3);
        ledger.ok_or(Error::NothingToRestore)
    }

    /// The same, but first empties a directory that has a ledger, if the status says to.
    pub fn restore_as_told(&mut self, if_missing: IfMissing) -> Result<Ledger, Error> {
        let asks = |problem: &String| problem.contains("run `meridian restore-directory`");
        if self.status().is_ok_and(|status| status.problems.iter().any(asks)) {
            self.restore_directory(BTreeMap::new());
            self.run(5);
        }
        self.restore(if_missing)
    }

    /// Has the machine's server offer its copy of [`REGION`], and returns the order that accepts that.
    pub fn offer(&mut self, machine: usize, missing: &[u32]) -> Option<Order> {
        let process = self.processes.get_mut(&machine)?;
        let (id, map) = process.map.clone()?;
        let stopped = Stopped {
            region: REGION,
            last_entry: 5,
            missing: missing.iter().copied().map(ServerId).collect(),
            unheard: Default::default(),
            risk: Risk::MajorityAbsent,
            last_recovery: map.history.last_recovery_of(REGION),
            lineage: 0,
            could_restart_with: None,
        };
        process.health.stopped = vec![stopped.clone()];
        let Status { servers, .. } = self.status().ok()?;
        let server = servers.into_iter().find(|server| server.id == id)?;
        let (incarnation, uptime_ms) = (server.incarnation?, server.uptime_ms);
        Some(Order::Recover(vec![Recovery::new(incarnation, uptime_ms, &stopped)]))
    }

    /// Ends every process, puts this into the directory, and starts these servers.
    pub fn start_over(&mut self, backup: BTreeMap<String, Entry>, servers: &[usize]) {
        self.processes.clear();
        self.restore_directory(backup);
        servers.iter().for_each(|&server| self.start(server));
        self.run(5);
    }

    pub fn force_recovery(&mut self, machine: usize, missing: &[u32]) {
        let (order, before) = (self.offer(machine, missing).unwrap(), self.permits.len());
        self.directory.give(&order).unwrap();
        self.run(2);
        assert_eq!(self.permits.len(), before + 1);
    }
}

impl Process {
    /// One round of each of its threads.
    fn take_turn(
        &mut self,
        now: Moment,
        store: &dyn Store,
        rng: &mut SmallRng,
    ) -> Result<Option<Permit>, Error> {
        let uptime = Moment(0) + (now - self.started);
        let mut threads = [Thread::Report, Thread::Watch, Thread::Coordinate, Thread::Serve];
        threads.shuffle(rng);
        self.member.raise_generation();
        let mut permit = None;
        for thread in threads {
            match thread {
                Thread::Report => self.member.report(uptime, &mut self.reporter),
                Thread::Watch if store.wait(LEDGER, self.ledger_seen).unwrap_or(false) => {
                    match self.member.level() {
                        Ok(found) => self.ledger_seen = found.map_or(Revision::ABSENT, |it| it.1),
                        Err(error) => _ = self.member.refuse_if_fatal(error),
                    }
                }
                Thread::Watch => {}
                Thread::Coordinate => _ = self.candidate.take_turn(uptime),
                Thread::Serve => {
                    self.serve(uptime)?;
                    permit = self.member.claim_recoveries(uptime, rng.random());
                }
            }
        }
        Ok(permit)
    }

    fn serve(&mut self, uptime: Moment) -> Result<(), Error> {
        if !self.has_halted {
            self.map = self.member.next_map(Duration::ZERO)?.or(self.map.take());
        }
        if self.map.is_some() && !self.is_starting {
            self.member.set_health(uptime, self.health.clone());
        }
        Ok(())
    }
}

#[derive(Clone, Copy)]
enum Thread {
    Report,
    Watch,
    Coordinate,
    Serve,
}

/// Every new ledger is synced to every folder, which is quicker in memory.
pub fn temporary_folder() -> TempDir {
    TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).unwrap()
}

/// Plays `story` on three servers, with their threads in many different orders.
pub fn in_any_order(story: impl Fn(&mut Cluster)) {
    seeds(20).for_each(|seed| story(&mut Cluster::found(seed, 3)));
}
