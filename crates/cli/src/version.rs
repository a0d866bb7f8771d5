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

#[cfg(test)]
mod tests {
    use super::*;

    /// Those of the data folder, the links and the directory.
    const LAST_RELEASED_FORMATS: (u32, u32, u32) = (11, 20, 6);

    /// Only the directory's format makes a server wait for its cluster before it converts its folder.
    #[test]
    fn the_directorys_format_rises_with_that_of_the_folder_or_the_links() {
        let (folder, links, directory) = LAST_RELEASED_FORMATS;
        let are_unchanged = (FOLDER_FORMAT, LINK_FORMAT) == (folder, links);
        assert!(are_unchanged || meridian_directory::FORMAT > directory);
    }
}
