//! What to start.

use std::path::PathBuf;

use meridian_world::World;

/// A cluster to start, or to start again from its folder.
#[derive(Clone, Debug)]
pub struct ClusterPlan {
    /// The `meridian` program.
    pub binary: PathBuf,
    /// Whether that may be an older release, which could not read a ledger that this one wrote.
    pub is_other_release: bool,
    /// Holds all data and logs.
    pub folder: PathBuf,
    /// Created if the folder holds none. If it holds another, the start fails.
    pub world: World,
    /// In a new world, server `i` gets the id `i`.
    pub servers: Vec<ServerPlan>,
    /// Which directory to run.
    pub directory: DirectoryPlan,
    /// Whether clients need tokens and TLS, and the embedded directory the cluster's secret.
    pub is_secure: bool,
}

/// How one server differs from the default, which is free ports and a domain of its own.
#[derive(Clone, Debug, Default)]
pub struct ServerPlan {
    /// The number in its name and its folder's, if that isn't its place in the plan.
    pub number: Option<u16>,
    /// Where clients connect.
    pub client_port: Option<u16>,
    /// Where operators connect.
    pub admin_port: Option<u16>,
    /// Where other servers connect.
    pub peer_port: Option<u16>,
    /// Confines it to the first so many of the cores that this process may use.
    pub cores: Option<usize>,
    /// Its failure domain.
    pub domain: Option<String>,
    /// More arguments for `meridian serve`.
    pub args: Vec<String>,
    /// More environment variables.
    pub env: Vec<(String, String)>,
}

/// Which directory a local cluster runs.
#[derive(Clone, Copy, Debug)]
pub enum DirectoryPlan {
    /// The embedded one, inside this process.
    Embedded {
        /// A free one if `None`.
        port: Option<u16>,
    },
    /// Real etcd processes. `etcd` must be on the path.
    Etcd {
        /// How many.
        members: usize,
    },
}

impl ServerPlan {
    /// The name of the server with this number, which is also that of its folder.
    pub fn name_of(number: usize) -> String {
        format!("server-{number}")
    }
}

impl ClusterPlan {
    /// So many default servers, on the embedded directory.
    pub fn new(
        binary: impl Into<PathBuf>,
        folder: impl Into<PathBuf>,
        world: World,
        servers: usize,
    ) -> Self {
        Self {
            binary: binary.into(),
            is_other_release: false,
            folder: folder.into(),
            world,
            servers: vec![ServerPlan::default(); servers],
            directory: DirectoryPlan::Embedded { port: None },
            is_secure: false,
        }
    }
}
