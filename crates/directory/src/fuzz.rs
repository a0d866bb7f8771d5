use meridian_fuzz::{Grammar, fuzz_decoder};
use meridian_world::{RegionId, ServerId, World};

use crate::{
    Ledger, Owned, Profile, Report, Status, document,
    store::{Commit, Entry, Request, Revision},
};

fn report(name: &str) -> Report {
    let [name, peer_address, client_url, admin_url, domain] = [name; 5].map(str::to_owned);
    let mut report = Report::new(Profile { name, peer_address, client_url, admin_url, domain }, 9);
    report.pid = 1;
    let voters = [0, 1].map(ServerId)[..].into();
    report.health.owned.push(Owned {
        region: RegionId(1),
        load: Some(5),
        voters,
        ..Owned::default()
    });
    report
}

/// etcd's values and the data folder's copy of the ledger have no checksum, and people edit them.
#[test]
fn directory_documents() {
    let world = "name = 'town'\nregions = [2, 1]\nregion_side_m = 256\nthreshold = 0.02";
    let ledger = Ledger::found(7, World::from_toml(world).unwrap(), &["a", "b"].map(report));
    let (key, revision) = ("ledger".to_owned(), Revision(4));
    let (guards, value) = (vec![(key.clone(), revision)], Some("{}".to_owned()));
    let commit = Commit { guards, key: key.clone(), value, is_durable: true };
    let answer = Ok::<_, String>([Entry { key, value: "{}".to_owned(), revision }]);
    let valid = [
        document::encode(&ledger),
        document::encode(&report("a")),
        document::encode(&Request::Commit(commit)),
        document::encode(&answer),
    ];
    fuzz_decoder("directory documents", Grammar::Text, &valid, |input| {
        let text = &String::from_utf8_lossy(input);
        if let Ok(mut ledger) = document::decode::<Ledger>("", text) {
            if ledger.check("").is_err() {
                return false;
            }
            Status::new(&ledger, vec![report("a")], None);
            _ = ledger.drain("a");
            ledger.replan(&vec![1; ledger.world.land.region_count()]);
            ledger.map().world.land.area();
        } else if let Ok(report) = document::decode("", text) {
            Status::new(&ledger, vec![report], None);
        } else {
            return document::decode::<Request>("", text).is_ok()
                || document::decode::<Result<Vec<Entry>, String>>("", text).is_ok();
        }
        true
    });
}
