//! `meridian bench` from end to end: real servers, bots, sockets and disks, on a small scale.
//!
//! These hold the cluster to the promises that are never broken. The others are about time, and a
//! machine that is busy with other tests can't be asked to keep them.

use std::{
    collections::{HashMap, HashSet},
    fs,
    io::{BufRead, BufReader},
    os::unix::fs::PermissionsExt,
    path::Path,
    process::{Command, Output, Stdio},
    thread,
    time::Duration,
};

use meridian_launcher::{ClusterPlan, LocalCluster, Port};
use meridian_workloads::{Recipe, Script, Workload};
use serde_json::Value;
use tempfile::tempdir;

const MERIDIAN: &str = env!("CARGO_BIN_EXE_meridian");
const NEVER_BROKEN: [&str; 10] = [
    "lost",
    "two_owners",
    "replayed",
    "order",
    "stream",
    "wrong_state",
    "flicker",
    "diverged",
    "exceeded",
    "revealed",
];
const WORLD: &str = "name = 'yard'\nregions = [3, 1]\nregion_side_m = 100\nthreshold = 0.02\n\
                     warmup_ms = 500\nduration_ms = 4000\n";
/// An avatar walks over a border and teleports. A tower shrinks, a cup goes, and a guest drops in.
const MOVES: &str = "id,kind,step,t_ms,x,y,z,size,hz
1,avatar,spawn,0,95000,50000,1000,1800,0
1,avatar,glide,2000,105000,50000,1000,1800,10
1,avatar,jump,2500,290000,50000,1000,1800,0
2,object,spawn,0,96000,50000,800,100,0
2,object,leave,1500,96000,50000,800,100,0
3,object,spawn,0,10000,10000,0,50000,0
3,object,glide,3500,10000,10000,0,1000,5
4,avatar,spawn,1000,280000,50000,1000,1800,0
4,avatar,leave,3500,280000,50000,1000,1800,0
";

fn meridian(folder: &Path, words: &str) -> Command {
    let mut command = Command::new(MERIDIAN);
    command.current_dir(folder).args(words.split_whitespace());
    command
}

fn all_said(output: &Output) -> String {
    String::from_utf8_lossy(&[&output.stderr[..], &output.stdout].concat()).into_owned()
}

/// Runs a bench in `folder` with every avatar a witness, and returns its figures if they are safe.
fn check_in(folder: &Path, words: &str) -> Value {
    let words = format!("bench {words} --witnesses all --json figures.json");
    check_figures(folder, &meridian(folder, &words).output().unwrap())
}

fn check_figures(folder: &Path, output: &Output) -> Value {
    let said = all_said(output);
    let json = fs::read(folder.join("figures.json")).expect(&said);
    let figures: Value = serde_json::from_slice(&json).unwrap();
    assert!(NEVER_BROKEN.iter().all(|key| figures["violations"][key] == 0), "{said}");
    assert_eq!(figures["false_refusals"], 0, "{said}");
    // Only a run that was late or too short may fail, and it must.
    let violations = figures["violations"].as_object().unwrap();
    let was_late = violations.values().any(|it| it != 0) || figures["valid"] == false;
    let has_paused = figures["nearest_pause_ms"].as_f64() > Some(5000.0);
    let mut attacks = figures["attacks"].as_object().into_iter().flatten();
    let was_too_short = attacks.any(|(_, tally)| tally["verdict"] == "untried");
    let must_fail = was_late || has_paused || was_too_short;
    assert_eq!(output.status.code(), Some(i32::from(must_fail)), "{said}");
    assert_eq!(figures["broken_sessions"], serde_json::json!({}), "{said}");
    for key in ["changes_per_s", "updates_per_s", "sightings_checked", "server_rss_mb"] {
        assert!(figures[key].as_f64().unwrap() > 0.0, "no {key}: {said}");
    }
    figures
}

fn check_workload(name: &str) {
    let words = format!("{name} --side 3 --scale 0.01 --seconds 4 --servers 3");
    check_in(tempdir().unwrap().path(), &words);
}

fn check_faults(folder: &Path, plan: &str, seconds: u32, faults: u64) {
    let words =
        format!("churn --side 3 --scale 0.01 --seconds {seconds} --servers 4 --faults {plan}");
    assert_eq!(check_in(folder, &(words + " --report run.html"))["faults_injected"], faults);
    let page = fs::read_to_string(folder.join("run.html")).unwrap();
    let plots: Vec<_> = page.split("<svg").skip(1).collect();
    assert_eq!(plots.len(), 5);
    assert!(plots.iter().all(|plot| plot.matches("class='fault'").count() as u64 == faults));
    assert!(!plots[2].contains("points=''"), "no ack is plotted");
    assert!(plots[3..].iter().all(|plot| plot.matches("<title>server ").count() == 4));
}

fn check_plan(name: &str, seconds: u32, faults: u64) {
    check_faults(tempdir().unwrap().path(), name, seconds, faults);
}

fn write_script(folder: &Path, moves: &str) {
    fs::write(folder.join("world.toml"), WORLD).unwrap();
    fs::write(folder.join("moves.csv"), moves).unwrap();
}

#[test]
fn the_city_is_safe() {
    check_workload("city");
}

#[test]
fn the_storm_is_safe() {
    check_workload("storm");
}

#[test]
fn the_border_is_safe() {
    check_workload("border");
}

#[test]
fn the_concert_is_safe() {
    check_workload("concert");
}

#[test]
fn a_dressed_arena_is_safe_on_narrow_links_and_a_slow_network_and_its_fans_are_players() {
    let folder = tempdir().unwrap();
    let plan = "steps = [{ at_s = 0, do = 'slow-network', to = 'busiest-owner', delay_ms = 300, for_s = 2 }]";
    fs::write(folder.path().join("plan.toml"), plan).unwrap();
    let words = "arena --side 2 --scale 0.01 --fans 40 --motion human --outfits 3 --seconds 4 --servers 3 \
                 --links 20,50%@200kbit --faults plan.toml --record run";
    let figures = check_in(folder.path(), words);
    assert!(figures["longest_pause_ms"].as_f64() > Some(500.0), "{figures}");
    let history = logs(&folder.path().join("run"));
    let count = |word: &str| history.lines().filter(|line| line.starts_with(word)).count();
    assert_eq!(count("player "), figures["viewers"]);
    assert!((1..count("player ")).contains(&count("budget ")));
}

#[test]
fn churn_is_safe() {
    check_workload("churn");
}

#[test]
fn kills_are_survived() {
    check_plan("kill", 15, 2);
}

#[test]
fn a_squeeze_is_survived_and_measured() {
    let words = "churn --side 3 --scale 0.02 --seconds 12 --servers 3 --server-load 60";
    let figures = check_in(tempdir().unwrap().path(), &format!("{words} --faults squeeze:0.25:4"));
    let cores = |when: &str| figures["fault_costs"][when]["cores"].as_f64().unwrap();
    assert!(cores("overloaded") < cores("usual"), "{figures}");
    assert!(figures["nearest_age_ms"].as_f64() > Some(0.0), "{figures}");
}

#[test]
fn a_slow_disk_a_lost_domain_and_a_mass_reconnection_are_survived() {
    let folder = tempdir().unwrap();
    let plan = "domains = 3\nsteps = [
        { at_s = 0, do = 'slow-disk', to = 'all', operations_per_s = 6, for_s = 2 },
        { at_s = 3, do = 'reconnect', to = 'all' },
        { at_s = 5, do = 'kill', to = 'domain', for_s = 1 },
    ]";
    fs::write(folder.path().join("plan.toml"), plan).unwrap();
    let words = "churn --side 3 --scale 0.01 --seconds 8 --servers 6 --faults plan.toml";
    let figures = check_in(folder.path(), words);
    assert!(figures["faults"][2].as_str().unwrap().matches(',').count() == 1, "{figures}");
    // Every fsync took half a second, until the disks were healed after two.
    assert!(figures["longest_pause_ms"].as_f64() > Some(1900.0), "{figures}");
}

#[test]
fn slowed_time_takes_longer_and_says_so() {
    let (folder, began) = (tempdir().unwrap(), std::time::Instant::now());
    write_script(folder.path(), MOVES);
    let figures = check_in(folder.path(), "--script . --servers 3 --slow-time 3");
    assert_eq!(figures["slow_time"], 3);
    assert!(figures["busiest_thread_cores"].is_f64(), "{figures}");
    // The script lasts 4 s, and starting and settling take over 2 s more.
    assert!(began.elapsed() > 3 * Duration::from_secs(6));
}

#[test]
fn hiccups_wobble_and_slow_servers_of_another_binary_are_survived_and_excuse_nothing() {
    let folder = tempdir().unwrap();
    write_script(folder.path(), MOVES);
    let wrapper = folder.path().join("other");
    let script = format!("#!/bin/sh\necho $MERIDIAN_SLOW_WORK >> speeds\nexec {MERIDIAN} \"$@\"");
    fs::write(&wrapper, script).unwrap();
    fs::set_permissions(&wrapper, fs::Permissions::from_mode(0o755)).unwrap();
    let flags = "--faults hiccups --wobble 20 --uneven --server-binary ./other --record run";
    let figures = check_in(folder.path(), &format!("--script . --servers 3 {flags}"));
    assert!(figures["hiccups"].as_u64() > Some(0) && figures["faults_injected"] == 0, "{figures}");
    let speeds = fs::read_to_string(folder.path().join("speeds")).unwrap();
    assert_eq!((speeds.matches('1').count(), speeds.matches('2').count()), (2, 1));
    // Every move of the script has the avatar at the same y and z.
    let history = logs(&folder.path().join("run"));
    assert!(history.matches(" 50000 1000 1800 ").count() < 10, "{history}");
}

#[test]
fn a_miss_is_traced_to_a_stall_that_nobody_told_the_bench_of() {
    let folder = tempdir().unwrap();
    write_script(folder.path(), MOVES);
    let world = Script::read(folder.path()).unwrap().world;
    let mut cluster =
        LocalCluster::start(ClusterPlan::new(MERIDIAN, folder.path(), world, 1)).unwrap();
    let words = format!(
        "--script . --meters 1 --metrics kept --join --directory {}",
        cluster.directory().address()
    );
    let figures = thread::scope(|scope| {
        let bench = scope.spawn(|| check_in(folder.path(), &words));
        while !bench.is_finished() {
            cluster.pause(0);
            thread::sleep(Duration::from_millis(500));
            cluster.resume(0);
            thread::sleep(Duration::from_millis(700));
        }
        bench.join().unwrap()
    });
    let is_traced = |miss: &Value| {
        let stages_ms =
            miss["stages"].as_object().into_iter().flatten().filter_map(|it| it.1.as_f64());
        (stages_ms.sum::<f64>() - miss["took_ms"].as_f64().unwrap()).abs() < 1.0
            && miss["delays"].to_string().contains("server 0: its front was stalled")
    };
    assert!(figures["misses"].as_array().unwrap().iter().any(is_traced), "{}", figures["misses"]);
    let metrics = fs::read_to_string(folder.path().join("kept/server-0.txt")).unwrap();
    assert!(metrics.contains("meridian_ready 1"));
}

#[test]
fn pauses_are_survived() {
    check_plan("pause", 16, 2);
}

#[test]
fn partitions_are_survived() {
    check_plan("partition", 16, 2);
}

#[test]
fn an_emptied_disk_is_survived() {
    check_plan("wipe", 8, 1);
}

#[test]
fn a_disk_that_was_copied_while_it_ran_is_survived() {
    check_plan("rollback", 8, 1);
}

#[test]
fn a_blackout_is_survived() {
    check_plan("blackout", 10, 1);
}

#[test]
fn mixed_faults_are_survived() {
    check_plan("mixed", 15, 2);
}

#[test]
fn kills_are_survived_by_clients_that_stay_and_most_of_their_frames_are_relayed() {
    let words = "churn --side 3 --scale 0.01 --seconds 15 --servers 4 --faults kill --stay";
    let figures = check_in(tempdir().unwrap().path(), words);
    assert!(figures["relayed_share"].as_f64() > Some(0.4), "{figures}");
    assert!(figures["views_opened_per_s"].as_f64() > figures["moves_per_s"].as_f64(), "{figures}");
}

#[test]
fn one_server_may_suffer_everything_in_turn_and_then_stay_dead() {
    let plan = "steps = [
        { at_s = 0, do = 'deafen', to = 'busiest-owner', for_s = 2 },
        { at_s = 3, do = 'mute', to = 'same', for_s = 2 },
        { at_s = 6, do = 'cut', to = 'same', for_s = 2, peers = 1 },
        { at_s = 8.5, do = 'cut', to = 'same', for_s = 0.4 },
        { at_s = 9.5, do = 'kill', to = 'same', for_s = 1 },
        { at_s = 10, do = 'copy', to = 'same' },
        { at_s = 13, do = 'rollback', to = 'same', for_s = 0.1 },
        { at_s = 16, do = 'kill', to = 'same' },
    ]";
    let folder = tempdir().unwrap();
    fs::write(folder.path().join("plan.toml"), plan).unwrap();
    check_faults(folder.path(), "plan.toml", 18, 7);
}

#[test]
fn a_script_is_played_on_one_server_and_its_record_can_be_checked_again() {
    let folder = tempdir().unwrap();
    write_script(folder.path(), MOVES);
    let figures = check_in(folder.path(), "--script . --servers 1 --record history");
    assert_eq!((&figures["witnesses"], &figures["changes_checked"]), (&2.into(), &44.into()));

    let again = all_said(&meridian(folder.path(), "check history").output().unwrap());
    assert!(again.contains("Checked 44 changes"), "{again}");
}

#[test]
fn a_player_builds_reshapes_and_deletes_a_group_on_its_own_connection() {
    let folder = tempdir().unwrap();
    let group = "5,object,spawn,600,96000,50000,0,900,0\n5,object,leave,3000,96000,50000,0,900,0\n\
                 6,object,spawn,1200,96000,50000,0,500,0\n";
    write_script(folder.path(), &format!("{MOVES}{group}"));
    let actions = "id,t_ms,action,arguments\n5,600,player,1\n5,3000,with-children\n6,1200,player,1\n\
                   6,1200,under,5,0,0,700,0\n6,1500,resize,800\n6,1800,rotate,100,0,0\n";
    fs::write(folder.path().join("actions.csv"), actions).unwrap();
    check_in(folder.path(), "--script . --servers 1 --tls --links 20 --record run");
    let history = logs(&folder.path().join("run"));
    // Each line of a change has its verb, its time, its session, its number and its object.
    let lines = Vec::from_iter(history.lines().map(|line| Vec::from_iter(line.split(' '))));
    let is_change = |line: &&Vec<&str>| ["login", "create", "update", "delete"].contains(&line[0]);
    let own = lines.iter().filter(is_change).filter(|line| ["1", "5", "6"].contains(&line[4]));
    let numbers = Vec::from_iter(own.map(|line| line[3].parse::<usize>().unwrap()));
    assert_eq!(numbers, Vec::from_iter(1..=22 + 5), "one session makes them all");
    assert!(lines.iter().all(|line| line[0] != "no"), "{history}");
    assert!(lines.iter().all(|line| !line.starts_with(&["owned", "6"])), "{history}");
}

#[test]
fn links_delay_the_avatars_and_the_history_says_by_how_much() {
    let folder = tempdir().unwrap();
    write_script(folder.path(), MOVES);
    let figures = check_in(folder.path(), "--script . --servers 1 --tls --links 150 --record run");
    let figure = |key: &str, rank: &str| figures[key][rank].as_f64().unwrap();
    // Three round trips open the guest's connection, and a fourth brings its first frame.
    assert!(figure("login_ms", "max") >= 600.0 && figure("ack_ms", "max") >= 150.0, "{figures}");
    assert!((2.0..=4.0).contains(&figure("mirrored_objects", "max")), "{figures}");
    // Each avatar says so once as a writer and once as a witness, and no service does.
    assert_eq!(round_trips_us(&folder.path().join("run")), ["150000"; 4]);
}

fn logs(history: &Path) -> String {
    let entries = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    let logs = entries(history).flat_map(|part| entries(&part.path()).collect::<Vec<_>>());
    logs.map(|log| fs::read_to_string(log.path()).unwrap()).collect()
}

fn round_trips_us(history: &Path) -> Vec<String> {
    let text = logs(history);
    let lines = text.lines().filter(|line| line.starts_with("round-trip"));
    lines.filter_map(|line| Some(line.rsplit_once(' ')?.1.to_owned())).collect()
}

#[test]
fn a_real_round_trip_is_told_to_the_checker_with_the_links_on_a_running_cluster() {
    let folder = tempdir().unwrap();
    write_script(folder.path(), MOVES);
    let world = Script::read(folder.path()).unwrap().world;
    let cluster = LocalCluster::start(ClusterPlan::new(MERIDIAN, folder.path(), world, 1)).unwrap();
    let words = "--script . --meters 1 --links 20 --real-round-trip 80 --record run --join";
    check_in(folder.path(), &format!("{words} {}", cluster.urls()[0]));
    assert_eq!(round_trips_us(&folder.path().join("run")), ["100000"; 4]);
}

#[test]
fn workers_from_elsewhere_play_against_a_running_cluster_and_send_their_logs() {
    let folder = tempdir().unwrap();
    let recipe = Recipe { side: Some(2), scale: 0.02, ..Recipe::new(Workload::City) };
    let plan = ClusterPlan::new(MERIDIAN, folder.path(), recipe.generate().unwrap().world, 3);
    let (cluster, port) = (LocalCluster::start(plan).unwrap(), Port::reserve().unwrap());
    let (urls, address) = (cluster.urls().join(","), port.address());
    let workers = ["--workers 3", "--meter"].map(|flag| {
        meridian(folder.path(), &format!("bots {address} {flag}")).stdin(Stdio::null()).spawn()
    });

    let elsewhere = format!("--join {urls} --listen {address} --workers 3 --meters 1");
    check_in(folder.path(), &format!("city --side 2 --scale 0.02 --seconds 3 {elsewhere}"));
    assert!(workers.into_iter().all(|worker| worker.unwrap().wait().unwrap().success()));
}

#[test]
fn a_run_is_invalid_if_its_workers_are_slow_to_read_though_no_change_left_late() {
    let (folder, port) = (tempdir().unwrap(), Port::reserve().unwrap());
    // The header, and one avatar that logs in before the script starts and then stands still.
    write_script(folder.path(), &MOVES.lines().take(2).collect::<Vec<_>>().join("\n"));
    let address = port.address();
    let words = format!("bench --script . --servers 1 --listen {address} --workers 2");
    let mut bench = meridian(folder.path(), &words);
    let mut bench = bench.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let mut workers = [(); 2].map(|()| {
        meridian(folder.path(), &format!("bots {address}")).stdin(Stdio::null()).spawn().unwrap()
    });

    while bench.try_wait().unwrap().is_none() {
        for signal in ["-STOP", "-CONT"] {
            let [first, second] = workers.each_ref().map(|worker| worker.id());
            let kill = format!("kill {signal} {first} {second}");
            Command::new("sh").args(["-c", &kill]).status().unwrap();
            thread::sleep(Duration::from_millis(200));
        }
    }
    workers.iter_mut().for_each(|worker| _ = worker.wait());
    let output = bench.wait_with_output().unwrap();
    let said = all_said(&output);
    assert!(!output.status.success() && said.contains("messages unread"), "{said}");
}

#[test]
fn a_run_that_loses_a_worker_from_elsewhere_has_figures_and_is_invalid() {
    let (folder, port) = (tempdir().unwrap(), Port::reserve().unwrap());
    write_script(folder.path(), MOVES);
    let address = port.address();
    let words = format!("bench --script . --servers 1 --listen {address} --workers 2 --json f");
    let mut bench = meridian(folder.path(), &words);
    let mut bench = bench.stdout(Stdio::null()).stderr(Stdio::piped()).spawn().unwrap();
    let [mut lost, mut other] =
        [(); 2].map(|()| meridian(folder.path(), &format!("bots {address}")).spawn().unwrap());

    for line in BufReader::new(bench.stderr.take().unwrap()).lines() {
        if line.unwrap().ends_with("measuring") {
            lost.kill().unwrap();
        }
    }
    let ends = [&mut lost, &mut other, &mut bench].map(|it| it.wait().unwrap().code());
    assert_eq!(ends, [None, Some(0), Some(1)]);
    let figures: Value =
        serde_json::from_slice(&fs::read(folder.path().join("f")).unwrap()).unwrap();
    assert_eq!(figures["lost_workers"].as_array().unwrap().len(), 1);
    assert!(figures["valid"] == false && figures["changes_checked"] != 0);
}

/// A mouse, a giant, and one who teleports a hundred times a second.
/// Of all the moves of distant players, in a history that came from other machines.
fn quickest_distant_answer_us(history: &Path) -> u64 {
    let entries =
        |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    let logs = entries(history).flat_map(|part| entries(&part));
    let mut waits_us = Vec::new();
    for log in logs.filter(|it| it.to_string_lossy().ends_with(".changes.zst")) {
        let text =
            String::from_utf8(zstd::decode_all(fs::File::open(log).unwrap()).unwrap()).unwrap();
        let (mut distant, mut due_us) = (HashSet::new(), HashMap::new());
        for line in text.lines() {
            let [verb, time, session, sequence, ..] = Vec::from_iter(line.split(' '))[..] else {
                continue;
            };
            let time: u64 = time.parse().unwrap();
            match verb {
                "round-trip" => _ = distant.insert(session),
                "update" if distant.contains(session) => {
                    _ = due_us.insert((session, sequence), time)
                }
                "ok" => waits_us.extend(due_us.get(&(session, sequence)).map(|due| time - due)),
                _ => {}
            }
        }
    }
    waits_us.into_iter().min().unwrap()
}

/// A crowd of 200 alone would make about 10,000 packets a second, and each machine carries 5,000.
#[test]
fn a_rig_carries_a_crowd_in_few_packets_and_kills_its_owner_and_cuts_a_machine_off() {
    let folder = tempdir().unwrap();
    let plan = "steps = [{ at_s = 1, do = 'kill', to = 'busiest-owner', for_s = 2 },\n\
                { at_s = 8, do = 'cut', to = [3], for_s = 3 }]";
    fs::write(folder.path().join("plan.toml"), plan).unwrap();
    let words = "6 5000 50 concert --scale 0.01 --fans 200 --seconds 12 --servers 4 --tls --links 40 \
                 --witnesses 20 --faults plan.toml --data data --record run --json figures.json";
    let mut script =
        Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/rehearse-rig"));
    script.current_dir(&folder).env("MERIDIAN", MERIDIAN).args(words.split_whitespace());
    let figures = check_figures(folder.path(), &script.output().unwrap());
    assert_eq!(figures["crashes"], serde_json::json!([]));

    let quickest_us = quickest_distant_answer_us(&folder.path().join("run"));
    assert!(quickest_us >= 40_000, "a player was only {quickest_us} µs away");

    let read = |name: &str| fs::read_to_string(folder.path().join("data").join(name)).unwrap();
    assert_eq!(read("machines.txt").matches("left out").count(), 1);
    let machines = figures["machines"].as_array().unwrap();
    let plays_the_crowd = |it: &&Value| it["servers"][0].is_null() && it["workers"] != 0;
    let [crowd] = Vec::from_iter(machines.iter().filter(plays_the_crowd))[..] else {
        panic!("{machines:?}")
    };
    let [real, tunnelled] =
        ["packets_per_s", "tunnelled_packets_per_s"].map(|key| crowd[key].as_f64().unwrap());
    assert!(real < 1500.0 && tunnelled > 2.0 * real, "{crowd}");

    let (_, killed) = figures["faults"][0].as_str().unwrap().split_once("kill server ").unwrap();
    let log = read(&format!("server-{}.log", &killed[..1]));
    assert_eq!(log.matches("serving `concert`").count(), 2, "{log}");
    // The kernel of a server that is merely slow would still answer.
    let log = read("server-3.log");
    for peer in 0..3 {
        assert!(
            log.contains(&format!("a link ended peer={peer} failure=Connection timed out")),
            "{log}"
        );
    }
}

#[test]
fn a_rig_refuses_too_few_machines_and_faults_that_it_cannot_inject_before_it_waits_for_any() {
    let folder = tempdir().unwrap();
    let port = Port::reserve().unwrap();
    let rig = format!("bench city --scale 0.01 --servers 4 --tls --rig {}", port.address());
    for (more, why) in
        [("--machines 3", "needs 4 machines"), ("--machines 4 --faults wipe", "may only kill")]
    {
        let said = all_said(&meridian(folder.path(), &format!("{rig} {more}")).output().unwrap());
        assert!(said.contains(why), "{said}");
    }
}

fn write_script_beyond_the_caps(folder: &Path) {
    let mut moves = MOVES.to_owned()
        + "5,avatar,spawn,0,96000,50000,0,1,0\n6,avatar,spawn,0,97000,50000,0,500000,0\n\
           7,avatar,spawn,0,0,0,0,1800,0\n";
    for step in 1..200 {
        moves += &format!("7,avatar,jump,{},0,0,{},1800,0\n", step * 10, step % 2 * 4_000_000);
    }
    write_script(folder, &moves);
}

#[test]
fn a_script_is_played_whatever_caps_its_avatars_pass() {
    for more in ["", "--serve-arg=--no-caps"] {
        let folder = tempdir().unwrap();
        write_script_beyond_the_caps(folder.path());
        check_in(folder.path(), &format!("--script . --servers 1 --record run {more}"));
        assert!(!logs(&folder.path().join("run")).contains("OverLimit"));
    }
}

#[test]
fn a_refusal_in_set_up_is_named_with_its_id_and_its_cap() {
    let folder = tempdir().unwrap();
    write_script_beyond_the_caps(folder.path());
    let words = "bench --script . --servers 1 --serve-arg=--min-avatar-size --serve-arg=0.5";
    let said = all_said(&meridian(folder.path(), words).output().unwrap());
    let (_, why) = said.split_once("Id 5 was refused as OVER_LIMIT").expect(&said);
    assert!(why.contains("--min-avatar-size"), "{said}");
}

#[test]
fn a_mistake_is_named_before_anything_starts() {
    let folder = tempdir().unwrap();
    write_script(folder.path(), &MOVES.replace("290000", "390000"));
    for (words, expected) in [
        ("--script . --servers 3", "line 4"),
        ("--script nowhere --servers 3", "nowhere"),
        ("city --side 1 --servers 3", "--side runs from 2"),
        ("city --scale 0.01 --servers 3 --faults flood", "neither a file nor one of kill"),
        ("city --scale 0.01 --servers 3 --record .", "is not empty"),
        ("city --scale 0.01 --join ws://127.0.0.1:1 --faults kill", "cannot be used with"),
    ] {
        let output = meridian(folder.path(), &format!("bench {words}")).output().unwrap();
        let said = all_said(&output);
        assert!(!output.status.success() && said.contains(expected), "{words}: {said}");
    }
}

/// Whether each attack has got as far as it must for a run to show anything about it.
fn were_played_in_full(attacks: &Value) -> bool {
    let tallies = || attacks.as_object().unwrap().values();
    let always_refused = [
        "refused_teleports",
        "unknown_ids",
        "invisible_avatar",
        "giants",
        "restless_views",
        "false_claims",
        "hiding",
    ];
    tallies().all(|tally| tally["verdict"] != "untried")
        && tallies().filter(|tally| tally["welcomed"] != 0).count() == 24
        && attacks["heavy_objects"]["accepted"].as_u64() > Some(1)
        && always_refused.iter().all(|&attack| attacks[attack]["refused"].as_u64() > Some(0))
        && attacks["no_hellos"]["dials"].as_u64() > Some(100)
}

/// A busy machine needs more seconds for as many attempts. No run may let an attack through.
#[test]
fn every_attack_is_played_and_breaks_nothing() {
    let mut attacks = Value::Null;
    let is_enough = |seconds| {
        let words = "city --side 3 --scale 0.01 --servers 3 --tls --attackers 34";
        let figures = check_in(tempdir().unwrap().path(), &format!("{words} --seconds {seconds}"));
        attacks = figures["attacks"].clone();
        let tallies = attacks.as_object().unwrap();
        assert_eq!(tallies.len(), 34);
        assert!(tallies.values().all(|tally| tally["verdict"] != "succeeded"), "{attacks}");
        assert!(tallies.values().filter(|tally| tally["welcomed"] != 0).count() <= 24, "{attacks}");
        were_played_in_full(&attacks) && figures["views_opened_per_s"] != 0.0
    };
    assert!([4, 16, 64].into_iter().any(is_enough), "{attacks}");
}
