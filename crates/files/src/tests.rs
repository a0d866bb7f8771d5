//! That all this is synced is tested with real processes, in `cli/tests/operating/durability.rs`.

use std::os::unix::fs::symlink;

use tempfile::TempDir;

use super::*;

fn write(path: &Path, text: &str) {
    replace(path, |file| file.write_all(text.as_bytes())).unwrap();
}

fn names_in(folder: &TempDir) -> Vec<String> {
    let files = fs::read_dir(folder).unwrap().map(|file| file.unwrap().file_name());
    let mut names: Vec<_> = files.map(|name| name.into_string().unwrap()).collect();
    names.sort();
    names
}

#[test]
fn a_replaced_file_keeps_its_permissions_and_the_links_to_it() {
    let folder = TempDir::new().unwrap();
    let [file, link] = ["file", "link"].map(|name| folder.path().join(name));
    write(&file, "old");
    symlink(&file, &link).unwrap();
    for mode in [0o600, 0o640] {
        fs::set_permissions(&file, Permissions::from_mode(mode)).unwrap();
        write(&link, "new");
        assert_eq!(fs::metadata(&file).unwrap().mode() & 0o777, mode);
    }
    assert_eq!(fs::read_to_string(file).unwrap(), "new");
}

#[test]
fn two_writers_at_once_each_leave_a_whole_file() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("file");
    let slow_writer = |file: &mut dyn Write| {
        file.write_all(b"the slow ")?;
        file.flush()?;
        write(&path, "the quick one, which is longer");
        assert_eq!(fs::read_to_string(&path)?, "the quick one, which is longer");
        file.write_all(b"one")
    };
    replace(&path, slow_writer).unwrap();
    assert_eq!(fs::read_to_string(&path).unwrap(), "the slow one");
    assert_eq!(names_in(&folder), ["file"]);
}

#[test]
fn a_failed_write_leaves_the_old_file_and_no_draft() {
    let folder = TempDir::new().unwrap();
    let path = folder.path().join("file");
    fs::write(folder.path().join("file.partial"), "what a crash left").unwrap();
    write(&path, "old");
    replace(&path, |_| Err(ErrorKind::StorageFull.into())).unwrap_err();
    assert_eq!(fs::read_to_string(&path).unwrap(), "old");
    assert_eq!(names_in(&folder), ["file"]);
}

#[test]
fn nothing_that_was_set_aside_is_replaced() {
    let folder = TempDir::new().unwrap();
    for _ in 0..3 {
        create_folder(&folder.path().join("log")).unwrap();
        set_aside(&folder.path().join("log"), "damaged").unwrap();
    }
    assert_eq!(names_in(&folder), ["log.damaged", "log.damaged.2", "log.damaged.3"]);
}

#[test]
fn new_files_and_folders_are_their_owners_alone_even_after_a_crash_left_an_open_draft() {
    let folder = TempDir::new().unwrap();
    let [inner, file, draft] = ["a/b", "file", "file.partial"].map(|name| folder.path().join(name));
    let mode = |path| fs::metadata(path).unwrap().mode() & 0o777;
    fs::write(&draft, "what a crash left").unwrap();
    fs::set_permissions(&draft, Permissions::from_mode(0o644)).unwrap();
    write(&file, "new");
    create_folder(&inner).unwrap();
    assert_eq!([mode(&file), mode(&inner)], [0o600, 0o700]);

    fs::set_permissions(&inner, Permissions::from_mode(0o755)).unwrap();
    close_to_others(&inner).unwrap();
    assert_eq!(mode(&inner), 0o750);
}
