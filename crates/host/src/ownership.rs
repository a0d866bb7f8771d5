//! What a server keeps for a region only while it is the owner.

use std::{
    collections::{BTreeSet, VecDeque},
    time::Duration,
};

use meridian_feed::Edition;
use meridian_region::{
    Admission, Affected, Answer, Command, Effects, Emitted, Emitter, PlainStep, Region, Share,
    Transition, WaitingTakeover,
};
use meridian_world::{
    Bounds, Moment, Object, ObjectId, RegionId, ServerId, Stamp, TimeoutClock, World,
};

use crate::{
    HostCounters,
    commit_watch::CommitWatch,
    drafts::Drafts,
    expiry::{Chore, Expiry, Reach, RollCall},
    findings::Findings,
    host::census_turns::CensusTurn,
    stopwatch::{BACKED_UP, Stopwatch},
};

const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// A touch stands for two seconds of serving a viewer, which usually falls to the owner's server.
/// This is an estimate of what that costs, in changes.
const WORK_OF_A_TOUCH: u64 = 100;
const IDS_A_LOG_LINE: usize = 1000;

pub(crate) struct Ownership {
    /// Whether this owner has committed an entry of its own, and so may publish. Until then, its copy
    /// of the region may lack the last owner's last entries. An owner that gets stuck is closed again.
    pub is_open: bool,
    pub commit_watch: CommitWatch,
    /// The forced recovery that the region had yet to hear of when this owner took over, or 0.
    pub lineage: u64,
    /// Names this owner's [stint](meridian_region::Stints).
    lot: u32,
    pub drafts: Drafts,
    pub census_turn: CensusTurn,
    /// By the steady clock, for each entry that is not yet committed. Replication bounds those.
    pub proposed_at: VecDeque<Moment>,
    /// Those in the outbox, and some that have lately left it.
    pub takeovers: Vec<WaitingTakeover>,
    /// How many of the forced recoveries that its host knows of it has been told.
    pub recoveries_told: usize,
    /// The regions that are to be sent this one's tally.
    pub tallies_due: BTreeSet<RegionId>,
    pub expiry: Expiry,
    pub stopwatch: Stopwatch,
    pub findings: Findings,
    /// What the region has cost since it was owned here, counted in changes.
    pub work: u64,
    report_at: Moment,
    /// By the steady clock, since the retry limit is promised in real time.
    pub collect_at: Moment,
    collection_interval: Duration,
    /// What is next, if a large region's collection is under way.
    share_to_collect: Option<Share>,
    /// The [number](Drafts::last_number) of the command for the share before.
    last_share: u64,
}

impl Ownership {
    /// `seed` is random for each process.
    pub fn new(
        (now, real_now): (Moment, Moment),
        (region, seed): (RegionId, u64),
        world: &World,
        collection_interval: Duration,
    ) -> Self {
        // A collection looks at every record, so one server's regions take turns.
        let turn = collection_interval * region.0 / world.land.region_count() as u32;
        let grace = Duration::from_millis(world.avatar_grace_ms.into());
        let lot = ((seed ^ real_now.0).wrapping_mul(0xD6E8_FEB8_6659_FD93) >> 32) as u32;
        Self {
            is_open: false,
            commit_watch: CommitWatch::default(),
            lineage: 0,
            lot,
            drafts: Drafts::starting_with(&Command::TakeOver { lot }.encode()),
            census_turn: CensusTurn::NotNeeded,
            proposed_at: VecDeque::new(),
            takeovers: Vec::new(),
            recoveries_told: 0,
            tallies_due: world.land.regions().collect(),
            findings: Findings::default(),
            work: 0,
            report_at: now + REPORT_INTERVAL,
            expiry: Expiry::new(now, grace),
            stopwatch: Stopwatch::after_outage(now),
            collect_at: real_now + collection_interval + turn,
            collection_interval,
            share_to_collect: None,
            last_share: 0,
        }
    }

    /// The last owner has handed the region over. Its last entry came at this time, if that is known.
    pub fn carry_on(&mut self, now: Moment, last_entry_at: Option<Moment>) {
        let uncounted = last_entry_at.map_or(Duration::ZERO, |then| now - then);
        self.stopwatch = Stopwatch::after_handover(now, uncounted.min(self.expiry.longest_pause()));
    }

    /// Makes the first thing that this owner commits the news that the log was recovered by force.
    pub fn begin_with_recovery(&mut self, lineage: u64) {
        self.lineage = lineage;
        let commands = [Command::Recover { lineage }, Command::TakeOver { lot: self.lot }];
        self.drafts = Drafts::starting_with(&commands.map(|it| it.encode()).concat());
    }

    /// Whether a region that was running has stopped, until this owner's first entry.
    pub fn is_taking_over(&self) -> bool {
        !self.is_open && self.lineage == 0
    }

    /// Counts what it took to give `answers`.
    pub fn count_work(&mut self, answers: &[Answer]) {
        let touches = answers.iter().filter(|answer| matches!(answer, Answer::Touched(Ok(_))));
        self.work += answers.len() as u64 + WORK_OF_A_TOUCH * touches.count() as u64;
    }

    /// Call it at every tick. Returns whether it has just closed the region, for want of commits.
    pub fn close_if_stuck(&mut self) -> bool {
        let has_draft = self.drafts.first().is_some() && !self.census_turn.is_awaited();
        let has_work = !self.proposed_at.is_empty() || has_draft;
        self.commit_watch.note_tick(has_work);
        self.commit_watch.is_stuck() && std::mem::take(&mut self.is_open)
    }

    /// Adds the commands that time alone calls for.
    pub fn do_chores(
        &mut self,
        (now, real_now): (Moment, Moment),
        day_clock: Option<crate::DayClock>,
        region: &Region,
    ) {
        if now >= self.report_at {
            // A report may begin a census, which looks at every record. So one server's regions take turns.
            let turn = REPORT_INTERVAL * region.id().0 / region.land().region_count() as u32;
            self.report_at = (now + REPORT_INTERVAL / 2).next_beat(REPORT_INTERVAL, turn);
            self.drafts.tidy(now);
            if region.wants_report() {
                self.drafts.add(&Command::Report.encode());
            }
        }
        // One share at a time, or those of several ticks might come to lie in one entry.
        if let Some(share) = self.share_to_collect
            && self.drafts.have_applied(self.last_share)
            && self.drafts.add(&Command::CollectShare(share).encode())
        {
            (self.share_to_collect, self.last_share) = (share.next(), self.drafts.last_number());
        }
        if real_now >= self.collect_at && self.drafts.add(&Command::Collect.encode()) {
            self.collect_at = real_now + self.collection_interval;
            if let Some(clock) = day_clock.filter(|_| region.has_bans()) {
                self.drafts.add(&Command::AgeBans(clock.at(real_now)).encode());
            }
            self.share_to_collect = self.share_to_collect.or(region.first_share());
            self.tallies_due.extend(region.land().regions());
        }
    }

    /// Takes the next step of a roll call. Returns the question to send, and to whom, if one is due.
    pub fn call_roll(
        &mut self,
        clock: &TimeoutClock,
        region: &Region,
        reach: &Reach,
    ) -> Option<(Vec<ServerId>, RollCall)> {
        if self.proposed_at.front().is_some_and(|&it| clock.real_now() - it > BACKED_UP) {
            return None;
        }
        if reach.admits_clients() {
            self.stopwatch.poll(clock.now());
        }
        match self.expiry.poll(clock.now(), region, reach)? {
            Chore::Ask(servers, call) => return Some((servers, call)),
            Chore::Propose(command) => self.drafts.add(&command.encode()),
        };
        None
    }
}

/// Gathers what an owner must pass on from one committed entry.
pub(crate) struct Consequences<'a> {
    pub edition: Edition<'a>,
    pub answers: Vec<(ServerId, u64, Vec<Answer>)>,
    pub sources: Vec<RegionId>,
    pub at_odds_with: Option<RegionId>,
    pub pursuits: Vec<(RegionId, Command)>,
    /// The next entry's stamp must be above this.
    pub awaited: Stamp,
    pub counters: &'a mut HostCounters,
}

impl Effects for Consequences<'_> {
    fn changed(&mut self, transition: Transition<'_>) {
        self.counters.handoffs += u64::from(transition.departure.is_some());
        self.edition.add(&transition);
    }

    #[inline(always)]
    fn moved<'t>(&mut self, step: &PlainStep, whole: impl Fn() -> Transition<'t>) {
        self.edition.add_step(step, whole);
    }

    fn arrived_from(&mut self, bounds: Bounds, arrival: Transition<'_>) {
        self.edition.add_for_former_audience(bounds, &arrival);
    }

    fn has_other_audience(
        &mut self,
        root: ObjectId,
        bounds: [Option<Bounds>; 2],
        has_only_moved: bool,
    ) -> bool {
        self.edition.has_other_audience(root, bounds, has_only_moved)
    }

    fn emitted(&mut self, emitter: Emitter<'_>, event: &Emitted) {
        self.edition.add_event(emitter, event);
    }

    fn landed(&mut self, child: ObjectId, bounds: [Option<Bounds>; 2], landing: &Emitted) {
        self.edition.landed(child, bounds, landing);
    }

    fn answered(&mut self, gateway: ServerId, batch: u64, answers: Vec<Answer>) {
        self.counters.requests += answers.len() as u64;
        self.answers.push((gateway, batch, answers));
    }

    fn passed_on(&mut self, region: RegionId, command: Command) {
        self.pursuits.push((region, command));
    }

    fn waits_for_stamp(&mut self, stamp: Stamp) {
        self.awaited = self.awaited.max(stamp);
    }

    fn census_ended(&mut self, Affected { gone, restored, superseded }: &Affected) {
        self.counters.censuses += 1;
        for (fate, ids) in [("gone", gone), ("restored", restored), ("superseded", superseded)] {
            for ids in ids.chunks(IDS_A_LOG_LINE) {
                let ids = Vec::from_iter(ids.iter().map(|id| id.0));
                tracing::warn!(fate, ?ids, "objects were affected by a forced recovery");
            }
        }
    }

    fn at_odds_with(&mut self, other: RegionId) {
        self.at_odds_with = Some(other);
    }

    fn set_aside(&mut self, id: ObjectId, object: Option<&Object>) {
        log_duplicate(id, object);
    }

    fn pledged(&mut self, pledge: &meridian_world::Pledge, event: meridian_region::PledgeEvent) {
        let meridian_region::PledgeEvent::Refused(refusal) = event else { return };
        self.counters.refused_deal_parts += 1;
        // Its dealer tries again ten times a second.
        if self.counters.refused_deal_parts % 100 == 1 {
            tracing::error!(
                deal = %pledge.deal,
                id = %pledge.part.id,
                %refusal,
                "a deal was decided, and this part was then refused, so the deal is half made; unless a forced recovery lost the object, this is a bug: please report it"
            );
        }
    }

    fn received(&mut self, source: RegionId, admission: Admission) {
        self.counters.repeated_shipments += u64::from(admission == Admission::Repeat);
        self.counters.early_shipments += u64::from(admission == Admission::Gap);
        if !self.sources.contains(&source) {
            self.sources.push(source);
        }
    }
}

/// The log is where an operator finds the second record, so it has all of it.
pub(crate) fn log_duplicate(id: ObjectId, set_aside: Option<&Object>) {
    tracing::error!(
        %id,
        ?set_aside,
        "a region has met two records for one id, which is a bug; it serves one and keeps the other, which is shown here"
    );
}
