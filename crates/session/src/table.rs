//! All open connections, by name.

use meridian_gateway::ConnectionId;
use meridian_view::prefetch;
use meridian_world::Moment;

use crate::{Connection, Outlet};

pub(crate) struct Table<O> {
    /// The first is always empty: its index is [`ConnectionId::SERVER`]'s.
    slots: Vec<Option<Connection<O>>>,
    vacant: Vec<u32>,
    generation: u32,
}

impl<O: Outlet> Table<O> {
    pub fn new() -> Self {
        Self { slots: Vec::from([None]), vacant: Vec::new(), generation: 0 }
    }

    pub fn insert(&mut self, now: Moment, outlet: O) -> ConnectionId {
        let index = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.slots.len() as u32 - 1
        });
        self.generation = self.generation.wrapping_add(1);
        let id = ConnectionId::new(index, self.generation);
        self.slots[id.index()] = Some(Connection::new(now, id, outlet));
        id
    }

    pub fn remove(&mut self, id: ConnectionId) -> Option<Connection<O>> {
        let connection = self.slots.get_mut(id.index())?.take_if(|open| open.id() == id)?;
        self.vacant.push(id.index() as u32);
        Some(connection)
    }

    pub fn get(&self, id: ConnectionId) -> Option<&Connection<O>> {
        self.slots.get(id.index())?.as_ref().filter(|open| open.id() == id)
    }

    pub fn get_mut(&mut self, id: ConnectionId) -> Option<&mut Connection<O>> {
        self.slots.get_mut(id.index())?.as_mut().filter(|open| open.id() == id)
    }

    pub fn prefetch(&self, id: ConnectionId) {
        self.slots.get(id.index()).into_iter().for_each(prefetch);
    }

    pub fn len(&self) -> usize {
        self.slots.len() - self.vacant.len() - 1
    }

    pub fn iter(&self) -> impl Iterator<Item = &Connection<O>> {
        self.slots.iter().flatten()
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut Connection<O>> {
        self.slots.iter_mut().flatten()
    }

    /// One in every `of` connections: a different share for each `turn`.
    pub fn share(&self, turn: usize, of: usize) -> Vec<ConnectionId> {
        self.slots.iter().skip(turn % of).step_by(of).flatten().map(Connection::id).collect()
    }
}
