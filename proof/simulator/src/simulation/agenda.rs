//! Virtual time: what happens next.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::Moment;

use super::{pipes::Way, servers::Input};

pub(super) enum Event {
    /// For the process of this incarnation, or with `None` for whichever runs there.
    Server {
        server: usize,
        incarnation: Option<u64>,
        input: Input,
    },
    /// A supervisor starts a process that stopped itself.
    Supervise(usize),
    /// Something is due at one end of a client's connection.
    Pipe(usize, Way),
    /// A client's next cue.
    Cue(usize),
    ClientTimeout(usize),
    /// It is time to note which clients are in touch.
    Contacts,
    /// The operator looks for stopped regions.
    Operator,
    /// These name a fault by its position in the scenario.
    Backup(usize),
    Begin(usize),
    End(usize),
}

/// Events of the same moment happen in the order in which they were added.
pub(super) struct Agenda {
    pub now: Moment,
    events: BTreeMap<(Moment, u64), Event>,
    added: u64,
    most_events: u64,
}

impl Agenda {
    /// As they start, each two of so many `servers` exchange some dozens of packets.
    pub fn new(servers: usize) -> Self {
        let most_events = 20_000_000 + 100 * (servers as u64).pow(2);
        Self { now: Moment(0), events: BTreeMap::new(), added: 0, most_events }
    }

    pub fn at(&mut self, moment: Moment, event: Event) {
        self.added += 1;
        self.events.insert((moment.max(self.now), self.added), event);
    }

    pub fn after(&mut self, delay: Duration, event: Event) {
        self.at(self.now + delay, event);
    }

    /// Moves time on to the next event, or to `limit` if there is none until then.
    pub fn next_until(&mut self, limit: Moment) -> Option<Event> {
        let due = self.events.first_entry().filter(|next| next.key().0 <= limit);
        self.now = due.as_ref().map_or(limit.max(self.now), |next| next.key().0);
        assert!(self.added < self.most_events, "the run spins without getting anywhere");
        due.map(|next| next.remove())
    }
}
