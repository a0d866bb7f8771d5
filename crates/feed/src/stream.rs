//! One mirror's subscription to one publisher, and how it notices that something was lost.

use std::time::Duration;

use meridian_world::Moment;

use crate::Delivery;

#[derive(Debug)]
pub(crate) struct Stream {
    pub subscription: u64,
    /// The publisher's name for the stream, and the number of the delivery due next.
    position: Option<(u64, u64)>,
    /// The newest revision of the interest that has been delivered in full.
    pub revision: Option<u64>,
    pub heard_at: Moment,
    /// When the publisher was last sent the subscription, unless that is due now.
    requested_at: Option<Moment>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) enum Arrival {
    Next,
    /// A repeat, or left over from an earlier subscription.
    Stale,
    /// Something before it is missing.
    Gap,
}

impl Stream {
    pub fn new(subscription: u64, now: Moment) -> Self {
        Self { subscription, position: None, revision: None, heard_at: now, requested_at: None }
    }

    pub fn accept(&mut self, now: Moment, delivery: &Delivery) -> Arrival {
        let (stream, number) = self.position.unwrap_or((delivery.stream, 0));
        if delivery.subscription != self.subscription {
            Arrival::Stale
        } else if delivery.stream != stream || delivery.number > number {
            Arrival::Gap
        } else if delivery.number < number {
            Arrival::Stale
        } else {
            self.position = Some((stream, number + 1));
            self.revision = Some(delivery.revision);
            self.heard_at = now;
            Arrival::Next
        }
    }

    pub fn request_again(&mut self) {
        self.requested_at = None;
    }

    /// Whether to send the subscription now. Repeating it costs a publisher that has it nothing,
    /// so a slow snapshot is never started over.
    pub fn take_request(&mut self, now: Moment, revision: u64, silence: Duration) -> bool {
        const RETRY: Duration = Duration::from_millis(100);
        let is_wanting = self.revision != Some(revision) || now - self.heard_at > silence;
        let is_due = self.requested_at.is_none_or(|then| is_wanting && now - then >= RETRY);
        if is_due {
            self.requested_at = Some(now);
        }
        is_due
    }
}
