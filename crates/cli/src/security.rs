//! The flags of `meridian serve` that say who gets in, and what players may do.

use std::{
    env,
    net::{TcpListener, ToSocketAddrs},
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, bail};
use meridian_access::{Caps, Role, TokenKey};
use meridian_admin::Operators;
use meridian_launcher::{client_authority, key_file, read_token_keys};
use meridian_server::{Origins, ServerTls, is_local_host};

use crate::{
    caps::CapFlags,
    certificate::{Certificate, Files},
    switch,
};

#[derive(clap::Args)]
#[command(next_help_heading = "Security")]
pub struct Security {
    /// Ask for login tokens signed with this: public keys in PEM, the token.key of `meridian keys`, or
    /// as secret:FILE a shared secret of your own. It can be repeated.
    #[arg(long, env = "MERIDIAN_TOKEN_KEY", value_name = "FILE", value_delimiter = ',')]
    token_key: Vec<PathBuf>,
    /// Ask for operators' tokens that are signed with this [default: --token-key]
    #[arg(long, env = "MERIDIAN_OPERATOR_KEY", value_name = "FILE", value_delimiter = ',')]
    operator_key: Vec<PathBuf>,
    /// Serve clients over TLS with this chain of certificates.
    #[arg(long, env = "MERIDIAN_TLS_CERT", value_name = "PEM", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The private key of the first of them.
    #[arg(long, env = "MERIDIAN_TLS_KEY", value_name = "PEM", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// Serve clients over TLS with a certificate for HOST and --client-url, from the cluster's own authority.
    #[arg(long, conflicts_with = "tls_cert")]
    tls: bool,
    /// Serve clients beyond this machine without tokens, or reach etcd there without TLS. Whoever
    /// reaches such a port can change anything.
    #[arg(long, env = "MERIDIAN_INSECURE", value_parser = switch::parse)]
    insecure: bool,
    /// Without --token-key, only this machine's own web pages may connect. Let this site's in too,
    /// such as https://example.com, or with * any. It can be repeated.
    #[arg(
        long,
        env = "MERIDIAN_ALLOW_ORIGIN",
        value_name = "ORIGIN",
        value_delimiter = ',',
        conflicts_with = "token_key"
    )]
    allow_origin: Vec<String>,
    /// Take operators' tokens from other machines too. The admin port has no TLS, so whoever can
    /// overhear that network can use them.
    #[arg(long, env = "MERIDIAN_TRUST_ADMIN_NETWORK", value_parser = switch::parse)]
    trust_admin_network: bool,
    #[command(flatten)]
    caps: CapFlags,
}

impl Security {
    /// Clients may come in without tokens only if all is private: the `listener`, and the `names`
    /// by which this `host` is known. A public name means that a proxy leads to the listener.
    pub fn check_exposure(
        &self,
        listener: &TcpListener,
        host: &str,
        names: &[String],
    ) -> Result<()> {
        let address = listener.local_addr()?;
        let is_listener_public = !address.ip().is_loopback();
        if is_listener_public && !self.tls && self.tls_cert.is_none() && !self.token_key.is_empty()
        {
            tracing::warn!(%address, "clients' tokens and data travel unencrypted; see --tls-cert");
        }
        if self.insecure || !self.token_key.is_empty() {
            return Ok(());
        }
        let is_private = |name: &str| is_local_host(name) || name == host && is_loopback(host);
        let public_name = || names.iter().find(|name| !is_private(name)).cloned();
        match is_listener_public.then(|| address.to_string()).or_else(public_name) {
            None => Ok(()),
            Some(public) => bail!(
                "anyone who reaches {public} could read and change the whole world; \
                 ask for logins with --token-key, or say --insecure"
            ),
        }
    }

    /// Who may open a WebSocket to a server with these `names`.
    pub fn origins(&self, names: &[String]) -> Origins {
        if !self.token_key.is_empty() {
            return Origins::Any;
        }
        let private_names = (!self.insecure).then(|| names.into());
        Origins::Local { other_pages: self.allow_origin[..].into(), private_names }
    }

    /// From where the admin port takes operators' tokens.
    pub fn operators(&self) -> Operators {
        if self.trust_admin_network { Operators::Anywhere } else { Operators::OnThisMachine }
    }

    /// Fails if a key or a certificate is one of systemd's credentials, which are copies that it
    /// makes only as the server starts.
    pub fn check_files_can_change(&self) -> Result<()> {
        let Some(copies) = env::var_os("CREDENTIALS_DIRECTORY") else { return Ok(()) };
        let keys = self.token_key.iter().chain(&self.operator_key).map(|name| key_file(name));
        let mut files = keys.chain(self.tls_cert.as_deref()).chain(self.tls_key.as_deref());
        match files.find(|file| file.starts_with(&copies)) {
            None => Ok(()),
            Some(copy) => bail!(
                "{} is a copy that systemd's LoadCredential made at the start, and doesn't follow \
                 its original; restart this server, and name the original if you mean to reload it",
                copy.display()
            ),
        }
    }

    /// The keys that let clients in.
    pub fn token_keys(&self) -> Result<Vec<TokenKey>> {
        let keys = keys_in(&self.token_key)?;
        if keys.is_empty() || self.operator_key.is_empty() {
            return Ok(keys);
        }
        let others = keys.into_iter().map(|key| key.only_for(|role| role != Role::Operator));
        let operators = self.operator_keys()?.into_iter();
        Ok(others.chain(operators.map(|key| key.only_for(|role| role == Role::Operator))).collect())
    }

    /// The keys that let operators in at the admin port. With none, it refuses everyone.
    pub fn operator_keys(&self) -> Result<Vec<TokenKey>> {
        let files = if self.operator_key.is_empty() { &self.token_key } else { &self.operator_key };
        keys_in(files)
    }

    /// How the server proves to clients that it has these `names`, if it does, and the operator's own certificate, if it has one.
    pub fn client_tls(
        &self,
        secret: &[u8; 32],
        names: Vec<String>,
    ) -> Result<(Option<ServerTls>, Option<Certificate>)> {
        if self.tls {
            return Ok((Some(client_authority(secret)?.server_named(names)?), None));
        }
        let files = self.tls_cert.clone().zip(self.tls_key.clone());
        let own = files.map(|(chain, key)| Certificate::load(Files { chain, key })).transpose()?;
        Ok((own.as_ref().map(Certificate::tls), own))
    }

    pub fn caps(&self) -> Caps {
        self.caps.caps()
    }
}

/// Many a machine's own name stands for an address of loopback.
fn is_loopback(host: &str) -> bool {
    (host, 0).to_socket_addrs().is_ok_and(|mut all| all.all(|it| it.ip().is_loopback()))
}

fn keys_in(files: &[PathBuf]) -> Result<Vec<TokenKey>> {
    Ok(files.iter().map(|file| read_token_keys(file)).collect::<Result<Vec<_>>>()?.concat())
}

/// Reads a file that must hold what `parse` looks for.
pub fn read_pem<T>(
    file: &Path,
    parse: fn(&[u8]) -> Result<T, meridian_pem::Error>,
) -> Result<Vec<u8>> {
    let bytes = meridian_files::read_as_utf8(file)
        .with_context(|| format!("can't read {}", file.display()))?;
    parse(&bytes).with_context(|| format!("can't use {}", file.display()))?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use std::{fs, time::Duration};

    use clap::Parser;
    use meridian_access::{Claims, Grant, Rejection};

    use super::*;

    #[derive(Parser)]
    struct Serve {
        #[command(flatten)]
        security: Security,
    }

    #[test]
    fn a_certificate_and_its_key_may_begin_with_a_byte_order_mark() {
        let folder = tempfile::TempDir::new().unwrap();
        let made = rcgen::generate_simple_self_signed([]).unwrap();
        let files = [("cert", made.cert.pem()), ("key", made.signing_key.serialize_pem())];
        let flags = files.map(|(name, pem)| {
            fs::write(folder.path().join(name), format!("\u{feff}{pem}")).unwrap();
            format!("--tls-{name}={}", folder.path().join(name).display())
        });
        let security = Serve::parse_from(["serve", &flags[0], &flags[1]]).security;
        assert!(security.client_tls(&[0; 32], Vec::new()).unwrap().0.is_some());
    }

    #[test]
    fn the_login_services_key_makes_no_operator_if_operators_have_their_own() {
        let folder = tempfile::TempDir::new().unwrap();
        let flags = [("token", b't'), ("operator", b'o')].map(|(name, byte)| {
            fs::write(folder.path().join(name), [byte; 32]).unwrap();
            format!("--{name}-key=secret:{}", folder.path().join(name).display())
        });
        let keys =
            Serve::parse_from(["serve", &flags[0], &flags[1]]).security.token_keys().unwrap();
        let refusal = |role| {
            let claims = Claims { grant: Grant::new("eve", role), expires_s: 9, starts_s: 0 };
            let token = keys[0].mint("town", &claims).unwrap();
            Claims::verify(&token, &keys, "town", Duration::ZERO).err()
        };
        assert_eq!(
            [Role::Service, Role::Operator].map(refusal),
            [None, Some(Rejection::OtherRole)]
        );
    }
}
