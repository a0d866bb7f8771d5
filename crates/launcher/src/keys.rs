//! A cluster's keys, as files in one folder.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use meridian_socket::Authority;
use ring::digest;

const MIN_SECRET_BYTES: usize = 32;

/// Where each key is.
#[derive(Clone, Debug)]
pub struct Keys {
    /// For servers and their directory, and nobody else.
    pub secret: PathBuf,
    /// For servers, and for whatever makes login tokens.
    pub token_key: PathBuf,
    /// For clients of servers that issue their own certificates. It is public.
    pub authority: PathBuf,
}

impl Keys {
    /// Makes whichever are missing from `folder`, and keeps the rest.
    pub fn make(folder: &Path) -> Result<Self> {
        let [secret, token_key, authority] =
            ["secret", "token.key", "authority.pem"].map(|name| folder.join(name));
        let write = || {
            meridian_files::create_folder(folder)?;
            make_secret(&secret)?;
            make_secret(&token_key)?;
            let pem = client_authority(&read_secret(&secret)?)?.to_pem();
            anyhow::Ok(meridian_files::replace(&authority, |file| file.write_all(pem.as_bytes()))?)
        };
        write().with_context(|| format!("can't make keys in {}", folder.display()))?;
        Ok(Self { secret, token_key, authority })
    }
}

/// Reads a cluster's secret from a file of any 32 bytes or more.
pub fn read_secret(file: &Path) -> Result<[u8; 32]> {
    let problem =
        |what| format!("the secret in {} {what}; `meridian keys` makes one", file.display());
    let bytes = fs::read(file).with_context(|| problem("can't be read"))?;
    // A copy that has gained or lost a newline is still the same secret.
    let secret = bytes.strip_suffix(b"\n").filter(|_| bytes.is_ascii()).unwrap_or(&bytes);
    ensure!(secret.len() >= MIN_SECRET_BYTES, problem("is too short"));
    Ok(digest::digest(&digest::SHA256, secret).as_ref().try_into()?)
}

/// The authority that vouches for a cluster's servers to its clients, where no other does.
pub fn client_authority(secret: &[u8; 32]) -> Result<Authority> {
    Ok(Authority::derive(secret, "clients")?)
}

fn make_secret(path: &Path) -> std::io::Result<()> {
    if fs::metadata(path).is_ok_and(|file| file.len() > 0) {
        return Ok(());
    }
    let [high, low]: [u128; 2] = rand::random();
    meridian_files::write_secret(path, format!("{high:032x}{low:032x}\n").as_bytes())
}
