use meridian_world::{Object, ObjectId, Place, Pose, Rotation, Version};
use proptest::{collection::vec, prelude::*, sample::select};

use super::{cup, holding};
use crate::frame::*;

/// A packed frame with nothing but turns.
fn frame(news: usize, write: impl FnOnce(&mut Turns)) -> Vec<u8> {
    let mut bytes = Vec::new();
    let packing = Packing { elapsed_ms: 100, ..Packing::default() };
    let writer = Writer::packed(&mut bytes, Version(7), packing).drops(&[]).leaves(&[]);
    let mut turns = writer.rebinds([].into_iter()).enters([].into_iter()).updates(0).turns();
    write(&mut turns);
    turns.finish(news);
    bytes
}

fn turn(list: u8, news: usize, pieces: &[Piece]) -> Vec<u8> {
    frame(news, |turns| {
        turns.begin(list, false);
        turns.extend(pieces);
        turns.end();
    })
}

fn insertion(handle: Handle, object: &Object) -> Vec<Piece> {
    let mut pieces = Vec::new();
    Predictor::new(object.version, &object.pose).insertion(handle, Drift::ANY, &mut pieces);
    pieces
}

fn updates(set: &mut Set, frame: &[u8]) -> Vec<Object> {
    let mut updates = Vec::new();
    let note = |event: Event| match event {
        Event::Update(object) => updates.push(object.clone()),
        other => panic!("{other:?}"),
    };
    set.apply(frame, note).unwrap();
    updates
}

fn moved(object: &Object, versions: u64, by: [i32; 7]) -> Object {
    let Pose { place, size_mm, rotation } = object.pose;
    let add = |from: u32, field: usize| from.wrapping_add_signed(by[field]);
    let turn = |from: u16, field| add(from.into(), field) as u16;
    let pose = Pose {
        place: Place::new(add(place.x, 0), add(place.y, 1), add(place.z, 2)),
        size_mm: add(size_mm, 6) % (1 << 19),
        rotation: Rotation {
            yaw: turn(rotation.yaw, 3),
            pitch: turn(rotation.pitch, 4),
            roll: turn(rotation.roll, 5),
        },
    };
    Object { version: Version(object.version.0 + versions), pose, ..object.clone() }
}

#[test]
fn the_documented_example_is_what_is_written() {
    let mut object = cup(2);
    let (mut predictor, mut pieces) = (Predictor::new(object.version, &object.pose), Vec::new());
    predictor.insertion(5, Drift::default(), &mut pieces);
    let mut frames = vec![Vec::new()];
    let packing = Packing { elapsed_ms: 100, origin: Place::new(128_000, 128_000, 1000) };
    let writer = Writer::packed(&mut frames[0], Version(7), packing).drops(&[]).leaves(&[]);
    let writer = writer.rebinds([].into_iter()).enters([(5, &object)].into_iter());
    let mut turns = writer.updates(0).turns();
    turns.begin(0, false);
    turns.extend(&pieces);
    turns.end();
    turns.finish(0);
    let mut bit_counts = Vec::new();
    for _ in 0..30 {
        (object, pieces) = (moved(&object, 1, [150, 0, 0, 0, 0, 0, 0]), Vec::new());
        predictor.encode(object.version, &object.pose, &mut pieces);
        frames.push(turn(0, 1, &pieces));
        bit_counts.push(pieces[0].bit_count());
    }
    assert_eq!([0, 1, 29].map(|at| bit_counts[at]), [21, 13, 3]);
    frames[..3].iter().for_each(|frame| super::assert_documented(frame));
}

#[test]
fn two_lists_may_bring_one_version_and_the_later_may_be_behind() {
    let first = cup(1);
    let [second, third] = [1, 2].map(|steps| moved(&first, steps, [9 * steps as i32; 7]));
    let mut set = holding(&[(5, &first)]);
    assert_eq!(updates(&mut set, &turn(0, 1, &insertion(5, &third))), std::slice::from_ref(&third));
    assert_eq!(updates(&mut set, &turn(1, 0, &insertion(5, &third))), []);
    assert_eq!(updates(&mut set, &turn(2, 0, &insertion(5, &second))), []);
    assert_eq!((set.get(first.id), set.time_ms()), (Some(&third), Some(300)));
}

#[test]
fn a_reset_and_a_renumbering_empty_lists() {
    let held = cup(1);
    let mut full = holding(&[(5, &held)]);
    (0..2).for_each(|list| _ = updates(&mut full, &turn(list, 0, &insertion(5, &held))));
    let has_entry = |set: &Set, list| set.clone().apply(&turn(list, 0, &[]), |_| {}).is_err();
    let after = |change: &dyn Fn(&mut Set)| {
        let mut set = full.clone();
        change(&mut set);
        [0, 1].map(|list| has_entry(&set, list))
    };
    let reset = frame(0, |turns| {
        turns.begin(1, true);
        turns.end();
    });
    assert_eq!(after(&|_| {}), [true, true]);
    assert_eq!(after(&|set| _ = updates(set, &reset)), [true, false]);
    assert_eq!(after(&|set| _ = set.renumber()), [false, false]);
}

#[test]
fn a_turn_that_does_not_fit_its_list_is_malformed() {
    let held = cup(1);
    let mut set = holding(&[(5, &held)]);
    updates(&mut set, &turn(0, 0, &insertion(5, &held)));
    let mut cut = turn(1, 0, &insertion(5, &held));
    cut.truncate(cut.len() - 2);
    cut[11] -= 2;
    for (frame, words) in [
        (turn(0, 0, &[]), "ends before its list"),
        (turn(0, 0, &[Piece::UNCHANGED, Piece::REMOVE]), "more symbols than"),
        (turn(1, 0, &insertion(6, &held)), "not in the set"),
        (turn(1, 0, &insertion(5, &held).repeat(2)), "more entries than the set"),
        (turn(0, 1, &[Piece::UNCHANGED]), "counts more updates"),
        (cut, "mid-symbol"),
    ] {
        let error = set.clone().apply(&frame, |_| {}).unwrap_err();
        assert!(error.0.contains(words), "{error}, and not {words}");
    }
}

#[test]
fn turns_of_any_length_are_joined() {
    for count in [1, 3, 70, 3000] {
        let objects = Vec::from_iter((1..=count).map(cup));
        let enters = Vec::from_iter((0u32..).zip(&objects));
        let (mut pieces, mut expected) = (Vec::new(), Vec::new());
        for &(handle, object) in enters.iter().filter(|it| it.0 % 3 != 1) {
            let newer = moved(object, 1, [handle.cast_signed(); 7]);
            pieces.extend(insertion(handle, &newer));
            expected.push(newer);
        }
        let frame = turn(63, expected.len(), &pieces);
        assert_eq!(updates(&mut holding(&enters), &frame), expected);
        assert_eq!(Skimmer::default().apply(&frame).unwrap().updates as usize, expected.len());
    }
}

#[test]
fn a_teleport_drops_its_whole_set_in_a_few_bytes() {
    let objects = Vec::from_iter((1..=1000).map(cup));
    let mut set = holding(&Vec::from_iter((0u32..).zip(&objects)));
    set.renumber();
    let (mut frame, drops) = (Vec::new(), Vec::from_iter((0..1000).filter(|&it| it != 500)));
    let writer = Writer::packed(&mut frame, Version(7), Packing::default()).drops(&drops);
    writer.leaves(&[]).rebinds([].into_iter()).enters([].into_iter()).updates(0);
    set.apply(&frame, |_| {}).unwrap();
    assert!(frame.len() < 20 && set.iter().eq([&cup(501)]));
}

/// From steady motion to the largest leaps.
fn step() -> impl Strategy<Value = i32> {
    let limits = select(vec![32_767, 32_768, -32_769, i32::MAX, i32::MIN]);
    prop_oneof![6 => Just(0), 6 => 148..152, 4 => -3000..3000, 1 => limits, 1 => any::<i32>()]
}

/// Runs of like changes: how many, their versions, and what they add to each field.
fn motion() -> impl Strategy<Value = Vec<(usize, u64, [i32; 7])>> {
    let versions = prop_oneof![8 => Just(1), 4 => 0..20u64, 1 => 250..260u64, 1 => 0..1u64 << 44];
    vec((1..12usize, versions, std::array::from_fn::<_, 7, _>(|_| step())), 1..12)
}

proptest! {
    #[test]
    fn a_copy_that_is_inserted_at_any_time_follows_any_motion_exactly(
        handle in prop_oneof![0..300u32, any::<u32>()],
        motion in motion(),
        (entered_at, inserted_after) in (0..20usize, 0..4usize),
    ) {
        let (mut object, mut drift, mut set) = (cup(1), Drift::default(), Set::default());
        let mut predictor = Predictor::new(object.version, &object.pose);
        let changes = motion.into_iter().flat_map(|(count, versions, by)| vec![(versions, by); count]);
        for (at, (versions, by)) in changes.enumerate() {
            let newer = if versions == 0 { object.clone() } else { moved(&object, versions, by) };
            drift = drift.and(Drift::between(&object, newer.version, &newer.pose));
            object = newer;
            let mut pieces = Vec::new();
            prop_assert_eq!(predictor.encode(object.version, &object.pose, &mut pieces), versions > 0);
            if at == entered_at {
                (set, drift) = (holding(&[(handle, &object)]), Drift::default());
            }
            if at == entered_at + inserted_after {
                pieces.clear();
                predictor.insertion(handle, drift, &mut pieces);
            }
            prop_assert!(pieces.len() <= Piece::MOST);
            if at >= entered_at + inserted_after {
                let is_news = set.get(object.id) != Some(&object);
                let told = updates(&mut set, &turn(3, is_news.into(), &pieces));
                prop_assert_eq!(told, Vec::from_iter(is_news.then(|| object.clone())));
            }
        }
    }

    #[test]
    fn a_packed_enter_is_exact_from_any_origin(
        (handle, id, version) in (any::<u32>(), any::<u64>(), any::<u64>()),
        (shift, origin, has_parent) in (0..32u32, any::<[u32; 3]>(), any::<bool>()),
        by in std::array::from_fn::<_, 7, _>(|_| step()),
    ) {
        let mut object = moved(&cup(id >> (2 * shift)), version >> 1 >> (2 * shift), by);
        object.data = object.data.with_parent(has_parent.then_some(ObjectId(9)));
        let [x, y, z] = origin.map(|it| it >> shift);
        let (mut frame, packing) = (Vec::new(), Packing { elapsed_ms: 0, origin: Place::new(x, y, z) });
        let writer = Writer::packed(&mut frame, Version(7), packing).drops(&[]).leaves(&[]);
        writer.rebinds([].into_iter()).enters([(handle >> shift, &object)].into_iter()).updates(0);
        let (mut set, mut skimmer) = (Set::default(), Skimmer::default());
        set.apply(&frame, |_| {}).unwrap();
        skimmer.apply(&frame).unwrap();
        prop_assert_eq!(set.get(object.id), Some(&object));
        let leave = super::Frame { leaves: &[handle >> shift], ..Default::default() }.bytes();
        set.clone().apply(&leave, |_| {}).unwrap();
        prop_assert_eq!(skimmer.renumber(), set.renumber());
    }

    #[test]
    fn an_entry_serves_whichever_object_has_its_handle(motion in motion(), version in 1..99u64) {
        let earlier = motion.iter().fold(cup(1), |it, &(_, versions, by)| moved(&it, versions, by));
        let mut set = holding(&[(5, &earlier)]);
        updates(&mut set, &turn(0, 0, &insertion(5, &earlier)));
        let later = Object { version: Version(version), ..cup(2) };
        let swap = super::Frame { leaves: &[5], enters: &[(6, &cup(3)), (5, &later)], ..Default::default() };
        set.apply(&swap.bytes(), |_| {}).unwrap();
        let mut predictor = Predictor::new(earlier.version, &earlier.pose);
        for (steps, object) in (0..3).map(|steps| (steps, moved(&later, steps, [7 * steps as i32; 7]))) {
            let mut pieces = Vec::new();
            predictor.encode(object.version, &object.pose, &mut pieces);
            prop_assert_eq!(updates(&mut set, &turn(0, 0, &pieces)).len(), usize::from(steps > 0));
            prop_assert_eq!(set.get(later.id), Some(&object));
        }
    }
}
