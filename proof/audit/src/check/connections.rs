//! Whether a session's connections kept to the order of the protocol, spoke often, and lasted.

use prost::Message;

use super::report::{Promise, Report};
use super::transcript::Transcript;
use crate::record::{Entry, MS, SECOND};
use crate::sight::is_packed;
use crate::wire::{self, MIN_WINDOW, Notice, PACKED, PROTOCOL, close::Reason};
use crate::wire::{MERGES, REPORTS, Request, request::Kind};

/// The promised 250 ms, and some for the network and for this program's own reading.
const SILENCE_US: u64 = 350 * MS;
/// The promised 10 s, and a tenth more, since the schema says "about".
const TIMESTAMP_US: u64 = 11 * SECOND;

pub(super) struct Connections<'a> {
    transcript: &'a Transcript<'a>,
    report: &'a Report,
    features: u64,
    url: &'a str,
    heard_us: Option<u64>,
    timestamp_us: Option<u64>,
    awaits_welcome: bool,
    /// Whether it has sent a Watch that no frame has answered yet.
    awaits_view: bool,
    was_offered_transfer: bool,
    has_had_frame: bool,
}

impl<'a> Connections<'a> {
    pub fn new(transcript: &'a Transcript<'a>, report: &'a Report) -> Self {
        Self {
            transcript,
            report,
            features: transcript.log.features(),
            url: "",
            heard_us: None,
            timestamp_us: None,
            awaits_welcome: false,
            awaits_view: false,
            was_offered_transfer: false,
            has_had_frame: false,
        }
    }

    pub fn check(mut self) {
        let log = self.transcript.log;
        for &(at_us, ref entry) in &log.entries {
            match entry {
                Entry::Greeted { url, message } => {
                    // The server has yet to get the Hello, and its first word has to come back.
                    (self.heard_us, self.awaits_view) = (Some(at_us + log.round_trip_us()), true);
                    self.check_greeting(url, message.clone(), at_us);
                    self.report.tally("connections", 1);
                }
                // A transfer has no gap, so the silence is counted straight through it.
                Entry::Transferred { url, message } => {
                    self.check_greeting(url, message.clone(), at_us);
                    self.report.tally("transfers", 1);
                }
                Entry::Received(message) => {
                    let (notice, frame) = wire::split(message.clone()).unwrap_or_default();
                    self.check_silence(&notice, at_us);
                    self.check_order(&notice, &frame, at_us);
                    self.check_redirect(&notice, at_us);
                    self.check_busy(&notice, at_us);
                    self.has_had_frame |= !frame.is_empty();
                }
                Entry::Lost { url, why } => {
                    self.heard_us = None;
                    self.report.disconnected(url, at_us, || self.describe(url, why));
                }
                Entry::Stayed(_) => self.report.tally("redirects that came to nothing", 1),
                Entry::Dawdled => self.report.tally("pauses of a game", 1),
                Entry::Sent(message) => self.count_merges(message),
                Entry::Scheduled(_) | Entry::RoundTripUs(_) | Entry::Lied(_) => {}
            }
        }
    }

    fn check_greeting(&mut self, url: &'a str, message: bytes::Bytes, at_us: u64) {
        (self.url, self.timestamp_us) = (url, Some(at_us));
        (self.awaits_welcome, self.was_offered_transfer) = (true, false);
        let (notice, frame) = wire::split(message).unwrap_or_default();
        let greeting = notice.greeting.as_ref();
        let is_right = greeting.is_some_and(|it| it.protocol == PROTOCOL && !it.ticket.is_empty());
        if !is_right || notice.timestamp.is_empty() || !frame.is_empty() {
            self.broken(Promise::Protocol, at_us, &format!("began with {notice:?}"));
        }
    }

    fn count_merges(&self, message: &[u8]) {
        if let Ok(Request { kind: Some(Kind::Submit(submit)) }) = Request::decode(message)
            && !submit.merges.is_empty()
        {
            let what = if submit.resent { "merges resent" } else { "merges" };
            self.report.tally(what, submit.merges.len());
        }
    }

    fn check_silence(&mut self, notice: &Notice, at_us: u64) {
        let silence_us = self.heard_us.replace(at_us).map_or(0, |it| at_us.saturating_sub(it));
        if silence_us > SILENCE_US {
            self.broken(Promise::Silent, at_us, &format!("was silent for {} ms", silence_us / MS));
        }
        if !notice.timestamp.is_empty() {
            self.timestamp_us = Some(at_us);
        } else if self.timestamp_us.take_if(|it| at_us > *it + TIMESTAMP_US).is_some() {
            self.broken(Promise::Silent, at_us, "is overdue with a timestamp");
        }
    }

    fn check_order(&mut self, notice: &Notice, frame: &[u8], at_us: u64) {
        let (welcome, has_frame) = (notice.welcome.as_ref(), !frame.is_empty());
        let has_answers = notice.answered.len() + notice.readings.len() + notice.scans.len() > 0;
        let is_unwelcomed = self.awaits_welcome && welcome.is_none();
        let is_unfit = |it: &wire::Welcome| {
            it.ticket.is_empty()
                || it.world.is_none()
                || it.window < MIN_WINDOW
                || it.features & !self.features != 0
        };
        for (is_wrong, what) in [
            (notice.greeting.is_some(), "sent a second Greeting"),
            (welcome.is_some() && !self.awaits_welcome, "sent a second Welcome"),
            (welcome.is_some_and(is_unfit), "sent an unfit Welcome"),
            (is_unwelcomed && (has_answers || has_frame), "served it before the Welcome"),
            (notice.answered.len() != notice.outcomes.len(), "sent answers that don't pair up"),
            (has_frame && notice.floor.is_empty(), "sent a frame without a floor"),
            (is_packed(frame) && self.features & PACKED == 0, "sent a packed frame unasked"),
            (
                notice.report && self.features & REPORTS == 0,
                "wanted a report, which was not offered",
            ),
            (notice.credit.is_some() && self.features & MERGES == 0, "sent credit unasked"),
            (has_frame && self.awaits_view && !notice.renumber, "began without `renumber`"),
            (notice.renumber && !has_frame, "sent `renumber` without a frame"),
            ((1..1500).contains(&notice.max_silence_ms), "asked for less patience than usual"),
            (notice.moved && !self.was_offered_transfer, "sent `moved`, but no transfer"),
        ] {
            if is_wrong {
                self.broken(Promise::Protocol, at_us, what);
            }
        }
        if notice.max_silence_ms > 1500 {
            self.report.tally("requests to put up with longer silences", 1);
        }
        if notice.credit.is_some_and(|credit| credit != 0) {
            self.report.tally("credits", 1);
        }
        if notice.renumber && !self.awaits_view {
            self.report.tally("new views without a Watch", 1);
        }
        self.awaits_welcome = is_unwelcomed;
        self.awaits_view &= !has_frame;
    }

    /// A client may ignore a transfer, unless its server is leaving. Any other Redirect costs it a new connection.
    fn check_redirect(&mut self, notice: &Notice, at_us: u64) {
        let Some(redirect) = &notice.redirect else { return };
        if redirect.transfer.is_empty() || redirect.leaving {
            let evidence = || self.describe(self.url, &format!("sent {redirect:?}"));
            self.report.disconnected(self.url, at_us, evidence);
        }
        if redirect.transfer.is_empty() {
            self.report.tally("redirects without a transfer", 1);
        } else {
            self.was_offered_transfer = true;
            self.report.tally("offers of a transfer", 1);
            self.report.tally("transfers from a leaving server", redirect.leaving.into());
        }
    }

    /// A server that is too busy for a client must say when to try again.
    fn check_busy(&self, notice: &Notice, at_us: u64) {
        let Some(close) = notice.close.as_ref().filter(|it| it.reason() == Reason::Busy) else {
            return;
        };
        self.report.tally("closes as BUSY", 1);
        self.report.tally("closes as BUSY after a first frame", self.has_had_frame.into());
        if close.retry_after_ms == 0 {
            self.broken(Promise::Protocol, at_us, "sent BUSY with no time to retry");
        }
    }

    fn broken(&self, promise: Promise, at_us: u64, what: &str) {
        self.report.broken(promise, at_us, || self.describe(self.url, what));
    }

    fn describe(&self, url: &str, what: &str) -> String {
        let Transcript { session, log, .. } = self.transcript;
        format!("session {session} (avatar {}): {url} {what}", log.avatar)
    }
}
