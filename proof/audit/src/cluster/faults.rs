//! The faults, and how much lateness each excuses.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use rand::{RngExt, seq::SliceRandom};
use rustix::process::Signal;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::{ADMIN_PORTS, Cluster, RECOVERY_LIMIT, disk, name, relics::DIRECTORY};
use crate::record::{Fault, now_us};

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Mishap {
    /// Nothing: more calm
    None,
    /// SIGKILL to one server
    Kill,
    /// SIGTERM to one, as in an upgrade
    Restart,
    /// SIGSTOP to one, and later SIGCONT
    Pause,
    /// One is killed, and comes back with an empty disk
    Wipe,
    /// One comes back with a copy of its disk that was taken while it ran
    Rollback,
    /// One comes back with bytes of its log overwritten
    Scribble,
    /// One comes back with its log cut short
    Truncate,
    /// One is cut off from the other servers, but not from clients or the directory
    Isolate,
    /// One hears the others, but they don't hear it
    Mute,
    /// One is heard by the others, but doesn't hear them
    Deafen,
    /// Two lose only each other
    Sever,
    /// One is cut off and reconnected every second or so
    Flap,
    /// One is killed while the directory is down
    Directory,
    /// Two are killed, which stops the regions that they share
    TwoDown,
    /// One falls behind, another loses its disk, and the rest are paused as those two meet
    Amnesia,
    /// All are killed at once, and the directory too
    Blackout,
    /// The first comes back with its folder from the world's founding, while the directory is down
    Relic,
    /// The same, and the directory is put back to that time too
    RelicMachine,
    /// A blackout, after which the directory is empty
    LostDirectory,
    /// One hangs and is replaced under its name. It wakes while another is down
    Woken,
    /// One is being drained when its whole failure domain is killed, and it loses its disk
    DomainInDrain,
    /// An operator's token drains one, and takes that back. It is no fault, and excuses nothing
    Drain,
    /// A blackout that one doesn't return from until `recover --if-safe` is done
    SafeRecovery,
    /// Two are killed a second apart, and return once `recover --accept-loss` is done
    ForcedRecovery,
    /// The same, but they return to a blackout that the others are late from, and `--if-safe` is tried
    SecondRecovery,
}

impl Mishap {
    /// Whether it strikes more than one machine.
    fn is_wide(self) -> bool {
        use Mishap::*;
        matches!(self, TwoDown | Amnesia | Blackout | LostDirectory | Woken | DomainInDrain)
            || self.has_recovery()
    }

    fn has_recovery(self) -> bool {
        matches!(self, Self::SafeRecovery | Self::ForcedRecovery | Self::SecondRecovery)
    }
}

impl Cluster {
    /// Injects each fault in turn, and lets the cluster recover in between.
    pub(super) async fn suffer_plan(&mut self) {
        let calm = Duration::from_secs(self.plan.calm_s);
        let planned = &self.plan.faults;
        let mishaps = if planned.is_empty() { Mishap::value_variants() } else { planned }.to_vec();
        if let Err(error) = self.suffer_growth().await {
            return self.casualties.push(format!("while growing: {error:#}"));
        }
        sleep(Duration::from_secs(3) + calm).await;
        for mishap in mishaps {
            if let Err(error) = self.suffer(mishap).await {
                return self.casualties.push(format!("after {mishap:?}: {error:#}"));
            }
            sleep(calm).await;
        }
    }

    /// Clients know every server's address from the start, so those that are yet to join count as down.
    async fn suffer_growth(&mut self) -> Result<()> {
        if self.members < self.servers.len() {
            sleep(Duration::from_secs(3)).await;
            self.grow().await?;
            let (what, victims) = ("Growth".to_owned(), Vec::new());
            self.faults.push(Fault {
                start_us: self.founded_us,
                end_us: now_us(),
                what,
                victims,
                is_drain: false,
                has_recovery: false,
            });
        }
        Ok(())
    }

    async fn suffer(&mut self, mishap: Mishap) -> Result<()> {
        let mut servers: Vec<_> = (0..self.servers.len()).collect();
        servers.shuffle(&mut self.rng);
        if matches!(mishap, Mishap::Relic | Mishap::RelicMachine) {
            servers.sort_by_key(|&server| server != 0);
        }
        let (victim, others) = (servers[0], &servers[1..]);
        if mishap == Mishap::Rollback {
            block_in_place(|| disk::copy(&self.data(victim), &self.folder.path().join("copy")))?;
            sleep(Duration::from_secs(2)).await;
        }
        let start_us = now_us();
        let what = format!("{mishap:?} (s{victim:02} first, s{:02} second)", others[0]);
        eprintln!("{what}");
        let outcome = self.inflict(mishap, victim, others).await;
        let end_us = if mishap == Mishap::Flap || mishap.is_wide() { now_us() } else { start_us };
        let victims = match mishap {
            _ if mishap.is_wide() => &[],
            Mishap::Sever => &servers[..2],
            _ => &servers[..1],
        };
        let victims = victims.iter().map(|&server| self.url(server)).collect();
        if mishap != Mishap::None {
            let (is_drain, has_recovery) = (mishap == Mishap::Drain, mishap.has_recovery());
            self.faults.push(Fault { start_us, end_us, what, victims, is_drain, has_recovery });
        }
        outcome?;
        self.await_ready().await?;
        if mishap == Mishap::LostDirectory {
            self.call("restore-directory").await?;
        }
        Ok(())
    }

    /// Returns when the fault is over, leaving dead servers to be started.
    async fn inflict(&mut self, mishap: Mishap, victim: usize, others: &[usize]) -> Result<()> {
        let outward = || others.iter().map(|&other| (victim, other));
        let inward = || others.iter().map(|&other| (other, victim));
        let both_ways = || outward().chain(inward()).collect();
        match mishap {
            Mishap::None => {}
            Mishap::Kill
            | Mishap::Wipe
            | Mishap::Rollback
            | Mishap::Scribble
            | Mishap::Truncate => {
                self.stop(&[victim], Signal::KILL).await?;
                block_in_place(|| self.spoil_disk(mishap, victim))?;
            }
            Mishap::Restart => self.stop(&[victim], Signal::TERM).await?,
            Mishap::Pause => self.signal(victim, Signal::STOP)?,
            Mishap::Isolate => self.network.cut(both_ways()),
            Mishap::Mute => self.network.cut(outward().collect()),
            Mishap::Deafen => self.network.cut(inward().collect()),
            Mishap::Sever => self.network.cut(vec![(victim, others[0]), (others[0], victim)]),
            Mishap::Flap => {
                for round in 0..self.plan.fault_s {
                    self.network.cut(both_ways());
                    sleep(Duration::from_millis(300 + round % 4 * 300)).await;
                    self.network.cut(Vec::new());
                    sleep(Duration::from_millis(400)).await;
                }
                return Ok(());
            }
            Mishap::Directory => {
                self.directory = None;
                self.stop(&[victim], Signal::KILL).await?;
            }
            Mishap::TwoDown => self.stop(&[victim, others[0]], Signal::KILL).await?,
            Mishap::Amnesia => self.leave_only_the_ignorant(victim, others).await?,
            Mishap::Drain => self.drain_and_undo(victim, others[0]).await?,
            Mishap::Blackout | Mishap::LostDirectory => {
                self.stop_directory().await?;
                self.stop(&[&[victim], others].concat(), Signal::KILL).await?;
                if mishap == Mishap::LostDirectory {
                    fs::remove_dir_all(self.folder.path().join(DIRECTORY))?;
                }
            }
            Mishap::Relic | Mishap::RelicMachine => {
                self.stop_directory().await?;
                self.stop(&[victim], Signal::KILL).await?;
                self.put_relic_back(&name(victim))?;
                if mishap == Mishap::RelicMachine {
                    self.put_relic_back(DIRECTORY)?;
                    self.start_directory()?;
                }
                self.start_server(victim)?;
                if self.is_relic_replaced {
                    return self.await_end_of_relic().await;
                }
            }
            Mishap::SafeRecovery => self.recover_safely_without(victim, others).await?,
            Mishap::ForcedRecovery => self.force_recovery_without([victim, others[0]]).await?,
            Mishap::SecondRecovery => self.recover_twice([victim, others[0]], &others[1..]).await?,
            Mishap::Woken => self.wake_the_replaced(victim, others[0]).await?,
            Mishap::DomainInDrain => return self.lose_domain_in_a_drain(victim).await,
        }
        sleep(Duration::from_secs(self.plan.fault_s)).await;
        self.heal()
    }

    fn spoil_disk(&mut self, mishap: Mishap, victim: usize) -> Result<()> {
        let data = self.data(victim);
        self.is_relic_replaced |= mishap == Mishap::Wipe && victim == 0;
        match mishap {
            Mishap::Wipe => fs::remove_dir_all(data)?,
            Mishap::Rollback => {
                fs::remove_dir_all(&data)?;
                fs::rename(self.folder.path().join("copy"), data)?;
            }
            Mishap::Scribble => disk::scribble(&data, &mut self.rng)?,
            Mishap::Truncate => disk::truncate(&data, &mut self.rng)?,
            _ => {}
        }
        Ok(())
    }

    /// Afterwards the only two servers awake both lack acknowledged changes, and would make a
    /// majority if they dared to vote.
    async fn leave_only_the_ignorant(&mut self, victim: usize, others: &[usize]) -> Result<()> {
        let (laggard, rest) = (others[0], &others[1..]);
        let everyone = || rest.iter().chain([&victim]);
        self.network.cut(everyone().flat_map(|&it| [(it, laggard), (laggard, it)]).collect());
        sleep(Duration::from_secs(3)).await;
        rest.iter().try_for_each(|&server| self.signal(server, Signal::STOP))?;
        self.stop(&[victim], Signal::KILL).await?;
        self.spoil_disk(Mishap::Wipe, victim)?;
        self.start_server(victim)?;
        self.network.cut(rest.iter().map(|&server| (server, laggard)).collect());
        Ok(())
    }

    async fn drain_and_undo(&self, victim: usize, through: usize) -> Result<()> {
        let admin = self.address(ADMIN_PORTS + through);
        let order = format!("drain {} --timeout-s 90 --admin {admin} --token", name(victim));
        let trespass = self.call(&format!("{order} {}", self.token("service").await?)).await;
        ensure!(trespass.is_err(), "a service's token drained a server");
        let order = format!("{order} {}", self.token("operator").await?);
        self.call(&order).await?;
        self.call(&format!("{order} --undo")).await.map(drop)
    }

    async fn lose_domain_in_a_drain(&mut self, victim: usize) -> Result<()> {
        let drain = format!("drain {}", name(victim));
        // The drain goes on after its command has been ended.
        _ = timeout(Duration::from_millis(self.rng.random_range(300..1500)), self.call(&drain))
            .await;
        let is_neighbour = |server: &usize| self.domain(*server) == self.domain(victim);
        self.stop(&Vec::from_iter((0..self.servers.len()).filter(is_neighbour)), Signal::KILL)
            .await?;
        self.spoil_disk(Mishap::Wipe, victim)?;
        sleep(Duration::from_secs(self.plan.fault_s)).await;
        self.call(&format!("{drain} --undo")).await.map(drop)
    }

    /// A folder that another has replaced must end by itself, once the directory is back.
    async fn await_end_of_relic(&mut self) -> Result<()> {
        let mut relic = self.servers[0].take().context("the server isn't running")?;
        sleep(Duration::from_secs(self.plan.fault_s)).await;
        self.heal()?;
        timeout(RECOVERY_LIMIT, relic.wait()).await.context("a replaced folder serves on")??;
        Ok(())
    }

    fn heal(&mut self) -> Result<()> {
        self.network.cut(Vec::new());
        if self.directory.is_none() {
            self.start_directory()?;
        }
        let mut running = (0..self.servers.len()).filter(|&server| self.servers[server].is_some());
        running.try_for_each(|server| self.signal(server, Signal::CONT))
    }
}
