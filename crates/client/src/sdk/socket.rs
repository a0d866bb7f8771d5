//! One WebSocket, as a task.

use std::{error::Error, sync::Arc};

use rustls::{ClientConfig, NamedGroup, RootCertStore, crypto::ring};
use tokio_tungstenite::{
    Connector, client_async_tls_with_config,
    tungstenite::{self, Message, client::uri_mode, http::Uri, stream::Mode},
};

use super::{driver::Shared, pipe::Pipe, tcp};
use crate::{ConnectionId, Session};

type Problem = Box<dyn Error + Send + Sync>;

/// Carries messages between the session and `url`, until the connection breaks.
pub(super) async fn run(shared: Arc<Shared>, id: ConnectionId, url: String, pipe: Arc<Pipe>) {
    let problem = carry(&shared, id, &url, &pipe).await.err();
    let problem = problem.unwrap_or_else(|| "it closed the connection".into());
    let report =
        if is_distrust(&problem) { Session::handle_untrusted } else { Session::handle_closed };
    shared.act(|state| report(&mut state.session, shared.now(), id, &explain(&problem)));
}

fn explain(problem: &Problem) -> String {
    if let Some(tungstenite::Error::Http(refusal)) = problem.downcast_ref() {
        let body = String::from_utf8_lossy(refusal.body().as_deref().unwrap_or_default());
        // A proxy's own page would say no more than its status does.
        let reason = body.lines().next().filter(|it| !it.is_empty() && !it.starts_with('<'));
        if let Some(reason) = reason {
            return format!("{problem}: {}", reason.replace(char::is_control, " "));
        }
    }
    match problem.to_string() {
        // `openssl req -x509` marks a certificate as an authority's unless it is told otherwise.
        text if text.contains("CaUsedAsEndEntity") => {
            "the server shows an authority's certificate as its own; make \
            one with `openssl req -x509 -addext basicConstraints=critical,CA:FALSE`"
                .into()
        }
        text => text,
    }
}

/// Whether the server's certificate was refused, or there is none to trust.
fn is_distrust(problem: &Problem) -> bool {
    let Some(tungstenite::Error::Io(error)) = problem.downcast_ref() else {
        return problem.is::<rustls::Error>();
    };
    let cause = error.get_ref().and_then(|it| it.downcast_ref());
    matches!(cause, Some(rustls::Error::InvalidCertificate(_)))
}

async fn carry(shared: &Shared, id: ConnectionId, url: &str, pipe: &Pipe) -> Result<(), Problem> {
    let connector = || shared.tls.get_or_init(|| trusting(shared.trusted_pem.as_deref())).clone();
    let uri: Uri = url.parse()?;
    let (tls, usual_port) = match uri_mode(&uri)? {
        Mode::Plain => (None, 80),
        Mode::Tls => (Some(connector()?), 443),
    };
    let host = uri.host().unwrap_or_default().trim_matches(['[', ']']);
    let tcp = tcp::connect(host, uri.port_u16().unwrap_or(usual_port)).await?;
    let (socket, _) = client_async_tls_with_config(uri, tcp, None, tls).await?;

    pipe.open(socket);
    while let Some(message) = pipe.receive().await {
        if let Message::Binary(message) = message? {
            shared.act(|state| state.handle_message(shared.now(), id, &message));
        }
    }
    Ok(())
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
fn trusting(pem: Option<&str>) -> Result<Connector, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match pem {
        Some(pem) => meridian_pem::certificates(pem.as_bytes()).map_err(|why| {
            rustls::Error::General(format!("can't use `Config::trusted_pem`: {why}"))
        })?,
        None => rustls_native_certs::load_native_certs().certs,
    });
    if roots.is_empty() {
        let problem = "there is no certificate to trust; check `Config::trusted_pem`";
        return Err(rustls::Error::General(problem.to_owned()));
    }
    // The first key exchange is the one that is tried, and a wrong guess costs a round trip.
    let mut provider = ring::default_provider();
    provider.kx_groups.sort_by_key(|group| group.name() != NamedGroup::X25519);
    let config = ClientConfig::builder_with_provider(provider.into())
        .with_safe_default_protocol_versions()?
        .with_root_certificates(roots)
        .with_no_client_auth();
    Ok(Connector::Rustls(Arc::new(config)))
}
