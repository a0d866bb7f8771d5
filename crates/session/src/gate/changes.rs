//! The gate's part for changes, of which a player's may also wait for its view's word or for a read of its avatar.

use meridian_gateway::{Pending, Subject};
use meridian_protocol::{Submit, wire};
use meridian_region::{Answer, Operation, Submission};
use meridian_world::{Change, Edit, Layers, Moment, ObjectId, Outcome, Refusal, Viewpoint, World};

use super::{Gate, Pass, charge};
use crate::{
    Context,
    client::Client,
    context::Shared,
    farewell::Farewell,
    held_changes::{Accepted, Pin},
    merges::Merges,
    query::Query,
    requests::Sender,
    viewing::Viewing,
};

impl Gate {
    pub fn submit(
        &mut self,
        mut submit: Submit,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        let mut merges = Merges::check(&submit)?;
        let mut provisos = std::mem::take(&mut submit.provisos);
        let (submit, changes) = client.requests.accept(client.who, submit, cx, shared)?;
        charge(changes.len(), shared);
        if let Some(viewing) = client.viewing.as_mut().filter(|_| submit.is_resent) {
            viewing.avatar.note_resend(cx.real_now);
        }
        let fence = client.fence();
        let needs_lease =
            fence.is_some_and(|it| changes.iter().any(|(_, change)| change.id != it.avatar));
        if self.changes.has_passed(fence) {
            // Or each new change would be compared with seconds of old ones.
            self.release(client, cx, shared);
        }
        let submit = self.changes.complete(submit);
        client.requests.begin(submit, changes.iter().map(|(_, change)| change.id), cx);
        for (sequence, change) in changes {
            let grant = client.who.grant();
            if matches!(change.edit, Edit::Login(..)) && !submit.is_resent {
                // A later login may be refused, and leave the avatar with layers that were granted since the first.
                let may_keep_layers = sequence > 1 && self.changes.may_have_layers();
                self.changes.note_layers(may_keep_layers || !grant.layers.is_empty());
            }
            let needed =
                grant.needed_sight(&change, self.changes.may_have_layers()).zip(client.viewing());
            let (replaced, proviso) = (merges.take(sequence), provisos.remove(&sequence));
            let needs_pin = matches!(change.edit, Edit::Create(..))
                && client.who.is_player()
                && grant.avatar.is_some();
            let pin = if needs_pin { self.changes.await_pin() } else { Pin::None };
            let (came, layers) = (cx.real_now, None);
            let accepted =
                Accepted { sequence, change, came, replaced, proviso, submit, layers, pin };
            let is_fenced = self.changes.is_fenced(fence, &accepted);
            if needed.is_none() && self.lacks_layers_for(&accepted.change, client) {
                self.changes.push_until_read(cx.now, accepted);
            } else if needed.is_none()
                && !needs_pin
                && !is_fenced
                && !self.changes.blocks(&accepted.change)
            {
                self.forward((accepted, None), client, cx, shared);
            } else {
                needed.inspect(|(needed, viewing)| {
                    viewing.ask_if_seen((needed.object, cx.now), shared)
                });
                self.changes.push(cx.now, accepted, needed.map(|(needed, _)| needed));
            }
        }
        self.read_layers(client, cx);
        client.viewing.iter_mut().filter(|_| needs_lease).for_each(|it| it.keep_lease(cx));
        Ok(())
    }

    /// Whether the outcome of a `change` may depend on layers that have yet to be learned. It does if its object has
    /// fallen off another's hidden thing, which only that object's region knows, or if it names a parent.
    fn lacks_layers_for(&self, change: &Change, client: &Client) -> bool {
        !self.changes.knows_layers()
            && client.who.is_player()
            && client.fence().is_some_and(|it| it.avatar != change.id)
            && !matches!(change.edit, Edit::Create(..) | Edit::Login(..))
            && (change.edit.control().is_none() || change.edit.parent().is_some())
    }

    /// Reads the avatar, if a change waits for that. No player's own read is of this kind.
    fn read_layers(&mut self, client: &Client, cx: &mut Context) {
        if let Some(number) = self.changes.poll_read()
            && let Some(id) = client.who.grant().avatar
        {
            let near = client.viewing().and_then(|it| it.avatar.place());
            cx.ask(
                (client.id, Subject::Object(id)),
                (number, Query::ReadWithRevocations(id)),
                near,
            );
            cx.gateway.hasten(client.id, id);
        }
    }

    /// Takes the answer to that read, which is `None` if the avatar's region has stopped.
    pub fn hear_of_avatar(&mut self, number: u64, answer: Option<Answer>, client: &Client) {
        let found = answer.and_then(|it| layers_found(it, &client.who.grant().layers));
        self.changes.handle_read(number, found, client.viewing.is_some());
    }

    fn forward(
        &mut self,
        change: (Accepted, Option<Refusal>),
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) {
        let (id, sequence, replaced) =
            (change.0.change.id, change.0.sequence, change.0.replaced.clone());
        // A logout must not overtake the read.
        self.read_layers(client, cx);
        let Client { who, requests, viewing, notice, .. } = client;
        let avatar = viewing.as_mut().map(|viewing| &mut viewing.avatar);
        let from = Sender { pass: Pass(()), who, avatar, layers: self.changes.layers() };
        if let Err(refusal) = requests.forward(from, change, cx, shared) {
            for earlier in replaced.iter().flat_map(|it| it.sequences()) {
                requests.answer(id, earlier, Err(refusal), notice, &mut shared.counters);
            }
            requests.answer(id, sequence, Err(refusal), notice, &mut shared.counters);
        }
    }

    pub(super) fn release_changes(
        &mut self,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) {
        let is_blind = client.viewing().is_some_and(|viewing| viewing.avatar.is_gone());
        if let Some(viewing) = client.viewing().filter(|it| it.avatar.is_ousted()) {
            self.changes.give_up_sight_for(viewing.avatar.id());
        }
        for (accepted, veto) in self.changes.release(cx.now, is_blind, client.fence()) {
            client.requests.begin(accepted.submit, [].into_iter(), cx);
            let id = accepted.change.id;
            self.forward((accepted, veto), client, cx, shared);
            cx.gateway.hasten(client.id, id);
        }
    }

    /// Passes on the answer to a change, which is `None` if its region has stopped. Returns how many changes had been
    /// answered before.
    #[inline]
    pub fn answer_change(
        (now, world): (Moment, &World),
        (pending, answer): (Pending, Option<Answer>),
        Client { who, requests, viewing, notice, .. }: &mut Client,
        Shared { counters, caps, .. }: &mut Shared,
    ) -> u64 {
        let Operation::Change(Submission { change, as_avatar, .. }) = &pending.operation else {
            unreachable!("it is given only changes")
        };
        let stopped = Err(Refusal::Unavailable);
        let (outcome, region) = answer.as_ref().and_then(Answer::outcome).unzip();
        let (outcome, region) = (outcome.unwrap_or(stopped), region.zip(Some(&world.land)));
        let earlier = outcomes_of_replaced(answer.as_ref());
        let mut avatar = viewing.as_mut().filter(|_| *as_avatar).map(|it| &mut it.avatar);
        let explain = |sequence, outcome, notice: &mut wire::Notice| {
            if outcome == Err(Refusal::OverLimit) {
                let message = caps.explain_refusal(change, who.grant());
                notice.explanations.push(wire::Explanation { sequence, message });
            }
        };
        let replaced = pending.replaced.iter().flat_map(|it| it.sequences());
        for (at, sequence) in replaced.enumerate() {
            let outcome = earlier.get(at).copied().unwrap_or(stopped);
            avatar.iter_mut().for_each(|avatar| avatar.note_replaced());
            explain(sequence, outcome, notice);
            requests.answer(change.id, sequence, outcome, notice, counters);
        }
        if let Some(avatar) = avatar {
            avatar.note_answer(now, (pending.number, change), outcome, region);
        }
        explain(pending.number, outcome, notice);
        requests.answer(change.id, pending.number, outcome, notice, counters)
    }
}

/// What it asks of the client's view, and hears from that.
impl Gate {
    pub fn may_have_layers(&self) -> bool {
        self.changes.may_have_layers()
    }

    /// The view has said which private layers the player sees.
    #[inline]
    pub fn set_layers(&mut self, layers: &Layers) {
        self.changes.set_layers(layers);
    }

    pub(super) fn ask_view(&self, viewing: &Viewing, shared: &mut Shared) {
        self.changes.questions().for_each(|it| viewing.ask_if_seen(it, shared));
    }

    /// Asks the live view about what is waiting, unless that view has been asked.
    #[inline]
    pub fn ask_new_view(&mut self, viewing: &Viewing, shared: &mut Shared) {
        if self.changes.is_news_to(viewing.link().witness()) {
            self.ask_view(viewing, shared);
        }
    }

    /// The same for a view that is still opening.
    pub fn warn_opening_view(&mut self, viewing: &Viewing, shared: &mut Shared) {
        if viewing.link().opening().is_some_and(|at| self.changes.is_news_to_opening(at)) {
            self.ask_view(viewing, shared);
        }
    }

    /// Another view answers now, though it may have the same address.
    pub fn ask_again(&mut self) {
        self.changes.ask_again();
    }

    /// The view has said that it sees an object `from` there, or doesn't.
    pub fn hear_of_sight(
        &mut self,
        question: (ObjectId, Moment),
        from: Option<&Viewpoint>,
        client: &mut Client,
        cx: &mut Context,
        shared: &mut Shared,
    ) {
        self.changes.hear(question, from);
        self.read_layers(client, cx);
        self.release(client, cx, shared);
    }
}

/// The outcomes of the moves that a change stood for, by its `answer`.
fn outcomes_of_replaced(answer: Option<&Answer>) -> &[Outcome] {
    if let Some(Answer::Merged(merged)) = answer { &merged.earlier } else { &[] }
}

/// The private layers that a player sees, and its pin, by a region's `answer` to a read of its avatar. Another session may
/// have left that behind, with a better `token`.
fn layers_found(answer: Answer, token: &Layers) -> Option<(Layers, Pin)> {
    let Answer::ReadWithRevocations(found) = answer else { return None };
    let seen = found.object.iter().flat_map(|it| it.data.extras().settings.layers.iter());
    let layers = seen.filter(|&it| found.is_readers_avatar || token.contains(it)).chain(found.pin);
    Some((layers.collect(), found.pin.map_or(Pin::None, Pin::To)))
}
