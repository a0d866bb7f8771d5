//! The calls that one server's clients have made, from their choice of a service to their answers.

use std::{
    collections::{BTreeMap, BTreeSet},
    hash::BuildHasher,
    time::Duration,
};

use foldhash::quality::FixedState;
use meridian_gateway::ConnectionId;
use meridian_protocol::{CALL_LIFE, wire::Failure};
use meridian_world::{Moment, ServerId};

use crate::{
    Caller,
    letter::{Address, Content, RequestId},
    mail::Mail,
};

/// A server that has not listed its services for so long has none.
const LIST_LIFE: Duration = Duration::from_millis(1500);
/// A call waits so long for any service to listen, which is enough for one to change server.
const PATIENCE: Duration = Duration::from_secs(1);
/// A call for another service waits so long for the answers to its connection's earlier calls. Those have been read by then.
const LONGEST_TURN: Duration = Duration::from_secs(5);
const MAX_WAITING: usize = 8192;

/// Each server's services, with whether they take new calls, and when it listed them.
type Lists = BTreeMap<ServerId, (Vec<(ConnectionId, bool)>, Moment)>;

#[derive(Default)]
pub(crate) struct Calls {
    lists: Lists,
    lanes: BTreeMap<ConnectionId, Lane>,
    /// In all the lanes together.
    waiting: usize,
    /// By their rising numbers.
    placed: BTreeMap<u64, Placed>,
    /// The same, by when they were made.
    by_age: BTreeSet<(Moment, u64)>,
}

/// One connection's unanswered calls. Two addresses may be one service's old and new connections, so the calls go to one at a time.
#[derive(Default)]
struct Lane {
    /// By their turns, each with since when it may have lacked a service.
    waiting: BTreeMap<u64, (Call, Moment)>,
    /// Where its latest call went, and when.
    latest: Option<(Address, Moment)>,
    placed: usize,
}

pub(crate) struct Call {
    pub id: RequestId,
    pub made_at: Moment,
    pub caller: Caller,
    pub payload: Vec<u8>,
}

struct Placed {
    turn: u64,
    call: Call,
    service: Address,
}

/// All of a caller's calls go to one service, which keeps them in order. When a service comes or
/// goes, only its own share of the callers changes.
fn service_for(caller: &Caller, lists: &Lists) -> Option<Address> {
    let services = lists.iter().flat_map(|(&server, (services, _))| {
        services.iter().filter(|(_, is_open)| *is_open).map(move |&(id, _)| (server, id))
    });
    let lots = FixedState::with_seed(FixedState::default().hash_one(caller));
    services.max_by_key(|service| lots.hash_one(service))
}

impl Calls {
    pub fn place(&mut self, call: Call, mail: &mut Mail) {
        if self.waiting >= MAX_WAITING && service_for(&call.caller, &self.lists).is_none() {
            return mail.settle(call.id, Err(Failure::NoListener));
        }
        let (now, (from, _)) = (call.made_at, call.id);
        self.queue(now, mail.fresh_number(), call);
        self.advance(now, from, mail);
    }

    fn queue(&mut self, now: Moment, turn: u64, call: Call) {
        self.waiting += 1;
        self.lanes.entry(call.id.0).or_default().waiting.insert(turn, (call, now));
    }

    /// Places or gives up the calls of one connection that need wait no longer.
    fn advance(&mut self, now: Moment, from: ConnectionId, mail: &mut Mail) {
        let Some(lane) = self.lanes.get_mut(&from) else { return };
        while let Some(first) = lane.waiting.first_entry() {
            let service = service_for(&first.get().0.caller, &self.lists);
            let may_overtake = |(latest, at): (Address, Moment)| {
                lane.placed > 0 && Some(latest) != service && now - at <= LONGEST_TURN
            };
            match service {
                None if now - first.get().1 <= PATIENCE => return,
                None => mail.settle(first.remove().0.id, Err(Failure::NoListener)),
                Some(_) if lane.latest.is_some_and(may_overtake) => {
                    return first.into_mut().1 = now;
                }
                Some(service) => {
                    let ((turn, (call, _)), number) = (first.remove_entry(), mail.fresh_number());
                    let (caller, payload) = (call.caller.clone(), call.payload.clone());
                    mail.post(
                        service.0,
                        Content::Call { service: service.1, number, caller, payload },
                    );
                    self.by_age.insert((call.made_at, number));
                    self.placed.insert(number, Placed { turn, call, service });
                    (lane.latest, lane.placed) = (Some((service, now)), lane.placed + 1);
                }
            }
            self.waiting -= 1;
        }
    }

    fn take_placed(&mut self, number: u64) -> Option<Placed> {
        let placed = self.placed.remove(&number)?;
        self.by_age.remove(&(placed.call.made_at, number));
        self.lanes.get_mut(&placed.call.id.0).expect("it has a placed call").placed -= 1;
        Some(placed)
    }

    pub fn handle_reply(&mut self, number: u64, result: Result<Vec<u8>, Failure>, mail: &mut Mail) {
        if let Some(Placed { call, .. }) = self.take_placed(number) {
            mail.settle(call.id, result);
        }
    }

    /// The service has gone without reading this call. Another may have it, unless a later call has gone ahead.
    pub fn handle_return(&mut self, now: Moment, number: u64, mail: &mut Mail) {
        let Some(Placed { turn, call, service }) = self.take_placed(number) else { return };
        let listed = self.lists.get_mut(&service.0).into_iter().flat_map(|it| &mut it.0);
        listed.for_each(|(id, is_open)| *is_open &= *id != service.1);
        match self.lanes[&call.id.0].latest {
            Some((latest, _)) if latest == service => self.queue(now, turn, call),
            _ => mail.settle(call.id, Err(Failure::NoListener)),
        }
    }

    /// These are all of `server`'s services now.
    pub fn handle_list(
        &mut self,
        now: Moment,
        (server, services): (ServerId, Vec<(ConnectionId, bool)>),
        mail: &mut Mail,
    ) {
        let is_gone = |id: ConnectionId| services.iter().all(|(listed, _)| *listed != id);
        if self.lists.remove(&server).is_some_and(|(old, _)| old.iter().any(|it| is_gone(it.0))) {
            let orphans = self
                .placed
                .iter()
                .filter(|(_, it)| it.service.0 == server && is_gone(it.service.1));
            for number in Vec::from_iter(orphans.map(|(number, _)| *number)) {
                self.handle_reply(number, Err(Failure::Interrupted), mail);
            }
        }
        if !services.is_empty() {
            self.lists.insert(server, (services, now));
        }
    }

    /// Gives up on whatever has waited too long, or is on none of the `running` servers.
    pub fn tick(&mut self, now: Moment, running: &[ServerId], mail: &mut Mail) {
        let lost = self.lists.iter().filter_map(|(server, (_, listed_at))| {
            (now - *listed_at > LIST_LIFE || !running.contains(server)).then_some(*server)
        });
        for server in Vec::from_iter(lost) {
            self.handle_list(now, (server, Vec::new()), mail);
        }
        while let Some(&(made_at, number)) = self.by_age.first()
            && now - made_at > CALL_LIFE
        {
            self.handle_reply(number, Err(Failure::Interrupted), mail);
        }
        self.lanes.retain(|_, it| it.placed > 0 || !it.waiting.is_empty());
        let held_up = self.lanes.iter().filter(|(_, it)| !it.waiting.is_empty());
        for from in Vec::from_iter(held_up.map(|(from, _)| *from)) {
            self.advance(now, from, mail);
        }
    }
}
