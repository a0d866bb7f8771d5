//! Reading a whole log, and judging which of its copies may have lost anything.
//!
//! A damaged record may no longer say whose it was. But each region's records are numbered, and
//! each write says how many there have been in all. If the regions' last numbers add up to that,
//! every lost record is accounted for. If not, the rest may have been any region's last, unless
//! that region has a record further on.

use std::{collections::BTreeSet, ops::RangeInclusive, path::Path};

use meridian_world::RegionId;

use super::{
    DiskError, FORMAT, OLDEST_FORMAT,
    copy::Remnant,
    failed,
    only_copy::LoneRegions,
    scan::{Scan, Scope},
    span::Condition,
    tail::Tail,
    tally::Tally,
};
use crate::{
    Stored,
    upkeep::number_of,
    usage::{REWRITTEN, Usage},
};

/// What is wrong with a log.
#[derive(Debug)]
pub struct Damage {
    /// The first thing that was found.
    pub cause: String,
    /// What is left of each copy that may have lost something.
    pub remnants: Vec<Remnant>,
    /// Whether records of unknown regions are missing, so that whole copies may have vanished.
    pub has_unknown_losses: bool,
}

impl Damage {
    /// Whether every copy is provably as it was saved.
    pub fn is_harmless(&self) -> bool {
        self.remnants.is_empty() && !self.has_unknown_losses
    }
}

/// All that a log holds, up to its last whole write.
#[derive(Default)]
pub(crate) struct Contents {
    /// The copies that have provably lost nothing.
    pub(super) stored: Stored,
    /// If there is any, the engine must not be shown the log, and the other fields mean nothing.
    pub(super) damage: Option<Damage>,
    pub(super) usage: Usage,
    pub(super) lone_regions: LoneRegions,
    /// How many records it has ever been given.
    pub(super) records: u64,
    /// For each group, the numbers of the records that aren't garbage.
    pub(super) needed: Vec<(u64, RangeInclusive<u64>)>,
    /// The regions that need a record with no checksum of its own.
    pub(super) lacking_checksums: BTreeSet<RegionId>,
    pub tails: Vec<Tail>,
}

impl Contents {
    pub fn read(path: &Path) -> Result<Self, DiskError> {
        let cause = match Self::read_within(path, Scope::InUse, None)? {
            Self { damage: Some(damage), .. } => damage.cause,
            sound => return Ok(sound),
        };
        Self::read_within(path, Scope::Everything, Some(cause))
    }

    fn read_within(path: &Path, scope: Scope, cause: Option<String>) -> Result<Self, DiskError> {
        let (tallied, last_numbers) = Tally::read(path);
        let mut scan = Scan::of(path, scope, tallied).map_err(|error| failed(path, error))?;
        if let Some(found) = scan.format.filter(|it| !(OLDEST_FORMAT..=FORMAT).contains(it)) {
            return Err(DiskError::Format { path: path.into(), found });
        }
        // The tally may lag, so it can't say where a log ended that falls short of it.
        let has_lost_end = scan.last_appended.is_some_and(|last| {
            last == Condition::Illegible || tallied > Some(scan.count.max(scan.accounted_for()))
        });
        for (group, number) in last_numbers {
            scan.groups.entry(group).or_default().add(number, None);
        }
        let (records, written) = (scan.accounted_for(), scan.count.max(tallied.unwrap_or(0)));
        // More records than were written: a client's data has passed for one, inside the damage.
        let is_nothing_known = has_lost_end || (records > written && scan.flaw.is_some());
        let has_unknown_losses = is_nothing_known || records < written;

        let mut contents = Self { records, tails: scan.tails, ..Self::default() };
        let (mut remnants, mut is_complete) = (Vec::new(), !has_unknown_losses);
        for (group, records) in scan.groups {
            let key = RegionId(group as u32);
            is_complete &= records.is_complete();
            contents.needed.push((group, records.first_needed()..=records.last_number()));
            let replayed = records.replay(key, |sound| {
                let file = sound.place.map_or(REWRITTEN, |(file, _)| number_of(file));
                contents.usage.add(&sound.record, sound.size_bytes as u64, file);
                contents.lone_regions.follow(&sound.record);
                contents.lacking_checksums.extend((!sound.has_checksum).then_some(key));
            });
            let is_end_known =
                !has_unknown_losses || (!is_nothing_known && scan.seen_after_gap.contains(&group));
            match replayed.judge(is_end_known) {
                Ok(whole) => contents.stored.regions.extend(whole.regions),
                Err(remnant) => remnants.push(remnant),
            }
        }
        let is_short = !is_complete || !remnants.is_empty();
        let shortfall = is_short.then(|| "records that were fsynced are missing".to_owned());
        let cause = scan.flaw.or(cause).or(shortfall);
        contents.damage = cause.map(|cause| Damage { cause, remnants, has_unknown_losses });
        Ok(contents)
    }
}
