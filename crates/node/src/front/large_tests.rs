//! Regions and sets that are too large for one message.

use meridian_client::{Event, Scan};
use meridian_world::{Change, Data, Edit, ObjectId, Patch, RegionId, ServerId, limits};

use crate::{
    Outlet,
    town::{Town, fan, pose},
};

const SERVICE: usize = 0;
const CRATES: std::ops::Range<u64> = 1000..5000;

/// A town with 4 MB of crates at (`x_m`, `y_m`), and the region that has them.
fn crowded_town(x_m: u64, y_m: u64) -> (Town, RegionId) {
    let (mut town, pose) = (Town::new(), pose(x_m, y_m, 500));
    for id in CRATES.map(ObjectId) {
        let edit = Edit::Create(pose, Data::from(&[7; 1000][..]));
        town.guests[SERVICE].session.submit(Change { id, edit, expected: None }).unwrap();
    }
    (0..200).for_each(|_| town.step());
    assert_eq!(town.guests[SERVICE].session.unanswered(), 0);
    std::iter::from_fn(|| town.guests[SERVICE].session.poll_event()).for_each(drop);
    (town, RegionId((x_m / 100 + 2 * (y_m / 100)) as u32))
}

/// The same, in a region of the server that the service is not connected to.
fn town_with_distant_crates() -> (Town, RegionId) {
    let is_distant = |(town, region): &(Town, RegionId)| {
        let here = ServerId(town.guests[SERVICE].session.url().unwrap().parse().unwrap());
        !town.fronts[0].owners().any(|it| it == (*region, here))
    };
    [(10, 10), (190, 10), (10, 190)]
        .into_iter()
        .map(|(x, y)| crowded_town(x, y))
        .find(is_distant)
        .unwrap()
}

/// Takes steps until the scan has come, and calls `meanwhile` after each.
fn await_scan(town: &mut Town, mut meanwhile: impl FnMut(&mut Town)) -> Box<Scan> {
    for _ in 0..2000 {
        town.step();
        meanwhile(town);
        while let Some(event) = town.guests[SERVICE].session.poll_event() {
            if let Event::Scanned { result, .. } = event {
                return result.unwrap();
            }
        }
    }
    panic!("the scan never came");
}

/// Gives the first and the last crate a new version, in one entry.
fn touch_crates(town: &mut Town) {
    for id in [CRATES.start, CRATES.end - 1].map(ObjectId) {
        let change = Change { id, edit: Edit::Update(Patch::default()), expected: None };
        town.guests[SERVICE].session.submit(change).unwrap();
    }
}

#[track_caller]
fn assert_is_from_one_moment(scan: &Scan) {
    let mut crates = Vec::from_iter(scan.owned.iter().filter(|it| CRATES.contains(&it.id.0)));
    crates.sort_by_key(|it| it.id);
    assert!(crates.iter().map(|it| it.id.0).eq(CRATES));
    assert_eq!(crates[0].version, crates[crates.len() - 1].version);
}

#[test]
fn a_large_scan_travels_in_pages_and_is_still_from_one_moment() {
    let (mut town, region) = town_with_distant_crates();
    town.guests[SERVICE].session.scan(region).unwrap();
    let scan = await_scan(&mut town, |town| {
        assert!(town.packets.iter().all(|(_, it)| it.len() < limits::SCAN_PAGE_BYTES * 5 / 4));
        touch_crates(town);
    });
    assert_is_from_one_moment(&scan);
    let longest = town.guests[SERVICE].heard.iter().map(|(.., message)| message.len()).max();
    assert!(longest < Some(limits::MESSAGE_PART_BYTES + 10));
}

#[test]
fn a_first_set_comes_in_parts_that_even_a_narrow_link_carries_often() {
    let (mut town, _) = crowded_town(90, 90);
    town.admit(fan(ObjectId(200), town.now));
    let lengths = |town: &Town| {
        Vec::from_iter(town.guests.last().unwrap().heard.iter().map(|(.., message)| message.len()))
    };
    while lengths(&town).iter().sum::<usize>() < 100_000 {
        town.step();
    }
    assert!(lengths(&town).into_iter().max() < Some(5000));
}

#[test]
fn a_client_that_reads_steadily_is_kept_however_long_its_backlog_lasts() {
    let (mut town, _) = crowded_town(90, 90);
    town.admit(fan(ObjectId(200), town.now));
    let reader = town.guests.len() - 1;
    while town.guests[reader].session.world().is_none() {
        town.step();
    }
    town.guests[reader].is_asleep = true;
    let (server, end) =
        town.guests[reader].lines.values().map(|it| (it.server, it.end)).next_back().unwrap();
    // This is 50 kB a second, for 30 s.
    for _ in 0..1500 {
        town.step();
        town.fronts[server].outlet_mut(end).expect("it was closed").skip(1000);
    }
    assert!(town.fronts[server].outlet_mut(end).unwrap().backlog_bytes() > 1 << 20);
}

#[test]
fn a_burst_of_scans_is_answered_in_full_and_its_region_is_not_copied_for_each() {
    let (mut town, region) = town_with_distant_crates();
    (0..20).for_each(|_| _ = town.guests[SERVICE].session.scan(region).unwrap());
    let mut bytes = 0;
    for _ in 0..20 {
        assert_is_from_one_moment(&await_scan(&mut town, |town| {
            bytes += town.packets.iter().map(|(_, it)| it.len()).sum::<usize>();
        }));
    }
    assert!((4_000_000..15_000_000).contains(&bytes), "{bytes} bytes went between servers");
}

#[test]
fn no_login_is_taken_while_the_clients_have_too_much_left_to_read() {
    let mut town = Town::new();
    (0..100).for_each(|_| town.step());
    let slow = town.fronts[0].handle_connect(town.now, Default::default());
    town.fronts[0].outlet_mut(slow).unwrap().stuff(limits::FULL_CLIENT_BACKLOGS_BYTES);
    town.step();
    town.admit(fan(ObjectId(200), town.now));
    town.guests.last_mut().unwrap().stays_on = Some(0);
    let is_in_after = |town: &mut Town, steps| {
        (0..steps).for_each(|_| town.step());
        town.guests.last().unwrap().session.world().is_some()
    };
    assert!(!is_in_after(&mut town, 50));
    assert!(town.fronts[0].counters().sessions.refused_logins > 0);
    town.fronts[0].handle_disconnect(town.now, slow);
    assert!(is_in_after(&mut town, 400));
}

#[test]
fn a_heavy_set_waits_for_a_slow_reader_in_small_portions_once_its_server_is_short_of_memory() {
    for has_come_to_it in [true, false] {
        let (mut town, _) = crowded_town(10, 10);
        let (avatar, near, far) = (ObjectId(200), pose(90, 90, 1).place, pose(10, 10, 1).place);
        town.admit(fan(avatar, town.now));
        town.guests[2].stays_on = Some(0);
        (0..100).for_each(|_| town.step());
        let slow = town.fronts[0].handle_connect(town.now, Default::default());
        town.fronts[0].outlet_mut(slow).unwrap().stuff(limits::FULL_CLIENT_BACKLOGS_BYTES);
        (0..10).for_each(|_| town.step());
        town.guests[2].is_deaf = true;
        let end = town.guests[2].lines.values().last().unwrap().end;
        let (ids, place) =
            if has_come_to_it { (avatar.0..avatar.0 + 1, far) } else { (CRATES, near) };
        for id in ids.map(ObjectId) {
            let edit = Edit::Update(Patch { place: Some(place), ..Patch::default() });
            town.guests[SERVICE].session.submit(Change { id, edit, expected: None }).unwrap();
        }
        (0..25).for_each(|_| town.step());
        let waiting = town.fronts[0].outlet_mut(end).unwrap().backlog_bytes();
        assert!((200_000..2_000_000).contains(&waiting), "{waiting} bytes wait");
        town.guests[2].is_deaf = false;
        (0..200).for_each(|_| town.step());
        assert!(CRATES.map(ObjectId).all(|id| town.guests[2].session.set().get(id).is_some()));
    }
}
