//! One WebSocket connection.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use bytes::Bytes;
use futures_util::stream::SplitStream;
use futures_util::{SinkExt, StreamExt};
use ring::hmac;
use rustls::pki_types::{CertificateDer, ServerName, pem::PemObject};
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpStream;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio_rustls::TlsConnector;
use tokio_tungstenite::tungstenite::{Message, http::Uri, protocol::WebSocketConfig};
use tokio_tungstenite::{WebSocketStream, client_async_with_config};

use super::distance::Distance;
use crate::record::{SECOND, now_us};
use crate::world::account_of;

/// How long a client waits for a Greeting, and from a Redirect to its `moved`.
pub(super) const PATIENCE: Duration = Duration::from_secs(4);
/// Messages that a server has yet to take. Beyond this the connection counts as broken.
const OUTBOX: usize = 65_536;

/// How to reach a cluster.
#[derive(Clone)]
pub struct Access {
    pub(crate) urls: Vec<String>,
    pub(crate) token: String,
    /// The layers in the token, if it is a player's.
    pub(crate) token_layers: Option<Vec<u32>>,
    /// The token's `sub`, if its player is subject to the game's rules.
    pub(crate) account: Option<String>,
    token_key: Option<hmac::Key>,
    pub(crate) distance: Distance,
    tls: TlsConnector,
}

impl Access {
    /// `token` is a service's, or empty. `authority` is a PEM file to trust for `wss://`.
    pub fn new(urls: Vec<String>, token: String, authority: Option<&Path>) -> Result<Self> {
        let mut roots = rustls::RootCertStore::empty();
        if let Some(path) = authority {
            for certificate in
                CertificateDer::pem_file_iter(path).context("reading the authority")?
            {
                roots.add(certificate?)?;
            }
        }
        #[expect(deprecated, reason = "the servers offer no post-quantum key exchange either")]
        let provider = rustls::crypto::ring::default_provider().into();
        let config = rustls::ClientConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots);
        let tls = Arc::new(config.with_no_client_auth()).into();
        Ok(Self {
            urls,
            token,
            token_layers: None,
            account: None,
            token_key: None,
            distance: Distance::default(),
            tls,
        })
    }

    /// Lets the players have tokens of their own, signed with the shared secret in this file.
    pub fn with_token_key(self, path: &Path) -> Result<Self> {
        let secret = std::fs::read(path).context("reading the token key")?;
        Ok(Self { token_key: Some(hmac::Key::new(hmac::HMAC_SHA256, secret.trim_ascii())), ..self })
    }

    /// Takes a player's token, as `docs/operating/security.md` describes it. Without a key it stays a service.
    pub(crate) fn become_player(&mut self, world: &str, avatar: u64, layers: &[u32]) {
        if self.token_key.is_some() {
            self.take_token(world, avatar, avatar, layers);
        }
    }

    /// Takes a player's token even without a key, since a world that has none believes bare claims.
    pub(crate) fn become_subject(&mut self, world: &str, player: u64, avatar: u64) {
        self.take_token(world, player, avatar, &[]);
        self.account = Some(account_of(player));
    }

    fn take_token(&mut self, world: &str, player: u64, avatar: u64, layers: &[u32]) {
        let (account, expiry_s) = (account_of(player), now_us() / SECOND + 86_400);
        let avatar = if avatar == 0 { String::new() } else { format!(r#""avatar":{avatar},"#) };
        self.token_layers = Some(layers.to_vec());
        self.token = format!(
            r#"{{"sub":{account:?},"aud":{world:?},"exp":{expiry_s},"role":"player",{avatar}"layers":{layers:?}}}"#
        );
        if let Some(key) = &self.token_key {
            let parts = [r#"{"alg":"HS256","typ":"JWT"}"#, &self.token];
            let signed = parts.map(|it| BASE64_URL_SAFE_NO_PAD.encode(it)).join(".");
            let signature = BASE64_URL_SAFE_NO_PAD.encode(hmac::sign(key, signed.as_bytes()));
            self.token = format!("{signed}.{signature}");
        }
    }
}

trait Socket: AsyncRead + AsyncWrite + Send + Unpin {}
impl<T: AsyncRead + AsyncWrite + Send + Unpin> Socket for T {}

/// A connection, and the server's first message on it.
pub(super) struct Greeted {
    pub url: String,
    pub link: Link,
    pub greeting: Bytes,
}

pub(super) struct Link {
    unread: VecDeque<Bytes>,
    incoming: SplitStream<WebSocketStream<Box<dyn Socket>>>,
    outbox: mpsc::Sender<Bytes>,
    /// Writes apart from the session, so that a server which stops reading can't hold that up.
    writer: JoinSet<()>,
}

impl Link {
    /// Connects, and waits for the Greeting.
    pub async fn dial(access: Access, url: String) -> Result<Greeted> {
        let greeted = async {
            let mut link = Self::open(&access, &url).await?;
            let greeting = link.receive().await.context("it closed without a word")?;
            Ok(Greeted { url, link, greeting })
        };
        tokio::time::timeout(PATIENCE, greeted).await?
    }

    async fn open(access: &Access, url: &str) -> Result<Self> {
        let uri: Uri = url.parse()?;
        let address = uri.authority().context("the URL has no host")?;
        let has_tls = uri.scheme_str() == Some("wss");
        let tcp: Box<dyn Socket> = if access.distance.round_trip_us == 0 {
            let tcp = TcpStream::connect(address.as_str()).await?;
            tcp.set_nodelay(true)?;
            Box::new(tcp)
        } else {
            Box::new(access.distance.connect(address.as_str(), has_tls).await?)
        };
        let socket: Box<dyn Socket> = if has_tls {
            Box::new(
                access.tls.connect(ServerName::try_from(address.host().to_owned())?, tcp).await?,
            )
        } else {
            tcp
        };
        let config = WebSocketConfig::default().read_buffer_size(8192).max_frame_size(None);
        let (mut sink, incoming) =
            client_async_with_config(url, socket, Some(config)).await?.0.split();
        let (outbox, mut queued) = mpsc::channel(OUTBOX);
        let mut writer = JoinSet::new();
        writer.spawn(async move {
            while let Some(message) = queued.recv().await
                && sink.send(Message::Binary(message)).await.is_ok()
            {}
        });
        Ok(Self { unread: VecDeque::new(), incoming, outbox, writer })
    }

    pub fn send(&mut self, message: Bytes) {
        if self.outbox.try_send(message).is_err() {
            self.writer.abort_all();
        }
    }

    /// The next message, or `None` once the connection is broken.
    pub async fn receive(&mut self) -> Option<Bytes> {
        match self.unread.pop_front() {
            None => self.next_message().await,
            message => message,
        }
    }

    /// Keeps messages for a later [`Link::receive`], until the connection is broken.
    pub async fn set_aside(&mut self) {
        while let Some(message) = self.next_message().await {
            self.unread.push_back(message);
        }
    }

    pub fn take_unread(&mut self) -> Vec<Bytes> {
        std::mem::take(&mut self.unread).into()
    }

    async fn next_message(&mut self) -> Option<Bytes> {
        loop {
            if let Message::Binary(message) = self.incoming.next().await?.ok()? {
                // A copy, since the record would otherwise keep every read buffer alive.
                return Some(Bytes::copy_from_slice(&message));
            }
        }
    }
}
