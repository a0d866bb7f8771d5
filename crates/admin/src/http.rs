//! The admin endpoint. It has a thread of its own, so that no request can delay a frame.

use std::{
    io,
    net::TcpListener,
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use axum::{
    Json, Router,
    extract::{Query, State},
    http::{StatusCode, header::CONTENT_TYPE},
    response::{IntoResponse, Response},
    routing::get,
};
use meridian_directory::Profile;
use meridian_placement::{Halt, Map, Standing};
use meridian_trace::SlowStep;
use meridian_world::{Moment, ServerId};
use serde_json::json;
use tokio::sync::watch;

use crate::{Operators, Vitals, connections, metrics, operators::Routes};

/// A server that hasn't been examined for this long is stuck.
const FRESH_FOR: Duration = Duration::from_secs(5);
const STUCK: (StatusCode, &str) = (StatusCode::SERVICE_UNAVAILABLE, "stuck\n");
const STARTING: (StatusCode, &str) = (StatusCode::SERVICE_UNAVAILABLE, "not in a world yet\n");

/// Serves HTTP for as long as the process lives.
pub struct Admin {
    latest: watch::Sender<Condition>,
}

/// What the handlers can see.
#[derive(Clone)]
struct Context {
    profile: Arc<Profile>,
    latest: watch::Receiver<Condition>,
}

#[derive(Clone, Debug)]
pub(crate) enum Condition {
    Starting,
    Running(Arc<Snapshot>),
    Halted(Halt),
}

#[derive(Debug)]
pub(crate) struct Snapshot {
    pub taken_at: Instant,
    pub id: ServerId,
    pub map: Arc<Map>,
    pub vitals: Vitals,
    pub is_directory_reachable: bool,
}

impl Admin {
    /// Starts to answer at `listener`, which it can before the server has joined a world.
    /// It serves `more` routes beside its own, to the `operators`.
    pub fn start(
        listener: TcpListener,
        profile: Profile,
        more: Router,
        operators: Operators,
    ) -> io::Result<Self> {
        let (sender, latest) = watch::channel(Condition::Starting);
        let routes = Router::new()
            .route("/health", get(health))
            .route("/metrics", get(metrics))
            .route("/ready", get(ready))
            .route("/status", get(status))
            .route("/slow-steps", get(slow_steps))
            .route("/trace", get(trace))
            .route("/map", get(map))
            .with_state(Context { profile: Arc::new(profile), latest });
        let routes = Routes::new(routes, more, operators);

        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        listener.set_nonblocking(true)?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let serve = move || runtime.block_on(connections::serve(listener, routes));
        thread::Builder::new().name("admin".to_owned()).spawn(serve)?;
        Ok(Self { latest: sender })
    }

    /// Sets what it says from now on.
    pub fn publish(
        &self,
        id: ServerId,
        map: Arc<Map>,
        vitals: Vitals,
        is_directory_reachable: bool,
    ) {
        let taken_at = Instant::now();
        let snapshot = Snapshot { taken_at, id, map, vitals, is_directory_reachable };
        self.latest.send_replace(Condition::Running(snapshot.into()));
    }

    /// Says from now on that the server has halted, and why.
    pub fn publish_halt(&self, why: Halt) {
        self.latest.send_replace(Condition::Halted(why));
    }
}

impl Context {
    fn show<R: IntoResponse>(&self, show: impl FnOnce(&Snapshot) -> R) -> Response {
        match &*self.latest.borrow() {
            Condition::Starting => STARTING.into_response(),
            Condition::Running(latest) => show(latest).into_response(),
            Condition::Halted(why) => {
                (StatusCode::SERVICE_UNAVAILABLE, format!("halted: {why}\n")).into_response()
            }
        }
    }
}

/// For a supervisor: it fails only when a restart would help.
async fn health(State(context): State<Context>) -> impl IntoResponse {
    match &*context.latest.borrow() {
        Condition::Running(latest) if latest.taken_at.elapsed() > FRESH_FOR => STUCK,
        _ => (StatusCode::OK, "alive\n"),
    }
}

/// A scrape reads the last examination, and so never waits for the server or holds it up.
async fn metrics(State(context): State<Context>) -> Response {
    let latest = context.latest.borrow().clone();
    ([(CONTENT_TYPE, metrics::MEDIA_TYPE)], metrics::render(latest)).into_response()
}

/// For load balancers, and for whoever must know when the next server may be restarted.
async fn ready(State(context): State<Context>) -> Response {
    context.show(|Snapshot { taken_at, id, map, vitals, .. }| {
        if taken_at.elapsed() > FRESH_FOR {
            STUCK
        } else if vitals.health.certificate.is_some_and(|it| it.has_expired()) {
            (StatusCode::SERVICE_UNAVAILABLE, "its certificate has expired\n")
        } else if vitals.takes_clients {
            (StatusCode::OK, "ready\n")
        } else if vitals.health.is_ready && map.members[id].standing != Standing::Serving {
            (StatusCode::SERVICE_UNAVAILABLE, "taking no work\n")
        } else {
            (StatusCode::SERVICE_UNAVAILABLE, "catching up\n")
        }
    })
}

/// This one server's part of `meridian status`, which works with the directory down.
async fn status(State(context): State<Context>) -> Response {
    context.show(|Snapshot { id, map, vitals, .. }| {
        // Only the map knows a default domain, which may be named after another server's host.
        let domain = map.members[id].domain.clone();
        let profile = Profile { domain, kernel: None, ..Profile::clone(&context.profile) };
        Json(json!({"id": id, "profile": profile, "health": vitals.health}))
    })
}

/// For people: one line for each, the newest last.
async fn slow_steps(State(context): State<Context>) -> Response {
    context.show(|Snapshot { vitals, .. }| {
        let mut steps = vitals.tracer.slow_steps(Duration::MAX);
        steps.sort_by_key(|step| step.due);
        let line = |step: &SlowStep| format!("{:.3} {step}\n", step.due.0 as f64 / 1e6);
        String::from_iter(steps.iter().map(line))
    })
}

#[derive(serde::Deserialize)]
struct Since {
    #[serde(default)]
    since: Moment,
}

/// For programs that follow a change from server to server.
async fn trace(State(context): State<Context>, Query(Since { since }): Query<Since>) -> Response {
    context.show(|Snapshot { vitals, .. }| Json(vitals.tracer.read(since)))
}

async fn map(State(context): State<Context>) -> Response {
    context.show(|snapshot| Json(snapshot.map.clone()))
}
