//! Reports of the frames that a game has taken, and moves that wait for credit.

use meridian_client::{Event, ObjectId};
use meridian_protocol::{
    Features,
    wire::{self, Notice, request::Kind},
};
use meridian_world::{Change, Edit, Expected, Patch, Place, Proviso, Rotation};

use crate::stage::*;

const STRIDE_MM: u32 = 100;

fn welcome_with_features() -> Notice {
    let mut notice = welcome();
    let welcome = notice.welcome.as_mut().unwrap();
    (welcome.features, welcome.stride_mm) = (Features::ALL.bits(), STRIDE_MM);
    notice
}

fn connected() -> Stage {
    let mut stage = Stage::new(&["a", "b"]);
    stage.greet("a");
    stage.say("a", welcome_with_features());
    stage.inbox("a");
    stage
}

/// A session whose first move has been sent to an overloaded server, which has yet to read it.
fn without_credit() -> Stage {
    let mut stage = connected();
    stage.walk(1);
    stage.say("a", credit(1));
    stage.inbox("a");
    stage
}

fn credit(unread: u64) -> Notice {
    Notice { credit: Some(unread), ..Notice::default() }
}

fn report() -> Notice {
    Notice { report: true, ..Notice::default() }
}

/// What each Submit has, in words, such as `4 for [2, 3]` or `taken 2`.
fn heard(stage: &mut Stage, url: &str) -> Vec<String> {
    let describe = |kind| {
        let Kind::Submit(submit) = kind else { return None };
        let changes = submit.changes.iter().map(|change| {
            match submit.merges.iter().find(|it| it.sequence == change.sequence) {
                Some(merge) => format!("{} for {:?}", change.sequence, merge.replaced),
                None => change.sequence.to_string(),
            }
        });
        let taken = (submit.frames_taken > 0).then(|| format!("taken {}", submit.frames_taken));
        Some(Vec::from_iter(changes.chain(taken)).join("; "))
    };
    stage.inbox(url).into_iter().filter_map(describe).collect()
}

fn submit(stage: &mut Stage, changes: impl IntoIterator<Item = Change>) {
    changes.into_iter().for_each(|change| _ = stage.session.submit(change).unwrap());
}

#[test]
fn a_report_rides_on_a_move_and_goes_alone_only_when_asked_for() {
    let mut stage = connected();
    (1..=2).for_each(|id| stage.show("a", Notice::default(), &[id]));
    assert!(heard(&mut stage, "a").is_empty());
    stage.walk(1);
    stage.walk(1);
    stage.show("a", report(), &[3]);
    assert_eq!(heard(&mut stage, "a"), ["1; taken 2", "2", "taken 3"]);
}

#[test]
fn a_frame_that_still_waits_for_the_game_is_not_reported() {
    let mut stage = connected();
    stage.session.set_untaken_frames(2);
    (1..=2).for_each(|id| stage.show("a", report(), &[id]));
    let reports = [2, 1, 1, 0].map(|untaken| {
        stage.session.set_untaken_frames(untaken);
        heard(&mut stage, "a").concat()
    });
    assert_eq!(reports, ["", "taken 1", "", "taken 2"]);
}

#[test]
fn without_credit_only_the_newest_move_is_kept_and_each_is_still_answered() {
    let mut stage = without_credit();
    stage.walk(3);
    assert!(heard(&mut stage, "a").is_empty());
    stage.say("a", credit(2));
    assert_eq!(heard(&mut stage, "a"), ["4 for [2, 3]"]);
    // Credit doesn't wait for answers.
    stage.walk(2);
    stage.say("a", credit(5));
    assert_eq!(heard(&mut stage, "a"), ["6 for [5]"]);

    stage.events();
    stage.say("a", answers(1..=6));
    let is_avatars = |it: &&Event| matches!(it, Event::Answered { id: AVATAR, .. });
    assert_eq!(stage.events().iter().filter(is_avatars).count(), 6);
    assert_eq!(stage.session.unanswered(), 0);
}

#[test]
fn no_move_is_merged_across_a_teleport_or_another_change_to_its_object() {
    let mut stage = without_credit();
    let other = |change| Change { id: ObjectId(8), ..change };
    let delete = Change { edit: Edit::Delete, ..step_to(0) };
    let far = 2 + 2 * STRIDE_MM;
    submit(&mut stage, [step_to(1), step_to(2), step_to(far), other(step_to(1)), other(delete)]);
    submit(&mut stage, [other(step_to(2)), step_to(far + 1), step_to(u32::MAX)]);
    stage.say("a", credit(0));
    assert_eq!(heard(&mut stage, "a"), ["3 for [2]; 5; 6; 7; 8 for [4]; 9"]);
}

#[test]
fn a_move_with_a_condition_on_values_neither_replaces_another_nor_is_replaced() {
    let mut stage = without_credit();
    let expected = Expected { owner: Some(None), ..Expected::default() };
    submit(&mut stage, [step_to(1)]);
    stage.session.submit_with(step_to(2), Proviso::Expected(expected)).unwrap();
    submit(&mut stage, [step_to(3)]);
    stage.say("a", credit(0));
    assert_eq!(heard(&mut stage, "a"), ["2; 3; 4"]);
}

#[test]
fn a_turn_is_replaced_only_by_another_turn() {
    let mut stage = without_credit();
    let (place, rotation) = (Some(Place::default()), Some(Rotation::default()));
    let edit = Edit::Update(Patch { place, rotation, ..Patch::default() });
    let turn = Change { edit, ..step_to(0) };
    submit(&mut stage, [step_to(1), turn.clone(), turn, step_to(2)]);
    stage.say("a", credit(0));
    assert_eq!(heard(&mut stage, "a"), ["4 for [2, 3]; 5"]);
}

#[test]
fn a_merged_move_is_sent_again_just_as_it_was() {
    let mut stage = without_credit();
    stage.walk(2);
    stage.say("a", credit(2));
    stage.inbox("a");
    stage.walk(2);
    stage.hang_up("a");
    stage.wait(500);
    stage.greet("b");
    stage.say("b", welcome_with_features());
    assert_eq!(heard(&mut stage, "b"), ["1; 3 for [2]", "5 for [4]"]);
}

#[test]
fn replaced_moves_count_against_the_window() {
    let mut stage = without_credit();
    submit(&mut stage, std::iter::repeat_n(step_to(1), 400));
    stage.say("a", credit(0));
    assert_eq!(stage.sequences("a"), [257]);
    stage.say("a", answers(1..=257));
    assert_eq!(stage.sequences("a"), [401]);
}

#[test]
fn a_connection_that_is_kept_for_its_calls_goes_on_reporting_frames() {
    let mut stage = connected();
    stage.session.set_takes_calls(true);
    stage.say("a", transfer("d", "key"));
    stage.welcome("d");
    // These come in one read, so nothing is sent between them.
    stage.show("a", Notice { moved: true, ..report() }, &[1]);
    assert_eq!(heard(&mut stage, "a"), ["taken 1"]);
    stage.show("a", report(), &[2]);
    assert_eq!(heard(&mut stage, "a"), ["taken 2"]);
}

#[test]
fn only_a_megabyte_is_sent_beyond_what_the_server_is_known_to_have_read() {
    let mut stage = Stage::new(&["a"]);
    stage.greet("a");
    let mut notice = welcome();
    notice.welcome.as_mut().unwrap().window = 32_768;
    stage.say("a", notice);
    let mut patch = Patch::of_properties([(0, [7; 3072])]);
    patch.data = Some([7; 1024][..].into());
    submit(&mut stage, vec![Change { edit: Edit::Update(patch), ..step_to(0) }; 1000]);
    let is_a_megabyte = |sent: &[u64]| (250..270).contains(&sent.len());
    let mut requests = stage.inbox("a");
    assert!(matches!(requests.pop(), Some(Kind::Read(wire::Read { request: 0, .. }))));
    let sent = sequences_in(requests);
    assert!(is_a_megabyte(&sent), "{}", sent.len());
    // The earlier ones may be waiting for another region.
    stage.say("a", answers(sent.last().copied()));
    assert!(is_a_megabyte(&stage.sequences("a")));
    let probe = || Notice { readings: vec![wire::Reading::default()], ..Notice::default() };
    stage.say("a", probe());
    assert!(stage.sequences("a").is_empty(), "that probe followed the first megabyte");
    stage.say("a", probe());
    assert!(is_a_megabyte(&stage.sequences("a")));
    stage.say("a", probe());
    assert_eq!(stage.sequences("a").last(), Some(&1000), "a stopped region holds up no others");
}
