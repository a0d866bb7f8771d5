//! A whole cluster behind one address, with tokens and TLS.

mod haproxy;
mod player;

use std::{
    fs, thread,
    time::{Duration, Instant},
};

use meridian_access::{Claims, Grant, Role, TokenKey};
use meridian_client::{Client, Config};
use meridian_launcher::{ClusterPlan, LocalCluster, Port};
use meridian_socket::Inbox;
use meridian_world::{Moment, ObjectId, Place, Pose, World};
use tempfile::TempDir;

use crate::{
    haproxy::Haproxy,
    player::{Player, SPOTS, TOWER, post},
};

const TOWN: &str = "name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
/// Only a hang takes this long.
const PATIENCE: Duration = Duration::from_secs(120);
const TURN: Duration = Duration::from_millis(10);
/// Each player teleports once in so many turns. That is long enough for a server to send a transfer.
const TURNS_A_TELEPORT: usize = 80;
const PLAYERS: usize = 20;

struct Scene {
    players: Vec<Player>,
    began: Instant,
    turns: usize,
    cluster: LocalCluster,
    _haproxy: Haproxy,
    _port: Port,
    _folder: TempDir,
}

impl Scene {
    fn start(servers: usize) -> Self {
        let (folder, port) = (TempDir::new().unwrap(), Port::reserve().unwrap());
        // Servers call themselves 127.0.0.1, so their certificates need this other name too.
        let url = format!("wss://localhost:{}", port.address().port());
        let world = World::from_toml(TOWN).unwrap();
        let mut plan =
            ClusterPlan::new(env!("CARGO_BIN_EXE_meridian"), folder.path(), world, servers);
        plan.is_secure = true;
        plan.servers.iter_mut().for_each(|it| it.args.push(format!("--client-url={url}")));
        let cluster = LocalCluster::start(plan).unwrap();
        let haproxy = Haproxy::start(folder.path(), port.address(), &cluster);

        let key = TokenKey::secret(&fs::read(&cluster.keys().token_key).unwrap()).unwrap();
        let grant = Grant::new("game", Role::Service);
        let token =
            key.mint("town", &Claims { grant, expires_s: Claims::LATEST_S, starts_s: 0 }).unwrap();
        let trusted_pem = fs::read_to_string(&cluster.keys().authority).ok();
        let config = Config { token, trusted_pem, ..Config::new([url]) };
        tokio::runtime::Runtime::new().unwrap().block_on(build_town(config.clone()));
        let log_in = |number| Player::new(ObjectId(100 + number as u64), config.clone(), Moment(0));
        let (players, began) = ((0..PLAYERS).map(log_in).collect(), Instant::now());
        Self { players, began, turns: 0, cluster, _haproxy: haproxy, _port: port, _folder: folder }
    }

    /// Lets the players read, and perhaps teleport, until `is_done`.
    #[track_caller]
    fn play(&mut self, teleports: bool, mut is_done: impl FnMut(&Self) -> bool) {
        let (deadline, mut inbox) = (Instant::now() + PATIENCE, Inbox::default());
        while !is_done(self) {
            assert!(Instant::now() < deadline, "it never happened");
            self.turns += 1;
            for (number, player) in self.players.iter_mut().enumerate() {
                if teleports && self.turns % TURNS_A_TELEPORT == number * TURNS_A_TELEPORT / PLAYERS
                {
                    player.teleport();
                }
                player.turn(Moment(0) + self.began.elapsed(), &mut inbox);
            }
            thread::sleep(TURN);
        }
    }

    fn teleport_twice(&mut self) {
        let end = self.turns + 2 * TURNS_A_TELEPORT;
        self.play(true, |scene| scene.turns >= end);
    }

    #[track_caller]
    fn settle(&mut self) {
        self.play(false, |scene| scene.players.iter().all(Player::is_exact));
    }

    fn sum(&self, count: fn(&Player) -> usize) -> usize {
        self.players.iter().map(count).sum()
    }

    /// The server with the most connections, by the servers' own reports.
    fn busiest(&self) -> usize {
        let servers = self.cluster.status().unwrap().servers.into_iter();
        let clients = servers.map(|server| server.health.map_or(0, |it| it.clients));
        clients.enumerate().max_by_key(|(_, clients)| *clients).unwrap().0
    }
}

async fn build_town(config: Config) {
    let client = Client::connect(config).await.unwrap();
    let pose = |place, size_mm| Pose { place, size_mm, ..Pose::default() };
    client.create(TOWER, pose(Place::new(500_000, 500_000, 0), 100_000), b"").await.unwrap();
    for (spot, place) in SPOTS.into_iter().enumerate() {
        client.create(post(spot), pose(place, 1800), b"").await.unwrap();
    }
}

#[test]
fn viewers_who_know_one_address_teleport_through_a_kill_a_pause_and_a_drain() {
    let mut scene = Scene::start(5);
    scene.teleport_twice();
    scene.settle();

    let killed = scene.busiest();
    scene.cluster.kill(killed);
    scene.teleport_twice();
    scene.settle();
    assert!(scene.sum(|it| it.losses) > 0, "no player was on the server that was killed");
    scene.cluster.restart(killed).unwrap();
    scene.play(true, |scene| scene.cluster.is_ready());

    let (paused, losses) = (scene.busiest(), scene.sum(|it| it.losses));
    scene.cluster.pause(paused);
    scene.teleport_twice();
    scene.settle();
    assert!(scene.sum(|it| it.losses) > losses, "no player was on the server that was paused");
    scene.cluster.resume(paused);
    scene.teleport_twice();
    scene.play(true, |scene| scene.cluster.is_ready());

    let (drained, welcomes) = (scene.busiest(), scene.sum(|it| it.welcomes));
    scene.cluster.drain(&[drained]).unwrap();
    scene.play(true, |scene| scene.cluster.is_drained(&[drained]));
    scene.settle();
    assert!(scene.sum(|it| it.welcomes) > welcomes, "no player left the server that was drained");
    scene.cluster.kill(drained);
    scene.teleport_twice();
    scene.settle();
}
