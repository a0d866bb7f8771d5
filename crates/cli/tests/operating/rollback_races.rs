//! What the game sells, loots or deletes after a rollback has made its plan.

use std::{collections::BTreeSet, io::ErrorKind};

use meridian_backup::{Baseline, Doubt, Export, Scope, Target};
use meridian_client::Client;
use meridian_world::{Area, ObjectId, Parcel, Patch, Ruling, SavedRule};

use crate::{
    one_area::{at, carry_out, left, plan},
    rollback::{PLOT, sell},
    rollback_plans::{RACK, SWORD, edited, fill},
    slow_imports::try_slowly,
    stage::assert_says,
    stored_rules::export,
};

/// Puts gold into one object, exports the world, and shoves the rack.
async fn shoved(client: &Client, filled: ObjectId) -> Export {
    fill(client, filled).await;
    let file = Export::take(client, |_| ()).await.unwrap();
    client.move_to(RACK, at(22).place).await.unwrap();
    file
}

#[test]
fn a_shoved_thing_that_the_game_deletes_while_the_file_is_read_stays_deleted() {
    let (stage, client) = edited(async |_| ());
    let file = stage.runtime.block_on(shoved(&client, RACK)).load().unwrap();
    let said = try_slowly(&stage, &file, &["--area", "0,0,90000,90000", "--replace"], || {
        stage.runtime.block_on(client.delete_with_children(RACK)).unwrap();
    });
    assert_eq!(export(&stage).items.len(), 0);
    assert_says(&said.unwrap(), "since the plan was made, and are left alone: 1, 2\n");
}

#[test]
fn so_does_one_that_it_deletes_once_the_plan_is_made_or_before_a_repeat() {
    for (looted, is_repeated) in [(RACK, false), (SWORD, false), (RACK, true), (SWORD, true)] {
        let (stage, client) = edited(async |_| ());
        stage.runtime.block_on(async {
            let file = shoved(&client, looted).await;
            let mut rollback = plan(&client, &file, PLOT).await;
            client.delete_with_children(looted).await.unwrap();
            if is_repeated {
                let land = client.world().land;
                let target = Target::new(&file, PLOT, Scope::default(), &land).await.unwrap();
                let world = Baseline::read(&client).await.unwrap();
                rollback = target.plan(world, Some(rollback.plan())).await.unwrap();
            }
            let done = carry_out(rollback, &client).await;
            assert!(client.read(looted).await.is_err(), "{looted}, {is_repeated}");
            assert!(left(&done).contains(&(looted.0, Doubt::Overtaken)));
        });
    }
}

#[test]
fn a_part_is_not_hung_on_what_is_sold_picked_up_or_taken_out_once_the_plan_is_made() {
    const BOB: ObjectId = ObjectId(100);
    for event in ["nothing", "sale", "hand", "exit"] {
        let (stage, client) = edited(async |client| fill(client, RACK).await);
        stage.runtime.block_on(async {
            let _bob = Client::log_in(stage.config(), BOB, at(20), b"").await.unwrap();
            let file = Export::take(&client, |_| ()).await.unwrap();
            client.update(SWORD, Patch::detach()).await.unwrap();
            let rollback = plan(&client, &file, PLOT).await;
            match event {
                "sale" => sell(&client, RACK.0, "bob").await,
                "hand" => _ = client.update(RACK, Patch::attach(BOB)).await.unwrap(),
                "exit" => _ = client.move_to(RACK, at(200).place).await.unwrap(),
                _ => {}
            }
            let (done, is_free) = (carry_out(rollback, &client).await, event == "nothing");
            let parent = client.read(SWORD).await.unwrap().data.parent();
            assert_eq!(parent, is_free.then_some(RACK), "{event}");
            assert_eq!(left(&done), Vec::from_iter((!is_free).then_some((1, Doubt::Overtaken))));
            assert_eq!(done.imported.detached.contains(&SWORD), !is_free);
        });
    }
}

#[test]
fn a_parcel_is_not_set_over_land_that_is_sold_once_the_plan_is_made() {
    let parcel = |max_x, account: &str| {
        Ruling::Parcel(Parcel {
            area: Area { max: [max_x, PLOT.max[1]], ..PLOT },
            accounts: Some(vec![account.into()]),
            only_layer: None,
        })
    };
    let (stage, client) = edited(async |_| ());
    stage.runtime.block_on(async {
        client.rule(parcel(30_000, "ada")).await.unwrap();
        let file = Export::take(&client, |_| ()).await.unwrap();
        client.free_parcel(PLOT).await.unwrap();
        let rollback = plan(&client, &file, PLOT).await;
        client.rule(parcel(20_000, "bob")).await.unwrap();
        assert_eq!(carry_out(rollback, &client).await.spared_parcels.len(), 1);
    });
    assert!(export(&stage).rules.iter().eq([&SavedRule::Ruling(parcel(20_000, "bob"))]));
}

#[test]
#[should_panic(expected = "known issue L330")]
fn a_repeat_does_not_refill_what_the_first_run_was_just_about_to_delete() {
    let (stage, client) = edited(async |_| ());
    stage.runtime.block_on(async {
        let file = shoved(&client, RACK).await;
        let rollback = plan(&client, &file, PLOT).await;
        let mut saved = rollback.plan().clone();
        let note_and_die = |ids: &BTreeSet<_>| {
            saved.owed = ids.clone();
            Err(ErrorKind::Interrupted.into())
        };
        rollback.carry_out_noting(&client, note_and_die, |_| ()).await.unwrap_err();
        client.delete_with_children(RACK).await.unwrap();
        let land = client.world().land;
        let target = Target::new(&file, PLOT, Scope::default(), &land).await.unwrap();
        let world = Baseline::read(&client).await.unwrap();
        carry_out(target.plan(world, Some(&saved)).await.unwrap(), &client).await;
        assert!(client.read(RACK).await.is_err(), "known issue L330");
    });
}
