//! Why a server is slow.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a slow server waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    /// Its machine is short of CPU.
    Cpu,
    /// Its disk takes long over an fsync.
    Disk,
    /// Its round trips to other servers are long.
    Network,
    /// It can't reach the directory, and so can't link with the servers that have joined lately.
    Directory,
}

impl fmt::Display for Cause {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Cpu => "its CPU",
            Self::Disk => "its disk",
            Self::Network => "its network",
            Self::Directory => "the directory",
        })
    }
}
