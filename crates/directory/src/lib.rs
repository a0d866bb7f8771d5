//! Who is in the cluster and where replicas belong, kept in etcd or in an embedded store.
//!
//! Every server writes a [`Report`] about itself each second, and watches the [`Ledger`]. One of
//! them is elected coordinator, reads the reports, and edits the ledger when something has changed.
//! Nothing on the way of a change asks the directory, so the world goes on while it is down.
//!
//! # Rules
//!
//! - **The coordinator goes by reports.** A server gets work once it hears all that its peers hear, and an
//!   absence counts only while most servers are at work. (`reach.rs`)
//! - **Servers that share a kernel are one failure domain**, unless they are given others. The domain keeps
//!   its name through a reboot, so no copy moves. (`machines.rs`)
//! - **A server on a new data folder is ready only once every region has all its copies**, since an
//!   orchestrator then deletes an old server's disk. (`coordinator/newcomers.rs`)
//! - **A new release writes nothing until its cluster has accepted it**, so the old one can still take over.
//!   (`upgrade.rs`; `journal/upgrades.md`)
//! - **A cluster has one identity, and only its directory judges a folder.** A restore, a move or a forced
//!   recovery draws a new identity. A folder whose identity the directory never had halts alone, and only an
//!   operator's command fills an empty directory. The ledger also says which folder has each server's name.
//!   (`journal/identity.md`, `journal/bugs/l4-woken-server-evicts-replacement.md`)

mod aftermath;
mod cache;
#[cfg(test)]
mod capacity;
mod compaction;
mod coordinator;
mod directory;
mod document;
mod election;
mod error;
mod folder;
#[cfg(test)]
mod fuzz;
mod generation;
mod ledger;
mod machines;
mod member;
mod membership;
mod note;
mod old_history;
mod order;
mod passed_over;
mod reach;
mod recovery;
mod report;
mod reporter;
mod restore;
mod status;
mod store;
mod tenure;
mod unused_recoveries;
mod upgrade;

pub use aftermath::max_listed_ids;
pub use cache::{ledger_format_of_folder, name_of_folder, world_of_folder};
pub use directory::Directory;
pub use error::Error;
pub use folder::lock_folder;
pub use ledger::{Ledger, Listing, Phase};
pub use membership::Membership;
pub use order::Order;
pub use recovery::{Affected, Ids, KeptCopy, ORDERS_LAPSE_AFTER, Permit, Recovery, Risk, Stopped};
pub use report::{CertificateLife, CrowdShare, Health, Owned, Profile, Report};
pub use restore::IfMissing;
pub use status::{CrowdStatus, RegionStatus, Remainder, ServerStatus, Status};
pub use store::{EmbeddedService, EtcdTls, MAX_ANSWER_BYTES};
pub use upgrade::await_upgrade;

/// The format of the directory's records.
pub const FORMAT: u32 = document::FORMAT.0;
