//! The largest cluster against etcd's default limits, by the sizes of what it really writes.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meridian_placement::Servers;
use meridian_world::{Moment, ObjectId, RegionId, ServerId, World};
use parking_lot::Mutex;

use crate::{
    Affected, Directory, Error, Ids, KeptCopy, Ledger, Order, Owned, Profile, Recovery, Report,
    Risk, Stopped,
    election::Candidate,
    max_listed_ids,
    reporter::{Claim, Reporter},
    store::{Commit, Embedded, Entry, MAX_ANSWER_BYTES, Revision, Store},
};

const MAX_REQUEST_BYTES: usize = 3 << 19;
const QUOTA_BYTES: usize = 2 << 30;
const SERVERS: usize = 1_000;
const RECOVERED: usize = 1_000;

/// Keeps the size of each revision until it is compacted, as etcd keeps the revision.
struct Measured {
    store: Embedded,
    revisions: Mutex<Vec<(Revision, usize)>>,
    /// The largest value under each kind of key, and the largest answer.
    largest: Mutex<BTreeMap<String, usize>>,
}

impl Measured {
    fn note(&self, kind: &str, size_bytes: usize) {
        let mut all = self.largest.lock();
        let largest = all.entry(kind.to_owned()).or_default();
        *largest = size_bytes.max(*largest);
    }

    fn held_bytes(&self) -> usize {
        self.revisions.lock().iter().map(|(_, size_bytes)| size_bytes).sum()
    }
}

impl Store for Measured {
    fn read(&self, prefix: &str) -> Result<Vec<Entry>, Error> {
        let entries = self.store.read(prefix)?;
        self.note("answer", entries.iter().map(|it| it.key.len() + it.value.len()).sum());
        Ok(entries)
    }

    fn commit(&self, commit: Commit) -> Result<Option<Revision>, Error> {
        let size_bytes = commit.key.len() + commit.value.as_ref().map_or(0, String::len);
        self.note(commit.key.split('/').next().unwrap(), size_bytes);
        let written = self.store.commit(Commit { is_durable: false, ..commit })?;
        self.revisions.lock().extend(written.map(|revision| (revision, size_bytes)));
        Ok(written)
    }

    fn wait(&self, key: &str, seen: Revision) -> Result<bool, Error> {
        self.store.wait(key, seen)
    }

    fn compact(&self, before: Revision) -> Result<(), Error> {
        self.revisions.lock().retain(|(revision, _)| revision.0 >= before.0);
        Ok(())
    }
}

/// With names as long as a cloud's, and random numbers of full length.
fn report(server: usize) -> Report {
    let host = format!("ip-10-100-{server:03}-100.eu-central-1.compute.internal");
    let profile = Profile {
        name: format!("{host}:6400"),
        peer_address: format!("{host}:6400"),
        client_url: format!("wss://{host}:7400"),
        admin_url: format!("http://{host}:8400"),
        domain: format!("eu-central-1-rack-{}", server % 50),
        kernel: None,
    };
    let random = u64::MAX - server as u64;
    Report { folder: random, ..Report::new(profile, random) }
}

fn largest_cluster() -> (Ledger, Vec<Report>) {
    let world = "name = 'reach'\nregions = [128, 128]\nregion_side_m = 100\nthreshold = 0.02";
    let mut reports = Vec::from_iter((0..SERVERS).map(report));
    let ledger = Ledger::found(u64::MAX, World::from_toml(world).unwrap(), &reports);
    for (region, voters) in (0..).map(RegionId).zip(ledger.map().placement) {
        let report = &mut reports[voters[0].0 as usize];
        (report.belongs_to, report.health.is_ready) = (Some((ledger.cluster, voters[0])), true);
        let (load, epoch) = (Some(10_000), Some(1 << 42));
        report.health.owned.push(Owned { region, load, voters, epoch, ..Owned::default() });
    }
    (ledger, reports)
}

/// A region waits for every server if one of its copies is empty, and here half are silent.
fn stop_a_region(report: &mut Report) -> Recovery {
    let silent = Servers::from_iter((SERVERS as u32 / 2..SERVERS as u32).map(ServerId));
    let stopped = Stopped {
        region: report.health.owned[0].region,
        last_entry: 1 << 32,
        missing: silent.clone(),
        unheard: silent,
        risk: Risk::MajorityAbsent,
        last_recovery: 0,
        lineage: 0,
        could_restart_with: None,
    };
    report.health.stopped.push(stopped.clone());
    Recovery::new(report.incarnation, 1 << 32, &stopped)
}

/// Every home has more affected ids of each kind than it may list.
fn add_aftermath(Report { health, .. }: &mut Report) {
    let listed = max_listed_ids(SERVERS).div_ceil(health.owned.len());
    let ids = || Ids { count: 100_000, first: vec![ObjectId(u64::MAX); listed] };
    let affected =
        |it: &Owned| Affected { home: it.region, gone: ids(), restored: ids(), superseded: ids() };
    health.affected = health.owned.iter().map(affected).collect();
    let copy = |it: Stopped| KeptCopy { region: it.region, lineage: 1 << 42, last_entry: 1 << 32 };
    health.kept = health.stopped.drain(..).map(copy).flat_map(|copy| [copy; 2]).collect();
}

#[test]
fn a_thousand_servers_and_a_recovery_of_a_thousand_regions_fit_into_etcd_and_level_off() {
    let folder = tempfile::tempdir().unwrap();
    let (store, (revisions, largest)) =
        (Embedded::open(folder.path()).unwrap(), Default::default());
    let store = Arc::new(Measured { store, revisions, largest });
    let (directory, (ledger, mut reports)) =
        (Directory { store: store.clone() }, largest_cluster());
    directory.write_ledger(&ledger, Revision::ABSENT, None).unwrap();
    let mut reporters = Vec::from_iter(reports.iter().map(|_| Reporter::new(directory.clone())));
    let candidate =
        |report: &Report| Candidate::new(directory.clone(), report.profile.name.clone());
    let mut candidates = Vec::from_iter(reports[..30].iter().map(candidate));

    let mut held_bytes = Vec::new();
    for second in 0..180 {
        let now = Moment(0) + Duration::from_secs(second);
        if second == 5 {
            let orders = reports[..RECOVERED].iter_mut().map(stop_a_region).collect();
            directory.give(&Order::Recover(orders)).unwrap();
        } else if second == 15 {
            let carry_out = |ledger: &mut Ledger| {
                for (server, order) in (0..).map(ServerId).zip(ledger.recoveries.clone()) {
                    ledger.record_recovery(&[order], server, u64::MAX);
                }
                Ok(())
            };
            directory.edit(carry_out).unwrap();
            reports.iter_mut().for_each(add_aftermath);
        }
        for (reporter, report) in reporters.iter_mut().zip(&reports) {
            if !reporter.renew(now, report).unwrap() {
                reporter.take_name(now, report, Claim::Listed).unwrap();
            }
        }
        if second % 10 == 0 {
            // As in a rolling restart, no coordinator lasts.
            candidates.iter_mut().for_each(|candidate| candidate.take_turn(now).unwrap());
            candidates.remove(0).resign().unwrap();
        }
        held_bytes.push(store.held_bytes());
    }
    let shown = directory.last_reports().unwrap();
    assert!(shown.iter().map(|it| &it.health).eq(reports.iter().map(|it| &it.health)));
    let kept = shown.iter().flat_map(|it| &it.health.kept).map(|copy| (ServerId(999), *copy));
    directory.give(&Order::DropCopies(kept.collect())).unwrap();

    let peak = |seconds: std::ops::Range<usize>| *held_bytes[seconds].iter().max().unwrap();
    let (largest, written_in) =
        (store.largest.lock(), |at: usize| held_bytes[at] - held_bytes[at - 1]);
    // At worst each region has another survivor, and each of those writes the ledger at the peak.
    let worst_bytes = peak(0..180) + RECOVERED * largest["ledger"];
    println!("measured {largest:?}, level {}, worst {worst_bytes}", peak(150..180));
    assert!(written_in(179) < written_in(4) * 101 / 100, "the recovery has enlarged the reports");
    assert!(peak(150..180) < peak(120..150) * 101 / 100, "the store's use doesn't level off");
    assert!(
        largest.iter().all(|(kind, bytes)| kind == "answer" || *bytes < MAX_REQUEST_BYTES * 3 / 4)
    );
    // Base64 and etcd's half-empty pages both need some slack.
    assert!(largest["answer"] < MAX_ANSWER_BYTES as usize / 2);
    assert!(worst_bytes < QUOTA_BYTES * 2 / 3);
}
