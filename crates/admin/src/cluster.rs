//! The directory, for an operator who has a token and none of its credentials.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::State,
    http::StatusCode,
    routing::{get, post},
};
use meridian_access::Grant;
use meridian_directory::{Directory, Error, Ledger, Order, Status};
use tokio::sync::Semaphore;

use crate::Door;

/// Each takes a thread, and a status keeps it for a second or two.
const MAX_REQUESTS: usize = 8;

type Answer<T> = Result<Json<T>, (StatusCode, String)>;

#[derive(Clone)]
struct Context {
    directory: Directory,
    requests: Arc<Semaphore>,
}

/// What `meridian status`, `drain` and `recover` ask, when they are given `--admin`.
pub fn cluster_routes(directory: Directory, door: &Arc<Door>) -> Router {
    let routes =
        Router::new().route("/cluster/status", get(status)).route("/cluster/orders", post(order));
    let requests = Arc::new(Semaphore::new(MAX_REQUESTS));
    door.guard(routes).with_state(Context { directory, requests })
}

async fn status(State(context): State<Context>) -> Answer<Status> {
    context.ask(Directory::status).await
}

async fn order(
    State(context): State<Context>,
    Extension(operator): Extension<Grant>,
    Json(order): Json<Order>,
) -> Answer<Ledger> {
    tracing::warn!(operator = operator.subject, ?order, "an operator has given an order");
    context.ask(move |directory| directory.give(&order)).await
}

impl Context {
    async fn ask<T: Send + 'static>(
        self,
        work: impl FnOnce(&Directory) -> Result<T, Error> + Send + 'static,
    ) -> Answer<T> {
        let busy = || (StatusCode::SERVICE_UNAVAILABLE, "this server is busy; ask again".into());
        let permit = self.requests.try_acquire_owned().map_err(|_| busy())?;
        let outcome = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            work(&self.directory)
        });
        outcome.await.map_err(|_| busy())?.map(Json).map_err(|error| match error {
            Error::Unreachable { .. } => (StatusCode::BAD_GATEWAY, error.to_string()),
            _ => (StatusCode::CONFLICT, error.to_string()),
        })
    }
}
