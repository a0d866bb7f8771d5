//! Whose the missed deadlines were. That tells one bad machine from trouble everywhere.

use std::{cmp::Reverse, collections::BTreeMap};

use meridian_checker::Report;
use meridian_world::{Moment, ObjectId};
use serde::Serialize;

use super::Evidence;

/// One witness's missed deadlines.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct WitnessMisses {
    /// Its avatar.
    pub witness: ObjectId,
    /// The number of the machine that played it.
    pub machine: Option<usize>,
    /// How many it had.
    pub count: u64,
    /// How many of those went through a machine that lost much of its CPU in that second, or in the one before.
    pub beside_stolen_cpu: u64,
    /// All of them by the server that it was connected to at the end of their second.
    pub by_server: BTreeMap<usize, u64>,
    /// And by the server that at first owned the region of the missed change.
    pub by_owner: BTreeMap<usize, u64>,
}

impl Evidence {
    /// Each witness that had any, from the one with the most.
    pub fn misses_by_witness(&self, report: &Report) -> Vec<WitnessMisses> {
        let counts = Vec::from_iter(&report.miss_counts);
        let mut all = Vec::new();
        for counts in counts.chunk_by(|((one, ..), _), ((next, ..), _)| one == next) {
            let (&(witness, ..), _) = counts[0];
            let worker = self.connection(witness, Moment(0)).map(|(worker, _)| worker);
            let (mut count, mut by_server, mut by_owner) = (0, BTreeMap::new(), BTreeMap::new());
            let mut beside_stolen_cpu = 0;
            for &(&(_, second, region), more) in counts {
                let url =
                    worker.and_then(|it| it.server_of(witness, Moment((second + 1) * 1_000_000)));
                count += more;
                let (server, owner) =
                    (url.and_then(|url| self.number_of(url)), self.planned_owner(region));
                let span =
                    Moment(second.saturating_sub(1) * 1_000_000)..Moment((second + 1) * 1_000_000);
                let servers = Vec::from_iter(server.into_iter().chain(owner));
                if self
                    .machines_of(&servers, worker.as_slice())
                    .iter()
                    .any(|it| it.most_stolen(&span).is_some())
                {
                    beside_stolen_cpu += more;
                }
                if let Some(server) = server {
                    *by_server.entry(server).or_default() += more;
                }
                if let Some(owner) = owner {
                    *by_owner.entry(owner).or_default() += more;
                }
            }
            let machine = worker.map(|it| it.machine);
            all.push(WitnessMisses {
                witness,
                machine,
                count,
                beside_stolen_cpu,
                by_server,
                by_owner,
            });
        }
        all.sort_by_key(|it| Reverse(it.count));
        all
    }
}
