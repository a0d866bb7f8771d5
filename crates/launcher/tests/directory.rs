//! The same stories on the embedded directory and on a real etcd of three members.

use std::{
    fs,
    io::{Read, Write},
    net::TcpStream,
    process::Command,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use meridian_directory::{Directory, Error, Health, IfMissing, Membership, Profile};
use meridian_launcher::{DirectoryPlan, LocalDirectory};
use meridian_placement::Map;
use meridian_world::{ServerId, World};
use tempfile::TempDir;

const PATIENCE: Duration = Duration::from_secs(60);

struct Stage {
    directory: LocalDirectory,
    folder: TempDir,
}

/// Runs a story on each directory, with three servers that have just founded a world.
fn on_both(story: fn(&mut Stage, Vec<Membership>)) {
    for plan in [DirectoryPlan::Embedded { port: None }, DirectoryPlan::Etcd { members: 3 }] {
        let folder = TempDir::new().unwrap();
        let directory = LocalDirectory::start(folder.path(), plan, None).unwrap();
        let mut stage = Stage { directory, folder };
        let servers = ["a", "b", "c"].map(|name| stage.join(name, name).unwrap());
        stage.directory.client().create(&town(), 3, PATIENCE).unwrap();
        servers.iter().for_each(|server| drop(first_map(server)));
        story(&mut stage, servers.into());
    }
}

impl Stage {
    fn join(&self, name: &str, data: &str) -> Result<Membership, Error> {
        self.join_at(self.directory.client(), name, data)
    }

    fn join_at(&self, directory: Directory, name: &str, data: &str) -> Result<Membership, Error> {
        let data = self.folder.path().join(data);
        fs::create_dir_all(&data).unwrap();
        let [name, peer_address, client_url, admin_url, domain] = [name; 5].map(str::to_owned);
        let profile = Profile { name, peer_address, client_url, admin_url, domain, kernel: None };
        Membership::join(directory, &data, profile, rand::random())
    }

    /// Waits until every member follows a leader. `None` for the embedded directory.
    fn etcd_leader(&self) -> Option<usize> {
        let address = self.directory.address();
        let members = address.strip_prefix("etcd://")?.split(',');
        let shows = |member: &str, metric: &str| {
            let (Ok(mut tcp), mut metrics) = (TcpStream::connect(member), String::new()) else {
                return false;
            };
            _ = tcp.write_all(b"GET /metrics HTTP/1.0\r\n\r\n");
            _ = tcp.read_to_string(&mut metrics);
            metrics.contains(metric)
        };
        eventually(|| members.clone().all(|it| shows(it, "etcd_server_has_leader 1")));
        let mut members = members.enumerate().cycle();
        members.find_map(|(index, it)| shows(it, "etcd_server_is_leader 1").then_some(index))
    }

    fn start_empty_directory(&mut self) {
        self.directory.kill_all();
        fs::remove_dir_all(self.folder.path().join("directory")).unwrap();
        self.directory.restart_all().unwrap();
        self.directory.wait_until_ready().unwrap();
    }
}

fn town() -> World {
    World::from_toml("name = 'town'\nregions = [2, 2]\nregion_side_m = 256\nthreshold = 0.02")
        .unwrap()
}

fn first_map(server: &Membership) -> (ServerId, Arc<Map>) {
    server.next_map(PATIENCE).unwrap().expect("no map came")
}

fn eventually(is_so: impl Fn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_so() {
        assert!(Instant::now() < deadline);
        thread::sleep(Duration::from_millis(50));
    }
}

#[test]
fn a_world_is_created_once() {
    on_both(|stage, _servers| {
        let second = stage.directory.client().create(&town(), 1, PATIENCE);
        assert!(matches!(second, Err(Error::WorldExists(_))));
    });
}

#[test]
fn a_server_with_an_empty_disk_gets_its_id_back_but_founds_nothing() {
    on_both(|stage, mut servers| {
        let founders = stage.directory.client().ledger().unwrap().map().founders;
        servers.remove(1);
        let (id, map) = first_map(&stage.join("b", "empty").unwrap());
        assert_eq!((id, &map.founders), (ServerId(1), &founders));
    });
}

#[test]
fn a_server_whose_copy_of_the_ledger_was_emptied_gets_its_id_back() {
    on_both(|stage, mut servers| {
        servers.remove(1);
        fs::write(stage.folder.path().join("b/membership.json"), "").unwrap();
        assert_eq!(first_map(&stage.join("b", "b").unwrap()).0, ServerId(1));
    });
}

#[test]
fn a_newcomer_gets_a_share_with_the_coordinator_and_a_member_gone() {
    on_both(|stage, mut servers| {
        let client = stage.directory.client();
        eventually(|| client.coordinator().unwrap().is_some());
        let coordinator = client.ledger().unwrap().find(&client.coordinator().unwrap().unwrap());
        servers.remove(coordinator.unwrap().0 as usize);
        if stage.directory.members() > 1 {
            stage.directory.kill(0);
        }
        let newcomer = stage.join("d", "d").unwrap();
        eventually(|| {
            newcomer.set_health(Health { is_ready: true, ..Health::default() });
            let news = servers[0].next_map(Duration::ZERO).unwrap();
            news.is_some_and(|(_, map)| map.placement.iter().any(|on| on[0] == ServerId(3)))
        });
    });
}

#[test]
fn a_server_restarts_with_the_directory_down() {
    on_both(|stage, mut servers| {
        stage.directory.kill_all();
        servers.remove(2);
        let (id, map) = first_map(&stage.join("c", "c").unwrap());
        assert_eq!((id, &map.world), (ServerId(2), &town()));
    });
}

#[test]
fn a_directory_that_lost_its_data_is_restored_from_its_servers() {
    on_both(|stage, _servers| {
        let client = stage.directory.client();
        let before = client.ledger().unwrap();
        stage.start_empty_directory();
        eventually(|| matches!(client.create(&town(), 1, PATIENCE), Err(Error::LedgerLost { .. })));
        eventually(|| client.restore(IfMissing::Refuse).is_ok());
        assert_eq!(client.ledger().unwrap().listings, before.listings);
    });
}

#[test]
fn a_folder_from_another_server_world_or_format_is_refused() {
    on_both(|stage, servers| {
        drop(servers);
        assert!(matches!(stage.join("b", "a"), Err(Error::OtherServer { .. })));

        let own = format!(r#""format":{}"#, meridian_directory::FORMAT);
        for copy in ["b/membership.json", "b/membership.json.spare"] {
            let cache = stage.folder.path().join(copy);
            let text = fs::read_to_string(&cache).unwrap();
            fs::write(&cache, text.replacen(&own, r#""format":99"#, 1)).unwrap();
        }
        assert!(matches!(stage.join("b", "b"), Err(Error::UnknownFormat { found: 99, .. })));

        stage.start_empty_directory();
        let _founder = stage.join("z", "z").unwrap();
        stage.directory.client().create(&town(), 1, PATIENCE).unwrap();
        assert!(matches!(stage.join("a", "a"), Err(Error::OtherWorld { .. })));
    });
}

#[test]
fn of_two_processes_with_one_name_the_younger_gives_way() {
    on_both(|stage, servers| {
        thread::sleep(Duration::from_secs(2));
        let twin = stage.join("a", "twin").unwrap();
        eventually(|| matches!(twin.next_map(Duration::ZERO), Err(Error::NameTaken { .. })));
        assert!(servers[0].next_map(Duration::ZERO).is_ok());
    });
}

#[test]
fn every_stop_can_leave_a_note_whatever_notes_were_taken_before() {
    on_both(|stage, servers| {
        let longer_name = stage.join("a0", "a0").unwrap();
        first_map(&longer_name);
        for (note, server) in [&longer_name, &servers[0], &servers[0]].into_iter().enumerate() {
            eventually(|| {
                server.leave_note(|| note);
                server.note_taker()() == Some(note)
            });
            assert_eq!(server.note_taker::<usize>()(), None);
        }
    });
}

#[test]
fn a_directory_that_is_put_back_gives_out_no_note_again() {
    on_both(|stage, servers| {
        let [folder, copy] = ["directory", "copy"].map(|it| stage.folder.path().join(it));
        servers[0].leave_note(|| 7);
        stage.directory.kill_all();
        assert!(Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
        let mut start_and_take = || {
            stage.directory.restart_all().unwrap();
            stage.directory.wait_until_ready().unwrap();
            eventually(|| servers[0].is_directory_reachable());
            let note = servers[0].note_taker::<u32>()();
            stage.directory.kill_all();
            note
        };
        start_and_take();
        fs::remove_dir_all(&folder).unwrap();
        fs::rename(copy, folder).unwrap();
        assert_eq!(start_and_take(), None);
    });
}

#[test]
fn a_note_outlasts_the_death_of_etcds_leader_just_before_or_after_it_is_left() {
    on_both(|stage, servers| {
        for dies_first in [false, true] {
            let Some(leader) = stage.etcd_leader() else { return };
            eventually(|| servers[0].is_directory_reachable());
            dies_first.then(|| stage.directory.kill(leader));
            servers[0].leave_note(|| 7);
            stage.directory.kill(leader);
            assert_eq!([(); 2].map(|()| servers[0].note_taker::<u32>()()), [Some(7), None]);
            stage.directory.restart(leader).unwrap();
        }
    });
}

#[test]
#[should_panic(expected = "known issue H49")]
fn a_note_outlasts_the_restart_of_one_member_of_etcd_and_the_death_of_the_leader() {
    on_both(|stage, servers| {
        let Some(leader) = stage.etcd_leader() else { return };
        eventually(|| servers[0].is_directory_reachable());
        servers[0].leave_note(|| 7);
        let rebooted = (leader + 1) % 3;
        stage.directory.kill(rebooted);
        stage.directory.kill(leader);
        stage.directory.restart(rebooted).unwrap();
        eventually(|| stage.directory.client().status().is_ok());
        eventually(|| servers[0].is_directory_reachable());
        assert_eq!(servers[0].note_taker::<u32>()(), Some(7), "known issue H49");
    });
}

#[test]
fn a_world_is_founded_only_on_servers_that_still_run() {
    on_both(|stage, servers| {
        drop(servers);
        stage.start_empty_directory();
        let client = stage.directory.client();
        let creation = thread::spawn(move || client.create(&town(), 2, PATIENCE));
        let false_start = stage.join("x", "x").unwrap();
        for _ in 0..3 {
            stage.directory.client().live_reports(PATIENCE, |live| live.contains_key("x")).unwrap();
        }
        drop(false_start);
        let _founders = ["y", "z"].map(|name| stage.join(name, name).unwrap());
        assert_eq!(creation.join().unwrap().unwrap().id_of("x"), None);
    });
}

#[test]
fn a_directory_that_cannot_save_says_so_until_it_can() {
    let folder = TempDir::new().unwrap();
    let plan = DirectoryPlan::Embedded { port: None };
    let directory = LocalDirectory::start(folder.path(), plan, None).unwrap();
    let [disk, away] = ["directory", "away"].map(|it| folder.path().join(it));
    let (client, stage) = (directory.client(), Stage { directory, folder });
    let founder = stage.join("a", "a").unwrap();
    client.create(&town(), 1, PATIENCE).unwrap();
    fs::rename(&disk, &away).unwrap();
    let newcomer = stage.join("b", "b").unwrap();
    eventually(|| !founder.is_directory_reachable());
    eventually(|| client.status().unwrap().problems[0].contains("can't save"));
    fs::rename(&away, &disk).unwrap();
    assert_eq!(first_map(&newcomer).0, ServerId(1));
    eventually(|| founder.is_directory_reachable());
}

#[test]
fn a_note_outlasts_a_change_of_the_member_that_etcds_one_address_leads_to() {
    on_both(|stage, mut servers| {
        let address = stage.directory.address();
        let Some(members) = address.strip_prefix("etcd://") else { return };
        let [first, second] = [0, 1].map(|nth| {
            let one = format!("etcd://{}", members.split(',').nth(nth).unwrap());
            Directory::at(&one, None, None).unwrap()
        });
        drop(servers.remove(0));
        let leaver = stage.join_at(first, "a", "a").unwrap();
        first_map(&leaver);
        eventually(|| leaver.is_directory_reachable());
        leaver.leave_note(|| 7);
        drop(leaver);
        let taker = stage.join_at(second, "a", "a").unwrap();
        eventually(|| taker.is_directory_reachable());
        assert_eq!([(); 2].map(|()| taker.note_taker::<u32>()()), [Some(7), None]);
    });
}
