//! The deals that wait for their turn, in a line for each connection.
//!
//! A deal ties its objects up from its pledges until its verdict, and regions give it up if that takes long. So only a few
//! are begun at once, and the rest wait here with nothing pledged. The lines take turns, and a connection that has little
//! under way never waits, so one service's burst delays no other's.

use std::collections::{BTreeMap, VecDeque};

use meridian_gateway::ConnectionId;
use meridian_world::limits;

pub(super) struct DealLines<T> {
    /// Those of the connections that have a deal with no answer yet.
    lines: BTreeMap<ConnectionId, Line<T>>,
    /// The connections that have a deal in line, the next to be served first.
    turns: VecDeque<ConnectionId>,
    all: Parts,
}

struct Line<T> {
    /// Each with the number of its parts.
    waiting: VecDeque<(T, usize)>,
    parts: Parts,
}

#[derive(Default)]
struct Parts {
    unanswered: usize,
    /// Those of the deals that have left the line, and still take up room.
    begun: usize,
}

impl<T> Default for DealLines<T> {
    fn default() -> Self {
        Self { lines: BTreeMap::new(), turns: VecDeque::new(), all: Parts::default() }
    }
}

impl<T> DealLines<T> {
    /// How many parts there are in all deals that have no answer yet.
    pub fn unanswered(&self) -> usize {
        self.all.unanswered
    }

    /// The same for one connection's.
    pub fn unanswered_of(&self, connection: ConnectionId) -> usize {
        self.lines.get(&connection).map_or(0, |it| it.parts.unanswered)
    }

    /// Puts a new deal of so many `parts` in line.
    pub fn push(&mut self, connection: ConnectionId, deal: T, parts: usize) {
        let new = || Line { waiting: VecDeque::new(), parts: Parts::default() };
        self.lines.entry(connection).or_insert_with(new).parts.unanswered += parts;
        self.all.unanswered += parts;
        self.push_again(connection, deal, parts);
    }

    /// The same for one that has had a turn which it couldn't use.
    pub fn push_again(&mut self, connection: ConnectionId, deal: T, parts: usize) {
        let waiting = &mut self.line(connection).waiting;
        waiting.push_back((deal, parts));
        if waiting.len() == 1 {
            self.turns.push_back(connection);
        }
    }

    /// Whether a deal has room to begin.
    pub fn is_due(&self) -> bool {
        self.next_turn().is_some()
    }

    fn next_turn(&self) -> Option<usize> {
        self.turns.iter().position(|it| {
            self.all.begun < limits::DEAL_PARTS_AT_ONCE
                || self.lines[it].parts.begun < limits::LIGHT_WRITER_REQUESTS
        })
    }

    /// The next such deal, which takes up room until [`Self::free_room`].
    pub fn poll(&mut self) -> Option<T> {
        let connection = self.turns.remove(self.next_turn()?)?;
        let line = self.line(connection);
        let (deal, parts) = line.waiting.pop_front().expect("only a line with a deal has a turn");
        line.parts.begun += parts;
        if !line.waiting.is_empty() {
            self.turns.push_back(connection);
        }
        self.all.begun += parts;
        Some(deal)
    }

    pub fn free_room(&mut self, connection: ConnectionId, parts: usize) {
        self.line(connection).parts.begun -= parts;
        self.all.begun -= parts;
    }

    /// A deal that takes up no room has been answered or dropped.
    pub fn end(&mut self, connection: ConnectionId, parts: usize) {
        self.all.unanswered -= parts;
        let line = self.line(connection);
        line.parts.unanswered -= parts;
        if line.parts.unanswered == 0 {
            self.lines.remove(&connection);
        }
    }

    fn line(&mut self, connection: ConnectionId) -> &mut Line<T> {
        self.lines.get_mut(&connection).expect("a line lasts until its deals have ended")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEAVY: [ConnectionId; 2] = [ConnectionId::new(1, 0), ConnectionId::new(2, 0)];

    #[test]
    fn bursts_take_turns_within_the_bound_and_hold_up_no_light_connection() {
        let mut lines = DealLines::default();
        for connection in HEAVY {
            (0..4000).for_each(|_| lines.push(connection, connection, 16));
        }
        let begun = Vec::from_iter(std::iter::from_fn(|| lines.poll()));
        assert_eq!(begun, HEAVY.repeat(limits::DEAL_PARTS_AT_ONCE / 32));

        let light = ConnectionId::new(3, 0);
        lines.push(light, light, 3);
        assert_eq!([lines.poll(), lines.poll()], [Some(light), None]);
        lines.free_room(HEAVY[1], 16);
        lines.end(HEAVY[1], 16);
        assert_eq!([lines.poll(), lines.poll()], [Some(HEAVY[0]), None]);
        assert_eq!(lines.unanswered_of(HEAVY[1]), 3999 * 16);
    }
}
