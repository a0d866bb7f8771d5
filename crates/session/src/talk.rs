//! What a session lets its client do with calls and messages.

use meridian_access::{Identity, Role};
use meridian_gateway::ConnectionId;
use meridian_protocol::{
    Features,
    wire::{self, close::Reason, say::Kind, talk},
};
use meridian_talk::{Addressee, Caller, LineState, Lines};
use meridian_world::{Moment, ObjectId};

use crate::{
    Connection, Context, Outlet, Sessions, context::Shared, farewell::Farewell, line::Line,
};

/// A session's connection, its login and its avatar.
type Speaker<'a> = (ConnectionId, &'a Identity, Option<ObjectId>);

/// Lets messages find a new client. A service that views from a player's avatar is
/// not that player, but a world without tokens has no other kind of client.
pub(crate) fn welcome((id, who, avatar): Speaker, features: Features, cx: &mut Context) {
    let account = who.is_player().then(|| Addressee::Account(who.grant().subject.clone()));
    let avatar = avatar.filter(|_| who.is_player() || who.is_anonymous());
    if features.has(Features::TALK) {
        let names = account.into_iter().chain(avatar.map(Addressee::Avatar));
        cx.exchange.handle_welcome(cx.now, id, names.collect());
    }
}

pub(crate) fn serve(
    say: wire::Say,
    (id, who, avatar): Speaker,
    cx: &mut Context,
    shared: &mut Shared,
) -> Result<(), Farewell> {
    let role = who.grant().role;
    match say.kind.ok_or_else(|| Farewell::malformed("a Say is empty, or of an unknown kind"))? {
        Kind::Call(call) => {
            shared.accounts.charge_call(cx.now, who, call.payload.len())?;
            shared.counters.calls_made += 1;
            let caller = Caller { account: who.grant().subject.clone(), avatar };
            cx.exchange.handle_call(cx.now, (id, (role != Role::Operator).then_some(caller)), call);
        }
        Kind::Send(wire::Send { request, payload, to }) => {
            let to = to.ok_or_else(|| Farewell::malformed("a Send names no account or avatar"))?;
            let to = (role == Role::Service).then(|| to.into());
            shared.counters.messages_sent += 1;
            cx.exchange.handle_send(cx.now, (id, request), to, payload);
        }
        Kind::Offer(_) | Kind::Reply(_) if role != Role::Service => {
            return Err(Farewell::new(Reason::Forbidden, "only a service answers calls"));
        }
        Kind::Offer(offer) => cx.exchange.handle_offer(id, offer),
        Kind::Reply(reply) => cx.exchange.handle_reply(id, reply),
    }
    Ok(())
}

/// A client that has read anything in this time is not stuck.
const READING_WITHIN: std::time::Duration = std::time::Duration::from_millis(400);

/// A server's clients as its exchange sees them, at one moment.
pub struct TalkLines<'a, O>(pub &'a mut Sessions<O>, pub Moment);

impl<O: Outlet> TalkLines<'_, O> {
    fn line(&mut self, id: ConnectionId) -> Option<&mut Line<O>> {
        let (_, line) = self.0.get_mut(id).and_then(Connection::session_mut)?;
        Some(line).filter(|line| !line.is_muted())
    }
}

impl<O: Outlet> Lines for TalkLines<'_, O> {
    fn state(&mut self, id: ConnectionId) -> LineState {
        match self.line(id) {
            Some(line) if line.is_backed_up() => LineState::BackedUp,
            Some(_) => LineState::Open,
            None => LineState::Gone,
        }
    }

    fn is_catching_up(&mut self, id: ConnectionId) -> bool {
        let now = self.1;
        self.line(id).and_then(|it| it.stalled_for(now)).is_some_and(|it| it < READING_WITHIN)
    }

    fn defers_message(&mut self, id: ConnectionId) -> bool {
        let session = self.0.get_mut(id).and_then(Connection::session_mut);
        session.is_some_and(|(session, line)| session.defers_message(self.1, line))
    }

    fn tell(&mut self, id: ConnectionId, kind: talk::Kind) {
        let now = self.1;
        self.0.counters_mut().count_talk(&kind);
        if let Some(line) = self.line(id) {
            line.notice.talk = Some(Box::new(wire::Talk { kind: Some(kind) }));
            line.speak(now);
        }
    }
}
