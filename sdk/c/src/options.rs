//! What a client is told before it starts.

use std::{ffi::c_char, time::Duration};

use meridian_client::Config;
use meridian_world::{self as world, ObjectId};

use crate::{
    change::{Change, Verb},
    glide::Limits,
    pointers::{many, text},
    status::Problem,
};

/// It rises whenever a struct or a function changes. Put it in `MeridianOptions`.
pub const ABI_VERSION: u32 = 3;
/// The number under which a login in `MeridianOptions` is answered.
pub const LOGIN_REQUEST: u64 = 1;

/// Where to connect, and as whom. A member that is 0 or null gets its default.
#[repr(C)]
pub struct Options {
    /// `MERIDIAN_ABI_VERSION`, so that a library which doesn't match the header is refused.
    pub abi_version: u32,
    /// Addresses such as "ws://127.0.0.1:7400". One is enough, since it names the others.
    pub servers: *const *const c_char,
    pub server_count: usize,
    /// The login token, where the cluster asks for one.
    pub token: *const c_char,
    /// For wss://, the certificates to trust in place of the system's, as PEM.
    pub trusted_pem: *const c_char,
    /// The avatar, camera or subscription to log in as. Its verb is ignored. If it is refused, the
    /// session ends. Without it the client only writes and reads.
    pub login: *const Change,
    /// The most that this viewer wants to be sent. The server has a default.
    pub budget_bytes_per_s: u32,
    /// How long to look for a server before giving up. 30 s by default.
    pub patience_ms: u32,
    /// A longer move than this is drawn at once. 50 m by default.
    pub teleport_mm: u32,
    /// The longest that an object glides to its newest pose. 1 s by default.
    pub longest_glide_ms: u32,
    /// How many events may wait for a poll before frames are skipped. 262,144 by default.
    pub max_waiting_events: u32,
}

/// The library's own copy of the options.
pub struct Plan {
    pub config: Config,
    pub login: Option<world::Change>,
    pub limits: Limits,
    pub max_waiting_events: usize,
}

impl Options {
    /// # Safety
    /// Its pointers are null or valid.
    pub unsafe fn copy(&self) -> Result<Plan, Problem> {
        if self.abi_version != ABI_VERSION {
            return Err(Problem::invalid(
                c"abi_version is not this library's MERIDIAN_ABI_VERSION",
            ));
        }
        // SAFETY: the caller's promise.
        let (servers, token, pem, login) = unsafe {
            let servers = many(self.servers, self.server_count)?.iter().map(|&it| text(it));
            let login = self.login.as_ref().map(|it| it.copy(Verb::Login, ObjectId(it.id)));
            let servers = servers.collect::<Result<Vec<_>, _>>()?;
            (servers, text(self.token)?, text(self.trusted_pem)?, login.transpose()?)
        };
        if servers.is_empty() || servers.contains(&"") {
            return Err(Problem::invalid(c"servers is empty, or one of them is"));
        } else if login.as_ref().is_some_and(|login| !login.id.is_legal()) {
            return Err(Problem::invalid(c"the login's id must be from 1 to 2^53 - 1"));
        }
        let or = |value: u32, default| if value == 0 { default } else { value };
        let mut config = Config {
            token: token.to_owned(),
            trusted_pem: (!pem.is_empty()).then(|| pem.to_owned()),
            avatar: login.as_ref().map(|it| (it.id, it.edit.place().unwrap_or_default())),
            budget_bytes_per_s: self.budget_bytes_per_s,
            ..Config::new(servers)
        };
        if self.patience_ms != 0 {
            config.patience = Duration::from_millis(self.patience_ms.into());
        }
        let limits = Limits {
            teleport_mm: or(self.teleport_mm, 50_000).into(),
            longest_glide_s: f64::from(or(self.longest_glide_ms, 1000)) / 1000.0,
        };
        let max_waiting_events = or(self.max_waiting_events, 1 << 18) as usize;
        Ok(Plan { config, login, limits, max_waiting_events })
    }
}
