//! `meridian salvage`: reads the copies that a forced recovery didn't choose, or a damaged log.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::{Path, PathBuf},
};

use anyhow::{bail, ensure};
use meridian_backup::{Backup, Salvage, Salvaged, list_ids};
use meridian_directory::{ledger_format_of_folder, lock_folder, world_of_folder};
use meridian_region::{Gaps, Region, Unheard};
use meridian_replication::{Damage, Disk, Remnant};
use meridian_world::{RegionId, World};

use crate::{console, export::STANDARD_STREAM};

#[derive(clap::Args)]
pub struct Args {
    /// The data folder of a server that is stopped, a copy of it, or a `log.damaged` inside one.
    data: PathBuf,
    /// The file to write, in the format of `export`.
    file: PathBuf,
    /// Read the copies that were in use too, as for a damaged log or a folder that was refused.
    #[arg(long)]
    all: bool,
    #[command(flatten)]
    console: console::Args,
}

pub fn run(Args { data, file, all, console }: Args) -> anyhow::Result<()> {
    let folder = data.display();
    let (log, _lock) = if data.join("log").is_dir() {
        (data.join("log"), lock_folder(&data)?)
    } else if is_log(&data) {
        (data.clone(), lock_folder(&data)?)
    } else {
        bail!("{folder} is not a server's data folder, nor a log in one");
    };
    let (stored, mut damage) = Disk::read_log(&log)?;
    if let Some(damage) = &mut damage {
        damage.remnants.retain(|remnant| all || remnant.is_kept);
        warn(&log, damage);
    }
    let around = log.join("..");
    let marks = meridian_server::find_marks(&around, ledger_format_of_folder(&around))?;
    let marks = marks.or_as_found(|| stored.copies());
    let world = match world_of_folder(&data).or_else(|| world_of_folder(&around)) {
        Some(world) => world,
        None => console.open()?.status()?.world,
    };
    // A recovery makes versions leap, so a copy from after it would hide all that it lost.
    let mut batches = BTreeMap::<u32, Batch>::new();
    let mut add = |region: Region, is_whole: bool| {
        let recovery = if all { 0 } else { region.last_recovery() };
        batches.entry(recovery).or_default().add(region, is_whole);
    };
    let in_use = if all { 0 } else { stored.copies().count() - stored.kept_copies().count() };
    for (snapshot, entries) in stored.copies().skip(in_use) {
        let mut region = Region::restore(&marks.correct_snapshot(snapshot));
        entries.for_each(|entry| region.apply(&marks.correct_entry(entry), &mut Unheard));
        add(region, true);
    }
    for Remnant { region, snapshot, entries, has_gap, .. } in
        damage.into_iter().flat_map(|it| it.remnants)
    {
        let empty = || Region::new(region, world.land);
        let mut region = snapshot
            .map_or_else(empty, |snapshot| Region::restore(&marks.correct_snapshot(&snapshot)));
        let (mut gaps, mut is_whole) = (has_gap.then(Gaps::default), !has_gap);
        for entry in &entries {
            if region.can_apply(entry) {
                region.apply_across(gaps.as_mut(), &marks.correct_entry(entry), &mut Unheard);
            } else {
                is_whole = false;
            }
        }
        add(region, is_whole);
    }
    ensure!(!batches.is_empty() || !all, "{folder} holds no copy of any region");
    ensure!(
        !batches.is_empty(),
        "{folder} holds no copy that was set aside; --all reads those in use"
    );
    if batches.len() > 1 {
        let what = format!("{folder} has copies that {} recoveries have set aside", batches.len());
        ensure!(
            file != *STANDARD_STREAM,
            "{what}, and each needs a file; give a name in place of -"
        );
        eprintln!("{what}. Each gets a file, the oldest first.");
    } else if all && stored.kept_copies().next().is_some() {
        eprintln!(
            "warning: newer copies hide what those that were set aside have; read those without --all."
        );
    }
    for (batch, number) in batches.into_values().zip(1..) {
        let file =
            if number == 1 { file.clone() } else { file.with_added_extension(number.to_string()) };
        batch.save(&file, &world)?;
    }
    Ok(())
}

/// The copies that go into one file.
#[derive(Default)]
struct Batch {
    salvage: Salvage,
    copies: usize,
    whole: BTreeSet<RegionId>,
}

impl Batch {
    fn add(&mut self, region: Region, is_whole: bool) {
        let (stamp, land) = (region.stamp(), region.land());
        self.copies += 1;
        // A copy that has yet to get its snapshot has nothing.
        self.whole.extend((is_whole && stamp.0 > 0).then_some(region.id()));
        self.salvage.add(region.into_remains(), stamp, &land);
    }

    fn save(self, file: &Path, world: &World) -> anyhow::Result<()> {
        let lacks_regions = world.land.regions().filter(|it| !self.whole.contains(it)).collect();
        let Salvaged { backup, doubtful_deals, detached } = self.salvage.finish();
        let backup = Backup { lacks_regions, ..backup };

        crate::export::save(file, |file| backup.write(world, file))?;
        let (objects, copies) = (backup.items.len(), self.copies);
        crate::export::announce(file, &format!("Salvaged {objects} objects from {copies} copies"));
        warn_of_lacking(&backup.lacks_regions);
        for (deal, ids) in &doubtful_deals {
            let (deal, ids) = (deal.as_str(), list_ids(ids));
            eprintln!(
                "warning: the deal {deal:?} may be half made in the file. Check these objects: {ids}"
            );
        }
        if !detached.is_empty() {
            let ids = list_ids(&detached);
            eprintln!(
                "warning: these hidden parts are detached, or their parents would show them: {ids}"
            );
        }
        Ok(())
    }
}

pub fn warn_of_lacking(regions: &BTreeSet<RegionId>) {
    if !regions.is_empty() {
        let regions = Vec::from_iter(regions.iter().map(|it| it.0));
        eprintln!("warning: the file was salvaged, and lacks all or some of regions {regions:?}.");
    }
}

fn is_log(folder: &Path) -> bool {
    let mut files = folder.read_dir().into_iter().flatten().flatten();
    files.any(|file| file.path().extension().is_some_and(|it| it == "raftlog" || it == "rewrite"))
}

fn warn(log: &Path, damage: &Damage) {
    eprintln!(
        "warning: {} is damaged ({}). All that is sound is read.",
        log.display(),
        damage.cause
    );
    let with_gaps = damage.remnants.iter().filter(|remnant| remnant.has_gap);
    let with_gaps = Vec::from_iter(with_gaps.map(|remnant| remnant.region.0));
    if !with_gaps.is_empty() {
        eprintln!(
            "Changes of regions {with_gaps:?} are lost, so their objects may be missing, out of \
             date, or back after a deletion."
        );
    }
    if damage.has_unknown_losses {
        eprintln!(
            "The log lacks its last writes, or others whose regions aren't known. That is usual \
             in a copy of a running server's folder."
        );
    }
}
