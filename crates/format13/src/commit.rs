//! One log entry while it is applied: making changes, publishing them, and handing records off.

use std::collections::BTreeMap;

use meridian_world::{Bounds, Land, ObjectId, Outcome, Pose, Refusal, RegionId, Stamp, Version};

use crate::{
    absence,
    exchange::Exchange,
    expiry::{Passers, Uptime},
    forest::Forest,
    gait::Gait,
    handoff::{Handoff, Visit},
    horizon::Horizon,
    journal::Journal,
    passage,
    permit::{Permit, Site},
    proviso,
    receipts::Receipt,
    recent_events::RecentEvents,
    record::Record,
    request::Attempt,
    rulebook::Rulebook,
};

/// A region, as one entry may alter it, and whoever hears of that.
pub(crate) struct Commit<'a> {
    pub here: RegionId,
    pub land: Land,
    pub stamp: Stamp,
    pub uptime: Uptime,
    pub forest: &'a mut Forest,
    pub exchange: &'a mut Exchange,
    pub horizon: &'a mut Horizon,
    pub passers: &'a mut Passers,
    pub rulebook: &'a mut Rulebook,
    pub journal: &'a mut Journal,
}

/// Changes to one object that have been made, and that nobody has been told of yet.
pub(crate) struct Unpublished {
    pub id: ObjectId,
    pub before: Option<Pose>,
    pub is_root: bool,
}

impl Unpublished {
    /// For an object that is about to be changed.
    pub(crate) fn of(id: ObjectId, record: &Record) -> Self {
        Self { id, before: record.pose(), is_root: record.is_root() }
    }
}

/// Objects as they were before a step that may alter their groups.
#[derive(Default)]
pub(crate) struct Before(BTreeMap<ObjectId, Earlier>);

#[derive(Clone, Copy)]
struct Earlier {
    version: Version,
    bounds: Option<Bounds>,
}

impl Before {
    /// The group that `id` is in.
    pub(crate) fn of(forest: &Forest, id: ObjectId) -> Self {
        let mut before = Self::default();
        before.note(forest, id);
        before
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Adds the group that `id` is in, unless that has been done.
    pub(crate) fn note(&mut self, forest: &Forest, id: ObjectId) {
        if self.0.contains_key(&id) {
            return;
        }
        let root = forest.root_of(id);
        let (bounds, _) = root.record.outline();
        let earlier = |record: &Record| Earlier { version: record.version, bounds };
        self.0.extend(forest.downward(root.id).map(|it| (it.id, earlier(it.record))));
    }
}

impl Commit<'_> {
    /// The records, and all else by which a change to them is judged.
    pub(crate) fn site(&mut self) -> (&mut Forest, Site<'_>) {
        let Self { here, stamp, .. } = *self;
        (self.forest, Site { here, stamp, land: &self.land, parcels: self.rulebook.parcels() })
    }

    /// The other region to ask about `id`, unless this one has the last word.
    pub(crate) fn whereto(&self, id: ObjectId) -> Option<RegionId> {
        if self.forest.has(id) { None } else { self.exchange.next_stop(id) }
    }

    /// The region in which a record that is here belongs. For an attached one, that is this region.
    pub(crate) fn residence(&self, id: ObjectId) -> RegionId {
        self.forest[id].residence(id, &self.land).unwrap_or(self.here)
    }

    /// No id that has no record here has had a higher version.
    fn version_floor(&self) -> Version {
        self.horizon.version().max(self.exchange.version_floor())
    }

    /// The record of an id on which this region has the last word. If there is none, one is begun.
    pub(crate) fn open(&mut self, id: ObjectId) -> &mut Record {
        self.forest.open(id, self.version_floor())
    }

    /// The answer to a change that must not be made now, or `None` for a new one. If the id has no
    /// record, one is begun: even a refusal needs a receipt, since a late copy must be refused too.
    pub(crate) fn recall(&mut self, attempt: Attempt) -> Option<Outcome> {
        let floor = self.version_floor();
        let record = self.forest.open(attempt.id(), floor);

        record.refuse_before(self.horizon.stamp());
        record.receipts.recall(attempt.author(), attempt.submission.sequence, attempt.born)
    }

    /// Judges a new change.
    pub(crate) fn judge<'a>(&mut self, attempt: Attempt<'a>) -> Result<Permit<'a>, Refusal> {
        self.note_presence(attempt);
        self.recall_last_place(attempt);
        if let Some((player, pace)) = attempt.player().and_then(|it| Some((it, it.pace?))) {
            for payer in
                player.avatar.filter(|&it| it != attempt.id()).into_iter().chain([attempt.id()])
            {
                if let Some(gait) = self.forest.get_mut(payer).and_then(|it| it.gait.as_mut()) {
                    gait.mend_for(pace);
                }
            }
        }
        let (forest, site) = self.site();
        if let Some(proviso) = &attempt.submission.proviso {
            proviso::check(attempt, proviso, forest)?;
        }
        Permit::grant(attempt, forest, site)
    }

    /// An update of a logged-out avatar may pin it to where it last was.
    fn recall_last_place(&mut self, attempt: Attempt) {
        if attempt.edit().extras_patch().is_some_and(|it| it.rules.is_for_avatar)
            && let Some(&place) = self.horizon.last_places.get(&attempt.id())
            && let Record { body: None, gait: gait @ None, .. } = &mut self.forest[attempt.id()]
        {
            *gait = Some(Box::new(Gait::logged_out_at(place)));
        }
    }

    /// Makes a change or refuses it, and keeps its receipt. The caller must publish it.
    pub(crate) fn make(&mut self, attempt: Attempt, permit: Result<Permit, Refusal>) -> Outcome {
        let (now, (forest, site)) = (self.uptime, self.site());
        let outcome = permit.map(|it| proviso::carry_out(attempt, it, forest, site, now));
        self.keep_receipt(attempt, outcome)
    }

    /// The same, with stand-ins for the children that are absent under `tops`.
    pub(crate) fn make_with_stand_ins(
        &mut self,
        attempt: Attempt,
        permit: Result<Permit, Refusal>,
        tops: &[ObjectId],
    ) -> Outcome {
        let (now, (forest, site)) = (self.uptime, self.site());
        let outcome = absence::with_stand_ins(forest, tops, |forest| {
            permit.map(|permit| proviso::carry_out(attempt, permit, forest, site, now))
        });
        self.keep_receipt(attempt, outcome)
    }

    /// [`Self::judge`] and [`Self::make`] together, unless the change would alter other objects too.
    pub(crate) fn make_alone(&mut self, attempt: Attempt) -> Option<Outcome> {
        if let Some(outcome) =
            Permit::move_plainly(attempt, &mut self.forest[attempt.id()], self.stamp)
        {
            self.note_presence(attempt);
            return Some(self.keep_receipt(attempt, outcome));
        }
        let permit = self.judge(attempt);
        (!permit.as_ref().is_ok_and(Permit::leaves_riders_behind))
            .then(|| self.make(attempt, permit))
    }

    /// Any change to its own avatar shows that a session is still there, even one that is refused.
    fn note_presence(&mut self, attempt: Attempt) {
        if attempt.submission.as_avatar {
            _ = self.forest[attempt.id()].touch(attempt.writer, self.uptime);
        }
    }

    fn keep_receipt(&mut self, attempt: Attempt, outcome: Outcome) -> Outcome {
        let (sequence, retry_depth) = (attempt.submission.sequence, attempt.submission.retry_depth);
        if self.journal.is_on() && outcome.is_ok() {
            self.journal.note_author(attempt, self.forest[attempt.id()].saved.account());
        }
        let author = attempt.author();
        let receipt = Receipt::new(author, sequence, outcome, self.stamp);
        let receipts = &mut self.forest[attempt.id()].receipts;
        let oldest_retry = sequence.saturating_sub(retry_depth);
        receipts.keep(receipt.standing_for(attempt.replaced), oldest_retry);
        outcome
    }

    /// Publishes changes to one object that have left its group as it was. If the object or its
    /// group now belongs elsewhere, that is handed off.
    pub(crate) fn publish(&mut self, changes: &Unpublished) {
        let Unpublished { id, before, is_root } = *changes;
        let record = &self.forest[id];
        if record.parent().is_some() {
            return self.forest.widen_for(id);
        }
        match record.residence(id, &self.land).filter(|&it| it != self.here) {
            Some(target) if is_root => {
                self.send_group(id, before.map(|pose| record.bounds_at(pose)), target, None);
            }
            Some(target) => self.send_record(id, before.map(Bounds::from), target),
            None => {}
        }
    }

    /// Publishes every object in `before`, and hands off each group that now belongs elsewhere.
    pub(crate) fn publish_groups(&mut self, before: Before) {
        let roots = before.0.keys().copied().filter(|&id| self.forest[id].parent().is_none());
        for root in Vec::from_iter(roots) {
            let (forest, site) = self.site();
            let fallen = passage::settle(root, forest, site);
            if fallen.is_some() && forest[root].version == before.0[&root].version {
                forest[root].take_version();
            }
            for root in [root].into_iter().chain(fallen.into_iter().flatten()) {
                self.publish_group(root, &before, self.residence(root), None);
            }
        }
    }

    /// Publishes the one group in `before`, which `id` is in, and sends it to `target`.
    pub(crate) fn send_away(
        &mut self,
        before: Before,
        id: ObjectId,
        target: RegionId,
        visit: Option<Visit>,
    ) {
        let root = self.forest.root_of(id).id;
        self.publish_group(root, &before, target, visit.map(Box::new));
    }

    fn publish_group(
        &mut self,
        root: ObjectId,
        Before(before): &Before,
        target: RegionId,
        visit: Option<Box<Visit>>,
    ) {
        self.forest.measure(root);
        if target != self.here {
            self.send_group(root, before[&root].bounds, target, visit);
        }
    }

    fn send_record(&mut self, id: ObjectId, came_from: Option<Bounds>, target: RegionId) {
        let record = Box::new(self.forest.take(id));
        let (departed, is_summed) = (self.stamp, true);
        self.hand_off(target, Handoff::Record { id, record, departed, came_from, is_summed });
    }

    fn send_group(
        &mut self,
        root: ObjectId,
        came_from: Option<Bounds>,
        target: RegionId,
        visit: Option<Box<Visit>>,
    ) {
        let mut group = self.forest.take_group(root);
        group.limit_strangers();
        group.limit_receipts();
        RecentEvents::limit_group(group.0.iter_mut().map(|(_, record)| &mut record.events));
        for (_, record) in &mut group.0 {
            record.links_mut().handoffs += 1;
        }
        let (departed, is_summed) = (self.stamp, true);
        self.hand_off(target, Handoff::Group { group, departed, visit, came_from, is_summed });
    }

    fn hand_off(&mut self, target: RegionId, mut handoff: Handoff) {
        for (id, record) in handoff.records_mut() {
            record.events.trim(self.stamp);
            record.links.iter_mut().for_each(|links| (links.turn, links.stay) = (None, None));
            self.passers.note_departure(id, record, self.uptime);
            record.login_mut().into_iter().for_each(|it| it.silence.depart(self.uptime));
        }
        self.exchange.hand_off(target, handoff);
    }
}
