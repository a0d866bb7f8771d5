//! Reading one key at each of etcd's members.
//!
//! An address is no member: a balancer, such as a Kubernetes Service, leads to any of them. So etcd is asked who its members are, and
//! where. Each answer says whose it is.

use std::{
    collections::BTreeSet,
    sync::mpsc::{Receiver, Sender, channel},
    thread,
};

use serde_json::{Value, json};
use ureq::Agent;

use super::{Etcd, PATIENCE, Witness, metrics_at, number, text};

const RUN_METRICS: [&str; 3] =
    ["process_start_time_seconds", "etcd_server_id", "etcd_network_snapshot_receive_success"];
/// A member may give an address that is of no use from here. So a balancer is dialled this often for each member too, which misses one of three once in a hundred times.
const DIALS_A_MEMBER: usize = 4;

type Testimony = (Witness, String);

impl Etcd {
    /// All are asked at once, so that a silent one keeps no other's answer waiting.
    pub(super) fn ask_each_member(&self, key: String) -> Receiver<Testimony> {
        let (this, (sender, answers)) = (self.clone(), channel());
        thread::spawn(move || {
            let (heard, all) = channel();
            this.urls.iter().for_each(|url| this.ask_at(url, &key, &heard));
            let listed = this.ask("cluster/member/list", &json!({})).unwrap_or_default();
            let members = Vec::from_iter(listed["members"].as_array().into_iter().flatten());
            this.other_urls(&members).for_each(|url| this.ask_at(url, &key, &heard));
            drop(heard);

            // A member that says "localhost" may lead to another etcd.
            let ids = BTreeSet::from_iter(members.iter().filter_map(|it| number(&it["ID"])));
            let (mut seen, is_member) = (BTreeSet::new(), |id| ids.is_empty() || ids.contains(&id));
            for answer in all.iter().filter(|it: &Testimony| is_member(it.0.member)) {
                let is_first = seen.insert(answer.0.member);
                if is_first && sender.send(answer).is_err() || seen == ids {
                    return;
                }
            }
        });
        answers
    }

    /// Where else to ask for these `members`. None is asked without TLS if the rest are asked with it.
    fn other_urls<'a>(&'a self, members: &'a [&Value]) -> impl Iterator<Item = &'a str> {
        let scheme = |url: &'a str| url.split_once("://").map(|it| it.0);
        let own = members
            .iter()
            .flat_map(|it| it["clientURLs"].as_array())
            .flatten()
            .filter_map(Value::as_str);
        let own = own.filter(move |url| {
            scheme(url) == scheme(&self.urls[0]) && !self.urls.iter().any(|it| it == url)
        });
        let dials =
            if members.len() > self.urls.len() { DIALS_A_MEMBER * members.len() } else { 0 };
        own.chain(self.urls.iter().map(String::as_str).cycle().take(dials))
    }

    /// On a connection of its own, which a balancer leaves with one member.
    fn ask_at(&self, url: &str, key: &str, heard: &Sender<Testimony>) {
        let (agent, heard) = (self.dialer.agent().config().clone().new_agent(), heard.clone());
        let (url, key) = (url.to_owned(), key.to_owned());
        thread::spawn(move || testify(&agent, &url, &key).map(|it| heard.send(it).is_ok()));
    }
}

/// Reads a key at one member. Only its metrics say when its process started, and whether a leader has
/// since replaced its state with a snapshot.
fn testify(agent: &Agent, url: &str, key: &str) -> Option<Testimony> {
    let post = agent.post(format!("{url}/v3/kv/range")).config().timeout_global(Some(PATIENCE));
    let answer: Value =
        post.build().send_json(json!({"key": key})).ok()?.body_mut().read_json().ok()?;
    let [member, term] = ["member_id", "raft_term"].map(|name| number(&answer["header"][name]));
    let metrics = metrics_at(agent, url)?;
    let values =
        |name| String::from_iter(metrics.lines().filter_map(|line| line.strip_prefix(name)));
    let run = RUN_METRICS.map(values);
    let witness = Witness { member: member?, run: run.concat(), term: term? };
    // A proxy of HTTP may have taken the two requests to different members.
    let is_the_same = run[1].contains(&format!("\"{:x}\"", witness.member));
    (is_the_same && !run[0].is_empty())
        .then(|| (witness, text(&answer["kvs"][0]["value"]).unwrap_or_default()))
}
