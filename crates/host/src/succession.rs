//! Between two owners of a region, commands are kept and passed on, so that none waits for a retry.

use std::{collections::BTreeMap, mem};

use bytes::Bytes;
use meridian_world::{Moment, RegionId, ServerId, limits, timing};

/// The regions that are between two owners, as far as this server is concerned.
#[derive(Default)]
pub(crate) struct Successions {
    kept: BTreeMap<RegionId, Kept>,
    /// Regions that were owned here until just now, and when mirrors must be told so. Until then
    /// gateways go on sending here, unless the next owner has spoken.
    resignations: BTreeMap<RegionId, Moment>,
}

/// The commands that have come for a region that isn't owned here.
struct Kept {
    commands: Vec<u8>,
    /// Those that were passed on to this server. They go no further, so none can go in circles.
    inherited: Vec<u8>,
    until: Moment,
}

impl Successions {
    /// Keeps commands for the region's next owner, if there is room.
    pub fn keep(
        &mut self,
        now: Moment,
        region: RegionId,
        commands: &[u8],
        is_inherited: bool,
    ) -> bool {
        let until = now + timing::WAIT_FOR_SUCCESSOR;
        let empty = || Kept { commands: Vec::new(), inherited: Vec::new(), until };
        let kept = self.kept.entry(region).or_insert_with(empty);
        let bytes = if is_inherited { &mut kept.inherited } else { &mut kept.commands };
        let has_room = bytes.len() + commands.len() <= limits::MAX_KEPT_COMMAND_BYTES;
        if has_room {
            bytes.extend_from_slice(commands);
        }
        has_room
    }

    /// Whether anything waits for the region's next owner.
    pub fn has(&self, region: RegionId) -> bool {
        self.kept.contains_key(&region)
    }

    /// All that was kept for a region of which this server has become the owner.
    pub fn take(&mut self, region: RegionId) -> Option<Vec<u8>> {
        self.kept.remove(&region).map(|kept| [kept.inherited, kept.commands].concat())
    }

    /// Passes kept commands to each region's `successor` that is known by now. Returns for how many
    /// regions none came in time.
    pub fn pass_on(
        &mut self,
        now: Moment,
        successor: impl Fn(RegionId) -> Option<ServerId>,
        mut send: impl FnMut(ServerId, RegionId, Bytes),
    ) -> u64 {
        let given_up = self.kept.extract_if(.., |_, kept| now >= kept.until).count();
        self.kept.retain(|&region, kept| {
            if let Some(successor) = successor(region).filter(|_| !kept.commands.is_empty()) {
                send(successor, region, mem::take(&mut kept.commands).into());
            }
            !(kept.commands.is_empty() && kept.inherited.is_empty())
        });
        given_up as u64
    }

    /// This server no longer owns the region, but mirrors aren't told yet.
    pub fn resign(&mut self, now: Moment, region: RegionId) {
        self.resignations.insert(region, now + timing::WAIT_FOR_SUCCESSOR);
    }

    /// Whether mirrors had yet to be told of a resignation. The caller must tell them now.
    pub fn take_resignation(&mut self, region: RegionId) -> bool {
        self.resignations.remove(&region).is_some()
    }

    /// The resignations that mirrors must be told of by now.
    pub fn due_resignations(&mut self, now: Moment) -> impl Iterator<Item = RegionId> {
        self.resignations.extract_if(.., move |_, due| now >= *due).map(|(region, _)| region)
    }
}
