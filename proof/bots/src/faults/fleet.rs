//! The servers that a fault plan is carried out on.

use anyhow::{Result, bail};
use meridian_launcher::LocalCluster;
use meridian_placement::Map;
use meridian_world::{RegionId, ServerId};

use crate::rig::Rig;

/// Servers that the bench has started itself. They are numbered from 0.
pub enum Fleet<'a> {
    Local(&'a mut LocalCluster),
    Rig(&'a mut Rig),
}

impl Fleet<'_> {
    /// For the faults that [`super::FaultPlan::check_for_rig`] refuses.
    pub fn local(&mut self) -> Result<&mut LocalCluster> {
        match self {
            Self::Local(cluster) => Ok(cluster),
            Self::Rig(_) => bail!("this fault can't be injected on other machines"),
        }
    }

    pub fn map(&self) -> Result<Map> {
        match self {
            Self::Local(cluster) => cluster.map(),
            Self::Rig(rig) => rig.map(),
        }
    }

    pub fn urls(&self) -> Vec<String> {
        match self {
            Self::Local(cluster) => cluster.urls(),
            Self::Rig(rig) => rig.urls(),
        }
    }

    /// The server that says that it owns `region`, wherever the map would have it.
    pub fn owner(&self, region: RegionId) -> Option<ServerId> {
        let status = match self {
            Self::Local(cluster) => cluster.status(),
            Self::Rig(rig) => rig.status(),
        };
        status.ok()?.regions[region.index()].owner
    }

    pub fn kill(&mut self, server: usize) {
        match self {
            Self::Local(cluster) => cluster.kill(server),
            Self::Rig(rig) => rig.kill(server),
        }
    }

    pub fn restart(&mut self, server: usize) -> Result<()> {
        match self {
            Self::Local(cluster) => cluster.restart(server)?,
            Self::Rig(rig) => rig.restart(server),
        }
        Ok(())
    }

    pub fn pause(&mut self, server: usize) {
        match self {
            Self::Local(cluster) => cluster.pause(server),
            Self::Rig(rig) => rig.pause(server),
        }
    }

    pub fn resume(&mut self, server: usize) {
        match self {
            Self::Local(cluster) => cluster.resume(server),
            Self::Rig(rig) => rig.resume(server),
        }
    }
}
