//! What one change costs the threads that must take every change of a crowd: its region's owner, a
//! follower, and a mirror.
//!
//! The whole land is one region, so there are no handoffs, and there are no sockets or disks. A real
//! thread sleeps between steps and wakes on any core, so the caches are emptied before each turn.

use std::{
    hint::black_box,
    num::NonZeroU32,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use meridian_feed::{Edition, Interest, Mirror, Publisher, ToPublisher};
use meridian_region::{
    Admission, Answer, Batch, Command, Effects, Entry, Operation, Pace, PlainStep, Player, Region,
    Request, Restoration, Submission, Transition, Unheard, WriterId,
};
use meridian_view::{Config, DigestKey, HeldSet, Key, Scratch, View, Viewer};
use meridian_workloads::{Kind, Recipe, Schedule, Script};
use meridian_world::{
    Area, Bounds, HashMap, Land, Moment, ObjectId, RegionId, ServerId, Stamp, World,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    recipe: Recipe,
    /// How many viewers the mirror serves. Their frames aren't timed, but decide what it must encode.
    #[arg(long, value_name = "N", default_value_t = 50)]
    viewers: usize,
    /// Have a service make the avatars' changes too, and not a player for each.
    #[arg(long)]
    no_players: bool,
    /// How many other servers mirror all of the land, as a crowd's helpers do.
    #[arg(long, value_name = "N", default_value_t = 0)]
    helpers: u32,
    /// How many mirror a square at its edge, as the servers of the regions around a crowd do.
    #[arg(long, value_name = "N", default_value_t = 0)]
    neighbours: u32,
}

const OWNER: ServerId = ServerId(0);
const HELPER: ServerId = ServerId(1);
const REGION: RegionId = RegionId(0);
/// Long enough for a fleet to be put together and to set off.
const WARMUP_MS: u32 = 7_000;
/// As many as a busy gateway puts in one batch.
const BATCH_REQUESTS: usize = 2_048;
/// Several times what a core keeps in its own caches.
const SWEPT_BYTES: usize = 16 << 20;

/// Each part's time for a change, in each step. The median leaves out the steps that were interrupted.
#[derive(Default)]
struct Times([Vec<f64>; 6]);

impl Times {
    const PARTS: [&str; 6] =
        ["encoding", "checking", "appraising", "the owner", "a follower", "a mirror"];

    fn report(mut self) {
        for (part, times_ns) in Self::PARTS.iter().zip(&mut self.0) {
            times_ns.sort_by(f64::total_cmp);
            let mean_ns = times_ns.iter().sum::<f64>() / times_ns.len() as f64;
            println!(
                "{:6.0} ns a change, mean {mean_ns:6.0}: {part}",
                times_ns[times_ns.len() / 2]
            );
        }
    }
}

pub fn run(args: &Args) -> Result<()> {
    let script = args.recipe.generate()?;
    let region_side_mm = script.world.land.area().max.into_iter().max().unwrap_or(0) + 1;
    let land = Land { columns: 1, rows: 1, region_side_mm };
    let world = World { land, ..script.world.clone() };
    let (mut owner, mut follower) = (Region::new(REGION, land), Region::new(REGION, land));
    let mut publisher = Publisher::new(&world, meridian_feed::Config::default(), 0);
    let mut helper = Helper::new(&world, &mut publisher, &owner);
    add_audience(args, &mut publisher, &owner);
    let mut writers = Writers::new(&script, !args.no_players);
    let (mut times, mut swept) = (Times::default(), vec![0; SWEPT_BYTES]);
    let (mut changes, mut log_bytes, mut feed_bytes, mut frame_bytes) = (0, 0, 0, 0);
    let end_ms = WARMUP_MS + script.duration_ms - script.warmup_ms;
    for t_ms in (0..end_ms).step_by(Config::default().step_ms as usize) {
        let now = Moment(u64::from(t_ms) * 1000);
        let (batches, count) = writers.batches(t_ms, &land);
        let began = Instant::now();
        let commands = Vec::from_iter(batches.iter().map(Command::encode)).concat();
        let encoding = began.elapsed();
        let entry = Entry::encode(Stamp(now.0 + 1), &commands);
        let (mut is_sound, mut deliveries) = (false, Vec::new());
        let spent = [
            encoding,
            time_cold(&mut swept, || is_sound = Command::is_sound(&commands, &land)),
            time_cold(&mut swept, || appraise(&commands, &owner, &mut publisher)),
            time_cold(&mut swept, || {
                let mut published = Published(publisher.edition(REGION));
                owner.apply(&entry, &mut published);
                let reached = published.0.finish();
                publisher.publish(&owner, reached);
                publisher.handle_tick(|_| Some(&owner));
                let all = std::iter::from_fn(|| publisher.poll_delivery());
                deliveries.extend(all.filter(|it| it.0 == HELPER).map(|it| it.1));
            }),
            time_cold(&mut swept, || {
                black_box(follower.appraise_entry(&entry));
                follower.apply(&entry, &mut Unheard)
            }),
            time_cold(&mut swept, || {
                let Helper { mirror, view, .. } = &mut helper;
                deliveries.iter().for_each(|it| mirror.handle_delivery(now, OWNER, it, view));
            }),
        ];
        ensure!(is_sound && helper.mirror.gaps() == 0, "a batch or a delivery was garbled");
        if t_ms == WARMUP_MS / 2 / 100 * 100 {
            let avatars = script.tracks.iter().rev().filter(|track| track.kind == Kind::Avatar);
            avatars.take(args.viewers).for_each(|track| helper.add_viewer(track.id));
        }
        frame_bytes += helper.write_frames();
        if t_ms >= WARMUP_MS && count > 0 {
            for (times_ns, spent) in times.0.iter_mut().zip(spent) {
                times_ns.push(spent.as_secs_f64() * 1e9 / count as f64);
            }
            (changes, log_bytes) = (changes + count, log_bytes + entry.len());
            feed_bytes += deliveries.iter().map(|it| it.bytes()).sum::<usize>();
        }
    }
    ensure!(changes > 0, "nothing changed");
    println!(
        "{} objects, {} changes a second, {:.1} bytes a change in the feed, {frame_bytes} bytes of frames",
        helper.mirror.object_count(),
        changes * 1000 / (end_ms - WARMUP_MS) as usize,
        feed_bytes as f64 / changes as f64,
    );
    println!("{:6.1} bytes a change in the log", log_bytes as f64 / changes as f64);
    times.report();
    report_long_jobs(&world, &mut owner, &mut swept);
    report_backfill(&world, &owner, helper.mirror.object_count(), &mut swept);
    Ok(())
}

fn appraise(mut commands: &[u8], region: &Region, publisher: &mut Publisher) {
    let newly_reaches = publisher.newly_reaches(REGION);
    while !commands.is_empty() {
        black_box(region.appraise_first(&mut commands, Some(&newly_reaches)));
    }
}

/// The jobs that go through all of a region. A host does nothing else during one of these, or during a part of one.
fn report_long_jobs(world: &World, region: &mut Region, swept: &mut [u8]) {
    let report = |took: Duration, job: &str| println!("{:6.1} ms: {job}", took.as_secs_f64() * 1e3);
    let mut snapshot = Vec::new();
    let took = time_cold(swept, || snapshot = region.snapshot());
    report(took, &format!("a snapshot of {:.1} MB, in all its parts", snapshot.len() as f64 / 1e6));
    let mut copy = None;
    report(time_cold(swept, || copy = Some(Region::restore(&snapshot))), "restoring it");
    report(time_cold(swept, || drop(copy)), "dropping that copy");
    let (mut restoration, mut copy, mut longest) = (Restoration::default(), None, Duration::ZERO);
    while copy.is_none() {
        longest = longest.max(time_cold(swept, || copy = restoration.advance(&snapshot)));
    }
    report(longest, "the longest part of restoring it in parts");
    let whole = world.land.area();
    let corner = Area { max: whole.max.map(|it| it / 2), ..whole };
    for (area, job) in [(whole, "a helper's subscription"), (corner, "a neighbour's")] {
        let mut publisher = Publisher::new(world, meridian_feed::Config::default(), 0);
        let subscription = (Default::default(), 0, Interest::new([area]));
        let subscribe = || _ = publisher.subscribe(HELPER, subscription, [&*region].into_iter());
        report(time_cold(swept, subscribe), job);
    }
    let (mut scan, mut longest) = (None, time_cold(swept, || _ = region.begin_scan()));
    while scan.is_none() {
        longest = longest.max(time_cold(swept, || scan = region.continue_scan()));
    }
    report(longest, "the longest part of a scan");
    let shares = std::iter::successors(region.first_share(), |it| it.next());
    let commands = [Command::Collect].into_iter().chain(shares.map(Command::CollectShare));
    let times = commands.map(|command| {
        let entry = Entry::encode(Stamp(0), &command.encode());
        time_cold(swept, || region.apply(&entry, &mut meridian_region::Unheard))
    });
    report(times.max().unwrap_or_default(), "the longest part of a collection");
}

fn add_audience(args: &Args, publisher: &mut Publisher, region: &Region) {
    let whole = region.land().area();
    let eighth = (whole.max[0] + 1) / 8;
    let square = |n: u32| {
        let along = n / 4 % 8 * eighth;
        let min =
            [[along, 0], [0, along], [along, 7 * eighth], [7 * eighth, along]][n as usize % 4];
        Area { min, max: min.map(|it| it + eighth - 1) }
    };
    let areas = (0..args.helpers).map(|_| whole).chain((0..args.neighbours).map(square));
    for (area, server) in areas.zip(HELPER.0 + 1..) {
        let subscription = (Default::default(), 0, Interest::new([area]));
        publisher.subscribe(ServerId(server), subscription, [region].into_iter());
    }
}

/// Has a new mirror take in all the `objects` of a region, in slices, as a crowd's new helper does.
fn report_backfill(world: &World, region: &Region, objects: usize, swept: &mut [u8]) {
    let mut publisher = Publisher::new(world, meridian_feed::Config::default(), 0);
    let Helper { mut mirror, mut view, .. } = Helper::new(world, &mut publisher, region);
    let (mut spent, mut bytes) = (Duration::ZERO, 0);
    while mirror.object_count() < objects {
        publisher.grant(HELPER, 1);
        publisher.handle_tick(|_| Some(region));
        let slices = Vec::from_iter(std::iter::from_fn(|| Some(publisher.poll_delivery()?.1)));
        bytes += slices.iter().map(|it| it.bytes()).sum::<usize>();
        spent += time_cold(swept, || {
            slices.iter().for_each(|it| mirror.handle_delivery(Moment(0), OWNER, it, &mut view));
        });
    }
    let (ns, bytes) = (spent.as_nanos() / objects as u128, bytes / objects);
    println!("{ns:6} ns an object, of {bytes} bytes: a new mirror");
}

fn time_cold(swept: &mut [u8], work: impl FnOnce()) -> Duration {
    black_box(swept).iter_mut().step_by(64).for_each(|byte| *byte ^= 1);
    let began = Instant::now();
    work();
    began.elapsed()
}

/// Each avatar is a player with caps, who has yet to read the answer to its last change. One service makes
/// all other changes, and has always read the answers to its earlier ones.
struct Writers {
    schedule: Schedule,
    sequence: u64,
    /// Each player's last sequence number.
    players: HashMap<ObjectId, u64>,
}

impl Writers {
    fn new(script: &Script, has_players: bool) -> Self {
        let avatars = script.tracks.iter().filter(|it| has_players && it.kind == Kind::Avatar);
        let players = avatars.map(|it| (it.id, 0)).collect();
        Self { schedule: Schedule::new(script, |_| true), sequence: 0, players }
    }

    /// The batches that are due, and how many changes they hold.
    fn batches(&mut self, t_ms: u32, land: &Land) -> (Vec<Command>, usize) {
        let sent = Stamp(u64::from(t_ms) * 1000);
        let pace = Some(Pace {
            at: Stamp(1_800_000_000_000_000 + sent.0),
            waited_us: 0,
            held_up_ms: 0,
            speed_mm_per_s: const { NonZeroU32::new(125_000).unwrap() },
            teleport_gap_s: 5,
            teleport_burst: const { NonZeroU32::new(4).unwrap() },
        });
        let due = std::iter::from_fn(|| self.schedule.pop_due(t_ms));
        // That leaves out cameras whose areas are made for smaller regions.
        let valid = due.filter(|(_, timed)| timed.change.validate(land).is_ok());
        let mut requests = Vec::from_iter(valid.map(|(_, timed)| {
            let id = timed.change.id;
            let Some(sequence) = self.players.get_mut(&id) else {
                self.sequence += 1;
                let submission = Submission::new(timed.change, self.sequence);
                return Request::new(WriterId::new(2, false), Operation::Change(submission));
            };
            *sequence += 1;
            let first = Submission::new(timed.change, *sequence);
            let player =
                Player { avatar: Some(id), most_carried: Some(16), pace, ..Player::default() };
            let submission = Submission { as_avatar: true, retry_depth: 1, ..first }.by(player);
            let writer = WriterId::new(id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15), true);
            Request::new(writer, Operation::Change(submission))
        }));
        // A gateway reads one connection after another.
        requests.sort_by_key(|it| it.writer == WriterId::new(2, false));
        let batches = requests.chunks(BATCH_REQUESTS).map(|requests| {
            Command::Serve(Batch { gateway: HELPER, number: 0, sent, requests: requests.to_vec() })
        });
        (batches.collect(), requests.len())
    }
}

struct Published<'a>(Edition<'a>);

impl Effects for Published<'_> {
    fn changed(&mut self, transition: Transition<'_>) {
        self.0.add(&transition);
    }

    #[inline(always)]
    fn moved<'t>(&mut self, step: &PlainStep, whole: impl Fn() -> Transition<'t>) {
        self.0.add_step(step, whole);
    }

    fn has_other_audience(
        &mut self,
        root: ObjectId,
        bounds: [Option<Bounds>; 2],
        has_only_moved: bool,
    ) -> bool {
        self.0.has_other_audience(root, bounds, has_only_moved)
    }

    fn answered(&mut self, _: ServerId, _: u64, answers: Vec<Answer>) {
        black_box(answers);
    }

    fn received(&mut self, _: RegionId, _: Admission) {}
}

/// A server that mirrors all the land.
struct Helper {
    mirror: Mirror<Key>,
    view: View,
    viewers: Vec<Viewer>,
    scratch: Scratch,
}

impl Helper {
    fn new(world: &World, publisher: &mut Publisher, region: &Region) -> Self {
        let mut mirror = Mirror::new(world, 0);
        mirror.set_interest(Interest::new([world.land.area()]));
        mirror.set_publishers(Moment(0), &[OWNER]);
        for (_, request) in mirror.poll_requests(Moment(0), Duration::ZERO) {
            if let ToPublisher::Subscribe { subscription, revision, interest } = request {
                publisher.subscribe(
                    HELPER,
                    (subscription, revision, interest),
                    [region].into_iter(),
                );
            }
        }
        let view = View::new(world, Config::default(), DigestKey::default());
        Self { mirror, view, viewers: Vec::new(), scratch: Scratch::default() }
    }

    fn add_viewer(&mut self, avatar: ObjectId) {
        self.viewers.push(self.view.add_viewer(avatar, &HeldSet::default()));
    }

    /// Returns their size.
    fn write_frames(&mut self) -> usize {
        self.mirror.take_moves();
        let mut due = Vec::from_iter(self.viewers.iter_mut().filter(|it| self.view.is_due(it)));
        self.view.step(&mut due);
        let write = |it| self.view.write_frame(it, &mut self.scratch, &mut Vec::new()).bytes;
        due.into_iter().map(write).sum()
    }
}
