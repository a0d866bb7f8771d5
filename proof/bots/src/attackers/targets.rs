//! What attackers know of the cluster: more than a real one would.

use std::{
    net::{SocketAddr, TcpStream},
    time::{Duration, SystemTime},
};

use anyhow::Result;
use meridian_access::{Claims, Grant, TokenKey};
use meridian_launcher::LocalCluster;
use meridian_socket::ClientTls;
use meridian_world::{Land, Place};
use mio::{Registry, Token};

use super::wire::{Connection, Introduction};

/// A port that accepts nothing must not stop the attacker's thread.
const ADMIN_PATIENCE: Duration = Duration::from_millis(2);

pub struct Targets {
    servers: Vec<Target>,
    land: Land,
    tls: ClientTls,
    key: TokenKey,
    world: String,
}

struct Target {
    url: String,
    admin: SocketAddr,
    /// The middle of a region whose viewers it serves, if it has any.
    place: Place,
}

impl Targets {
    pub fn new(cluster: &LocalCluster) -> Result<Self> {
        let map = cluster.map()?;
        let land = map.world.land;
        let mut servers = Vec::new();
        for (server, url) in cluster.urls().into_iter().enumerate() {
            let is_served = |&region: &_| {
                map.servers_of(region).first().is_some_and(|id| map.members[id].client_url == url)
            };
            let area = land.area_of(land.regions().find(is_served).unwrap_or_default());
            let [x, y] = [0, 1].map(|axis| area.min[axis].midpoint(area.max[axis]));
            let admin = cluster.admin_url(server).trim_start_matches("http://").parse()?;
            servers.push(Target { url, admin, place: Place::new(x, y, 1000) });
        }
        let tls = ClientTls::from_pem(&std::fs::read(&cluster.keys().authority)?)?;
        let key = TokenKey::secret(&std::fs::read(&cluster.keys().token_key)?)?;
        Ok(Self { servers, land, tls, key, world: map.world.name })
    }

    pub fn len(&self) -> usize {
        self.servers.len()
    }

    pub fn place_served_by(&self, server: usize) -> Place {
        self.servers[server].place
    }

    /// Half a metre from the first region's eastern border: on its own `side` with 0, and beyond
    /// with 1 if the land goes on.
    pub fn border(&self, side: usize) -> Place {
        let x = self.land.region_side_mm - 500 + 1000 * side as u32;
        Place::new(x.min(self.land.area().max[0]), self.land.region_side_mm / 2, 1000)
    }

    /// A token that expires at this Unix time.
    pub fn token(&self, grant: Grant, expires_s: u64) -> Result<String> {
        Ok(self.key.mint(&self.world, &Claims { grant, expires_s, starts_s: 0 })?)
    }

    /// One that outlasts any round of a cheat.
    pub fn lasting_token(&self, grant: Grant) -> Result<String> {
        self.token(grant, SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + 3600)
    }

    pub fn random_place(&self) -> Place {
        let [x, y] = self.land.area().max.map(|max| rand::random_range(0..max));
        Place::new(x, y, 1000)
    }

    pub fn dial(
        &self,
        server: usize,
        key: (&Registry, Token),
        introduction: Introduction,
    ) -> Option<Connection> {
        Connection::open((&self.servers[server].url, Some(&self.tls)), key, introduction).ok()
    }

    pub fn dial_admin_port(&self, server: usize) -> Option<TcpStream> {
        TcpStream::connect_timeout(&self.servers[server].admin, ADMIN_PATIENCE).ok()
    }
}
