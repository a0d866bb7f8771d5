//! All that passes between this server and one other, and when the next envelope is due.
//!
//! An envelope with messages or a question is answered within a partner's heartbeat, which is about when
//! TCP would send a bare acknowledgement anyway. The answer rides on other traffic if there is any. A
//! question is asked again until it is answered, so even the loss of the last envelope shows at both ends.
//!
//! An answer that travels alone is acknowledged by TCP in its turn, so two kinds of envelope ask for none. One is itself
//! an answer, whose loss its addressee would notice. The other is part of a sparse *stream*, such as the ten moves a
//! second of a distant ship. Each of those shows a loss of the one before, and one asks now and then.
//! In a large cluster it is the addressee that watches a stream: each envelope promises another, and it asks if that is late.
//!
//! A host that has stopped answering isn't reading either. If it is short of CPU, each packet that piles
//! up makes its next turn longer still. So all that it is sent is gathered into ever fewer packets.

use std::{mem, time::Duration};

use meridian_world::{Moment, ServerId, Stamp, timing};

use crate::{
    Arrival, DuplicateFilter, Envelope, PacketKind, Payload, Presence,
    backlog::{Backlog, Reception},
    detector::{Detector, Liveness},
    packet::{Beat, Header},
    round_trip::RoundTrip,
    stream::{self, Stream},
};

/// A loss is reported for this long, since what is sent again may be lost too.
const LOSS_MEMORY: Duration = timing::HEARTBEAT.saturating_mul(3);
/// Messages for a host that isn't answering wait for up to one part in so many of its silence, and no longer than this.
const SILENCE_PER_HOLD: u32 = 3;
const LONGEST_HOLD: Duration = Duration::from_millis(400);
/// An envelope that promises another is followed by one within this time, if only by a question.
const PROMISE: Duration = stream::GAP.end;
/// The addressee allows for a late tick, and for the way.
const PROMISE_PATIENCE: Duration = PROMISE.saturating_add(timing::PARTNER_HEARTBEAT);
/// Ticks are not exactly a step apart, and what is due just after one must not wait for the next.
const TICK_SLACK: Duration = Duration::from_millis(5);

/// The mesh's own clock, which leaves out the host's stalls, and the steady clock.
#[derive(Clone, Copy, Default)]
pub(crate) struct Clocks {
    pub attentive: Moment,
    pub steady: Moment,
}

pub(crate) struct Peer<M> {
    pub detector: Detector,
    pub round_trip: RoundTrip,
    pub backlog: Backlog,
    /// What it last said to all.
    pub beat: Beat,
    /// Whether it has been gone, and has been overloaded ever since.
    pub was_lost: bool,
    /// Whether its pacemaker has spoken since its host last did, and whether that has found the host starved.
    pub is_stalled: bool,
    pub is_starved: bool,
    /// Until then it counts as slow, though its host has yet to say so.
    pub slow_until: Moment,
    /// The search for a server that can pass envelopes on begins with this one.
    pub first_relay: ServerId,
    /// The process last heard from.
    incarnation: Option<u64>,
    /// The number of its newest envelope of which anything has come, if only an express copy.
    newest_word: u64,
    /// How well this server hears it on the direct link, as of the last tick, and what it has last said of the reverse.
    reception: Reception,
    its_reception: Reception,
    duplicates: DuplicateFilter,
    outbox: Vec<M>,
    /// When it was last sent a message that couldn't wait, by the steady clock.
    pressed_at: Option<Moment>,
    stream: Stream,
    /// When an envelope last asked for an answer, and whether messages have left since whose loss would not yet show.
    asked_at: Moment,
    has_unasked_messages: bool,
    /// Whether the last envelope promised another, and when its own last one came, if that did.
    has_promised: bool,
    promised_at: Option<Moment>,
    /// The numbers of the last envelope that was sent to it, and of the highest that came from it.
    last_sent: u64,
    received: u64,
    sent_at: Moment,
    /// The number of the last of this server's heartbeats that it was sent.
    beat_told: u64,
    /// Whether the next envelope is to ask for an answer, even if it has no messages.
    has_question: bool,
    /// The number of the last envelope that asked, and when it left, while that is unanswered.
    unanswered: Option<(u64, Moment)>,
    /// When it was first asked, since its host last spoke.
    ignored_since: Option<Moment>,
    /// When the oldest of its questions came that this server has yet to answer.
    owed_since: Option<Moment>,
    /// Whether it will go on asking until it has an envelope that has yet to leave.
    awaits_next_envelope: bool,
    /// How often this server has missed something of the peer's, and what the peer last said of the reverse.
    losses: u8,
    its_losses: u8,
    lossy_until: Moment,
    expressed_at: Moment,
}

impl<M: Payload> Peer<M> {
    pub fn new(id: ServerId) -> Self {
        Self {
            detector: Detector::default(),
            round_trip: RoundTrip::default(),
            beat: Beat::default(),
            was_lost: false,
            is_stalled: false,
            is_starved: false,
            slow_until: Moment(0),
            first_relay: id,
            incarnation: None,
            backlog: Backlog::default(),
            newest_word: 0,
            reception: Reception::Good,
            its_reception: Reception::Good,
            duplicates: DuplicateFilter::default(),
            outbox: Vec::new(),
            pressed_at: None,
            stream: Stream::default(),
            asked_at: Moment(0),
            has_unasked_messages: false,
            has_promised: false,
            promised_at: None,
            last_sent: 0,
            received: 0,
            sent_at: Moment(0),
            beat_told: 0,
            has_question: true,
            unanswered: None,
            ignored_since: None,
            owed_since: None,
            awaits_next_envelope: false,
            losses: 0,
            its_losses: 0,
            lossy_until: Moment(0),
            expressed_at: Moment(0),
        }
    }

    pub fn is_gone(&self) -> bool {
        self.detector.liveness() == Liveness::Gone
    }

    /// Whether the direct link works both ways.
    pub fn is_linked(&self) -> bool {
        self.detector.is_link_heard() && self.its_reception != Reception::Nothing && !self.is_gone()
    }

    /// Whether it also has room for its traffic.
    pub fn is_well_linked(&self) -> bool {
        self.is_linked() && [self.reception, self.its_reception] == [Reception::Good; 2]
    }

    /// Whether the direct link has just been full, either way.
    pub fn has_full_link(&self) -> bool {
        [self.reception, self.its_reception].contains(&Reception::Full) && !self.is_gone()
    }

    /// Call it at every tick. Envelopes also wait for a host that is behind, at either end.
    pub fn review_backlog(&mut self, now: Moment, are_hosts_on_time: bool) {
        if !are_hosts_on_time || self.is_gone() {
            self.backlog.excuse();
        }
        self.backlog.review(now, self.detector.is_link_stuck(now));
        self.reception = self.backlog.reception(now);
    }

    /// Call it at every tick. It asks if an envelope that was promised is late.
    pub fn review_promise(&mut self, now: Moment) {
        if self.promised_at.take_if(|then| now - *then >= PROMISE_PATIENCE).is_some() {
            self.ask();
        }
    }

    pub fn is_lossy(&self, now: Moment) -> bool {
        now < self.lossy_until
    }

    /// How many of this server's heartbeats it has not been sent, if the last has this `number`.
    pub fn beats_behind(&self, number: u64) -> u64 {
        number - self.beat_told
    }

    /// Returns whether the message is to wait for another. It does only if one is likely to come.
    pub fn push(&mut self, now: Clocks, message: M) -> bool {
        let can_wait = message.can_wait();
        if !can_wait {
            self.pressed_at = Some(now.steady);
        }
        self.outbox.push(message);
        can_wait && self.pressed_at.is_some_and(|then| now.steady - then < 2 * timing::STEP)
    }

    /// Has the next envelope carry the heartbeat, and ask for an answer.
    pub fn ask(&mut self) {
        self.has_question = true;
    }

    /// It has just been given up. All that was kept for it is dropped, which it must hear of as a loss.
    pub fn note_gone(&mut self) {
        // The first packet after its absence may have no heartbeat. Its old offer would then draw
        // views to a mirror that is seconds behind.
        (self.beat.presence, self.was_lost) = (Presence::default(), true);
        self.losses = self.losses.wrapping_add(1);
    }

    /// Whether an envelope is due at this tick, though there may be nothing to put in it.
    pub fn is_due(&self, now: Moment) -> bool {
        let has_passed = |then: Moment| now - then + TICK_SLACK >= timing::PARTNER_HEARTBEAT;
        let has_stream_ended = match self.has_promised {
            true => now - self.sent_at + TICK_SLACK >= PROMISE,
            false => now - self.asked_at >= timing::STREAM_QUESTION + stream::GAP.end,
        };
        self.has_question
            || (self.has_unasked_messages && has_stream_ended)
            || self.must_ask_again(now)
            || (self.is_watched() && has_passed(self.sent_at))
            || self.owed_since.is_some_and(has_passed)
    }

    pub fn has_messages(&self) -> bool {
        !self.outbox.is_empty()
    }

    /// Whether its next envelope is to wait for a later tick.
    pub fn is_held(&self, now: Moment) -> bool {
        let ignored = self.ignored_since.map_or(Duration::ZERO, |then| now - then);
        ignored > timing::HEARTBEAT + self.round_trip.allowance()
            && now - self.sent_at < LONGEST_HOLD.min(ignored / SILENCE_PER_HOLD)
    }

    fn is_watched(&self) -> bool {
        (self.detector.is_partner() || self.detector.is_suspect()) && !self.is_gone()
    }

    fn must_ask_again(&self, now: Moment) -> bool {
        let is_late = |(_, then)| now - then >= timing::HEARTBEAT + self.round_trip.allowance();
        !self.is_gone() && self.unanswered.is_some_and(is_late)
    }

    /// An envelope with `messages` leaves. Returns whether it is of a sparse stream, and needn't ask for an answer.
    fn extend_stream(&mut self, now: Clocks, messages: &[M], may_promise: bool) -> bool {
        let is_of_feed = |it: &M| matches!(it.kind(), PacketKind::Feed | PacketKind::FeedRequest);
        let question_period =
            if may_promise { timing::WATCHED_STREAM_QUESTION } else { timing::STREAM_QUESTION };
        self.stream.extend(now.steady, may_promise && messages.iter().all(is_of_feed))
            && now.attentive - self.asked_at < question_period
            && self.unanswered.is_none()
            && !self.is_lossy(now.attentive)
    }

    /// Takes all that is waiting for it. The heartbeat goes along if the peer hasn't had that `number`.
    /// A stream is left to the peer to watch if it `may_promise`.
    pub fn seal(
        &mut self,
        now: Clocks,
        (incarnation, clock): (u64, Stamp),
        (number, beat): (u64, &Beat),
        may_promise: bool,
    ) -> Envelope<M> {
        let messages = mem::take(&mut self.outbox);
        let has_question = mem::take(&mut self.has_question);
        let is_awaited = mem::take(&mut self.awaits_next_envelope);
        self.has_unasked_messages =
            !is_awaited && (self.has_unasked_messages || !messages.is_empty());
        let is_of_stream = !messages.is_empty() && self.extend_stream(now, &messages, may_promise);
        let wants_answer = has_question
            || (self.has_unasked_messages && !is_of_stream)
            || self.is_watched()
            || self.must_ask_again(now.attentive);
        (self.last_sent, self.sent_at, self.owed_since) = (self.last_sent + 1, now.attentive, None);
        if wants_answer {
            (self.asked_at, self.has_unasked_messages) = (now.attentive, false);
            self.unanswered = Some((self.last_sent, now.attentive));
            self.ignored_since.get_or_insert(now.attentive);
            self.detector.note_question(now.attentive);
            self.backlog.note_question(now.attentive, self.last_sent);
        }
        self.has_promised = may_promise && self.has_unasked_messages;
        let has_beat = mem::replace(&mut self.beat_told, number) != number || has_question;
        Envelope {
            header: Header {
                incarnation,
                addressee: self.incarnation,
                clock,
                received: self.received,
                losses: self.losses,
                reception: if self.detector.is_link_heard() {
                    self.reception
                } else {
                    Reception::Nothing
                },
                wants_answer,
                promises_more: self.has_promised,
            },
            number: self.last_sent,
            beat: has_beat
                .then(|| (beat.clone(), self.round_trip.echo(now.steady, self.has_promised))),
            messages,
        }
    }

    /// Whether an envelope with nothing urgent is to be copied past a congested link, as a sign of life.
    pub fn take_turn_for_express(&mut self, now: Moment) -> bool {
        let is_due = now - self.expressed_at + TICK_SLACK >= timing::PARTNER_HEARTBEAT;
        if is_due {
            self.expressed_at = now;
        }
        is_due
    }

    /// Notes that the peer's process lives.
    pub fn hear_pulse(&mut self, now: Moment) {
        if self.is_gone() {
            // It may have given this server up too, and be without its heartbeat.
            self.ask();
        }
        self.detector.note_word(now);
    }

    /// Notes that its host is at work too, and whether that waits for an answer.
    pub fn hear(&mut self, now: Moment, wants_answer: bool) {
        self.hear_pulse(now);
        (self.ignored_since, self.is_stalled) = (None, false);
        if wants_answer {
            self.owed_since.get_or_insert(now);
        }
    }

    /// Takes the express copy of an envelope, and removes its heartbeat unless that is news.
    pub fn open_copy(&mut self, now: Moment, me: u64, copy: &mut Envelope<M>) {
        self.hear(now, copy.header.wants_answer);
        if (self.incarnation, copy.header.addressee) != (Some(copy.header.incarnation), Some(me)) {
            copy.beat = None;
            return;
        }
        if copy.number > self.received {
            self.backlog.note_copy(now, copy.number);
        }
        self.backlog.note_answer(now, copy.header.received);
        self.take_word(copy);
    }

    /// An envelope that has waited must not undo what a later one's copy has said.
    fn take_word(&mut self, envelope: &mut Envelope<M>) {
        if envelope.number > self.newest_word {
            (self.newest_word, self.its_reception) = (envelope.number, envelope.header.reception);
        } else {
            envelope.beat = None;
        }
    }

    /// Takes an envelope for the process `me`, and removes whatever in it must not be delivered.
    pub fn open(&mut self, now: Clocks, me: u64, envelope: &mut Envelope<M>) {
        let Envelope { header, number, .. } = *envelope;
        self.hear(now.attentive, header.wants_answer);
        if self.incarnation.replace(header.incarnation) != Some(header.incarnation) {
            (self.received, self.newest_word, self.its_losses) = (0, 0, 0);
            self.backlog = Backlog::default();
            self.ask();
        }
        let is_mine = header.addressee.is_none_or(|addressee| addressee == me);
        let has_gap = number > self.received.saturating_add(1);
        if has_gap || !(is_mine || envelope.messages.is_empty()) {
            (self.losses, self.lossy_until) =
                (self.losses.wrapping_add(1), now.attentive + LOSS_MEMORY);
            self.ask();
        }
        if number > self.received {
            self.received = number;
            self.backlog.note_envelope(number);
            self.awaits_next_envelope |= header.wants_answer;
            self.promised_at = header.promises_more.then_some(now.attentive);
            if header.addressee == Some(me) {
                self.unanswered.take_if(|(asked, _)| *asked <= header.received);
                self.backlog.note_answer(now.attentive, header.received);
                if mem::replace(&mut self.its_losses, header.losses) != header.losses {
                    self.lossy_until = now.attentive + LOSS_MEMORY;
                }
            }
            if let Some((_, echo)) = envelope.beat {
                self.round_trip.note_echo(now.steady, echo, header.addressee == Some(me));
            }
        }
        self.take_word(envelope);
        if !is_mine {
            envelope.messages.clear();
        } else if !envelope.messages.is_empty() {
            match self.duplicates.note(header.incarnation, number) {
                Arrival::InOrder => {}
                // That happens whenever a path changes, and dropping all would cost a timeout.
                Arrival::Overtaken => envelope.messages.retain(|message| !message.needs_order()),
                Arrival::Repeat => envelope.messages.clear(),
            }
        }
    }
}
