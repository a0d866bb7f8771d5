//! Reading the regions' journals, and their audit at the end.

use std::collections::{BTreeMap, BTreeSet};

use meridian_checker::JournalRecord;
use meridian_protocol::wire;
use meridian_region::PledgeEvent;
use meridian_world::{
    Ban, Change, Edit, Editor, JournalCursor, JournalEntry, JournalRequest, LOSSES_IN_LINEAGE,
    Moment, Object, ObjectId, Outcome, Refusal, RegionId, SavedRule, Version,
};

use super::Simulation;
use crate::{
    dice::Dice,
    scenario::{journal::AMPLE_BYTES, workload::Role},
};

#[derive(Default)]
pub(super) struct Journals {
    record: JournalRecord,
    /// By client and request, each with how many entries of its answer the reader lives to store.
    awaited: BTreeMap<(usize, u64), (RegionId, JournalRequest, usize)>,
    is_asked_for: bool,
    /// The regions that have said that theirs is on, and when the last of them did.
    kept: BTreeSet<RegionId>,
    all_kept_at: Option<Moment>,
    /// The regions that have said that they keep none, since then.
    lost: BTreeSet<RegionId>,
    /// Those whose last read found nothing.
    caught_up: BTreeSet<RegionId>,
}

impl Journals {
    fn cursor(&self, region: RegionId) -> Option<JournalCursor> {
        Some(self.record.taken.get(&region)?.last()?.cursor)
    }
}

/// Whose change made each version, as the answers have it.
#[derive(Default)]
pub(super) struct Authors {
    /// By client and sequence number, each with whether it is a login.
    unanswered: BTreeMap<(usize, u64), (Editor, bool)>,
    versions: BTreeMap<(ObjectId, Version), Editor>,
    logins: BTreeSet<(ObjectId, Version)>,
}

impl Authors {
    pub fn note_change(&mut self, key: (usize, u64), role: Option<&Role>, change: &Change) {
        let grant = role
            .and_then(|it| it.grant.as_ref())
            .filter(|it| it.role == meridian_access::Role::Player);
        let account = |name: &String| (!name.is_empty()).then(|| name[..].into());
        let editor = grant.map_or(Editor::Service, |it| Editor::Player(account(&it.subject)));
        if change.edit.takes_a_version() && !change.is_an_empty_list() {
            self.unanswered.insert(key, (editor, matches!(change.edit, Edit::Login(..))));
        }
    }

    pub fn note_answer(&mut self, key: (usize, u64), id: ObjectId, outcome: Outcome) {
        if let (Some((editor, is_login)), Ok(version)) = (self.unanswered.remove(&key), outcome) {
            self.versions.insert((id, version), editor);
            self.logins.extend(is_login.then_some((id, version)));
        }
    }
}

impl Simulation<'_> {
    pub(super) fn keep_journal(&mut self, client: usize, bytes: u64) {
        self.journals.is_asked_for = true;
        self.journals.record.may_overflow = bytes < AMPLE_BYTES;
        for region in self.scenario.world.land.regions() {
            self.ask_journal(client, region, JournalRequest::Keep(bytes), 0);
        }
    }

    pub(super) fn read_journal(&mut self, client: usize, luck: u64) {
        let mut dice = Dice::new(luck);
        let region = RegionId(dice.index(self.scenario.world.land.region_count()) as u32);
        let read = JournalRequest::Read(self.journals.cursor(region));
        self.ask_journal(client, region, read, dice.pick(&[1, 5, usize::MAX, usize::MAX]));
    }

    fn ask_journal(&mut self, client: usize, region: RegionId, asked: JournalRequest, most: usize) {
        let request =
            self.clients.session_mut(client).and_then(|it| it.journal(region, asked).ok());
        self.journals.awaited.extend(request.map(|it| ((client, it), (region, asked, most))));
    }

    pub(super) fn take_entries(
        &mut self,
        client: usize,
        request: u64,
        result: Result<Vec<JournalEntry>, Refusal>,
    ) {
        let journals = &mut self.journals;
        let (region, asked, most) =
            journals.awaited.remove(&(client, request)).expect("it is answered once");
        match (asked, result) {
            (JournalRequest::Keep(_), Ok(_)) => {
                journals.kept.insert(region);
                if journals.kept.len() == self.scenario.world.land.region_count() {
                    journals.all_kept_at = Some(self.agenda.now);
                    let versions = self.commits.stock.states().map(|(&it, _)| it);
                    journals.record.since = BTreeMap::from_iter(BTreeSet::from_iter(versions));
                }
            }
            (JournalRequest::Keep(_), Err(Refusal::Unavailable)) => {
                self.ask_journal(client, region, asked, 0)
            }
            // Another read has got there first.
            (JournalRequest::Read(after), Ok(_)) if after != journals.cursor(region) => {}
            (JournalRequest::Read(_), Ok(entries)) => {
                journals.caught_up.extend(entries.is_empty().then_some(region));
                let gaps = entries.iter().take(most).filter(|it| it.edit.is_none()).count();
                let edits = entries.len().min(most) - gaps;
                journals
                    .record
                    .taken
                    .entry(region)
                    .or_default()
                    .extend(entries.into_iter().take(most));
                self.count("journal: edits", edits as u64);
                self.count("journal: gaps", gaps as u64);
            }
            (_, Err(Refusal::NoJournal)) => _ = journals.lost.insert(region),
            (_, Err(Refusal::Unavailable)) => self.count("journal: reads of a stopped region", 1),
            (_, Err(why)) => {
                self.complaints.push(format!("the journal of region {region} refused: {why}"))
            }
        }
    }

    /// Reads every journal to its end.
    pub(super) fn audit_journals(&mut self) {
        if !self.journals.is_asked_for || !self.complaints.is_empty() {
            return;
        }
        let Some(all_kept_at) = self.journals.all_kept_at else {
            let kept = &self.journals.kept;
            return self
                .complaints
                .push(format!("only the regions {kept:?} ever turned their journals on"));
        };
        loop {
            self.scan_until_still();
            let changed_at = self.commits.stock.changed_at;
            self.read_to_the_end();
            if changed_at == self.commits.stock.changed_at || !self.complaints.is_empty() {
                break;
            }
        }
        let Journals { mut record, lost, .. } = std::mem::take(&mut self.journals);
        record.was_recovered = self.operator.forced.is_some();
        if self.operator.forced.as_ref().is_some_and(|it| *it.start() <= all_kept_at) {
            return;
        } else if !lost.is_empty() && !self.may_have_lost_all_sizes() {
            self.complaints.push(format!("the regions {lost:?} have turned their journals off"));
        }
        // Such a refusal tells its reader as much as a gap does.
        record.taken.retain(|region, _| !lost.contains(region));
        let as_read = |it: &Object| wire::Object::from(it).into();
        record.committed =
            self.commits.stock.states().map(|(&key, it)| (key, it.as_ref().map(as_read))).collect();
        let mut saved = BTreeMap::<_, Vec<_>>::new();
        for rule in self.clients.scans().flat_map(|it| &it.rules) {
            if let SavedRule::Avatar(id, _) | SavedRule::Private(id, _) | SavedRule::Pin(id, _) =
                rule
            {
                saved.entry(*id).or_default().push(rule.clone());
            }
        }
        let logged_out = saved.into_iter().map(|(id, rules)| Object::logged_out(id, rules));
        let live = self.clients.scans().flat_map(|it| it.owned.iter().cloned());
        record.stored = logged_out.chain(live).map(|it| (it.id, it)).collect();
        record.regions.clone_from(&self.commits.stock.regions);
        self.name_authors(&mut record, all_kept_at);
        self.complaints.extend(record.check());
    }

    fn name_authors(&mut self, record: &mut JournalRecord, all_kept_at: Moment) {
        let Authors { versions, logins, .. } = std::mem::take(&mut self.clients.authors);
        (record.authors, record.logins) = (versions, logins);
        for life in self.commits.stock.pledges.all() {
            let Some((at, PledgeEvent::Honoured(Some(version)))) = life.end else { continue };
            let (deal, part) = (&life.pledge.deal, &life.pledge.part);
            record.parts.insert((part.id, deal.clone()), at > all_kept_at);
            if !part.patch.is_private() {
                record.authors.insert((part.id, version), Editor::Deal(deal.clone()));
            }
        }
    }

    /// Whether each region that keeps the sizes of journals has been through a recovery that can lose entries.
    fn may_have_lost_all_sizes(&self) -> bool {
        Ban::keepers(&self.scenario.world.land).into_iter().all(|keeper| {
            self.commits
                .lineages()
                .any(|(it, lineage)| it == keeper && lineage & LOSSES_IN_LINEAGE != 0)
        })
    }

    fn read_to_the_end(&mut self) {
        let auditor = self.scenario.roles.len();
        (self.journals.caught_up, self.journals.lost) = Default::default();
        while self.complaints.is_empty() {
            let Journals { caught_up, lost, .. } = &self.journals;
            let is_behind = |it: &RegionId| !caught_up.contains(it) && !lost.contains(it);
            let behind = Vec::from_iter(self.scenario.world.land.regions().filter(is_behind));
            if behind.is_empty() {
                return;
            }
            for region in behind {
                self.ask_journal(
                    auditor,
                    region,
                    JournalRequest::Read(self.journals.cursor(region)),
                    usize::MAX,
                );
            }
            self.flush_client(auditor);
            self.await_answers("the journals could not be read");
        }
    }
}
