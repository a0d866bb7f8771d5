//! Damage to the files of every server at once.

use std::{fs, ops::Range, path::Path};

use meridian_world::{ObjectId, Version};

use crate::stage::{Stage, Traffic, assert_says};

const IDS: Range<u64> = 1_000..1_045;

fn data(id: u64) -> Vec<u8> {
    format!("<object {id}>").into_bytes()
}

/// Flips the `bits` in the last byte of the first `text` in a file.
pub fn flip(file: &Path, text: &[u8], bits: u8) {
    let mut bytes = fs::read(file).unwrap();
    let at = bytes.windows(text.len()).position(|window| window == text).unwrap();
    bytes[at + text.len() - 1] ^= bits;
    fs::write(file, bytes).unwrap();
}

#[test]
fn with_another_region_damaged_on_each_server_nothing_is_lost_and_salvage_reads_the_rest() {
    let mut stage = Stage::new(3);
    stage.settle();
    let (client, land) = (stage.connect(), stage.cluster.map().unwrap().world.land);
    for id in IDS {
        // In its home region, an object's data is in just one record.
        let pose = Traffic::pose(ObjectId(0), Version(land.home_of(ObjectId(id)).0.into()));
        stage.runtime.block_on(client.create(ObjectId(id), pose, &data(id))).unwrap();
    }
    stage.settle();
    (0..3).for_each(|server| stage.cluster.kill(server));
    for server in 0..3 {
        let id = IDS.into_iter().find(|id| land.home_of(ObjectId(*id)).index() == server).unwrap();
        let file = |name| stage.cluster.data_dir(server).join(name);
        // One bit would be found and mended.
        flip(&file("log/0000000000000001.raftlog"), &data(id), 0b11);
        flip(&file("identity.toml"), format!("server = {server}").as_bytes(), 1);
        flip(&file("membership.json"), b"town", 1);
        stage.cluster.restart(server).unwrap();
    }
    stage.settle();
    let client = stage.connect();
    for id in IDS {
        let object = stage.runtime.block_on(client.read(ObjectId(id))).unwrap();
        assert_eq!(object.data[..], data(id));
    }

    let damaged = stage.cluster.data_dir(0).join("log.damaged");
    let said = stage.run(&format!("salvage --all {} sound.jsonl", damaged.display())).unwrap();
    assert_says(&said, "Changes of regions [0] are lost");
    assert_says(&said, "Salvaged 44 objects from 9 copies");
    let replace = "import sound.jsonl --replace --dry-run --area";
    assert_says(&stage.run(&format!("{replace} 0,0,9,9")).unwrap_err(), "lacks region 0");
    stage.run(&format!("{replace} 100000,0,100009,9")).unwrap();
}
