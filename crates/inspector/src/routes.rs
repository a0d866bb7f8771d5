//! The inspector's addresses, and who is let in.

use std::{sync::Arc, time::SystemTime};

use axum::{
    Json, Router,
    extract::{Path, Query, Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Redirect, Response},
    routing::get,
};
use meridian_access::{Claims, Role};
use meridian_world::ObjectId;

use crate::{Inspector, Shared, Subject, dots, object, page, pulse};

type Refusal = (StatusCode, String);

impl Inspector {
    /// The page, which holds nothing of the world, and the questions that it asks.
    pub fn routes(&self) -> Router {
        Router::new()
            .route("/inspector/api/pulse", get(get_pulse))
            .route("/inspector/api/dots", get(get_dots))
            .route("/inspector/api/objects/{id}", get(get_object))
            .route_layer(middleware::from_fn_with_state(self.0.clone(), guard))
            .route("/", get(async || Redirect::temporary("/inspector/")))
            .route("/inspector", get(async || Redirect::temporary("/inspector/")))
            .route("/inspector/", get(async || page::file("index.html")))
            .route("/inspector/{file}", get(async |Path(name): Path<String>| page::file(&name)))
            .with_state(self.0.clone())
    }
}

/// The page may have come from any server. Any origin may ask, since no browser adds the token by
/// itself, as it would a cookie.
async fn guard(State(shared): State<Arc<Shared>>, request: Request, next: Next) -> Response {
    let mut response = if request.method() == Method::OPTIONS {
        StatusCode::NO_CONTENT.into_response()
    } else if let Err(refusal) = shared.admit(&request) {
        refusal.into_response()
    } else {
        next.run(request).await
    };
    let headers = [
        (header::ACCESS_CONTROL_ALLOW_ORIGIN, "*"),
        (header::ACCESS_CONTROL_ALLOW_HEADERS, "authorization"),
        (header::ACCESS_CONTROL_MAX_AGE, "600"),
        (header::CACHE_CONTROL, "no-store"),
    ];
    response.headers_mut().extend(headers.map(|(name, it)| (name, HeaderValue::from_static(it))));
    response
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

impl Shared {
    fn admit(&self, request: &Request) -> Result<(), Refusal> {
        let subject = self.subject.get().ok_or_else(|| unavailable("not in a world yet"))?;
        if self.keys.is_empty() {
            let problem = "this server trusts no operator; start it with --inspector-key";
            return Err((StatusCode::FORBIDDEN, problem.to_owned()));
        }
        let credentials = request.headers().get(header::AUTHORIZATION);
        let token = credentials.and_then(|it| it.to_str().ok()?.strip_prefix("Bearer "));
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let claims = Claims::verify(token.unwrap_or(""), &self.keys, &subject.world.name, now)
            .map_err(|rejection| (StatusCode::UNAUTHORIZED, rejection.to_string()))?;
        if claims.grant.role != Role::Operator {
            return Err((StatusCode::FORBIDDEN, "the token is not an operator's".to_owned()));
        }
        Ok(())
    }
}

fn unavailable(why: &str) -> Refusal {
    (StatusCode::SERVICE_UNAVAILABLE, format!("{why}; ask again"))
}
