//! All that a seed decides before the run starts.
//!
//! It doesn't depend on how the servers behave, so a seed that once failed asks the same of every
//! later version.

mod chatter;
pub(crate) mod faults;
mod groups;
pub(crate) mod hostile;
pub(crate) mod journal;
mod market;
pub(crate) mod overload;
pub(crate) mod players;
pub(crate) mod rights;
mod subscriptions;
mod tumble;
pub(crate) mod workload;

use std::{fmt, ops::Range, time::Duration};

use meridian_access::Caps;
use meridian_placement::{Map, Member, Standing};
use meridian_workloads::{Latency, Links};
use meridian_world::{Land, Moment, ServerId, World};

pub(crate) use self::hostile::LongStop;
use self::{faults::Fault, overload::Overload, workload::Role};
use crate::dice::Dice;

/// By then a new cluster is ready, and clients begin.
pub(crate) const OPENING: Moment = Moment(2_500_000);

/// Crowds came later than the first seeds, which must go on asking what they always did.
pub const FIRST_SEED_WITH_CROWDS: u64 = 1_000_000;
/// So did forced recovery, which half of the storms from this seed on have.
pub const FIRST_SEED_WITH_FORCED_RECOVERY: u64 = 100_000_000;
/// From this seed on, clients use more than loose, public objects.
pub const FIRST_SEED_WITH_FEATURES: u64 = 1_000_000_000_000;
/// From this one on, they attach objects to each other too. So they do from this far into the next range.
pub const FIRST_SEED_WITH_GROUPS: u64 = 2_000_000_000_000;
/// From this seed on, feeds work as they would in a much larger world.
pub const FIRST_SEED_WITH_LARGE_FEEDS: u64 = 100_000_000_000_000;
/// From this one on, there is a swarm of objects, some of them featured, and viewers ask for less detail.
pub const FIRST_SEED_WITH_SWARMS: u64 = 10_000_000_000_000_000;
/// From this hostile seed on, a player loses a layer on one side of each long split, and plays on the other.
pub const FIRST_SEED_WITH_REVOCATION: u64 = 50_000_000;
/// From this one on, children go from parent to parent across borders, just as faults begin and end.
pub const FIRST_SEED_WITH_DOCKS: u64 = 200_000_000;
/// From this one on, the world has little else, and some feed is late for much of the time.
pub const FIRST_SEED_WITH_BUSY_DOCKS: u64 = 5_000_000_000;
/// From this seed with rules on, players set out to leave things on parcels and to find what they have sold.
pub const FIRST_SEED_WITH_SCHEMERS: u64 = 1_000_000;

/// One run's world, clients and faults.
#[derive(Debug)]
pub struct Scenario {
    /// How bad things get.
    pub weather: Weather,
    /// A mistake for the servers to make. It has no effect without the feature `planted-bugs`.
    pub bug: Option<Bug>,
    /// How far away the clients with avatars are. No seed draws this, and it starts as `local`.
    pub links: Links,
    pub(crate) world: World,
    /// Each server's machine, which is its failure domain.
    pub(crate) machines: Vec<usize>,
    pub(crate) min_log_bytes: usize,
    /// With a crowd, how much of a step each view is said to take. A few are too many for one server.
    pub(crate) time_of_a_view: Option<Duration>,
    /// Plain frames have none, so then no client asks for those.
    pub(crate) has_outfits: bool,
    /// Whether any client uses private properties.
    pub(crate) has_economy: bool,
    /// Whether its test of secrecy has a pinned player.
    pub(crate) has_instances: bool,
    pub(crate) feed: meridian_feed::Config,
    pub(crate) most_latency_us: u32,
    /// What each way of each link between servers carries. No seed draws this, so bytes take no time.
    pub(crate) link_bytes_per_s: Option<u32>,
    pub(crate) most_fsync_us: u32,
    pub(crate) roles: Vec<Role>,
    pub(crate) faults: Vec<(Range<Moment>, Fault)>,
    /// Whether a process that is killed first leaves its seats for the next.
    pub(crate) stops_in_order: bool,
    /// The last fault is over.
    pub(crate) healed: Moment,
    /// The last change has been submitted.
    pub(crate) quiet: Moment,
    /// Seeds the chance events of the run itself.
    pub(crate) luck: u64,
    /// Without this, work takes no time.
    pub(crate) overload: Option<Overload>,
    pub(crate) caps: Caps,
    /// The seed of the test of secrecy that goes with it, if any does.
    pub(crate) secrecy: Option<u64>,
    pub(crate) long_stop: Option<LongStop>,
    /// How many players its market has, if its services trade.
    pub(crate) market: Option<u64>,
}

/// How bad things get, which decides what is promised.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Weather {
    /// Nothing fails. Every promise holds throughout.
    Calm,
    /// One machine fails at a time. Each failure excuses 5 s.
    Showers,
    /// Anything fails, and at once. Until 5 s after the last of it, only safety is promised.
    Storm,
}

/// A planted bug, to show that the simulator can catch one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Bug {
    /// Followers acknowledge entries that aren't on their disks yet.
    AckBeforeFsync,
    /// A handoff that is resent is admitted again.
    AdmitTwice,
    /// A restarted replica votes on whatever its disk says.
    VoteFromOldDisk,
    /// A leader acts on an entry as soon as it is proposed.
    PublishBeforeCommit,
    /// The floor that a client brings from another server is ignored.
    DropFloor,
    /// A login gets all its token's layers, even those that were revoked.
    ForgetRevocations,
    /// A change is made whichever term of control it names.
    IgnoreTerms,
    /// An object stays on the layer that it had when it came into a mirror.
    IgnoreNewLayers,
    /// A camera is seen like any avatar.
    ShowCameras,
    /// What a viewer brings from its last view is judged by the world's threshold, and not its own.
    KeepBroughtByWorldThreshold,
    /// A new view sends events that the last one has sent.
    RepeatEvents,
    /// A new view passes over the events that came before it opened.
    SkipEvents,
    /// An update doesn't say which properties were cleared.
    KeepClearedProperties,
    /// An event is sent whichever layer its object was on when it emitted it.
    IgnoreLayersOfEvents,
    /// A subscriber sees what any camera would.
    SubscribeByRule,
    /// A pointer to an object that was carried away is no newer than the last.
    UncountedGroupHandoffs,
    /// A new view takes no notice of which held objects hang from which.
    ForgetHeldParents,
}

impl Scenario {
    /// Draws the scenario of `seed`.
    pub fn new(seed: u64) -> Self {
        Self::draw(seed, seed, None)
    }

    /// It has those features that a seed as high as `features` has.
    fn draw(seed: u64, features: u64, long_stop: Option<LongStop>) -> Self {
        let mut dice = Dice::new(seed);
        let server_count = dice.pick(&[1, 2, 3, 3, 3, 3, 4, 4, 4, 5, 5, 6, 7]);
        let server_count = if long_stop.is_some() { 5 } else { server_count };
        let shares_machines = server_count > 3 && dice.chance(30) && long_stop.is_none();
        let machine_count = if shares_machines { 3 } else { server_count };
        let machines: Vec<usize> = (0..server_count).map(|server| server % machine_count).collect();
        let weather = match dice.roll(0..=9) {
            _ if long_stop.is_some() => Weather::Storm,
            0 => Weather::Calm,
            1..=3 if machine_count >= 3 => Weather::Showers,
            _ => Weather::Storm,
        };
        let mut world = draw_world(&mut dice, weather);
        if long_stop.is_some() {
            (world.land.columns, world.land.rows) = dice.pick(&[(2, 2), (3, 2), (5, 1)]);
        }
        let mut faults = faults::draw(&mut Dice::new(dice.any()), weather, &machines);
        if let Some(stop) = &long_stop {
            faults = stop.faults(&world, &machines, faults);
        }
        let has_recovery = long_stop.is_none()
            && features >= FIRST_SEED_WITH_FORCED_RECOVERY
            && weather == Weather::Storm
            && server_count > 1
            && dice.chance(50);
        if has_recovery {
            faults = faults::add_forced_recovery(&mut Dice::new(dice.any()), &machines, faults);
        }
        let healed = faults.iter().map(|(span, _)| span.end).fold(OPENING, Moment::max);
        let last_began = faults.iter().map(|(span, _)| span.start).fold(OPENING, Moment::max);
        let quiet = match weather {
            Weather::Calm => OPENING + Duration::from_secs(10),
            Weather::Showers => {
                (healed + Duration::from_secs(3)).max(last_began + Duration::from_secs(7))
            }
            Weather::Storm if long_stop.is_some() => healed + Duration::from_secs(6),
            Weather::Storm if has_recovery => healed + Duration::from_secs(dice.pick(&[3, 7])),
            // A storm's damage may show best with nothing written over it.
            Weather::Storm => healed + Duration::from_secs(dice.pick(&[0, 0, 1, 7])),
        };
        let mut scenario = Self {
            weather,
            bug: None,
            links: Links::Local,
            roles: workload::draw(&mut Dice::new(dice.any()), &world, OPENING..quiet),
            world,
            machines,
            min_log_bytes: dice.scale(1 << 10..=1 << 17) as usize,
            time_of_a_view: None,
            has_outfits: false,
            has_economy: false,
            has_instances: false,
            feed: meridian_feed::Config::default(),
            most_latency_us: dice.scale(100..=2000),
            link_bytes_per_s: None,
            stops_in_order: false,
            most_fsync_us: dice.scale(200..=8000),
            faults,
            healed,
            quiet,
            luck: dice.any(),
            overload: None,
            caps: Caps::NONE,
            secrecy: None,
            market: None,
            long_stop,
        };
        scenario.add_features(&mut dice, seed, features);
        scenario
    }

    fn add_features(&mut self, dice: &mut Dice, seed: u64, features: u64) {
        let quiet = self.quiet;
        if features >= FIRST_SEED_WITH_CROWDS && dice.chance(15) && self.long_stop.is_none() {
            self.roles.extend(workload::draw_crowd(dice, &self.world, OPENING..quiet));
            // So a server is half busy with between one view and twelve.
            self.time_of_a_view = Some(Duration::from_secs(82) / dice.scale(10_000..=100_000));
        }
        // These have dice of their own, so that all else that a seed draws stays as it was.
        let mut dice = Dice::new(!seed);
        self.roles.iter_mut().for_each(|role| role.ignores_transfers = dice.chance(30));
        if features >= FIRST_SEED_WITH_FEATURES {
            let Self { world, roles, luck, .. } = self;
            rights::add(&mut Dice::new(*luck ^ 1), world, OPENING..quiet, roles);
            if features % FIRST_SEED_WITH_LARGE_FEEDS >= FIRST_SEED_WITH_GROUPS {
                groups::add(&mut Dice::new(*luck ^ 4), world, OPENING..quiet, roles);
            }
            subscriptions::add(&mut Dice::new(*luck ^ 3), &world.land, OPENING..quiet, roles);
            chatter::add(&mut Dice::new(*luck ^ 2), world, roles);
            players::add(&mut Dice::new(*luck ^ 9), world, OPENING..quiet, roles);
        }
        if features >= FIRST_SEED_WITH_LARGE_FEEDS {
            let mut dice = Dice::new(self.luck ^ 18);
            self.feed.slice_bytes = dice.scale(200..=4000) as usize;
            self.feed.fan_out = dice.pick(&[1, 1, 2, 3]);
            self.feed.tree_bytes = dice.pick(&[0, 0, 60]);
        }
        if features >= FIRST_SEED_WITH_SWARMS {
            let Self { world, roles, luck, .. } = self;
            workload::add_swarm(&mut Dice::new(*luck ^ 49), world, OPENING..quiet, roles);
        }
        let (stop, world) = (self.long_stop.as_ref(), &self.world);
        self.roles.extend(stop.map(|stop| stop.role(world, quiet)));
    }

    /// Makes every kill an orderly stop, and adds more of those to a storm.
    pub(crate) fn with_orderly_restarts(mut self) -> Self {
        if self.weather == Weather::Storm && self.long_stop.is_none() {
            faults::add_restarts(&mut Dice::new(self.luck ^ 19), &self.machines, &mut self.faults);
        }
        Self { stops_in_order: true, ..self }
    }

    /// Whether the cluster is split for longer than the retry limit.
    pub fn has_long_split(&self) -> bool {
        self.long_stop.is_some() && matches!(self.faults[0].1, Fault::Cut { .. })
    }

    /// Whether any client is a player, so that the servers ask for tokens.
    pub(crate) fn has_players(&self) -> bool {
        self.roles.iter().any(|role| role.grant.is_some())
    }

    /// The path between the servers and the client that plays the role at `client`, if any does.
    pub(crate) fn latency(&self, client: usize) -> Latency {
        let avatar = self.roles.get(client).and_then(|role| role.avatar);
        avatar.map(|_| self.links.latency(self.luck, client as u64)).unwrap_or_default()
    }
}

pub(crate) fn url(server: usize) -> String {
    format!("ws://{server}")
}

/// The map that a cluster on these `machines` starts with.
pub(crate) fn founding_map(world: &World, machines: &[usize], dice: &mut Dice) -> Map {
    let member = |server: usize| Member {
        peer_address: String::new(),
        client_url: url(server),
        domain: machines[server].to_string(),
        standing: Standing::Serving,
    };
    let ids = || (0..machines.len()).map(|server| (ServerId(server as u32), server));
    let members = ids().map(|(id, server)| (id, member(server))).collect();
    let founders = ids().map(|(id, _)| (id, dice.any())).collect();
    Map::found(dice.any(), world.clone(), members, founders)
}

fn draw_world(dice: &mut Dice, weather: Weather) -> World {
    let [columns, rows] =
        dice.pick(&[[1, 1], [2, 1], [1, 3], [2, 2], [2, 2], [3, 2], [5, 1], [3, 3]]);
    let threshold = dice.pick(&["0.02", "0.02", "0.1", "0.0375", "0.005", "0.7", "3"]);
    // A client that is looking for a new server mustn't lose its avatar to one machine's failure.
    let least_grace_ms = if weather == Weather::Showers { 6000 } else { 1000 };
    World {
        name: "simulated".to_owned(),
        land: Land { columns, rows, region_side_mm: dice.scale(8000..=1_000_000) },
        threshold: threshold.parse().expect("these are thresholds"),
        avatar_grace_ms: dice.scale(least_grace_ms..=30_000),
    }
}

impl fmt::Display for Scenario {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { weather, world, machines, roles, .. } = self;
        let World {
            land: Land { columns, rows, region_side_mm }, threshold, avatar_grace_ms, ..
        } = world;
        writeln!(
            f,
            "{weather:?}: {columns}x{rows} regions of {region_side_mm} mm, threshold {threshold}, grace {avatar_grace_ms} ms"
        )?;
        writeln!(f, "{} clients; servers on machines {machines:?}", roles.len())?;
        if self.links != Links::Local {
            let round_trips: Vec<_> =
                (0..roles.len()).map(|it| self.latency(it).round_trip()).collect();
            writeln!(f, "The clients' round trips: {round_trips:?}")?;
        }
        if let Some(time) = self.time_of_a_view {
            writeln!(f, "A crowd, whose views are each said to take {time:?} of a step")?;
        }
        if self.feed != meridian_feed::Config::default() {
            writeln!(f, "Feeds: {:?}", self.feed)?;
        }
        if let Some(Overload { weight, load_percent, .. }) = &self.overload {
            writeln!(
                f,
                "Each client and object costs as much as {weight}, and the busiest server needs \
                 {load_percent}% of its CPU"
            )?;
        }
        let seconds = |moment: Moment| moment.0 as f64 / 1e6;
        for (span, fault) in &self.faults {
            writeln!(
                f,
                "  {:6.3} s to {:6.3} s: {fault:?}",
                seconds(span.start),
                seconds(span.end)
            )?;
        }
        writeln!(f, "  {:6.3} s: the last change", seconds(self.quiet))
    }
}
