//! How a server's condition compares with what its peers last said of theirs.

use meridian_world::Cause;

use crate::{Load, Presence, Supply};

/// A peer that gets over so many times as much CPU is better off, however much it has to do.
const FAR_MORE_CPU: u16 = 4;

/// What a machine is kept waiting for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    /// It gets only so much CPU.
    Cpu(Supply),
    /// Its disk is slow, and nothing else is.
    Disk,
    /// Its round trips are long, though its host is attentive.
    Network,
}

impl Waiting {
    /// The same, for an operator.
    pub fn cause(self) -> Cause {
        match self {
            Self::Cpu(_) => Cause::Cpu,
            Self::Disk => Cause::Disk,
            Self::Network => Cause::Network,
        }
    }
}

/// How a server is doing, as it knows of itself.
#[derive(Clone, Copy, Debug)]
pub struct Condition {
    /// That of its slowest part.
    pub load: Load,
    /// That of its host alone, which fewer views would not relieve.
    pub host_load: Load,
    /// The share of its time in which its host works, or waits to go on.
    pub host_busy: Load,
    /// What it gets of its machine's CPU.
    pub supply: Supply,
    /// What a high load is from, unless it is from work.
    pub waiting: Option<Waiting>,
}

/// How many of a server's peers are in each condition.
#[derive(Default)]
pub(crate) struct Comparison {
    working: usize,
    resting: usize,
    /// Those that are behind, or would be with more to do, since they too are kept from their CPUs.
    behind: usize,
    overloaded: usize,
    /// Those that are as busy as a server is planned to be.
    seated: usize,
    /// Those that keep up, and have more of what this server waits for. One that keeps up because
    /// it has little to do may be just as short.
    faster: usize,
    /// Those that keep up, on machines that withhold far less of their CPU.
    at_ease: usize,
}

impl Comparison {
    pub fn new<'a>(own: Condition, peers: impl Iterator<Item = &'a Presence>) -> Self {
        let Condition { load: own, supply, waiting, .. } = own;
        let mut counts = Self::default();
        for peer in peers {
            let Some(load) = peer.working_load() else {
                counts.resting += 1;
                continue;
            };
            let cpu = if let Some(Waiting::Cpu(own)) = waiting { Some(own) } else { None };
            let has_more = cpu.is_none_or(|own| peer.cpu.millicores > own.millicores);
            counts.working += 1;
            counts.seated += usize::from(load >= Load::SEATED);
            counts.at_ease += usize::from(load < Load::FULL && peer.cpu.is_quicker_than(supply));
            // It may be behind only because it has just taken on a slow server's work. But if this
            // server keeps up, it uses little CPU because it needs little.
            let has_far_more = |own: Supply| peer.cpu.millicores / FAR_MORE_CPU > own.millicores;
            if own >= Load::BEHIND && cpu.is_some_and(has_far_more) {
                counts.faster += 1;
                continue;
            }
            let is_as_short = cpu.is_some_and(|own| !(has_more || peer.cpu.is_quicker_than(own)));
            let is_behind = load >= Load::BEHIND || peer.is_starved || is_as_short;
            counts.behind += usize::from(is_behind);
            counts.overloaded += usize::from(load >= Load::OVERLOADED);
            counts.faster += usize::from(!is_behind && has_more);
        }
        counts
    }

    /// Whether more are faster than are in trouble, or else none at all is in trouble.
    pub fn are_better_off(&self) -> bool {
        let in_trouble = self.behind + self.resting;
        self.faster > in_trouble || (in_trouble == 0 && self.working > 0)
    }

    /// A bare majority is not enough: when all lose a little, those with the least work still keep up.
    pub fn are_mostly_at_ease(&self) -> bool {
        3 * self.at_ease > 2 * (self.working + self.resting)
    }

    /// Whether most could take on much more.
    pub fn have_room(&self) -> bool {
        2 * self.seated <= self.working
    }

    pub fn are_mostly_overloaded(&self) -> bool {
        2 * self.overloaded > self.working
    }
}
