//! One server's clients that can be sent messages.

use std::collections::{BTreeMap, BTreeSet};

use meridian_gateway::ConnectionId;
use meridian_protocol::wire::{Failure, talk::Kind};
use meridian_world::Moment;

use crate::{Addressee, LineState, Lines};

#[derive(Default)]
pub(crate) struct Players {
    /// Each with when its connection was welcomed.
    by_name: BTreeSet<(Addressee, Moment, ConnectionId)>,
    by_connection: BTreeMap<ConnectionId, (Vec<Addressee>, Moment)>,
}

impl Players {
    pub fn add(&mut self, now: Moment, id: ConnectionId, names: Vec<Addressee>) {
        self.by_name.extend(names.iter().map(|name| (name.clone(), now, id)));
        self.by_connection.insert(id, (names, now));
    }

    pub fn remove(&mut self, id: ConnectionId) {
        let Some((names, since)) = self.by_connection.remove(&id) else { return };
        names.into_iter().for_each(|name| _ = self.by_name.remove(&(name, since, id)));
    }

    /// A player's newest connection, and its age in milliseconds. An older one may be dead already.
    pub fn find(&self, now: Moment, name: Addressee) -> Option<(Addressee, ConnectionId, u64)> {
        let beyond = (name, Moment(u64::MAX), ConnectionId::SERVER);
        let (found, since, id) = self.by_name.range(..&beyond).next_back()?;
        (*found == beyond.0).then(|| (beyond.0, *id, (now - *since).as_millis() as u64))
    }

    /// The name is checked, since a connection of an earlier process may have had the same id.
    pub fn deliver(
        &self,
        (name, id): (&Addressee, ConnectionId),
        messages: Vec<Vec<u8>>,
        lines: &mut impl Lines,
    ) -> Result<(), Failure> {
        if self.by_connection.get(&id).is_none_or(|(names, _)| !names.contains(name))
            || lines.defers_message(id)
        {
            return Err(Failure::NoListener);
        }
        match lines.state(id) {
            LineState::Open => {
                messages.into_iter().for_each(|it| lines.tell(id, Kind::Message(it)))
            }
            LineState::BackedUp => return Err(Failure::Congested),
            LineState::Gone => return Err(Failure::NoListener),
        }
        Ok(())
    }
}
