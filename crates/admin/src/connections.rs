//! The admin port's open connections.
//!
//! They need no token, and each takes one of the process's files. A log that can't open a file
//! stops the server, so their number is bounded.

use std::{collections::VecDeque, time::Duration};

use hyper::server::conn::http1;
use hyper_util::{rt::TokioIo, service::TowerToHyperService};
use tokio::{net::TcpListener, task::JoinHandle};

use crate::operators::{Routes, own_callers_of};

/// Clients leave at least 256 files for this port, the log and the links to other servers.
const MAX_CONNECTIONS: usize = 64;
const PAUSE_AFTER_AN_ERROR: Duration = Duration::from_millis(100);

/// Serves `routes` for ever. When there is no room, the oldest connection is closed. If the
/// newest were refused instead, idle connections could keep health checks out.
pub(crate) async fn serve(listener: TcpListener, routes: Routes) {
    let mut open = VecDeque::<JoinHandle<_>>::new();
    loop {
        let Ok((tcp, caller)) = listener.accept().await else {
            tokio::time::sleep(PAUSE_AFTER_AN_ERROR).await;
            continue;
        };
        let Ok(own) = tcp.local_addr() else { continue };
        let service = TowerToHyperService::new(routes.between(caller.ip(), &own_callers_of(own)));
        open.retain(|task| !task.is_finished());
        open.push_back(tokio::spawn(
            http1::Builder::new().serve_connection(TokioIo::new(tcp), service),
        ));
        if open.len() > MAX_CONNECTIONS
            && let Some(oldest) = open.pop_front()
        {
            oldest.abort();
            // Its file is closed only once the task has ended.
            _ = oldest.await;
        }
    }
}
