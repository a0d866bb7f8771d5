//! What containers do to a server: a shared kernel, an address that changes, and being the first process.

use std::{
    fs,
    io::{BufRead, BufReader},
    process::{Child, Command, Stdio},
};

use meridian_launcher::{DirectoryPlan, Keys, LocalDirectory};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::stage::{MERIDIAN, Stage, TOWN, assert_says, eventually, output_of};

/// A server's process, which ends with the test.
struct Container(Child);

impl Drop for Container {
    fn drop(&mut self) {
        _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn servers_on_one_kernel_are_one_failure_domain_whether_they_found_the_world_or_join_it() {
    let folder = TempDir::new().unwrap();
    let keys = Keys::make(folder.path()).unwrap();
    let plan = DirectoryPlan::Embedded { port: None };
    let directory = LocalDirectory::start(folder.path(), plan, None).unwrap();
    let command = |words: &str| {
        let mut command = Command::new(MERIDIAN);
        command.env("MERIDIAN_DIRECTORY", directory.address()).current_dir(&folder);
        command.args(words.split_whitespace());
        command
    };
    let start = |n: u8| {
        let mut serve = command(&format!(
            "serve --exit-with-stdin --data {n} --host 127.0.0.{n} --peers 0 --clients 0 --admin 0"
        ));
        serve.arg("--secret-file").arg(&keys.secret).stdin(Stdio::piped()).stderr(Stdio::null());
        Container(serve.spawn().unwrap())
    };
    let _founders = [2, 3, 4].map(start);
    fs::write(folder.path().join("town.toml"), TOWN).unwrap();
    let created = output_of(&mut command("create --config town.toml --servers 3")).unwrap();
    assert_says(&created, "only one copy, having one failure domain");

    let _newcomer = start(5);
    let status = || output_of(&mut command("status")).unwrap();
    eventually("the newcomer's share", || status().matches(" serving ").count() == 4);
    let listings = directory.client().ledger().unwrap().listings;
    assert!(listings.values().all(|it| it.profile.domain == "127.0.0.2"), "{listings:?}");
    assert_says(&status(), "copies: 1 of 3, for lack of failure domains");
}

#[test]
fn as_the_first_process_a_command_ends_at_sigterm_though_it_has_yet_to_serve() {
    let as_first = || {
        let mut unshare = Command::new("unshare");
        unshare.args(["--user", "--map-root-user", "--pid", "--fork", "--kill-child", MERIDIAN]);
        unshare
    };
    if let Err(why) = output_of(as_first().arg("--version")) {
        return eprintln!("skipped, since this machine allows no namespaces: {why}");
    }
    let folder = TempDir::new().unwrap();
    Keys::make(folder.path()).unwrap();
    let nobody = meridian_launcher::Port::reserve().unwrap();
    let serve = "serve --data s --secret-file secret --peers 0 --clients 0 --admin 0 --directory";
    for words in
        ["directory --listen 127.0.0.1:0 --data d".into(), format!("{serve} {}", nobody.address())]
    {
        let (output, input) = std::io::pipe().unwrap();
        let mut command = as_first();
        command.args(words.split(' ')).current_dir(&folder);
        let mut first =
            Container(command.stdout(input.try_clone().unwrap()).stderr(input).spawn().unwrap());
        let mut lines = BufReader::new(output).lines();
        lines.next().unwrap().unwrap();
        let pid = fs::read_to_string(format!("/proc/{0}/task/{0}/children", first.0.id())).unwrap();
        kill_process(Pid::from_raw(pid.trim().parse().unwrap()).unwrap(), Signal::TERM).unwrap();
        eventually(&words, || first.0.try_wait().unwrap().is_some());
    }
}

#[test]
fn a_server_that_was_given_no_name_is_the_same_one_at_another_address() {
    let mut stage = Stage::new(3);
    let (directory, secret) =
        (stage.cluster.directory().address(), stage.cluster.keys().secret.clone());
    let start = |host: &str| {
        let mut serve = Command::new(MERIDIAN);
        serve.args(
            "serve --exit-with-stdin --data nameless --peers 0 --clients 0 --admin 0".split(' '),
        );
        serve.args(["--host", host, "--directory", &directory, "--secret-file"]).arg(&secret);
        Container(serve.current_dir(&stage.folder).stdin(Stdio::piped()).spawn().unwrap())
    };
    let [_, listed] = ["127.0.0.2", "127.0.0.3"].map(|host| {
        let mut server = start(host);
        let listings = || stage.cluster.ledger().unwrap().listings;
        eventually(host, || {
            assert_eq!(server.0.try_wait().unwrap(), None);
            listings().values().any(|it| it.profile.peer_address.starts_with(host))
                && stage.folder.path().join("nameless/log").exists()
        });
        listings()
    });
    assert_eq!(listed.len(), 4, "{listed:?}");
}
