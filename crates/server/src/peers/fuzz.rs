use meridian_fuzz::{Grammar, fuzz_decoder};
use meridian_placement::{Contact, DataFolder, Identity};
use meridian_world::{ServerId, World};

use super::{
    greeting::Greeting,
    inlet::Lane,
    link::{Batch, take_packets},
};

#[test]
fn links_and_greetings() {
    let world = "name = 'town'\nregions = [4, 2]\nregion_side_m = 256\nthreshold = 0.02";
    let ours = Greeting {
        cluster: 7,
        world: World::from_toml(world).unwrap(),
        from: ServerId(0),
        lane: Lane::Hosts,
        incarnation: 5,
        address: "10.0.0.1:6400".to_owned(),
        folder: Some(DataFolder { id: 9, since: 1 }),
        identity: Identity::default(),
        revision: 1,
        last_recovery: 0,
        contact: Contact::Confirmed,
    };
    let mut batch = Batch::default();
    batch.push(Greeting { from: ServerId(1), ..ours.clone() }.encode().into());
    batch.push("a packet".into());
    let valid = Vec::from_iter(batch.parts().iter().flat_map(|part| part.iter().copied()));
    fuzz_decoder("links and greetings", Grammar::Varints, &[valid], |input| {
        let (mut partial, mut packets) = (Vec::new(), Vec::new());
        for read in input.chunks(29) {
            let Ok(completed) = take_packets(&mut partial, read) else { return false };
            packets.extend(completed);
        }
        // A mutant whose length is wrong is still worth a look.
        _ = ours.check(input.get(4..).unwrap_or_default(), None);
        packets.first().is_some_and(|first| ours.check(first, None).is_ok())
    });
}
