//! The region's journal of edits.
//!
//! It is a part of the state, so every replica has the same, and a new owner goes on from where the last one was. It
//! knows nothing of its readers. When it is full it drops its oldest entries, and a cursor from before those finds a gap.

mod pages;
mod sizes;

use std::collections::BTreeMap;

use meridian_world::{
    Account, Data, DealId, Edit, EditKind, Editor, JournalCursor, JournalEdit, JournalEntry,
    JournalRequest, Object, ObjectId, Refusal, Stamp, Version,
};
use serde::{Deserialize, Serialize};

use self::pages::Pages;
pub(crate) use self::{
    pages::Page,
    sizes::{Size, Sizes},
};
use crate::{
    Effects, WriterId, absence::Editors, append, commit::Commit, request::Attempt, snapshot::Tail,
    touched::Likeness,
};

/// A move this long after the last begins a new burst.
const BURST_PAUSE_US: u64 = 5_000_000;
/// So many such sessions are remembered beyond the retry limit, since a request for a size has no timestamp to show its age.
const OLD_SIZERS: usize = 256;

#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
pub(crate) struct Journal {
    /// It is off while this is 0.
    max_bytes: u64,
    /// For each session that has set that, the number of its last such request, and when it was obeyed.
    sizers: BTreeMap<WriterId, (u64, Stamp)>,
    /// The last move of each object that has lately been moved here.
    bursts: BTreeMap<ObjectId, Move>,
    pages: Pages,
    /// Whose change the present step has made, if it has made any.
    #[serde(skip)]
    author: Option<(WriterId, Editor)>,
    /// The avatar that it has logged in, if it has.
    #[serde(skip)]
    logged_in: Option<ObjectId>,
    /// Who did what the present step has replayed on objects that were away.
    #[serde(skip)]
    replayed: Editors,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Move {
    writer: Option<WriterId>,
    /// The version and revision that it left.
    state: (Version, u64),
    stamp: Stamp,
}

impl Move {
    fn is_over(&self, now: Stamp) -> bool {
        now.0.saturating_sub(self.stamp.0) >= BURST_PAUSE_US
    }
}

impl Journal {
    #[inline]
    pub fn is_on(&self) -> bool {
        self.max_bytes > 0
    }

    pub fn max_bytes(&self) -> u64 {
        self.max_bytes
    }

    pub fn size_bytes(&self) -> usize {
        self.pages.size_bytes()
    }

    /// The present step makes a change. An avatar's plain move names no account, so it goes by the record's.
    pub fn note_author(&mut self, attempt: Attempt, own: Option<&Account>) {
        if matches!(self.author, Some((_, Editor::Deal(_)))) {
            return;
        }
        let editor = attempt.player().map_or(Editor::Service, |player| {
            let own = own.filter(|_| attempt.submission.as_avatar);
            Editor::Player(player.account.as_ref().or(own).cloned())
        });
        self.author = Some((attempt.writer, editor));
        self.logged_in = matches!(attempt.edit(), Edit::Login(..)).then_some(attempt.id());
    }

    /// The change that the `writer` is about to make is a part of this deal.
    pub fn note_deal(&mut self, writer: WriterId, deal: &DealId) {
        self.author = Some((writer, Editor::Deal(deal.clone())));
    }

    /// The present step has replayed what these did to stand-ins.
    pub fn note_replayed(&mut self, editors: Editors) {
        if self.is_on() {
            self.replayed.extend(editors);
        }
    }

    /// Whose step this is.
    pub fn editor(&self) -> Editor {
        self.author.as_ref().map(|(_, it)| it.clone()).unwrap_or_default()
    }

    /// A forced recovery has altered objects in ways that no entry can tell.
    pub fn note_gap(&mut self, now: Stamp) {
        if self.is_on() {
            self.pages.push(now, None, self.max_bytes);
        }
    }

    pub fn collect(&mut self, now: Stamp, horizon: Stamp) {
        self.bursts.retain(|_, last| !last.is_over(now));
        if let Some(excess @ 1..) = self.sizers.len().checked_sub(OLD_SIZERS) {
            let mut stamps = Vec::from_iter(self.sizers.values().map(|it| it.1));
            let oldest_kept = horizon.min(*stamps.select_nth_unstable(excess).1);
            self.sizers.retain(|_, it| it.1 >= oldest_kept);
        }
    }

    /// Its fields are in order, as `Deserialize` expects them.
    pub fn add_to(&self, tail: &mut Tail) {
        append(&(self.max_bytes, &self.sizers, &self.bursts), &mut tail.after_parcels);
        self.pages.add_to(tail);
    }

    /// The entry for what a step did to one record, if that is worth one.
    fn edit_of(&mut self, id: ObjectId, states: [Likeness; 2], now: Stamp) -> Option<JournalEdit> {
        let [before, after] = states;
        let (version, revision) = (after.version, after.revision());
        if (before.version, before.revision()) == (version, revision) {
            return None;
        }
        let kind = match (before.live(), after.live()) {
            (None, None) => EditKind::Saved,
            (None, Some(_)) => EditKind::Created,
            (Some(_), None) => EditKind::Deleted,
            // Another session has the avatar now, even if nothing that a reader sees has changed.
            (Some(_), Some(_)) if self.logged_in == Some(id) => EditKind::Updated,
            (Some(old), Some(new)) => {
                let is_alike = (old.pose.size_mm, before.private())
                    == (new.pose.size_mm, after.private())
                    && (old.data == new.data || as_read(&old.data) == as_read(&new.data));
                match is_alike {
                    true => self
                        .begins_a_burst([old, new], (before.revision(), revision), now)
                        .then_some(EditKind::Moved)?,
                    false => EditKind::Updated,
                }
            }
        };
        let before = (kind != EditKind::Created).then(|| before.into_object(id));
        let after = (kind != EditKind::Deleted).then(|| after.into_object(id));
        let replayed = self.replayed.iter().rfind(|(_, ids)| ids.contains(&id));
        let editor = replayed.map_or_else(|| self.editor(), |(it, _)| it.clone());
        (before != after).then_some(JournalEdit {
            kind,
            id,
            version,
            revision,
            editor,
            before,
            after,
        })
    }

    /// Notes a change of nothing but the pose, if even of that. A burst is one writer's moves, with no other change between them.
    fn begins_a_burst(
        &mut self,
        [old, new]: [&Object; 2],
        revisions: (u64, u64),
        now: Stamp,
    ) -> bool {
        if new.data.extras().is_avatar {
            return false;
        }
        let writer = self.author.as_ref().map(|&(writer, _)| writer);
        let is_last = |it: &Move| (it.writer, it.state) == (writer, (old.version, revisions.0));
        let goes_on = self.bursts.get(&new.id).is_some_and(|it| is_last(it) && !it.is_over(now));
        let begins = !goes_on && old.pose != new.pose;
        if goes_on || begins {
            self.bursts
                .insert(new.id, Move { writer, state: (new.version, revisions.1), stamp: now });
        }
        begins
    }
}

/// No reader is told whether an avatar has acknowledged a service's move.
fn as_read(data: &Data) -> Data {
    let mut data = data.clone();
    data.edit_extras(|extras| {
        extras.acknowledges_moves = false;
        extras.rules.edit(|rules| rules.unacknowledged_move = None);
    });
    data
}

impl<E: Effects> Commit<'_, E> {
    /// Ends one step, which has made one change at most, and lists what it did.
    #[inline]
    pub fn write_journal(&mut self) {
        if self.journal.is_on() || self.journal.author.is_some() {
            self.list_edits();
        }
    }

    #[inline(never)]
    fn list_edits(&mut self) {
        let Self { journal, forest, stamp, .. } = self;
        while let Some((id, states)) = forest.table_mut().pop_touched() {
            let edit = journal.edit_of(id, states, *stamp);
            let bytes =
                edit.map_or(0, |it| journal.pages.push(*stamp, Some(it), journal.max_bytes));
            forest.table().effort().add_encodings(usize::from(bytes > 0), bytes);
        }
        (journal.author, journal.logged_in) = (None, None);
        journal.replayed.clear();
    }

    pub fn read_journal(&self, after: Option<JournalCursor>) -> Result<Vec<JournalEntry>, Refusal> {
        JournalRequest::Read(after).validate(self.here, &self.land)?;
        if !self.journal.is_on() {
            let may_be_lost = self.exchange.awaits_its_keepers();
            return Err(if may_be_lost { Refusal::Unavailable } else { Refusal::NoJournal });
        } else if !E::HEARD {
            return Ok(Vec::new());
        }
        let (entries, bytes) = self.journal.pages.read(self.here, after);
        self.forest.table().effort().add_encodings(entries.len(), bytes);
        Ok(entries)
    }

    /// Obeys a writer's numbered request at most once, so that a late copy undoes nobody's later one.
    pub fn keep_journal(
        &mut self,
        (writer, request): (WriterId, u64),
        bytes: u64,
    ) -> Result<(), Refusal> {
        JournalRequest::Keep(bytes).validate(self.here, &self.land)?;
        let journal = &mut *self.journal;
        if journal.sizers.get(&writer).is_some_and(|last| request <= last.0) {
            return Ok(());
        }
        journal.sizers.insert(writer, (request, self.stamp));
        // A size that was lost in a recovery must not come back over this one, even if this changes nothing.
        if bytes != journal.max_bytes || self.exchange.awaits_its_keepers() {
            self.exchange.announce_journal_size(bytes, self.stamp);
        }
        self.resize_journal(bytes);
        Ok(())
    }

    /// Takes the size that a keeper has sent back, if any has.
    pub fn regain_journal_size(&mut self) {
        let kept = self.exchange.journal_size();
        if let Some(bytes) = kept.filter(|&it| it != self.journal.max_bytes) {
            self.resize_journal(bytes);
            self.journal.note_gap(self.stamp);
        }
    }

    fn resize_journal(&mut self, bytes: u64) {
        let journal = &mut *self.journal;
        if std::mem::replace(&mut journal.max_bytes, bytes) != bytes {
            journal.pages.trim(bytes);
            if bytes == 0 {
                journal.bursts.clear();
                journal.pages.abandon(self.stamp);
            }
            self.forest.table_mut().watch(bytes > 0);
        }
    }
}
