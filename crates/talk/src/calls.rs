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
const MAX_UNPLACED: usize = 8192;

#[derive(Default)]
pub(crate) struct Calls {
    /// Each server's services, with whether they take new calls, and when it listed them.
    lists: BTreeMap<ServerId, (Vec<(ConnectionId, bool)>, Moment)>,
    /// Empty whenever a service takes calls.
    unplaced: VecDeque<Call>,
    /// By their rising numbers.
    placed: BTreeMap<u64, Placed>,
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
        match services.max_by_key(|service| lots.hash_one(service)) {
            Some(service) => {
                let (Call { id, made_at, caller, payload }, number) = (call, mail.fresh_number());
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
