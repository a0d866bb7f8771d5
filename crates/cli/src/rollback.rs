//! `meridian import --replace`: rolls one area back.

mod report;
mod shelf;

use std::{
    io::{self, Write},
    ops::RangeInclusive,
    path::Path,
    thread,
};

use anyhow::Context;
use meridian_backup::{Baseline, Export, RolledBack, Scope, Target, Verb};
use meridian_world::{Account, Area, Filter, Layer, ObjectId};

use self::shelf::{Label, Shelf};
use crate::connection::{Connection, progress};

#[derive(clap::Args)]
#[command(next_help_heading = "With --replace")]
#[group(requires = "replace")]
pub struct RollbackFlags {
    /// Print the plan, and change nothing.
    #[arg(long)]
    dry_run: bool,
    /// Only what is on this layer, in the file or in the world.
    #[arg(long, value_parser = clap::value_parser!(u32).range(..i64::from(Layer::CAMERA.0)))]
    layer: Option<u32>,
    /// Only what this account owns, in the file or in the world.
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    owner: Option<Account>,
    /// Only, or with --owner also, what has no owner and one of these ids. What a player has made has its token's.
    #[arg(long, value_name = "FIRST..LAST", value_parser = parse_ids)]
    ids: Option<RangeInclusive<ObjectId>>,
    /// Leave these ids and their parts as they are, even if they are missing.
    #[arg(long, value_name = "ID,FIRST..LAST", value_parser = parse_ids, value_delimiter = ',')]
    spare: Vec<RangeInclusive<ObjectId>>,
    /// The same for all that this account owns. It may be given several times.
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account)]
    spare_owner: Vec<Account>,
    /// Also put back what stands in the area and has changed owner, or private or reserved values.
    #[arg(long)]
    undo_sales: bool,
}

impl RollbackFlags {
    fn scope(&self) -> Scope {
        let ids = self.ids.clone().map(RangeInclusive::into_inner);
        Scope {
            only: Filter {
                owner: self.owner.clone(),
                ids,
                layer: self.layer.map(Layer),
                area: None,
            },
            spared_ids: self.spare.clone(),
            spared_owners: self.spare_owner.clone(),
            undoes_sales: self.undo_sales,
        }
    }
}

fn parse_account(text: &str) -> anyhow::Result<Account> {
    let account = Account::from(text);
    account.validate().ok().context("an account has 1 to 256 bytes")?;
    Ok(account)
}

fn parse_ids(text: &str) -> anyhow::Result<RangeInclusive<ObjectId>> {
    let (first, last) = text.split_once("..").unwrap_or((text, text));
    let id = |text: &str| text.trim().parse().ok().map(ObjectId).filter(|it| it.is_legal());
    let (first, last) =
        id(first).zip(id(last)).context("write an id, or a range such as 100..199")?;
    anyhow::ensure!(first <= last, "write the lower id first");
    Ok(first..=last)
}

pub fn run(
    flags: &RollbackFlags,
    connection: &Connection,
    (backup, path): (&Export, Option<&Path>),
    area: Area,
    baseline: Baseline,
) -> anyhow::Result<()> {
    let servers = connection.known_servers()?;
    connection.run(async |client| {
        let world = client.world();
        let target = Target::new(backup, area, flags.scope(), &world.land).await?;
        let shelf = Shelf::new(path, Label::new(&world, servers, target.checksum().await?));
        let unfinished = shelf.find()?;
        let earlier = unfinished.as_ref().map(|(_, plan)| plan);
        let rollback = target.plan_since(&client, baseline, earlier).await?;
        let mut text = String::new();
        if let Some((saved, _)) = &unfinished {
            text = format!(
                "This is what is left of the interrupted plan in {}. To roll back what has changed \
                 since that was made, run the command again afterwards.\n",
                saved.path().display()
            );
        }
        text += &report::plan(rollback.plan());
        if flags.dry_run {
            println!("{text}{}", report::totals(rollback.plan()));
            return Ok(());
        }
        let saved = match unfinished {
            Some((saved, _)) => saved,
            None => shelf.save(rollback.plan())?,
        };
        // A slow reader, such as a pager, must not let the plan grow stale.
        let printer = thread::spawn(move || io::stdout().write_all(text.as_bytes()));
        let creations = rollback.plan().steps.values().filter(|it| it.verb != Verb::Delete);
        let bar = progress(creations.count(), "objects");
        let outcome = rollback.carry_out(&client, |done| bar.set_position(done)).await;
        bar.finish_and_clear();
        if outcome.is_ok() {
            saved.remove()?;
        }
        let printed = printer.join().expect("it only writes");
        let RolledBack { deleted, imported, spared, spared_parcels } = outcome?;
        printed.context("the area was rolled back, but its plan couldn't be printed")?;
        println!("Deleted {deleted} objects.");
        print!("{}{}", report::spared(&spared), report::spared_parcels(&spared_parcels));
        crate::import::report(&imported)
    })
}
