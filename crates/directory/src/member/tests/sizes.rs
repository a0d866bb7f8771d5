//! The directory's values in the largest cluster.

use std::sync::Arc;

use meridian_world::{Moment, ServerId, World};

use super::memory::Memory;
use crate::{
    Directory, Ledger, Profile, Report,
    election::Candidate,
    store::{Revision, Store},
    unused_recoveries::Unused,
};

/// etcd's default for `--max-request-bytes`.
const MAX_VALUE_BYTES: usize = 3 << 19;

fn report(server: u64) -> Report {
    let host = format!("meridian-{server:04}.world.eu-central-1.example.com");
    let profile = Profile {
        name: format!("{host}:6400"),
        peer_address: format!("{host}:6400"),
        client_url: format!("wss://{host}:7400"),
        admin_url: format!("http://{host}:8400"),
        domain: format!("eu-central-1-rack-{:02}", server % 50),
        kernel: None,
    };
    Report { folder: u64::MAX - server, ..Report::new(profile, u64::MAX - server) }
}

#[test]
fn each_fits_etcd_with_1000_silent_servers_after_five_recoveries_of_every_region() {
    let world = "name = 'city'\nregions = [128, 128]\nregion_side_m = 256\nthreshold = 0.02";
    let reports = Vec::from_iter((0..1000).map(report));
    let mut ledger = Ledger::found(u64::MAX, World::from_toml(world).unwrap(), &reports);
    println!("a new ledger: {} bytes", crate::document::encode(&ledger).len());
    let regions = Vec::from_iter(ledger.world.land.regions());
    for regions in regions.chunks(16).cycle().take(5 * 1024) {
        let number = ledger.history.add_recovery(u64::MAX, 1_000_000, regions);
        let (server, identity) = (ServerId(999), ledger.history.identity());
        let regions = regions.iter().map(|&region| (region, 999_999)).collect();
        ledger.unused_recoveries.add(number, Unused { server, identity, regions });
    }
    let store = Arc::new(Memory::default());
    let directory = Directory { store: store.clone() };
    directory.write_ledger(&ledger.put_back(1_000_000), Revision::ABSENT, None).unwrap();
    let mut candidate = Candidate::new(directory, "coordinator".into());
    for second in [0, 3, 6, 9] {
        candidate.take_turn(Moment(second * 1_000_000)).unwrap();
    }
    for entry in store.read("").unwrap() {
        let key = &entry.key;
        println!("{key}: {} bytes", entry.value.len());
        assert!(entry.value.len() < MAX_VALUE_BYTES * 3 / 4, "{key}");
    }
}
