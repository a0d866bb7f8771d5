//! Fault plans, as files. docs/testing/benchmarking.md gives the format.

use std::{
    fs,
    num::{NonZeroU16, NonZeroU32, NonZeroUsize},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use toml::Spanned;

use super::proxy;

const BUILT_IN: [(&str, &str); 26] = [
    ("kill", include_str!("../../plans/kill.toml")),
    ("pause", include_str!("../../plans/pause.toml")),
    ("partition", include_str!("../../plans/partition.toml")),
    ("wipe", include_str!("../../plans/wipe.toml")),
    ("rollback", include_str!("../../plans/rollback.toml")),
    ("blackout", include_str!("../../plans/blackout.toml")),
    ("mixed", include_str!("../../plans/mixed.toml")),
    ("lifetime", include_str!("../../plans/lifetime.toml")),
    ("no-directory", include_str!("../../plans/no-directory.toml")),
    ("squeeze", include_str!("../../plans/squeeze.toml")),
    ("squeeze-third", include_str!("../../plans/squeeze-third.toml")),
    ("slow", include_str!("../../plans/slow.toml")),
    ("slow-third", include_str!("../../plans/slow-third.toml")),
    ("steal-third", include_str!("../../plans/steal-third.toml")),
    ("slow-disk", include_str!("../../plans/slow-disk.toml")),
    ("slow-network", include_str!("../../plans/slow-network.toml")),
    ("kill-domain", include_str!("../../plans/kill-domain.toml")),
    ("hiccups", include_str!("../../plans/hiccups.toml")),
    ("reconnect", include_str!("../../plans/reconnect.toml")),
    ("long-split", include_str!("../../plans/long-split.toml")),
    ("long-stop", include_str!("../../plans/long-stop.toml")),
    ("two-slow", include_str!("../../plans/two-slow.toml")),
    ("kill-any", include_str!("../../plans/kill-any.toml")),
    ("kill-crowd", include_str!("../../plans/kill-crowd.toml")),
    ("kill-and-cut", include_str!("../../plans/kill-and-cut.toml")),
    ("kill-owner-and-cut", include_str!("../../plans/kill-owner-and-cut.toml")),
];

/// What to do to a cluster, and when.
#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FaultPlan {
    /// The steps are taken again after this long, for as long as the run lasts.
    repeat_every_s: Option<Seconds>,
    /// Runs the cluster on a real etcd, and not on the embedded directory.
    pub(crate) etcd_members: Option<NonZeroUsize>,
    /// Deals the servers out to so many failure domains. Without this, each has its own.
    pub(crate) domains: Option<NonZeroUsize>,
    /// Stops one server after another for a moment, all through the timed part.
    #[serde(default)]
    pub(crate) hiccups: bool,
    steps: Vec<Spanned<Step>>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Step {
    /// From the end of the warm-up.
    at_s: Seconds,
    #[serde(rename = "do")]
    pub harm: Harm,
    pub to: Target,
    /// How long until it is healed. Without this, never.
    pub for_s: Option<Seconds>,
    /// For a squeeze: the share of the CPU that they were using which they are left.
    pub fraction: Option<f64>,
    /// For a slow disk: how much it can do.
    pub operations_per_s: Option<NonZeroU32>,
    /// For a slow network: how much longer each byte takes, each way.
    pub delay_ms: Option<NonZeroU16>,
    /// For a partition: from how many other servers. Without this, from all.
    pub peers: Option<usize>,
    /// For a partition: whether clients lose the server too.
    #[serde(default)]
    pub clients: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Harm {
    Kill,
    Pause,
    /// A kill, and the disk comes back empty.
    Wipe,
    /// No fault: a copy of the disk as it is, running or not.
    Copy,
    /// A kill, and the disk comes back as its last copy.
    Rollback,
    /// A partition both ways.
    Cut,
    /// It is heard, and hears nothing.
    Deafen,
    /// It hears, and is not heard.
    Mute,
    /// Deliberate overload: they get only a fraction of the CPU that they were using.
    Squeeze,
    /// The same, but as a machine's failure, which excuses only its first 5 s.
    Slow,
    /// As under a hypervisor: they keep all their cores, and have each for only a fraction of the time. It excuses 5 s too.
    Steal,
    /// Each fsync takes as long as it would on a disk of so many operations a second.
    SlowDisk,
    /// All that passes between it and the other servers takes longer.
    SlowNetwork,
    /// All of its clients lose their connections at once.
    Reconnect,
    /// No fault: new servers, with the next numbers.
    Join,
    /// No fault: SIGTERM and a new start, one server after another.
    Restart,
    /// No fault: a drain, and then SIGTERM for good.
    Retire,
    /// No fault, since nothing may depend on it: every member of the directory is killed.
    StopDirectory,
}

impl Harm {
    pub fn takes_cpu(self) -> bool {
        matches!(self, Self::Squeeze | Self::Slow | Self::Steal)
    }

    pub fn is_partition(self) -> bool {
        matches!(self, Self::Cut | Self::Deafen | Self::Mute)
    }

    fn hinders_links(self) -> bool {
        self.is_partition() || self == Self::SlowNetwork
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
#[serde(
    expecting = "`to` is any, all, same, third, domain, busiest-owner, busiest-view-server, or a list of numbers"
)]
pub enum Target {
    /// A healthy server, drawn from the run's seed.
    Any,
    All,
    /// The target of the step before.
    Same,
    /// A third of the servers, drawn from the seed.
    Third,
    /// All the servers of one failure domain, drawn from the seed.
    Domain,
    /// The owner of the region that takes the most changes.
    BusiestOwner,
    /// The server with the most viewers just then.
    BusiestViewServer,
    #[serde(untagged)]
    Servers(Vec<usize>),
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(try_from = "f64")]
pub struct Seconds(pub Duration);

impl TryFrom<f64> for Seconds {
    type Error = &'static str;

    fn try_from(seconds: f64) -> Result<Self, Self::Error> {
        let is_sane = (0.0..=1e6).contains(&seconds);
        is_sane
            .then(|| Self(Duration::from_secs_f64(seconds)))
            .ok_or("times run from 0 to 1,000,000 s")
    }
}

impl FaultPlan {
    /// The built-in plan of this name, or else the file, checked for a cluster of `servers`.
    /// `NAME:NUMBER:SECONDS` replaces each `fraction`, `operations_per_s` or `delay_ms`, and its step's length.
    pub fn load(words: &str, servers: usize) -> Result<Self> {
        let Some((name, numbers)) = words.split_once(':') else {
            return Self::read(words, servers);
        };
        let mut plan = Self::read(name, servers)?;
        let steps = plan.steps.iter_mut().map(Spanned::get_mut);
        let graded = Vec::from_iter(steps.filter(|step| step.has_a_degree()));
        ensure!(!graded.is_empty(), "no step of the fault plan `{name}` takes a number");
        for step in graded {
            step.set_degree_and_length(numbers).with_context(|| {
                format!(
                    "`{words}` should be a plan, a number and seconds, as in squeeze:0.25:10, \
                     slow-disk:20:60 or slow-network:150:60"
                )
            })?;
        }
        Ok(plan)
    }

    fn read(name: &str, servers: usize) -> Result<Self> {
        let text = match BUILT_IN.iter().find(|(built_in, _)| *built_in == name) {
            Some((_, text)) => (*text).to_owned(),
            None => fs::read_to_string(name).with_context(|| {
                let names = BUILT_IN.map(|(name, _)| name).join(", ");
                format!("the fault plan `{name}` is neither a file nor one of {names}")
            })?,
        };
        Self::parse(&text, servers).with_context(|| format!("the fault plan `{name}` is wrong"))
    }

    fn parse(text: &str, mut servers: usize) -> Result<Self> {
        let plan: Self = toml::from_str(text)?;
        let is_endless = plan.repeat_every_s.is_some_and(|every| every.0 < Duration::from_secs(1));
        ensure!(!is_endless, "repeat_every_s is at least 1");
        for (position, step) in plan.steps.iter().enumerate() {
            if let Step { harm: Harm::Join, to: Target::Servers(numbers), .. } = step.get_ref() {
                servers += numbers.len();
            }
            let line = text[..step.span().start].matches('\n').count() + 1;
            let earlier: Vec<_> = plan.steps[..position].iter().map(Spanned::get_ref).collect();
            step.get_ref().validate(&earlier, servers).with_context(|| format!("line {line}"))?;
        }
        let joins = plan.steps.iter().any(|step| step.get_ref().harm == Harm::Join);
        ensure!(!(joins && plan.hinders_links()), "a plan can't both join and cut or slow links");
        Ok(plan)
    }

    /// Whether it does more than hiccups, and so may cost clients their connections.
    pub fn has_steps(&self) -> bool {
        !self.steps.is_empty()
    }

    /// Whether the servers' links must go through the proxy.
    pub(crate) fn hinders_links(&self) -> bool {
        self.steps.iter().any(|step| step.get_ref().harm.hinders_links())
    }

    /// Whether the servers must run with the library that can slow their disks.
    pub(crate) fn slows_disks(&self) -> bool {
        self.steps.iter().any(|step| step.get_ref().harm == Harm::SlowDisk)
    }

    /// Fails if it does what can only be done to servers on this machine.
    pub(crate) fn check_for_rig(&self) -> Result<()> {
        let can_be_done = |step: &Spanned<Step>| {
            matches!(step.get_ref().harm, Harm::Kill | Harm::Pause | Harm::Cut | Harm::Reconnect)
        };
        let has_settings = self.hiccups || self.etcd_members.is_some() || self.domains.is_some();
        ensure!(
            self.steps.iter().all(can_be_done) && !has_settings,
            "with --rig, a fault plan may only kill, pause, cut and reconnect, and sets no hiccups, \
             etcd_members or domains"
        );
        Ok(())
    }

    /// Fails if a timed part of this length is too short for even the first step.
    pub(crate) fn check_room(&self, timed: Duration) -> Result<()> {
        let first = self.steps.first().map(Spanned::get_ref);
        let end = first.map_or(Duration::ZERO, |step| step.at_s.0 + step.length());
        ensure!(
            first.is_none() || end < timed,
            "the fault plan's first step ends {end:?} into the timed part, which lasts only \
             {timed:?}; raise --seconds"
        );
        Ok(())
    }

    /// The steps that there is room for in a timed part of this length, with their times.
    pub(crate) fn steps_within(&self, timed: Duration) -> Vec<(Duration, Step)> {
        let next_round = |begin: &Duration| Some(*begin + self.repeat_every_s?.0);
        let rounds = std::iter::successors(Some(Duration::ZERO), next_round);
        let steps = rounds.take_while(|begin| *begin < timed).flat_map(|begin| {
            self.steps
                .iter()
                .map(move |step| (begin + step.get_ref().at_s.0, step.get_ref().clone()))
        });
        // A step may depend on any before it, so none is taken after one was left out.
        steps.take_while(|(at, step)| *at + step.length() < timed).collect()
    }
}

impl Step {
    /// How long until it is healed, or zero if it never is.
    pub fn length(&self) -> Duration {
        self.for_s.map_or(Duration::ZERO, |it| it.0)
    }

    fn has_a_degree(&self) -> bool {
        self.fraction.is_some() || self.operations_per_s.is_some() || self.delay_ms.is_some()
    }

    /// Takes `NUMBER:SECONDS`, if that suits this step.
    fn set_degree_and_length(&mut self, numbers: &str) -> Option<()> {
        let (degree, seconds) = numbers.split_once(':')?;
        self.for_s = Some(Seconds::try_from(seconds.parse::<f64>().ok()?).ok()?);
        match self.harm {
            Harm::SlowDisk => self.operations_per_s = Some(degree.parse().ok()?),
            Harm::SlowNetwork => self.delay_ms = Some(degree.parse().ok()?),
            _ => self.fraction = Some(degree.parse().ok().filter(|it| is_fraction(*it))?),
        }
        Some(())
    }

    fn validate(&self, earlier: &[&Step], servers: usize) -> Result<()> {
        let is_in_order = earlier.last().is_none_or(|last| last.at_s.0 <= self.at_s.0);
        ensure!(is_in_order, "steps go in order of time");
        ensure!(
            self.to != Target::Same || !earlier.is_empty(),
            "the first step can't be to `same`"
        );
        if let Target::Servers(numbers) = &self.to {
            let are_known = !numbers.is_empty() && numbers.iter().all(|&number| number < servers);
            ensure!(are_known, "the servers are numbered from 0 to {}", servers - 1);
        }
        let is_list = matches!(self.to, Target::Servers(_));
        ensure!(self.harm != Harm::Join || is_list, "a join lists the new servers' numbers");
        let has_copy = earlier.iter().any(|step| step.harm == Harm::Copy);
        ensure!(self.harm != Harm::Rollback || has_copy, "a rollback needs a copy before it");
        ensure!(
            self.fraction
                .map_or(!self.harm.takes_cpu(), |it| self.harm.takes_cpu() && is_fraction(it)),
            "`squeeze`, `slow` and `steal` need a `fraction` above 0 and up to 1, and no other step takes one"
        );
        ensure!(self.harm != Harm::Squeeze || self.for_s.is_some(), "a squeeze needs `for_s`");
        ensure!(
            self.operations_per_s.is_some() == (self.harm == Harm::SlowDisk),
            "`slow-disk` needs `operations_per_s`, and no other step takes it"
        );
        ensure!(
            self.delay_ms.is_some() == (self.harm == Harm::SlowNetwork),
            "`slow-network` needs `delay_ms`, and no other step takes it"
        );
        ensure!(
            !self.harm.hinders_links() || (2..=proxy::MAX_SERVERS).contains(&servers),
            "partitions and slow networks need from 2 to {} servers",
            proxy::MAX_SERVERS
        );
        ensure!(
            self.harm.is_partition() || (self.peers.is_none() && !self.clients),
            "only partitions take `peers` or `clients`"
        );
        Ok(())
    }
}

fn is_fraction(number: f64) -> bool {
    number > 0.0 && number <= 1.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_built_in_plan_has_enough_faults_in_a_minute_and_more_in_two() {
        for (name, _) in &BUILT_IN[..7] {
            let plan = FaultPlan::load(name, 6).unwrap();
            let faults = |seconds| {
                let steps = plan.steps_within(Duration::from_secs(seconds));
                steps.iter().filter(|(_, step)| step.harm != Harm::Copy).count()
            };
            assert!(faults(60) >= if *name == "blackout" { 2 } else { 5 }, "{name}");
            assert_eq!(faults(120), 2 * faults(60), "{name}");
        }
    }

    #[test]
    fn the_other_built_in_plans_fit_in_80_seconds() {
        for (name, _) in &BUILT_IN[9..] {
            FaultPlan::load(name, 6).unwrap().check_room(Duration::from_secs(80)).unwrap();
        }
        assert!(FaultPlan::load("slow", 6).unwrap().check_room(Duration::from_secs(60)).is_err());
    }

    #[test]
    fn the_command_line_can_set_the_depth_and_length_of_a_squeeze() {
        let steps =
            FaultPlan::load("squeeze:0.5:30", 3).unwrap().steps_within(Duration::from_secs(60));
        assert_eq!((steps[0].1.fraction, steps[0].1.for_s.unwrap().0.as_secs()), (Some(0.5), 30));
        let steps = FaultPlan::load("slow-network:400:9", 256).unwrap().steps;
        assert_eq!(steps[0].get_ref().delay_ms, NonZeroU16::new(400));
        for wrong in ["squeeze:0.5", "squeeze:2:10", "kill:0.5:10", "slow-network:0.5:10"] {
            assert!(FaultPlan::load(wrong, 3).is_err(), "{wrong}");
        }
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (step, words) in [
            ("at_s = 2, do = 'burn', to = 'any'", "unknown variant `burn`"),
            ("at_s = 2, do = 'kill', to = 'nobody'", "`to` is any"),
            ("at_s = -2, do = 'kill', to = 'any'", "times run from 0"),
            ("at_s = 0, do = 'kill', to = 'any'", "in order of time"),
            ("at_s = 2, do = 'kill', to = [3]", "from 0 to 2"),
            ("at_s = 2, do = 'slow', to = 'any'", "need a `fraction`"),
            ("at_s = 2, do = 'slow-network', to = 'any'", "needs `delay_ms`"),
            ("at_s = 2, do = 'rollback', to = 'any'", "needs a copy"),
            ("at_s = 2, do = 'kill', to = 'any', clients = true", "only partitions"),
        ] {
            let text =
                format!("steps = [\n{{ at_s = 1, do = 'pause', to = [2] }},\n{{ {step} }},\n]");
            let error = format!("{:#}", FaultPlan::parse(&text, 3).unwrap_err());
            assert!(error.contains("line 3") && error.contains(words), "{error}");
        }
    }
}
