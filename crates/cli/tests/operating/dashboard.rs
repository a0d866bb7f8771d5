//! The dashboard's queries, as Prometheus's own engine answers them from real scrapes. It needs `promtool`.

use std::{collections::BTreeMap, fs, process::Command};

use meridian_world::ObjectId;
use serde_json::{Value, json};

use crate::{
    monitoring::scrape,
    stage::{Stage, Traffic, eventually, output_of},
};

const DASHBOARD: &str = include_str!("../../../../deploy/dashboard.json");

/// Two samples of each series, from before and after some of each kind of work.
fn scrapes_of_a_busy_server() -> [BTreeMap<String, f64>; 2] {
    let stage = Stage::new(1);
    let (before, traffic, client) = (scrape(&stage, 0), Traffic::start(&stage), stage.connect());
    stage.runtime.block_on(async {
        client.delete(ObjectId(777)).await.unwrap_err();
        client.call(b"anybody there?").await.unwrap_err();
        client.send("nobody", b"hello").await.unwrap_err();
    });
    let mut after = BTreeMap::new();
    eventually("all that to be counted", || {
        after = scrape(&stage, 0);
        let counts =
            ["calls_total", "messages_total", r#"talk_failures_total{reason="NO_LISTENER"}"#];
        counts.map(|it| after[it]) == [1.0, 1.0, 2.0]
            && after["feed_lag_seconds_count"] > before["feed_lag_seconds_count"]
            && after.keys().any(|it| it.starts_with("region_load"))
    });
    traffic.stop(&stage);
    [before, after]
}

#[test]
fn every_query_of_the_dashboard_finds_a_number() {
    let [before, after] = scrapes_of_a_busy_server();
    let series = after.iter().map(|(series, last)| {
        let first = before.get(series).unwrap_or(last);
        let (name, labels) = series.split_once('{').unwrap_or((series, "}"));
        let series = format!(r#"meridian_{name}{{job="meridian",instance="a",{labels}"#);
        json!({"series": series, "values": format!("{first} {last}").replace("inf", "Inf")})
    });
    let dashboard: Value = serde_json::from_str(DASHBOARD).unwrap();
    let panels = dashboard["panels"].as_array().unwrap().iter();
    let queries = panels.flat_map(|it| it["targets"].as_array().unwrap()).map(|it| {
        let query = it["expr"]
            .as_str()
            .unwrap()
            .replace("$job", "meridian")
            .replace("$__rate_interval", "1m");
        // NaN is not equal to itself.
        let expr = format!("count(({query}) == ({query})) > bool 0");
        json!({"expr": expr, "eval_time": "15s", "exp_samples": [{"labels": "{}", "value": 1}]})
    });
    let (series, queries) = (Vec::from_iter(series), Vec::from_iter(queries));
    assert!(queries.len() > 20);
    let test = json!({"interval": "15s", "input_series": series, "promql_expr_test": queries});
    let file = tempfile::NamedTempFile::new().unwrap();
    fs::write(&file, json!({"evaluation_interval": "15s", "tests": [test]}).to_string()).unwrap();
    let outcome = output_of(Command::new("promtool").args(["test", "rules"]).arg(file.path()));
    outcome.unwrap_or_else(|complaint| panic!("{complaint}"));
}
