use meridian_world::{Object, ObjectId, Place, Pose, Rotation, Version};
use proptest::{collection::vec, prelude::*};

use super::*;

mod packed;

fn cup(id: u64) -> Object {
    let pose = Pose { place: Place::new(130_000, 128_000, 800), size_mm: 100, ..Pose::default() };
    Object { id: ObjectId(id), version: Version(1), pose, data: b"cup"[..].into() }
}

/// What a frame holds, with every update written in full.
#[derive(Default)]
struct Frame<'a> {
    drops: &'a [u32],
    leaves: &'a [Handle],
    rebinds: &'a [Rebind<'a>],
    enters: &'a [(Handle, &'a Object)],
    updates: &'a [(Handle, &'a Object, Drift)],
}

impl Frame<'_> {
    fn bytes(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        let mut writer = Writer::new(&mut bytes, Version(7))
            .drops(self.drops)
            .leaves(self.leaves)
            .rebinds(self.rebinds.iter().copied())
            .enters(self.enters.iter().copied())
            .updates(self.updates.len());
        for &(handle, object, drift) in self.updates {
            writer.update(handle, object, drift, false);
        }
        bytes
    }
}

fn holding(enters: &[(Handle, &Object)]) -> Set {
    let mut set = Set::default();
    set.apply(&Frame { enters, ..Frame::default() }.bytes(), |_| {}).unwrap();
    set
}

#[track_caller]
fn assert_documented(frame: &[u8]) {
    let hex = Vec::from_iter(frame.iter().map(|byte| format!("{byte:02x}"))).join(" ");
    assert!(include_str!("../../../../docs/reference/frames.md").contains(&hex), "{hex}");
}

#[test]
fn the_documented_example_is_what_is_written() {
    let old = cup(2);
    let mut new = Object { version: Version(2), ..cup(2) };
    new.pose.place.x += 150;
    let updates = &[(5, &new, Drift::between(&old, new.version, &new.pose))];
    for frame in
        [Frame { enters: &[(5, &old)], ..Frame::default() }, Frame { updates, ..Frame::default() }]
    {
        assert_documented(&frame.bytes());
    }
}

#[test]
fn a_renumbered_set_is_sent_only_the_difference() {
    let (gone, same, moved) = (cup(1), cup(2), Object { version: Version(9), ..cup(3) });
    let first = Frame { enters: &[(0, &cup(3)), (1, &same), (2, &gone)], ..Frame::default() };
    let (mut set, mut skimmer) = (holding(first.enters), Skimmer::default());
    skimmer.apply(&first.bytes()).unwrap();
    assert_eq!(set.renumber(), (vec![1, 2, 3], vec![1, 1, 1]));
    assert_eq!(skimmer.renumber(), set.renumber());
    assert_eq!(set.get(same.id), Some(&same));

    let rebinds = &[
        Rebind { position: 1, handle: 0, object: &same, carry: Carry::Nothing },
        Rebind { position: 2, handle: 8, object: &moved, carry: Carry::State },
    ];
    let second = Frame { drops: &[0], rebinds, ..Frame::default() }.bytes();
    let mut expected = [Event::Leave(gone.id), Event::Update(&moved)].into_iter();
    set.apply(&second, |event| assert_eq!(Some(event), expected.next())).unwrap();
    assert_eq!(expected.next(), None);
    let skimmed = Skimmed { avatar_version: Version(7), enters: 0, updates: 1, leaves: 1 };
    assert_eq!(skimmer.apply(&second), Ok(skimmed));
    assert_eq!((skimmer.len(), skimmer.renumber()), (set.len(), set.renumber()));
}

#[test]
fn a_broken_stream_is_malformed() {
    let (held, other) = (cup(1), cup(2));
    for (frame, words) in [
        (Frame { enters: &[(1, &held)], ..Frame::default() }, "in the set already"),
        (Frame { enters: &[(0, &other)], ..Frame::default() }, "in use"),
        (Frame { leaves: &[1], ..Frame::default() }, "a leave names"),
        (Frame { drops: &[0], ..Frame::default() }, "nothing is held"),
        (Frame { updates: &[(1, &other, Drift::ANY)], ..Frame::default() }, "an update names"),
    ] {
        let error = holding(&[(0, &held)]).apply(&frame.bytes(), |_| {}).unwrap_err();
        assert!(error.0.contains(words), "{error}");
    }
}

/// Sizes of change on both sides of every form's limit.
fn nudge() -> impl Strategy<Value = i32> {
    let limits = [0, 0, 0, 0, 1, 150, 2047, 2048, -2048, -2049, 32_767, 32_768, -32_769, 90_000];
    proptest::sample::select(limits.to_vec())
}

proptest! {
    #[test]
    fn one_record_updates_every_state_that_its_drift_covers(
        handle in prop_oneof![0..300u32, (1u32 << 20) - 2..(1 << 20) + 2],
        changes in vec((1..40u64, [nudge(), nudge(), nudge(), nudge(), nudge(), nudge()]), 1..4),
    ) {
        let (mut newest, mut olds, mut drift) = (cup(1), Vec::new(), Drift::default());
        for (versions, [x, y, z, size, yaw, roll]) in changes {
            let Pose { place, size_mm, rotation } = newest.pose;
            let moved = |from: u32, by| from.saturating_add_signed(by);
            let turned = |from: u16, by| from.wrapping_add(by as u16);
            let pose = Pose {
                place: Place::new(moved(place.x, x), moved(place.y, y), moved(place.z, z)),
                size_mm: moved(size_mm, size),
                rotation: Rotation { yaw: turned(rotation.yaw, yaw), pitch: 0, roll: turned(rotation.roll, roll) },
            };
            let version = Version(newest.version.0 + versions);
            drift = drift.and(Drift::between(&newest, version, &pose));
            olds.push(std::mem::replace(&mut newest, Object { version, pose, ..cup(1) }));
        }
        let frame = Frame { updates: &[(handle, &newest, drift)], ..Frame::default() }.bytes();
        let record = Record::new(handle, &newest, drift);
        prop_assert!(frame.ends_with(&record.0[..record.len()]));
        for old in &olds {
            let mut set = holding(&[(handle, old)]);
            set.apply(&frame, |_| {}).unwrap();
            prop_assert_eq!(set.get(old.id), Some(&newest));
        }
    }

    #[test]
    fn a_damaged_frame_never_panics_and_a_cut_one_is_refused(at in 0..40usize, byte: u8) {
        let (held, other) = (cup(1), cup(2));
        let updates = &[(0, &held, Drift::ANY), (1, &other, Drift::default())];
        let mut frame = Frame { enters: &[(1, &other)], updates, ..Frame::default() }.bytes();
        prop_assert!(holding(&[(0, &held)]).apply(&frame[..at], |_| ()).is_err());
        frame[at] = byte;
        let _ = holding(&[(0, &held)]).apply(&frame, |_| ());
        let _ = Skimmer::default().apply(&frame);
    }
}
