//! What Prometheus and a log collector see.

use std::{collections::BTreeMap, fs, net::TcpStream};

use meridian_launcher::ServerPlan;
use meridian_world::ObjectId;

use crate::stage::{Stage, Traffic, eventually};

const ALERTS: &str = include_str!("../../../../deploy/alerts.yml");

pub fn get(stage: &Stage, server: usize, path: &str) -> Result<String, ureq::Error> {
    ureq::get(stage.cluster.admin_url(server) + path).call()?.body_mut().read_to_string()
}

pub fn scrape(stage: &Stage, server: usize) -> BTreeMap<String, f64> {
    let page = get(stage, server, "/metrics").unwrap();
    let samples = page.lines().filter_map(|line| line.strip_prefix("meridian_")?.split_once(' '));
    samples.map(|(series, value)| (series.to_owned(), value.parse().unwrap())).collect()
}

/// One series, summed over the servers that are running.
fn sum(stage: &Stage, series: &str) -> f64 {
    let running = (0..stage.cluster.len()).filter(|&server| stage.cluster.pids()[server].is_some());
    running.map(|server| scrape(stage, server).get(series).copied().unwrap_or(0.0)).sum()
}

#[track_caller]
fn await_sums(stage: &Stage, sums: &[(&str, f64)]) {
    for &(series, wanted) in sums {
        eventually(&format!("{series} = {wanted}"), || sum(stage, series) == wanted);
    }
}

#[test]
fn a_server_that_was_stopped_lists_that_among_its_slow_steps() {
    let mut stage = Stage::new(1);
    stage.cluster.pause(0);
    std::thread::sleep(std::time::Duration::from_millis(1100));
    stage.cluster.resume(0);
    eventually("a stall of over a second", || {
        let page = get(&stage, 0, "/slow-steps").unwrap();
        let stalls = page.split("its front was stalled for ").skip(1);
        stalls.filter_map(|it| it.split_once(' ')?.0.parse::<u32>().ok()).any(|ms| ms > 1000)
    });
}

#[test]
fn the_metrics_follow_work_refusals_and_the_loss_of_servers() {
    let mut stage = Stage::new(3);
    let healthy = [
        ("ready", 3.0),
        ("regions_owned", 9.0),
        ("regions_under_replicated", 0.0),
        ("regions_unheard", 0.0),
        ("servers_unreachable", 0.0),
        ("handoffs_in_flight", 0.0),
    ];
    await_sums(&stage, &healthy);

    let traffic = Traffic::start(&stage);
    for series in ["changes_total", "handoffs_total", "handoffs_in_flight"] {
        eventually(series, || sum(&stage, series) > 0.0);
    }
    eventually("a busy region in the metrics", || {
        (0..3)
            .flat_map(|server| scrape(&stage, server))
            .any(|(series, load)| series.starts_with(r#"region_load{region=""#) && load > 0.0)
    });
    eventually("a busy region in the status", || {
        stage.run("status").unwrap().contains("The busiest regions:\n  region ")
    });
    for time in ["commit", "save", "host_turn", "feed_lag", "step"] {
        eventually(time, || sum(&stage, &format!("{time}_seconds_sum")) > 0.0);
    }
    stage.runtime.block_on(stage.connect().delete(ObjectId(777))).unwrap_err();
    await_sums(&stage, &[(r#"refusals_total{code="UNKNOWN_ID"}"#, 1.0)]);
    traffic.stop(&stage);

    stage.cluster.kill(2);
    await_sums(&stage, &[("servers_unreachable", 2.0), ("regions_under_replicated", 9.0)]);
    stage.cluster.kill(1);
    await_sums(&stage, &[("regions_unheard", 9.0), ("regions_owned", 0.0), ("ready", 0.0)]);
    assert!(get(&stage, 0, "/health").is_ok(), "a restart would not help it");
    assert!(get(&stage, 0, "/ready").is_err());

    (1..3).for_each(|server| stage.cluster.restart(server).unwrap());
    stage.settle();
    await_sums(&stage, &healthy);
}

#[test]
fn a_server_stays_ready_while_it_takes_over_the_viewers_of_one_that_died() {
    let mut stage = Stage::new(4);
    let are_ready = |stage: &Stage| (0..3).all(|server| get(stage, server, "/ready").is_ok());
    eventually("three ready servers", || are_ready(&stage));
    stage.cluster.kill(3);
    eventually("three servers that own and hear everything", || {
        assert!(are_ready(&stage), "a load balancer would have dropped one");
        let sums =
            ["servers_unreachable", "regions_owned", "regions_unheard"].map(|it| sum(&stage, it));
        sums == [3.0, 9.0, 0.0]
    });
}

#[test]
fn every_series_that_an_alert_names_is_exported() {
    let stage = Stage::new(1);
    let page = get(&stage, 0, "/metrics").unwrap();
    let words = ALERTS.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    for name in words.filter(|word| word.starts_with("meridian_")) {
        assert!(page.lines().any(|line| line.split([' ', '{']).next() == Some(name)), "{name}");
    }
}

#[test]
fn a_json_log_has_one_object_to_a_line() {
    let mut stage = Stage::new(1);
    let args = vec!["--log-format=json".to_owned()];
    let server = stage.cluster.add(ServerPlan { args, ..ServerPlan::default() }).unwrap();
    stage.settle();
    stage.cluster.allow_last_copies(server);
    stage.stop(server);
    let log = fs::read_to_string(stage.cluster.log_file(server)).unwrap();
    let lines: Vec<serde_json::Value> =
        log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert!(lines.iter().any(|line| line["id"] == "1" && line["level"] == "INFO"), "{log}");
}

#[test]
fn idle_connections_to_the_admin_port_take_few_files_and_keep_nobody_out() {
    let stage = Stage::new(1);
    let folder = format!("/proc/{}/fd", stage.cluster.pids()[0].unwrap());
    let files = || fs::read_dir(&folder).unwrap().count();
    let (before, address) = (files(), stage.cluster.admin_url(0).replace("http://", ""));
    let _idle: Vec<_> = (0..300).map(|_| TcpStream::connect(&address).unwrap()).collect();
    assert_eq!(get(&stage, 0, "/health").unwrap(), "alive\n");
    assert!(files() < before + 100, "it had {before} files open, and now has {}", files());
}
