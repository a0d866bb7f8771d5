//! `meridian --version`: the release, and the formats that decide what it can run beside.

use std::sync::LazyLock;

use meridian_server::{FOLDER_FORMAT, LINK_FORMAT, OLDEST_FOLDER_FORMAT};

/// The formats of the data folder and the links that go with each of the directory's, from 6 on.
/// Never change a row that has been released.
const BY_DIRECTORY_FORMAT: &[(u32, u32)] = &[(11, 20), (12, 21), (13, 22), (14, 23)];

const _: () = assert!(
    matches!(
        BY_DIRECTORY_FORMAT[meridian_directory::FORMAT as usize - 6],
        (FOLDER_FORMAT, LINK_FORMAT)
    ),
    "raise the directory's format too, and add a row: only that makes a server wait for its cluster before it converts its folder"
);

pub static TEXT: LazyLock<String> = LazyLock::new(|| {
    format!(
        "{}\nformats: data folder {FOLDER_FORMAT} (opens {OLDEST_FOLDER_FORMAT} to {FOLDER_FORMAT}), \
         links {LINK_FORMAT}, directory {}, client protocol {}, export {}",
        env!("CARGO_PKG_VERSION"),
        meridian_directory::FORMAT,
        meridian_protocol::PROTOCOL,
        meridian_backup::FORMAT,
    )
});
