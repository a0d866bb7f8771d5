//! One mirror's subscription to one publisher, and how it notices that something was lost.

use std::{collections::BTreeMap, time::Duration};

use meridian_world::{Backoff, Moment, timing};

use crate::{Delivery, ToPublisher};

/// More deliveries than this don't wait for one that is missing. A rewind brings them again.
const MAX_EARLY: usize = 16;

#[derive(Debug)]
pub(crate) struct Stream {
    pub subscription: u64,
    /// The publisher's name for the stream, and the number of the delivery due next.
    position: Option<(u64, u64)>,
    /// The newest revision of the interest that has been delivered in full.
    pub revision: Option<u64>,
    /// Whether the publisher has slices to send.
    pub is_partial: bool,
    pub heard_at: Moment,
    /// For sending the subscription. It begins afresh whenever the publisher is heard, or there is news for it.
    backoff: Backoff,
    /// When it was last sent, unless that is due now.
    requested_at: Option<Moment>,
    /// The publisher may have dropped the subscription, and has not been heard since.
    is_in_doubt: bool,
    /// While a delivery is missing: the rewinds so far, and when to ask for another.
    missing: Option<(u32, Moment)>,
    /// Those that have overtaken it, by number.
    early: BTreeMap<u64, Delivery>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    Next,
    /// A repeat, or left over from an earlier subscription.
    Stale,
    /// Something before it is missing. That is asked for, unless it comes by the next step.
    Early,
    /// The publisher has started again, so the mirror must too.
    Broken,
}

impl Stream {
    pub fn new(subscription: u64, now: Moment) -> Self {
        Self {
            subscription,
            position: None,
            revision: None,
            is_partial: false,
            heard_at: now,
            backoff: Backoff::default(),
            requested_at: None,
            is_in_doubt: false,
            missing: None,
            early: BTreeMap::new(),
        }
    }

    pub fn accept(&mut self, now: Moment, delivery: &Delivery) -> Arrival {
        let (stream, number) = self.position.unwrap_or((delivery.stream, 0));
        if delivery.subscription != self.subscription {
            Arrival::Stale
        } else if delivery.stream != stream {
            Arrival::Broken
        } else if delivery.number > number {
            self.position = Some((stream, number));
            if self.early.len() < MAX_EARLY {
                self.early.insert(delivery.number, delivery.clone());
            }
            self.miss(now, delivery.rewinds);
            Arrival::Early
        } else if delivery.number < number {
            Arrival::Stale
        } else {
            self.position = Some((stream, number + 1));
            self.is_partial = delivery.is_partial;
            if !delivery.is_partial {
                self.revision = Some(delivery.revision);
            }
            (self.heard_at, self.missing, self.is_in_doubt) = (now, None, false);
            self.backoff = Backoff::default();
            self.early.remove(&number);
            if let Some(rewinds) = self.early.values().map(|it| it.rewinds).max() {
                self.miss(now, rewinds);
            }
            Arrival::Next
        }
    }

    /// Deliveries take different ways, so one that has been overtaken is given a step to come.
    fn miss(&mut self, now: Moment, rewinds: u32) {
        self.missing.take_if(|(known, _)| *known < rewinds);
        self.missing.get_or_insert((rewinds, now + timing::STEP / 2));
    }

    /// A delivery that came early, if it is next by now.
    pub fn take_next(&mut self) -> Option<Delivery> {
        self.early.remove(&self.position?.1)
    }

    /// The request for what is missing, if that is due now.
    pub fn take_rewind(&mut self, now: Moment) -> Option<ToPublisher> {
        let (rewinds, due) = self.missing.as_mut().filter(|(_, due)| now >= *due)?;
        *due = now + timing::FEED_RETRY;
        self.position.map(|(stream, number)| ToPublisher::Rewind {
            stream,
            number,
            rewinds: *rewinds,
        })
    }

    pub fn request_again(&mut self) {
        (self.backoff, self.requested_at, self.is_in_doubt) = (Backoff::default(), None, true);
    }

    /// The publisher says that it has no subscription.
    pub fn handle_invitation(&mut self) {
        (self.requested_at, self.is_in_doubt) = (None, true);
    }

    /// Whether to send the subscription now. Repeating it costs a publisher that has it nothing,
    /// so a slow snapshot is never started over.
    pub fn take_request(&mut self, now: Moment, revision: u64, silence: Duration) -> bool {
        let is_wanting =
            self.is_in_doubt || self.revision != Some(revision) || now - self.heard_at > silence;
        let may_repeat = |then| is_wanting && now - then >= timing::FEED_RETRY;
        let is_due = self.requested_at.is_none_or(may_repeat)
            && (self.backoff.take_turn(now) || self.requested_at.is_none());
        if is_due {
            self.requested_at = Some(now);
        }
        is_due
    }
}
