//! What all of a server's replicas share: the time, the dice, and the queues they fill.

use std::{
    collections::{BTreeMap, VecDeque},
    time::Duration,
};

use meridian_world::{Moment, RegionId, ServerId};
use rand::{RngExt, SeedableRng, rngs::SmallRng};

use crate::{
    Config, Counters, ForgottenRestart, Fork, Health, Message, Probe, Thrift, catch_up::CatchUp,
    events::Events, kept::KeptCopies, parts::Uploads, replica::SlowTogether, roster::Roster,
    writes::Writes,
};

pub(crate) struct Context {
    pub config: Config,
    /// The time for which this process has been attentive, which leaves out its stalls.
    pub now: Moment,
    /// The newest that any leader has drawn.
    pub probe: Probe,
    /// Every server in the cluster.
    pub servers: Vec<ServerId>,
    pub roster: Roster,
    pub health: Health,
    pub slow_together: SlowTogether,
    /// Leaders that are to be preferred to the first in their regions' placements.
    pub first_choices: Vec<(RegionId, ServerId)>,
    /// Servers to which heartbeats may be held up behind much else.
    pub congested: Vec<ServerId>,
    /// Each new leader's server sends snapshots to mirrors.
    pub transfers: Quota,
    /// Each learner is sent a snapshot, or a long stretch of log.
    pub enrolments: Quota,
    pub rng: SmallRng,
    pub counters: Counters,
    pub messages: VecDeque<Message>,
    pub uploads: Uploads,
    pub events: Events,
    pub catch_up: CatchUp,
    pub writes: Writes,
    /// How much of them the volume has room for.
    pub backlog_room_bytes: usize,
    pub kept: KeptCopies,
    /// The number of the last forced recovery of each region that has had one.
    pub last_recoveries: BTreeMap<RegionId, u32>,
    /// The first that was found.
    pub fork: Option<Fork>,
    pub forgotten_restart: Option<ForgottenRestart>,
    /// Whether an operator has settled any such doubt.
    pub is_vouched_for: bool,
}

impl Context {
    pub fn new(config: Config) -> Self {
        Self {
            now: Moment(0),
            probe: Probe::default(),
            servers: Vec::new(),
            roster: Roster::default(),
            health: Health::default(),
            slow_together: SlowTogether::default(),
            first_choices: Vec::new(),
            congested: Vec::new(),
            transfers: Quota::default(),
            enrolments: Quota::default(),
            rng: SmallRng::seed_from_u64(config.seed),
            counters: Counters::default(),
            messages: VecDeque::new(),
            uploads: Uploads::new(config.part_bytes, config.seed),
            events: Events::default(),
            catch_up: CatchUp::default(),
            writes: Writes::new(config.max_write_bytes),
            backlog_room_bytes: usize::MAX,
            kept: KeptCopies::default(),
            last_recoveries: BTreeMap::new(),
            fork: None,
            forgotten_restart: None,
            is_vouched_for: false,
            config,
        }
    }

    pub fn up_to(&mut self, limit: Duration) -> Duration {
        limit.mul_f64(self.rng.random())
    }

    pub fn pick(&mut self, servers: &[ServerId]) -> ServerId {
        servers[self.rng.random_range(0..servers.len())]
    }

    pub fn first_choices_of(&self, region: RegionId) -> impl Iterator<Item = &ServerId> {
        self.first_choices.iter().filter(move |(of, _)| *of == region).map(|(_, server)| server)
    }

    /// Whether `server` is slow, or was when it was last heard and is one of several.
    pub fn is_slow(&self, server: ServerId) -> bool {
        self.health.slow.contains(&server) || self.slow_together.has(server)
    }

    /// Whether a follower stops waiting for a leader on `server`, whatever that says. A slow leader hands
    /// its regions over, but may be too slow even for that.
    pub fn gives_up_on(&self, server: ServerId) -> bool {
        let Health { deaf, slow, .. } = &self.health;
        deaf.contains(&server) || (slow.contains(&server) && !slow.contains(&self.config.me))
    }

    /// Whether this server is to keep what CPU it has for handing its regions over, and for its votes.
    pub fn is_giving_way(&self) -> bool {
        self.health.thrift == Thrift::Entries
    }

    /// Whether any other server would make a better leader.
    pub fn is_unfit_to_lead(&self) -> bool {
        self.is_disk_behind() || self.health.slow.contains(&self.config.me)
    }

    pub fn is_disk_behind(&self) -> bool {
        self.writes.unsaved_bytes() > self.config.max_unsaved_bytes.min(self.backlog_room_bytes)
    }

    /// Whether snapshots can be put off without filling the volume.
    pub fn has_ample_room(&self) -> bool {
        self.backlog_room_bytes >= self.config.max_unsaved_bytes
    }
}

/// How many more costly things may begin in this heartbeat. All at once, they would hold up the
/// host and the disk that every region shares.
#[derive(Default)]
pub(crate) struct Quota(usize);

impl Quota {
    /// A server leads about a third of its replicas, and so gets through those in about a second.
    pub fn for_replicas(count: usize) -> Self {
        Self(count.div_ceil(32))
    }

    pub fn take(&mut self) -> bool {
        self.0.checked_sub(1).map(|left| self.0 = left).is_some()
    }
}
