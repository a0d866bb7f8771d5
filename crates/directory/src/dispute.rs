//! Two histories that contradict each other, and that both have something to lose.
//!
//! A dispute is written into the directory's ledger, and every server that finds it there halts.
//! No server saves it, so it ends when the operator empties the directory, and starts one side.

use std::collections::BTreeSet;

use meridian_placement::History;
use meridian_world::RegionId;
use serde::{Deserialize, Serialize};

const WHAT_TO_DO: &str = "\
Nothing has been deleted, but only one side's changes can stay in the world. To choose: stop every \
server, move aside the data folders of the side that you give up (also of any that are off now), \
empty the directory, and start the side that you keep. Then start the others with empty folders. \
`meridian salvage --all` reads a folder that you have moved aside";
/// So many regions are named in a description.
const MAX_NAMED_REGIONS: usize = 16;

/// The two sides.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Dispute([Side; 2]);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Side {
    history: History,
    /// The name and address of each server that has said that it is on this side. Both may have a name.
    servers: BTreeSet<(String, String)>,
}

impl Dispute {
    pub fn between(histories: [History; 2]) -> Self {
        Self(histories.map(|history| Side { history, servers: BTreeSet::new() }))
    }

    /// Puts a server that goes by `history` on its side, unless it could go on with both or neither.
    pub fn sign(&mut self, history: &History, name: &str, address: &str) {
        let sides = self.0.iter_mut().filter(|side| !side.history.contradicts(history));
        if let [side] = &mut Vec::from_iter(sides)[..] {
            side.servers.insert((name.to_owned(), address.to_owned()));
        }
    }

    /// What has happened, and what to do, for an operator.
    pub fn explain(&self) -> String {
        let [one, other] = &self.0;
        format!(
            "all servers have halted, since two groups of them have each gone on without the \
             other.\n  One side {}.\n  The other side {}.\n  {WHAT_TO_DO}",
            one.describe(&other.history),
            other.describe(&one.history)
        )
    }
}

impl Side {
    fn describe(&self, rival: &History) -> String {
        let recoveries = self.history.recoveries_unknown_to(rival).iter();
        let mut deeds = Vec::from_iter(recoveries.map(|it| {
            let regions = list(it.regions.iter().copied());
            format!("had recovery of regions {regions} forced on the server with id {}", it.server)
        }));
        if let newcomers @ 1.. = self.history.admissions_unknown_to(rival).len() {
            deeds.push(format!("took in {newcomers} new servers"));
        }
        let revived = || self.history.regions_revived_against(rival);
        if revived().next().is_some() {
            deeds.push(format!("took changes on older copies of regions {}", list(revived())));
        }
        let servers = self.servers.iter().map(|(name, address)| format!("{name} at {address}"));
        let servers = match Vec::from_iter(servers).join(", ") {
            none if none.is_empty() => "None of its servers has reported here".to_owned(),
            some => format!("It includes {some}"),
        };
        format!("{}. {servers}", deeds.join(", and "))
    }
}

fn list(regions: impl Iterator<Item = RegionId>) -> String {
    let regions = Vec::from_iter(regions.map(|region| region.0));
    match regions.split_at(regions.len().min(MAX_NAMED_REGIONS)) {
        (all, []) => format!("{all:?}"),
        (first, more) => format!("{first:?} and {} more", more.len()),
    }
}
