//! Finding out which [`Marks`] a folder's log has.
//!
//! Two programs wrote folders of format 4, and two of format 5. Only the format of the folder's ledger tells
//! them apart, and joining converts that. So the answer is kept as an empty file, for as long as the log is.
//! Release 0.1.0 converted the ledger and kept no answer. Then [the log's bytes](Marks::or_as_found) must tell.

use std::path::Path;

use anyhow::{Result, bail};
use meridian_region::Marks;

use crate::folder;

const FILES: [(Marks, &str); 2] =
    [(Marks::Early4, "early-format-4"), (Marks::Early5, "early-format-5")];

/// The marks in the log of the folder `data`, whose ledger has that format. It changes nothing.
pub fn find_marks(data: &Path, ledger_format: Option<u32>) -> Result<Marks> {
    Ok(match (folder::format_of(data), ledger_format) {
        (Some(4), Some(1)) => Marks::Early4,
        (Some(5), Some(2)) => Marks::Early5,
        (Some(format @ (4 | 5)), None) => bail!(
            "the membership.json in {} is missing or damaged, and a log of format {format} can't be \
             read without it. Run the release that wrote it once more, which restores that file, or \
             start with an empty folder",
            data.display()
        ),
        _ => saved_marks(data),
    })
}

/// Must come before the folder's ledger is converted.
pub fn save_marks(data: &Path, marks: Marks) -> Result<()> {
    if let Some((_, name)) = FILES.iter().find(|(early, _)| *early == marks) {
        meridian_files::replace(&data.join(name), |_| Ok(()))?;
    }
    Ok(())
}

pub(crate) fn saved_marks(data: &Path) -> Marks {
    let saved = FILES.iter().find(|(_, name)| data.join(name).exists());
    saved.map_or(Marks::Usual, |(marks, _)| *marks)
}
