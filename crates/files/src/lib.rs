//! Making, replacing and moving files so that a power cut can't undo it.
//!
//! An fsync of a file covers its contents, but not its name. That takes an fsync of its folder,
//! whose own name is in another folder. Each function here returns only once all of that is done.

mod precedence;
mod text;

use std::{
    fs::{self, DirBuilder, File, Metadata, Permissions, TryLockError},
    io::{self, BufWriter, ErrorKind, Write},
    os::unix::fs::{DirBuilderExt, MetadataExt, OpenOptionsExt, PermissionsExt, fchown},
    path::{Path, PathBuf},
};

pub use precedence::Precedence;
pub use text::{read_as_utf8, text_of};

/// Makes a folder and those above it, if they are missing. Only its owner may enter a new one.
pub fn create_folder(path: &Path) -> io::Result<()> {
    fs::create_dir_all(folder_of(path))?;
    DirBuilder::new().recursive(true).mode(0o700).create(path)?;
    // Those that were there count too: their maker may have been killed before it synced them.
    for folder in path.canonicalize()?.ancestors() {
        match sync_folder(folder) {
            Err(error) if is_out_of_our_hands(&error) => {}
            synced => synced?,
        }
    }
    Ok(())
}

/// Takes a folder's permissions from all but its owner and its group, if this user may.
pub fn close_to_others(folder: &Path) -> io::Result<()> {
    let mode = fs::metadata(folder)?.mode();
    match fs::set_permissions(folder, Permissions::from_mode(mode & !0o007)) {
        Err(error) if is_out_of_our_hands(&error) => Ok(()),
        closed => closed,
    }
}

/// Makes the names in a folder durable, as they are now.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Creates or replaces a file, all at once. It keeps the permissions of the file that it replaces.
/// Only its owner may read a new one.
pub fn replace(
    path: &Path,
    write: impl FnOnce(&mut dyn Write) -> io::Result<()>,
) -> io::Result<()> {
    match fs::metadata(path) {
        // A pipe or a terminal, such as /dev/stdout, can only be written to.
        Ok(old) if !old.is_file() => fill(&File::create(path)?, write),
        Ok(old) => {
            let draft = Draft::beside(&path.canonicalize()?)?;
            // Only root may give a file away. For anyone else, the new file is their own.
            _ = fchown(&draft.file, Some(old.uid()), Some(old.gid()));
            draft.file.set_permissions(old.permissions())?;
            draft.finish(write)
        }
        Err(error) if error.kind() == ErrorKind::NotFound => Draft::beside(path)?.finish(write),
        Err(error) => Err(error),
    }
}

/// Creates or replaces a file that only its owner may read.
pub fn write_secret(path: &Path, secret: &[u8]) -> io::Result<()> {
    Draft::beside(path)?.finish(|file| file.write_all(secret))
}

/// Creates or replaces a file that anyone may read.
pub fn write_public(path: &Path, contents: &[u8]) -> io::Result<()> {
    let draft = Draft::beside(path)?;
    draft.file.set_permissions(Permissions::from_mode(0o644))?;
    draft.finish(|file| file.write_all(contents))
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

/// A file that takes its real name once it is whole. It is locked, so that no two writers share
/// one, and a draft that a crash has left behind is used again.
struct Draft {
    file: File,
    path: PathBuf,
    target: PathBuf,
}

impl Draft {
    fn beside(target: &Path) -> io::Result<Self> {
        for path in numbered(target.with_added_extension("partial")) {
            let mut options = File::options();
            let file =
                options.write(true).create(true).truncate(false).mode(OWNER_ONLY).open(&path)?;
            match file.try_lock() {
                Err(TryLockError::WouldBlock) => continue,
                locked => locked?,
            }
            // Another writer may have finished this very file between our opening and our lock.
            let (opened, named) = (file.metadata()?, fs::symlink_metadata(&path));
            if named.is_ok_and(|named| is_same_file(&named, &opened)) {
                file.set_len(0)?;
                // A draft that was left behind may be open to others.
                if opened.mode() & 0o077 != 0 {
                    _ = file.set_permissions(Permissions::from_mode(OWNER_ONLY));
                }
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
