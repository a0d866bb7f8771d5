//! The calls that one server's clients have made, from their choice of a service to their answers.

use std::{
    collections::{BTreeMap, VecDeque},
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
/// Once a call has been returned, none is placed for this long, so that those behind it are back too.
const RETURN_TIME: Duration = Duration::from_millis(60);
const MAX_UNPLACED: usize = 8192;

#[derive(Default)]
pub(crate) struct Calls {
    /// Each server's services, with whether they take new calls, and when it listed them.
    lists: BTreeMap<ServerId, (Vec<(ConnectionId, bool)>, Moment)>,
    /// Oldest first.
    unplaced: VecDeque<Call>,
    /// By their rising numbers.
    placed: BTreeMap<u64, Placed>,
    /// Those that have just missed their service. They go before the unplaced ones, at `resumes_at`.
    returned: BTreeMap<u64, Call>,
    resumes_at: Moment,
    /// For each connection that may have a placed call.
    routes: BTreeMap<ConnectionId, Route>,
}

/// Where a connection's latest calls have gone, from the `first` number to the `last`.
struct Route {
    service: Address,
    first: u64,
    last: u64,
}

pub(crate) struct Call {
    pub id: RequestId,
    pub made_at: Moment,
    pub caller: Caller,
    pub payload: Vec<u8>,
}

struct Placed {
    id: RequestId,
    made_at: Moment,
    service: Address,
}

impl Calls {
    /// All of a caller's calls go to one service, which keeps them in order. When a service comes or
    /// goes, only its own share of the callers changes.
    pub fn place(&mut self, call: Call, mail: &mut Mail) {
        let services = self.lists.iter().flat_map(|(&server, (services, _))| {
            services.iter().filter(|(_, is_open)| *is_open).map(move |&(id, _)| (server, id))
        });
        let lots = FixedState::with_seed(FixedState::default().hash_one(&call.caller));
        match services
            .max_by_key(|service| lots.hash_one(service))
            .filter(|_| self.returned.is_empty())
        {
            Some(service) => {
                let (Call { id, made_at, caller, payload }, number) = (call, mail.fresh_number());
                let route = self.routes.get(&id.0).filter(|it| it.service == service);
                let first = route.map_or(number, |it| it.first);
                self.routes.insert(id.0, Route { service, first, last: number });
                self.placed.insert(number, Placed { id, made_at, service });
                mail.post(service.0, Content::Call { service: service.1, number, caller, payload });
            }
            None if self.unplaced.len() < MAX_UNPLACED => self.unplaced.push_back(call),
            None => mail.settle(call.id, Err(Failure::NoListener)),
        }
    }

    pub fn handle_reply(&mut self, number: u64, result: Result<Vec<u8>, Failure>, mail: &mut Mail) {
        if let Some(call) = self.placed.remove(&number) {
            mail.settle(call.id, result);
        }
    }

    /// The service had gone before this call reached it.
    pub fn handle_return(&mut self, now: Moment, number: u64, caller: Caller, payload: Vec<u8>) {
        if let Some(Placed { id, made_at, .. }) = self.placed.remove(&number) {
            self.returned.insert(number, Call { id, made_at, caller, payload });
            self.resumes_at = now + RETURN_TIME;
        }
    }

    /// Places the returned calls again, but for those that a later one may have overtaken.
    fn resume(&mut self, now: Moment, mail: &mut Mail) {
        let returned = std::mem::take(&mut self.returned);
        let may_go = Vec::from_iter(returned.iter().map(|(&number, call)| {
            let is_back = |it: &Route| it.first <= number && returned.contains_key(&it.last);
            self.routes.get(&call.id.0).is_some_and(is_back) && now - call.made_at <= PATIENCE
        }));
        let later = std::mem::take(&mut self.unplaced);
        for (call, may_go) in returned.into_values().zip(may_go) {
            match may_go {
                true => self.place(call, mail),
                false => mail.settle(call.id, Err(Failure::NoListener)),
            }
        }
        later.into_iter().for_each(|call| self.place(call, mail));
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
            let is_orphan =
                |_: &_, it: &mut Placed| it.service.0 == server && is_gone(it.service.1);
            for (_, call) in self.placed.extract_if(.., is_orphan) {
                mail.settle(call.id, Err(Failure::Interrupted));
            }
        }
        if !services.is_empty() {
            self.lists.insert(server, (services, now));
            std::mem::take(&mut self.unplaced).into_iter().for_each(|call| self.place(call, mail));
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
        if now >= self.resumes_at && !self.returned.is_empty() {
            self.resume(now, mail);
        }
        let oldest = self.placed.keys().take(1).chain(self.returned.keys().take(1)).min();
        self.routes.retain(|_, it| oldest.is_some_and(|&oldest| it.last >= oldest));
        while let Some(call) = self.unplaced.pop_front_if(|it| now - it.made_at > PATIENCE) {
            mail.settle(call.id, Err(Failure::NoListener));
        }
        while let Some(oldest) = self.placed.first_entry()
            && now - oldest.get().made_at > CALL_LIFE
        {
            mail.settle(oldest.remove().id, Err(Failure::Interrupted));
        }
    }
}
