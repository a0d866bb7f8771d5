//! Where a peer listens, found without ever waiting for a name server.
//!
//! A name may have several addresses, and the peer listens at only one. So they are tried in turn, and a refusal at
//! another than the one where the peer last answered says nothing of the peer.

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
    /// Where the peer last answered, and whether the next dial is to go there.
    proven: Option<SocketAddr>,
    tries_proven: bool,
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
        if let Some(proven) = self.proven.filter(|_| std::mem::take(&mut self.tries_proven)) {
            return Some(proven);
        }
        self.turn += 1;
        self.known.get(self.turn.checked_rem(self.known.len())?).copied()
    }

    /// The peer has answered a dial to `address`.
    pub fn note_answer(&mut self, address: SocketAddr) {
        (self.proven, self.tries_proven) = (Some(address), true);
    }

    /// Has the next dial go to where the peer last answered.
    pub fn rewind(&mut self) {
        self.tries_proven = true;
    }

    /// Whether the peer would answer at `address` if it were running.
    pub fn is_the_peers(&self, address: SocketAddr) -> bool {
        self.proven.map_or(self.known.len() <= 1, |it| it == address)
    }

    #[cfg(test)]
    pub fn pretend(&mut self, known: &[SocketAddr]) {
        // No port, so no name server is asked.
        *self = Self { name: "pretended".into(), known: known.into(), ..Self::default() };
    }
}
