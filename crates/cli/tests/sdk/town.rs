//! A small world on a real cluster, and ways to wait for things in it.

use std::time::Duration;

use meridian_client::{
    Client, CloseReason, Config, Error, Listener, News, ObjectId, Place, Pose, World,
};
use meridian_launcher::{ClusterPlan, LocalCluster};
use tempfile::TempDir;

/// For the tests that wait for an avatar to expire, and those in which a fault must not use the grace up.
pub const GRACE: Duration = Duration::from_secs(4);
/// The middles of the first and the last region. No person sees from one to the other.
pub const HERE: Place = Place::new(128_000, 128_000, 0);
pub const FAR: Place = Place::new(896_000, 896_000, 0);

pub struct Town {
    pub cluster: LocalCluster,
    _folder: TempDir,
}

impl Town {
    pub fn start(servers: usize) -> Self {
        Self::with_grace(servers, Duration::from_millis(World::DEFAULT_AVATAR_GRACE_MS.into()))
    }

    pub fn with_grace(servers: usize, grace: Duration) -> Self {
        let config = "name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
        let world = World::from_toml(config).unwrap();
        let world = World { avatar_grace_ms: grace.as_millis() as u32, ..world };
        let folder = TempDir::new().unwrap();
        let plan = ClusterPlan::new(env!("CARGO_BIN_EXE_meridian"), folder.path(), world, servers);
        Self { cluster: LocalCluster::start(plan).unwrap(), _folder: folder }
    }

    pub fn config(&self) -> Config {
        Config::new(self.cluster.urls())
    }

    pub async fn connect(&self) -> Client {
        soon(Client::connect(self.config())).await.unwrap()
    }

    /// A viewer that has been sent its own avatar.
    pub async fn log_in(&self, avatar: ObjectId, place: Place) -> (Client, Listener) {
        self.log_in_with(self.config(), avatar, place).await
    }

    pub async fn log_in_with(
        &self,
        config: Config,
        avatar: ObjectId,
        place: Place,
    ) -> (Client, Listener) {
        let client = soon(Client::log_in(config, avatar, person(place), b"")).await.unwrap();
        let mut listener = client.listen();
        until_enter(&mut listener, avatar).await;
        (client, listener)
    }

    /// The address of the server that owns `place`, and computes the views from there.
    pub fn owner_of(&self, place: Place) -> String {
        let map = self.cluster.map().unwrap();
        let owner = map.placement[map.world.land.region_at(place).index()][0];
        map.members[&owner].client_url.clone()
    }

    /// The number of the server that `client` is on.
    pub fn server_of(&self, client: &Client) -> usize {
        self.cluster.urls().into_iter().position(|url| Some(url) == client.server()).unwrap()
    }
}

/// Something that is seen from 90 m.
pub fn person(place: Place) -> Pose {
    Pose { place, size_mm: 1800, ..Pose::default() }
}

/// Turns a hang into a failure. It is no goal: the benchmarks hold the times.
pub async fn soon<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(60), future).await.expect("it never happened")
}

/// All news up to and including the first that `is_awaited`.
pub async fn until(listener: &mut Listener, is_awaited: impl Fn(&News) -> bool) -> Vec<News> {
    let mut heard = Vec::new();
    let listen = async {
        while !heard.last().is_some_and(&is_awaited) {
            heard.push(listener.next().await.unwrap());
        }
    };
    soon(listen).await;
    heard
}

pub async fn until_enter(listener: &mut Listener, id: ObjectId) -> Vec<News> {
    until(listener, |news| matches!(news, News::Enter(object) if object.id == id)).await
}

pub async fn until_leave(listener: &mut Listener, id: ObjectId) -> Vec<News> {
    until(listener, |news| *news == News::Leave(id)).await
}

/// Waits until the object is shown at this version, and returns all news until then.
pub async fn until_version(listener: &mut Listener, id: ObjectId, version: u64) -> Vec<News> {
    until(listener, |news| match news {
        News::Enter(object) | News::Update(object) => {
            (object.id, object.version.0) == (id, version)
        }
        _ => false,
    })
    .await
}

/// Why a server ended the session.
pub async fn close_reason(listener: &mut Listener) -> CloseReason {
    loop {
        match soon(listener.next()).await {
            Ok(_) => {}
            Err(Error::Closed { reason, .. }) => return reason,
            Err(error) => panic!("{error}"),
        }
    }
}

/// The news that changes which objects are in the set.
pub fn comings_and_goings(heard: &[News]) -> Vec<&News> {
    heard.iter().filter(|news| matches!(news, News::Enter(_) | News::Leave(_))).collect()
}
