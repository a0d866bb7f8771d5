//! The C library and the C# package, against clusters of real processes. The tests themselves are
//! in `sdk/c/tests` and `sdk/csharp/Tests~`. They need `cc` with AddressSanitizer, and Mono.

mod stage;

use std::{fs, net::TcpListener, process::Command};

use stage::{MERIDIAN, Stage, sdk};

const STROLL: &str = "I see a lamp\nIt is out of sight\n";
/// The promises with deadlines, which a busy machine can't be asked to keep. A change that is
/// refused, or never answered, still fails the test, since the program awaits every answer.
const TIMING: [&str; 4] = ["late", "leaked", "stale", "refused"];

fn assert_shown(example: &str, guide: &str) {
    let [text, shown] = [example, guide].map(|file| fs::read_to_string(sdk(file)).unwrap());
    assert!(shown.contains(&text), "copy {example} into {guide}");
}

#[test]
fn the_examples_in_the_guides_run() {
    let mut stage = Stage::open(1);
    for mut program in [stage.c("examples/stroll.c"), stage.csharp("Samples~/Stroll")] {
        let server = stage.server();
        assert_eq!(stage.pass(program.arg(server)), STROLL);
    }
    assert_shown("c/examples/stroll.c", "../docs/building/c.md");
    assert_shown("csharp/Samples~/Stroll/Stroll.cs", "../docs/building/csharp.md");
}

#[test]
fn the_header_is_also_cpp() {
    let flags = ["-x", "c++", "-std=c++17", "-Wall", "-Wextra", "-Werror", "-fsyntax-only"];
    assert!(
        Command::new("c++")
            .args(flags)
            .arg(sdk("c/include/meridian.h"))
            .status()
            .unwrap()
            .success()
    );
}

#[test]
fn c_covers_the_protocol() {
    let mut stage = Stage::secure(1);
    stage.pass(&mut stage.c("tests/features.c"));
}

#[test]
fn c_makes_each_change_once_through_a_killed_server() {
    let mut stage = Stage::secure(3);
    assert!(stage.pass(&mut stage.c("tests/failover.c")).starts_with("kill "));
}

#[test]
fn c_outlives_wrong_calls_silence_and_panics() {
    let mut stage = Stage::open(1);
    let silent = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut program = stage.c("tests/misuse.c");
    stage.pass(program.env("SILENT_SERVER", format!("ws://{}", silent.local_addr().unwrap())));

    let complaint = stage.run(program.arg("stale")).unwrap_err();
    assert!(complaint.contains("AddressSanitizer: heap-use-after-free"), "{complaint}");
}

#[test]
fn csharp_covers_the_protocol() {
    let mut stage = Stage::secure(1);
    stage.pass(stage.csharp("Tests~").arg("features"));
}

#[test]
fn c_keeps_an_economy() {
    let mut stage = Stage::secure(1);
    stage.pass(&mut stage.c("tests/economy.c"));
}

#[test]
fn csharp_keeps_an_economy() {
    let mut stage = Stage::secure(1);
    stage.pass(stage.csharp("Tests~").arg("economy"));
}

#[test]
fn c_finds_objects_and_keeps_instances() {
    let mut stage = Stage::secure(1);
    stage.pass(&mut stage.c("tests/instances.c"));
}

#[test]
fn csharp_finds_objects_and_keeps_instances() {
    let mut stage = Stage::secure(1);
    stage.pass(stage.csharp("Tests~").arg("instances"));
}

#[test]
fn c_reads_a_journal() {
    let mut stage = Stage::secure(1);
    stage.pass(&mut stage.c("tests/journal.c"));
}

#[test]
fn csharp_reads_a_journal() {
    let mut stage = Stage::secure(1);
    stage.pass(stage.csharp("Tests~").arg("journal"));
}

#[test]
fn c_refuses_an_oversized_request_by_name_and_goes_on() {
    let mut stage = Stage::open(1);
    stage.pass(stage.c("tests/oversized.c").arg(sdk("oversized.txt")));
}

#[test]
fn csharp_refuses_an_oversized_request_by_name_and_goes_on() {
    let mut stage = Stage::open(1);
    stage.pass(stage.csharp("Tests~").arg("oversized").arg(sdk("oversized.txt")));
}

#[test]
fn a_condition_in_c_means_what_it_does_in_every_other_sdk() {
    let mut stage = Stage::open(1);
    stage.pass(stage.c("tests/conditions.c").arg(sdk("conditions.txt")));
}

#[test]
fn a_condition_in_csharp_means_what_it_does_in_every_other_sdk() {
    let mut stage = Stage::open(1);
    stage.pass(stage.csharp("Tests~").arg("conditions").arg(sdk("conditions.txt")));
}

#[test]
fn a_csharp_logout_with_no_avatar_succeeds_and_ends_the_session() {
    let mut stage = Stage::open(1);
    stage.pass(stage.csharp("Tests~").arg("logout"));
}

#[test]
fn csharp_makes_no_garbage() {
    let mut stage = Stage::open(1);
    assert_eq!(stage.pass(stage.csharp("Tests~").arg("garbage")), "0 bytes were allocated\n");
}

#[test]
fn what_csharp_is_sent_passes_the_checker_through_a_killed_server() {
    let mut stage = Stage::open(3);
    let history = stage.folder().join("history");
    let printed = stage.pass(stage.csharp("Tests~").arg("failover").arg(&history));

    let check = Command::new(MERIDIAN).args(["check", "--json"]).arg(history).output().unwrap();
    let report: serde_json::Value = serde_json::from_slice(&check.stdout)
        .unwrap_or_else(|_| panic!("{}", String::from_utf8_lossy(&check.stderr)));
    for (promise, count) in report["violations"].as_object().unwrap() {
        assert!(count == 0 || TIMING.contains(&promise.as_str()), "{:#}", report["examples"]);
    }
    println!(
        "{printed}{}, {} events, {} sightings",
        report["violations"], report["events_checked"], report["sightings_checked"]
    );
    assert_eq!(report["witnesses"], 8);
    assert!(report["events_checked"].as_u64() > Some(0));
    assert!(printed.ends_with(&format!("\n{} changes\n", report["changes_checked"])), "{printed}");
}
