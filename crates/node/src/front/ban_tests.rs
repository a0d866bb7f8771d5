//! Bans go by the time of day, whatever the stamps say.

use std::time::Duration;

use meridian_client::Event;
use meridian_world::{Ban, Data, Edit, ObjectId, Ruling, SavedRule};

use super::script::{SERVICE, grant_of};
use crate::town::{ADA, Town, pose};

pub fn ban(town: &mut Town, avatar: ObjectId, until_s: u64) -> SavedRule {
    let ban = Ban { account: avatar.to_string()[..].into(), until_s, reason: String::new() };
    town.guests[SERVICE].session.rule(Ruling::Ban(ban.clone())).unwrap();
    town.run(100);
    SavedRule::Ruling(Ruling::Ban(ban))
}

pub fn gets_in(town: &mut Town, avatar: ObjectId) -> bool {
    let guest = town.invite(grant_of(avatar));
    town.submit(guest, avatar, Edit::Login(pose(10, 10, 1800), Data::default()));
    town.run(20);
    matches!(town.answers(guest)[..], [Ok(_)])
}

pub fn listed(town: &mut Town) -> Vec<SavedRule> {
    town.answers(SERVICE);
    town.guests[SERVICE].session.scan(Ban::FIRST_KEEPER).unwrap();
    town.run(20);
    let rules = |event| match event {
        Event::Scanned { result, .. } => Some(result.unwrap().rules),
        _ => None,
    };
    std::iter::from_fn(|| town.guests[SERVICE].session.poll_event()).find_map(rules).unwrap()
}

#[test]
pub fn bans_hold_and_end_on_time_after_stamps_have_leapt() {
    let (town, bob) = (&mut Town::quiet(), ObjectId(200));
    let earlier = ban(town, ADA, 1000);
    for ahead_s in [3600, 0] {
        town.clocks_ahead = [Duration::from_secs(ahead_s); 2];
        town.run(100);
    }
    assert!(town.hosts[0].clock().0 > 3_600_000_000);
    let later = ban(town, bob, 20);
    assert_eq!([gets_in(town, ADA), gets_in(town, bob)], [false, false]);
    assert_eq!(listed(town), [earlier.clone(), later]);
    town.run(1000);
    assert_eq!([gets_in(town, ADA), gets_in(town, bob)], [false, true]);
    assert_eq!(listed(town), [earlier]);
}
