//! The inspector's addresses.

use std::sync::Arc;

use axum::{
    Json, Router,
    extract::{Path, Query, State},
    http::StatusCode,
    response::{IntoResponse, Redirect, Response},
    routing::get,
};
use meridian_admin::Door;
use meridian_world::ObjectId;

use crate::{Inspector, Shared, Subject, dots, object, page, pulse};

type Refusal = (StatusCode, String);

impl Inspector {
    /// The page, which holds nothing of the world, and the questions that it asks through `door`.
    pub fn routes(&self, door: &Arc<Door>) -> Router {
        let questions = Router::new()
            .route("/inspector/api/pulse", get(get_pulse))
            .route("/inspector/api/dots", get(get_dots))
            .route("/inspector/api/objects/{id}", get(get_object));
        door.guard(questions)
            .route("/", get(async || Redirect::temporary("/inspector/")))
            .route("/inspector", get(async || Redirect::temporary("/inspector/")))
            .route("/inspector/", get(async || page::file("index.html")))
            .route("/inspector/{file}", get(async |Path(name): Path<String>| page::file(&name)))
            .with_state(self.0.clone())
    }
}

async fn get_pulse(State(shared): State<Arc<Shared>>) -> Response {
    answer(shared, |shared, subject| pulse::take(shared, subject).map(Json)).await
}

async fn get_dots(State(shared): State<Arc<Shared>>, Query(ask): Query<dots::Ask>) -> Response {
    answer(shared, move |shared, subject| {
        let _turn = shared.turn.lock().ok()?;
        dots::gather(subject, ask)
    })
    .await
}

async fn get_object(
    State(shared): State<Arc<Shared>>,
    Path(id): Path<ObjectId>,
    Query(ask): Query<object::Ask>,
) -> Response {
    answer(shared, move |_, subject| object::describe(subject, id, ask).map(Json)).await
}

/// Works an answer out on a thread that may wait for the server's own.
async fn answer<R: IntoResponse + Send + 'static>(
    shared: Arc<Shared>,
    work: impl FnOnce(&Shared, &Subject) -> Option<R> + Send + 'static,
) -> Response {
    let Ok(permit) = shared.questions.clone().try_acquire_owned() else {
        return unavailable("this server has too many questions to answer").into_response();
    };
    let answer = tokio::task::spawn_blocking(move || {
        let _permit = permit;
        work(&shared, shared.subject.get()?)
    });
    answer
        .await
        .ok()
        .flatten()
        .ok_or_else(|| unavailable("this server has stopped"))
        .into_response()
}

fn unavailable(why: &str) -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}; ask again"))
}
