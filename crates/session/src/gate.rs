//! The one way from a client to the regions, for every request that writes.
//!
//! The gateway takes a write only with a [`Pass`], which nothing outside this module can make. Inside it, each write
//!
//! - is charged to the step's intake, and counts as waiting until it is answered, so that a heavy writer is pushed back;
//! - waits at the [`Fence`] until the session's [lease](crate::lease) covers the moment that it came;
//! - carries what its region needs to tell a late copy: a change its sequence, a deal its id, and any other its number.
//!
//! Changes also wait for the view's word, and so have [a queue of their own](crate::held_changes). All else is a [`Write`].

mod changes;
mod deal_lines;
mod dealer;
mod rulings;
mod write;

use std::{collections::VecDeque, mem};

use meridian_gateway::{ConnectionId, Pending, Subject};
use meridian_region::{Answer, Operation};
use meridian_world::{Land, Moment, ObjectId, Refusal};

pub(crate) use self::dealer::Dealer;
use self::{dealer::Errand, rulings::Rulings, write::Write};
use crate::{
    Context, client::Client, context::Shared, held_changes::HeldChanges, requests::Requests,
    viewing::Viewing,
};

/// Shows that a write has come through the gate.
pub(crate) struct Pass(());

/// Writes that came `from` then on, by the steady clock, wait for word that the `avatar` is still the session's.
#[derive(Clone, Copy)]
pub(crate) struct Fence {
    pub avatar: ObjectId,
    pub from: Moment,
}

impl Fence {
    #[inline]
    pub fn holds(self, came: Moment) -> bool {
        came >= self.from
    }
}

/// One connection's.
pub(crate) struct Gate {
    /// Whether its session has had an earlier one.
    is_resumed: bool,
    changes: HeldChanges,
    /// Few connections write anything else.
    others: Option<Box<Others>>,
}

/// The limit on a connection's reads bounds it.
#[derive(Default)]
struct Others {
    /// Each with when it came by the steady clock, the oldest first.
    fenced: VecDeque<(Moment, Write)>,
    /// The avatar's region has just been found stopped, so it can't vouch for those.
    is_unvouched: bool,
    rulings: Rulings,
    /// The number of its last request for a journal's size.
    last_sizing: Option<u64>,
}

impl Gate {
    pub fn new(is_resumed: bool) -> Self {
        Self { is_resumed, changes: HeldChanges::default(), others: None }
    }

    /// Takes a write that is legal, and that the client may make.
    fn admit(&mut self, write: Write, client: &mut Client, cx: &mut Context, shared: &mut Shared) {
        charge(write.price(), shared);
        self.others.get_or_insert_default().fenced.push_back((cx.real_now, write));
        self.release_others(client, cx, shared);
        client.viewing.iter_mut().for_each(|it| it.keep_lease(cx));
    }

    /// Whether [`Self::release`] has anything to do that can't wait for a review.
    #[inline]
    pub fn is_due(&self, fence: Option<Fence>) -> bool {
        self.changes.has_passed(fence)
            || self.others.as_ref().is_some_and(|it| {
                it.is_unvouched
                    || it.rulings.has_questions()
                    || it.fenced.front().is_some_and(|(came, _)| has_passed(fence, *came))
            })
    }

    /// Sends on whatever no longer waits, and asks for the lease that the rest needs.
    pub fn release(&mut self, client: &mut Client, cx: &mut Context, shared: &mut Shared) {
        self.release_changes(client, cx, shared);
        self.release_others(client, cx, shared);
        if !self.changes.is_empty() || self.fenced().len() > 0 {
            client.viewing.iter_mut().for_each(|it| it.keep_lease(cx));
        }
    }

    /// Called ten times a second, for a client that has an avatar.
    pub fn review(&mut self, client: &mut Client, cx: &mut Context, shared: &mut Shared) {
        client.viewing().into_iter().for_each(|it| self.ask_view(it, shared));
        self.release(client, cx, shared);
    }

    fn release_others(&mut self, client: &mut Client, cx: &mut Context, shared: &mut Shared) {
        let Some(others) = &mut self.others else { return };
        let fence = client.fence();
        while let Some((_, write)) = others.fenced.pop_front_if(|it| has_passed(fence, it.0)) {
            others.send(write, client.id, cx, shared);
        }
        let is_ousted = client.viewing().is_some_and(|it| it.avatar.is_ousted());
        if mem::take(&mut others.is_unvouched) || is_ousted {
            for (came, write) in mem::take(&mut others.fenced) {
                let kept = refuse(write, is_ousted, client, shared);
                others.fenced.extend(kept.map(|it| (came, it)));
            }
        }
        for (region, pending) in others.rulings.take_questions() {
            cx.submit(Pass(()), (client.id, Subject::Region(region)), pending, None);
        }
    }

    /// Takes the answer to a touch of the avatar, which is `None` if its region has stopped.
    pub fn hear_of_lease(&mut self, now: Moment, answer: Option<Answer>, client: &mut Client) {
        let Some(Viewing { avatar, .. }) = client.viewing.as_deref_mut() else { return };
        match answer {
            Some(Answer::Touched(it)) => avatar.note_touch(now, Some(it)),
            Some(Answer::Unmet) => avatar.note_touch(now, None),
            _ => {
                avatar.lease.note_touch(false);
                avatar.fence().into_iter().for_each(|fence| self.changes.refuse_fenced(fence));
                self.others.iter_mut().for_each(|it| it.is_unvouched = true);
            }
        }
    }

    pub fn hear_of_ruling(
        &mut self,
        asked: (u64, Operation),
        answer: Option<Answer>,
        land: &Land,
        client: &mut Client,
        shared: &mut Shared,
    ) {
        let rulings = &mut self.others.get_or_insert_default().rulings;
        for (request, refusal) in rulings.handle_answer(asked, answer, land) {
            client.requests.answer_ruling(request, refusal, client.notice, &mut shared.counters);
        }
    }

    /// The unanswered writes that the gateway doesn't count as the connection's, and the refusals that wait for their time.
    /// Those count too, or the moment of the session's end would tell what they hide.
    pub fn withheld(
        &self,
        (connection, requests): (ConnectionId, &Requests),
        viewing: &Viewing,
        shared: &Shared,
    ) -> usize {
        let held = if viewing.avatar.is_taken_over() {
            // What waits for word of an avatar that another has taken will never go on, but a deal is told its outcome.
            let deals = self.fenced().filter(|it| matches!(it, Write::Deal { .. }));
            self.changes.questions().count() + deals.count()
        } else {
            self.changes.len() + self.fenced().len()
        };
        held + requests.withheld_refusals() + shared.dealer.waiting_for(connection)
    }

    fn fenced(&self) -> impl ExactSizeIterator<Item = &Write> {
        self.others.as_ref().map(|it| it.fenced.iter()).unwrap_or_default().map(|(_, it)| it)
    }
}

impl Others {
    fn send(&mut self, write: Write, from: ConnectionId, cx: &mut Context, shared: &mut Shared) {
        match write {
            Write::Deal { request, deal, born } => {
                shared.dealer.push((from, request), Errand::Make(deal, born))
            }
            Write::Verdict { request, verdict } => {
                shared.dealer.push((from, request), Errand::Restore(verdict, cx.timestamp()))
            }
            Write::Ruling(asked) => self.rulings.begin(asked, &cx.map.world.land),
            Write::JournalSize { request, region, bytes, may_be_resent } => {
                let operation = Operation::KeepJournal { request, bytes };
                let pending = Pending::new(operation, request, may_be_resent);
                cx.submit(Pass(()), (from, Subject::Region(region)), pending, None);
            }
        }
    }
}

fn has_passed(fence: Option<Fence>, came: Moment) -> bool {
    fence.is_none_or(|it| !it.holds(came))
}

/// Takes the `price` of some writes from what heavy writers may bring in this step. The unit is one change.
fn charge(price: usize, shared: &mut Shared) {
    shared.spare_intake = shared.spare_intake.saturating_sub(price);
}

/// Refuses a write that no lease will cover, since the avatar's region has stopped or the session `is_ousted`. Returns it
/// if it must go unanswered for now. A refusal says that no copy was made, and the session's end says nothing.
fn refuse(
    write: Write,
    is_ousted: bool,
    client: &mut Client,
    shared: &mut Shared,
) -> Option<Write> {
    let request = match write {
        Write::Deal { request, deal, born } => {
            shared.dealer.push((client.id, request), Errand::GiveUp(deal, born));
            return None;
        }
        _ if is_ousted => return Some(write),
        Write::Ruling(ref asked) if asked.is_resent => return Some(write),
        Write::JournalSize { may_be_resent: true, .. } => return Some(write),
        Write::Ruling(asked) => asked.request,
        Write::Verdict { request, .. } | Write::JournalSize { request, .. } => request,
    };
    let refusal = Some(Refusal::Unavailable);
    client.requests.answer_ruling(request, refusal, client.notice, &mut shared.counters);
    None
}
