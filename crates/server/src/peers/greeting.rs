//! The first packet each way on a link. It is sent again when the history grows.

use std::collections::BTreeMap;

use meridian_placement::{DataFolder, History};
use meridian_world::{ServerId, World};
use serde::{Deserialize, Serialize};

use super::inlet::Lane;

/// The version of everything that servers say to each other. Raise it when a message changes.
const FORMAT: u32 = 16;

#[derive(Clone, Serialize, Deserialize)]
pub struct Greeting {
    pub cluster: u64,
    pub world: World,
    pub from: ServerId,
    /// What the link is for. Only the word of the end that dialled counts.
    pub lane: Lane,
    /// The data folder that each server runs on, by its map. That includes its own.
    pub folders: BTreeMap<ServerId, DataFolder>,
    /// All that it has heard of the world's history.
    pub history: History,
    /// The same with its notes of changes that it has proposed, and that no other server has yet.
    pub offered: Option<History>,
}

/// Why a server that holds the cluster's secret is turned away all the same.
#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Mismatch {
    #[error("its greeting is garbled")]
    Garbled,
    #[error("it speaks format {0}, and this server {FORMAT}; run the same release on both")]
    Format(u32),
    #[error("it belongs to cluster {0:016x}; give each cluster its own addresses and secret")]
    Cluster(u64),
    #[error("its world's config differs from this server's; point both at the same directory")]
    World,
    #[error("it says that it is server {0}; give each server its own id and address")]
    Server(ServerId),
    #[error("it runs on a data folder that has been replaced by another; stop it")]
    Replaced,
    #[error("its history contradicts this server's; see `meridian status`")]
    History,
}

impl Greeting {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(&(FORMAT, self)).expect("a greeting is plain data")
    }

    /// Compares a peer's greeting with this one, and returns it if it is of the same cluster.
    pub fn check(&self, packet: &[u8], dialled: Option<ServerId>) -> Result<Self, Mismatch> {
        let (format, rest) = postcard::take_from_bytes(packet).map_err(|_| Mismatch::Garbled)?;
        if format != FORMAT {
            return Err(Mismatch::Format(format));
        }
        let theirs: Self = postcard::from_bytes(rest).map_err(|_| Mismatch::Garbled)?;
        if theirs.cluster != self.cluster {
            Err(Mismatch::Cluster(theirs.cluster))
        } else if theirs.world != self.world {
            Err(Mismatch::World)
        } else if theirs.from == self.from || dialled.is_some_and(|id| id != theirs.from) {
            Err(Mismatch::Server(theirs.from))
        } else {
            Ok(theirs)
        }
    }
}
