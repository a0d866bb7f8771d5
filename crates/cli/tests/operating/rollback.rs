//! Undoing a griefer's work, and nobody else's.

use meridian_backup::{Doubt, Export};
use meridian_client::Client;
use meridian_world::{Area, ExtrasPatch, Layer, ObjectId, Offset, Patch, Pose, RulesPatch};

use crate::{
    one_area::{at, carry_out, left, plan, states},
    stage::{Stage, assert_says},
};

pub const PLOT: Area = Area { min: [10_000; 2], max: [30_000; 2] };
pub const REPLACE: &str = "import world.jsonl --area 10000,10000,30000,30000 --replace";
const HOUSE: u64 = 1;
/// It hangs in the house, and has a tassel.
const SWORD: u64 = 2;
const TASSEL: u64 = 3;
const BELL: u64 = 4;
const GEM: u64 = 5;
/// On layer 7.
const SOFA: u64 = 6;
/// It stood outside the plot.
const SHIELD: u64 = 7;
/// Eve owns the first, and has made the second.
const WALL: u64 = 8;
const JUNK: u64 = 501;
/// On layer 7.
const LAMP: u64 = 9;

pub async fn sell(client: &Client, id: u64, owner: &str) {
    let rules = RulesPatch { owner: Some(Some(owner.into())), ..RulesPatch::default() };
    client.set_rules(ObjectId(id), rules).await.unwrap();
}

pub async fn hide(client: &Client, id: u64) {
    let patch = ExtrasPatch { layer: Some(Layer(7)), ..ExtrasPatch::default() };
    client.update(ObjectId(id), patch.into()).await.unwrap();
}

async fn build(client: &Client) {
    for (id, x_m) in [(HOUSE, 20), (GEM, 21), (SOFA, 22), (SHIELD, 50)] {
        client.create(ObjectId(id), at(x_m), b"").await.unwrap();
    }
    let beside = Pose { place: Offset::new(1000, 0, 0).into(), ..at(0) };
    for (id, parent) in [(SWORD, HOUSE), (TASSEL, SWORD), (BELL, HOUSE)] {
        client.create_child(ObjectId(id), ObjectId(parent), beside, b"").await.unwrap();
    }
    sell(client, SWORD, "ada").await;
    sell(client, BELL, "ada").await;
    hide(client, SOFA).await;
}

/// A world that has had trade, building and griefing since its export.
fn griefed() -> (Stage, Client) {
    let mut stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(build(&client));
    stage.run("export world.jsonl").unwrap();
    stage.runtime.block_on(async {
        for (id, x_m) in [(HOUSE, 11), (SOFA, 23), (SHIELD, 24)] {
            client.move_to(ObjectId(id), at(x_m).place).await.unwrap();
        }
        for id in [WALL, JUNK, LAMP] {
            client.create(ObjectId(id), at(25), b"").await.unwrap();
        }
        for (id, owner) in [(SWORD, "bob"), (SHIELD, "bob"), (WALL, "eve")] {
            sell(&client, id, owner).await;
        }
        hide(&client, LAMP).await;
        for id in [GEM, BELL] {
            client.delete(ObjectId(id)).await.unwrap();
        }
    });
    (stage, client)
}

/// The ids that a dry run says it would delete, put back and create.
fn planned(stage: &mut Stage, flags: &str) -> [Vec<u64>; 3] {
    let said = stage.run(format!("{REPLACE} --dry-run {flags}").trim_end()).unwrap();
    ["delete ", "put back ", "create "].map(|verb| {
        said.lines()
            .filter_map(|it| it.strip_prefix(verb)?.split_once(':')?.0.parse().ok())
            .collect()
    })
}

#[test]
fn a_dry_run_lists_what_each_flag_would_do_and_changes_nothing() {
    let (mut stage, client) = griefed();
    let before = stage.runtime.block_on(states(&client));
    for (flags, deleted, put_back, created) in [
        ("", &[WALL, LAMP, JUNK][..], &[HOUSE, SOFA][..], &[BELL, GEM][..]),
        ("--undo-sales", &[WALL, LAMP, JUNK], &[HOUSE, SWORD, TASSEL, SOFA], &[BELL, GEM]),
        ("--layer 0", &[WALL, JUNK], &[HOUSE], &[BELL, GEM]),
        ("--layer 7", &[LAMP], &[SOFA], &[]),
        ("--owner eve", &[WALL], &[], &[]),
        ("--owner eve --ids 500..599", &[WALL, JUNK], &[], &[]),
        ("--owner ada", &[], &[], &[BELL]),
        ("--spare 5..6,501 --spare-owner eve", &[LAMP], &[HOUSE], &[BELL]),
        ("--spare 1", &[WALL, LAMP, JUNK], &[SOFA], &[GEM]),
    ] {
        assert_eq!(planned(&mut stage, flags), [deleted, put_back, created], "{flags}");
    }
    for (flags, complaint) in [
        ("--spare 9..3", "lower id first"),
        ("--spare sword", "write an id"),
        ("--ids 0", "write an id"),
        ("--owner=", "1 to 256 bytes"),
        ("--layer 4294967295", "--layer"),
    ] {
        assert_says(&stage.run(&format!("{REPLACE} {flags}")).unwrap_err(), complaint);
    }
    for flags in ["--dry-run", "--layer 7", "--spare 1"] {
        assert_says(&stage.run(&format!("import world.jsonl {flags}")).unwrap_err(), "--replace");
    }
    assert_eq!(stage.runtime.block_on(states(&client)), before);
}

#[test]
fn what_was_sold_or_is_on_another_layer_or_is_spared_stays_as_it_is() {
    let (mut stage, client) = griefed();
    let read = |stage: &Stage, id| stage.runtime.block_on(client.read(ObjectId(id))).ok();
    let untouched = |stage: &Stage| [TASSEL, GEM, SOFA, SHIELD, LAMP].map(|id| read(stage, id));
    let before = untouched(&stage);

    stage.run(&format!("{REPLACE} --owner ada")).unwrap();
    assert_eq!(read(&stage, BELL).unwrap().data.parent(), Some(ObjectId(HOUSE)));
    assert_eq!(read(&stage, HOUSE).unwrap().pose, at(11));

    let said = stage.run(&format!("{REPLACE} --layer 0 --spare {GEM}")).unwrap();
    assert_says(&said, "changed owner, or are parts of what has, and are left alone: 2, 3, 7");
    assert_eq!(untouched(&stage), before);
    let sword = read(&stage, SWORD).unwrap();
    assert_eq!((sword.pose, &sword.data.extras().rules.owner), (at(12), &Some("bob".into())));
    assert_eq!(read(&stage, HOUSE).unwrap().pose, at(20));
    assert_eq!([WALL, JUNK].map(|id| read(&stage, id)), [None, None]);
}

#[test]
fn so_does_what_the_file_has_outside_the_area_or_in_a_hand() {
    const ADA: ObjectId = ObjectId(100);
    const DAGGER: ObjectId = ObjectId(10);
    let mut stage = Stage::new(1);
    let client = stage.connect();
    let beside = Pose { place: Offset::new(500, 0, 0).into(), ..at(0) };
    let _ada = stage.runtime.block_on(async {
        build(&client).await;
        let ada = Client::log_in(stage.config(), ADA, at(20), b"").await.unwrap();
        client.create_child(DAGGER, ADA, beside, b"").await.unwrap();
        sell(&client, DAGGER.0, "ada").await;
        client.create(ObjectId(LAMP), at(51), b"").await.unwrap();
        ada
    });
    stage.run("export world.jsonl").unwrap();
    stage.runtime.block_on(async {
        // One now hangs on junk, and junk on the other. The lamp's id has gone to a new object.
        client.create(ObjectId(WALL), at(25), b"").await.unwrap();
        client.update(DAGGER, Patch::attach(ObjectId(WALL))).await.unwrap();
        client.move_to(ObjectId(SHIELD), at(24).place).await.unwrap();
        client.create_child(ObjectId(JUNK), ObjectId(SHIELD), beside, b"").await.unwrap();
        client.delete(ObjectId(LAMP)).await.unwrap();
        client.create(ObjectId(LAMP), at(26), b"").await.unwrap();
    });
    assert_eq!(planned(&mut stage, ""), [vec![WALL, LAMP], vec![], vec![]]);

    let said = stage.run(REPLACE).unwrap();
    assert_says(&said, "in a hand when the file was made, and are left alone: 7, 10, 501");
    let read = |id| stage.runtime.block_on(client.read(ObjectId(id))).ok();
    assert_eq!([WALL, LAMP].map(read), [None, None]);
    assert_eq!(read(JUNK).unwrap().data.parent(), Some(ObjectId(SHIELD)));
    assert_eq!(read(SHIELD).unwrap().pose, at(24));
    assert_eq!(read(DAGGER.0).unwrap().data.extras().rules.owner, Some("ada".into()));
}

#[test]
fn so_does_what_is_sold_after_the_world_was_read() {
    let stage = Stage::new(1);
    let client = stage.connect();
    stage.runtime.block_on(async {
        build(&client).await;
        let export = Export::take(&client, |_| ()).await.unwrap();
        client.move_to(ObjectId(HOUSE), at(11).place).await.unwrap();
        let replacement = plan(&client, &export, PLOT).await;
        sell(&client, SWORD, "bob").await;
        let expected = states(&client).await;

        let done = carry_out(replacement, &client).await;
        assert_eq!(states(&client).await, expected);
        assert_eq!(left(&done), [HOUSE, SWORD, TASSEL, BELL].map(|id| (id, Doubt::Overtaken)));
    });
}

#[test]
fn a_part_that_is_put_down_is_named_by_the_dry_run_and_the_real_one() {
    // At 200 m the house is far from the plot, and is fetched back.
    for (x_m, flags, loose) in [
        (11, "--owner ada", &[][..]),
        (200, "--owner ada", &[]),
        (11, "--spare 2,4", &[SWORD, BELL]),
        (11, "--layer 0", &[]),
    ] {
        let mut stage = Stage::new(1);
        let client = stage.connect();
        stage.runtime.block_on(async {
            build(&client).await;
            sell(&client, HOUSE, "ada").await;
        });
        stage.run("export world.jsonl").unwrap();
        stage.runtime.block_on(client.move_to(ObjectId(HOUSE), at(x_m).place)).unwrap();

        let ids = Vec::from_iter(loose.iter().map(u64::to_string)).join(", ");
        for dry_run in [" --dry-run", ""] {
            let said = stage.run(&format!("{REPLACE} {flags}{dry_run}")).unwrap();
            let named = said
                .lines()
                .find_map(|it| it.strip_prefix("These parts are put down")?.split_once(": "));
            assert_eq!(named.map_or("", |it| it.1), ids, "{flags}{dry_run}: {said}");
        }
        let read = |id| stage.runtime.block_on(client.read(ObjectId(id))).unwrap();
        assert_eq!(read(HOUSE).pose, at(20));
        let is_loose = |id: &u64| read(*id).data.parent().is_none();
        assert_eq!(Vec::from_iter([SWORD, TASSEL, BELL].into_iter().filter(is_loose)), loose);
    }
}
