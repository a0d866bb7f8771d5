use meridian_fuzz::{Grammar, fuzz_decoder};
use meridian_world::{RegionId, ServerId, World};

use crate::{
    Ledger, Owned, Profile, Report, Status, document,
    store::{Commit, Entry, Request, Revision},
};

fn report(name: &str) -> Report {
    let [name, peer_address, client_url, admin_url, domain] = [name; 5].map(str::to_owned);
    let profile = Profile { name, peer_address, client_url, admin_url, domain, kernel: None };
    let mut report = Report::new(profile, 9);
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

/// In format 1, etcd's values and the data folder's copy of the ledger have no checksum.
fn in_format_1(body: &impl serde::Serialize) -> String {
    format!(r#"{{"format":1,"body":{}}}"#, serde_json::to_string(body).unwrap())
}

#[test]
fn directory_documents() {
    let world = "name = 'town'\nregions = [2, 1]\nregion_side_m = 256\nthreshold = 0.02";
    let ledger = Ledger::found(7, World::from_toml(world).unwrap(), &["a", "b"].map(report));
    let (key, revision) = ("ledger".to_owned(), Revision(4));
    let (guards, value) = (vec![(key.clone(), revision)], Some("{}".to_owned()));
    let commit = Commit { guards, key: key.clone(), value, is_durable: true };
    let answer = Ok::<_, String>([Entry { key, value: "{}".to_owned(), revision }]);
    let valid = [
        in_format_1(&ledger),
        in_format_1(&report("a")),
        in_format_1(&Request::Commit(commit)),
        in_format_1(&answer),
        document::encode(&ledger),
    ];
    fuzz_decoder("directory documents", Grammar::Text, &valid, |input| {
        let text = &String::from_utf8_lossy(input);
        if let Ok((ledger, format)) = document::decode_with_format::<Ledger>("", text) {
            let Ok(mut ledger) = ledger.take_over("", format) else { return false };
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
