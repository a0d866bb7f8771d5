//! What each player has used of its caps, over all its connections.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, time::Duration};

use meridian_world::{Change, ControlChange, Edit, HashMap, Moment, ObjectId, Refusal, ServerId};

use crate::{
    Caps, Denial, Identity, Usage,
    totals::{AccountId, REPORT_INTERVAL, Report, Totals},
};

/// Enough for a client that is racing several Hellos, while an old connection has yet to die.
pub(crate) const MAX_CONNECTIONS: u32 = 8;
/// A player this far ahead of its message rate isn't read, or let in, until it has fallen back.
const PUSH_BACK_AT: Duration = Duration::from_secs(2);
/// One read can bring a great deal. Resending after a minute's outage still comes to less.
const CLOSE_AT: Duration = Duration::from_secs(60);

// How many messages each thing counts as. A plain move is one.
const HELLO_COST: usize = 5;
/// A new viewer is sent a whole set.
const WATCH_COST: usize = 5;
/// A giant that appears is sent whole to everyone for a long way around.
const GIANT_COST: usize = 20;
/// An attachment may send a whole group to another region.
const ATTACHMENT_COST: usize = 20;
/// A new threshold may bring the viewer a whole set. A new layer or holder has all of an object's data
/// sent to every viewer again.
const RESTATEMENT_COST: usize = 20;
/// Moves that come in one tick reach a viewer as one, but every event is sent.
const EVENT_COST: usize = 5;
/// The feeds carry all of an object's data and extras when any property changes.
const PROPERTIES_COST: usize = 2;
/// Data is sent on to every viewer of its object.
const DATA_BYTES_A_MESSAGE: usize = 64;
/// A long message takes time to decode, whatever is in it.
const BYTES_A_MESSAGE: usize = 8 << 10;

/// One server's accounts of players. Services and operators have none, and pass every check.
///
/// A request is charged before it is judged, so one that is refused costs as much as any other.
/// An error from any `charge` method ends the connection.
pub struct Accounts {
    caps: Caps,
    /// An account is kept after the player's last connection, until its messages are paid for.
    accounts: HashMap<AccountId, Account>,
    totals: Totals,
    next_report: Moment,
    stretch: f32,
}

#[derive(Default)]
struct Account {
    connections: u32,
    /// When the player would have finished sending all that it has, at its capped rate.
    paid_until: Moment,
    /// What it has spent here since the last report to its counting server.
    unreported_us: u32,
}

impl Accounts {
    /// Holds every player to `caps`.
    pub fn new(caps: Caps) -> Self {
        Self {
            caps,
            accounts: HashMap::default(),
            totals: Totals::default(),
            next_report: Moment(0),
            stretch: 1.0,
        }
    }

    /// Says how many times slower than real time `now` is running. Rates are in real time.
    pub fn set_stretch(&mut self, stretch: f32) {
        self.stretch = stretch;
    }

    /// Judges a Hello. Call it for each one whose token is good, before any other work.
    pub fn charge_hello(&mut self, now: Moment, who: &Identity) -> Result<(), Denial> {
        let was_ahead = self.is_ahead_of_rate(now, who);
        if self.charge(now, who, HELLO_COST).is_err() || was_ahead {
            return Err(Denial::AheadOfRate);
        }
        match self.account(who) {
            Some(it) if it.connections >= MAX_CONNECTIONS => Err(Denial::TooManyConnections),
            _ => Ok(()),
        }
    }

    /// Counts a connection that has been welcomed.
    pub fn connect(&mut self, who: &Identity) {
        self.open(who).into_iter().for_each(|account| account.connections += 1);
    }

    /// Undoes [`Self::connect`].
    pub fn disconnect(&mut self, who: &Identity) {
        self.open(who).into_iter().for_each(|account| account.connections -= 1);
    }

    /// Counts any message after the Hello. Call it before the message is decoded.
    pub fn charge_message(
        &mut self,
        now: Moment,
        who: &Identity,
        bytes: usize,
    ) -> Result<(), Denial> {
        self.charge(now, who, 1 + bytes / BYTES_A_MESSAGE)
    }

    /// Counts the rest of a message that has turned out to be a Watch.
    pub fn charge_watch(&mut self, now: Moment, who: &Identity) -> Result<(), Denial> {
        self.charge(now, who, WATCH_COST - 1)
    }

    /// Counts the rest of a message that has turned out to hold `changes`.
    pub fn charge_changes<'a>(
        &mut self,
        now: Moment,
        who: &Identity,
        changes: impl IntoIterator<Item = &'a Change>,
    ) -> Result<(), Denial> {
        if !who.is_player() {
            return Ok(());
        }
        let cost = |Change { edit, .. }: &Change| {
            let is_giant = edit.size_mm().is_some_and(|size_mm| self.caps.is_giant(size_mm));
            let base = match edit {
                _ if is_giant => GIANT_COST,
                _ if edit.attachment().parent.is_some() => ATTACHMENT_COST,
                _ if is_restatement(edit) => RESTATEMENT_COST,
                Edit::Emit(_) => EVENT_COST,
                Edit::Update(_) if edit.properties().is_some() => PROPERTIES_COST,
                _ => 1,
            };
            base + edit.carried_bytes() / DATA_BYTES_A_MESSAGE
        };
        self.charge(now, who, changes.into_iter().map(cost).sum::<usize>().saturating_sub(1))
    }

    /// Whether a player should not be read for now.
    pub fn is_ahead_of_rate(&self, now: Moment, who: &Identity) -> bool {
        self.account(who).is_some_and(|account| account.paid_until - now > PUSH_BACK_AT)
    }

    /// Judges a change from a session that views from `avatar`, as far as a gateway can.
    pub fn permit(
        &self,
        who: &Identity,
        avatar: Option<ObjectId>,
        change: &Change,
    ) -> Result<(), Refusal> {
        who.grant().permit(change, avatar, &self.caps)
    }

    /// The messages that are due to `servers`, which are all that can be reached, this one included.
    /// Call it several times a second. It also forgets the players who have gone and owe nothing.
    pub fn poll_usage(
        &mut self,
        now: Moment,
        servers: impl IntoIterator<Item = ServerId>,
    ) -> Vec<(ServerId, Usage)> {
        if now < self.next_report {
            return Vec::new();
        }
        self.next_report = now + REPORT_INTERVAL;
        let mut servers: Vec<_> = servers.into_iter().collect();
        servers.sort_unstable();
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        self.accounts.retain(|&id, account| {
            if account.unreported_us > 0 {
                let report = reports.entry(id.counting_server(&servers)).or_default();
                report.push((id, mem::take(&mut account.unreported_us)));
            }
            account.connections > 0 || account.paid_until > now
        });
        self.totals.forget_the_paid_up(now);
        reports.into_iter().map(|(server, spent)| (server, Usage(Report::Spent(spent)))).collect()
    }

    /// Takes a message from a server's accounts, and returns the answer to it if there is one.
    pub fn handle_usage(&mut self, now: Moment, Usage(report): Usage) -> Option<Usage> {
        match report {
            Report::Spent(spent) => {
                let debt = |(id, spent_us)| Some((id, self.totals.add(now, id, spent_us)?));
                let debts: Vec<_> = spent.into_iter().filter_map(debt).collect();
                (!debts.is_empty()).then_some(Usage(Report::Owed(debts)))
            }
            Report::Owed(debts) => {
                for (id, debt_us) in debts {
                    let paid_until = &mut self.accounts.entry(id).or_default().paid_until;
                    *paid_until = (now + Duration::from_micros(debt_us.into())).max(*paid_until);
                }
                None
            }
        }
    }

    fn charge(&mut self, now: Moment, who: &Identity, messages: usize) -> Result<(), Denial> {
        let Some(rate) = self.caps.messages_per_s.filter(|_| messages > 0) else { return Ok(()) };
        let stretch = self.stretch;
        let Some(account) = self.open(who) else { return Ok(()) };
        let cost = (Duration::from_secs(messages as u64) / rate.get()).div_f64(stretch.into());
        let room = CLOSE_AT.saturating_sub(account.paid_until - now);
        let charged = cost.min(room);
        account.paid_until = account.paid_until.max(now) + charged;
        account.unreported_us = account.unreported_us.saturating_add(charged.as_micros() as u32);
        if cost > room { Err(Denial::Flood(rate)) } else { Ok(()) }
    }

    fn account(&self, who: &Identity) -> Option<&Account> {
        self.accounts.get(&who.account()?)
    }

    fn open(&mut self, who: &Identity) -> Option<&mut Account> {
        Some(self.accounts.entry(who.account()?).or_default())
    }
}

fn is_restatement(edit: &Edit) -> bool {
    edit.extras_patch().is_some_and(|patch| {
        let sets_control = patch.control.is_some_and(|it| !matches!(it, ControlChange::Use(_)));
        sets_control || patch.layer.is_some() || patch.threshold.is_some()
    })
}
