//! A run's figures without the machines that lost CPU to their neighbours.
//!
//! They stand beside the whole run's, and change neither its verdict nor its validity.

use std::fmt;

use serde::Serialize;

use super::{BotFigures, NetworkFigures, Observed};
use crate::{causes::WitnessMisses, machines::MUCH_STOLEN};

/// What a run shows if machines are left out from which a hypervisor withheld much.
#[derive(Clone, Debug, Serialize)]
#[allow(missing_docs, reason = "the names are the keys of the JSON, which has its own document")]
pub struct StolenCpu {
    pub machines: Vec<String>,
    pub misses_with: u64,
    pub misses_without: u64,
    pub valid_without: bool,
}

impl StolenCpu {
    /// `None` if no machine lost much at any time.
    pub(super) fn new(
        observed: &Observed,
        network: &NetworkFigures,
        misses: &[WitnessMisses],
    ) -> Option<Self> {
        let all = &observed.evidence.machines;
        let has_lost = |number: usize| all[number].most_stolen(&observed.timed).is_some();
        let machines = Vec::from_iter(
            (0..all.len()).filter(|&it| has_lost(it)).map(|it| all[it].address.clone()),
        );
        let bots =
            BotFigures::new(observed, |it| it.loss.is_some() || !has_lost(it.whereabouts.machine));
        let mut network = network.clone();
        network.machines.retain(|it| !machines.contains(&it.address));
        (!machines.is_empty()).then(|| Self {
            machines,
            misses_with: misses.iter().map(|it| it.count).sum(),
            misses_without: misses.iter().map(|it| it.count - it.beside_stolen_cpu).sum(),
            valid_without: bots.flaws().chain(network.flaw()).next().is_none(),
        })
    }
}

impl fmt::Display for StolenCpu {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { machines, misses_with, misses_without, valid_without } = self;
        writeln!(
            f,
            "\n{} machines lost {:.0}% of their CPU or more for a time: {}.\nOf {misses_with} misses, \
             {misses_without} went through none of them then. Without them the run is {}.",
            machines.len(),
            MUCH_STOLEN * 100.0,
            machines.join(", "),
            if *valid_without { "valid" } else { "invalid" },
        )
    }
}
