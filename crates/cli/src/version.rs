//! `meridian --version`: the release, and the formats that decide what it can run beside.

use std::sync::LazyLock;

use meridian_server::{FOLDER_FORMAT, LINK_FORMAT, OLDEST_FOLDER_FORMAT};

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
