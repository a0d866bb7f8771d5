//! The live inspector: its page, and what one server tells it. `docs/building/inspector.md` is the guide.
//!
//! A server speaks only of itself. The page asks every server and puts the answers together, so it
//! goes on when the one that it came from dies, and no server does anything while nobody looks.

mod dots;
mod object;
mod page;
mod pulse;
mod routes;

use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex, OnceLock},
};

use meridian_directory::{Health, Listing};
use meridian_server::Probe;
use meridian_world::{ServerId, World};
use tokio::sync::{Semaphore, watch};

/// Questions beyond this many at once are refused, so that they can't crowd a server's own threads.
const MAX_QUESTIONS: usize = 8;

/// One server's side of the inspector.
#[derive(Clone)]
pub struct Inspector(Arc<Shared>);

struct Shared {
    clients_need_tokens: bool,
    subject: OnceLock<Subject>,
    latest: watch::Sender<(BTreeMap<ServerId, Listing>, Health)>,
    questions: Arc<Semaphore>,
    /// Held through each reading of the mirror, so that more operators cost the front no more.
    turn: Mutex<()>,
}

/// The server that is inspected.
struct Subject {
    id: ServerId,
    world: World,
    probe: Probe,
}

impl Inspector {
    /// An inspector with no server to show yet.
    pub fn new(clients_need_tokens: bool) -> Self {
        Self(Arc::new(Shared {
            clients_need_tokens,
            subject: OnceLock::new(),
            latest: watch::Sender::default(),
            questions: Arc::new(Semaphore::new(MAX_QUESTIONS)),
            turn: Mutex::default(),
        }))
    }

    /// The server has joined a world, and has started.
    pub fn attach(&self, id: ServerId, world: World, probe: Probe) {
        self.0.subject.get_or_init(|| Subject { id, world, probe });
    }

    /// Sets what it says from now on of the cluster's servers, and of this one's health.
    pub fn publish(&self, servers: BTreeMap<ServerId, Listing>, health: Health) {
        self.0.latest.send_replace((servers, health));
    }
}
