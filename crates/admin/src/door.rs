//! What only an operator may ask of the admin port.

use std::{
    sync::{Arc, OnceLock, PoisonError, RwLock},
    time::SystemTime,
};

use axum::{
    Router,
    extract::{Request, State},
    http::{HeaderValue, Method, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use meridian_access::{Claims, Grant, Role, TokenKey};

/// Lets in only those who bear an operator's token.
pub struct Door {
    keys: RwLock<Vec<TokenKey>>,
    world: OnceLock<String>,
}

impl Door {
    /// Trusts tokens that are signed by one of `keys`, once it is open.
    pub fn new(keys: Vec<TokenKey>) -> Arc<Self> {
        Arc::new(Self { keys: keys.into(), world: OnceLock::new() })
    }

    /// Trusts these `keys` from now on, and no others.
    pub fn set_keys(&self, keys: Vec<TokenKey>) {
        *self.keys.write().unwrap_or_else(PoisonError::into_inner) = keys;
    }

    /// The server has joined the world with this name.
    pub fn open(&self, world: &str) {
        self.world.get_or_init(|| world.to_owned());
    }

    /// Puts `routes` behind it. Their handlers can take the bearer's [`Grant`] as an extension.
    pub fn guard<S: Clone + Send + Sync + 'static>(
        self: &Arc<Self>,
        routes: Router<S>,
    ) -> Router<S> {
        routes.route_layer(middleware::from_fn_with_state(self.clone(), guard))
    }

    fn admit(&self, request: &Request) -> Result<Grant, (StatusCode, String)> {
        let Some(world) = self.world.get() else {
            let problem = "this server is not in a world yet; ask again";
            return Err((StatusCode::SERVICE_UNAVAILABLE, problem.to_owned()));
        };
        let keys = self.keys.read().unwrap_or_else(PoisonError::into_inner);
        if keys.is_empty() {
            let problem = "this server trusts no operator; start it with --operator-key";
            return Err((StatusCode::FORBIDDEN, problem.to_owned()));
        }
        let credentials = request.headers().get(header::AUTHORIZATION);
        let token = credentials.and_then(|it| it.to_str().ok()?.strip_prefix("Bearer "));
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        let claims = Claims::verify(token.unwrap_or(""), &keys, world, now)
            .map_err(|rejection| (StatusCode::UNAUTHORIZED, rejection.to_string()))?;
        if claims.grant.role != Role::Operator {
            return Err((StatusCode::FORBIDDEN, "the token is not an operator's".to_owned()));
        }
        Ok(claims.grant)
    }
}

/// The inspector's page may have come from any server. Any origin may ask, since no browser adds
/// the token by itself, as it would a cookie.
async fn guard(State(door): State<Arc<Door>>, mut request: Request, next: Next) -> Response {
    let mut response = match door.admit(&request) {
        _ if request.method() == Method::OPTIONS => StatusCode::NO_CONTENT.into_response(),
        Err(refusal) => refusal.into_response(),
        Ok(grant) => {
            request.extensions_mut().insert(grant);
            next.run(request).await
        }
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
