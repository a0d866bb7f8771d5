//! All open connections, by name.

use meridian_gateway::ConnectionId;
use meridian_view::prefetch;
use meridian_world::{Moment, ServerId};

use crate::{Connection, Outlet};

pub(crate) struct Table<O> {
    /// The first is always empty: its index is [`ConnectionId::SERVER`]'s.
    slots: Vec<Option<Connection<O>>>,
    /// One for each slot. Most connections have nothing to do until their next frames, and their memory is cold.
    rests: Vec<Rest>,
    vacant: Vec<u32>,
    generation: u32,
}

/// So many steps may end without a look at a connection, and so many have.
#[derive(Clone, Copy, Default)]
struct Rest {
    steps: u8,
    taken: u8,
}

impl<O: Outlet> Table<O> {
    pub fn new() -> Self {
        Self {
            slots: Vec::from([None]),
            rests: vec![Rest::default()],
            vacant: Vec::new(),
            generation: 0,
        }
    }

    pub fn insert(&mut self, now: Moment, outlet: O) -> ConnectionId {
        let index = self.vacant.pop().unwrap_or_else(|| {
            self.slots.push(None);
            self.rests.push(Rest::default());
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
        self.rests[id.index()] = Rest::default();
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

    /// Leaves a connection that has just been sent a frame out of [`Self::awake`] until its next is due.
    pub fn rest(&mut self, id: ConnectionId, me: ServerId) {
        if let Some(steps) = self.get(id).map(|it| it.steps_of_rest(me)) {
            self.rests[id.index()] = Rest { steps, taken: 0 };
        }
    }

    /// Ends all rests.
    pub fn wake_all(&mut self) {
        self.rests.iter_mut().for_each(|rest| rest.steps = 0);
    }

    /// A step has ended. These are the connections that are not resting, each with the steps that it has just rested.
    pub fn awake(&mut self) -> impl Iterator<Item = (&mut Connection<O>, u8)> {
        self.slots.iter_mut().zip(&mut self.rests).filter_map(|(slot, rest)| {
            if rest.taken < rest.steps {
                rest.taken += 1;
                return None;
            }
            Some((slot.as_mut()?, std::mem::take(rest).taken))
        })
    }

    /// The slots of one in every `of` connections: a different share for each `turn`. Some may be vacant.
    pub fn share(&self, turn: usize, of: usize) -> impl Iterator<Item = usize> + use<O> {
        (turn % of..self.slots.len()).step_by(of)
    }

    /// The connection in a slot. The one that is `ahead` by so many slots is fetched meanwhile.
    pub fn id_in(&self, slot: usize, ahead: usize) -> Option<ConnectionId> {
        self.slots.get(slot + ahead).into_iter().for_each(prefetch);
        self.slots[slot].as_ref().map(Connection::id)
    }
}
