//! Moves that are merged must do, and be answered, just as they would one at a time.

mod kit;

use kit::{CUP, HOME, batch, change, commit, create_in, regions, scan};
use meridian_region::{
    Answer, Batch, Command, Operation, Pace, Player, Region, Replaced, Request, WriterId,
};
use meridian_world::{Edit, Outcome, Patch, Place, Refusal, Rotation, ServerId, Stamp, Version};
use proptest::{collection::vec, prelude::*};

fn step(sequence: u64, y: u32) -> Operation {
    let place = Some(Place::new(HOME.0 * 1000, y, 0));
    change(sequence, Edit::Update(Patch { place, ..Patch::default() }))
}

/// Merges what can be, as a gateway does.
fn merge(operations: &[Operation]) -> Vec<Request> {
    let mut requests = Vec::<Request>::new();
    for operation in operations.iter().cloned() {
        let unmerged = match requests.last_mut() {
            Some(last) => Replaced::merge(&mut last.replaced, &mut last.operation, operation).err(),
            None => Some(operation),
        };
        requests.extend(unmerged.map(|it| Request::new(WriterId(2), it)));
    }
    requests
}

fn outcomes(answers: Vec<Answer>) -> Vec<Outcome> {
    let all = |answer: Answer| {
        let earlier = if let Answer::Merged(it) = &answer { it.earlier.to_vec() } else { vec![] };
        earlier.into_iter().chain([answer.outcome().unwrap().0])
    };
    answers.into_iter().flat_map(all).collect()
}

fn serve_merged(region: &mut Region, operations: &[Operation]) -> Vec<Outcome> {
    let batch =
        Batch { gateway: ServerId(0), number: 0, sent: Stamp(0), requests: merge(operations) };
    outcomes(commit(region, &Command::Serve(batch)).answers)
}

#[test]
fn a_backlog_is_one_request_that_takes_all_its_versions() {
    let mut home = regions().remove(HOME.index());
    commit(&mut home, &batch(2, [change(1, create_in(HOME))]));
    let moves = [step(10, 1), step(700, 2), step(701, 3)];
    assert_eq!(merge(&moves).len(), 1);
    assert_eq!(serve_merged(&mut home, &moves), [2, 3, 4].map(|it| Ok(Version(it))));
    let cup = scan(&home).owned.remove(0);
    assert_eq!((cup.id, cup.version, cup.pose.place.y), (CUP, Version(4), 3));
}

#[test]
fn a_run_that_its_client_has_merged_joins_the_moves_that_wait_before_it() {
    let mut home = regions().remove(HOME.index());
    commit(&mut home, &batch(2, [change(1, create_in(HOME))]));
    let mut request = merge(&[step(2, 1), step(4, 2)]).remove(0);
    let mut joins = |replaced: &[u64], sequence| {
        let run = Replaced::of(replaced, sequence).unwrap();
        Replaced::merge_run(
            &mut request.replaced,
            &mut request.operation,
            (step(sequence, 9), &run),
        )
        .is_ok()
    };
    assert!(!joins(&[4, 6], 9), "its numbers overlap the queued move's");
    assert!(joins(&[5, 8], 9));
    assert!(request.replaced.as_ref().unwrap().sequences().eq([2, 4, 5, 8]));
    let batch = Batch { gateway: ServerId(0), number: 0, sent: Stamp(0), requests: vec![request] };
    let versions = [2, 3, 4, 5, 6].map(|it| Ok(Version(it)));
    assert_eq!(outcomes(commit(&mut home, &Command::Serve(batch)).answers), versions);
    // Only the client's own run is sent again.
    let again =
        Request { replaced: Replaced::of(&[5, 8], 9), ..Request::new(WriterId(2), step(9, 9)) };
    let batch = Batch { gateway: ServerId(1), number: 0, sent: Stamp(0), requests: vec![again] };
    assert_eq!(outcomes(commit(&mut home, &Command::Serve(batch)).answers), versions[2..]);
}

#[test]
fn moves_that_were_refused_together_are_each_refused_again() {
    let mut home = regions().remove(HOME.index());
    let moves = [step(1, 1), step(5, 2)];
    assert_eq!(serve_merged(&mut home, &moves), [Err(Refusal::UnknownId); 2]);
    commit(&mut home, &batch(4, [change(1, create_in(HOME))]));
    assert_eq!(serve_merged(&mut home, &moves[..1]), [Err(Refusal::UnknownId)]);
}

#[test]
fn a_capped_avatars_teleport_is_not_hidden_in_a_merge() {
    let paced = |mut operation| {
        if let Operation::Change(it) = &mut operation {
            let [speed_mm_per_s, teleport_burst] = [1000, 1].map(|it| it.try_into().unwrap());
            let pace = Some(Pace {
                at: Stamp(0),
                waited_us: 0,
                held_up_ms: 0,
                speed_mm_per_s,
                teleport_gap_s: 5,
                teleport_burst,
            });
            it.asker = Some(Player { pace, ..Player::default() }).into();
        }
        operation
    };
    assert_eq!(merge(&[step(1, 0), step(2, 100), step(3, 0)].map(paced)).len(), 1);
    assert_eq!(merge(&[step(1, 0), step(2, 101), step(3, 0)].map(paced)).len(), 3);
}

fn any_edit() -> impl Strategy<Value = Edit> {
    let fields = (0..1000u32, any::<Option<u16>>(), proptest::option::weighted(0.2, 1..100u32));
    let update = fields.prop_map(|(y, yaw, size_mm)| {
        let place = Some(Place::new(HOME.0 * 1000, y, 0));
        let rotation = yaw.map(|yaw| Rotation { yaw, ..Rotation::default() });
        Edit::Update(Patch { place, rotation, size_mm, ..Patch::default() })
    });
    prop_oneof![10 => update, 2 => Just(create_in(HOME)), 1 => Just(Edit::Delete)]
}

proptest! {
    /// Each copy starts at or before the first change that hasn't been made, as a retry does, and
    /// is merged in its own way.
    #[test]
    fn any_copies_merged_in_any_way_do_what_the_changes_do_one_at_a_time(
        edits in vec((1..4u64, any_edit()), 1..40),
        copies in vec((0..8usize, 1..12usize), 1..20),
    ) {
        let mut sequence = 0;
        let number = |(gap, edit)| {
            sequence += gap;
            change(sequence, edit)
        };
        let operations: Vec<_> = edits.into_iter().map(number).collect();
        let [mut plain, mut merging] = [(); 2].map(|()| regions().remove(HOME.index()));
        let mut made = 0usize;
        for (back, length) in copies {
            let start = made.saturating_sub(back);
            let copy = &operations[start..operations.len().min(start + length)];
            made = made.max(start + copy.len());
            let expected = outcomes(commit(&mut plain, &batch(2, copy.to_vec())).answers);
            prop_assert_eq!(serve_merged(&mut merging, copy), expected);
            prop_assert_eq!(scan(&merging), scan(&plain));
            merging = Region::restore(&merging.snapshot());
        }
    }
}
