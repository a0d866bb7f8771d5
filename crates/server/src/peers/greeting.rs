//! What the ends of a link say about the link itself.
//!
//! Each begins with a [`Greeting`]. The end that was dialled then sends a welcome or a refusal, and
//! no other packet passes before a welcome.

use meridian_placement::{Contact, DataFolder, Identity, Map};
use meridian_world::{ServerId, World};
use serde::{Deserialize, Serialize};

use super::{gate::Refusal, inlet::Lane};
use crate::forks::ForkNotice;

/// The version of everything that servers say to each other. Raise it when a message changes.
pub const FORMAT: u32 = 23;

/// Its size doesn't depend on that of the cluster.
#[derive(Clone, Serialize, Deserialize)]
pub struct Greeting {
    pub cluster: u64,
    pub world: World,
    pub from: ServerId,
    /// What the link is for. Only the word of the end that dialled counts.
    pub lane: Lane,
    /// Drawn at random when its process started, so that no copy of its folder has it.
    pub incarnation: u64,
    /// Where it says that it listens.
    pub address: String,
    pub folder: Option<DataFolder>,
    pub identity: Identity,
    /// The number of the last forced recovery that it knows of.
    pub last_recovery: u32,
    /// That of its map.
    pub revision: u64,
    pub contact: Contact,
}

/// Follows an empty packet.
#[derive(Serialize, Deserialize)]
pub enum Control {
    Welcome,
    Refusal(Refusal),
    /// These parts of the sender's greeting have changed.
    Update(Identity, u32, Contact),
    Fork(ForkNotice),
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
    #[error(transparent)]
    Refused(#[from] Refusal),
}

impl Greeting {
    /// The greeting of one process. Unless it has an `address` of its own, it goes by the map's.
    pub fn new(from: ServerId, incarnation: u64, address: Option<String>, map: &Map) -> Self {
        let listed = || map.members.get(&from).map(|member| member.peer_address.clone());
        Self {
            cluster: map.cluster,
            world: map.world.clone(),
            from,
            lane: Lane::Hosts,
            incarnation,
            address: address.or_else(listed).unwrap_or_default(),
            folder: map.folders.get(&from).copied(),
            identity: map.history.identity(),
            last_recovery: map.history.last_recovery(),
            revision: map.revision,
            contact: map.contact,
        }
    }

    pub fn follow(&mut self, map: &Map) {
        let address = Some(self.address.clone());
        *self = Self { lane: self.lane, ..Self::new(self.from, self.incarnation, address, map) };
    }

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
