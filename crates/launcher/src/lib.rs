//! A whole cluster of real processes on this machine, for `meridian up`, benchmarks and tests.
//!
//! Nothing that it starts outlives this process, however that ends.

mod cluster;
mod directory;
mod founding;
mod keys;
mod plan;
mod port;
mod process;
mod server;

pub use cluster::LocalCluster;
pub use directory::LocalDirectory;
pub use keys::{Keys, client_authority, key_file, read_secret, read_signing_key, read_token_keys};
pub use plan::{ClusterPlan, DirectoryPlan, ServerPlan};
pub use port::Port;
pub use process::{Process, last_words};
pub use server::LEFT_LAST_COPIES;
