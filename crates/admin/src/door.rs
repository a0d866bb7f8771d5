//! What only an operator may ask of the admin port.

use std::sync::{Arc, OnceLock, PoisonError, RwLock};

use axum::{
    Router,
    extract::{Request, State},
    http::{HeaderMap, HeaderValue, Method, StatusCode, header},
    middleware::{self, Next},
    response::{IntoResponse, Response},
};
use meridian_access::{Claims, Grant, Rejection, Role, TokenKey};
use meridian_directory::Directory;
use meridian_server::wall_clock;
use meridian_world::TimeOfDay;
use tokio::sync::Mutex;

type Clock = Box<dyn Fn() -> TimeOfDay + Send + Sync>;
type Refusal = (StatusCode, String);

/// Lets in only those who bear an operator's token.
pub struct Door {
    keys: RwLock<Vec<TokenKey>>,
    world: OnceLock<String>,
    clock: RwLock<Option<Clock>>,
    /// It is asked one question at a time.
    directory: Arc<Mutex<Directory>>,
}

impl Door {
    /// Trusts tokens that are signed by one of `keys`, once it is open.
    pub fn new(keys: Vec<TokenKey>, directory: Directory) -> Arc<Self> {
        Arc::new(Self {
            keys: keys.into(),
            world: OnceLock::new(),
            clock: RwLock::default(),
            directory: Arc::new(directory.into()),
        })
    }

    /// Trusts these `keys` from now on, and no others.
    pub fn set_keys(&self, keys: Vec<TokenKey>) {
        *self.keys.write().unwrap_or_else(PoisonError::into_inner) = keys;
    }

    /// The server has joined the world with this name.
    pub fn open(&self, world: &str) {
        self.world.get_or_init(|| world.to_owned());
    }

    /// Judges tokens by this clock from now on.
    pub fn set_clock(&self, clock: impl Fn() -> TimeOfDay + Send + Sync + 'static) {
        *self.clock.write().unwrap_or_else(PoisonError::into_inner) = Some(Box::new(clock));
    }

    /// Puts `routes` behind it. Their handlers can take the bearer's [`Grant`] as an extension.
    pub fn guard<S: Clone + Send + Sync + 'static>(
        self: &Arc<Self>,
        routes: Router<S>,
    ) -> Router<S> {
        routes.route_layer(middleware::from_fn_with_state(self.clone(), guard))
    }

    async fn admit(&self, headers: &HeaderMap) -> Result<Grant, Refusal> {
        let agreed =
            self.clock.read().unwrap_or_else(PoisonError::into_inner).as_ref().map(|clock| clock());
        let grant = self.verify(headers, agreed)?;
        if agreed.is_some() || self.is_last_server().await { Ok(grant) } else { Err(no_time()) }
    }

    /// The last server has no other clock to go by, and an operator must be able to recover through it.
    async fn is_last_server(&self) -> bool {
        let directory = self.directory.clone().lock_owned().await;
        let Ok(Ok(status)) = tokio::task::spawn_blocking(move || directory.status()).await else {
            return false;
        };
        status.servers.iter().filter(|it| it.health.is_some()).count() <= 1
    }

    fn verify(&self, headers: &HeaderMap, agreed: Option<TimeOfDay>) -> Result<Grant, Refusal> {
        let Some(world) = self.world.get() else {
            let problem = "this server is not in a world yet; ask again";
            return Err((StatusCode::SERVICE_UNAVAILABLE, problem.to_owned()));
        };
        let keys = self.keys.read().unwrap_or_else(PoisonError::into_inner);
        if keys.is_empty() {
            let problem = "this server trusts no operator; start it with --operator-key";
            return Err((StatusCode::FORBIDDEN, problem.to_owned()));
        }
        let credentials = headers.get(header::AUTHORIZATION);
        let token = credentials.and_then(|it| it.to_str().ok()?.strip_prefix("Bearer "));
        let now = agreed.unwrap_or_else(wall_clock).since_1970();
        let claims =
            Claims::verify(token.unwrap_or(""), &keys, world, now).map_err(|rejection| {
                match rejection {
                    Rejection::Expired | Rejection::Early if agreed.is_none() => no_time(),
                    _ => (StatusCode::UNAUTHORIZED, rejection.to_string()),
                }
            })?;
        if claims.grant.role != Role::Operator {
            return Err((StatusCode::FORBIDDEN, "the token is not an operator's".to_owned()));
        }
        Ok(claims.grant)
    }
}

fn no_time() -> Refusal {
    let problem = "this server has yet to compare clocks with the others, so the token may have \
                   expired; ask another server, or use the directory's credentials";
    (StatusCode::SERVICE_UNAVAILABLE, problem.to_owned())
}

/// The inspector's page may have come from any server. Any origin may ask, since no browser adds
/// the token by itself, as it would a cookie.
async fn guard(State(door): State<Arc<Door>>, mut request: Request, next: Next) -> Response {
    let mut response = match door.admit(request.headers()).await {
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_operators_token_is_judged_by_the_clusters_time_and_not_the_machines() {
        let key = TokenKey::secret(&[b'k'; 32]).unwrap();
        let door = Door::new(vec![key.clone()], Directory::at("127.0.0.1:0", None, None).unwrap());
        door.open("town");
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let refusal = |expires_s| {
            let claims =
                Claims { grant: Grant::new("olga", Role::Operator), expires_s, starts_s: 0 };
            let bearer = format!("Bearer {}", key.mint("town", &claims).unwrap());
            let headers = HeaderMap::from_iter([(header::AUTHORIZATION, bearer.parse().unwrap())]);
            runtime.block_on(door.admit(&headers)).err().map(|(status, _)| status)
        };
        assert_eq!(refusal(1 << 35), Some(StatusCode::SERVICE_UNAVAILABLE));
        door.set_clock(|| TimeOfDay(0));
        assert_eq!(refusal(60), None);
        door.set_clock(|| TimeOfDay(1 << 60));
        assert_eq!(refusal(1 << 35), Some(StatusCode::UNAUTHORIZED));
    }
}
