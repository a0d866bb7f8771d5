//! Two groups of servers that have each gone on without the other, and both have something to lose.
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

/// How the two groups were found out.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Dispute {
    /// Their histories contradict each other.
    Histories(Box<[Side; 2]>),
    /// The servers with these names hold copies of a region whose log has forked.
    Copies { region: RegionId, servers: [String; 2] },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Side {
    history: History,
    /// The name and address of each server that has said that it is on this side. Both may have a name.
    servers: BTreeSet<(String, String)>,
}

impl Dispute {
    pub fn between(histories: [History; 2]) -> Self {
        Self::Histories(histories.map(|history| Side { history, servers: BTreeSet::new() }).into())
    }

    /// Puts a server that goes by `history` on its side, unless it could go on with both or neither.
    pub fn sign(&mut self, history: &History, name: &str, address: &str) {
        let Self::Histories(sides) = self else { return };
        let sides = sides.iter_mut().filter(|side| !side.history.contradicts(history));
        if let [side] = &mut Vec::from_iter(sides)[..] {
            side.servers.insert((name.to_owned(), address.to_owned()));
        }
    }

    /// What has happened, and what to do, for an operator.
    pub fn explain(&self) -> String {
        let sides = match self {
            Self::Histories(sides) => {
                let [one, other] = &**sides;
                let (ours, theirs) = (one.describe(&other.history), other.describe(&one.history));
                format!("One side {ours}.\n  The other side {theirs}")
            }
            Self::Copies { region, servers: [one, other] } => format!(
                "{one} and {other} are on different sides: each has a copy of region {} with a past \
                 that the other's lacks.\n  One side has run from backups of its data folders, \
                 as after a restore or a test of one, and the other has gone on from the originals",
                region.0
            ),
        };
        format!(
            "all servers have halted, since two groups of them have each gone on without the \
             other.\n  {sides}.\n  {WHAT_TO_DO}"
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
