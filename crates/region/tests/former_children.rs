//! What an object keeps of those that once hung from it.

mod kit;

use kit::{stage::*, *};
use meridian_region::{Answer, Command, Entry, FormerChild, Lead, Operation, Unheard};
use meridian_world::{Edit, ObjectId, Patch, RegionId, Stamp};

const CRATE: u64 = 1;
const LABEL: u64 = 2;
const SHIP: u64 = 4;

fn news_of(stage: &mut Stage, parent: u64) -> Vec<FormerChild> {
    match serve(&mut stage.regions, 9, Operation::ReadFormerChildren(ObjectId(parent))) {
        Answer::FormerChildren(news) => news.former,
        answer => panic!("{answer:?}"),
    }
}

/// Each former child's id and version, and how many states it has.
fn summary(stage: &mut Stage, parent: u64) -> Vec<(u64, u64, usize)> {
    news_of(stage, parent).iter().map(|it| (it.id.0, it.version.0, it.line.0.len())).collect()
}

fn loaded_cart() -> Stage {
    let mut stage = Stage::new();
    stage.hang(CRATE, CART, 10).and(stage.hang(LABEL, CRATE, 10)).unwrap();
    stage
}

#[test]
fn the_news_goes_along_to_other_regions_and_outlasts_a_deletion_by_the_retry_limit() {
    let mut stage = loaded_cart();
    stage.update(CRATE, Patch::detach()).unwrap();
    for edit in [move_to(A), Edit::Delete] {
        stage.edit(CART, edit).unwrap();
        stage.regions.iter_mut().for_each(|region| wait(region, 1));
        assert_eq!(summary(&mut stage, CART), [(CRATE, 2, 1), (LABEL, 1, 1)]);
    }
    stage.regions.iter_mut().for_each(|region| wait(region, 8));
    assert_eq!(summary(&mut stage, CART), [(CRATE, 2, 0), (LABEL, 1, 0)]);
    stage.regions.iter_mut().for_each(|region| wait(region, 15));
    assert_eq!(summary(&mut stage, CART), []);
}

#[test]
fn a_child_that_comes_back_takes_its_news_away() {
    let mut stage = loaded_cart();
    stage.update(CRATE, Patch::detach()).unwrap();
    stage.update(LABEL, Patch::attach(ObjectId(CART))).unwrap();
    assert_eq!(summary(&mut stage, CART), [(CRATE, 2, 1)]);
    assert_eq!(summary(&mut stage, CRATE), [(LABEL, 2, 2)]);
}

#[test]
fn old_news_loses_its_states_first_and_then_goes() {
    let mut stage = Stage::new();
    for id in 2000..3100 {
        stage.hang(id, CART, 10).unwrap();
        let data = Some([7; 1000][..].into());
        stage.update(id, Patch { data, ..Patch::detach() }).unwrap();
    }
    let news = summary(&mut stage, CART);
    assert_eq!((news.len(), news[0], news[1023]), (1024, (2076, 2, 0), (3099, 2, 1)));
    assert_eq!(news.iter().map(|(.., states)| states).sum::<usize>(), 63);
}

#[test]
fn the_news_counts_towards_the_window_of_a_shipment() {
    let mut stage = Stage::new();
    stage.edit(CRATE, create_in(B)).unwrap();
    stage.update(CRATE, Patch { data: Some([7; 1000][..].into()), ..Patch::default() }).unwrap();
    for chest in 2000..2050 {
        stage.edit(chest, create_in(B)).unwrap();
        stage.update(CRATE, Patch::attach(ObjectId(chest))).unwrap();
        stage.update(CRATE, Patch::detach()).unwrap();
    }
    let moves = (2000..2050).map(|id| change_to(ObjectId(id), 999, move_to(A), Lead::Unknown));
    commit(&mut stage.regions[B.index()], &batch(7, moves));
    let mut bytes = Vec::new();
    meridian_region::append(&stage.regions[B.index()].ship_within(A, 0, 5000), &mut bytes);
    assert!(bytes.len() < 10_000, "{} bytes", bytes.len());
}

#[test]
fn the_events_of_a_group_take_no_more_states_over_a_border_than_those_of_one_object() {
    let mut stage = Stage::new();
    stage.update(CART, Patch { data: Some([7; 1000][..].into()), ..Patch::default() }).unwrap();
    for id in 2000..2100 {
        stage.hang(id, CART, 10).and(stage.edit(id, Edit::Emit(Box::default()))).unwrap();
    }
    let crossing = change_to(ObjectId(CART), 999, move_to(A), Lead::Unknown);
    commit(&mut stage.regions[B.index()], &batch(7, [crossing]));
    let bytes = stage.regions[B.index()].ship(A, 0).unwrap().carried_bytes();
    assert!(bytes < 10_000, "{bytes} bytes");
}

/// Sends the crate to the ship, and returns the word of that which the ship's region has for the cart's.
fn move_to_the_ship(stage: &mut Stage) -> Vec<(RegionId, Command)> {
    let tick = |stage: &mut Stage| {
        let entry = Entry::encode(Stamp(stage.sequence * 1000), &[]);
        stage.regions.iter_mut().for_each(|region| region.apply(&entry, &mut Unheard));
    };
    stage.sequence += 1;
    tick(stage);
    let (writer, operation) =
        stage.request(CRATE, Edit::Update(Patch::attach(ObjectId(SHIP))), Lead::In(A));
    commit(&mut stage.regions[B.index()], &batch(writer, [operation]));
    let shipment = stage.regions[B.index()].ship(A, 0).unwrap();
    let word = commit(&mut stage.regions[A.index()], &Command::Admit(shipment)).passed_on;
    confirm(&mut stage.regions, B, A);
    stage.sequence += 1;
    tick(stage);
    word
}

#[test]
fn word_of_a_move_to_another_region_is_turned_down_if_the_child_has_been_back_since() {
    let mut stage = loaded_cart();
    stage.edit(SHIP, create_in(A)).unwrap();
    let first = move_to_the_ship(&mut stage);
    check_absences(&mut stage.regions, first.clone());
    assert_eq!(summary(&mut stage, CART), [(CRATE, 2, 2), (LABEL, 1, 1)]);

    stage.update(CRATE, Patch::attach(ObjectId(CART))).unwrap();
    // Word of its second move is lost, and a copy of the first comes late.
    move_to_the_ship(&mut stage);
    check_absences(&mut stage.regions, first);
    assert_eq!(summary(&mut stage, CART), []);
}
