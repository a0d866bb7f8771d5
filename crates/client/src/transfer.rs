//! A second connection that is about to carry on the frames of the first, with no gap.

use meridian_world::Moment;

use crate::{ConnectionId, dialer::ATTEMPT_TIMEOUT};

/// A Redirect with a `transfer`, from when it is followed until the old connection says `moved`.
#[derive(Debug)]
pub(crate) struct Transfer {
    key: Vec<u8>,
    deadline: Moment,
    /// The new connection and its address, once it has been greeted.
    connection: Option<(ConnectionId, String)>,
    /// Its messages, which come after all of the old connection's.
    kept: Vec<Vec<u8>>,
    /// Whether the token has been replaced since its Hello.
    is_renewed: bool,
}

impl Transfer {
    pub fn new(now: Moment, key: Vec<u8>) -> Self {
        Self {
            key,
            deadline: now + ATTEMPT_TIMEOUT,
            connection: None,
            kept: Vec::new(),
            is_renewed: false,
        }
    }

    pub fn key(&self) -> &[u8] {
        &self.key
    }

    /// When to give it up.
    pub fn deadline(&self) -> Moment {
        self.deadline
    }

    pub fn connect(&mut self, id: ConnectionId, url: String) {
        self.connection = Some((id, url));
    }

    pub fn connection(&self) -> Option<ConnectionId> {
        self.connection.as_ref().map(|(id, _)| *id)
    }

    pub fn note_renewal(&mut self) {
        self.is_renewed = self.connection.is_some();
    }

    pub fn is_renewed(&self) -> bool {
        self.is_renewed
    }

    pub fn is_on(&self, id: ConnectionId) -> bool {
        self.connection() == Some(id)
    }

    /// Keeps a message for later, if it came on the new connection.
    pub fn keep(&mut self, id: ConnectionId, message: &[u8]) {
        if self.is_on(id) {
            self.kept.push(message.to_vec());
        }
    }

    /// The new connection, its address, and all that it has said so far.
    pub fn complete(self) -> Option<(ConnectionId, String, Vec<Vec<u8>>)> {
        self.connection.map(|(id, url)| (id, url, self.kept))
    }
}
