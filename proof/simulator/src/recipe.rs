//! A seed with its flags, as the command line and the lists of seeds give it.

use std::{fmt, str::FromStr};

use clap::Parser;

use crate::{Links, Scenario};

/// All that is needed to draw a scenario.
#[derive(Clone, Copy, Debug, PartialEq, Parser)]
pub struct Recipe {
    /// The first seed.
    #[arg(default_value_t = 0)]
    pub seed: u64,
    /// Use every feature, add hostile players and the test of secrecy, and sometimes stop a region
    /// past the retry limit.
    #[arg(long, conflicts_with = "overload", group = "with_players")]
    pub hostile: bool,
    /// Charge virtual time for work, and draw overload and slow machines as the faults.
    #[arg(long)]
    pub overload: bool,
    /// Have a handful of objects change parents in quick bursts, while feeds are late.
    #[arg(long, conflicts_with_all = ["hostile", "overload"])]
    pub tumble: bool,
    /// Have killed servers stop in order, so that they take up their votes again, and restart more of them.
    #[arg(long, conflicts_with = "overload")]
    pub restarts: bool,
    /// Have a service set outfits, owners, reserved fields, speeds, parcels and bans, which hostile players try to get round.
    #[arg(long, conflicts_with_all = ["hostile", "overload", "tumble"], group = "with_players")]
    pub rules: bool,
    /// With `--rules` or `--hostile`: add two services that keep private properties, set conditions and lock things.
    #[arg(long, requires = "with_players")]
    pub economy: bool,
    /// With `--rules` or `--hostile`: add a service that pins players, finds objects, and with `--rules` sets parcels on one layer.
    #[arg(long, requires = "with_players")]
    pub instances: bool,
    /// Have services trade gold for items, and audit the market besides.
    #[arg(long, conflicts_with_all = ["hostile", "overload", "tumble", "rules"])]
    pub deals: bool,
    /// Add services that read the regions' journals of edits, and die as they do.
    #[arg(long, conflicts_with = "overload")]
    pub journal: bool,
    /// How far away the players are: `local`, `internet`, or a round trip in milliseconds.
    #[arg(long, value_name = "PROFILE", default_value_t = Links::Local)]
    pub links: Links,
}

impl Recipe {
    /// A seed with no flags.
    pub fn plain(seed: u64) -> Self {
        Self {
            seed,
            hostile: false,
            overload: false,
            tumble: false,
            restarts: false,
            rules: false,
            deals: false,
            economy: false,
            instances: false,
            journal: false,
            links: Links::Local,
        }
    }

    /// The same flags with each seed from this one on.
    pub fn onward(self) -> impl Iterator<Item = Self> {
        (self.seed..).map(move |seed| Self { seed, ..self })
    }

    /// Draws its scenario.
    pub fn scenario(self) -> Scenario {
        let draw = match (self.hostile, self.overload) {
            (true, _) => Scenario::hostile,
            (_, true) => Scenario::with_overload,
            _ if self.rules => Scenario::with_rules,
            _ if self.deals => Scenario::with_deals,
            _ if self.tumble => Scenario::tumble,
            _ => Scenario::new,
        };
        let scenario = Scenario { links: self.links, ..draw(self.seed) };
        let scenario = if self.economy { scenario.with_economy() } else { scenario };
        let scenario = if self.instances { scenario.with_instances() } else { scenario };
        let scenario = if self.journal { scenario.with_journal() } else { scenario };
        if self.restarts { scenario.with_orderly_restarts() } else { scenario }
    }
}

impl FromStr for Recipe {
    type Err = clap::Error;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        Self::try_parse_from(["simulate"].into_iter().chain(text.split_whitespace()))
    }
}

impl fmt::Display for Recipe {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}", self.seed)?;
        for (is_set, flag) in [
            (self.hostile, "hostile"),
            (self.overload, "overload"),
            (self.tumble, "tumble"),
            (self.restarts, "restarts"),
            (self.rules, "rules"),
            (self.deals, "deals"),
            (self.economy, "economy"),
            (self.instances, "instances"),
            (self.journal, "journal"),
        ] {
            if is_set {
                write!(f, " --{flag}")?;
            }
        }
        if self.links != Links::Local {
            write!(f, " --links {}", self.links)?;
        }
        Ok(())
    }
}
