//! The cluster that a run plays against.

use std::path::{Path, PathBuf};

use anyhow::{Result, ensure};
use meridian_launcher::{ClusterPlan, DirectoryPlan, Keys, LocalCluster};
use meridian_placement::Map;
use meridian_world::World;

use crate::{
    Credentials, FaultPlan, RigOptions, ServerCores,
    faults::proxy::Proxy,
    preload::{self, DiskSpeed},
};

/// Which servers to measure.
#[derive(Clone, Debug)]
pub enum TargetCluster {
    /// New ones, on this machine.
    Local(ClusterOptions),
    /// New ones, each on a machine of its own.
    Rig(RigOptions),
    /// Those of a running cluster, whose world is the script's and is still empty.
    Joined {
        /// Objects are driven through these servers, so name them all.
        urls: Vec<String>,
        /// Their admin ports, in the same order, or none if those are unknown.
        admin_urls: Vec<String>,
        /// The same for their names.
        names: Vec<String>,
        /// With this, each object is driven through its owner. Otherwise, through any server.
        map: Option<Box<Map>>,
        /// Where faults that are injected from outside are logged. It is read after the run.
        fault_log: Option<PathBuf>,
        /// What it asks of its clients.
        credentials: Credentials,
    },
}

/// How to start servers for one run.
#[derive(Clone, Debug)]
pub struct ClusterOptions {
    /// The `meridian` program that they run.
    pub binary: PathBuf,
    /// How many.
    pub servers: usize,
    /// Whether every third one works at half speed.
    pub is_uneven: bool,
    /// A new folder for their data and logs.
    pub folder: PathBuf,
    /// More arguments for each `meridian serve`.
    pub serve_args: Vec<String>,
    /// How many cores they get, all together.
    pub cores: ServerCores,
    /// Whether they ask for TLS. They always ask for login tokens.
    pub is_secure: bool,
    /// How many hostile players attack them. That needs TLS.
    pub attackers: usize,
    /// What to do to them.
    pub faults: FaultPlan,
}

impl TargetCluster {
    pub(crate) fn admin_urls(&self) -> Vec<String> {
        match self {
            Self::Local(_) | Self::Rig(_) => Vec::new(),
            Self::Joined { admin_urls, .. } => admin_urls.clone(),
        }
    }

    /// Those of a joined cluster's servers. The bench watches over its own.
    pub(crate) fn names(&self) -> &[String] {
        match self {
            Self::Local(_) | Self::Rig(_) => &[],
            Self::Joined { names, .. } => names,
        }
    }

    /// How its servers are started, if the bench starts them on this machine.
    pub fn local(&self) -> Option<&ClusterOptions> {
        match self {
            Self::Local(local) => Some(local),
            Self::Rig(_) | Self::Joined { .. } => None,
        }
    }

    /// What the bench does to its servers, if they are its own.
    pub fn faults(&self) -> Option<&FaultPlan> {
        match self {
            Self::Local(ClusterOptions { faults, .. }) | Self::Rig(RigOptions { faults, .. }) => {
                Some(faults)
            }
            Self::Joined { .. } => None,
        }
    }

    pub(crate) fn server_cores(&self) -> ServerCores {
        match self {
            Self::Local(local) => local.cores,
            Self::Rig(_) | Self::Joined { .. } => ServerCores::Shared,
        }
    }

    /// Where regions belong, if that is known, once a local cluster has been opened as `cluster`.
    pub(crate) fn map(&self, cluster: Option<&LocalCluster>) -> Result<Option<Map>> {
        match self {
            Self::Joined { map, .. } => Ok(map.as_deref().cloned()),
            Self::Local(_) | Self::Rig(_) => cluster.map(LocalCluster::map).transpose(),
        }
    }

    /// What gets bots in, once a local cluster has been opened as `cluster`.
    pub(crate) fn credentials(&self, cluster: Option<&LocalCluster>) -> Result<Credentials> {
        match (self, cluster) {
            (Self::Joined { credentials, .. }, _) => Ok(credentials.clone()),
            (_, Some(cluster)) => {
                let Keys { token_key, authority, .. } = cluster.keys();
                Credentials::read(Some(token_key), cluster.is_secure().then_some(authority))
            }
            (_, None) => Ok(Credentials::default()),
        }
    }
}

impl ClusterOptions {
    /// How many times as long as usual this server's work takes. One that joins is like the first.
    pub(crate) fn slowness(&self, server: usize) -> u16 {
        if self.is_uneven && server < self.servers && server % 3 == 2 { 2 } else { 1 }
    }

    /// Starts the servers, behind a proxy if the fault plan needs one. That runs `own_binary`.
    pub(crate) fn open(
        &self,
        own_binary: &Path,
        world: &World,
    ) -> Result<(LocalCluster, Option<Proxy>)> {
        let proxy = self
            .faults
            .hinders_links()
            .then(|| Proxy::start(own_binary, self.servers))
            .transpose()?;
        let mut plan = ClusterPlan::new(&self.binary, &self.folder, world.clone(), self.servers);
        plan.is_secure = self.is_secure;
        plan.is_other_release = self.binary != std::env::current_exe()?;
        if let Some(members) = self.faults.etcd_members {
            ensure!(preload::slowdown() == 1, "etcd's clocks can't be slowed; use another plan");
            plan.directory = DirectoryPlan::Etcd { members: members.get() };
        }
        let needs_library = self.faults.slows_disks() || self.is_uneven;
        let library = needs_library.then(preload::library).transpose()?;
        let token_key = format!("--token-key={}", Keys::make(&self.folder)?.token_key_flag());
        for (number, server) in plan.servers.iter_mut().enumerate() {
            if let ServerCores::Count(count) = self.cores {
                server.cores = Some(count);
            }
            server.args.clone_from(&self.serve_args);
            // A secure cluster gives its servers the key by itself.
            server.args.extend((!self.is_secure).then(|| token_key.clone()));
            server.domain = self.faults.domains.map(|count| format!("domain-{}", number % count));
            server.env.extend(
                library.clone().into_iter().chain([preload::slow_work(self.slowness(number))]),
            );
            if self.faults.slows_disks() {
                server.env.push(DiskSpeed::of(&self.folder, number).variable());
            }
            if let Some(proxy) = &proxy {
                server.peer_port = Some(proxy.address_of(number).port());
                server
                    .args
                    .extend(proxy.routes(number).map(|(to, at)| format!("--route={to}={at}")));
            }
        }
        Ok((LocalCluster::start(plan)?, proxy))
    }
}
