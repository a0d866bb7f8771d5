//! How much may be on its way from this server, unconfirmed.
//!
//! Handoffs that were sent all at once would take so long that they were sent again behind themselves.

use std::collections::BTreeMap;

use meridian_region::Volume;
use meridian_world::{ServerId, limits};

use super::{Class, flight::Flight, line::Line};

/// A lane may always have this much on its way, so that no other can keep it waiting.
const LANE_SHARE: Volume = Volume { records: 16, bytes: 4 << 10 };
/// So many lanes' shares may come to this before those with more than a share wait for each other.
const FULL_PROMPT_BYTES: usize = 4 * limits::CHANGE_WINDOW_BYTES;

/// One class of lanes to one server.
#[derive(Default)]
struct Window {
    line: Line,
    lanes: usize,
    volume: Volume,
}

/// This server's windows to every owner, itself among them.
#[derive(Default)]
pub(super) struct Windows {
    by_owner: BTreeMap<ServerId, [Window; Class::ALL.len()]>,
    /// Those of all lanes that aren't overdue. They all leave through one network card.
    bytes: usize,
}

impl Windows {
    fn get(&self, owner: ServerId, class: Class) -> Option<&Window> {
        Some(&self.by_owner.get(&owner)?[class as usize])
    }

    fn get_mut(&mut self, owner: ServerId, class: Class) -> &mut Window {
        &mut self.by_owner.entry(owner).or_default()[class as usize]
    }

    pub fn line(&mut self, owner: ServerId, class: Class) -> &mut Line {
        &mut self.get_mut(owner, class).line
    }

    /// Forgets the servers that own nothing, and so have nothing in their windows.
    pub fn keep_only(&mut self, is_an_owner: impl Fn(ServerId) -> bool) {
        self.by_owner.retain(|server, _| is_an_owner(*server));
    }

    pub fn add(&mut self, owner: ServerId, flight: &Flight) {
        let window = self.get_mut(owner, flight.class);
        window.lanes += 1;
        window.volume += flight.volume();
        self.bytes += timely_bytes(flight);
    }

    pub fn remove(&mut self, owner: ServerId, flight: &Flight) {
        let window = self.get_mut(owner, flight.class);
        window.lanes -= 1;
        window.volume -= flight.volume();
        self.bytes -= timely_bytes(flight);
    }

    /// The more servers there are, the more may be sending to each.
    fn most_lanes(&self) -> usize {
        (limits::LANES_IN_FLIGHT / self.by_owner.len().max(1)).max(limits::FEWEST_LANES_IN_FLIGHT)
    }

    /// Whether one more lane may send.
    pub fn is_open(&self, owner: ServerId, class: Class) -> bool {
        self.get(owner, class).is_some_and(|window| match class {
            Class::Prompt => window.lanes < self.most_lanes(),
            Class::Backlog | Class::Repeat => {
                window.lanes < 2 * self.most_lanes()
                    && window.volume.records < limits::RECORDS_IN_FLIGHT
                    && window.volume.bytes < limits::CHANGE_WINDOW_BYTES
            }
        })
    }

    /// Whether a handoff of this `volume` is too large to go to `owner` promptly just now.
    pub fn is_too_bulky(&self, owner: ServerId, volume: Volume) -> bool {
        volume.bytes > LANE_SHARE.bytes && self.has_full_prompt_bytes(owner)
    }

    fn has_full_prompt_bytes(&self, owner: ServerId) -> bool {
        self.get(owner, Class::Prompt).is_some_and(|it| it.volume.bytes >= FULL_PROMPT_BYTES)
    }

    /// Whether a new handoff to `owner` would wait for over a round trip, behind so many more lanes that are `booked`.
    pub fn is_crowded(&self, owner: ServerId, booked: usize) -> bool {
        let waiting = self.get(owner, Class::Prompt).map_or(0, |it| it.line.lanes());
        waiting + booked >= self.most_lanes() || self.has_full_prompt_bytes(owner)
    }

    /// How much more a lane may send, whose `flight` is in no window just now.
    pub fn room_for(&self, owner: ServerId, flight: &Flight) -> Volume {
        let (lanes, others) =
            self.get(owner, flight.class).map_or_else(Default::default, |it| (it.lanes, it.volume));
        let mut most = LANE_SHARE;
        most.records = most.records.max(limits::RECORDS_IN_FLIGHT / (1 + lanes));
        if !flight.progress().is_overdue() {
            most.records =
                most.records.max(limits::RECORDS_IN_FLIGHT.saturating_sub(others.records));
            most.bytes = most.bytes.max(limits::CHANGE_WINDOW_BYTES.saturating_sub(self.bytes));
        }
        let own = flight.volume();
        Volume {
            records: most.records.saturating_sub(own.records),
            bytes: most.bytes.saturating_sub(own.bytes),
        }
    }
}

fn timely_bytes(flight: &Flight) -> usize {
    if flight.progress().is_overdue() { 0 } else { flight.volume().bytes }
}
