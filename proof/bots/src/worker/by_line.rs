//! A table with a value for each connection.

use meridian_client::ConnectionId;
use meridian_index::prefetch;
use smallvec::SmallVec;

use super::lines::LineId;

/// A bot nearly always has one connection. Its value lies at a place that follows from the bot's
/// number, so it can be fetched ahead of time, which a hash table's can't.
pub struct ByLine<T>(Vec<SmallVec<[(ConnectionId, T); 1]>>);

impl<T> Default for ByLine<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T> ByLine<T> {
    pub fn insert(&mut self, id: LineId, value: T) {
        self.remove(id);
        if self.0.len() <= id.bot {
            self.0.resize_with(id.bot + 1, SmallVec::new);
        }
        self.0[id.bot].push((id.connection, value));
    }

    pub fn get_mut(&mut self, id: LineId) -> Option<&mut T> {
        let mut own = self.0.get_mut(id.bot)?.iter_mut();
        own.find(|(connection, _)| *connection == id.connection).map(|(_, value)| value)
    }

    pub fn remove(&mut self, id: LineId) {
        if let Some(own) = self.0.get_mut(id.bot) {
            own.retain(|(connection, _)| *connection != id.connection);
            own.shrink_to_fit();
        }
    }

    pub fn prefetch(&self, bot: usize) {
        if let Some(own) = self.0.get(bot) {
            prefetch(own);
        }
    }

    pub fn of_bot(&self, bot: usize) -> impl Iterator<Item = &T> {
        self.0.get(bot).into_iter().flatten().map(|(_, value)| value)
    }

    pub fn iter(&self) -> impl Iterator<Item = (LineId, &T)> {
        self.0.iter().enumerate().flat_map(|(bot, own)| {
            own.iter().map(move |&(connection, ref value)| (LineId { bot, connection }, value))
        })
    }
}
