//! What a client is told before it starts.

use std::time::Duration;

use meridian_world::{ObjectId, Place};

/// Where to connect, and as whom.
#[derive(Clone, Debug)]
pub struct Config {
    /// Addresses such as `ws://127.0.0.1:7400`, the first few of which are dialled at once. One
    /// is enough: it names others.
    pub servers: Vec<String>,
    /// The login token, where the cluster asks for one.
    pub token: String,
    /// For `wss://`: the certificates to trust, as PEM, in place of the system's.
    pub trusted_pem: Option<String>,
    /// The avatar to view from, and where it is about to log in. `None` only writes and reads.
    pub avatar: Option<(ObjectId, Place)>,
    /// The most that this viewer wants to be sent. 0 means the server's default.
    pub budget_bytes_per_s: u32,
    /// Whether to have all of that spent in a crowd, on fresher distant objects.
    pub spends_budget: bool,
    /// Whether to have all but the 50 nearest and the featured objects updated only twice a second.
    /// That halves a city's bytes, but lets them be 750 ms old (journal/less-detail.md).
    pub less_detail: bool,
    /// At least so many frames a second, up to 50, while anything in sight changes. 0 means the usual 10.
    /// More show fast movers sooner, but cost bytes and the cluster's seats (journal/faster-tick.md).
    pub frames_per_s: u32,
    /// Whether to move the connection to the server that computes the view, when asked. That saves
    /// the cluster some work, and makes no difference to the client.
    pub follows_view: bool,
    /// How long to look for a server before ending with [`Error::Unreachable`](crate::Error).
    pub patience: Duration,
    /// The most changes, reads and scans that may be waiting for their answers.
    pub max_unanswered: usize,
}

impl Config {
    /// A client of these servers that has no token and no avatar.
    pub fn new(servers: impl IntoIterator<Item = impl Into<String>>) -> Self {
        Self {
            servers: servers.into_iter().map(Into::into).collect(),
            token: String::new(),
            trusted_pem: None,
            avatar: None,
            budget_bytes_per_s: 0,
            spends_budget: false,
            less_detail: false,
            frames_per_s: 0,
            follows_view: true,
            patience: Duration::from_secs(30),
            max_unanswered: 1 << 20,
        }
    }
}
