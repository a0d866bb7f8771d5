//! The flags of `meridian import` that narrow `--replace`, and what a dry run prints.

use std::ops::RangeInclusive;

use anyhow::Context;
use meridian_backup::{Item, Preview, Scope};
use meridian_world::{Account, Area, Filter, Layer, ObjectId, Ruling, SavedRule};

#[derive(clap::Args)]
#[command(next_help_heading = "With --replace")]
#[group(requires = "replace")]
pub struct RollbackFlags {
    /// List what would be deleted, put back and created, and change nothing.
    #[arg(long)]
    pub dry_run: bool,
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
    /// Also put back what stands in the area and has changed owner.
    #[arg(long)]
    undo_sales: bool,
}

impl RollbackFlags {
    pub fn scope(&self) -> Scope {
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

pub fn print(Preview { deleted, put_back, created, parcels, .. }: &Preview) {
    for (verb, items) in [("delete", deleted), ("put back", put_back), ("create", created)] {
        for Item { object, layer, world, .. } in items {
            let owner = object.data.extras().rules.owner.as_ref();
            let owner =
                owner.map_or("no owner".to_owned(), |it| format!("owner {:?}", it.as_str()));
            println!(
                "{verb} {}: at {},{} on layer {layer}, {owner}",
                object.id, world.place.x, world.place.y
            );
        }
    }
    for rule in parcels {
        if let SavedRule::Ruling(Ruling::Parcel(parcel)) = rule {
            let Area { min: [min_x, min_y], max: [max_x, max_y] } = parcel.area;
            let layer = parcel.only_layer.map(|it| format!(" on layer {it}")).unwrap_or_default();
            println!("set the parcel {min_x},{min_y},{max_x},{max_y}{layer}");
        }
    }
    let [deleted, put_back, created] = [deleted, put_back, created].map(Vec::len);
    println!(
        "Nothing was changed. It would delete {deleted} objects, put {put_back} back, and create {created}."
    );
}
