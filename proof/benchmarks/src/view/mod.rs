//! What view servers cost without their sockets and feeds: the index, the rationing and the frames.
//!
//! All the servers take turns, in virtual time, and share their frames among threads as a real one
//! does. One viewer in a hundred is decoded and held to brute force.

mod moves;
mod replay;
mod server;
mod trace;
mod truth;
mod witness;

use std::{
    num::{NonZeroU32, NonZeroUsize},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use meridian_index::Instructions;
use meridian_server::Pool;
use meridian_view::Config;
use meridian_workloads::{Kind, Recipe, Schedule, Script, Wobble};
use meridian_world::{Area, HashMap, ObjectId, Place};

use self::{
    moves::Way,
    replay::Recording,
    server::{Server, Tally},
    trace::Trace,
    truth::Truth,
};

#[derive(clap::Args)]
pub struct Args {
    #[command(flatten)]
    recipe: Recipe,
    /// How many view servers share the viewers.
    #[arg(long, default_value_t = 16)]
    servers: usize,
    /// Add noise of up to so many millimetres to each coordinate of each move.
    #[arg(long, value_name = "MM", default_value_t = 0)]
    wobble: u16,
    /// Send plain frames, as to clients that read no others.
    #[arg(long)]
    plain: bool,
    /// Give every viewer less detail at a distance.
    #[arg(long)]
    less_detail: bool,
    /// Use no better instructions than these.
    #[arg(long, value_enum)]
    lanes: Option<Lanes>,
    /// Run only this one of them, counted from 0, for a quicker answer.
    #[arg(long, value_name = "N")]
    only: Option<usize>,
    /// Serve one viewer in so many, as each member of a crowd's team does.
    #[arg(long, value_name = "N", default_value_t = 1)]
    one_in: usize,
    /// How many threads may write a step's frames.
    #[arg(long, value_name = "N", default_value_t = NonZeroUsize::MIN)]
    threads: NonZeroUsize,
    /// Serve only the last so many avatars of the workload. In a concert those are fans.
    #[arg(long, value_name = "N", conflicts_with = "one_in")]
    viewers: Option<usize>,
    /// End so many views a second on each server, and open each again, as when a view moves to another server.
    /// They do so in the second quarter of the timed part. The first shows what frames cost otherwise.
    #[arg(long, value_name = "N", default_value_t = 0)]
    moves_per_s: u32,
    /// How those views learn of their sets.
    #[arg(long, value_enum, default_value_t = Way::Export, requires = "moves_per_s")]
    by: Way,
    /// Play the whole script, with its own warm-up, and print what each tick costs. That shows logins, and the
    /// moment at which a still crowd starts to move.
    #[arg(long)]
    trace: bool,
    /// Write frames only in one step in so many, as a server that is late does.
    #[arg(long, value_name = "N", default_value_t = NonZeroU32::MIN)]
    merge: NonZeroU32,
    /// Search for the most `--viewers` that are served on time, which means that a step and its
    /// intake of changes fit in 20 ms. With `--viewers`, the search begins there.
    #[arg(long, conflicts_with_all = ["one_in", "replay_to"])]
    most_on_time: bool,
    /// How many steps in a hundred must fit.
    #[arg(long, value_name = "N", default_value_t = 99, value_parser = clap::value_parser!(u8).range(1..=100))]
    percentile: u8,
    /// Then play the frames of the viewer that sees most to this shell command, which is given a URL, and
    /// measure its CPU time. It may be repeated. `scripts/decode` does so for each SDK.
    #[arg(long, value_name = "COMMAND")]
    replay_to: Vec<String>,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Lanes {
    Portable,
    Avx2,
}

/// Shorter than a script's own warm-up, since there is nothing to wait for but the logins.
const WARMUP_MS: u32 = 4_000;

pub fn run(args: &Args) -> Result<()> {
    ensure!(args.replay_to.is_empty() || args.servers == 1, "--replay-to needs --servers 1");
    match args.lanes {
        Some(Lanes::Portable) => Instructions::Portable.set_as_limit(),
        Some(Lanes::Avx2) => Instructions::Avx2.set_as_limit(),
        None => {}
    }
    let script = args.recipe.generate()?;
    let pool = Pool::around(args.threads.get())?;
    if args.most_on_time {
        ensure!(args.servers == 1, "--most-on-time needs --servers 1");
        return search(args, &script, &pool);
    }
    play(args, &script, &pool, args.viewers).map(drop)
}

/// Doubles the viewers until steps are late, and then halves the gap until it is under a twentieth.
fn search(args: &Args, script: &Script, pool: &Pool) -> Result<()> {
    let avatars = script.tracks.iter().filter(|track| track.kind == Kind::Avatar).count();
    let (mut on_time, mut late) = (0, None);
    let mut viewers = args.viewers.unwrap_or(1000).min(avatars);
    while viewers - on_time > (on_time / 40).max(10) {
        let tally = play(args, script, pool, Some(viewers))?;
        if tally.step_time(args.percentile.into()) <= Config::default().step_length() {
            on_time = viewers;
        } else {
            late = Some(viewers);
        }
        viewers = late.map_or((2 * on_time).min(avatars), |late| on_time.midpoint(late));
        println!();
    }
    match late {
        Some(late) => println!("{on_time} viewers are served on time, and {late} are not"),
        None => {
            println!("{on_time} viewers are served on time, and the workload has few or no more")
        }
    }
    Ok(())
}

/// Plays the script once, for so many `viewers` or else for one in `--one-in`, and reports on it.
fn play(args: &Args, script: &Script, pool: &Pool, viewers: Option<usize>) -> Result<Tally> {
    let config = Config { less_detail: args.less_detail, ..Config::default() };
    let avatars = (0..script.tracks.len()).filter(|&it| script.tracks[it].kind == Kind::Avatar);
    let first = avatars.rev().take(viewers.unwrap_or(usize::MAX)).last().unwrap_or(usize::MAX);
    let is_served = |track: usize| track >= first && track.is_multiple_of(args.one_in);
    let mut servers = start_servers(args, script, config)?;
    let mut schedule = Schedule::new(script, |_| true);
    let (mut truth, wobble) = (Truth::new(&script.world), Wobble { mm: args.wobble, seed: 1 });
    let (mut tally, mut homeless) = (Tally::default(), Vec::new());
    let mut recordings = HashMap::<ObjectId, Recording>::default();
    let timed_ms = script.duration_ms - script.warmup_ms;
    let warmup_ms = if args.trace { script.warmup_ms } else { WARMUP_MS };
    let (mut trace, moving) =
        (Trace::default(), warmup_ms + timed_ms / 4..warmup_ms + timed_ms / 2);
    for t_ms in (0..warmup_ms + timed_ms).step_by(config.step_ms as usize) {
        if args.trace && t_ms.is_multiple_of(config.step_ms * config.steps_per_tick) {
            trace.print(t_ms, &tally);
        }
        if t_ms == warmup_ms {
            (tally, trace) = Default::default();
            servers.iter_mut().for_each(Server::start_counting);
        }
        while let Some((track, mut timed)) = schedule.pop_due(t_ms) {
            wobble.disturb(&mut timed, &script.world.land);
            let id = timed.change.id;
            let is_login = script.tracks[track].kind == Kind::Avatar && truth.get(id).is_none();
            let regrouped = truth.apply(&timed.change);
            homeless.extend((is_login && is_served(track)).then_some(id));
            let reach = truth.get(id).and_then(|it| truth.reach_of(it));
            for server in &mut servers {
                regrouped.into_iter().for_each(|root| server.hear(root, reach, &truth));
                server.hear(id, reach, &truth);
            }
        }
        for avatar in std::mem::take(&mut homeless).into_iter().filter_map(|id| truth.get(id)) {
            let owners =
                servers.iter_mut().filter(|server| server.area.contains(avatar.pose.place));
            if let Some(server) = owners.min_by_key(|server| server.viewers()) {
                server.add_viewer(avatar.id);
            }
        }
        for server in &mut servers {
            if !(t_ms / config.step_ms).is_multiple_of(args.merge.get()) {
                server.skip_step();
                continue;
            }
            let record =
                |avatar, frame: &[u8]| recordings.entry(avatar).or_default().push(t_ms, frame);
            let on_frame = (!args.replay_to.is_empty()).then_some(record);
            server.step(&truth, &mut homeless, &mut tally, pool, on_frame)?;
            let moves_by = |t_ms: u32| u64::from(t_ms) * u64::from(args.moves_per_s) / 1000;
            let turns = moves_by(t_ms)..moves_by(t_ms + config.step_ms);
            for turn in turns.filter(|_| moving.contains(&t_ms)) {
                server.move_view(turn as usize, args.by, &mut tally.moves)?;
            }
        }
        if t_ms < moving.start {
            tally.before_moves = (tally.frames_cost(), tally.steps.len() as u32);
        }
    }
    report(&tally, &servers, f64::from(timed_ms) / 1000.0);
    ensure!(tally.checks > 0, "no set was checked, so these figures prove nothing");
    let fullest = recordings.into_iter().max_by_key(|(_, recording)| recording.mean_set());
    fullest.map_or(Ok(()), |(avatar, it)| it.replay(avatar, &script.world, &args.replay_to))?;
    Ok(tally)
}

fn start_servers(args: &Args, script: &Script, config: Config) -> Result<Vec<Server>> {
    let mut areas = divide(script.world.land.area(), &mut avatar_places(script), args.servers);
    if let Some(only) = args.only {
        areas = vec![*areas.get(only).context("--only must be less than --servers")?];
    }
    let servers = areas
        .into_iter()
        .map(|area| Server::new(&script.world, config, area, [!args.plain, args.moves_per_s > 0]));
    Ok(servers.collect())
}

fn avatar_places(script: &Script) -> Vec<Place> {
    let avatars = script.tracks.iter().filter(|track| track.kind == Kind::Avatar);
    avatars.filter_map(|track| track.place_at(WARMUP_MS)).collect()
}

/// Cuts `area` into `parts` with equally many of `places` in each. Neighbours share their border.
fn divide(area: Area, places: &mut [Place], parts: usize) -> Vec<Area> {
    if parts <= 1 || places.is_empty() {
        return vec![area];
    }
    let axis = parts.ilog2() as usize % 2;
    let along = |place: &Place| [place.x, place.y][axis];
    places.sort_unstable_by_key(along);
    let (low_places, high_places) = places.split_at_mut(places.len() * (parts / 2) / parts);
    let (mut low, mut high) = (area, area);
    (low.max[axis], high.min[axis]) = (along(&high_places[0]), along(&high_places[0]));
    [divide(low, low_places, parts / 2), divide(high, high_places, parts - parts / 2)].concat()
}

fn report(tally: &Tally, servers: &[Server], seconds: f64) {
    let cores = |cpu: Duration| cpu.as_secs_f64() / seconds;
    let Tally { changing, stepping, writing, frames, bytes, enters, updates, leaves, .. } = *tally;
    let millions = |count: usize| count as f64 / seconds / 1e6;
    let viewers: usize = servers.iter().map(Server::viewers).sum();
    let busiest = servers.iter().map(Server::most_bytes).max().unwrap_or(0);
    println!(
        "{:.2} cores: {:.2} taking in changes, {:.2} preparing cells, {:.2} writing frames ({:.1} µs each)",
        cores(changing.cpu + stepping.cpu + writing.cpu),
        cores(changing.cpu),
        cores(stepping.cpu),
        cores(writing.cpu),
        writing.cpu.as_secs_f64() * 1e6 / frames as f64,
    );
    let ms = |time: Duration| time.as_secs_f64() * 1e3;
    let [median, p99] = [50, 99].map(|percentile| ms(tally.step_time(percentile)));
    let [changes, cells, writes] =
        [changing, stepping, writing].map(|it| ms(it.wall) / tally.steps.len() as f64);
    println!(
        "a step takes {median:.1} ms, and {p99:.1} at p99; on average {changes:.1} for changes, {cells:.1} for cells, {writes:.1} for frames"
    );
    println!(
        "millions a second: {:.2} changes mirrored, {:.2} enters, {:.1} updates, {:.2} leaves",
        millions(tally.changes),
        millions(enters),
        millions(updates),
        millions(leaves),
    );
    println!(
        "{viewers} viewers: {:.2} bytes an update, {:.0} kB/s on average, {:.0} kB/s for the busiest",
        bytes as f64 / (enters + updates + leaves) as f64,
        bytes as f64 / viewers as f64 / seconds / 1e3,
        busiest as f64 / seconds / 1e3,
    );
    if let Some(each) = tally.first_frames_time.checked_div(tally.first_frames) {
        let (count, bytes) = (tally.first_frames as usize, tally.first_frames_bytes);
        println!(
            "{count} views' first frames took {} µs and {} bytes each",
            each.as_micros(),
            bytes / count
        );
    }
    let (((time, bytes), calm), steps) = (tally.before_moves, tally.steps.len());
    let calm = calm.max(1);
    tally.moves.report(tally, (time / calm * steps as u32, bytes / calm as usize * steps));
    println!("{} sets checked; no state was over {} versions old", tally.checks, tally.most_behind);
}
