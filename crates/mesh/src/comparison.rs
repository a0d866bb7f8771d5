//! How a server's condition compares with what its peers last said of theirs.

use meridian_world::Cause;

use crate::{Load, Presence, Supply};

/// A peer with a higher load has too little room to take work from a server that only lags.
const FULLY_SEATED: Load = Load(66);
/// Few servers rest while there are at least so many at work for each.
const WORKING_FOR_EACH_RESTING: usize = 10;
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
    /// What it gets of its machine's CPU.
    pub supply: Supply,
    /// What a high load is from, unless it is from work.
    pub waiting: Option<Waiting>,
    /// Whether it has views of a crowd, which would go to the rest of the team.
    pub is_in_a_team: bool,
}

/// How many of a server's peers are in each condition.
#[derive(Default)]
pub(crate) struct Comparison {
    working: usize,
    resting: usize,
    /// Those that are behind, or would be with more to do, since they too are kept from their CPUs.
    behind: usize,
    overloaded: usize,
    /// Those that keep up, and have more of what this server waits for. One that keeps up because
    /// it has little to do may be just as short.
    faster: usize,
    /// Those that stand for the ones that would get this server's work.
    heirs: usize,
    /// Those of them that have room, on machines that withhold far less of their CPU.
    at_ease: usize,
    /// Whether one of those uses more CPU than this server gets.
    is_ease_proven: bool,
}

impl Comparison {
    pub fn new<'a>(own: Condition, peers: impl Iterator<Item = &'a Presence>) -> Self {
        let Condition { load: own, supply, waiting, is_in_a_team } = own;
        let (mut counts, is_overloaded) = (Self::default(), own >= Load::OVERLOADED);
        for peer in peers {
            let is_heir = is_overloaded || !is_in_a_team || !peer.parts.is_empty();
            counts.heirs += usize::from(is_heir);
            let Some(load) = peer.working_load() else {
                counts.resting += 1;
                continue;
            };
            let cpu = if let Some(Waiting::Cpu(own)) = waiting { Some(own) } else { None };
            let has_more = cpu.is_none_or(|own| peer.cpu.millicores > own.millicores);
            counts.working += 1;
            let has_room = load < if is_overloaded { Load::FULL } else { FULLY_SEATED };
            let is_at_ease = is_heir && has_room && peer.cpu.is_quicker_than(supply);
            counts.at_ease += usize::from(is_at_ease);
            counts.is_ease_proven |= is_at_ease && peer.cpu.millicores > supply.millicores;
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

    /// The load from which a server lags. It bears more if its peers all use less CPU than it gets, since they may have
    /// none to spare. So it does while many rest, whose work may be what has filled it.
    pub fn bearable_load(&self) -> Load {
        let do_few_rest = self.resting * WORKING_FOR_EACH_RESTING <= self.working;
        if self.is_ease_proven && do_few_rest { Load::FULL } else { Load::BEHIND }
    }

    /// A bare majority is not enough: when all lose a little, those with the least work still keep up.
    pub fn are_mostly_at_ease(&self) -> bool {
        3 * self.at_ease > 2 * self.heirs
    }

    pub fn are_mostly_overloaded(&self) -> bool {
        2 * self.overloaded > self.working
    }
}
