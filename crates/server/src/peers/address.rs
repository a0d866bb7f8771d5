//! Where a peer listens, found without ever waiting for a name server.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    thread::{self, JoinHandle},
};

#[derive(Default)]
pub struct Address {
    name: String,
    /// The last good answer, which serves while the name server is down.
    known: Vec<SocketAddr>,
    lookup: Option<JoinHandle<Vec<SocketAddr>>>,
    turn: usize,
}

impl Address {
    /// Follows `host:port` from now on, and says whether that is a change.
    pub fn set(&mut self, name: &str) -> bool {
        let is_new = self.name != name;
        if is_new {
            *self = Self { name: name.to_owned(), ..Self::default() };
        }
        is_new
    }

    /// The address to try next, if any is known yet. Each call has the name looked up afresh.
    pub fn next(&mut self) -> Option<SocketAddr> {
        if let Ok(literal) = self.name.parse() {
            return Some(literal);
        }
        if let Some(lookup) = self.lookup.take_if(|lookup| lookup.is_finished())
            && let Ok(found) = lookup.join()
            && !found.is_empty()
        {
            self.known = found;
        }
        if self.lookup.is_none() && !self.name.is_empty() {
            let name = self.name.clone();
            let look_up = move || name.to_socket_addrs().into_iter().flatten().collect();
            self.lookup = thread::Builder::new().name("lookup".into()).spawn(look_up).ok();
        }
        self.turn += 1;
        self.known.get(self.turn.checked_rem(self.known.len())?).copied()
    }
}
