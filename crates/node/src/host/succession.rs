//! Between two owners of a region, commands are kept and passed on, so that none waits for a retry.

use std::time::Duration;

use bytes::Bytes;
use meridian_world::{Moment, RegionId};

use super::Host;
use crate::message::{ForHost, Message};

/// Longer than a planned change of owner takes. After that, commands are left to their senders.
const INTERREGNUM: Duration = Duration::from_millis(250);
const MAX_KEPT_BYTES: usize = 4 << 20;

/// The commands that have come for a region that isn't owned here.
pub(super) struct Kept {
    commands: Vec<u8>,
    /// Those that were passed on to this server. They go no further, so none can go in circles.
    inherited: Vec<u8>,
    until: Moment,
}

impl Host {
    /// Keeps commands for the region's next owner, if there is room.
    pub(super) fn keep(&mut self, region: RegionId, commands: &[u8], is_inherited: bool) -> bool {
        let until = self.now + INTERREGNUM;
        let empty = || Kept { commands: Vec::new(), inherited: Vec::new(), until };
        let kept = self.kept.entry(region).or_insert_with(empty);
        let bytes = if is_inherited { &mut kept.inherited } else { &mut kept.commands };
        let has_room = bytes.len() + commands.len() <= MAX_KEPT_BYTES;
        if has_room {
            bytes.extend_from_slice(commands);
        }
        has_room
    }

    /// This server has become the owner.
    pub(super) fn succeed(&mut self, region: RegionId) {
        self.announce_resignation(region);
        if let Some(Kept { commands, inherited, .. }) = self.kept.remove(&region) {
            self.enqueue(region, &[inherited, commands].concat(), true);
        }
    }

    /// Mirrors aren't told at once, so gateways go on sending here until the next owner speaks.
    pub(super) fn resign(&mut self, region: RegionId) {
        let Some(ownership) = self.owned.remove(&region) else { return };
        if ownership.is_open {
            tracing::debug!(%region, "no longer the owner");
            self.publisher.sign_off(&self.regions[&region]);
            self.resignations.insert(region, self.now + INTERREGNUM);
        }
        if let Some(unproposed) = ownership.slot {
            self.keep(region, &unproposed, false);
        }
    }

    pub(super) fn announce_resignation(&mut self, region: RegionId) {
        if self.resignations.remove(&region).is_some() {
            self.publisher.close(&self.regions[&region]);
        }
    }

    /// Passes kept commands to each leader that is known by now, and ends what has taken too long.
    pub(super) fn tend_successions(&mut self) {
        let (now, me) = (self.now, self.settings.me);
        self.kept.retain(|&region, kept| {
            let has_time = now < kept.until;
            if let Some(leader) = self.replicas.leader(region).filter(|leader| *leader != me)
                && has_time
                && !kept.commands.is_empty()
            {
                let commands = Bytes::from(std::mem::take(&mut kept.commands));
                self.mesh.send(leader, Message::Host(ForHost::PassOn(region, commands)));
            }
            self.counters.dropped_commands += u64::from(!has_time);
            has_time && !(kept.commands.is_empty() && kept.inherited.is_empty())
        });
        for (region, _) in self.resignations.extract_if(.., |_, due| now >= *due) {
            self.publisher.close(&self.regions[&region]);
        }
    }
}
