//! What each player has used of its caps, over all its connections.

#[cfg(test)]
mod tests;

use std::{collections::BTreeMap, mem, time::Duration};

use meridian_world::{Change, ControlChange, Edit, HashMap, Moment, ObjectId, Refusal, ServerId};

use crate::{
    Caps, Denial, Identity, Usage,
    totals::{AccountId, REPORT_INTERVAL, REPORT_LIFE, Report, Standing, Totals, Use},
};

/// In the whole cluster. It is enough for a client that is racing several Hellos, while an old
/// connection has yet to die. A connection has at most one view, so this caps those too.
pub(crate) const MAX_CONNECTIONS: usize = 8;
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
/// A new layer or holder has all of an object's data sent to every viewer again. A new threshold may
/// bring a whole set to each of the player's views, and costs this much for each.
const RESTATEMENT_COST: usize = 20;
/// A change leaves a receipt on any id, used or not, until the retry limit. One
/// session's refusals on one id share a receipt, so only the first costs this much more.
const NEW_ID_COST: usize = 10;
/// Moves that come in one tick reach a viewer as one, but every event is sent.
const EVENT_COST: usize = 5;
/// The feeds carry all of an object's data and extras when any property or garment changes.
const PROPERTIES_COST: usize = 2;
/// Data is sent on to every viewer of its object.
const DATA_BYTES_A_MESSAGE: usize = 64;
/// A call goes to only one service.
const CALL_BYTES_A_MESSAGE: usize = 256;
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
    /// The latest `paid_until` and `kept_from` that any account has had. They spare most checks a cache miss.
    latest_paid_until: Moment,
    latest_kept_from: Moment,
    totals: Totals,
    reported_at: Moment,
    next_report: Moment,
    stretch: f32,
}

#[derive(Default)]
struct Account {
    /// When each of its connections here was welcomed.
    connections: Vec<Moment>,
    /// Those from before this are too many for the cluster.
    kept_from: Moment,
    /// How many it has to other servers, and until when that is believed.
    elsewhere: (u32, Moment),
    /// When the player would have finished sending all that it has, at its capped rate.
    paid_until: Moment,
    /// What it has spent here since the last report to its counting server.
    unreported_us: u32,
}

impl Account {
    fn all_connections(&self, now: Moment) -> usize {
        let (elsewhere, until) = self.elsewhere;
        self.connections.len() + if now < until { elsewhere as usize } else { 0 }
    }
}

impl Accounts {
    /// Holds every player to `caps`.
    pub fn new(caps: Caps) -> Self {
        Self {
            caps,
            accounts: HashMap::default(),
            latest_paid_until: Moment(0),
            latest_kept_from: Moment(0),
            totals: Totals::default(),
            reported_at: Moment(0),
            next_report: Moment(0),
            stretch: 1.0,
        }
    }

    /// Says how many times slower than real time `now` is running. Rates are in real time.
    pub fn set_stretch(&mut self, stretch: f32) {
        self.stretch = stretch;
    }

    /// Whether no player is here, or has been lately.
    pub fn is_empty(&self) -> bool {
        self.accounts.is_empty()
    }

    /// Judges a Hello. Call it for each one whose token is good, before any other work.
    pub fn charge_hello(&mut self, now: Moment, who: &Identity) -> Result<(), Denial> {
        let was_ahead = self.is_ahead_of_rate(now, who);
        if self.charge(now, who, HELLO_COST).is_err() || was_ahead {
            return Err(Denial::AheadOfRate);
        }
        match self.account(who) {
            Some(it) if it.connections.len() >= 2 * MAX_CONNECTIONS => {
                Err(Denial::TooManyConnections)
            }
            _ => Ok(()),
        }
    }

    /// Counts a connection that is welcomed `now`. The player's oldest ones make room for it.
    pub fn connect(&mut self, now: Moment, who: &Identity) {
        let Some(Account { connections, kept_from, .. }) = self.open(who) else { return };
        connections.push(now);
        if let Some(excess @ 1..) = connections.len().checked_sub(MAX_CONNECTIONS) {
            *kept_from = (*kept_from).max(*connections.select_nth_unstable(excess).1);
            let kept_from = *kept_from;
            self.latest_kept_from = self.latest_kept_from.max(kept_from);
        }
    }

    /// Undoes the [`Self::connect`] that was `then`.
    pub fn disconnect(&mut self, then: Moment, who: &Identity) {
        if let Some(Account { connections, .. }) = self.open(who)
            && let Some(at) = connections.iter().position(|&it| it == then)
        {
            connections.swap_remove(at);
        }
    }

    /// Fails if a connection that was welcomed `then` must make room for the player's newer ones.
    pub fn check_connection(&self, then: Moment, who: &Identity) -> Result<(), Denial> {
        if then < self.latest_kept_from && self.account(who).is_some_and(|it| then < it.kept_from) {
            return Err(Denial::TooManyConnections);
        }
        Ok(())
    }

    /// Counts what a client has sent besides messages, which was as much work as so many of them.
    pub fn charge_overhead(
        &mut self,
        now: Moment,
        who: &Identity,
        messages: usize,
    ) -> Result<(), Denial> {
        self.charge(now, who, messages)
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

    /// Counts the rest of a message that has turned out to be a call of so many `bytes`.
    pub fn charge_call(&mut self, now: Moment, who: &Identity, bytes: usize) -> Result<(), Denial> {
        self.charge(now, who, 1 + bytes / CALL_BYTES_A_MESSAGE)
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
        let views = || self.account(who).map_or(0, |it| it.all_connections(now)).max(1);
        let cost = |Change { edit, .. }: &Change| {
            let is_giant = edit.size_mm().is_some_and(|size_mm| self.caps.is_giant(size_mm));
            let base = match edit {
                _ if edit.threshold().is_some() => RESTATEMENT_COST * views(),
                // A login that names no threshold sets the world's, in any other views too.
                Edit::Login(..) if views() > 1 => RESTATEMENT_COST * views(),
                _ if is_giant => GIANT_COST,
                _ if edit.attachment().parent.is_some() => ATTACHMENT_COST,
                _ if is_restatement(edit) => RESTATEMENT_COST,
                Edit::Emit(_) => EVENT_COST,
                Edit::Update(_) if edit.properties().is_some() || edit.outfit().is_some() => {
                    PROPERTIES_COST
                }
                _ => 1,
            };
            base + edit.carried_bytes() / DATA_BYTES_A_MESSAGE
        };
        self.charge(now, who, changes.into_iter().map(cost).sum::<usize>().saturating_sub(1))
    }

    /// Counts so many `ids` that the player's token lacks, and that its connection changes for the first time.
    pub fn charge_new_ids(
        &mut self,
        now: Moment,
        who: &Identity,
        ids: usize,
    ) -> Result<(), Denial> {
        self.charge(now, who, ids * NEW_ID_COST)
    }

    /// A hint that this player is about to be charged.
    pub fn prefetch(&self, who: &Identity) {
        std::hint::black_box(self.account(who).map(|it| (it.paid_until, it.unreported_us)));
    }

    /// Whether any player may be [ahead of its rate](Self::is_ahead_of_rate).
    pub fn is_anyone_ahead(&self, now: Moment) -> bool {
        self.latest_paid_until - now > PUSH_BACK_AT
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
        (self.reported_at, self.next_report) = (now, now + REPORT_INTERVAL);
        let mut servers: Vec<_> = servers.into_iter().collect();
        servers.sort_unstable();
        let mut reports = BTreeMap::<_, Vec<_>>::new();
        self.accounts.retain(|&id, account| {
            if account.unreported_us > 0 || !account.connections.is_empty() {
                let report = reports.entry(id.counting_server(&servers)).or_default();
                let ages_ms = account
                    .connections
                    .iter()
                    .map(|&then| (now - then).as_millis().try_into().unwrap_or(u32::MAX))
                    .collect();
                report.push((id, Use { spent_us: mem::take(&mut account.unreported_us), ages_ms }));
            }
            !account.connections.is_empty() || account.paid_until > now
        });
        self.totals.forget_the_idle(now);
        reports.into_iter().map(|(server, used)| (server, Usage(Report::Used(used)))).collect()
    }

    /// Takes a message `from` a server's accounts, and returns the answer to it if there is one.
    pub fn handle_usage(
        &mut self,
        now: Moment,
        from: ServerId,
        Usage(report): Usage,
    ) -> Option<Usage> {
        match report {
            Report::Used(used) => {
                let add = |(id, used)| Some((id, self.totals.add(now, from, id, used)?));
                let standings: Vec<_> = used.into_iter().filter_map(add).collect();
                (!standings.is_empty()).then_some(Usage(Report::Standings(standings)))
            }
            Report::Standings(standings) => {
                standings.into_iter().for_each(|(id, it)| self.take_standing(now, id, it));
                None
            }
        }
    }

    fn take_standing(&mut self, now: Moment, id: AccountId, standing: Standing) {
        let account = self.accounts.entry(id).or_default();
        let debt = Duration::from_micros(standing.debt_us.into());
        account.paid_until = (now + debt).max(account.paid_until);
        self.latest_paid_until = self.latest_paid_until.max(account.paid_until);
        account.elsewhere = (standing.elsewhere, now + REPORT_LIFE);
        if let Some(too_old_ms) = standing.too_old_ms {
            let too_old = self.reported_at.0.saturating_sub(1000 * u64::from(too_old_ms));
            account.kept_from = Moment(too_old + 1);
            self.latest_kept_from = self.latest_kept_from.max(account.kept_from);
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
        let paid_until = account.paid_until;
        account.unreported_us = account.unreported_us.saturating_add(charged.as_micros() as u32);
        self.latest_paid_until = self.latest_paid_until.max(paid_until);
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
        sets_control || patch.layer.is_some()
    })
}
