//! What one worker knows that helps to explain a miss.

use std::{ops::Range, time::Duration};

use meridian_world::{Moment, ObjectId};
use serde::{Deserialize, Serialize};

/// Which servers a worker's bots were connected to, and when the worker itself was held up.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Whereabouts {
    pub routes: Vec<Route>,
    pub hold_ups: Vec<HoldUp>,
    /// The number of its machine.
    pub machine: usize,
}

/// One session.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(crate) struct Route {
    /// All that it wrote to, in order.
    pub ids: Vec<ObjectId>,
    /// Each server that welcomed it, and when.
    pub servers: Vec<(Moment, String)>,
}

/// A time in which a worker neither submitted nor read.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct HoldUp {
    pub span: Range<Moment>,
    /// It had nothing to do, and the machine woke it late. Otherwise one turn took so long.
    pub is_oversleep: bool,
}

impl HoldUp {
    /// Shorter ones are not recorded.
    pub const LEAST: Duration = Duration::from_millis(10);
}

impl Whereabouts {
    /// The last server to welcome a session that wrote to `id`, by `at`. Before any had, the first.
    pub fn server_of(&self, id: ObjectId, at: Moment) -> Option<&str> {
        let routes = self.routes.iter().filter(|route| route.ids.binary_search(&id).is_ok());
        let servers = routes.flat_map(|route| &route.servers);
        let last = servers.clone().filter(|(since, _)| *since <= at).max();
        last.or(servers.min()).map(|(_, url)| url.as_str())
    }

    /// When the worker can have sent a change that was `due` then. It sends during long turns too.
    pub fn free_from(&self, due: Moment) -> Moment {
        let hold_up = self.hold_ups.iter().find(|it| it.is_oversleep && it.span.contains(&due));
        hold_up.map_or(due, |it| it.span.end)
    }
}
