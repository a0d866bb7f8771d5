//! What an owner reads of its region's outbox, which has an ordered *lane* to each target.

use meridian_world::{RegionId, Stamp};

use crate::{Region, Shipment, Volume};

/// Few notes ever follow a lane's newest record, but for a census's.
const NOTES_LOOKED_PAST: usize = 3;

impl Region {
    /// The regions for which handoffs are waiting, each with how many it has confirmed so far.
    pub fn targets(&self) -> impl Iterator<Item = (RegionId, u64)> {
        self.outbox().targets().map(|target| (target, self.confirmed_by(target)))
    }

    /// The regions whose lanes the last entry has added to, or taken from.
    pub fn changed_targets(&self) -> impl Iterator<Item = RegionId> {
        self.outbox().changed_targets()
    }

    /// How many records are in the outbox.
    pub fn departed_count(&self) -> usize {
        self.outbox().record_count()
    }

    /// When the newest record that waits for `target` departed, if the lane has any.
    pub fn last_departure_to(&self, target: RegionId) -> Option<Stamp> {
        let newest = self.outbox().numbered_from(target, 0).rev().take(1 + NOTES_LOOKED_PAST);
        newest.map(|(_, handoff)| handoff.departed()).find(|&it| it > Stamp(0))
    }

    /// That of the first handoff for `target` from number `from` on, if there is one.
    pub fn next_volume_for(&self, target: RegionId, from: u64) -> Option<Volume> {
        self.outbox().numbered_from(target, from).next().map(|(_, handoff)| handoff.volume())
    }

    /// The handoffs waiting for `target`, from number `from` on.
    pub fn ship(&self, target: RegionId, from: u64) -> Option<Shipment> {
        self.ship_within(target, from, Volume::UNLIMITED)
    }
}
