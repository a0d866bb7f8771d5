//! Exports of a busy world whose servers are being killed, each held to the writers' own records.
//!
//! `EXPORTS=100 cargo test -p meridian-cli --test operating one_instant -- --nocapture` runs the long form.

use std::{
    collections::BTreeMap,
    fs::File,
    hash::{DefaultHasher, Hash, Hasher},
    path::Path,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    thread,
    time::{Duration, Instant},
};

use futures_util::future::try_join_all;
use meridian_backup::Backup;
use meridian_client::{Client, Config, Error};
use meridian_launcher::{ClusterPlan, LocalCluster};
use meridian_world::{
    Change, CutAnswer, CutRequest, Data, Edit, Layer, ObjectId, Offset, Patch, Place, Pose,
    Refusal, Rotation, World, world_pose,
};
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IteratorRandom};
use tempfile::TempDir;
use tokio::runtime::Runtime;

use crate::stage::{MERIDIAN, Stage, Traffic, eventually, output_of};

/// More regions than an export reads at once.
const CITY: &str = "name = 'city'\nregions = [7, 7]\nregion_side_m = 100\nthreshold = 0.02\n";
const SIDE_MM: u32 = 700_000;
const WRITERS: u64 = 24;
const OBJECTS_OF_A_WRITER: usize = 6;
const IDS_OF_A_WRITER: u64 = 1 << 32;

#[test]
fn each_export_is_one_instant_and_imports_with_every_place_and_layer_though_servers_are_killed() {
    let exports = std::env::var("EXPORTS").map_or(8, |count| count.parse().unwrap());
    let (folder, runtime) = (TempDir::new().unwrap(), Runtime::new().unwrap());
    let mut cluster = start(&folder.path().join("live"), 3);
    let (urls, is_over) = (cluster.urls(), Arc::new(AtomicBool::new(false)));
    // A writer's changes go through any of these, so no server sees that one caused the next.
    let clients = Arc::new(Vec::from_iter(urls.iter().map(|url| runtime.block_on(connect(url)))));
    let writers = Vec::from_iter(
        (0..WRITERS).map(|nth| runtime.spawn(write(nth, clients.clone(), is_over.clone()))),
    );

    let path = folder.path().to_owned();
    let exporter = thread::spawn(move || {
        Vec::from_iter((0..exports).map(|nth| {
            let (began, file) = (Instant::now(), path.join(format!("{nth}.jsonl")));
            run("export", &file, &urls);
            (began, file, Instant::now())
        }))
    });
    let mut kills = 0;
    while !exporter.is_finished() {
        thread::sleep(Duration::from_millis(rand::random_range(500..2000)));
        cluster.kill(kills % 3);
        thread::sleep(Duration::from_millis(rand::random_range(0..2000)));
        cluster.restart(kills % 3).unwrap();
        cluster.wait_until_ready().unwrap();
        crate::stage::eventually("all copies", || cluster.status().is_ok_and(|it| it.is_settled()));
        kills += 1;
    }
    is_over.store(true, Ordering::Relaxed);
    let histories = runtime.block_on(try_join_all(writers)).unwrap();
    drop(cluster);

    let spare = start(&folder.path().join("spare"), 1);
    let (client, mut attached) = (runtime.block_on(connect(&spare.urls()[0])), 0);
    for (began, file, ended) in exporter.join().unwrap() {
        let backup = Backup::read(File::open(&file).unwrap(), &client.world().land).unwrap();
        assert_is_one_instant(&backup, &histories, (began, ended));
        run("import", &file, &spare.urls());
        runtime.block_on(check_and_delete(&client, &backup));
        attached += backup.items.values().filter(|it| it.object.data.parent().is_some()).count();
    }
    let changes: usize = histories.iter().map(Vec::len).sum();
    println!(
        "{exports} exports with {attached} attached objects, {changes} changes, {kills} kills"
    );
    assert!(attached > 0);
}

fn start(folder: &Path, servers: usize) -> LocalCluster {
    let world = World::from_toml(CITY).unwrap();
    LocalCluster::start(ClusterPlan::new(MERIDIAN, folder, world, servers)).unwrap()
}

async fn connect(url: &str) -> Client {
    let config = Config { patience: Duration::from_secs(180), ..Config::new([url]) };
    Client::connect(config).await.unwrap()
}

fn run(verb: &str, file: &Path, urls: &[String]) {
    let servers = urls.iter().flat_map(|url| ["--server", url]);
    output_of(Command::new(MERIDIAN).arg(verb).arg(file).args(servers)).unwrap();
}

/// What one writer has made.
type Objects = BTreeMap<ObjectId, (Pose, Data)>;

/// One change that was made, with a digest of its writer's objects after it.
struct Step {
    sent: Instant,
    acknowledged: Instant,
    digest: u64,
}

fn digest(objects: &Objects) -> u64 {
    let mut hasher = DefaultHasher::new();
    for (id, (pose, data)) in objects {
        (id, pose, &**data, data.parent(), data.extras().layer).hash(&mut hasher);
    }
    hasher.finish()
}

/// Makes one change at a time.
async fn write(writer: u64, clients: Arc<Vec<Client>>, is_over: Arc<AtomicBool>) -> Vec<Step> {
    let (mut dice, mut objects) = (StdRng::seed_from_u64(writer), Objects::new());
    let long_ago = Instant::now() - Duration::from_secs(1);
    let mut history =
        vec![Step { sent: long_ago, acknowledged: long_ago, digest: digest(&objects) }];
    for turn in (writer * IDS_OF_A_WRITER + 1..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
        let (change, sent) = (choose(turn, &objects, &mut dice), Instant::now());
        match clients[dice.random_range(0..clients.len())].write(change.clone()).await {
            Ok(_) => apply(change, &mut objects),
            Err(Error::Refused(Refusal::Cycle | Refusal::Unavailable)) => continue,
            Err(error) => panic!("{change:?} met {error}"),
        }
        history.push(Step { sent, acknowledged: Instant::now(), digest: digest(&objects) });
    }
    history
}

/// Every change but a deletion writes its `turn` into its object, so that a writer's states all differ.
fn choose(turn: u64, objects: &Objects, dice: &mut StdRng) -> Change {
    let place = Place::new(dice.random_range(0..SIDE_MM), dice.random_range(0..SIDE_MM), 0);
    let rotation = Rotation { yaw: dice.random(), pitch: dice.random(), roll: 0 };
    let (bytes, change) = (&turn.to_le_bytes()[..], |id, edit| Change { id, edit, expected: None });
    if objects.len() > OBJECTS_OF_A_WRITER {
        return change(*objects.keys().next().unwrap(), Edit::DeleteWithChildren);
    } else if objects.len() < OBJECTS_OF_A_WRITER || dice.random_ratio(1, 8) {
        let pose = Pose { place, rotation, size_mm: 500 };
        return change(ObjectId(turn), Edit::Create(pose, bytes.into()));
    }
    let (&id, (_, data)) = objects.iter().choose(dice).unwrap();
    let mut patch = if dice.random_ratio(3, 5) {
        let parent = objects.keys().filter(|&&other| other != id).choose(dice).unwrap();
        Patch::attach_at(*parent, Offset::new(dice.random_range(-9000..9000), 700, 50), rotation)
    } else {
        let patch = if data.parent().is_some() { Patch::detach() } else { Patch::default() };
        let mut patch = Patch { place: Some(place), rotation: Some(rotation), ..patch };
        patch.extras.get_or_insert_default().layer = Some(Layer(dice.random_range(0..3)));
        patch
    };
    patch.data = Some(bytes.into());
    change(id, Edit::Update(patch))
}

fn apply(Change { id, edit, .. }: Change, objects: &mut Objects) {
    let (attachment, layer) = (edit.attachment(), edit.layer());
    match edit {
        Edit::Create(pose, data) => _ = objects.insert(id, (pose, data)),
        Edit::Update(patch) => {
            let (pose, data) = objects.get_mut(&id).unwrap();
            pose.place = patch.place.or(attachment.offset.map(Place::from)).unwrap();
            pose.rotation = patch.rotation.unwrap();
            data.set_bytes(patch.data.unwrap());
            data.edit_extras(|extras| {
                extras.parent = attachment.parent.flatten();
                extras.layer = layer.unwrap_or(extras.layer);
            });
        }
        _ => {
            let mut doomed = vec![id];
            objects.remove(&id);
            while let Some(id) = doomed.pop() {
                let children = objects.extract_if(.., |_, (_, data)| data.parent() == Some(id));
                doomed.extend(children.map(|(child, _)| child));
            }
        }
    }
}

/// There must be a moment of the export by which all that is in it was sent, and nothing else acknowledged.
fn assert_is_one_instant(backup: &Backup, histories: &[Vec<Step>], span: (Instant, Instant)) {
    let (mut earliest, mut latest) = span;
    for (writer, history) in (0..).zip(histories) {
        let own = backup.items.iter().filter(|(id, _)| id.0 / IDS_OF_A_WRITER == writer);
        let own: Objects =
            own.map(|(&id, it)| (id, (it.object.pose, it.object.data.clone()))).collect();
        let found = digest(&own);
        let is_match = |at: &usize| history[*at].digest == found && history[*at].sent <= span.1;
        let is_fresh =
            |at: &usize| history.get(at + 1).is_none_or(|next| next.acknowledged >= span.0);
        // Only a state with no objects can come twice.
        let steps = Vec::from_iter((0..history.len()).filter(is_match).filter(is_fresh));
        assert!(!steps.is_empty(), "writer {writer} never had these during the export: {own:#?}");
        earliest = earliest.max(history[steps[0]].sent);
        let next = history.get(steps[steps.len() - 1] + 1);
        latest = next.map_or(latest, |next| latest.min(next.acknowledged));
    }
    assert!(
        earliest <= latest,
        "it has a change, and lacks one that was acknowledged {:?} before that was sent",
        earliest - latest
    );
}

async fn check_and_delete(client: &Client, backup: &Backup) {
    let objects = try_join_all(backup.items.keys().map(|&id| client.read(id))).await.unwrap();
    let find = |id| objects.iter().find(|object| object.id == id);
    for (item, object) in backup.items.values().zip(&objects) {
        assert_eq!((object.pose, &object.data), (item.object.pose, &item.object.data));
        assert_eq!(world_pose(object, &client.world().land, find), Some(item.world));
        let root = std::iter::successors(Some(object), |it| find(it.data.parent()?)).last();
        assert_eq!(root.unwrap().data.extras().layer, item.layer);
    }
    try_join_all(backup.items.keys().map(|&id| client.delete(id))).await.unwrap();
}

#[test]
fn a_cut_is_read_as_it_was_though_one_of_its_owners_has_died() {
    let mut stage = Stage::new(3);
    stage.settle();
    let (client, traffic) = (stage.connect(), Traffic::start(&stage));
    let ask = |stage: &Stage, region, request| stage.runtime.block_on(client.cut(region, request));
    let mut cut = None;
    eventually("a cut", || {
        let answer =
            ask(&stage, CutRequest::COORDINATOR, cut.map_or(CutRequest::Take, CutRequest::Poll));
        match answer {
            Ok(Some(CutAnswer::Done)) => return true,
            Ok(Some(CutAnswer::Pending(id))) => cut = Some(id),
            _ => cut = None,
        }
        false
    });
    let (cut, land) = (cut.unwrap(), client.world().land);
    let read = |stage: &Stage| {
        ask(stage, CutRequest::COORDINATOR, CutRequest::Renew(cut)).unwrap();
        Vec::from_iter(land.regions().map(|it| ask(stage, it, CutRequest::Read(cut, 0)).unwrap()))
    };
    let pages = read(&stage);
    stage.cluster.kill(2);
    assert_eq!(read(&stage), pages);
    traffic.stop(&stage);
}
