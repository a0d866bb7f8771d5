//! A cluster's keys, as files in one folder.

use std::{
    fs,
    path::{Path, PathBuf},
};

use anyhow::{Context, Result, ensure};
use meridian_access::{KeyError, SECRET_MARK, TokenKey};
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
            // Made open, since the authority is public. Each secret is closed by itself.
            fs::create_dir_all(folder)?;
            meridian_files::create_folder(folder)?;
            make_secret(&secret, "")?;
            make_secret(&token_key, SECRET_MARK)?;
            let pem = client_authority(&read_secret(&secret)?)?.to_pem();
            anyhow::Ok(meridian_files::write_public(&authority, pem.as_bytes())?)
        };
        write().with_context(|| format!("can't make keys in {}", folder.display()))?;
        Ok(Self { secret, token_key, authority })
    }

    /// The token key as a server's flag names it. One that an earlier release made has no mark.
    pub fn token_key_flag(&self) -> String {
        format!("secret:{}", self.token_key.display())
    }
}

/// Reads a cluster's secret from a file of any 32 bytes or more.
pub fn read_secret(file: &Path) -> Result<[u8; 32]> {
    let problem =
        |what| format!("the secret in {} {what}; `meridian keys` makes one", file.display());
    let bytes = fs::read(file).with_context(|| problem("can't be read"))?;
    // A copy that an editor has saved is still the same secret. Random bytes are taken as they are.
    let text = meridian_files::text_of(&bytes).filter(|text| text.is_ascii());
    let secret = text.as_deref().map_or(&bytes[..], |it| it.trim_ascii().as_bytes());
    ensure!(secret.len() >= MIN_SECRET_BYTES, problem("is too short"));
    Ok(digest::digest(&digest::SHA256, secret).as_ref().try_into()?)
}

/// Reads the keys that tokens may be signed with. `secret:FILE` says that the file holds a shared secret.
pub fn read_token_keys(name: &Path) -> Result<Vec<TokenKey>> {
    match named_secret(name) {
        Some(file) => Ok(vec![read_with(file, TokenKey::secret)?]),
        None => read_with(name, TokenKey::all_in),
    }
}

/// Reads the key to sign tokens with, which only a shared secret can be.
pub fn read_signing_key(name: &Path) -> Result<TokenKey> {
    read_with(key_file(name), TokenKey::secret)
}

/// The file that a key's flag names, with or without `secret:`.
pub fn key_file(name: &Path) -> &Path {
    named_secret(name).unwrap_or(name)
}

fn named_secret(name: &Path) -> Option<&Path> {
    name.to_str()?.strip_prefix("secret:").map(Path::new)
}

fn read_with<T>(file: &Path, parse: fn(&[u8]) -> Result<T, KeyError>) -> Result<T> {
    let bytes = fs::read(file).with_context(|| format!("can't read {}", file.display()))?;
    parse(&bytes).with_context(|| format!("can't use {}", file.display()))
}

/// The authority that vouches for a cluster's servers to its clients, where no other does.
pub fn client_authority(secret: &[u8; 32]) -> Result<Authority> {
    Ok(Authority::derive(secret, "clients")?)
}

fn make_secret(path: &Path, mark: &str) -> std::io::Result<()> {
    if fs::metadata(path).is_ok_and(|file| file.len() > 0) {
        return Ok(());
    }
    let [high, low]: [u128; 2] = rand::random();
    meridian_files::write_secret(path, format!("{mark}{high:032x}{low:032x}\n").as_bytes())
}
