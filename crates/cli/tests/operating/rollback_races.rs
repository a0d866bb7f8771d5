//! What the game sells, loots or deletes after a rollback has made its plan.

use meridian_backup::{Baseline, Doubt, Export, Plan, Rollback, Scope, Target};
use meridian_client::Client;
use meridian_world::{Area, ObjectId, Parcel, Patch, Ruling, SavedRule};

use crate::{
    one_area::{at, carry_out, left, plan, states},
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

async fn repeat(client: &Client, file: &Export, saved: &Plan) -> Rollback {
    let target = Target::new(file, PLOT, Scope::default(), &client.world().land).await.unwrap();
    target.plan(Baseline::read(client).await.unwrap(), Some(saved)).await.unwrap()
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
                rollback = repeat(&client, &file, rollback.plan()).await;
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
fn a_repeat_does_not_refill_what_the_game_has_deleted_before_or_after_the_first_run_reached_it() {
    for first_run in ["nothing", "puts it back", "creates it"] {
        let (stage, client) = edited(async |_| ());
        stage.runtime.block_on(async {
            let file = shoved(&client, RACK).await;
            if first_run == "creates it" {
                client.delete_with_children(RACK).await.unwrap();
            }
            let rollback = plan(&client, &file, PLOT).await;
            let saved = rollback.plan().clone();
            if first_run != "nothing" {
                assert_eq!(carry_out(rollback, &client).await.imported.created, 2);
            }
            client.delete_with_children(RACK).await.unwrap();
            let done = carry_out(repeat(&client, &file, &saved).await, &client).await;
            assert_eq!(left(&done), [1, 2].map(|it| (it, Doubt::Overtaken)), "{first_run}");
            assert_eq!(states(&client).await, [], "{first_run}");
            // A new plan is the operator's wish to have it back.
            assert_eq!(
                carry_out(plan(&client, &file, PLOT).await, &client).await.imported.created,
                2
            );
        });
    }
}

#[test]
fn a_repeat_sets_a_missing_parcel_unless_the_game_has_freed_it_since_the_first_run_set_it() {
    let adas = Parcel { area: PLOT, accounts: Some(vec!["ada".into()]), only_layer: None };
    for was_set in [false, true] {
        let (stage, client) = edited(async |_| ());
        stage.runtime.block_on(async {
            client.rule(Ruling::Parcel(adas.clone())).await.unwrap();
            let file = Export::take(&client, |_| ()).await.unwrap();
            client.free_parcel(PLOT).await.unwrap();
            let first = plan(&client, &file, PLOT).await;
            let saved = first.plan().clone();
            if was_set {
                carry_out(first, &client).await;
                client.free_parcel(PLOT).await.unwrap();
            }
            let done = carry_out(repeat(&client, &file, &saved).await, &client).await;
            assert_eq!(done.imported.skipped.len(), usize::from(was_set));
        });
        assert_eq!(export(&stage).rules.iter().count(), usize::from(!was_set));
    }
}
