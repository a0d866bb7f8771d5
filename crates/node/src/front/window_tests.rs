//! What waits for a stopped region leaves a session room for its other requests.

use meridian_client::Event;
use meridian_world::{Ban, RegionId, Ruling};

use super::script::SERVICE;
use crate::town::Town;

#[test]
fn a_thousand_bans_that_wait_for_a_keeper_hold_up_neither_each_other_nor_a_scan() {
    let mut town = Town::quiet();
    town.guests[SERVICE].stays_on = Some(0);
    town.stuck_host = Some(1);
    town.answers(SERVICE);
    for number in 0..1000 {
        let account = number.to_string().as_str().into();
        let ban = Ban { account, until_s: Ban::FOR_GOOD_S, reason: String::new() };
        town.guests[SERVICE].session.rule(Ruling::Ban(ban)).unwrap();
    }
    town.run(20);
    town.guests[SERVICE].session.scan(RegionId(0)).unwrap();
    town.run(20);
    let session = &mut town.guests[SERVICE].session;
    let listed = std::iter::from_fn(|| session.poll_event()).find_map(|event| match event {
        Event::Scanned { result, .. } => Some(result.unwrap().rules.len()),
        _ => None,
    });
    assert_eq!((listed, session.unanswered()), (Some(1000), 1000));
}
