//! Following one Redirect, as "Moving the connection" in `docs/reference/protocol.md` describes it.

use bytes::Bytes;
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::link::{Access, Greeted, Link, PATIENCE};
use crate::wire::Redirect;

pub(super) struct Redirection {
    transfer: Bytes,
    give_up: Instant,
    stage: Stage,
}

enum Stage {
    Dialling(JoinSet<anyhow::Result<Greeted>>),
    /// The Hello with the transfer has been sent, and `moved` has yet to come.
    Waiting(Greeted),
}

/// How a Redirect has ended, unless `moved` ended it.
pub(super) enum Outcome {
    /// It had no transfer, and this server greeted first.
    Arrived(Greeted),
    /// The client stays where it is. These were the new connection's messages, if it had one.
    Failed(Vec<Bytes>),
}

impl Redirection {
    pub fn new(redirect: Redirect, access: &Access) -> Self {
        let attempts = redirect.urls.into_iter().map(|url| Link::dial(access.clone(), url));
        let stage = Stage::Dialling(attempts.collect());
        Self { transfer: redirect.transfer, give_up: Instant::now() + PATIENCE, stage }
    }

    pub fn transfer(&self) -> &Bytes {
        &self.transfer
    }

    /// Goes on with the move. `hello` makes a Hello from a transfer. It is safe to cancel.
    pub async fn outcome(&mut self, hello: impl Fn(Bytes) -> Bytes) -> Outcome {
        loop {
            match &mut self.stage {
                Stage::Dialling(attempts) => match attempts.join_next().await {
                    None => return Outcome::Failed(Vec::new()),
                    Some(Ok(Ok(greeted))) if self.transfer.is_empty() => {
                        return Outcome::Arrived(greeted);
                    }
                    Some(Ok(Ok(mut greeted))) => {
                        greeted.link.send(hello(self.transfer.clone()));
                        self.stage = Stage::Waiting(greeted);
                    }
                    Some(_) => {}
                },
                Stage::Waiting(Greeted { link, .. }) => {
                    timeout_at(self.give_up, link.set_aside()).await.ok();
                    return Outcome::Failed(link.take_unread());
                }
            }
        }
    }

    /// The connection on which the session goes on after `moved`.
    pub fn into_connection(self) -> Option<Greeted> {
        if let Stage::Waiting(greeted) = self.stage { Some(greeted) } else { None }
    }
}
