//! A cluster with a market in it.

use std::time::Duration;

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use meridian_backup::{Backup, Export};
use meridian_client::{Client, Config, Error, ObjectId, Place, Pose, World};
use meridian_launcher::{ClusterPlan, LocalCluster};
use meridian_market::{Holdings, Market};
use meridian_world::Verdict;
use rand::RngExt;
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::workers::outcome_of;

const WORLD: &str = "name = 'square'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
/// So many of the players are logged in, most of the time.
const WALKERS: usize = 20;

pub struct Square {
    pub runtime: Runtime,
    pub cluster: LocalCluster,
    _folder: TempDir,
}

impl Square {
    pub fn start(servers: usize) -> Self {
        let (folder, world) = (TempDir::new().unwrap(), World::from_toml(WORLD).unwrap());
        let plan = ClusterPlan::new(env!("CARGO_BIN_EXE_meridian"), folder.path(), world, servers);
        Self {
            runtime: Runtime::new().unwrap(),
            cluster: LocalCluster::start(plan).unwrap(),
            _folder: folder,
        }
    }

    pub fn config(&self) -> Config {
        Config { patience: Duration::from_secs(180), ..Config::new(self.cluster.urls()) }
    }

    pub fn connect(&self) -> Client {
        self.runtime.block_on(Client::connect(self.config())).unwrap()
    }

    pub fn server_at(&self, url: &Option<String>) -> Option<usize> {
        self.cluster.urls().iter().position(|it| Some(it) == url.as_ref())
    }

    pub fn open(&self, market: &Market) {
        let client = self.connect();
        let writes = market.opening(anywhere).into_iter().map(|it| client.write(it));
        self.runtime.block_on(try_join_all(writes)).unwrap();
    }

    /// Gives it the outcomes of so many earlier deals.
    pub fn keep_outcomes(&self, count: u32) {
        let client = self.connect();
        let verdict = |nth| Verdict {
            deal: format!("{nth:036}")[..].into(),
            outcome: Ok(0),
            owed: Vec::new(),
        };
        let answers = stream::iter(0..count).map(|nth| client.restore_verdict(verdict(nth)));
        self.runtime.block_on(answers.buffered(4096).try_collect::<()>()).unwrap();
    }

    /// They jump from region to region, and now and then log out and in.
    pub fn let_players_walk(&self, market: &Market) {
        for id in market.players().take(WALKERS) {
            let token = format!(r#"{{"sub":"{id}","role":"player","avatar":{id}}}"#);
            let config = Config { token, ..self.config() };
            self.runtime.spawn(async move {
                loop {
                    _ = visit(config.clone(), id).await;
                    tokio::time::sleep(Duration::from_millis(500)).await;
                }
            });
        }
    }

    /// The file, and what is in it.
    pub fn export(&self) -> (Vec<u8>, Holdings) {
        let (client, mut file) = (self.connect(), Vec::new());
        let export = self.runtime.block_on(Export::take(&client, drop)).unwrap();
        export.write(&client.world(), &mut file).unwrap();
        let Backup { items, rules, .. } = Backup::read(&file[..], &client.world().land).unwrap();
        (file, Holdings::of(items.values().map(|it| &it.object), rules.iter()))
    }

    pub fn import(&self, file: &[u8]) {
        let client = self.connect();
        let export = Export::read(file, &client.world().land).unwrap();
        self.runtime.block_on(meridian_backup::import(&client, &export, drop)).unwrap();
    }

    /// Asks for the outcome of every deal, and so makes those that no server has heard of.
    pub fn send_all_again(&self, market: &mut Market) {
        let client = self.connect();
        let deals =
            stream::iter(0..market.drawn()).map(|it| outcome_of(&client, market.deal(it).clone()));
        let outcomes: Vec<_> = self.runtime.block_on(deals.buffered(512).collect());
        for (trade, outcome) in outcomes.into_iter().enumerate() {
            market.note(trade, outcome);
        }
    }
}

async fn visit(config: Config, id: ObjectId) -> Result<(), Error> {
    let player = Client::log_in(config, id, anywhere(), b"").await?;
    for _ in 0..20 {
        player.move_to(id, anywhere().place).await?;
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
    player.log_out().await
}

fn anywhere() -> Pose {
    let [x, y] = [(); 2].map(|()| rand::rng().random_range(0..1_024_000));
    Pose { place: Place::new(x, y, 0), size_mm: 500, ..Pose::default() }
}
