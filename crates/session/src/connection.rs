//! One client's connection, from its upgrade to its end.

use meridian_balancer::Policy;
use meridian_gateway::ConnectionId;
use meridian_protocol::{
    Features, Malformed,
    wire::{self, close::Reason, request::Kind},
};
use meridian_world::{Moment, ServerId, timing};
use prost::Message;

use crate::{
    Context, Outlet, context::Shared, cut_reader::CutReader, farewell::Farewell, greeter,
    line::Line, session::Session, view_link::Address,
};

/// Before its Hello a client has no account to charge. A proxy may ping it, but no more than this.
const MAX_STRANGERS_OVERHEAD: usize = 16;

/// One client's connection.
pub struct Connection<O> {
    id: ConnectionId,
    line: Line<O>,
    heard_at: Moment,
    /// What it has sent before its Hello, counted in messages.
    early_overhead: usize,
    /// Each answer to an AskAfter gives it more time for its Hello, so it may send only one.
    has_asked: bool,
    stage: Stage,
}

#[expect(
    clippy::large_enum_variant,
    reason = "nearly all are sessions, and a box would cost each a cache miss"
)]
enum Stage {
    Ungreeted {
        since: Moment,
    },
    Greeted {
        at: Moment,
    },
    /// A spare, whose client is to be greeted again if its own server turns out to be gone.
    Asking {
        at: Moment,
        after: ServerId,
    },
    Session(Session),
}

impl<O: Outlet> Connection<O> {
    pub(crate) fn new(now: Moment, id: ConnectionId, outlet: O) -> Self {
        Self {
            id,
            line: Line::new(now, outlet),
            heard_at: now,
            early_overhead: 0,
            has_asked: false,
            stage: Stage::Ungreeted { since: now },
        }
    }

    /// Its name.
    pub fn id(&self) -> ConnectionId {
        self.id
    }

    /// The client's socket.
    pub fn outlet_mut(&mut self) -> &mut O {
        self.line.outlet_mut()
    }

    /// A hint that it is about to be sent a message. The connection itself should be in the cache by now.
    pub(crate) fn prefetch_notice(&self) {
        self.line.prefetch();
    }

    pub(crate) fn session(&self) -> Option<&Session> {
        if let Stage::Session(session) = &self.stage { Some(session) } else { None }
    }

    pub(crate) fn session_mut(&mut self) -> Option<(&mut Session, &mut Line<O>)> {
        if let Stage::Session(session) = &mut self.stage {
            Some((session, &mut self.line))
        } else {
            None
        }
    }

    /// Where it may hear what its viewer sees.
    pub(crate) fn witness(&self) -> Option<Address> {
        self.session()?.viewing()?.link().witness()
    }

    /// The one view that it listens to.
    pub(crate) fn view(&self) -> Option<Address> {
        self.session()?.viewing()?.link().address()
    }

    pub(crate) fn needs_attention(&self) -> bool {
        self.session().and_then(Session::viewing).is_some_and(|viewing| viewing.needs_attention())
    }

    /// Greets the client when it is time, and fails if no Hello has followed in time.
    pub(crate) fn await_hello(
        &mut self,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        let is_due = match self.stage {
            Stage::Greeted { at } | Stage::Asking { at, .. }
                if cx.now - at > timing::HELLO_TIME =>
            {
                return Err(Farewell::new(Reason::TooSlow, "no Hello came in time; send it first"));
            }
            Stage::Ungreeted { since } => {
                if cx.now - since > timing::HELLO_TIME {
                    cx.check_time()?;
                }
                cx.knows_the_time && cx.now - since >= cx.balancer.greeting_delay()
            }
            // A server that is cut off has lost the others through no fault of theirs.
            Stage::Asking { after, .. } => {
                cx.knows_the_time && !(cx.balancer.is_running(after) || cx.balancer.is_unfit())
            }
            Stage::Greeted { .. } | Stage::Session(_) => false,
        };
        if is_due {
            greeter::greet(&mut self.line.notice, cx, shared);
            self.line.speak(cx.now);
            self.stage = Stage::Greeted { at: cx.now };
        }
        Ok(())
    }

    pub(crate) fn handle_message(
        &mut self,
        bytes: &[u8],
        cx: &mut Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        let heard_at = std::mem::replace(&mut self.heard_at, cx.now);
        if cx.balancer.is_back_since(cx.now, heard_at) {
            // This is seconds of changes from a client that has most likely gone, and has sent them
            // again elsewhere. All clients' together would hold up every region.
            return Err(Farewell::new(
                Reason::Unavailable,
                "the server was paused or cut off; connect again",
            ));
        }
        self.line.cut_reader.check()?;
        let greeted_at = match &mut self.stage {
            Stage::Session(session) => return session.serve(bytes, &mut self.line, cx, shared),
            Stage::Ungreeted { since: at } | Stage::Greeted { at } | Stage::Asking { at, .. } => {
                *at
            }
        };
        let hello = match wire::Request::decode(bytes).map_err(Malformed::from)?.kind {
            Some(Kind::Hello(hello)) => hello,
            Some(Kind::AskAfter(it)) if !std::mem::replace(&mut self.has_asked, true) => {
                self.stage = Stage::Asking { at: greeted_at, after: ServerId(it.server) };
                return self.await_hello(cx, shared);
            }
            _ => return Err(Farewell::malformed("a connection starts with a Hello")),
        };
        self.stage = Stage::Session(greeter::welcome(
            (self.id, greeted_at),
            &hello,
            &mut self.line.notice,
            cx,
            shared,
        )?);
        // The end of this step may be further off than the client would wait, and it would try server after server.
        self.prepare_warning(cx.real_now, cx.policy);
        self.line.speak(cx.now);
        self.line.takes_parts = Features::known(hello.features).has(Features::PARTS);
        self.line.cut_reader = CutReader::new(Features::known(hello.features));
        Ok(())
    }

    pub(crate) fn handle_overhead(
        &mut self,
        messages: usize,
        cx: &Context,
        shared: &mut Shared,
    ) -> Result<(), Farewell> {
        if let Stage::Session(session) = &self.stage {
            return Ok(shared.accounts.charge_overhead(cx.now, session.who(), messages)?);
        }
        self.early_overhead += messages;
        if self.early_overhead > MAX_STRANGERS_OVERHEAD {
            return Err(Farewell::new(
                Reason::OverLimit,
                "too many pings or fragments; send a Hello first",
            ));
        }
        Ok(())
    }

    /// How many steps may end between two of its frames.
    fn steps_between_frames(&self, me: ServerId) -> u32 {
        // A relayed frame may come after the end of the step in which it was written.
        let is_relayed = self.view().is_some_and(|(server, _)| server != me);
        let viewing = self.session().and_then(Session::viewing);
        viewing.map_or(0, |viewing| viewing.steps_per_tick()) + u32::from(is_relayed)
    }

    /// It has just been sent a frame. [`Self::end_step`] would do nothing for so many steps.
    pub(crate) fn steps_of_rest(&self, me: ServerId) -> u8 {
        if self.line.is_watched() { 0 } else { self.steps_between_frames(me) as u8 }
    }

    fn prepare_warning(&mut self, real_now: Moment, policy: Policy) {
        if let Stage::Session(session) = &mut self.stage {
            self.line.set_patience(policy.silence);
            session.grant_credit(&mut self.line.notice, real_now, policy);
        }
    }

    /// Tells its client at once to be patient, and to merge its moves.
    pub(crate) fn warn(&mut self, cx: &Context) {
        if let Stage::Session(_) = &self.stage {
            self.prepare_warning(cx.real_now, cx.policy);
            self.line.speak(cx.now);
        }
    }

    /// Sends what has waited long enough for a frame, or a sign of life.
    pub(crate) fn end_step(
        &mut self,
        (now, me): (Moment, ServerId),
        (policy, stretch): (Policy, f32),
        rested: u8,
        buffer: &mut Vec<u8>,
    ) {
        if let Stage::Session(session) = &self.stage {
            let frames = (self.steps_between_frames(me), session.awaits_frame(policy));
            self.line.set_patience(policy.silence);
            self.line.note_silent_steps(rested.into());
            let rounds = policy.round.map(|round| (round, stretch));
            self.line.end_step(now, frames, rounds, buffer);
        }
    }

    /// Ends the connection, telling the client why if there is a `farewell`.
    pub(crate) fn end(
        mut self,
        farewell: Option<Farewell>,
        cx: &mut Context,
        shared: &mut Shared,
    ) -> O {
        if let Some(farewell) = farewell {
            tracing::debug!(?farewell, "closed a connection");
            shared.counters.count_close(farewell.reason);
            self.line.outlet_mut().note_close(farewell.reason);
            self.line.notice.close = Some(farewell.into());
            self.line.speak(cx.now);
        }
        if let Stage::Session(session) = &mut self.stage {
            session.leave(cx, shared);
        }
        self.line.into_outlet()
    }
}
