//! The messages that one server's services have sent, until they reach their players' connections.
//!
//! Nobody keeps a list of where players are, so a world that sends nothing pays nothing. All servers
//! are asked instead. One player has one parcel of messages on its way at a time, which keeps them
//! in order when its connection moves.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use meridian_gateway::ConnectionId;
use meridian_protocol::wire::Failure;
use meridian_world::{Moment, ServerId};

use crate::{
    Addressee,
    letter::{Address, Content, RequestId},
    mail::Mail,
};

/// A search costs a packet to each server and back, so those that are wanted in this time are made as one.
const ROUND: Duration = Duration::from_millis(80);
/// How long a server has to answer a search or a parcel.
const PATIENCE: Duration = Duration::from_secs(1);
/// A connection that is dead can seem open, so a player is sought again after this long.
const ADDRESS_LIFE: Duration = Duration::from_secs(2);
/// A message whose player keeps moving on is given up after this long.
const MESSAGE_LIFE: Duration = Duration::from_secs(10);
const MESSAGES_A_PARCEL: usize = 32;

#[derive(Default)]
pub(crate) struct Sends {
    queues: BTreeMap<Addressee, Queue>,
    searches: BTreeMap<u64, Search>,
    next_round: Moment,
}

/// All that is on its way to one player.
#[derive(Default)]
struct Queue {
    messages: VecDeque<Message>,
    stage: Stage,
    /// Its last connection has sent a parcel back. Until then it may be between two, and is sought again.
    moving_until: Moment,
}

pub(crate) struct Message {
    pub id: RequestId,
    pub sent_at: Moment,
    pub payload: Vec<u8>,
}

#[derive(Clone, Copy, Default)]
enum Stage {
    /// It waits for the next search.
    #[default]
    Unknown,
    /// With the newest connection found so far, after its age.
    Sought(Option<(u64, Address)>),
    /// Nothing waits.
    Idle(Sighting),
    /// The first `count` messages are in a parcel.
    Delivering { to: Sighting, parcel: u64, count: usize, since: Moment },
}

type Sighting = (Address, Moment);

struct Search {
    players: Vec<Addressee>,
    awaited: BTreeSet<ServerId>,
    began: Moment,
}

impl Sends {
    pub fn push(&mut self, now: Moment, to: Addressee, message: Message, mail: &mut Mail) {
        let queue = self.queues.entry(to.clone()).or_default();
        queue.messages.push_back(message);
        if let Stage::Idle(sighting) = queue.stage {
            queue.go_on(now, (to, sighting), mail);
        }
    }

    pub fn handle_found(
        &mut self,
        now: Moment,
        (server, number): (ServerId, u64),
        players: Vec<(Addressee, ConnectionId, u64)>,
        mail: &mut Mail,
    ) {
        let Some(search) = self.searches.get_mut(&number) else { return };
        for (name, id, age_ms) in players {
            if let Some(Queue { stage: Stage::Sought(newest), .. }) = self.queues.get_mut(&name) {
                *newest = newest.iter().copied().chain([(age_ms, (server, id))]).min();
            }
        }
        search.awaited.remove(&server);
        if search.awaited.is_empty() {
            self.end_search(now, number, mail);
        }
    }

    pub fn handle_receipt(
        &mut self,
        now: Moment,
        (name, number): (Addressee, u64),
        result: Result<(), Failure>,
        mail: &mut Mail,
    ) {
        let Some(queue) = self.queues.get_mut(&name) else { return };
        match queue.stage {
            Stage::Delivering { parcel, .. } if parcel != number => {}
            Stage::Delivering { .. } if result == Err(Failure::NoListener) => {
                (queue.stage, queue.moving_until) = (Stage::Unknown, now + PATIENCE)
            }
            Stage::Delivering { to, count, .. } => {
                queue.settle(count, result, mail);
                queue.go_on(now, (name, to), mail);
            }
            _ => {}
        }
    }

    pub fn tick(&mut self, now: Moment, running: &[ServerId], mail: &mut Mail) {
        if now < self.next_round || self.queues.is_empty() {
            return;
        }
        self.next_round = now + ROUND;
        while let Some((&number, oldest)) = self.searches.first_key_value()
            && (now - oldest.began > PATIENCE
                || !oldest.awaited.iter().any(|it| running.contains(it)))
        {
            self.end_search(now, number, mail);
        }
        self.queues.retain(|_, queue| queue.review(now, mail));
        let mut players = Vec::new();
        for (name, queue) in &mut self.queues {
            if let Stage::Unknown = queue.stage {
                queue.stage = Stage::Sought(None);
                players.push(name.clone());
            }
        }
        if !players.is_empty() {
            let (search, awaited) = (mail.fresh_number(), running.iter().copied().collect());
            mail.post_to_all(running, &Content::Seek { search, players: players.clone() });
            self.searches.insert(search, Search { players, awaited, began: now });
        }
    }

    fn end_search(&mut self, now: Moment, number: u64, mail: &mut Mail) {
        let search = self.searches.remove(&number).expect("it is under way");
        for name in search.players {
            let queue = self.queues.get_mut(&name).expect("it stays while it is sought");
            if let Stage::Sought(Some((_, address))) = std::mem::take(&mut queue.stage) {
                queue.go_on(now, (name, (address, now)), mail);
            } else if now >= queue.moving_until {
                // A later message may be for a player who has come since.
                let count = queue.messages.partition_point(|it| it.sent_at <= search.began);
                queue.settle(count, Err(Failure::NoListener), mail);
            }
        }
    }
}

impl Queue {
    /// Sends the next parcel, if there is anything to send and the address is still good.
    fn go_on(&mut self, now: Moment, (name, to): (Addressee, Sighting), mail: &mut Mail) {
        let (((server, id), found_at), count) = (to, self.messages.len().min(MESSAGES_A_PARCEL));
        self.stage = if now - found_at > ADDRESS_LIFE {
            Stage::Unknown
        } else if count == 0 {
            Stage::Idle(to)
        } else {
            let messages = self.messages.range(..count).map(|it| it.payload.clone()).collect();
            let parcel = mail.fresh_number();
            mail.post(server, Content::Deliver { to: (name, id), parcel, messages });
            Stage::Delivering { to, parcel, count, since: now }
        };
    }

    /// Gives up on what has waited too long. Returns whether the queue is still of use.
    fn review(&mut self, now: Moment, mail: &mut Mail) -> bool {
        match self.stage {
            Stage::Idle((_, found_at)) => return now - found_at <= ADDRESS_LIFE,
            Stage::Delivering { count, since, .. } if now - since > PATIENCE => {
                self.settle(count, Err(Failure::Interrupted), mail);
                self.stage = Stage::Unknown;
            }
            Stage::Delivering { .. } | Stage::Sought(_) => return true,
            Stage::Unknown => {}
        }
        let overdue = self.messages.partition_point(|it| now - it.sent_at > MESSAGE_LIFE);
        self.settle(overdue, Err(Failure::NoListener), mail);
        !self.messages.is_empty()
    }

    fn settle(&mut self, count: usize, result: Result<(), Failure>, mail: &mut Mail) {
        for message in self.messages.drain(..count) {
            mail.settle(message.id, result.map(|()| Vec::new()));
        }
    }
}
