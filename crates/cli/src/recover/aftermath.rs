//! What the last forced recovery did to which ids, and the copies that it set aside.

use std::collections::{BTreeMap, BTreeSet};

use meridian_directory::{Affected, Ids, Status};

pub fn print(status: &Status) {
    if status.has_recovered && status.is_reconciled() {
        print_ids(status);
    }
    let mut kept = BTreeMap::<_, Vec<_>>::new();
    for (server, copy) in status.kept_copies() {
        kept.entry(server).or_default().push(copy.region.0);
    }
    for (server, regions) in &kept {
        println!("{} keeps old copies of regions {regions:?}.", status.name_of(*server));
    }
    if !kept.is_empty() {
        println!("`meridian salvage` reads them, and `recover --drop-old-copies` deletes them.");
    }
}

fn print_ids(status: &Status) {
    // While a region changes owner, two servers may report it.
    let reports = status.servers.iter().flat_map(|it| &it.health).flat_map(|it| &it.affected);
    let homes: BTreeMap<_, _> = reports.map(|affected| (affected.home, affected)).collect();
    let list = |title: &str, kind: fn(&Affected) -> &Ids| {
        let count: usize = homes.values().map(|home| kind(home).count).sum();
        let ids: BTreeSet<_> = homes.values().flat_map(|home| &kind(home).first).collect();
        if count > 0 {
            let words = Vec::from_iter(ids.iter().map(ToString::to_string)).join(" ");
            let rest =
                if ids.len() < count { " and more, which the servers have logged" } else { "" };
            println!("{title} ({count}): {words}{rest}");
        }
        count
    };
    if list("Gone", |it| &it.gone) == 0 {
        println!("No object is known to be gone.");
    }
    list("Restored from a copy that may be old", |it| &it.restored);
    list("Had moved on, so an old record was dropped, with nothing lost", |it| &it.superseded);
}
