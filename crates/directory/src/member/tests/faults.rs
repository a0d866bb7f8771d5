//! Random faults of the directory, of machines and of operators. `SEEDS=10000` plays more of them.

use std::{collections::BTreeSet, fs};

use rand::{RngExt, seq::IndexedRandom};

use super::{
    cluster::{Cluster, Process, REGION},
    store::seeds_of_play,
};
use crate::{Error, IfMissing};

/// Machine `n` runs server `n % NAMES`, so there are two machines for each name.
const NAMES: usize = 5;

fn play(seed: u64) {
    let mut cluster = Cluster::found(seed, 1 + seed as usize % 3);
    let (mut backups, mut folders, mut orders) = (vec![Default::default()], Vec::new(), Vec::new());
    for _ in 0..40 {
        let machine = cluster.rng.random_range(0..2 * NAMES);
        match cluster.rng.random_range(0..18) {
            0..4 => cluster.start_as(machine, machine % NAMES),
            4 => cluster.kill(&[machine]),
            5 | 6 => {
                cluster.processes.get_mut(&machine).into_iter().for_each(|it| it.is_paused ^= true)
            }
            7 => {
                let is_down = cluster.rng.random_bool(0.3);
                cluster.set_directory_down(is_down);
            }
            8 => backups.push(cluster.back_directory_up()),
            9 => {
                let backup = backups.choose(&mut cluster.rng).unwrap().clone();
                cluster.restore_directory(backup);
            }
            10 => folders.extend(fs::read(cluster.cache_file(machine)).map(|it| (machine, it))),
            11 => {
                // An old folder, on either machine of its name.
                let Some((was_on, file)) = folders.choose(&mut cluster.rng) else { continue };
                let machine = was_on % NAMES + machine / NAMES * NAMES;
                fs::create_dir_all(cluster.data(machine)).unwrap();
                fs::write(cluster.cache_file(machine), file).unwrap();
                cluster.start_as(machine, machine % NAMES);
            }
            12 => {
                cluster.processes.clear();
                cluster.start_as(machine, machine % NAMES);
            }
            13 => orders
                .choose(&mut cluster.rng)
                .into_iter()
                .for_each(|it| drop(cluster.directory.give(it))),
            14 | 15 => _ = cluster.restore_as_told(IfMissing::Proceed),
            _ => {
                let Some(order) = cluster.offer(machine, &[]) else { continue };
                _ = cluster.directory.give(&order);
                orders.push(order);
            }
        }
        let seconds = *[0, 1, 2, 5, 12].choose(&mut cluster.rng).unwrap();
        cluster.run(seconds);
        assert!(
            cluster.permits.len() <= orders.len(),
            "seed {seed}: an order was carried out twice"
        );
    }
    cluster.set_directory_down(false);
    cluster.processes.values_mut().for_each(|process| process.is_paused = false);
    cluster.run(5);
    // The operator does as the command says, and keeps the last group.
    if let Err(Error::SeveralClusters(groups)) = cluster.restore_as_told(IfMissing::Proceed) {
        let identity = |it: &Process| it.member.state.lock().report.seen.identity;
        let last = cluster.processes.values().map(identity).max();
        cluster.processes.retain(|_, it| Some(identity(it)) == last);
        cluster.run(5);
        let outcome = cluster.restore(IfMissing::Proceed);
        assert!(matches!(outcome, Ok(_) | Err(Error::NotEmpty(_))), "seed {seed}: {groups:?}");
    }
    // Newcomers may have to wait for the dead to be declared lost.
    cluster.run(45);
    check_the_end(seed, &mut cluster);
}

/// Whoever still serves has a name and an id to itself, and knows of the same recoveries as the rest.
fn check_the_end(seed: u64, cluster: &mut Cluster) {
    let Ok(ledger) = cluster.directory.ledger() else { return };
    let (mut names, mut ids) = (BTreeSet::new(), BTreeSet::new());
    for process in cluster.processes.values() {
        let Some((id, map)) = &process.map else { continue };
        assert!(names.insert(process.server) && ids.insert(*id), "seed {seed}: two run as {id}");
        assert_eq!(map.history, ledger.history, "seed {seed}");
    }
    let numbers = ledger.history.recoveries().filter(|(region, _)| *region == REGION);
    assert!(numbers.is_sorted_by(|a, b| a.1 < b.1), "seed {seed}");
    cluster.run(20);
    assert_eq!(cluster.ledger().tenures, ledger.tenures, "seed {seed}: names keep changing hands");
}

#[test]
fn whatever_comes_back_old_each_name_and_id_ends_with_one_process() {
    seeds_of_play().for_each(play);
}
