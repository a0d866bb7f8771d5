//! Who may connect to a server that asks for no tokens.
//!
//! A browser lets any site open a WebSocket to any address, loopback included, and names that site
//! in the header `Origin`. Other clients send no such header, or whatever they like. A proxy on the
//! server's machine also reaches loopback, and shows itself by the headers that it keeps or adds.

use std::{net::IpAddr, sync::Arc};

use tungstenite::http::{
    HeaderMap, HeaderValue, Uri,
    header::{HOST, ORIGIN},
};

const PROXIES_HEADERS: [&str; 4] = ["forwarded", "via", "x-forwarded-for", "x-real-ip"];

/// The requests that a server lets in.
#[derive(Clone, Debug, Default)]
pub enum Origins {
    /// Any. Right where clients must show a token, which a stranger doesn't have.
    #[default]
    Any,
    /// Of web pages, only those that this machine serves to itself.
    Local {
        /// More pages to let in, such as `https://example.com`.
        other_pages: Arc<[String]>,
        /// If no request may come through a proxy: the server's names, besides those of loopback.
        private_names: Option<Arc<[String]>>,
    },
}

impl Origins {
    /// Fails with the reason, if a request with these headers must stay out.
    pub(crate) fn check(&self, headers: &HeaderMap) -> Result<(), String> {
        let Self::Local { other_pages, private_names } = self else { return Ok(()) };
        if let Some(origin) = headers.get_all(ORIGIN).iter().find(|it| !is_among(it, other_pages)) {
            return Err(format!(
                "This server asks for no tokens, so it lets in only this machine's own web pages. \
                 To let this one in, start it with --allow-origin {origin:?}."
            ));
        }
        if private_names.as_ref().is_some_and(|names| is_proxied(headers, names)) {
            return Err("This server asks for no tokens, so it lets nobody in through a proxy. \
                        Start it with --token-key, or else with --insecure."
                .to_owned());
        }
        Ok(())
    }
}

/// Whether a host's name or address means loopback, whatever a name server says.
pub fn is_local_host(host: &str) -> bool {
    let host = host.to_ascii_lowercase();
    host == "localhost"
        || host.ends_with(".localhost")
        || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// `null` is not local: any site can have its requests marked so, from a sandboxed frame.
fn is_among(origin: &HeaderValue, other_pages: &[String]) -> bool {
    let is_it = |it: &String| {
        it == "*" || it.trim_end_matches('/').as_bytes().eq_ignore_ascii_case(origin.as_bytes())
    };
    origin == "file://" || is_local_host(&host_in(origin)) || other_pages.iter().any(is_it)
}

fn is_proxied(headers: &HeaderMap, private_names: &[String]) -> bool {
    let is_private = |host: String| {
        is_local_host(&host) || private_names.iter().any(|name| name.eq_ignore_ascii_case(&host))
    };
    PROXIES_HEADERS.iter().any(|name| headers.contains_key(*name))
        || !headers.get_all(HOST).iter().map(host_in).all(is_private)
}

fn host_in(header: &HeaderValue) -> String {
    let uri = Uri::try_from(header.as_bytes()).unwrap_or_default();
    uri.host().unwrap_or_default().trim_matches(['[', ']']).to_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_local_and_listed_pages_are_admitted() {
        let other_pages = ["https://Game.example/".to_owned()].into();
        let origins = Origins::Local { other_pages, private_names: None };
        let admits = |origin: &str| {
            origins.check(&HeaderMap::from_iter([(ORIGIN, origin.parse().unwrap())])).is_ok()
        };
        let local = ["http://localhost:8000", "http://127.0.0.1", "https://[::1]:9", "file://"];
        assert!(local.into_iter().chain(["https://game.example"]).all(admits));
        let lookalikes = ["http://localhost.evil.example", "http://127.0.0.1.evil.example"];
        assert!(!lookalikes.into_iter().chain(["http://game.example", "null", ""]).any(admits));
    }
}
