//! One WebSocket, as a task.

use std::{error::Error, sync::Arc};

use futures_util::{SinkExt, StreamExt};
use rustls::{
    ClientConfig, NamedGroup, RootCertStore,
    crypto::ring,
    pki_types::{CertificateDer, pem::PemObject},
};
use tokio::sync::mpsc;
use tokio_tungstenite::{
    Connector, connect_async_tls_with_config,
    tungstenite::{Message, protocol::WebSocketConfig},
};

use super::driver::Shared;
use crate::ConnectionId;

type Problem = Box<dyn Error + Send + Sync>;

/// A server of an older release sends the scan of a full region as one message.
const MAX_MESSAGE_BYTES: usize = 256 << 20;

/// Carries messages between the session and `url`, until the connection breaks.
pub(super) async fn run(
    shared: Arc<Shared>,
    id: ConnectionId,
    url: String,
    outgoing: mpsc::UnboundedReceiver<Vec<u8>>,
) {
    let problem = match carry(&shared, id, &url, outgoing).await {
        Ok(()) => "it closed the connection".to_owned(),
        Err(problem) => problem.to_string(),
    };
    shared.act(|state| state.session.handle_closed(shared.now(), id, &problem));
}

async fn carry(
    shared: &Shared,
    id: ConnectionId,
    url: &str,
    mut outgoing: mpsc::UnboundedReceiver<Vec<u8>>,
) -> Result<(), Problem> {
    let limit = Some(MAX_MESSAGE_BYTES);
    let limits = WebSocketConfig::default().max_message_size(limit).max_frame_size(limit);
    let connector = || shared.tls.get_or_init(|| trusting(shared.trusted_pem.as_deref())).clone();
    let tls = url.starts_with("wss:").then(connector).transpose()?;
    let (socket, _) = connect_async_tls_with_config(url, Some(limits), true, tls).await?;

    let (mut sink, mut stream) = socket.split();
    // A failed write ends nothing by itself: the server's last word may still be waiting unread.
    let write = async {
        while let Some(message) = outgoing.recv().await
            && sink.send(Message::binary(message)).await.is_ok()
        {}
        std::future::pending().await
    };
    let read = async {
        while let Some(message) = stream.next().await {
            if let Message::Binary(message) = message? {
                shared.act(|state| state.handle_message(shared.now(), id, &message));
            }
        }
        Ok(())
    };
    tokio::select! { never = write => never, end = read => end }
}

#[expect(deprecated, reason = "ring lacks post-quantum key exchange, but builds anywhere")]
fn trusting(pem: Option<&str>) -> Result<Connector, rustls::Error> {
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(match pem {
        Some(pem) => CertificateDer::pem_slice_iter(pem.as_bytes()).flatten().collect(),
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
