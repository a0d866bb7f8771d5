//! Opening a world that an earlier release wrote.

use std::{
    fs::{self, File},
    path::{Path, PathBuf},
    process::{Command, Stdio},
    time::Duration,
};

use meridian_backup::Backup;
use meridian_client::{Client, CloseReason, Config, Error, Refusal};
use meridian_directory::EmbeddedService;
use meridian_launcher::{ClusterPlan, Keys, LocalCluster};
use meridian_replication::{Disk, OnDamage};
use meridian_world::{Holdings, ObjectId, Version, World};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::{
    histories::await_refusal,
    one_area::at,
    stage::{MERIDIAN, Stage, Traffic, eventually, output_of},
};

const GUIDE: &str = include_str!("../../../../docs/operating/upgrades.md");

#[test]
fn a_world_in_format_1_opens_with_nothing_lost_and_goes_on() {
    Fixture::new(1, "").open(3).check();
}

#[test]
fn a_world_in_format_2_opens_with_nothing_lost_and_goes_on() {
    Fixture::new(2, "").open(3).check();
}

#[test]
fn a_world_in_format_3_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(3, "plain").open(4);
    old.check_control();
    old.check();
}

#[test]
fn a_world_in_format_3_that_was_recovered_by_force_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(3, "recovered").open(4);
    old.check_control();
    let old = old.check();
    // The old release listed no recovery, so only the regions' own logs know of it.
    eventually("the ledger to learn of the recovery", || {
        old.stage.cluster.ledger().unwrap().history.recoveries().next().is_some()
    });
    old.check_kept_copies_and_a_new_folder();
}

#[test]
fn a_recovery_that_such_a_release_forced_in_a_test_does_not_pass_over_the_upgraded_world() {
    let mut test = Fixture::new(3, "plain").open(4).stage;
    let tested = test.cluster.data_dir(0).to_owned();
    (1..4).for_each(|server| test.cluster.kill(server));
    eventually("it to offer all its copies", || {
        let health = test.cluster.status().ok().and_then(|mut it| it.servers.remove(0).health);
        health.is_some_and(|it| it.copies > 0 && it.stopped.len() >= it.copies)
    });
    test.run("recover --accept-loss").unwrap();
    test.cluster.kill(0);

    // It takes no change, and is found out by having run.
    let mut stage = Fixture::new(3, "plain").open(4).stage;
    eventually("the ledger to know every region's lineage", || {
        stage.cluster.ledger().unwrap().history.has_all_lineages()
    });
    // With this ledger the recovery is in no list, as that release left it.
    let ledger = stage.cluster.data_dir(0).join("membership.json");
    fs::copy(ledger, tested.join("membership.json")).unwrap();
    stage.destroy(0);
    fs::rename(tested, stage.cluster.data_dir(0)).unwrap();
    stage.cluster.restart(0).unwrap();
    await_refusal(&mut stage, 0);
}

#[test]
fn worlds_in_formats_4_to_6_that_were_recovered_by_force_open_with_nothing_lost_and_go_on() {
    for format in 4..=6 {
        let old = Fixture::new(format, "recovered").open(4);
        old.check_control();
        old.check();
    }
}

#[test]
fn so_do_those_in_formats_4_and_5_whose_labels_the_first_release_has_raised() {
    for format in 4..=5 {
        let fixture = Fixture::new(format, "recovered");
        let (folder, mut relabel) = (fixture.unpack(), Command::new("tar"));
        relabel.arg("-xzmf").arg(fixture.folder.join("tried.tar.gz")).current_dir(&folder);
        output_of(&mut relabel).unwrap();
        fixture.start(folder, 4).check();
    }
}

#[test]
fn worlds_from_late_in_formats_4_and_5_open_with_nothing_lost_and_go_on() {
    for format in 4..=5 {
        let old = Fixture::new(format, "late").open(4);
        old.check_control();
        old.check();
    }
}

#[test]
fn a_world_in_format_7_whose_logs_still_hold_format_5_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(7, "upgraded").open(4);
    old.check_control();
    old.check();
}

#[test]
fn salvage_reads_folders_in_formats_4_and_5_unless_their_ledger_is_gone() {
    for (format, name) in [(4, "recovered"), (4, "late"), (5, "recovered"), (5, "late")] {
        let folder = Fixture::new(format, name).unpack();
        let mut salvage = Command::new(MERIDIAN);
        salvage.args(["salvage", "--all", "server-0", "-"]).current_dir(&folder);
        assert!(output_of(&mut salvage).unwrap().contains(r#""attached""#));
        fs::remove_file(folder.path().join("server-0/membership.json")).unwrap();
        assert!(output_of(&mut salvage).unwrap_err().contains("can't be read without it"));
    }
}

#[test]
fn a_world_in_format_7_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(7, "plain").open(4);
    old.check_control();
    old.check();
}

#[test]
fn a_world_in_format_7_that_was_recovered_by_force_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(7, "recovered").open(4);
    old.check_control();
    old.check().check_kept_copies_and_a_new_folder();
}

#[test]
fn a_world_in_format_8_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(8, "plain").open(4);
    old.check_control();
    old.check();
}

#[test]
fn a_world_in_format_9_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(9, "plain").open(4);
    old.check_control();
    old.check();
}

#[test]
fn a_world_in_format_10_that_has_rules_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(10, "plain").open(4);
    old.check_control();
    old.check();
}

#[test]
fn a_world_in_format_11_opens_with_all_its_rules_and_goes_on() {
    let old = Fixture::new(11, "plain").open(4);
    old.check_control();
    old.check().check_rules_of_format_11();
}

#[test]
fn so_does_one_in_format_11_whose_stamps_have_leapt() {
    let old = Fixture::new(11, "leapt").open(4);
    old.check_control();
    old.check().check_rules_of_format_11();
}

#[test]
fn a_world_in_format_12_opens_with_all_its_rules_and_goes_on() {
    let old = Fixture::new(12, "plain").open(4);
    old.check_control();
    old.check().check_rules_of_format_11();
}

#[test]
fn a_world_in_format_12_that_was_recovered_by_force_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(12, "recovered").open(4);
    old.check_control();
    old.check().check_kept_copies_and_a_new_folder();
}

#[test]
fn a_world_in_format_13_opens_with_its_economy_and_its_journal_and_goes_on() {
    let old = Fixture::new(13, "plain").open(4);
    old.check_control();
    old.check_journal();
    old.check().check_rules_of_format_11();
}

#[test]
fn a_world_in_format_13_that_was_recovered_by_force_opens_with_nothing_lost_and_goes_on() {
    let old = Fixture::new(13, "recovered").open(4);
    old.check_control();
    old.check_journal();
    old.check().check_kept_copies_and_a_new_folder();
}

#[test]
fn an_export_of_a_world_in_format_7_imports_whole() {
    Fixture::new(7, "plain").import();
}

#[test]
fn exports_of_worlds_in_formats_11_to_13_import_whole_with_their_rules() {
    for format in 11..=13 {
        Fixture::new(format, "plain").import().check_rules_of_format_11();
    }
}

#[test]
fn one_upgraded_server_changes_neither_its_folder_nor_the_ledger() {
    let fixture = Fixture::new(7, "plain");
    let (folder, untouched) = (fixture.unpack(), fixture.unpack());
    let path = |name: &str| folder.path().join(name);
    let (keys, any_port) = (Keys::make(folder.path()).unwrap(), "127.0.0.1:0");
    let directory = EmbeddedService::start(&path("directory"), any_port.parse().unwrap(), None);
    let (directory, mut serve) = (directory.unwrap(), Command::new(MERIDIAN));
    serve.args(["serve", "--exit-with-stdin", "--name", "server-0", "--data", "server-0"]);
    serve.args(["--peers", any_port, "--clients", any_port, "--admin", any_port]);
    serve.args(["--directory", &directory.address().to_string(), "--secret-file"]).arg(keys.secret);
    serve.current_dir(&folder).stdin(Stdio::piped()).stderr(File::create(path("said")).unwrap());
    let mut server = serve.spawn().unwrap();
    let said = || fs::read_to_string(path("said")).unwrap();
    eventually("its decision", || said().contains("until 2 more") || said().contains("serving"));
    _ = (server.kill(), server.wait());

    let mut compare = Command::new("diff");
    output_of(compare.arg("-r").arg(untouched.path().join("server-0")).arg(path("server-0")))
        .unwrap();
    let stored = fs::read_to_string(path("directory/directory.json")).unwrap();
    assert!(
        stored.starts_with(r#"{"format":4,"#) && stored.contains(r#""ledger":"{\"format\":4,"#)
    );
}

#[test]
fn the_version_names_the_formats_just_as_the_guide_does() {
    let said = output_of(Command::new(MERIDIAN).arg("--version")).unwrap();
    assert!(
        said.contains("data folder") && said.lines().all(|line| GUIDE.contains(line)),
        "{said}"
    );
}

#[test]
fn the_packages_the_manifests_and_the_changelog_name_this_version() {
    let (top, version) = (Path::new(env!("CARGO_MANIFEST_DIR")), env!("CARGO_PKG_VERSION"));
    for (file, words) in [
        ("sdk/typescript/package.json", format!(r#""version": "{version}""#)),
        ("sdk/csharp/package.json", format!(r#""version": "{version}""#)),
        ("deploy/kubernetes.yaml", format!("/meridian:{version}\n")),
        ("CHANGELOG.md", format!("\n## {version}\n")),
    ] {
        let text = fs::read_to_string(top.join("../..").join(file)).unwrap();
        assert!(text.contains(&words), "{file} lacks {words:?}");
    }
}

#[test]
fn the_guides_copy_saves_the_data_though_systemd_makes_the_folder_a_link() {
    let folder = Fixture::new(7, "plain").unpack();
    std::os::unix::fs::symlink("server-0", folder.path().join("meridian")).unwrap();
    let copy = GUIDE.lines().find(|line| line.trim().starts_with("cp ")).unwrap();
    let mut shell = Command::new("sh");
    output_of(shell.arg("-c").arg(copy.replace("/var/lib/", "")).current_dir(&folder)).unwrap();
    fs::remove_dir_all(folder.path().join("server-0")).unwrap();
    assert!(folder.path().join("meridian-before/log").is_dir());
}

#[test]
fn an_older_log_gets_a_checksum_for_each_record_so_that_a_flipped_bit_is_mended() {
    let folder = Fixture::new(7, "recovered").unpack();
    let data = folder.path().join("server-2");
    let copies = Disk::open(&data, OnDamage::Refuse).unwrap().1.copies().count();
    drop(Disk::open(&data, OnDamage::Refuse).unwrap());
    let files = fs::read_dir(data.join("log")).unwrap().map(|file| file.unwrap().path());
    let file = files.filter(|it| it.extension().is_some_and(|it| it == "raftlog")).max().unwrap();
    let mut bytes = fs::read(&file).unwrap();
    let at = bytes.len() - 10_000;
    bytes[at] ^= 1;
    fs::write(file, bytes).unwrap();
    assert_eq!(Disk::open(&data, OnDamage::Refuse).unwrap().1.copies().count(), copies);
    assert!(data.join("log.damaged").exists());
}

/// Leaves out the fields that the old releases' files lack.
fn as_in_export_2(mut backup: Backup) -> Backup {
    backup.lacks_regions.clear();
    for item in backup.items.values_mut() {
        (item.life, item.put_back) = (Version(0), None);
        (item.provenance, item.falls_from) = Default::default();
    }
    backup
}

/// The files that an old release left. Their folder's README says what they are.
struct Fixture {
    format: u32,
    folder: PathBuf,
    world: World,
}

struct OldWorld {
    stage: Stage,
    fixture: Fixture,
}

impl Fixture {
    fn new(format: u32, name: &str) -> Self {
        let top =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/operating/format{format}"));
        let world = World::from_toml(&fs::read_to_string(top.join("world.toml")).unwrap()).unwrap();
        Self { format, folder: top.join(name), world }
    }

    fn unpack(&self) -> TempDir {
        let (folder, mut unpack) = (TempDir::new().unwrap(), Command::new("tar"));
        unpack.arg("-xzmf").arg(self.folder.join("data.tar.gz")).current_dir(&folder);
        output_of(&mut unpack).unwrap();
        folder
    }

    fn open(self, servers: usize) -> OldWorld {
        let folder = self.unpack();
        self.start(folder, servers)
    }

    fn start(self, folder: TempDir, servers: usize) -> OldWorld {
        let plan = ClusterPlan::new(MERIDIAN, folder.path(), self.world.clone(), servers);
        let cluster = LocalCluster::start(plan).unwrap();
        OldWorld {
            stage: Stage { cluster, folder, runtime: Runtime::new().unwrap() },
            fixture: self,
        }
    }

    /// Loads its export into a new world, which must then have all but the avatars.
    fn import(self) -> OldWorld {
        let mut stage = Stage::new(1);
        stage.run(&format!("import {}", self.folder.join("objects.jsonl").display())).unwrap();
        let new = stage.runtime.block_on(meridian_backup::export(&stage.connect(), |_| ()));
        let contents = |Backup { items, revoked, rules, .. }| {
            let things = items.into_values().filter(|it| !it.is_avatar);
            let things =
                things.map(|it| (it.object.id, it.world, it.object.data.with_parent(None)));
            (Vec::from_iter(things), revoked, rules)
        };
        assert_eq!(contents(new.unwrap()), contents(self.expected()));
        OldWorld { stage, fixture: self }
    }

    fn read(&self, name: &str) -> String {
        fs::read_to_string(self.folder.join(name)).unwrap()
    }

    fn parse(&self, export: &str) -> Backup {
        Backup::read(export.as_bytes(), &self.world.land).unwrap()
    }

    /// Leaves out what its release's files lack.
    fn as_in_its_day(&self, backup: Backup) -> Backup {
        if self.format < 12 { as_in_export_2(backup) } else { backup }
    }

    /// The numbers on each line of a file.
    fn table<const N: usize>(&self, name: &str) -> Vec<[u64; N]> {
        let numbers = |line: &str| Vec::from_iter(line.split(' ').map(|it| it.parse().unwrap()));
        self.read(name).lines().map(|line| numbers(line).try_into().unwrap()).collect()
    }

    fn expected(&self) -> Backup {
        let mut expected = self.parse(&self.read("objects.jsonl"));
        if self.format < 3 {
            // Those releases gave a child of a public root its own layer, where it is now given the root's.
            let objects = Vec::from_iter(expected.items.values().map(|it| it.object.clone()));
            let mut regrouped = Backup::default();
            regrouped.add_groups(&Holdings { objects, ..Holdings::default() }, &self.world.land);
            let children =
                expected.items.iter_mut().filter(|it| it.1.object.data.parent().is_some());
            children.for_each(|(id, item)| item.layer = regrouped.items[id].layer);
        }
        if self.folder.ends_with("leapt") {
            expected.rules = Self::new(self.format, "plain").expected().rules;
        }
        expected
    }
}

impl OldWorld {
    /// An export leaves holders out.
    fn check_control(&self) {
        let client = self.stage.connect();
        for [id, holder, term] in self.fixture.table("control.txt") {
            let object = self.stage.runtime.block_on(client.read(ObjectId(id))).unwrap();
            let control = object.data.extras().control;
            assert_eq!((control.holder, control.term), (Some(ObjectId(holder)), Version(term)));
        }
    }

    fn check_journal(&self) {
        let (client, mut listed) = (self.stage.connect(), Vec::new());
        for region in self.fixture.world.land.regions() {
            let read = |after| self.stage.runtime.block_on(client.read_journal(region, after));
            let mut entries = read(None).unwrap();
            while let Some(cursor) = entries.last().map(|it| it.cursor) {
                let edits = entries.into_iter().filter_map(|it| it.edit);
                listed.extend(edits.map(|it| [region.0.into(), it.id.0, it.version.0]));
                entries = read(Some(cursor)).unwrap();
            }
        }
        assert_eq!(listed, self.fixture.table("journal.txt"));
    }

    fn check_rules_of_format_11(&self) {
        let log_in = |account: String, avatar: u64| {
            let token = format!(
                r#"{{"sub":"{account}","role":"player","avatar":{avatar},"objects":[900,999]}}"#
            );
            Client::log_in(Config { token, ..self.stage.config() }, ObjectId(avatar), at(20), b"")
        };
        self.stage.runtime.block_on(async {
            for round in [1, 2] {
                let fay = log_in(format!("fay{round}"), 110 + u64::from(round)).await.unwrap();
                let avatar = fay.read(ObjectId(110 + u64::from(round))).await.unwrap();
                assert_eq!(avatar.data.extras().properties.get(0), [round]);
                assert_eq!(
                    fay.create(ObjectId(900), avatar.pose, b"").await,
                    Err(Refusal::OnParcel.into())
                );
                // A server without token keys may close a banned player just after its login.
                let stay = async {
                    let eve = log_in(format!("eve{round}"), 120).await?;
                    for _ in 0..1800 {
                        eve.read(ObjectId(120)).await?;
                        tokio::time::sleep(Duration::from_millis(100)).await;
                    }
                    Ok(())
                };
                assert!(matches!(
                    stay.await,
                    Err(Error::Closed { reason: CloseReason::Banned, .. })
                ));
            }
        });
    }

    fn check_kept_copies_and_a_new_folder(self) {
        let (Self { mut stage, fixture }, mut has_outcomes) = (self, false);
        for server in [2, 3] {
            stage.cluster.kill(server);
            let data = stage.cluster.data_dir(server);
            stage.run(&format!("salvage {} old.jsonl", data.display())).unwrap();
            let salvaged = fs::read_to_string(stage.folder.path().join("old.jsonl")).unwrap();
            let expected = fixture.read(&format!("salvaged-{server}.jsonl"));
            // Up to 0.3.0, a salvaged file had no outcomes of deals, and didn't say how new it is.
            let (salvaged, mut rules) =
                (fixture.parse(&salvaged), meridian_backup::Rules::default());
            let older = salvaged
                .rules
                .iter()
                .filter(|it| !matches!(it, meridian_world::SavedRule::Verdict(_)));
            older.for_each(|it| _ = rules.insert(it.clone()));
            has_outcomes |= rules != salvaged.rules;
            let salvaged = Backup { rules, newest_life: None, ..salvaged };
            assert_eq!(fixture.as_in_its_day(salvaged), fixture.parse(&expected));
        }
        assert_eq!(has_outcomes, fixture.format >= 13);

        // A new folder is given copies that have been through that recovery, and can start with them.
        stage.destroy(3);
        for server in [2, 3] {
            stage.cluster.restart(server).unwrap();
        }
        stage.settle();
        stage.cluster.restart(3).unwrap();
        stage.settle();
    }

    fn check(mut self) -> Self {
        let Self { stage, fixture } = &mut self;
        let export = |stage: &Stage| {
            let client = stage.connect();
            stage.runtime.block_on(meridian_backup::export(&client, |_| ())).unwrap()
        };
        let expected = fixture.expected();
        assert_eq!(fixture.as_in_its_day(export(stage)), expected);

        // Each object is found, and can be handed off. A deleted id goes on from its last version.
        let client = stage.connect();
        let pose = Traffic::pose(ObjectId(9), Version(0));
        for (&id, item) in expected.items.iter().filter(|(_, it)| it.object.data.parent().is_none())
        {
            let moved = stage.runtime.block_on(client.move_to(id, pose.place));
            assert_eq!(moved, Ok(item.object.version.next()));
        }
        for [id, version] in fixture.table("deleted.txt") {
            let created = stage.runtime.block_on(client.create(ObjectId(id), pose, b""));
            assert_eq!(created, Ok(Version(version).next()));
        }

        // The logs now have entries of both formats.
        let (before, servers) = (export(stage), 0..stage.cluster.len());
        servers.clone().for_each(|server| stage.cluster.kill(server));
        servers.for_each(|server| stage.cluster.restart(server).unwrap());
        stage.cluster.wait_until_ready().unwrap();
        assert_eq!(export(stage), before);
        assert!(!stage.cluster.data_dir(0).join("log.damaged").exists());
        let label = fs::read_to_string(stage.cluster.data_dir(0).join("identity.toml")).unwrap();
        assert!(
            label.contains(&format!("format = {}\n", meridian_server::FOLDER_FORMAT)),
            "the old release would open this folder"
        );
        self
    }
}

#[test]
fn the_check_before_an_upgrade_names_the_way_and_a_server_that_is_away() {
    let mut stage = Stage::new(3);
    stage.settle();
    eventually("a clean check", || {
        stage.run("check-upgrade").is_ok_and(|it| it.contains("one at a time"))
    });
    stage.cluster.kill(2);
    let complaint = stage.run("check-upgrade").unwrap_err();
    assert!(complaint.contains("server-2 doesn't run"), "{complaint}");
}
