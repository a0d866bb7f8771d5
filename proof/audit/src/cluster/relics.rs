//! Faults in which something old comes back: a folder, a directory or a process.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::Signal;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};

use super::{Cluster, RECOVERY_LIMIT, disk, name};

/// The folder of the directory, beside those of the servers.
pub(super) const DIRECTORY: &str = "directory";

impl Cluster {
    /// Copies the first server's folder and the directory's, as they are at the world's founding.
    pub(super) fn keep_relics(&self) -> Result<()> {
        let root = self.folder.path();
        let keep = |it: &str| disk::copy(&root.join(it), &root.join("relics").join(it));
        block_in_place(|| keep(&name(0)).and(keep(DIRECTORY)))
    }

    /// Puts one of those back. Its process must have ended.
    pub(super) fn put_relic_back(&self, folder: &str) -> Result<()> {
        let root = self.folder.path();
        fs::remove_dir_all(root.join(folder))?;
        block_in_place(|| disk::copy(&root.join("relics").join(folder), &root.join(folder)))
    }

    /// Ends the directory, and waits until it has let go of its folder.
    pub(super) async fn stop_directory(&mut self) -> Result<()> {
        let Some(mut process) = self.directory.take() else { return Ok(()) };
        Ok(process.kill().await?)
    }

    /// Starts the servers that the world was founded without. Each gets the next id, which `--route` relies on.
    pub(super) async fn grow(&mut self) -> Result<()> {
        while self.members < self.servers.len() {
            self.members += 1;
            self.await_ready().await?;
        }
        Ok(())
    }

    /// Moves `victim` to another machine, hangs it there, and replaces it on its own with an empty
    /// disk. Then `bystander` is killed, and the hung process wakes. It must end by itself.
    pub(super) async fn wake_the_replaced(
        &mut self,
        victim: usize,
        bystander: usize,
    ) -> Result<()> {
        self.stop(&[victim], Signal::KILL).await?;
        self.is_relic_replaced |= victim == 0;
        let elsewhere = self.folder.path().join("elsewhere");
        fs::rename(self.data(victim), &elsewhere)?;
        self.servers[victim] = Some(self.spawn_server(victim, "elsewhere", self.servers.len())?);
        sleep(Duration::from_secs(4)).await;
        self.signal(victim, Signal::STOP)?;
        let hung = self.servers[victim].take();
        self.await_ready().await?;

        self.stop(&[bystander], Signal::KILL).await?;
        let mut hung = hung.context("the server isn't running")?;
        super::send_signal(&hung, Signal::CONT)?;
        timeout(RECOVERY_LIMIT, hung.wait()).await.context("a replaced server runs on")??;
        Ok(fs::remove_dir_all(elsewhere)?)
    }
}
