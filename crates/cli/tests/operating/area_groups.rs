//! What putting an area back does to groups: each ends whole, and all that stays is named.

use meridian_backup::{Doubt, Export, Import, RolledBack};
use meridian_client::Client;
use meridian_world::{Area, ObjectId, Offset, Patch, Pose, Rotation};

use crate::{
    one_area::{at, carry_out, left, plan, states},
    stage::Stage,
    stored_rules::gold,
};

const PLOT: Area = Area { min: [10_000; 2], max: [30_000; 2] };

fn beside(x_m: i32) -> Pose {
    Pose { place: Offset::new(1000 * x_m, 0, 0).into(), ..at(0) }
}

async fn replace(client: &Client, export: &Export, meanwhile: impl AsyncFnOnce()) -> RolledBack {
    let replacement = plan(client, export, PLOT).await;
    meanwhile().await;
    carry_out(replacement, client).await
}

async fn parents(client: &Client) -> Vec<(u64, Option<u64>)> {
    states(client).await.into_iter().map(|it| (it.0, it.2.parent().map(|id| id.0))).collect()
}

/// Builds a tram (1) with a seat (2) that has a cushion (3), and exports the world.
async fn export_tram(client: &Client) -> Export {
    let [tram, seat, cushion] = [1, 2, 3].map(ObjectId);
    client.create(tram, at(20), b"").await.unwrap();
    client.create_child(seat, tram, beside(1), b"").await.unwrap();
    client.create_child(cushion, seat, beside(0), b"").await.unwrap();
    Export::take(client, |_| ()).await.unwrap()
}

#[test]
fn a_tram_that_drives_on_comes_back_whole_and_one_that_is_repainted_stays_whole() {
    let (stage, tram) = (Stage::new(1), ObjectId(1));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let (export, before) = (export_tram(client).await, states(client).await);
        let drive_to = async |x_m| _ = client.move_to(tram, at(x_m).place).await.unwrap();
        drive_to(50).await;
        let done = replace(client, &export, async || drive_to(51).await).await;
        assert_eq!((states(client).await, left(&done)), (before, vec![]));

        drive_to(50).await;
        let paint = Patch { data: Some(b"red"[..].into()), ..Patch::default() };
        let repaint = async || _ = client.update(tram, paint.clone()).await.unwrap();
        for doubt in [Doubt::Overtaken, Doubt::Taken] {
            assert_eq!(
                left(&replace(client, &export, repaint).await),
                [1, 2, 3].map(|id| (id, doubt))
            );
            assert_eq!(parents(client).await, [(1, None), (2, Some(1)), (3, Some(2))]);
        }
    });
}

#[test]
fn what_falls_off_a_fetched_object_stays_only_outside_the_area() {
    let (stage, [tram, boulder, flag]) = (Stage::new(1), [1, 8, 9].map(ObjectId));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let export = export_tram(client).await;
        client.move_to(tram, at(31).place).await.unwrap();
        client.create_child(boulder, tram, beside(-9), b"").await.unwrap();
        client.create_child(flag, tram, beside(9), b"").await.unwrap();
        assert_eq!(replace(client, &export, async || ()).await.deleted, 4);
        assert_eq!(parents(client).await, [(1, None), (2, Some(1)), (3, Some(2)), (9, None)]);
    });
}

#[test]
fn a_ridden_vehicle_is_spared_and_named_in_full_with_whatever_it_is_parked_on() {
    let (stage, [tram, bike, bell, rider]) = (Stage::new(1), [1, 7, 8, 9].map(ObjectId));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let export = export_tram(client).await;
        let _rider = Client::log_in(stage.config(), rider, at(20), b"").await.unwrap();
        client.create(bike, at(20), b"").await.unwrap();
        client.create_child(bell, bike, beside(0), b"").await.unwrap();
        client.update(rider, Patch::attach(bike)).await.unwrap();
        // At last the tram is outside the area, and the bike on it is inside.
        for (from_m, to_m) in [(20, 20), (20, 21), (29, 31)] {
            client.move_to(tram, at(from_m).place).await.unwrap();
            client.update(bike, Patch::attach(tram)).await.unwrap();
            client.move_to(tram, at(to_m).place).await.unwrap();
            let before = states(client).await;
            let done = replace(client, &export, async || ()).await;
            assert_eq!(left(&done), [1, 2, 3, 7, 8].map(|id| (id, Doubt::Ridden)));
            assert_eq!(states(client).await, before);
        }
    });
}

#[test]
fn an_id_that_is_taken_meanwhile_is_named_and_all_else_is_put_back() {
    let (stage, [tram, seat, cushion]) = (Stage::new(1), [1, 2, 3].map(ObjectId));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let export = export_tram(client).await;
        for id in [cushion, seat, tram] {
            client.delete(id).await.unwrap();
        }
        let take_id = async || _ = client.create(tram, at(70), b"a boat").await.unwrap();
        let done = replace(client, &export, take_id).await;
        assert_eq!(left(&done), [(tram.0, Doubt::Overtaken)]);
        assert_eq!((done.imported.created, done.imported.detached), (2, [seat].into()));
        assert_eq!(parents(client).await, [(1, None), (2, None), (3, Some(2))]);
    });
}

#[test]
fn a_part_whose_parent_is_deleted_meanwhile_is_put_down() {
    let (stage, [seat, cushion]) = (Stage::new(1), [2, 3].map(ObjectId));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let export = export_tram(client).await;
        client.delete(cushion).await.unwrap();
        let done = replace(client, &export, async || _ = client.delete(seat).await.unwrap()).await;
        assert_eq!(
            (parents(client).await, done.imported.detached),
            (vec![(1, None), (3, None)], [cushion].into())
        );
    });
}

#[test]
fn a_lookalike_elsewhere_keeps_what_it_holds() {
    let (stage, chest) = (Stage::new(1), ObjectId(1));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        client.create(chest, at(20), b"chest").await.unwrap();
        let export = Export::take(client, |_| ()).await.unwrap();
        client.delete(chest).await.unwrap();
        client.create(chest, at(70), b"chest").await.unwrap();
        client.update(chest, gold(90).into()).await.unwrap();
        let before = states(client).await;
        assert_eq!(left(&replace(client, &export, async || ()).await), [(chest.0, Doubt::Taken)]);
        assert_eq!(states(client).await, before);
    });
}

#[test]
fn a_car_that_is_left_alone_keeps_a_wheel_that_has_turned() {
    let (stage, [tram, seat]) = (Stage::new(1), [1, 2].map(ObjectId));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let export = export_tram(client).await;
        let (place, data) = (Some(at(70).place), Some(b"red"[..].into()));
        client.update(tram, Patch { place, data, ..Patch::default() }).await.unwrap();
        let rotation = Some(Rotation { yaw: 100, ..Rotation::default() });
        client.update(seat, Patch { rotation, ..Patch::default() }).await.unwrap();
        let before = states(client).await;
        assert_eq!(
            left(&replace(client, &export, async || ()).await),
            [1, 2, 3].map(|id| (id, Doubt::Taken))
        );
        assert_eq!(states(client).await, before);
    });
}

#[test]
fn a_car_that_is_boarded_meanwhile_stays_and_so_does_what_is_hung_on_junk() {
    let (stage, [tram, car, junk, rider]) = (Stage::new(1), [1, 7, 8, 9].map(ObjectId));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let export = export_tram(client).await;
        let _rider = Client::log_in(stage.config(), rider, at(20), b"").await.unwrap();
        for id in [car, junk] {
            client.create(id, at(20), b"").await.unwrap();
        }
        let join = async || {
            client.update(rider, Patch::attach(car)).await.unwrap();
            client.update(tram, Patch::attach(junk)).await.unwrap();
        };
        let done = replace(client, &export, join).await;
        let whole = [(1, None), (2, Some(1)), (3, Some(2)), (7, None), (9, Some(7))];
        assert_eq!(
            (parents(client).await, left(&done)),
            (whole.into(), vec![(car.0, Doubt::Ridden)])
        );
    });
}

#[test]
fn a_lookalike_that_is_made_meanwhile_stays_and_what_was_restored_once_is_fetched_again() {
    let (stage, chest) = (Stage::new(1), ObjectId(1));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        client.create(chest, at(20), b"chest").await.unwrap();
        let export = Export::take(client, |_| ()).await.unwrap();
        for _ in 0..2 {
            client.move_to(chest, at(170).place).await.unwrap();
            assert_eq!(left(&replace(client, &export, async || ()).await), []);
            assert_eq!(client.read(chest).await.unwrap().pose, at(20));
        }
        client.move_to(chest, at(70).place).await.unwrap();
        let reuse = async || {
            client.delete(chest).await.unwrap();
            client.create(chest, at(70), b"chest").await.unwrap();
        };
        assert_eq!(left(&replace(client, &export, reuse).await), [(chest.0, Doubt::Overtaken)]);
        assert_eq!(client.read(chest).await.unwrap().pose, at(70));
    });
}

#[test]
fn two_runs_of_one_import_that_overlap_take_nothing_apart() {
    let (old, new) = (Stage::new(1), Stage::new(1));
    let (source, client) = (&old.connect(), &new.connect());
    let export = old.runtime.block_on(export_tram(source));
    new.runtime.block_on(async {
        let second = Import::plan(client, &export).await.unwrap();
        // The first gets no farther than the roots.
        let (mut roots, mut file) =
            (meridian_backup::export(source, |_| ()).await.unwrap(), Vec::new());
        roots.items.retain(|_, it| it.object.data.parent().is_none());
        roots.write(&client.world(), &mut file).unwrap();
        let roots = Export::read(&file[..], &client.world().land).unwrap();
        meridian_backup::import(client, &roots, |_| ()).await.unwrap();
        let done = second.carry_out(client, |_| ()).await.unwrap();
        assert_eq!((done.present, done.created), (1, 2));
        assert_eq!(states(client).await, states(source).await);
    });
}

#[test]
fn a_house_comes_back_with_a_balcony_beyond_the_edge_once_nobody_sits_on_it() {
    let (stage, [house, balcony, junk, guest]) = (Stage::new(1), [1, 2, 8, 9].map(ObjectId));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        client.create(house, at(28), b"").await.unwrap();
        client.create_child(balcony, house, beside(5), b"").await.unwrap();
        let export = Export::take(client, |_| ()).await.unwrap();
        let _guest = Client::log_in(stage.config(), guest, at(28), b"").await.unwrap();
        client.create_child(junk, house, beside(6), b"").await.unwrap();
        client.move_to(house, at(29).place).await.unwrap();
        let ridden = [1, 2, 8].map(|id| (id, Doubt::Ridden));
        let sit = async || _ = client.update(guest, Patch::attach(house)).await.unwrap();
        // He sits down during the first run, and stays for the second.
        for _ in 0..2 {
            assert_eq!(left(&replace(client, &export, sit).await), ridden);
            assert_eq!(
                parents(client).await,
                [(1, None), (2, Some(1)), (8, Some(1)), (9, Some(1))]
            );
        }
        client.update(guest, Patch::detach()).await.unwrap();
        assert_eq!(left(&replace(client, &export, async || ()).await), []);
        assert_eq!(parents(client).await, [(1, None), (2, Some(1)), (9, None)]);
    });
}

/// Whether a wall outlasts the restore of its area, if its builder sits on it.
fn does_a_ridden_wall_stay(is_unseated: bool) -> bool {
    let (stage, [wall, griefer]) = (Stage::new(1), [8, 9].map(ObjectId));
    let client = &stage.connect();
    stage.runtime.block_on(async {
        let export = Export::take(client, |_| ()).await.unwrap();
        let _griefer = Client::log_in(stage.config(), griefer, at(20), b"").await.unwrap();
        client.create(wall, at(20), b"wall").await.unwrap();
        client.update(griefer, Patch::attach(wall)).await.unwrap();
        if is_unseated {
            client.delete(griefer).await.unwrap();
        }
        replace(client, &export, async || ()).await;
        client.read(wall).await.is_ok()
    })
}

#[test]
fn a_griefers_wall_goes_once_his_avatar_has() {
    assert!(!does_a_ridden_wall_stay(true));
}

#[test]
#[should_panic(expected = "known issue L38")]
fn a_griefers_wall_goes_though_he_sits_on_it() {
    assert!(!does_a_ridden_wall_stay(false), "known issue L38");
}

#[test]
fn what_an_import_puts_back_in_an_area_belongs_to_that_area() {
    let stage = Stage::new(1);
    let client = &stage.connect();
    let file = r#"{"format":3}
        {"id":1,"place":[70000,20000,0],"size_mm":9,"put_back":{"place":[20000,20000,0]}}"#;
    let export = Export::read(file.as_bytes(), &client.world().land).unwrap();
    stage.runtime.block_on(async {
        meridian_backup::import(client, &export, |_| ()).await.unwrap();
        assert_eq!(replace(client, &export, async || ()).await.deleted, 0);
    });
}
