//! The decoders alone, starting from the vectors. `node` fuzzes them inside running sessions too.

use meridian_fuzz::{Grammar, fuzz_decoder};
use meridian_world::{Change, Land, World};
use prost::Message;

use crate::{
    frame::{Set, Skimmer},
    split_message,
    wire::{self, request::Kind},
};

fn unhex(text: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&text[at..at + 2], 16).unwrap();
    (0..text.len()).step_by(2).map(byte).collect()
}

/// The messages among the vectors that `decode` accepts.
fn messages_for(decode: impl Fn(&[u8]) -> bool) -> Vec<Vec<u8>> {
    let lines = include_str!("../vectors/messages.txt").lines().filter(|it| !it.starts_with('#'));
    lines.filter_map(|line| Some(unhex(line.split_once(' ')?.1))).filter(|it| decode(it)).collect()
}

#[test]
fn requests() {
    let land = Land { columns: 2, rows: 1, region_side_mm: 256_000 };
    let decode = |input: &[u8]| {
        let kind = wire::Request::decode(input).ok().and_then(|request| request.kind);
        if let Some(read_directly) = crate::Submit::read(input) {
            let Some(Kind::Submit(submit)) = kind.clone() else { panic!("it is no Submit") };
            assert_eq!(submit.try_into(), Ok(read_directly));
        }
        let Some(kind) = kind else { return false };
        let Kind::Submit(submit) = kind else { return true };
        for change in submit.changes.into_iter().flat_map(Change::try_from) {
            _ = change.validate(&land);
            assert_eq!(Change::try_from(wire::Change::new(1, &change)).ok(), Some(change));
        }
        true
    };
    fuzz_decoder("requests", Grammar::Protobuf, &messages_for(decode), decode);
}

#[test]
fn notices() {
    let decode = |input: &[u8]| {
        let Ok((notice, _)) = split_message(input) else { return false };
        let world = notice.welcome.as_ref().and_then(|welcome| welcome.world.clone());
        world.into_iter().flat_map(World::try_from).for_each(|world| _ = world.land.area());
        notice.answers().all(|answer| answer.is_ok())
    };
    fuzz_decoder("notices", Grammar::Varints, &messages_for(decode), decode);
}

/// An input is a connection's frames, each after its length. An empty one stands for a `renumber`.
/// The bots' skimmer must agree with the set on whatever the set accepts.
#[test]
fn frames() {
    let decode = |mut input: &[u8]| {
        let (mut set, mut skimmer) = (Set::default(), Skimmer::default());
        while !input.is_empty() {
            let length = prost::decode_length_delimiter(&mut input).ok();
            let Some(frame) = length.and_then(|length| input.split_off(..length)) else {
                return false;
            };
            if frame.is_empty() {
                assert_eq!(set.renumber(), skimmer.renumber());
                continue;
            }
            let skimmed = skimmer.apply(frame).map(|skimmed| skimmed.avatar_version);
            let Ok(avatar_version) = set.apply(frame, |_| {}) else { return false };
            assert_eq!((skimmed, skimmer.len()), (Ok(avatar_version), set.len()));
        }
        assert!(set.iter().all(|object| set.get(object.id) == Some(object)));
        true
    };
    let encode = |story: &str| {
        let frames = story.lines().filter_map(|line| match line {
            "renumber" => Some(Vec::new()),
            _ => line.strip_prefix("frame ").map(unhex),
        });
        let mut input = Vec::new();
        for frame in frames {
            prost::encode_length_delimiter(frame.len(), &mut input).unwrap();
            input.extend(frame);
        }
        input
    };
    let stories = include_str!("../vectors/frames.txt").split("\nstory").map(encode);
    let valid: Vec<_> = stories.filter(|it| !it.is_empty() && decode(it)).collect();
    fuzz_decoder("frames", Grammar::Varints, &valid, decode);
}

/// libFuzzer found that a client's next change then overflowed the land's size.
#[test]
fn a_welcome_to_an_impossible_land_is_malformed() {
    for (columns, region_side_mm) in [(0, 1000), (1, 0), (70_000, 1000), (3, 2_000_000_000)] {
        let threshold = "0.02".to_owned();
        let world =
            wire::World { columns, rows: 1, region_side_mm, threshold, ..Default::default() };
        assert!(World::try_from(world).is_err(), "{columns} regions of {region_side_mm} mm");
    }
}
