//! The certificates with which etcd is reached, which are renewed while a server runs.

use std::{
    io,
    path::{Path, PathBuf},
    sync::Arc,
};

use parking_lot::Mutex;
use rustls::{
    CertificateError, InconsistentKeys,
    crypto::CryptoProvider,
    pki_types::{PrivateKeyDer, pem::PemObject},
    sign::CertifiedKey,
};
use ureq::{
    Agent,
    tls::{Certificate, ClientCert, PrivateKey, RootCerts, TlsConfig},
};

use crate::Error;

/// The PEM files for an etcd that is reached over TLS.
#[derive(Clone, Debug)]
pub struct EtcdTls {
    /// The authority that signed etcd's certificate.
    pub authority: PathBuf,
    /// This client's certificate chain and private key, in one file, if etcd asks for them.
    pub identity: Option<PathBuf>,
}

/// Makes requests with the last good contents of those files.
pub(super) struct Dialer {
    tls: Option<EtcdTls>,
    agent: Mutex<Agent>,
    /// What the files held when they were last read, good or not.
    last_read: Mutex<Vec<Vec<u8>>>,
}

impl Dialer {
    pub fn new(tls: Option<&EtcdTls>) -> Result<Self, Error> {
        let contents = tls.map(EtcdTls::read).transpose()?.unwrap_or_default();
        let config = tls.map(|it| it.parse(&contents)).transpose()?.unwrap_or_default();
        Ok(Self { tls: tls.cloned(), agent: agent_with(config).into(), last_read: contents.into() })
    }

    pub fn agent(&self) -> Agent {
        self.agent.lock().clone()
    }

    pub fn has_tls(&self) -> bool {
        self.tls.is_some()
    }

    /// Takes the files up again, if they have changed. A pipe can't be read twice.
    pub fn renew(&self) {
        let Some(tls) = self.tls.as_ref().filter(|it| it.files().all(Path::is_file)) else {
            return;
        };
        let mut last_read = self.last_read.lock();
        let Some(contents) = tls.read().ok().filter(|it| *it != *last_read) else { return };
        match tls.parse(&contents) {
            Ok(config) => {
                *self.agent.lock() = agent_with(config);
                tracing::info!("took up the new certificates for etcd");
            }
            Err(error) => tracing::error!("keeping the old certificates for etcd: {error}"),
        }
        *last_read = contents;
    }
}

fn agent_with(tls: TlsConfig) -> Agent {
    Agent::config_builder().proxy(None).tls_config(tls).build().into()
}

impl EtcdTls {
    fn files(&self) -> impl Iterator<Item = &Path> {
        [self.authority.as_path()].into_iter().chain(self.identity.as_deref())
    }

    fn read(&self) -> Result<Vec<Vec<u8>>, Error> {
        self.files().map(|it| meridian_files::read_as_utf8(it).map_err(Error::file(it))).collect()
    }

    fn parse(&self, contents: &[Vec<u8>]) -> Result<TlsConfig, Error> {
        #[expect(deprecated, reason = "no other link has post-quantum key exchange either")]
        let provider = Arc::new(rustls::crypto::ring::default_provider());
        let authorities = certificates_in(&contents[0]).map_err(Error::file(&self.authority))?;
        let identity = self.identity.as_ref().zip(contents.get(1));
        let identity =
            identity.map(|(path, file)| identity_in(file, &provider).map_err(Error::file(path)));
        let config = TlsConfig::builder()
            .client_cert(identity.transpose()?)
            .root_certs(RootCerts::new_with_certs(&authorities));
        Ok(config.unversioned_rustls_crypto_provider(provider).build())
    }
}

fn certificates_in(file: &[u8]) -> io::Result<Vec<Certificate<'static>>> {
    let all = meridian_pem::certificates(file).map_err(io::Error::other)?;
    Ok(all.iter().map(|it| Certificate::from_der(it).to_owned()).collect())
}

/// The HTTP client panics at a pair that rustls refuses, so rustls is asked first.
fn identity_in(file: &[u8], provider: &CryptoProvider) -> io::Result<ClientCert> {
    let block = meridian_pem::key_block(file).map_err(io::Error::other)?.to_string();
    let chain = meridian_pem::certificates(file).map_err(io::Error::other)?;
    let key = PrivateKeyDer::from_pem_slice(block.as_bytes()).map_err(unknown_key)?;
    CertifiedKey::from_der(chain, key, provider).map_err(|error| match error {
        rustls::Error::InconsistentKeys(InconsistentKeys::KeyMismatch) => io::Error::other(
            "its key is not that of its first certificate; put the client's own certificate first, \
             and its own key after the chain",
        ),
        rustls::Error::InvalidCertificate(CertificateError::Other(cause))
            if cause.to_string().contains("Version") =>
        {
            io::Error::other(
                "its certificate is of X.509 version 1; sign it again with an extension, such as \
                 `-extfile <(echo extendedKeyUsage=clientAuth)` for `openssl x509 -req`",
            )
        }
        rustls::Error::InvalidCertificate(cause) => io::Error::other(format!(
            "its first certificate can't be used ({cause}); issue another"
        )),
        other => unknown_key(other),
    })?;
    let key = PrivateKey::from_pem(block.as_bytes()).map_err(unknown_key)?;
    Ok(ClientCert::new_with_certs(&certificates_in(file)?, key))
}

fn unknown_key(_: impl std::error::Error) -> io::Error {
    io::Error::other(
        "its private key can't be used; make one of RSA with 2,048 to 4,096 bits, P-256, P-384 or Ed25519",
    )
}
