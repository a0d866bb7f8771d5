//! Faults that an operator ends with `meridian recover`. None of them may lose anything.

use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use super::{Cluster, RECOVERY_LIMIT};

/// Time for the servers to find their regions stopped, and to say so.
const NOTICE: Duration = Duration::from_secs(4);

impl Cluster {
    /// Kills all, and starts the `others`. Their regions wait for the `victim` until they are recovered.
    pub(super) async fn recover_safely_without(
        &mut self,
        victim: usize,
        others: &[usize],
    ) -> Result<()> {
        self.stop(&[&[victim], others].concat(), Signal::KILL).await?;
        others.iter().try_for_each(|&server| self.start_server(server))?;
        self.recover("--if-safe").await
    }

    /// While only the first is dead, a region that the two share commits nothing without its third
    /// copy. So that has every change, though the command can't know it.
    pub(super) async fn force_recovery_without(&mut self, victims: [usize; 2]) -> Result<()> {
        for victim in victims {
            self.stop(&[victim], Signal::KILL).await?;
            sleep(Duration::from_secs(1)).await;
        }
        self.recover("--accept-loss").await
    }

    /// Afterwards the `victims` have copies that the recovery passed over, and are the only ones awake.
    /// `--if-safe` must refuse whichever regions would lose by it, so its failure is no fault.
    pub(super) async fn recover_twice(
        &mut self,
        victims: [usize; 2],
        rest: &[usize],
    ) -> Result<()> {
        self.force_recovery_without(victims).await?;
        sleep(NOTICE).await;
        self.stop(rest, Signal::KILL).await?;
        victims.into_iter().try_for_each(|server| self.start_server(server))?;
        sleep(NOTICE).await;
        for region in self.stopped_regions().await? {
            _ = self.call(&format!("recover {region} --if-safe")).await;
        }
        Ok(())
    }

    /// Repeats the command until no region is stopped, since at first a region may not be offered.
    async fn recover(&self, flag: &str) -> Result<()> {
        sleep(NOTICE).await;
        let give_up = Instant::now() + RECOVERY_LIMIT;
        while !self.stopped_regions().await?.is_empty() {
            let outcome = self.call(&format!("recover {flag}")).await;
            ensure!(Instant::now() < give_up, "regions are still stopped: {outcome:?}");
        }
        Ok(())
    }

    /// The first few, as the status lists them.
    async fn stopped_regions(&self) -> Result<Vec<u32>> {
        let status = self.call("status").await?;
        let list =
            status.split_once("stopped, with no owner: [").and_then(|it| it.1.split_once(']'));
        Ok(list.iter().flat_map(|it| it.0.split(", ")).map(str::parse).collect::<Result<_, _>>()?)
    }
}
