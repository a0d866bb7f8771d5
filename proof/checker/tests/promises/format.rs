//! Histories on disk.

use std::fs;

use meridian_checker::{Excuse, Fault, History, Recorder, Scope, check};
use meridian_world::RegionId;

use crate::story::*;

fn story() -> Story {
    let mut story = Story::new();
    story.write(9000, 2, create(140_000));
    story.run.faults.push(Fault { at: ms(100), what: "kill server 1".into() });
    let scope = Scope::Regions(vec![RegionId(1)]);
    story.run.excuses.push(Excuse { from: ms(100), until: ms(200), scope });
    story.serve()
}

#[test]
fn a_saved_history_gets_the_same_report() {
    let (story, folder) = (story(), tempfile::tempdir().unwrap());
    story.history().save(folder.path()).unwrap();
    assert_eq!(check(&History::open(folder.path()).unwrap()).unwrap(), story.check(&[]));
}

#[test]
fn logs_that_were_compressed_in_pieces_get_the_same_report() {
    let (story, folder) = (story(), tempfile::tempdir().unwrap());
    story.history().save(folder.path()).unwrap();
    let logs: Vec<_> = fs::read_dir(folder.path().join("clients")).unwrap().collect();
    for path in logs.into_iter().map(|log| log.unwrap().path()) {
        let text = fs::read(&path).unwrap();
        let pieces = text.chunks(50).flat_map(|piece| zstd::bulk::compress(piece, 1).unwrap());
        fs::write(path.with_added_extension("zst"), pieces.collect::<Vec<_>>()).unwrap();
        fs::remove_file(path).unwrap();
    }
    assert_eq!(check(&History::open(folder.path()).unwrap()).unwrap(), story.check(&[]));
}

#[test]
fn each_part_is_moved_onto_the_runs_clock() {
    let (mut story, folder) = (story(), tempfile::tempdir().unwrap());
    story.record(&Recorder::create(folder.path(), "writers").unwrap());
    fs::create_dir(folder.path().join("viewers")).unwrap();
    let in_part = |part: &str| folder.path().join(part).join("2-avatar-1.sights");
    fs::rename(in_part("writers"), in_part("viewers")).unwrap();
    story.run.clock_offsets_us.insert("viewers".into(), -20_000);
    let history = History::complete(folder.path(), &story.run).unwrap();
    assert_eq!(check(&history).unwrap().sight_lag_ms.max, 80.0);
}

#[test]
fn a_bad_line_is_named() {
    let folder = tempfile::tempdir().unwrap();
    story().history().save(folder.path()).unwrap();
    fs::write(folder.path().join("clients/extra.changes"), "quit 5 1\nok 9 1 x 1\n").unwrap();
    let error = check(&History::open(folder.path()).unwrap()).unwrap_err().to_string();
    assert!(error.contains("extra.changes, line 2: a number"), "{error}");
}
