use std::sync::Arc;

use meridian_world::ServerId;
use tempfile::TempDir;

use super::*;
use crate::{
    Order, Report,
    coordinator::tests::{profile, town},
    document::Format,
    folder,
    store::Embedded,
};

const OLDER: Format = Format(FORMAT.0 - 1);

/// Five servers of an older release, and their directory.
struct OldCluster {
    _folder: TempDir,
    directory: Directory,
    ledger: Ledger,
    now: Moment,
}

impl OldCluster {
    fn new() -> Self {
        let _folder = TempDir::new().unwrap();
        let directory = Directory { store: Arc::new(Embedded::open(_folder.path()).unwrap()) };
        let founders = Vec::from_iter((0..5).map(|server| Report::new(profile(server), 0)));
        let cluster = Self {
            _folder,
            directory,
            ledger: Ledger::found(7, town(), &founders),
            now: Moment(0),
        };
        cluster.put(LEDGER.to_owned(), Some(document::encode_in(OLDER, &cluster.ledger)));
        cluster
    }

    fn put(&self, key: String, value: Option<String>) {
        let commit = Commit { guards: Vec::new(), key, value, is_durable: false };
        self.directory.store.commit(commit).unwrap();
    }

    fn upgrade(&self, server: u32) -> Upgrade {
        let (data, id) = (TempDir::new().unwrap(), ServerId(server));
        let cache = Cache { id, ledger: self.ledger.clone() };
        folder::save_in(OLDER, &data.path().join("membership.json"), &cache).unwrap();
        let name = &self.ledger.listings[&id].profile.name;
        Upgrade::new(self.directory.clone(), data.path(), name, false).unwrap()
    }

    /// What the last of `upgraded` waits for after ten seconds.
    fn run(&mut self, upgraded: &mut [Upgrade], does_older_run: bool) -> Option<Wait> {
        let mut wait = None;
        for _ in 0..10 {
            self.now = self.now + Duration::from_secs(1);
            if does_older_run {
                self.put(format!("{REPORTS}older"), Some(document::encode_in(OLDER, &())));
            }
            upgraded.iter_mut().for_each(|server| wait = server.step(self.now).unwrap());
        }
        wait
    }
}

#[test]
fn the_ledger_is_converted_only_once_the_last_older_server_has_stopped() {
    let mut cluster = OldCluster::new();
    let mut upgraded = [0, 1, 2, 3].map(|server| cluster.upgrade(server));
    upgraded[3].is_forced = true;
    assert_eq!(cluster.run(&mut upgraded, true), Some(Wait::ForOlderServers));
    let order = cluster.directory.give(&Order::Drain(vec!["0".to_owned()]));
    assert!(matches!(order, Err(Error::NotUpgraded)));
    assert!(cluster.directory.is_ledger_older().unwrap());
    assert_eq!(cluster.run(&mut upgraded[..3], false), None);
    assert!(!cluster.directory.is_ledger_older().unwrap());
    assert_eq!(cluster.upgrade(4).step(Moment(0)).unwrap(), None);
}

#[test]
fn a_minority_waits_unless_forced_and_earlier_trials_do_not_count() {
    let mut cluster = OldCluster::new();
    for server in 0..5 {
        assert_eq!(cluster.run(&mut [cluster.upgrade(server)], false), Some(Wait::ForMajority(2)));
    }
    assert_eq!(cluster.run(&mut [Upgrade { is_forced: true, ..cluster.upgrade(0) }], false), None);
}

#[test]
fn servers_that_have_been_drained_are_not_waited_for() {
    let mut cluster = OldCluster::new();
    for id in [2, 3, 4].map(ServerId) {
        cluster.ledger.listings.get_mut(&id).unwrap().phase = Phase::Draining;
        cluster.ledger.empty.insert(id);
    }
    cluster.put(LEDGER.to_owned(), Some(document::encode_in(OLDER, &cluster.ledger)));
    let mut upgraded = [0, 1].map(|server| cluster.upgrade(server));
    assert_eq!(cluster.run(&mut upgraded[..1], false), Some(Wait::ForMajority(1)));
    assert_eq!(cluster.run(&mut upgraded, false), None);
}

#[test]
fn with_an_empty_directory_the_folders_own_ledger_says_what_a_majority_is() {
    let mut cluster = OldCluster::new();
    cluster.put(LEDGER.to_owned(), None);
    let mut upgraded = [0, 1, 2].map(|server| cluster.upgrade(server));
    assert_eq!(cluster.run(&mut upgraded[..2], false), Some(Wait::ForMajority(1)));
    assert_eq!(cluster.run(&mut upgraded, false), None);
    assert!(cluster.directory.read_ledger().unwrap().is_none());
}

#[test]
fn no_world_is_created_on_servers_of_an_older_release() {
    let (cluster, founder) = (OldCluster::new(), Report::new(profile(0), 0));
    cluster.put(LEDGER.to_owned(), None);
    let outcome = thread::scope(|scope| {
        let creation =
            scope.spawn(|| cluster.directory.create(&town(), 1, Duration::from_secs(60)));
        while !creation.is_finished() {
            let report = document::encode_in(OLDER, &founder);
            cluster.put(format!("{REPORTS}{}", founder.name()), Some(report));
            thread::sleep(PAUSE);
        }
        creation.join().unwrap()
    });
    assert!(matches!(outcome, Err(Error::NotUpgraded)));
    assert!(matches!(cluster.directory.ledger(), Err(Error::NoWorld)));
}

#[test]
fn only_servers_that_stopped_in_order_and_run_this_release_are_taken_for_gone_within_two_seconds() {
    for (is_leaving, upgraded, goes_on, is_accepted) in [
        (true, 5, false, true),
        (false, 5, false, false),
        (true, 4, false, false),
        (true, 5, true, false),
    ] {
        let cluster = OldCluster::new();
        let report = |server| {
            let report = Report { is_leaving, ..Report::new(profile(server), 0) };
            cluster.put(
                format!("{REPORTS}{}", report.name()),
                Some(document::encode_in(OLDER, &report)),
            );
        };
        (0..5).for_each(report);
        let mut upgraded = Vec::from_iter((0..upgraded).map(|it| cluster.upgrade(it)));
        for quarter in 0..8 {
            (goes_on && quarter == 4).then(|| report(0));
            upgraded.iter_mut().for_each(|it| drop(it.step(Moment(0) + PAUSE * quarter).unwrap()));
        }
        assert_eq!(
            !cluster.directory.is_ledger_older().unwrap(),
            is_accepted,
            "{is_leaving} {goes_on}"
        );
    }
}
