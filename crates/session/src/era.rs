//! Whether a set that a client brings may have states that a restore has undone.
//!
//! A site that is put back starts with an empty directory, and gets a new origin when that is restored. Versions
//! then go back, and are made again with other contents. A server can't tell that from a directory that was only
//! lost, unless it ran all along. So a floor names its era, and a server trusts only those that it has lived through.

use meridian_placement::{Contact, Map};

/// A server's eras so far, the present one last. A world that was never restored is in era 0.
#[derive(Clone, Default)]
pub(crate) struct Eras(Vec<u32>);

impl Eras {
    pub fn follow(&mut self, map: &Map) {
        let is_empty = map.contact == Contact::Empty;
        let era = map.history.identity().origin() as u32 ^ u32::from(is_empty);
        if self.0.last() != Some(&era) {
            if is_empty {
                // Until now it went by its data folder, which may be a backup.
                self.0.clear();
            }
            self.0.push(era);
        }
    }

    pub fn present(&self) -> u32 {
        self.0.last().copied().unwrap_or(0)
    }

    pub fn includes(&self, era: u32) -> bool {
        self.0.contains(&era)
    }
}
