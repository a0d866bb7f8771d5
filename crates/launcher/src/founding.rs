//! Finishing a creation that was interrupted.
//!
//! Only the very processes that found a world start its regions empty, since any later one may have
//! lost its disk. So a file in the cluster's folder says that its first start has yet to end.

use std::{
    collections::BTreeMap,
    fs, io,
    path::{Path, PathBuf},
};

use meridian_directory::{Order, Recovery, Risk, Status};

const FILE: &str = "being-created";

pub(crate) struct Founding {
    folder: PathBuf,
}

impl Founding {
    pub fn in_folder(folder: &Path) -> Self {
        Self { folder: folder.to_owned() }
    }

    pub fn begin(&self) -> io::Result<()> {
        meridian_files::replace(&self.folder.join(FILE), |_| Ok(()))
    }

    pub fn is_unfinished(&self) -> bool {
        self.folder.join(FILE).exists()
    }

    pub fn finish(&self) -> io::Result<()> {
        fs::remove_file(self.folder.join(FILE))?;
        meridian_files::sync_folder(&self.folder)
    }
}

/// The order that starts the regions of which no server has a copy, once every server runs.
pub(crate) fn order_for_unstarted_regions(status: &Status) -> Option<Order> {
    let mut orders = BTreeMap::new();
    for server in &status.servers {
        for stopped in &server.health.as_ref()?.stopped {
            if stopped.risk != Risk::NoCopy || !stopped.unheard.is_empty() {
                return None;
            }
            let order = Recovery::new(server.incarnation?, server.uptime_ms, stopped);
            orders.insert(stopped.region, order);
        }
    }
    (!orders.is_empty()).then(|| Order::Recover(orders.into_values().collect()))
}
