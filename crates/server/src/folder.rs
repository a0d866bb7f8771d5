//! A server's data folder: whose it is, and that only one process uses it.

use std::{
    fs::{self, File, TryLockError},
    io::ErrorKind,
    path::{Path, PathBuf},
};

use anyhow::{Result, bail, ensure};
use meridian_replication::OnDamage;
use meridian_world::ServerId;
use serde::Deserialize;

/// The version of everything in a data folder. Raise it when a stored type changes.
pub const FORMAT: u32 = 14;
/// A folder in this format or a later one is taken over as it is.
pub const OLDEST_FORMAT: u32 = 1;
const FIRST_FORMAT_WITH_CHECKSUM: u32 = 8;
const LABEL: &str = "identity.toml";
const VOUCHER: &str = "true-folder";
/// A damaged label is known by its likeness to the right one. Any other's checksum sets it far apart.
const MAX_FLIPPED_BITS: u32 = 4;

/// Holds the folder's lock for as long as it lives.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    _lock: File,
}

#[derive(Clone, Deserialize)]
struct Label {
    format: u32,
    #[serde(default)]
    cluster: String,
    #[serde(default)]
    server: ServerId,
}

/// The format that the label of the folder at `path` names.
pub fn format_of(path: &Path) -> Option<u32> {
    Some(toml::from_slice::<Label>(&fs::read(path.join(LABEL)).ok()?).ok()?.format)
}

impl Folder {
    /// Whether an operator has marked this as the world's own folder. The mark is used up, so that no later copy has it.
    pub fn take_voucher(&self) -> Result<bool> {
        match fs::remove_file(self.path.join(VOUCHER)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            removed => removed?,
        }
        meridian_files::sync_folder(&self.path)?;
        Ok(true)
    }

    /// Takes the folder for `server` of `cluster`, and makes it if it is new. The release that wrote
    /// an older one refuses it from now on, so the cluster must have accepted this release.
    pub fn open(path: &Path, cluster: u64, server: ServerId, on_damage: OnDamage) -> Result<Self> {
        meridian_files::create_folder(path)?;
        let lock = File::create(path.join("lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another server is using it; stop that one"),
            locked => locked?,
        }
        let folder = Self { path: path.to_owned(), _lock: lock };
        let own = Label { format: FORMAT, cluster: format!("{cluster:016x}"), server };
        let text = match fs::read(path.join(LABEL)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => text?,
        };
        match own.recognise(&text) {
            Some(found) => found.check(&own)?,
            None => folder.set_log_aside(on_damage)?,
        }
        if text != own.text() {
            meridian_files::replace(&path.join(LABEL), |file| file.write_all(&own.text()))?;
        }
        Ok(folder)
    }

    /// A log with no label may be anyone's. Refusing to start would be worse than starting empty,
    /// since after a blackout every region waits to hear from all its servers.
    fn set_log_aside(&self, on_damage: OnDamage) -> Result<()> {
        let log = self.path.join("log");
        if !log.exists() {
            return Ok(());
        }
        ensure!(
            on_damage == OnDamage::SetAside,
            "its {LABEL} is missing or damaged, so its log may be anyone's; restore it from a backup"
        );
        let aside = meridian_files::set_aside(&log, "unlabelled")?;
        tracing::error!(?aside, "{LABEL} is missing or damaged; setting the log aside");
        Ok(())
    }
}

impl Label {
    fn text(&self) -> Vec<u8> {
        let Self { format, cluster, server } = self;
        let mut text = format!("format = {format}\ncluster = \"{cluster}\"\nserver = {server}\n");
        if *format >= FIRST_FORMAT_WITH_CHECKSUM {
            text += &format!("checksum = \"{:08x}\"\n", crc32fast::hash(text.as_bytes()));
        }
        text.into_bytes()
    }

    /// The label that `text` is, or that it was before a few of its bits flipped, if that is this one.
    fn recognise(&self, text: &[u8]) -> Option<Self> {
        let parsed = toml::from_slice::<Self>(text).ok();
        let has_checksum = toml::from_slice(text).is_ok_and(|keys: toml::Table| keys.len() == 4);
        // In an older label, nothing tells a flipped bit from another server's id or a later format.
        let is_as_written = |it: &Self| match has_checksum {
            true => it.text() == text,
            false => it.cluster == self.cluster,
        };
        let is_alike = |label: &Self| {
            let own = label.text();
            let flipped_bits = own.iter().zip(text).map(|(a, b)| (a ^ b).count_ones());
            own.len() == text.len() && flipped_bits.sum::<u32>() <= MAX_FLIPPED_BITS
        };
        let mut own = (OLDEST_FORMAT..=FORMAT).map(|format| Self { format, ..self.clone() });
        let unchecked = parsed.clone().filter(|it| !has_checksum || it.format > FORMAT);
        parsed.filter(is_as_written).or_else(|| own.find(is_alike)).or(unchecked)
    }

    fn check(&self, Self { cluster, server, .. }: &Self) -> Result<()> {
        ensure!(
            (OLDEST_FORMAT..=FORMAT).contains(&self.format),
            "it is in format {}, and this program knows only {OLDEST_FORMAT} to {FORMAT}; \
         run the release that wrote it",
            self.format
        );
        ensure!(
            self.cluster == *cluster,
            "it belongs to cluster {}, and this is cluster {cluster}; choose another folder",
            self.cluster
        );
        ensure!(
            self.server == *server,
            "it belongs to server {}, and this is server {server}; choose another folder",
            self.server
        );
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_its_own_server_may_open_a_folder_and_only_once() {
        let path = tempfile::tempdir().unwrap();
        let open = |cluster, server| {
            Folder::open(path.path(), cluster, ServerId(server), OnDamage::Refuse)
        };
        let check = |cluster, server, words: &str| {
            let error = open(cluster, server).unwrap_err().to_string();
            assert!(error.contains(words), "{error}");
        };
        let held = open(7, 1).unwrap();
        check(7, 1, "another server is using it");
        drop(held);
        check(8, 1, "belongs to cluster 0000000000000007");
        check(7, 2, "belongs to server 1");
        drop(open(7, 1).unwrap());

        let label = path.path().join(LABEL);
        fs::write(&label, "format = 999").unwrap();
        check(7, 1, "format 999");
        fs::create_dir(path.path().join("log")).unwrap();
        fs::write(&label, "\0\0").unwrap();
        check(7, 1, "missing or damaged");
        fs::remove_file(&label).unwrap();
        check(7, 1, "missing or damaged");
    }

    #[test]
    fn a_folder_whose_label_was_emptied_starts_afresh_if_others_hold_copies() {
        let path = tempfile::tempdir().unwrap();
        let open = |server| Folder::open(path.path(), 7, ServerId(server), OnDamage::SetAside);
        fs::create_dir(path.path().join("log")).unwrap();
        fs::write(path.path().join(LABEL), "").unwrap();
        drop(open(1).unwrap());
        assert!(!path.path().join("log").exists() && path.path().join("log.unlabelled").exists());
        assert!(open(2).unwrap_err().to_string().contains("belongs to server 1"));
    }

    #[test]
    fn a_label_with_any_flipped_bit_is_mended_by_its_own_server_and_by_no_other() {
        let label = |server| Label { format: FORMAT, cluster: format!("{:016x}", 7), server };
        let (path, text) = (tempfile::tempdir().unwrap(), label(ServerId(1)).text());
        let open = |server| Folder::open(path.path(), 7, ServerId(server), OnDamage::Refuse);
        fs::create_dir(path.path().join("log")).unwrap();
        for bit in 0..8 * text.len() {
            let mut damaged = text.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            fs::write(path.path().join(LABEL), damaged).unwrap();
            assert!([0, 2, 3, 5].into_iter().all(|other| open(other).is_err()), "bit {bit}");
            open(1).unwrap();
            assert_eq!(fs::read(path.path().join(LABEL)).unwrap(), text);
        }
    }
}
