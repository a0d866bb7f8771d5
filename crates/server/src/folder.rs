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
const FORMAT: u32 = 8;
/// A folder in this format or a later one is taken over as it is.
const OLDEST_FORMAT: u32 = 1;
const LABEL: &str = "identity.toml";

/// Holds the folder's lock for as long as it lives.
#[derive(Debug)]
pub struct Folder {
    path: PathBuf,
    _lock: File,
}

#[derive(Deserialize)]
struct Label {
    format: u32,
    #[serde(default)]
    cluster: String,
    #[serde(default)]
    server: ServerId,
}

impl Folder {
    /// Takes the folder for `server` of `cluster`, and makes it if it is new.
    pub fn open(path: &Path, cluster: u64, server: ServerId, on_damage: OnDamage) -> Result<Self> {
        meridian_files::create_folder(path)?;
        let lock = File::create(path.join("lock"))?;
        match lock.try_lock() {
            Err(TryLockError::WouldBlock) => bail!("another server is using it; stop that one"),
            locked => locked?,
        }
        let folder = Self { path: path.to_owned(), _lock: lock };
        let cluster = format!("{cluster:016x}");
        let text = match fs::read(path.join(LABEL)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            text => text?,
        };
        if let Ok(found) = toml::from_slice(&text) {
            check(&found, &cluster, server)?;
            if found.format < FORMAT {
                // The release that wrote it must refuse it from now on.
                folder.label(&cluster, server)?;
            }
        } else {
            folder.set_log_aside(on_damage)?;
            folder.label(&cluster, server)?;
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

    fn label(&self, cluster: &str, server: ServerId) -> Result<()> {
        let text = format!("format = {FORMAT}\ncluster = \"{cluster}\"\nserver = {server}\n");
        Ok(meridian_files::replace(&self.path.join(LABEL), |file| file.write_all(text.as_bytes()))?)
    }
}

fn check(found: &Label, cluster: &str, server: ServerId) -> Result<()> {
    ensure!(
        (OLDEST_FORMAT..=FORMAT).contains(&found.format),
        "it is in format {}, and this program knows only {OLDEST_FORMAT} to {FORMAT}; \
         run the release that wrote it",
        found.format
    );
    ensure!(
        found.cluster == cluster,
        "it belongs to cluster {}, and this is cluster {cluster}; choose another folder",
        found.cluster
    );
    ensure!(
        found.server == server,
        "it belongs to server {}, and this is server {server}; choose another folder",
        found.server
    );
    Ok(())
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
}
