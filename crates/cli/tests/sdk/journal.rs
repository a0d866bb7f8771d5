//! The regions' journals of edits.

use std::{collections::BTreeMap, time::Duration};

use futures_util::{StreamExt, TryStreamExt, future::try_join_all, stream};
use meridian_backup::Export;
use meridian_client::{
    Client, Config, EditKind, Editor, Error, JournalCursor, JournalEntry, ObjectId, Patch, Place,
    Refusal, RegionId,
};

use crate::town::*;

const AMPLE: u64 = 16 << 20;
const CUP: ObjectId = ObjectId(10);

fn region_of(client: &Client, place: Place) -> RegionId {
    client.world().land.region_at(place)
}

/// Reads every region's journal, from where the last reader has left off.
fn follow_all(
    reader: &Client,
    cursors: &BTreeMap<RegionId, JournalCursor>,
) -> impl futures_util::Stream<Item = Result<JournalEntry, Error>> + use<> {
    let regions = reader.world().land.regions();
    stream::select_all(regions.map(|it| reader.journal(it, cursors.get(&it).copied())))
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn readers_that_keep_dying_get_each_edit_once_while_the_owner_is_killed() {
    const ROUNDS: u64 = 100;
    let mut town = Town::start(3);
    let (service, ids) = (town.connect().await, 1..=20);
    service.keep_journal(AMPLE).await.unwrap();
    try_join_all(ids.clone().map(|id| service.create(ObjectId(id), person(HERE), b"")))
        .await
        .unwrap();
    let writer = tokio::spawn({
        let ids = ids.clone();
        async move {
            for round in 2..=ROUNDS {
                let place = Some(if round % 10 < 8 { HERE } else { FAR });
                let patch = Patch { place, ..Patch::of_private([(0, round.to_le_bytes())]) };
                try_join_all(ids.clone().map(|id| service.update(ObjectId(id), patch.clone())))
                    .await
                    .unwrap();
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
        }
    });

    let owner = town.cluster.urls().iter().position(|it| *it == town.owner_of(HERE)).unwrap();
    let (mut cursors, mut taken) = (BTreeMap::new(), Vec::new());
    for shift in 0..20 {
        let reader = town.connect().await;
        let mut entries = follow_all(&reader, &cursors);
        for nth in 0..ROUNDS {
            if (shift, nth) == (4, 50) {
                town.cluster.kill(owner);
            }
            let JournalEntry { cursor, edit } = soon(entries.try_next()).await.unwrap().unwrap();
            cursors.insert(cursor.region, cursor);
            taken.push(edit.map(|it| (it.id.0, it.version.0)).expect("there is no gap"));
        }
    }
    writer.await.unwrap();
    taken.sort();
    assert_eq!(taken, Vec::from_iter(ids.flat_map(|id| (1..=ROUNDS).map(move |it| (id, it)))));
    let reader = town.connect().await;
    for (region, cursor) in cursors {
        assert_eq!(reader.read_journal(region, Some(cursor)).await, Ok(Vec::new()));
    }
}

#[tokio::test]
async fn a_player_is_named_in_the_journal_but_may_not_read_it_and_bad_requests_are_refused() {
    let town = Town::start(1);
    let service = town.connect().await;
    let here = region_of(&service, HERE);
    let token = r#"{"sub":"ada","role":"player","avatar":1}"#.into();
    let (player, _news) =
        town.log_in_with(Config { token, ..town.config() }, ObjectId(1), HERE).await;
    assert_eq!(player.keep_journal(AMPLE).await, Err(Refusal::Forbidden.into()));
    assert_eq!(service.keep_journal(16).await, Err(Refusal::BadJournalSize.into()));
    assert_eq!(service.journal(here, None).next().await, Some(Err(Refusal::NoJournal.into())));

    service.keep_journal(AMPLE).await.unwrap();
    player.update(ObjectId(1), Patch::of_properties([(0, b"hat")])).await.unwrap();
    assert_eq!(player.read_journal(here, None).await, Err(Refusal::Forbidden.into()));
    let [JournalEntry { cursor, edit: Some(edit) }] =
        &service.read_journal(here, None).await.unwrap()[..]
    else {
        panic!()
    };
    assert_eq!((edit.kind, &edit.editor), (EditKind::Updated, &Editor::Player(Some("ada".into()))));
    assert_eq!(
        service.read_journal(RegionId(1), Some(*cursor)).await,
        Err(Refusal::BadCursor.into())
    );
    assert_eq!(service.read_journal(RegionId(16), None).await, Err(Refusal::OffLand.into()));
}

#[tokio::test]
async fn an_export_has_no_journal_and_a_cursor_from_its_world_finds_a_gap_before_the_import() {
    let (old_town, new_town) = (Town::start(1), Town::start(1));
    let (old, new) = (old_town.connect().await, new_town.connect().await);
    let home = old.world().land.home_of(CUP);
    old.keep_journal(AMPLE).await.unwrap();
    old.create(CUP, person(HERE), b"cup").await.unwrap();
    let cursor = old.read_journal(home, None).await.unwrap()[0].cursor;
    let export = Export::take(&old, drop).await.unwrap();

    meridian_backup::import(&new, &export, drop).await.unwrap();
    assert_eq!(new.read_journal(home, Some(cursor)).await, Err(Refusal::NoJournal.into()));
    new.delete(CUP).await.unwrap();
    new.keep_journal(AMPLE).await.unwrap();
    let other =
        ObjectId((11..).find(|&it| old.world().land.home_of(ObjectId(it)) == home).unwrap());
    old.delete(CUP).await.unwrap();
    old.create(other, person(HERE), b"jug").await.unwrap();
    meridian_backup::import(&new, &Export::take(&old, drop).await.unwrap(), drop).await.unwrap();
    let entries = new.read_journal(home, Some(cursor)).await.unwrap();
    let told =
        Vec::from_iter(entries.into_iter().map(|it| it.edit.map(|it| (it.kind, it.id, it.editor))));
    assert_eq!(told, [None, Some((EditKind::Created, other, Editor::Service))]);
}

#[tokio::test]
async fn a_journal_is_turned_on_even_if_nobody_awaits_that() {
    let town = Town::start(1);
    let service = town.connect().await;
    drop(service.keep_journal(AMPLE));
    soon(async {
        while service.read_journal(RegionId(0), None).await == Err(Refusal::NoJournal.into()) {}
    })
    .await;
}
