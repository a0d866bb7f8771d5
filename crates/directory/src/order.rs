//! All that an operator may change in a running cluster.

use std::num::NonZeroU32;

use meridian_world::{RegionId, ServerId};
use serde::{Deserialize, Serialize};

use crate::{Directory, Error, KeptCopy, Ledger, Recovery};

/// An operator's edit of the ledger. Servers go by name or id.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Order {
    /// Move all that these servers have to the others.
    Drain(Vec<String>),
    /// Give them work again.
    Undrain(Vec<String>),
    /// Declare these silent servers lost, so that regions are placed on those that run.
    GiveUp(Vec<String>),
    /// Restart stopped regions from one copy each.
    Recover(Vec<Recovery>),
    /// Delete copies that recoveries have set aside, which ends the last recovery.
    DropCopies(Vec<(ServerId, KeptCopy)>),
    /// Keep helpers ready for a crowd.
    Book {
        /// Where it will be.
        region: RegionId,
        /// How many are expected. `None` ends the booking.
        viewers: Option<NonZeroU32>,
    },
}

impl Directory {
    /// Writes all of `order` into the ledger, or none of it. The servers then carry it out.
    pub fn give(&self, order: &Order) -> Result<Ledger, Error> {
        self.edit(|ledger| match order {
            Order::Drain(servers) => servers.iter().try_for_each(|server| ledger.drain(server)),
            Order::Undrain(servers) => servers.iter().try_for_each(|server| ledger.undrain(server)),
            Order::GiveUp(servers) => servers.iter().try_for_each(|server| ledger.give_up(server)),
            Order::Book { region, viewers } => ledger.book(*region, *viewers),
            Order::Recover(recoveries) => {
                ledger.recoveries = recoveries.iter().map(Recovery::abridged).collect();
                ledger.dropped_copies.clear();
                Ok(())
            }
            Order::DropCopies(copies) => {
                (ledger.recoveries, ledger.dropped_copies) = (Vec::new(), copies.clone());
                ledger.has_recovered = false;
                Ok(())
            }
        })
    }
}
