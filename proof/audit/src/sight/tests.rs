//! The decoder against the public vectors, as any client's author would check one.

use super::*;
use crate::wire::Rotation;

const VECTORS: &str = include_str!("../../../../crates/protocol/vectors/frames.txt");

#[test]
fn every_vector_gives_its_enters_updates_and_leaves_or_is_malformed() {
    let stories: Vec<_> = VECTORS.split("\nstory ").skip(1).collect();
    assert!(stories.len() > 30);
    for story in stories {
        let (mut sight, mut told) = (Sight::default(), Vec::new());
        for line in story.lines().skip(1) {
            if line == "renumber" {
                sight.renumber();
            } else if let Some(hex) = line.strip_prefix("frame") {
                told.extend(describe(&mut sight, &from_hex(hex.trim())));
            }
        }
        let kinds = ["enter", "update", "leave", "from", "malformed"];
        let lines = story.lines().filter_map(|line| line.strip_prefix("  "));
        let expected = lines.filter(|line| kinds.iter().any(|kind| line.starts_with(kind)));
        let without_data = expected.map(|line| line.split(" [").next().unwrap());
        assert_eq!(told, Vec::from_iter(without_data), "{}", story.lines().next().unwrap());
    }
}

fn describe(sight: &mut Sight, frame: &[u8]) -> Vec<String> {
    let mut lines = Vec::new();
    let outcome = sight.apply(frame, |event, id, state| {
        let (State { version, size_mm, .. }, [x, y, z]) = (state, state.offset());
        let Rotation { yaw, pitch, roll } = state.rotation;
        let object = format!("{id} v{version} ({x} {y} {z}) {size_mm} ({yaw} {pitch} {roll})");
        match event {
            Event::Enter => lines.push(format!("enter {object}")),
            Event::Update => lines.push(format!("update {object}")),
            Event::Leave | Event::Drop => lines.push(format!("leave {id}")),
            Event::Repeat => {}
        }
    });
    // Where a client skips an extension that it doesn't know, the audit objects.
    match outcome {
        Err(error) if !error.to_string().ends_with("which is not defined") => {
            vec!["malformed".into()]
        }
        _ => [lines, vec![format!("from v{}", eye_version(frame).unwrap())]].concat(),
    }
}

fn from_hex(hex: &str) -> Vec<u8> {
    let byte = |at| u8::from_str_radix(&hex[at..at + 2], 16).unwrap();
    (0..hex.len()).step_by(2).map(byte).collect()
}
