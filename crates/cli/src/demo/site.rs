//! The demo's web site: the example world, and a panel with the buttons. It has a port of its own on
//! loopback, in the demo's own process. No server has these routes.

use std::{
    net::{Ipv4Addr, SocketAddr, TcpListener},
    thread,
};

use anyhow::{Context, Result};
use axum::{
    Json, Router,
    extract::{Path, Request, State},
    http::{StatusCode, header},
    middleware,
    response::{Html, IntoResponse, Redirect, Response},
    routing::{get, post},
};

use super::control::{Order, Remote};

/// Each file is served at its path in the repository, so the example's imports work unchanged.
macro_rules! files {
    ($($path:literal),*) => { &[$(($path, include_str!(concat!("../../../../", $path)))),*] };
}

const FILES: &[(&str, &str)] = files! {
    "examples/town/captions.js", "examples/town/looks.js", "examples/town/main.js",
    "examples/town/map.js", "examples/town/player.js", "examples/town/scene.js",
    "examples/town/service.js", "examples/town/purse.js", "examples/town/trade.js",
    "examples/town/shop.js", "examples/town/style.css", "examples/town/town.js",
    "examples/town/worker.js", "examples/town/painter.js", "sdk/typescript/bundle/meridian.js"
};
const PAGE: &str =
    concat!(include_str!("../../../../examples/town/index.html"), include_str!("panel.html"));
/// The SDK dials three servers at once, and learns of the rest from them.
const SERVERS_NAMED: usize = 3;

pub struct Site(TcpListener);

impl Site {
    pub fn bind(port: u16) -> Result<Self> {
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port))
            .with_context(|| format!("can't listen on port {port}; choose another --port"))?;
        listener.set_nonblocking(true)?;
        Ok(Self(listener))
    }

    pub fn address(&self) -> Result<SocketAddr> {
        Ok(self.0.local_addr()?)
    }

    /// Serves on a thread of its own, until the process ends.
    pub fn serve(self, remote: Remote) -> Result<()> {
        let routes = Router::new()
            .route("/", get(enter))
            .route("/examples/town/", get(Html(PAGE)))
            .route("/demo/report", get(report))
            .route("/demo/kill/{server}", post(kill))
            .route("/demo/crowd", post(start_crowd))
            .route("/{*path}", get(file))
            .layer(middleware::map_request(refuse_other_sites))
            .with_state(remote);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(self.0) })?;
        let serve = move || runtime.block_on(axum::serve(listener, routes).into_future());
        thread::Builder::new().name("site".into()).spawn(serve)?;
        Ok(())
    }
}

/// Any page in the visitor's browser can send requests to loopback, or point its own name there.
async fn refuse_other_sites(request: Request) -> Result<Request, StatusCode> {
    let text = |name| request.headers().get(name).map(|value| value.to_str().unwrap_or(""));
    let host = text(header::HOST).unwrap_or("");
    let is_local = matches!(host.split(':').next(), Some("127.0.0.1" | "localhost"));
    let is_ours = text(header::ORIGIN).is_none_or(|it| it.strip_prefix("http://") == Some(host));
    if is_local && is_ours { Ok(request) } else { Err(StatusCode::FORBIDDEN) }
}

async fn enter(State(remote): State<Remote>) -> Redirect {
    let report = remote.report.borrow();
    let urls: Vec<_> = report.servers.iter().take(SERVERS_NAMED).map(|it| &*it.url).collect();
    Redirect::temporary(&format!("/examples/town/?servers={}", urls.join(",")))
}

async fn report(State(remote): State<Remote>) -> Response {
    Json(&*remote.report.borrow()).into_response()
}

async fn kill(State(remote): State<Remote>, Path(server): Path<usize>) -> StatusCode {
    order(&remote, Order::Kill(server))
}

async fn start_crowd(State(remote): State<Remote>) -> StatusCode {
    order(&remote, Order::StartCrowd)
}

fn order(remote: &Remote, order: Order) -> StatusCode {
    remote.orders.try_send(order).map_or(StatusCode::TOO_MANY_REQUESTS, |()| StatusCode::ACCEPTED)
}

async fn file(Path(path): Path<String>) -> Response {
    let Some((_, text)) = FILES.iter().find(|(known, _)| *known == path) else {
        return StatusCode::NOT_FOUND.into_response();
    };
    let kind = match path.rsplit('.').next() {
        Some("js") => "text/javascript",
        Some("css") => "text/css",
        _ => "text/plain",
    };
    ([(header::CONTENT_TYPE, kind)], *text).into_response()
}
