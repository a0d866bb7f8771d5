//! A worker: one process, with one busy thread, that plays one share of a run.

mod backlog;
mod bot;
mod bot_group;
mod by_line;
mod eyes;
mod lines;
mod network;
mod records;
mod tape;

use std::{fs, io::Read, net::UdpSocket, ops::Range, path::Path, thread, time::Duration};

use anyhow::{Context, Result};
use meridian_checker::Recorder;
use meridian_world::Moment;

pub(crate) use self::backlog::{Backlog, MAX_UNREAD};
use self::bot_group::BotGroup;
use crate::{
    causes::HoldUp,
    clock::{Clock, after},
    link::{GREETING, Link, Order, Phase, Pulse, Role, Share, Totals, Word},
    machines::Monitor,
    meter::{Meter, Sample},
};

const SAMPLE_EVERY: Duration = Duration::from_millis(250);
const LOG_PIECE_BYTES: u64 = 1 << 20;
/// The fastest level of compression.
const LOG_LEVEL: i32 = 1;

/// What a worker does between taking its share and finishing.
trait Work {
    fn obey(&mut self, order: Order);
    /// Does what there is to do, and says when to come again.
    fn turn(&mut self, now: Moment) -> Result<Moment>;
    fn pulse(&self) -> Result<Pulse>;
    /// Does some of what it has put off until the run's end, and says whether there was any.
    fn wind_up(&mut self) -> Result<bool> {
        Ok(false)
    }
    fn finish(self) -> Totals;
}

/// Works for the conductor at `address` until its run is over.
///
/// Logs go straight to `history` if that is the conductor's own folder. Otherwise they are kept
/// here while the run lasts, and sent afterwards.
pub fn work(address: &str, history: Option<&Path>, is_meter: bool) -> Result<()> {
    let mut link = Link::dial(address, "--listen")?;
    let ping_socket = UdpSocket::bind((link.addresses()?[0], 0))?;
    let ping_port = ping_socket.local_addr()?.port();
    link.send(&Word::Hello { greeting: GREETING.to_owned(), is_meter, ping_port })?;
    let (mut clock, mut monitor_plan) = (Clock::start(), None);
    loop {
        match link.receive()? {
            Order::Monitor(plan) => {
                link.send(&Word::ServersHere(plan.servers_here()))?;
                monitor_plan = Some(plan);
            }
            Order::Ping => link.send(&Word::Pong(clock.now()))?,
            Order::Take { offset_us, pulse_every, share } => {
                clock = clock.shifted(offset_us);
                let start = |plan| Monitor::start(plan, ping_socket.try_clone()?, clock);
                let monitor = monitor_plan.take().map(start).transpose()?;
                let totals = play(*share, clock, history, &mut link, pulse_every, monitor);
                let failed = |error| Word::Failed(format!("{error:#}"));
                link.send(&totals.map_or_else(failed, |it| Word::Finished(Box::new(it))))?;
            }
            _ => return Ok(()),
        }
    }
}

fn play(
    share: Share,
    clock: Clock,
    history: Option<&Path>,
    link: &mut Link,
    pulse_every: Duration,
    monitor: Option<Monitor>,
) -> Result<Totals> {
    const OWN_PART: &str = "part";
    let own_folder = history.is_none().then(crate::history_folder).transpose()?;
    let mut recorder = match (&share.part, history, &own_folder) {
        (Some(part), Some(folder), _) => Some(Recorder::create(folder, part)?),
        (Some(_), _, Some(folder)) => Some(Recorder::create(folder.path(), OWN_PART)?),
        _ => None,
    };
    recorder.iter_mut().for_each(|it| it.describe(share.described.iter().copied()));
    let timed_ms = share.script.warmup_ms..share.script.duration_ms;
    let on_start = |start| {
        if let Some(monitor) = &monitor {
            monitor.count_during(after(start, timed_ms.start)..after(start, timed_ms.end));
        }
    };
    let mut totals = match share.role {
        Role::Meter => run(Metering::new(&share), clock, link, pulse_every, on_start),
        _ => {
            run(BotGroup::new(share, clock, recorder.clone())?, clock, link, pulse_every, on_start)
        }
    }?;
    totals.machine_log = monitor.map(Monitor::finish).transpose()?;
    if let Some(recorder) = recorder {
        recorder.finish()?;
        if let Some(folder) = own_folder {
            send_logs(&folder.path().join(OWN_PART), link)?;
        }
    }
    Ok(totals)
}

/// It sleeps between turns rather than wait on its sockets. That batches the reads, and spares the
/// servers the cost of waking it, which across a real network they would not pay.
fn run(
    mut work: impl Work,
    clock: Clock,
    link: &mut Link,
    pulse_every: Duration,
    on_start: impl Fn(Moment),
) -> Result<Totals> {
    let (mut next_pulse, mut hold_ups) = (Moment(0), Vec::new());
    loop {
        match link.try_receive().context("the conductor has gone")? {
            Some(Order::Finish) => {
                while work.wind_up()? {
                    link.send(&Word::Pulse(work.pulse()?))?;
                }
                let mut totals = work.finish();
                totals.whereabouts.hold_ups = hold_ups;
                return Ok(totals);
            }
            Some(order) => {
                if let Order::Start(start) = order {
                    on_start(start);
                }
                work.obey(order);
            }
            None => {}
        }
        let now = clock.now();
        if now >= next_pulse {
            next_pulse = now + pulse_every;
            link.send(&Word::Pulse(work.pulse()?))?;
        }
        let (due, ended) = (work.turn(now)?, clock.now());
        thread::sleep(due - ended);
        for (span, is_oversleep) in [(now..ended, false), (due.max(ended)..clock.now(), true)] {
            if span.end - span.start >= HoldUp::LEAST {
                hold_ups.push(HoldUp { span, is_oversleep });
            }
        }
    }
}

/// Compressed, or the history of a whole world would not fit on the disk of the machine that checks.
fn send_logs(folder: &Path, link: &mut Link) -> Result<()> {
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let mut file = fs::File::open(entry.path())?;
        let mut bytes = Vec::new();
        while (&mut file).take(LOG_PIECE_BYTES).read_to_end(&mut bytes)? > 0 {
            let name = format!("{}.zst", entry.file_name().display());
            link.send(&Word::Log { name, bytes: zstd::bulk::compress(&bytes, LOG_LEVEL)? })?;
            bytes.clear();
        }
    }
    Ok(())
}

/// The work of measuring this machine's servers over the timed part.
struct Metering {
    timed_ms: Range<u32>,
    timed: Range<Moment>,
    /// On a rig, it measures only the server that its own parent has started.
    parent: Option<u32>,
    meter: Meter,
    next_sample: Moment,
}

impl Metering {
    fn new(share: &Share) -> Self {
        let timed_ms = share.script.warmup_ms..share.script.duration_ms;
        let parent = share.crossings.as_ref().map(|_| std::os::unix::process::parent_id());
        Self {
            timed_ms,
            timed: Range::default(),
            parent,
            meter: Meter::default(),
            next_sample: Moment(0),
        }
    }
}

impl Work for Metering {
    fn obey(&mut self, order: Order) {
        if let Order::Start(start) = order {
            self.timed = after(start, self.timed_ms.start)..after(start, self.timed_ms.end);
        }
    }

    fn turn(&mut self, now: Moment) -> Result<Moment> {
        // A busy machine may leave it no time for the two samples that any figure needs.
        let is_behind =
            !self.timed.is_empty() && now >= self.timed.end && self.meter.usage().is_none();
        if (self.timed.contains(&now) || is_behind) && now >= self.next_sample {
            if self.next_sample == Moment(0) {
                println!("the timed part has begun");
            }
            self.next_sample = now + SAMPLE_EVERY;
            let servers = Sample::of_all_servers(self.parent);
            self.meter.record_threads(now, &servers);
            self.meter.record(now, servers);
        }
        // It wakes far more often than it samples, so as to notice when its machine stalls.
        Ok(now + HoldUp::LEAST / 2)
    }

    fn pulse(&self) -> Result<Pulse> {
        // Nobody need ever wait for a meter.
        Ok(Pulse { phase: Phase::Scanned, ..Pulse::default() })
    }

    fn finish(self) -> Totals {
        Totals { usage: self.meter.usage(), threads: self.meter.threads(), ..Totals::default() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_meter_that_was_held_up_for_all_of_the_timed_part_takes_its_samples_afterwards() {
        let (meter, next_sample) = (Meter::default(), Moment(0));
        let mut metering = Metering {
            timed_ms: 0..100,
            timed: Range::default(),
            parent: None,
            meter,
            next_sample,
        };
        metering.turn(Moment(1)).unwrap();
        assert_eq!(metering.next_sample, Moment(0));
        metering.obey(Order::Start(Moment(2)));
        metering.turn(Moment(1_000_000)).unwrap();
        assert_eq!(metering.next_sample, Moment(1_000_000) + SAMPLE_EVERY);
    }
}
