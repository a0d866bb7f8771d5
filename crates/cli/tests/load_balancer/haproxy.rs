//! The real HAProxy, with the configuration that is shipped.

use std::{
    fs,
    net::SocketAddr,
    path::Path,
    process::{Child, Command},
};

use meridian_launcher::LocalCluster;

const CONFIG: &str = include_str!("../../../../deploy/haproxy.cfg");

/// It is killed when this is dropped.
pub struct Haproxy(Child);

impl Haproxy {
    /// Changes only the addresses, and the limit on connections, which needs too many files.
    pub fn start(folder: &Path, address: SocketAddr, cluster: &LocalCluster) -> Self {
        let server_line = |(server, url): (usize, &String)| {
            let (clients, admin) = (url.trim_start_matches("wss://"), cluster.admin_url(server));
            format!("server s{server} {clients} port {}\n", admin.rsplit_once(':').unwrap().1)
        };
        let adapt = |line: &str| match Vec::from_iter(line.split_whitespace())[..] {
            ["bind", _] => format!("bind {address}\n"),
            ["maxconn", _] => "maxconn 200\n".to_owned(),
            ["server", "s1", ..] => cluster.urls().iter().enumerate().map(server_line).collect(),
            ["server", ..] => String::new(),
            _ => format!("{line}\n"),
        };
        let path = folder.join("haproxy.cfg");
        fs::write(&path, CONFIG.lines().map(adapt).collect::<String>()).unwrap();
        let child = Command::new("haproxy").args(["-db", "-f"]).arg(path).spawn();
        Self(child.expect("this test needs `haproxy` on the path, where scripts/check puts it"))
    }
}

impl Drop for Haproxy {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
