//! Two groups of servers each acknowledge changes while the other is off, and then meet.

use std::{fs, path::PathBuf, process::Command};

use meridian_client::Client;
use meridian_directory::{RegionStatus, Status};
use meridian_launcher::ServerPlan;
use meridian_world::{ObjectId, Patch, Place, Pose, RegionId, ServerId, Version};

use crate::{
    monitoring::{get, scrape},
    recovery::preview,
    stage::{Stage, Traffic, assert_says, eventually, output_of},
};

const DIRECTORY: &str = "directory";
const FIRST_SERVER: &str = "server-0";

fn path(stage: &Stage, folder: &str) -> PathBuf {
    stage.folder.path().join(folder)
}

fn create(stage: &Stage, id: u64) {
    let (client, id) = (stage.connect(), ObjectId(id));
    stage.runtime.block_on(client.create(id, Traffic::pose(id, Version(1)), b"")).unwrap();
}

fn objects(stage: &Stage) -> Vec<u64> {
    let client = stage.connect();
    (1..4).filter(|&id| stage.runtime.block_on(client.read(ObjectId(id))).is_ok()).collect()
}

fn cut_power(stage: &mut Stage) {
    (0..stage.cluster.len()).for_each(|server| stage.cluster.kill(server));
    stage.cluster.directory().kill_all();
}

fn start(stage: &mut Stage, servers: &[usize]) {
    stage.cluster.directory().restart_all().unwrap();
    servers.iter().for_each(|&server| stage.cluster.restart(server).unwrap());
}

fn await_reports(stage: &mut Stage, count: usize) {
    let directory = stage.cluster.directory().client();
    eventually("their reports", || directory.last_reports().is_ok_and(|it| it.len() >= count));
}

fn start_with_empty_directory(stage: &mut Stage, servers: &[usize]) {
    cut_power(stage);
    fs::remove_dir_all(path(stage, DIRECTORY)).unwrap();
    start(stage, servers);
    await_reports(stage, servers.len());
    stage.run("restore-directory --without-missing").unwrap();
}

/// Copies the first server's folder and the directory's, and leaves all off.
fn back_up(stage: &mut Stage) {
    cut_power(stage);
    [DIRECTORY, FIRST_SERVER].into_iter().for_each(|folder| copy(stage, folder));
}

fn copy(stage: &Stage, folder: &str) {
    let folder = path(stage, folder);
    output_of(Command::new("cp").arg("-a").arg(&folder).arg(folder.with_extension("other")))
        .unwrap();
}

/// Exchanges a folder with its copy.
fn swap(stage: &Stage, folder: &str) {
    let [it, other, spare] =
        ["", "other", "spare"].map(|it| path(stage, folder).with_extension(it));
    for (from, to) in [(&it, &spare), (&other, &it), (&spare, &other)] {
        fs::rename(from, to).unwrap();
    }
}

fn restore(stage: &mut Stage) {
    cut_power(stage);
    [DIRECTORY, FIRST_SERVER].into_iter().for_each(|folder| swap(stage, folder));
}

/// Exchanges some servers' `folders` with their copies, and says that the rest are from no test.
fn put_back_only(stage: &Stage, folders: &[String]) {
    for folder in (0..stage.cluster.len()).map(|server| format!("server-{server}")) {
        if folders.contains(&folder) { swap(stage, &folder) } else { vouch_for(stage, &folder) }
    }
}

fn vouch_for(stage: &Stage, folder: &str) {
    fs::write(path(stage, folder).join("true-folder"), "").unwrap();
}

fn force_recovery(stage: &mut Stage) {
    preview(stage);
    stage.run("recover --accept-loss").unwrap();
}

fn add_servers(stage: &mut Stage, count: usize) {
    (0..count).for_each(|_| _ = stage.cluster.add(ServerPlan::default()).unwrap());
    stage.settle();
}

/// Waits until the status and the metrics say that a server has halted.
fn await_halt(stage: &mut Stage, server: usize, words: &str) {
    let line = format!("server-{server} has halted");
    eventually(&line, || {
        let status = stage.run("status").unwrap();
        status.lines().any(|it| it.contains(&line) && it.contains(words))
    });
    eventually("its metrics to say so", || scrape(stage, server)["halted"] == 1.0);
    assert_eq!(scrape(stage, server)["ready"], 0.0);
    assert!(get(stage, server, "/health").is_ok(), "a restart would not help it");
}

/// Does as the status says, to keep the side of servers 1 and 2.
fn give_up_the_first_server(stage: &mut Stage) {
    cut_power(stage);
    fs::rename(path(stage, FIRST_SERVER), path(stage, "aside")).unwrap();
    start_with_empty_directory(stage, &[1, 2, 0]);
    stage.settle();
}

#[test]
fn a_backup_that_has_outgrown_the_world_keeps_the_first_servers_out_until_the_operator_chooses_them()
 {
    let mut stage = Stage::new(1);
    create(&stage, 1);
    back_up(&mut stage);
    start(&mut stage, &[0]);
    add_servers(&mut stage, 2);
    create(&stage, 2);

    restore(&mut stage);
    start(&mut stage, &[0]);
    add_servers(&mut stage, 3);
    create(&stage, 3);
    (1..3).for_each(|server| stage.cluster.restart(server).unwrap());
    (1..3).for_each(|server| await_halt(&mut stage, server, "its id belongs"));
    assert_eq!(objects(&stage), [1, 3]);

    give_up_the_first_server(&mut stage);
    assert_eq!(objects(&stage), [1, 2]);
}

#[test]
fn changes_on_copies_that_a_forgotten_recovery_passed_over_stay_and_so_do_its_own() {
    let mut stage = Stage::new(3);
    create(&stage, 1);
    back_up(&mut stage);
    start(&mut stage, &[0]);
    force_recovery(&mut stage);
    create(&stage, 2);

    restore(&mut stage);
    start(&mut stage, &[0, 1, 2]);
    create(&stage, 3);
    // With no time to tell anyone of that change.
    cut_power(&mut stage);
    swap(&stage, FIRST_SERVER);
    start(&mut stage, &[0, 1, 2]);
    await_halt(&mut stage, 0, "doesn't list");

    give_up_the_first_server(&mut stage);
    assert_eq!(objects(&stage), [1, 3]);
    cut_power(&mut stage);
    stage.run("salvage --all aside given-up.jsonl").unwrap();
    assert_says(&fs::read_to_string(path(&stage, "given-up.jsonl")).unwrap(), r#""id":2,"#);
}

#[test]
fn a_server_whose_log_has_forked_from_the_running_worlds_halts_alone_and_keeps_its_data() {
    const SITE: [&str; 4] = [DIRECTORY, FIRST_SERVER, "server-1", "server-2"];
    let mut stage = Stage::new(3);
    create(&stage, 1);
    cut_power(&mut stage);
    SITE.into_iter().for_each(|folder| copy(&stage, folder));
    start(&mut stage, &[0, 1, 2]);
    add_servers(&mut stage, 1);
    create(&stage, 2);

    cut_power(&mut stage);
    SITE.into_iter().for_each(|folder| swap(&stage, folder));
    start(&mut stage, &[0, 1, 2]);
    create(&stage, 3);
    stage.cluster.restart(3).unwrap();
    await_halt(&mut stage, 3, "has forked");
    assert!((0..3).all(|server| scrape(&stage, server)["halted"] == 0.0));
    assert_eq!(objects(&stage), [1, 3]);

    stage.cluster.kill(3);
    fs::rename(path(&stage, "server-3"), path(&stage, "aside")).unwrap();
    stage.run("salvage --all aside given-up.jsonl").unwrap();
    stage.cluster.restart(3).unwrap();
    stage.settle();
    assert_eq!(objects(&stage), [1, 3]);
}

/// Recovery is forced on server 0 with a directory of its own, while the real world takes object 2.
fn test_a_backup() -> Stage {
    let mut stage = Stage::new(3);
    create(&stage, 1);
    // The other two are out of the test's reach, and never restart.
    (1..3).for_each(|server| stage.cluster.pause(server));
    stage.cluster.kill(0);
    stage.cluster.directory().kill_all();
    copy(&stage, DIRECTORY);
    start(&mut stage, &[0]);
    force_recovery(&mut stage);
    stage.cluster.kill(0);
    stage.cluster.directory().kill_all();
    swap(&stage, DIRECTORY);

    start(&mut stage, &[]);
    (1..3).for_each(|server| stage.cluster.resume(server));
    create(&stage, 2);
    stage
}

#[test]
fn a_recovery_from_a_test_of_a_backup_does_not_pass_over_the_world_that_ran_on() {
    let mut stage = test_a_backup();
    stage.cluster.restart(0).unwrap();
    await_halt(&mut stage, 0, "doesn't list");
    assert_eq!(objects(&stage), [1, 2]);
}

#[test]
fn nor_if_it_comes_in_a_power_cut_and_the_directory_is_the_last_to_start() {
    let mut stage = test_a_backup();
    cut_power(&mut stage);
    (0..3).for_each(|server| stage.cluster.restart(server).unwrap());
    eventually("the two sides to meet", || {
        get(&stage, 1, "/metrics").is_ok_and(|page| page.contains("meridian_halted 1"))
    });
    start(&mut stage, &[]);
    await_halt(&mut stage, 0, "doesn't list");

    stage.cluster.kill(0);
    fs::rename(path(&stage, FIRST_SERVER), path(&stage, "aside")).unwrap();
    stage.cluster.restart(0).unwrap();
    stage.settle();
    assert_eq!(objects(&stage), [1, 2]);
}

#[test]
fn servers_that_met_a_stray_folder_before_the_directory_did_go_on_once_that_has_turned_it_away() {
    let mut stage = test_a_backup();
    cut_power(&mut stage);
    start(&mut stage, &[1, 2]);
    eventually("the directory to confirm them", || {
        stage.cluster.status().is_ok_and(|it| it.servers[1..].iter().all(|it| it.health.is_some()))
    });
    stage.cluster.directory().kill_all();
    stage.cluster.restart(0).unwrap();
    eventually("the two sides to meet", || {
        // It stays at its address for only a second.
        if get(&stage, 0, "/metrics").is_ok_and(|page| page.contains("meridian_halted 1")) {
            stage.cluster.restart(0).unwrap();
        }
        (1..3).any(|server| stage.cluster.data_dir(server).join("passed-over").exists())
    });
    cut_power(&mut stage);
    start(&mut stage, &[0, 1, 2]);
    await_halt(&mut stage, 0, "doesn't list");

    stage.destroy(0);
    stage.cluster.restart(0).unwrap();
    stage.settle();
    assert_eq!(objects(&stage), [1, 2]);
}

/// Waits until a server has refused to start, since its log has been through an unknown recovery.
/// The others have `kept` so many copies that were set aside before.
pub fn await_refusal(stage: &mut Stage, kept: usize) {
    let mut ending = Ok(());
    eventually("it to be refused, or to do harm", || {
        ending = stage.cluster.check();
        ending.is_err() || stage.cluster.status().is_ok_and(|it| it.kept_copies().count() > kept)
    });
    let said = ending.expect_err("the live copies were set aside").to_string();
    assert_says(&said, "a forced recovery that the world");
}

#[test]
fn nor_if_its_folder_has_lost_its_ledger() {
    let mut stage = test_a_backup();
    fs::remove_file(stage.cluster.data_dir(0).join("membership.json")).unwrap();
    // The first start must leave nothing that lets the second in.
    for _ in 0..2 {
        stage.cluster.restart(0).unwrap();
        await_refusal(&mut stage, 0);
        assert_eq!(objects(&stage), [1, 2]);
        stage.cluster.kill(0);
    }
}

/// Each side's first recovery since the backup gets the same number.
#[test]
fn nor_if_that_folder_meets_a_world_that_has_had_a_recovery_of_its_own() {
    let mut stage = Stage::new(3);
    create(&stage, 1);
    back_up(&mut stage);
    start(&mut stage, &[0]);
    force_recovery(&mut stage);
    (1..3).for_each(|server| stage.cluster.restart(server).unwrap());
    stage.settle();
    create(&stage, 2);

    restore(&mut stage);
    start(&mut stage, &[0]);
    force_recovery(&mut stage);
    restore(&mut stage);
    start(&mut stage, &[0, 1, 2]);
    stage.settle();
    // Servers 1 and 2 have each set all their old copies aside.
    let kept = 2 * stage.cluster.map().unwrap().world.land.region_count();
    stage.cluster.kill(0);
    swap(&stage, FIRST_SERVER);
    fs::remove_file(stage.cluster.data_dir(0).join("membership.json")).unwrap();
    stage.cluster.restart(0).unwrap();
    await_refusal(&mut stage, kept);
    assert_eq!(objects(&stage), [1, 2]);
}

/// Recovery is forced on server 0, which is then lost with the directory. It is forced on the others too.
fn recover_twice() -> Stage {
    let mut stage = Stage::new(3);
    stage.settle();
    (1..3).for_each(|server| stage.cluster.kill(server));
    force_recovery(&mut stage);
    create(&stage, 1);

    start_with_empty_directory(&mut stage, &[1, 2]);
    force_recovery(&mut stage);
    create(&stage, 2);
    stage
}

#[test]
fn of_two_recoveries_the_one_that_the_directory_lists_stands() {
    let mut stage = recover_twice();
    stage.cluster.restart(0).unwrap();
    await_halt(&mut stage, 0, "doesn't list");
    assert_eq!(objects(&stage), [2]);
}

#[test]
fn if_that_directory_is_lost_too_the_operator_chooses() {
    let mut stage = recover_twice();
    cut_power(&mut stage);
    fs::remove_dir_all(path(&stage, DIRECTORY)).unwrap();
    start(&mut stage, &[0, 1, 2]);
    await_reports(&mut stage, 3);
    assert_says(&stage.run("restore-directory").unwrap_err(), r#"["server-1", "server-2"]"#);
    start_with_empty_directory(&mut stage, &[0]);
    force_recovery(&mut stage);
    assert_eq!(objects(&stage), [1]);
}

#[test]
fn servers_that_were_put_back_to_different_moments_stop_until_recovery_makes_them_agree() {
    let mut stage = Stage::new(6);
    stage.settle();
    let map = stage.cluster.map().unwrap();
    let (land, early) = (map.world.land, RegionId(4));
    let folders = Vec::from_iter(map.servers_of(early).iter().map(|id| format!("server-{id}")));
    let everyone = Vec::from_iter(0..stage.cluster.len());
    cut_power(&mut stage);
    folders.iter().for_each(|folder| copy(&stage, folder));
    start(&mut stage, &everyone);
    stage.settle();

    // Their home hands these off to every region, and then forgets that it has.
    let mut ids = (1..).filter(|&id| land.home_of(ObjectId(id)) == early);
    let handed_off = Vec::from_iter(ids.by_ref().take(50));
    handed_off.iter().for_each(|&id| create(&stage, id));
    stage.run("export before.jsonl").unwrap();
    cut_power(&mut stage);
    put_back_only(&stage, &folders);
    start(&mut stage, &everyone);

    eventually("a world that has stopped, and says why", || {
        stage.cluster.status().is_ok_and(|status| {
            status.regions.iter().all(|region| region.owner.is_none())
                && status.problems.iter().any(|it| it.contains("different moments"))
        })
    });
    assert_says(&preview(&mut stage), "CAN LOSE");
    stage.run("recover --if-safe").unwrap_err();
    force_recovery(&mut stage);
    stage.settle();

    let later = Vec::from_iter(ids.take(50));
    later.iter().for_each(|&id| create(&stage, id));
    let world = stage.runtime.block_on(meridian_backup::export(&stage.connect(), |_| ())).unwrap();
    let is_there = |id: &u64| world.items.contains_key(&ObjectId(*id));
    assert!(later.iter().all(is_there) && handed_off.iter().any(is_there));
}

#[test]
fn also_if_a_missing_server_calls_for_a_recovery_before_the_regions_can_compare() {
    let mut stage = Stage::new(6);
    stage.settle();
    let map = stage.cluster.map().unwrap();
    let (land, early) = (map.world.land, RegionId(4));
    let is_early = |server: &ServerId| map.servers_of(early).contains(server);
    let late = land.regions().find(|&it| !map.servers_of(it).iter().all(is_early)).unwrap();
    let is_missing = |it: &&ServerId| !is_early(it) && !map.servers_of(late).contains(it);
    let missing = *map.members.keys().find(is_missing).unwrap();
    let home = land.regions().find(|&it| map.servers_of(it).contains(&missing)).unwrap();
    let id = (1..).map(ObjectId).find(|&id| land.home_of(id) == home).unwrap();
    let place = |it: RegionId| Place::new(it.0 % 3 * 100_000 + 5, it.0 / 3 * 100_000 + 5, 0);
    let move_to = |stage: &Stage, region| {
        stage.runtime.block_on(stage.connect().move_to(id, place(region))).unwrap();
    };
    let owners = |stage: &Stage| {
        let client = stage.connect();
        let owns =
            |&it: &RegionId| !stage.runtime.block_on(client.scan(it)).unwrap().owned.is_empty();
        Vec::from_iter(land.regions().filter(owns))
    };
    let pose = Pose { place: place(early), size_mm: 1000, ..Pose::default() };
    stage.runtime.block_on(stage.connect().create(id, pose, b"")).unwrap();
    eventually("it to arrive", || owners(&stage) == [early]);

    // It goes by way of its home, so the two regions that own it in the end never deal with each other.
    let folders = Vec::from_iter(map.servers_of(early).iter().map(|id| format!("server-{id}")));
    let mut servers = Vec::from_iter(0..stage.cluster.len());
    cut_power(&mut stage);
    folders.iter().for_each(|folder| copy(&stage, folder));
    start(&mut stage, &servers);
    stage.settle();
    [home, late].into_iter().for_each(|region| move_to(&stage, region));
    eventually("it to arrive", || owners(&stage) == [late]);
    cut_power(&mut stage);
    put_back_only(&stage, &folders);
    servers.remove(missing.0 as usize);
    start(&mut stage, &servers);

    eventually("the other regions to run", || {
        stage.cluster.status().is_ok_and(|status| {
            let waits = |it: &RegionStatus| map.servers_of(it.region).contains(&missing);
            status.regions.iter().all(|it| it.owner.is_some() || waits(it))
        })
    });
    preview(&mut stage);
    assert_says(&stage.run("recover --accept-loss").unwrap_err(), "different moments");

    // Restarting the servers doesn't make them forget it.
    cut_power(&mut stage);
    start(&mut stage, &Vec::from_iter(0..6));
    eventually("a world that has stopped, and says why", || {
        let is_stopped = |it: &Status| it.regions.iter().all(|region| region.owner.is_none());
        stage.cluster.status().is_ok_and(|it| is_stopped(&it) && it.is_out_of_step())
    });
    force_recovery(&mut stage);
    assert_eq!(owners(&stage), [late]);
}

/// The first of three servers has object 2 from after a restart, and the other folders are from before that.
fn with_a_restart_that_only_the_first_server_has() -> Stage {
    let mut stage = Stage::new(3);
    create(&stage, 1);
    back_up(&mut stage);
    ["server-1", "server-2"].into_iter().for_each(|folder| copy(&stage, folder));
    start(&mut stage, &[0, 1, 2]);
    stage.settle();
    create(&stage, 2);
    stage.settle();
    cut_power(&mut stage);
    [DIRECTORY, "server-1", "server-2"].into_iter().for_each(|folder| swap(&stage, folder));
    start(&mut stage, &[0, 1, 2]);
    await_halt(&mut stage, 0, "a restart that servers 1 and 2 don't remember");
    stage
}

#[test]
fn a_folder_from_a_test_in_place_halts_and_the_world_runs_again_on_the_true_one() {
    let mut stage = with_a_restart_that_only_the_first_server_has();
    stage.run("recover --if-safe").unwrap_err();
    stage.cluster.kill(0);
    swap(&stage, FIRST_SERVER);
    stage.cluster.restart(0).unwrap();
    stage.settle();
    assert_eq!(objects(&stage), [1]);
}

#[test]
fn if_that_folder_is_the_true_one_the_world_can_be_recovered_from_it() {
    let mut stage = with_a_restart_that_only_the_first_server_has();
    cut_power(&mut stage);
    for folder in ["server-1", "server-2"] {
        fs::remove_dir_all(path(&stage, folder)).unwrap();
    }
    start(&mut stage, &[0, 1, 2]);
    force_recovery(&mut stage);
    stage.settle();
    assert_eq!(objects(&stage), [1, 2]);
}

#[test]
fn or_the_operator_says_so_once_and_the_others_catch_up() {
    let mut stage = with_a_restart_that_only_the_first_server_has();
    stage.cluster.kill(0);
    vouch_for(&stage, FIRST_SERVER);
    stage.cluster.restart(0).unwrap();
    stage.settle();
    assert_eq!(objects(&stage), [1, 2]);
    assert!(!path(&stage, FIRST_SERVER).join("true-folder").exists());
}

#[test]
fn a_viewer_outlasts_a_restart_of_the_site_unless_that_has_undone_what_it_saw() {
    let mut stage = Stage::new(3);
    let (sign, folders) = (ObjectId(1), ["server-0", "server-1", "server-2"]);
    let pose = Traffic::pose(sign, Version(1));
    create(&stage, sign.0);
    let ada = stage.runtime.block_on(Client::log_in(stage.config(), ObjectId(9), pose, b""));
    let ada = ada.unwrap();
    let paint = |stage: &Stage, text: &[u8]| {
        let patch = Patch { data: Some(text.into()), ..Patch::default() };
        stage.runtime.block_on(stage.connect().update(sign, patch)).unwrap();
        let mut end = None;
        eventually("Ada to see that, or to be closed", || {
            end = stage.runtime.block_on(ada.read(sign)).err();
            end.is_some()
                || ada.with_set(|set| set.get(sign).is_some_and(|it| &it.data[..] == text))
        });
        end
    };
    assert!(paint(&stage, b"saved").is_none());
    cut_power(&mut stage);
    folders.into_iter().for_each(|folder| copy(&stage, folder));
    start_with_empty_directory(&mut stage, &[0, 1, 2]);
    stage.settle();
    assert!(paint(&stage, b"undone").is_none());

    cut_power(&mut stage);
    folders.into_iter().for_each(|folder| swap(&stage, folder));
    start_with_empty_directory(&mut stage, &[0, 1, 2]);
    stage.settle();
    let end = paint(&stage, b"the same version").expect("her set can't be mended");
    assert_says(&end.to_string(), "put back");
}

#[test]
fn a_viewer_that_has_been_told_nothing_but_undone_private_properties_is_closed() {
    let mut stage = Stage::new(3);
    let (id, folders) = (ObjectId(9), ["server-0", "server-1", "server-2"]);
    let pose = Traffic::pose(id, Version(1));
    let ada = stage.runtime.block_on(Client::log_in(stage.config(), id, pose, b"")).unwrap();
    let pay = |stage: &Stage, gold: &[u8]| {
        stage.runtime.block_on(stage.connect().update(id, Patch::of_private([(0, gold)]))).unwrap();
        eventually("Ada to be told", || ada.private_properties().get(0) == gold);
    };
    pay(&stage, b"100");
    // Her view must not be opened again after the copy, since that alone would bring a new floor.
    (0..3).for_each(|it| stage.cluster.pause(it));
    folders.into_iter().for_each(|folder| copy(&stage, folder));
    (0..3).for_each(|it| stage.cluster.resume(it));
    pay(&stage, b"900");
    cut_power(&mut stage);
    folders.into_iter().for_each(|folder| swap(&stage, folder));
    start_with_empty_directory(&mut stage, &[0, 1, 2]);
    await_closing(&stage, &ada);
}

/// Ada sees a sign that is created after the site's folders were copied. Those are then put back, and all is left off.
fn viewer_of_what_is_undone(stage: &mut Stage) -> Client {
    let all = Vec::from_iter(0..stage.cluster.len());
    stage.settle();
    cut_power(stage);
    all.iter().for_each(|it| copy(stage, &format!("server-{it}")));
    start(stage, &all);
    stage.settle();
    let pose = Traffic::pose(ObjectId(1), Version(1));
    let ada =
        stage.runtime.block_on(Client::log_in(stage.config(), ObjectId(9), pose, b"")).unwrap();
    create(stage, 1);
    eventually("Ada to see the sign", || ada.with_set(|set| set.get(ObjectId(1)).is_some()));
    cut_power(stage);
    all.iter().for_each(|it| swap(stage, &format!("server-{it}")));
    ada
}

fn all_but_most_of_a_region(stage: &mut Stage) -> Vec<usize> {
    stage.cluster.directory().restart_all().unwrap();
    let map = stage.cluster.map().unwrap();
    let missing = &map.servers_of(RegionId(8))[..2];
    Vec::from_iter((0..6).filter(|&it| !missing.contains(&ServerId(it as _))))
}

fn await_closing(stage: &Stage, viewer: &Client) {
    eventually("the viewer to be closed", || {
        let answer = stage.runtime.block_on(viewer.read(ObjectId(1)));
        answer.is_err_and(|it| it.to_string().contains("put back"))
    });
}

#[test]
fn a_viewer_of_what_is_undone_is_closed_though_a_region_stays_stopped() {
    let mut stage = Stage::new(6);
    let ada = viewer_of_what_is_undone(&mut stage);
    let others = all_but_most_of_a_region(&mut stage);
    start_with_empty_directory(&mut stage, &others);
    await_closing(&stage, &ada);
}

#[test]
fn a_viewer_of_what_is_undone_is_closed_though_recovery_is_forced() {
    let mut stage = Stage::new(3);
    let ada = viewer_of_what_is_undone(&mut stage);
    start_with_empty_directory(&mut stage, &[0]);
    force_recovery(&mut stage);
    await_closing(&stage, &ada);
}

#[test]
fn a_viewer_of_what_is_undone_is_closed_though_a_region_stays_stopped_and_the_directory_is_kept() {
    let mut stage = Stage::new(6);
    let ada = viewer_of_what_is_undone(&mut stage);
    let others = all_but_most_of_a_region(&mut stage);
    cut_power(&mut stage);
    start(&mut stage, &others);
    await_closing(&stage, &ada);
}

#[test]
fn a_viewer_of_what_is_undone_is_closed_though_recovery_is_forced_and_the_directory_is_kept() {
    let mut stage = Stage::new(3);
    let ada = viewer_of_what_is_undone(&mut stage);
    start(&mut stage, &[0]);
    force_recovery(&mut stage);
    await_closing(&stage, &ada);
}
