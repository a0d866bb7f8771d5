//! The flags of `meridian serve` that say who gets in, and what players may do.

use std::{
    fs,
    net::TcpListener,
    num::NonZeroU32,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use meridian_access::{Caps, TokenKey};
use meridian_launcher::client_authority;
use meridian_server::ServerTls;

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
pub struct Security {
    /// Ask for login tokens signed with this: a shared secret, or a public key in PEM. It can be
    /// repeated.
    #[arg(long, env = "MERIDIAN_TOKEN_KEY", value_name = "FILE", value_delimiter = ',')]
    token_key: Vec<PathBuf>,
    /// Let operators' tokens that are signed with this inspect and administer [default: --token-key]
    #[arg(long, env = "MERIDIAN_OPERATOR_KEY", value_name = "FILE", value_delimiter = ',')]
    operator_key: Vec<PathBuf>,
    /// Serve clients over TLS with this chain of certificates.
    #[arg(long, env = "MERIDIAN_TLS_CERT", value_name = "PEM", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The private key of the first of them.
    #[arg(long, env = "MERIDIAN_TLS_KEY", value_name = "PEM", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Serve clients over TLS with a certificate for HOST, from the cluster's own authority.
    #[arg(long, conflicts_with = "tls_cert")]
    tls: bool,
    /// Listen beyond this machine without tokens. Whoever reaches the port can change anything.
    #[arg(long, env = "MERIDIAN_INSECURE")]
    insecure: bool,
    #[command(flatten)]
    caps: CapFlags,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Caps on players")]
#[group(requires = "token_key")]
struct CapFlags {
    /// An avatar's top speed, in metres a second. Any faster move is a teleport.
    #[arg(long, value_name = "M/S", value_parser = millimetres)]
    max_speed: Option<NonZeroU32>,
    /// The least time between two teleports.
    #[arg(long, value_name = "SECONDS", default_value_t = 10, requires = "max_speed")]
    teleport_gap: u32,
    /// The largest size of an avatar or an object.
    #[arg(long, value_name = "METRES", value_parser = millimetres)]
    max_size: Option<NonZeroU32>,
    /// How many objects a player may have.
    #[arg(long, value_name = "N")]
    max_objects: Option<u64>,
    /// How many messages a player may send a second. One with several changes counts for each.
    #[arg(long, value_name = "N")]
    max_rate: Option<NonZeroU32>,
}

impl Security {
    /// The keys that let clients in at `listener`. It may have none only if it is private.
    pub fn token_keys(&self, listener: &TcpListener) -> Result<Vec<TokenKey>> {
        let address = listener.local_addr()?;
        if !address.ip().is_loopback() {
            ensure!(
                self.insecure || !self.token_key.is_empty(),
                "anyone who reaches {address} could read and change the whole world; \
                 ask for logins with --token-key, or say --insecure"
            );
            if !self.tls && self.tls_cert.is_none() {
                tracing::warn!(%address, "clients' tokens and data travel unencrypted; see --tls-cert");
            }
        }
        self.token_key.iter().map(|file| read_token_key(file)).collect()
    }

    /// The keys that let operators in at the admin port. With none, it refuses everyone.
    pub fn operator_keys(&self) -> Result<Vec<TokenKey>> {
        let files = if self.operator_key.is_empty() { &self.token_key } else { &self.operator_key };
        files.iter().map(|file| read_token_key(file)).collect()
    }

    /// How the server proves to clients that it is `host`, if it does.
    pub fn client_tls(&self, secret: &[u8; 32], host: &str) -> Result<Option<ServerTls>> {
        if let (Some(chain), Some(key)) = (&self.tls_cert, &self.tls_key) {
            let tls = ServerTls::from_pem(&read(chain)?, &read(key)?);
            return Ok(Some(tls.context("can't use --tls-cert and --tls-key")?));
        }
        self.tls.then(|| Ok(client_authority(secret)?.server(host)?)).transpose()
    }

    pub fn caps(&self) -> Caps {
        let CapFlags { max_speed, teleport_gap, max_size, max_objects, max_rate } = self.caps;
        Caps {
            speed_mm_per_s: max_speed,
            teleport_gap_s: teleport_gap,
            size_mm: max_size.map(NonZeroU32::get),
            objects: max_objects,
            messages_per_s: max_rate,
        }
    }
}

pub fn read_token_key(file: &Path) -> Result<TokenKey> {
    TokenKey::parse(&read(file)?).with_context(|| format!("can't use {}", file.display()))
}

pub fn read(file: &Path) -> Result<Vec<u8>> {
    fs::read(file).with_context(|| format!("can't read {}", file.display()))
}

fn millimetres(metres: &str) -> Result<NonZeroU32> {
    NonZeroU32::new((metres.parse::<f64>()? * 1000.0).round() as u32).context("the least is 0.001")
}
