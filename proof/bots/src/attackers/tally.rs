//! What became of each attack.

use std::{collections::BTreeMap, fmt};

use serde::Serialize;

use super::Attack;

/// A tally for each attack that was played.
pub type AttackTallies = BTreeMap<Attack, AttackTally>;

/// What became of an attack. The four counts of connections and changes are a flood's alone.
#[derive(Clone, Debug, Default, Serialize)]
pub struct AttackTally {
    /// Whether the cluster withstood it.
    pub verdict: Verdict,
    /// A cheat's rounds that were played to the end, or the attackers that began a flood.
    pub tries: u64,
    /// The rounds in which a cheat worked, or a flood's illegal changes that were accepted.
    pub successes: u64,
    /// Why the last round that had to be given up was.
    pub last_obstacle: Option<String>,
    /// Connections that were opened.
    pub dials: u64,
    /// Those of them that a server welcomed.
    pub welcomed: u64,
    /// Changes that were accepted, logins included.
    pub accepted: u64,
    /// Changes that were refused. The rest were never read.
    pub refused: u64,
}

/// Whether an attack achieved what it may not. The harm that it did to others shows in the promises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// It never got as far as trying, so the run shows nothing about it.
    #[default]
    Untried,
    /// It was tried, and never worked.
    Repelled,
    /// It worked at least once.
    Succeeded,
}

impl AttackTally {
    /// Adds one attacker's tally, and judges the sum.
    pub(super) fn add(&mut self, other: Self) {
        self.tries += other.tries;
        self.successes += other.successes;
        self.last_obstacle = other.last_obstacle.or(self.last_obstacle.take());
        self.dials += other.dials;
        self.welcomed += other.welcomed;
        self.accepted += other.accepted;
        self.refused += other.refused;
        self.verdict = match (self.tries, self.successes) {
            (_, 1..) => Verdict::Succeeded,
            (1.., 0) => Verdict::Repelled,
            (0, 0) => Verdict::Untried,
        };
    }
}

impl fmt::Display for AttackTally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { verdict, tries, successes, dials, welcomed, accepted, refused, .. } = self;
        match verdict {
            Verdict::Untried => write!(f, "UNTRIED")?,
            Verdict::Repelled => write!(f, "repelled")?,
            Verdict::Succeeded => write!(f, "SUCCEEDED {successes} times")?,
        }
        match dials {
            0 => write!(f, "; {tries} rounds")?,
            _ => write!(
                f,
                "; {dials} connections, {welcomed} welcomed; {accepted} changes accepted, {refused} refused"
            )?,
        }
        self.last_obstacle.iter().try_for_each(|why| write!(f, "; a round was given up: {why}"))
    }
}
