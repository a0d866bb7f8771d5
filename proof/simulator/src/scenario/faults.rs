//! What goes wrong, and when.

use std::{ops::Range, time::Duration};

use meridian_world::Moment;

use super::{OPENING, Weather};
use crate::dice::Dice;

const HOUR_US: i64 = 3_600_000_000;

/// Something that begins at one moment and is undone at another. Servers are named by index.
#[derive(Clone, Debug)]
pub(crate) enum Fault {
    /// The processes die. A kill resets their connections, and a power loss leaves them hanging.
    /// The first server may come back with a disk that lies.
    Crash {
        servers: Vec<usize>,
        is_power_loss: bool,
        lie: Option<Lie>,
    },
    Pause {
        servers: Vec<usize>,
    },
    /// Only the half that faces clients stands still, and misses what its host tells it.
    StalledFront {
        server: usize,
    },
    /// Only the thread of the views takes no steps.
    #[cfg_attr(not(test), expect(dead_code, reason = "only a story has it"))]
    StalledViews {
        server: usize,
    },
    /// Nothing gets from `from` to `to`. It is lost, or else held and delivered on healing.
    Cut {
        from: Vec<usize>,
        to: Vec<usize>,
        is_both_ways: bool,
        is_held: bool,
    },
    /// Only the packets from one server's front to another's are lost, as when that connection breaks.
    #[cfg(test)]
    BrokenRelay {
        from: usize,
        to: usize,
    },
    /// All between these servers and their peers takes so much longer, each way.
    #[cfg(test)]
    SlowLinks {
        servers: Vec<usize>,
        delay: Duration,
    },
    /// No client can reach these servers.
    CutFromClients {
        servers: Vec<usize>,
    },
    /// Packets between servers are lost, doubled and delayed, and so reordered.
    Noise {
        loss_percent: u32,
        duplicate_percent: u32,
        most_delay_ms: u32,
    },
    /// Each fsync takes from a quarter of this to all of it.
    SlowDisk {
        servers: Vec<usize>,
        most_fsync_ms: u32,
    },
    /// These machines are left this share of the CPU that their servers were using.
    Throttle {
        servers: Vec<usize>,
        percent: u32,
    },
    /// A hypervisor leaves each of these machines' cores this share of its time. Work on one costs no other any.
    #[cfg(test)]
    Steal {
        servers: Vec<usize>,
        percent: u32,
    },
    /// A full disk, or a failed fsync. The process stops at each write, and is started again.
    FailingDisk {
        server: usize,
    },
    /// The wall clock jumps, and later jumps back.
    ClockJump {
        server: usize,
        by_us: i64,
    },
    /// Connections break, with whatever was on its way.
    Resets {
        percent: u32,
    },
    /// One client in every few reads and writes nothing.
    StalledClients {
        one_in: usize,
    },
    /// From now on an operator forces the recovery of any region that stops. These servers, which
    /// are down, will come back with empty disks.
    ForcedRecovery {
        wiped: Vec<usize>,
    },
    /// No failure: the planner moves regions, for new loads or to drain a server.
    Replan {
        draining: Option<usize>,
    },
}

#[derive(Clone, Copy, Debug)]
pub(crate) enum Lie {
    /// Wiped, or so damaged that it was set aside.
    Empty,
    /// As it was this long before the crash: a copy taken while it ran, or a log cut short.
    Old(Duration),
    /// As it was at the server's last orderly stop, or else empty. The stop just before the lie leaves no seats.
    EarlierStop,
}

impl Fault {
    pub fn name(&self) -> &'static str {
        match self {
            Self::Crash { is_power_loss: false, .. } => "faults: kills",
            Self::Crash { is_power_loss: true, .. } => "faults: power losses",
            Self::Pause { .. } => "faults: pauses",
            Self::StalledFront { .. } => "faults: stalled fronts",
            Self::StalledViews { .. } => "faults: stalled views",
            Self::Cut { is_both_ways: true, .. } => "faults: partitions",
            Self::Cut { is_both_ways: false, .. } => "faults: one-way partitions",
            #[cfg(test)]
            Self::BrokenRelay { .. } => "faults: broken links between fronts",
            #[cfg(test)]
            Self::SlowLinks { .. } => "faults: slow links",
            Self::CutFromClients { .. } => "faults: servers cut from clients",
            Self::Noise { .. } => "faults: noisy networks",
            Self::SlowDisk { .. } => "faults: slow disks",
            Self::Throttle { .. } => "faults: machines short of CPU",
            #[cfg(test)]
            Self::Steal { .. } => "faults: machines short of CPU",
            Self::FailingDisk { .. } => "faults: failing disks",
            Self::ClockJump { .. } => "faults: clock jumps",
            Self::Resets { .. } => "faults: connection resets",
            Self::StalledClients { .. } => "faults: stalled clients",
            Self::ForcedRecovery { .. } => "faults: operators called",
            Self::Replan { .. } => "new placements",
        }
    }
}

/// In order of beginning.
pub(super) fn draw(
    dice: &mut Dice,
    weather: Weather,
    machines: &[usize],
) -> Vec<(Range<Moment>, Fault)> {
    let mut plan = Plan { dice, machines, faults: Vec::new() };
    match weather {
        Weather::Calm => plan.calm(),
        Weather::Showers => plan.showers(),
        Weather::Storm => plan.storm(),
    }
    plan.faults.sort_by_key(|(span, _)| span.start);
    plan.faults
}

/// Once or twice, a server misses some changes, and comes back as two others fail for a long time.
/// Half the time, that happens in the middle of `storm`.
pub(super) fn add_forced_recovery(
    dice: &mut Dice,
    machines: &[usize],
    mut storm: Vec<(Range<Moment>, Fault)>,
) -> Vec<(Range<Moment>, Fault)> {
    if dice.chance(50) {
        storm.clear();
    }
    for (_, fault) in &mut storm {
        // A recovered region has one copy at first, and nothing is promised if that one lies.
        if let Fault::Crash { lie, .. } = fault {
            *lie = None;
        }
    }
    let mut start = OPENING;
    for round in 0..dice.pick(&[1, 1, 2]) {
        let mut servers: Vec<usize> = (0..machines.len()).collect();
        let mut draw = || (!servers.is_empty()).then(|| servers.remove(dice.index(servers.len())));
        let [laggard, lost] = [1, 2].map(|count| Vec::from_iter((0..count).filter_map(|_| draw())));
        let behind = start + dice.millis(0..3000);
        let failure = behind + Duration::from_millis(dice.scale(10..=3000).into());
        let (back, end) = (failure + dice.millis(0..1000), failure + dice.millis(3000..9000));
        let wiped = if round == 0 && dice.chance(50) { lost.clone() } else { Vec::new() };
        for (span, servers) in [(behind..back, laggard), (failure..end, lost)] {
            storm.push((span, Fault::Crash { servers, is_power_loss: dice.chance(50), lie: None }));
        }
        storm.push((failure..end, Fault::ForcedRecovery { wiped }));
        start = if dice.chance(50) { end } else { failure + dice.millis(1500..3000) };
    }
    storm.sort_by_key(|(span, _)| span.start);
    storm
}

/// Single servers are killed and started again, for as long as `storm` lasts. A few come back with old disks.
pub(super) fn add_restarts(
    dice: &mut Dice,
    machines: &[usize],
    storm: &mut Vec<(Range<Moment>, Fault)>,
) {
    let Some(mut start) = storm.first().map(|(span, _)| span.start.max(OPENING)) else { return };
    let healed = storm.iter().map(|(span, _)| span.end).fold(start, Moment::max);
    let may_lie = !storm.iter().any(|(_, fault)| matches!(fault, Fault::ForcedRecovery { .. }));
    while start < healed {
        let end = healed.min(start + Duration::from_millis(dice.scale(20..=3000).into()));
        let servers = vec![dice.index(machines.len())];
        let lie = (may_lie && dice.chance(30)).then_some(Lie::EarlierStop);
        storm.push((start..end, Fault::Crash { servers, is_power_loss: false, lie }));
        start = end + dice.millis(0..1500);
    }
    storm.sort_by_key(|(span, _)| span.start);
}

struct Plan<'a> {
    dice: &'a mut Dice,
    machines: &'a [usize],
    faults: Vec<(Range<Moment>, Fault)>,
}

impl Plan<'_> {
    fn calm(&mut self) {
        if self.dice.chance(50) {
            let start = OPENING + self.dice.millis(500..3000);
            let span = start..start + self.dice.millis(500..5000);
            self.replan(span);
        }
    }

    fn showers(&mut self) {
        let mut start = OPENING + self.dice.millis(500..2000);
        for _ in 0..self.dice.pick(&[1, 1, 2]) {
            let end = start
                + if self.dice.chance(50) { self.dice.millis(6000..8000) } else { self.length() };
            let machine = self.machine();
            self.strike(start..end, machine);
            // The next machine fails only once this one has caught up.
            start = end + self.dice.millis(4000..5000);
        }
    }

    fn storm(&mut self) {
        let mut start = if self.dice.chance(10) { Moment(100_000) } else { OPENING };
        let most_gap_ms = self.dice.scale(300..=3000);
        let count = self.machines.len();
        for _ in 0..self.dice.roll(2..=10) {
            start = start + self.dice.millis(0..most_gap_ms);
            let span = start..start + self.length();
            match self.dice.roll(0..=15) {
                0..=5 => {
                    let victim = if self.dice.chance(50) {
                        self.machine()
                    } else {
                        vec![self.dice.index(count)]
                    };
                    self.strike(span, victim);
                }
                6..=8 => {
                    let victims = self.dice.some_of(count);
                    self.strike(span, victims);
                }
                9 | 10 => self.blackout(span),
                11 | 12 => {
                    let [loss_percent, duplicate_percent] =
                        [(); 2].map(|()| self.dice.pick(&[0, 1, 5, 30]));
                    let most_delay_ms = self.dice.scale(2..=1000);
                    self.faults.push((
                        span,
                        Fault::Noise { loss_percent, duplicate_percent, most_delay_ms },
                    ));
                }
                13 => self.flap(span, Fault::Resets { percent: 50 }),
                14 => self
                    .faults
                    .push((span, Fault::StalledClients { one_in: 1 + self.dice.index(3) })),
                _ => self.replan(span),
            }
        }
    }

    /// Something befalls `servers`, and no others.
    fn strike(&mut self, span: Range<Moment>, servers: Vec<usize>) {
        let server = self.dice.pick(&servers);
        let fault = match self.dice.roll(0..=14) {
            0..=4 => self.crash(servers),
            5 | 6 => Fault::Pause { servers },
            7..=10 => return self.partition(span, servers),
            11 => Fault::SlowDisk { servers, most_fsync_ms: self.dice.scale(50..=4000) },
            12 => self.dice.pick(&[Fault::FailingDisk { server }, Fault::StalledFront { server }]),
            13 => Fault::CutFromClients { servers },
            _ => {
                let by_us =
                    self.dice.pick(&[-5 * HOUR_US, -300_000, 300_000, HOUR_US, 5 * HOUR_US]);
                Fault::ClockJump { server, by_us }
            }
        };
        self.faults.push((span, fault));
    }

    fn crash(&mut self, mut servers: Vec<usize>) -> Fault {
        let first = self.dice.index(servers.len());
        servers.rotate_left(first);
        let old = Lie::Old(Duration::from_millis(self.dice.scale(20..=20_000).into()));
        let lie = self.dice.pick(&[None, None, Some(Lie::Empty), Some(old), Some(old)]);
        Fault::Crash { servers, is_power_loss: self.dice.chance(50), lie }
    }

    /// All lose power at once, perhaps with much unsaved, and come back one by one.
    fn blackout(&mut self, span: Range<Moment>) {
        let all: Vec<usize> = (0..self.machines.len()).collect();
        if self.dice.chance(50) {
            let before = Moment(span.start.0.saturating_sub(500_000).max(100_000))..span.start;
            let most_fsync_ms = self.dice.scale(20..=400);
            self.faults.push((before, Fault::SlowDisk { servers: all.clone(), most_fsync_ms }));
        }
        for server in all {
            let end = span.end + self.dice.millis(0..1500);
            let crash = self.crash(vec![server]);
            self.faults.push((span.start..end, crash));
        }
    }

    fn partition(&mut self, span: Range<Moment>, servers: Vec<usize>) {
        let mut others: Vec<usize> =
            (0..self.machines.len()).filter(|other| !servers.contains(other)).collect();
        if self.dice.chance(35) {
            others.retain(|_| self.dice.chance(50));
        } else if self.dice.chance(40) {
            self.faults.push((span.clone(), Fault::CutFromClients { servers: servers.clone() }));
        }
        let (from, to) = if self.dice.chance(50) { (servers, others) } else { (others, servers) };
        let cut = Fault::Cut {
            from,
            to,
            is_both_ways: self.dice.chance(60),
            is_held: self.dice.chance(40),
        };
        if self.dice.chance(25) { self.flap(span, cut) } else { self.faults.push((span, cut)) }
    }

    fn flap(&mut self, Range { mut start, end }: Range<Moment>, fault: Fault) {
        let most_ms = self.dice.scale(200..=1500);
        while start < end {
            let until = end.min(start + self.dice.millis(50..most_ms));
            self.faults.push((start..until, fault.clone()));
            start = until + self.dice.millis(50..most_ms);
        }
    }

    fn replan(&mut self, span: Range<Moment>) {
        let count = self.machines.len();
        let draining = Some(self.dice.index(count)).filter(|_| count > 1 && self.dice.chance(60));
        self.faults.push((span, Fault::Replan { draining }));
    }

    fn machine(&mut self) -> Vec<usize> {
        let machine = self.dice.pick(self.machines);
        (0..self.machines.len()).filter(|&server| self.machines[server] == machine).collect()
    }

    fn length(&mut self) -> Duration {
        let (most_ms, longer_ms) = (self.dice.scale(100..=7000), self.dice.pick(&[0, 0, 1000]));
        self.dice.millis(longer_ms + most_ms / 2..longer_ms + most_ms)
    }
}
