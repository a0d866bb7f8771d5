//! Making, replacing and moving files so that a power cut can't undo it.
//!
//! An fsync of a file covers its contents, but not its name. That takes an fsync of its folder,
//! whose own name is in another folder. Each function here returns only once all of that is done.

mod text;

use std::{
    fs::{self, File, Metadata, Permissions, TryLockError},
    io::{self, BufWriter, ErrorKind, Write},
    os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

pub use text::{read_as_utf8, text_of};

/// Makes a folder and those above it, if they are missing.
pub fn create_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(path)?;
    // Those that were there count too: their maker may have been killed before it synced them.
    for folder in path.canonicalize()?.ancestors() {
        match sync_folder(folder) {
            Err(error) if is_out_of_our_hands(&error) => {}
            synced => synced?,
        }
    }
    Ok(())
}

/// Makes the names in a folder durable, as they are now.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Creates or replaces a file, all at once. It keeps the permissions of the file that it replaces.
pub fn replace(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    match fs::metadata(path) {
        // A pipe or a terminal, such as /dev/stdout, can only be written to.
        Ok(old) if !old.is_file() => fill(&File::create(path)?, write),
        Ok(old) => {
            let draft = Draft::beside(&path.canonicalize()?, OWNER_ONLY)?;
            // Only root may give a file away. For anyone else, the new file is their own.
            _ = fchown(&draft.file, Some(old.uid()), Some(old.gid()));
            draft.file.set_permissions(old.permissions())?;
            draft.finish(write)
        }
        Err(error) if error.kind() == ErrorKind::NotFound => {
            Draft::beside(path, AS_THE_UMASK_ALLOWS)?.finish(write)
        }
        Err(error) => Err(error),
    }
}

/// Creates or replaces a file that only its owner may read.
pub fn write_secret(path: &Path, secret: &[u8]) -> io::Result<()> {
    let draft = Draft::beside(path, OWNER_ONLY)?;
    draft.file.set_permissions(Permissions::from_mode(OWNER_ONLY))?;
    draft.finish(|file| file.write_all(secret))
}

/// Renames `log` to `log.damaged`, for example, and returns the new name. What was set aside
/// earlier is kept, so the next is `log.damaged.2`.
pub fn set_aside(path: &Path, reason: &str) -> io::Result<PathBuf> {
    let mut names = numbered(path.with_added_extension(reason));
    let aside = names.find(|name| fs::symlink_metadata(name).is_err()).expect("they don't end");
    rename(path, &aside).map(|()| aside)
}

/// Gives a file or a folder another name in the same folder.
pub fn rename(from: &Path, to: &Path) -> io::Result<()> {
    fs::rename(from, to)?;
    sync_folder(folder_of(to))
}

const OWNER_ONLY: u32 = 0o600;
const AS_THE_UMASK_ALLOWS: u32 = 0o666;

/// A file that takes its real name once it is whole. It is locked, so that no two writers share
/// one, and a draft that a crash has left behind is used again.
struct Draft {
    file: File,
    path: PathBuf,
    target: PathBuf,
}

impl Draft {
    fn beside(target: &Path, mode: u32) -> io::Result<Self> {
        for path in numbered(target.with_added_extension("partial")) {
            let file =
                File::options().write(true).create(true).truncate(false).mode(mode).open(&path)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => continue,
                locked => locked?,
            }
            // Another writer may have finished this very file between our opening and our lock.
            let (opened, named) = (file.metadata()?, fs::symlink_metadata(&path));
            if named.is_ok_and(|named| is_same_file(&named, &opened)) {
                file.set_len(0)?;
                return Ok(Self { file, path, target: target.to_owned() });
            }
        }
        unreachable!("the names don't end")
    }

    fn finish(self, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
        fill(&self.file, write)
            .and_then(|()| self.file.sync_all())
            .and_then(|()| fs::rename(&self.path, &self.target))
            .inspect_err(|_| _ = fs::remove_file(&self.path))?;
        sync_folder(folder_of(&self.target))
    }
}

fn fill(file: &File, write: impl FnOnce(&mut dyn Write) -> io::Result<()>) -> io::Result<()> {
    let mut buffered = BufWriter::new(file);
    write(&mut buffered)?;
    buffered.flush()
}

/// `name`, `name.2`, `name.3` and so on.
fn numbered(name: PathBuf) -> impl Iterator<Item = PathBuf> {
    (1u64..).map(move |n| match n {
        1 => name.clone(),
        _ => name.with_added_extension(n.to_string()),
    })
}

fn folder_of(path: &Path) -> &Path {
    path.parent().filter(|folder| !folder.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

fn is_same_file(a: &Metadata, b: &Metadata) -> bool {
    (a.dev(), a.ino()) == (b.dev(), b.ino())
}

/// A folder far above ours may be closed to us, or on a file system that has nothing to sync.
fn is_out_of_our_hands(error: &io::Error) -> bool {
    use ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem, Unsupported};
    matches!(error.kind(), PermissionDenied | ReadOnlyFilesystem | InvalidInput | Unsupported)
}

#[cfg(test)]
mod tests;
