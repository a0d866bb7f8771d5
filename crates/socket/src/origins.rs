//! Which web pages may connect.
//!
//! A browser lets any site open a WebSocket to any address, loopback included, and names that site
//! in the header `Origin`. Other clients send no such header, or whatever they like.

use std::{net::IpAddr, sync::Arc};

use tungstenite::http::Uri;

/// The web pages that a server lets in.
#[derive(Clone, Debug, Default)]
pub enum Origins {
    /// Any. Right where clients must show a token, which a strange page doesn't have.
    #[default]
    Any,
    /// Those that this machine serves to itself, and these others, such as `https://example.com`.
    LocalAnd(Arc<[String]>),
}

impl Origins {
    pub(crate) fn admits(&self, origin: &[u8]) -> bool {
        let Self::LocalAnd(others) = self else { return true };
        let is_it = |it: &String| {
            it == "*" || it.trim_end_matches('/').as_bytes().eq_ignore_ascii_case(origin)
        };
        is_local(origin) || others.iter().any(is_it)
    }
}

/// `null` is not local: any site can have its requests marked so, from a sandboxed frame.
fn is_local(origin: &[u8]) -> bool {
    let uri = Uri::try_from(origin).unwrap_or_default();
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    origin == b"file://"
        || host == "localhost"
        || host.ends_with(".localhost")
        || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_local_and_listed_pages_are_admitted() {
        let origins = Origins::LocalAnd(["https://Game.example/".to_owned()].into());
        let admits = |origin: &str| origins.admits(origin.as_bytes());
        let local = ["http://localhost:8000", "http://127.0.0.1", "https://[::1]:9", "file://"];
        assert!(local.into_iter().chain(["https://game.example"]).all(admits));
        let lookalikes = ["http://localhost.evil.example", "http://127.0.0.1.evil.example"];
        assert!(!lookalikes.into_iter().chain(["http://game.example", "null", ""]).any(admits));
    }
}
