//! Servers that are given no failure domain, and have an address each, as in containers.

use std::{
    fs,
    process::{Child, Command, Stdio},
};

use meridian_launcher::{DirectoryPlan, Keys, LocalDirectory};
use tempfile::TempDir;

use crate::stage::{MERIDIAN, TOWN, assert_says, eventually, output_of};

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
