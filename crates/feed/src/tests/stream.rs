//! How a subscription notices repeats, losses and silence.

use super::{SILENCE, at};
use crate::{
    Delivery, ToPublisher,
    stream::{Arrival, Stream},
};

fn delivery(number: u64, rewinds: u32) -> Delivery {
    Delivery { number, rewinds, ..Delivery::first(1, 0, 0) }
}

#[test]
fn a_repeated_delivery_is_not_taken_for_the_next() {
    let mut stream = Stream::new(1, at(0));
    let arrivals = [0, 0, 1].map(|number| stream.accept(at(0), &delivery(number, 0)));
    assert_eq!(arrivals, [Arrival::Next, Arrival::Stale, Arrival::Next]);
}

#[test]
fn each_loss_is_reported_at_the_next_step_and_once() {
    let mut stream = Stream::new(1, at(0));
    let reports = [(0, 1, 0), (20, 2, 0), (40, 1, 1)].map(|(ms, number, rewinds)| {
        assert_eq!(stream.accept(at(ms), &delivery(number, rewinds)), Arrival::Early);
        assert_eq!(stream.take_rewind(at(ms)), None);
        stream.take_rewind(at(ms + 20))
    });
    let rewind = |rewinds| Some(ToPublisher::Rewind { stream: 0, number: 0, rewinds });
    assert_eq!(reports, [rewind(0), None, rewind(1)]);
}

#[test]
fn a_delivery_that_was_only_overtaken_is_not_asked_for_but_the_next_gap_is() {
    let mut stream = Stream::new(1, at(0));
    [1, 3, 0].into_iter().for_each(|number| _ = stream.accept(at(0), &delivery(number, 0)));
    let next = stream.take_next().unwrap();
    assert_eq!((stream.accept(at(0), &next), stream.take_next()), (Arrival::Next, None));
    let rewind = ToPublisher::Rewind { stream: 0, number: 2, rewinds: 0 };
    assert_eq!(stream.take_rewind(at(20)), Some(rewind));
}

#[test]
fn a_publisher_that_never_answers_is_asked_ever_more_seldom() {
    let mut stream = Stream::new(1, at(0));
    let requests = (0..10_000).step_by(20).filter(|&ms| stream.take_request(at(ms), 0, SILENCE));
    assert!((10..20).contains(&requests.count()));
}

#[test]
fn a_subscription_is_repeated_only_while_it_is_unmet_or_its_publisher_is_silent() {
    let mut stream = Stream::new(1, at(0));
    let unmet = [0, 50, 150].map(|ms| stream.take_request(at(ms), 0, SILENCE));
    assert_eq!(unmet, [true, false, true]);
    stream.accept(at(200), &delivery(0, 0));
    let met = [400, 600, 650].map(|ms| stream.take_request(at(ms), 0, SILENCE));
    assert_eq!(met, [false, true, false]);
}
