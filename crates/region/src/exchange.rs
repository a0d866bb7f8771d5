//! One region's dealings with the others: the records on their way, the pointers to those that
//! have left, and the census after a forced recovery.

use std::{collections::BTreeMap, sync::Arc};

use meridian_world::{Ban, LOSSES_IN_LINEAGE, Land, ObjectId, RegionId, Stamp, Version};
use serde::{Deserialize, Serialize};

use crate::{
    Admission, Affected, Contents, Departure, Shipment, Tally,
    census::{Census, Claims, News, Origin},
    doubtful::Doubtful,
    forest::Forest,
    group::Group,
    handoff::{Handoff, Note},
    horizon::Horizon,
    journal::{Size, Sizes},
    outbox::{Inbox, Outbox},
    record::Record,
    rulebook::Rulebook,
    scan::PartialScan,
    whereabouts::{Hint, Whereabouts},
};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Exchange {
    here: RegionId,
    land: Land,
    outbox: Outbox,
    inbox: Inbox,
    whereabouts: Whereabouts,
    census: Census,
    doubtful: Doubtful,
    journal_sizes: Sizes,
}

/// The region's own log has been recovered by force.
#[derive(Clone, Copy)]
struct Recovered {
    /// Whether that may have lost committed entries.
    is_lossy: bool,
}

/// Handoffs and pointers.
impl Exchange {
    pub fn new(here: RegionId, land: Land) -> Self {
        let (outbox, inbox, whereabouts, census, doubtful, journal_sizes) = Default::default();
        Self { here, land, outbox, inbox, whereabouts, census, doubtful, journal_sizes }
    }

    pub fn outbox(&self) -> &Outbox {
        &self.outbox
    }

    /// Another entry begins.
    pub fn forget_changes(&mut self) {
        self.outbox.forget_changes();
    }

    pub fn inbox(&self) -> &Inbox {
        &self.inbox
    }

    pub fn whereabouts(&self) -> &Whereabouts {
        &self.whereabouts
    }

    /// Gives back the memory of pointers that have gone.
    pub fn shrink(&mut self) {
        self.whereabouts.shrink();
    }

    /// Where to look for a record that isn't here, or `None` if there is none anywhere.
    ///
    /// While a census can't tell, this names a region that it is waiting for. If that one has stopped,
    /// the request is then refused or kept like any other that needs a stopped region.
    pub fn next_stop(&self, id: ObjectId) -> Option<RegionId> {
        let next = self.whereabouts.next_stop(id, &self.land);
        let is_unknown = match self.whereabouts.hint(id) {
            _ if self.doubtful.is_chosen(id) => true,
            Some(hint) => hint.is_doubted() && !self.census.awaited().contains(&next),
            None => next == self.here && self.census.is_incomplete(),
        };
        let awaited = is_unknown.then(|| self.awaited_regions().next()).flatten();
        awaited.or(Some(next).filter(|&it| it != self.here))
    }

    /// Where a record has just gone from here. A home's pointer may be old, so it doesn't count.
    pub fn recent_departure(&self, id: ObjectId) -> Option<RegionId> {
        let hint = self.whereabouts.hint(id).filter(|_| self.land.home_of(id) != self.here);
        hint.map(|hint| hint.region)
    }

    /// How the next handoff to `target` would depart, unless that is this region.
    #[inline]
    pub fn departure_to(&self, target: RegionId, stamp: Stamp) -> Option<Departure> {
        let departure = || Departure { target, sequence: self.outbox.next_sequence(target), stamp };
        (target != self.here).then(departure)
    }

    /// The one moment at which ownership moves.
    pub fn hand_off(&mut self, target: RegionId, handoff: Handoff) {
        for (id, record) in handoff.records() {
            let (hint, home) =
                (Hint { region: target, version: record.progress() }, self.land.home_of(id));
            self.whereabouts.departed(id, hint, Some(home).filter(|&it| it != self.here));
            self.whereabouts.withhold(id, home);
        }
        self.outbox.post(target, handoff);
    }

    /// This region has acted `now` on what the `decider` has committed. One note stands for all such steps of an entry.
    pub fn note_obeyed(&mut self, decider: RegionId, now: Stamp) {
        let note = Handoff::Note(Note::Obeyed(now));
        if decider != self.here && self.outbox.last_for(decider) != Some(&note) {
            self.outbox.post(decider, note);
        }
    }

    /// Returns the handoffs of `shipment` that are next in line, unless it is from another epoch.
    pub fn admit(
        &mut self,
        shipment: Shipment,
        forest: &mut Forest,
        rulebook: &Rulebook,
    ) -> Option<(Admission, Vec<Handoff>)> {
        self.census.learn(shipment.source, shipment.lineage);
        if self.census.news() == News::Settled && shipment.epoch == self.census.newest_epoch() {
            // The sender has heard the same, and has waited long enough for both.
            self.enter_newest_epoch(None, forest, rulebook);
        }
        (shipment.epoch == self.inbox.epoch()).then(|| self.inbox.admit(shipment))
    }

    pub fn note_arrival(&mut self, id: ObjectId) {
        self.whereabouts.arrived(id);
    }

    pub fn hear(
        &mut self,
        source: RegionId,
        note: Note,
        forest: &Forest,
        rulebook: &mut Rulebook,
        now: Stamp,
    ) {
        match note {
            Note::Hints(hints) => self.hear_hints(hints, forest),
            Note::Claims { held, offers } => {
                if self.census.check_claims(source, held.iter().map(|(id, _)| *id)) {
                    self.hear_hints(held, forest);
                    self.census.hear(source, offers);
                }
            }
            Note::Verdict(verdict) => self.doubtful.hear(source, verdict),
            Note::Doubtful { id, record, is_from_old_copy } => {
                self.take_doubtful(id, *record, is_from_old_copy);
            }
            Note::JournalSize(size) if size.region == self.here && !self.may_lack_rulings() => {}
            Note::JournalSize(size) => self.journal_sizes.note(size),
            Note::ParcelsInUse | Note::Ruling(..) if !self.may_lack_rulings() => {}
            Note::Obeyed(_) => {}
            Note::ParcelsInUse => rulebook.expect_parcels(),
            Note::Ruling(stamp, ruling) => rulebook.regain(stamp, &ruling, now),
        }
    }

    /// At the home: takes word of where some records are. Word that one was sent here is always out
    /// of date, since the record came first on the same channel. It would make a used id look unused.
    fn hear_hints(&mut self, hints: Vec<(ObjectId, Hint)>, forest: &Forest) {
        for (id, hint) in hints.into_iter().filter(|(_, hint)| hint.region != self.here) {
            self.whereabouts.hear(id, hint, self.census.is_incomplete() && !forest.has(id));
        }
    }

    /// What this region has had to do with the `other`.
    pub fn tally_for(&self, other: RegionId) -> Tally {
        let epoch = self.inbox.epoch();
        Tally {
            from: self.here,
            epoch,
            lineage: (epoch == self.census.newest_epoch()).then(|| self.census.lineage_of(other)),
            admitted: self.inbox.admitted(other),
            checksum: self.inbox.checksum(other),
            confirmed: self.outbox.confirmed(other),
        }
    }

    pub fn is_at_odds_with(&self, tally: &Tally) -> bool {
        tally.is_at_odds_with(self.lineage(), &self.inbox, &self.outbox)
    }

    /// `target` has admitted all handoffs below this number.
    ///
    /// Only now are homes told of them. Before, a home would have sent requests to the target, and
    /// the target back to the home, for as long as this region was stopped.
    pub fn confirm(&mut self, target: RegionId, admitted: u64) {
        for handoff in self.outbox.confirm(target, admitted) {
            for (id, record) in handoff.records() {
                let (home, hint) = (self.land.home_of(id), self.whereabouts.hint(id));
                let is_last = hint == Some(Hint { region: target, version: record.progress() });
                if is_last && home != self.here {
                    self.whereabouts.tell(id, home);
                }
            }
            if let Handoff::Note(Note::Hints(hints)) = handoff {
                hints.into_iter().for_each(|(id, hint)| self.whereabouts.reported(id, hint));
            }
        }
    }

    /// Whether [`Self::report`] would do anything.
    pub fn wants_report(&self) -> bool {
        self.homes_to_report_to().next().is_some() || self.census.news() != News::None
    }

    /// Tells homes where their records went, and begins a census if one is due.
    pub fn report(&mut self, forest: &mut Forest, rulebook: &Rulebook) {
        if self.census.count_report() {
            self.enter_newest_epoch(None, forest, rulebook);
        }
        for home in Vec::from_iter(self.homes_to_report_to()) {
            let hints = self.whereabouts.take_report(home);
            if !hints.is_empty() {
                self.outbox.post(home, Handoff::Note(Note::Hints(hints)));
            }
        }
    }

    /// One report at a time goes to each home, so a home that is down costs bounded memory.
    fn homes_to_report_to(&self) -> impl Iterator<Item = RegionId> {
        self.whereabouts.homes_to_tell().filter(|&home| !self.outbox.has_hints_for(home))
    }

    /// Begins a scan of the region, which has the records in `forest` and this `rulebook`.
    pub fn begin_scan(&self, forest: &Forest, rulebook: &Rulebook) -> PartialScan {
        let rules = rulebook.listed(self.here, &self.land);
        let away = self.whereabouts.ids().filter(|&id| self.land.home_of(id) == self.here);
        let mut others = Contents { rules, away: away.collect(), ..Contents::default() };
        for arrival in self.outbox.objects(self.land) {
            let object = others.note_object(arrival);
            others.departed.extend(object);
        }
        forest.table().effort().add_visits(others.items());
        PartialScan::new(others, forest.records().len())
    }

    #[cfg(feature = "planted-bugs")]
    pub fn rewind_to(&mut self, shipment: &Shipment) {
        self.inbox.rewind_to(shipment);
    }
}

/// The steps of a [census](crate::census).
impl Exchange {
    pub fn census(&self) -> &Census {
        &self.census
    }

    pub fn doubtful(&self) -> &Doubtful {
        &self.doubtful
    }

    /// The lineage in which this region was last recovered by force, or 0.
    pub fn lineage(&self) -> u64 {
        self.census.lineage_of(self.here)
    }

    /// An id of which nothing is known here may have had versions up to this one, in a lost log.
    #[inline]
    pub fn version_floor(&self) -> Version {
        self.census.version_floor()
    }

    /// The other regions that this one must still hear from, since the last forced recovery.
    pub fn awaited_regions(&self) -> impl Iterator<Item = RegionId> {
        let awaited = self.census.awaited().iter().chain(self.doubtful.awaited());
        awaited.copied().filter(|&it| it != self.here)
    }

    /// Whether so many more `commands` may begin or end a census, or restore its records. None comes from a region that `is_silent`.
    pub fn is_near_a_step_of_census(
        &self,
        commands: usize,
        is_silent: impl Fn(RegionId) -> bool,
    ) -> bool {
        let awaited = [self.census.awaited(), self.doubtful.awaited()];
        self.census.news() == News::Settled
            || awaited
                .iter()
                .any(|it| (1..=commands).contains(&it.len()) && !it.iter().any(|&it| is_silent(it)))
    }

    /// Whether this region was recovered, and can't say yet which objects and ids it has.
    pub fn is_missing_records(&self) -> bool {
        self.census.is_incomplete() || self.doubtful.has_table()
    }

    /// Whether this region was recovered, and has yet to hear of the others' parcels and bans.
    fn may_lack_rulings(&self) -> bool {
        self.census.is_incomplete() && self.census.has_had_losses(self.here)
    }

    /// Whether it may have lost a ban, or its journal's size, which a keeper has that it has yet to hear from.
    pub fn awaits_its_keepers(&self) -> bool {
        self.may_lack_rulings()
            && !self.census.has_lost_nothing()
            && Ban::keepers(&self.land).iter().any(|it| self.census.awaited().contains(it))
    }

    /// False while a census has yet to say which of its records are its own.
    pub fn is_sure_of_its_records(&self) -> bool {
        !self.is_missing_records() && self.doubtful.groups().next().is_none()
    }

    /// Takes word that this region's own log was recovered by force.
    pub fn recover(&mut self, lineage: u64, forest: &mut Forest, rulebook: &Rulebook) {
        let is_lossy = (lineage ^ self.census.lineage_of(self.here)) & LOSSES_IN_LINEAGE != 0;
        if self.census.learn(self.here, lineage) {
            self.census.note_recovery(!is_lossy);
            self.enter_newest_epoch(Some(Recovered { is_lossy }), forest, rulebook);
        }
    }

    fn enter_newest_epoch(
        &mut self,
        recovered: Option<Recovered>,
        forest: &mut Forest,
        rulebook: &Rulebook,
    ) {
        let epoch = self.census.newest_epoch();
        let is_at_home = |id: &ObjectId| self.land.home_of(*id) == self.here;
        let held = forest.iter().map(|(id, _)| id).filter(|_| recovered.is_none());
        let claims =
            Claims::new(held.filter(is_at_home), self.whereabouts.ids().filter(is_at_home));
        self.census.begin(self.here, &self.land, recovered.is_some(), claims);
        self.inbox = Inbox::new(epoch, BTreeMap::new());
        self.whereabouts.doubt_all(|id| self.land.home_of(id) == self.here);
        let outbox = std::mem::replace(&mut self.outbox, Outbox::new(epoch, BTreeMap::new()));
        for handoff in outbox.into_handoffs() {
            let group = match handoff {
                Handoff::Group { group, .. } => group,
                Handoff::Record { id, record, .. }
                | Handoff::Note(Note::Doubtful { id, record, .. }) => Group::of_one(id, *record),
                Handoff::Note(_) => continue,
            };
            self.doubtful.push(group, Origin::Outbox);
        }
        if let Some(Recovered { is_lossy }) = recovered {
            forest
                .take_all()
                .into_iter()
                .for_each(|it| self.doubtful.push(it, Origin::RecoveredTable));
            self.doubtful.distrust(self.census.version_floor(), is_lossy);
        }
        self.share_rulings(rulebook);
        self.share_journal_sizes();
        self.claim_records(forest);
    }

    fn share_rulings(&mut self, rulebook: &Rulebook) {
        let rulings = Vec::from_iter(rulebook.all().map(|(stamp, it)| (stamp, Arc::new(it))));
        let may_lack_any = |it: &RegionId| *it != self.here && self.census.has_had_losses(*it);
        for target in self.land.regions().filter(may_lack_any) {
            if rulebook.parcels().are_in_use() {
                self.outbox.post(target, Handoff::Note(Note::ParcelsInUse));
            }
            for (stamp, ruling) in &rulings {
                if ruling.is_kept_by(target, &self.land) {
                    self.outbox.post(target, Handoff::Note(Note::Ruling(*stamp, ruling.clone())));
                }
            }
        }
    }

    /// Word of its own may have gone with the last epoch's outbox, or with a keeper's log.
    fn share_journal_sizes(&mut self) {
        self.tell_keepers_of_journal();
        let may_lack_it = |it: &RegionId| *it != self.here && self.census.has_had_losses(*it);
        for size in
            self.land.regions().filter(may_lack_it).filter_map(|it| self.journal_sizes.of(it))
        {
            self.outbox.post(size.region, Handoff::Note(Note::JournalSize(size)));
        }
    }

    /// This region's journal has been given a size.
    pub fn announce_journal_size(&mut self, bytes: u64, now: Stamp) {
        self.journal_sizes.note(Size { region: self.here, set_at: (self.lineage(), now), bytes });
        self.tell_keepers_of_journal();
    }

    fn tell_keepers_of_journal(&mut self) {
        for (keeper, size) in self.journal_sizes.for_keepers(self.here, &self.land) {
            self.outbox.post(keeper, Handoff::Note(Note::JournalSize(size)));
        }
    }

    /// The newest size that its journal is known to have been given.
    pub fn journal_size(&self) -> Option<u64> {
        self.journal_sizes.of(self.here).map(|it| it.bytes)
    }

    /// Tells every home which of its records are here, and that this is all.
    fn claim_records(&mut self, forest: &Forest) {
        let mut offers = self.doubtful.offer_all(&self.land);
        let mut claims = vec![Vec::new(); self.land.region_count()];
        for (id, record) in forest.iter() {
            let hint = Hint { region: self.here, version: record.progress() };
            claims[self.land.home_of(id).index()].push((id, hint));
        }
        for (home, mut held) in self.land.regions().zip(claims) {
            let offers = offers.remove(&home).unwrap_or_default();
            if home == self.here {
                self.census.hear(home, offers);
            } else {
                // Replicas' tables differ in order, and their outboxes must not.
                held.sort_unstable_by_key(|(id, _)| *id);
                self.outbox.post(home, Handoff::Note(Note::Claims { held, offers }));
            }
        }
    }

    /// At the home: takes a record that a census of format 2 has sent here.
    fn take_doubtful(&mut self, id: ObjectId, record: Record, is_from_old_copy: bool) {
        let origin = if is_from_old_copy { Origin::RecoveredOutbox } else { Origin::Outbox };
        let offers = self.doubtful.offer_one((id, record), origin, self.here);
        self.census.hear(self.here, offers);
    }

    /// At the home: gives the verdicts, if every region has now been heard from.
    pub fn end_census_if_due(&mut self, forest: &Forest, horizon: &Horizon) -> Option<&Affected> {
        if !self.census.is_due_to_end() {
            return None;
        }
        let unclaimed = self.whereabouts.take_unclaimed();
        let is_held = |id| forest.has(id) || self.whereabouts.hint(id).is_some();
        let had = self.doubtful.ids_in_table().collect();
        for (region, verdict) in self.census.end(unclaimed, is_held, &had, horizon) {
            // Any later report of a restored record is newer than this pointer.
            let hint = Hint { region, version: Version(1) };
            verdict.iter().for_each(|&(id, _)| self.whereabouts.departed(id, hint, None));
            if region == self.here {
                self.doubtful.hear(region, verdict);
            } else {
                self.outbox.post(region, Handoff::Note(Note::Verdict(verdict)));
            }
        }
        Some(self.census.affected())
    }

    /// The doubtful groups that are this region's to serve again, once all verdicts have come.
    pub fn take_restored(&mut self) -> Vec<Group> {
        self.doubtful.take_restored(self.census.version_floor(), &self.land)
    }
}
