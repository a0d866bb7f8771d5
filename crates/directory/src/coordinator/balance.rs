//! Following the load, reluctantly: each move costs a region's viewers a change of server.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Moment, ServerId};

use crate::{Ledger, Owned};

/// What any region weighs, so that a quiet world is spread evenly too.
const IDLE_LOAD: f64 = 1000.0;
/// How much of each measurement enters the average. At two a second it remembers about 10 s.
const SMOOTHING: f64 = 0.05;
/// The busiest server must be this far above the mean…
const TOLERANCE: f64 = 1.25;
/// …and above this, which is about a core's work…
const LIGHT_LOAD: f64 = 150_000.0;
/// …and above this for each of its seats, which is half as much again as they are planned for…
const LOAD_A_SEAT: f64 = 80.0;
/// …for this long…
const PATIENCE: Duration = Duration::from_secs(30);
/// …and a new plan must bring the highest load down to this part of it.
const WORTHWHILE: f64 = 0.9;

#[derive(Default)]
pub(super) struct Balance {
    /// Each region's average load.
    averages: Vec<Option<f64>>,
    uneven_since: Option<Moment>,
}

impl Balance {
    pub fn measure<'a>(&mut self, ledger: &Ledger, owned: impl Iterator<Item = &'a Owned>) {
        self.averages.resize(ledger.plan().len(), None);
        for &Owned { region, load, .. } in owned {
            if let Some((average, load)) = self.averages.get_mut(region.index()).zip(load) {
                let average = average.get_or_insert(load as f64);
                *average += SMOOTHING * (load as f64 - *average);
            }
        }
    }

    /// Each region's load. One that nobody has measured is taken to be typical.
    pub fn loads(&self) -> Vec<u64> {
        let known = || self.averages.iter().flatten();
        let typical = known().sum::<f64>() / known().count().max(1) as f64;
        self.averages.iter().map(|load| (load.unwrap_or(typical) + IDLE_LOAD) as u64).collect()
    }

    /// Relieves the busy servers, if there have been some for long while nothing else was going on.
    ///
    /// None is given a region that it has no room for. Each has so many `seats`.
    pub fn review(
        &mut self,
        now: Moment,
        ledger: &mut Ledger,
        is_calm: bool,
        seats: impl Fn(ServerId) -> u32,
    ) {
        let loads = self.loads();
        let mean = loads.iter().sum::<u64>() as f64 / ledger.available().count() as f64;
        let most = |server| LIGHT_LOAD.max(LOAD_A_SEAT * f64::from(seats(server)));
        let mut all = loads_by_owner(ledger, &loads);
        let mut busy = all.clone();
        busy.retain(|server, load| *load > most(*server).max(TOLERANCE * mean));
        if !is_calm || busy.is_empty() {
            self.uneven_since = None;
        } else if now - *self.uneven_since.get_or_insert(now) >= PATIENCE {
            self.uneven_since = None;
            let mut eased = ledger.clone();
            eased.relieve(&loads, |region, from, to| {
                let taken = all.entry(to).or_default();
                let then = *taken + loads[region] as f64;
                let moves = busy.contains_key(&from) && (from == to || then <= most(to));
                *taken = if moves && from != to { then } else { *taken };
                moves
            });
            if highest(&loads_by_owner(&eased, &loads)) <= WORTHWHILE * highest(&busy) {
                *ledger = eased;
            }
        }
    }
}

fn loads_by_owner(ledger: &Ledger, loads: &[u64]) -> BTreeMap<ServerId, f64> {
    let mut by_owner = BTreeMap::new();
    let owners = ledger.plan().iter().filter_map(|servers| servers.first());
    for (&owner, &load) in owners.zip(loads) {
        *by_owner.entry(owner).or_default() += load as f64;
    }
    by_owner
}

fn highest(loads: &BTreeMap<ServerId, f64>) -> f64 {
    loads.values().copied().fold(0.0, f64::max)
}
