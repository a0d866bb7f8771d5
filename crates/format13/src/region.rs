//! The region itself: applying entries, and taking snapshots.

use meridian_old_formats as old;
use meridian_world::{Land, Object, ObjectId, RegionId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{
    AbsenceCheck, Command, DealCheck, Entry, HolderCheck, Pauses, Tally, append,
    arrival::{Arrivals, Duplicates},
    batch_reader::BatchReader,
    commit::Commit,
    exchange::Exchange,
    expiry::{Passers, Uptime},
    forest::Forest,
    format::{self, MARK},
    horizon::Horizon,
    journal::Journal,
    rulebook::{Rulebook, steps},
    salvage::Gaps,
    serving, upgrade,
};

/// One replica's copy of a region whose log has had only entries of formats 1 to 13.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub id: RegionId,
    pub land: Land,
    pub stamp: Stamp,
    pub forest: Forest,
    pub exchange: Exchange,
    pub horizon: Horizon,
    pub duplicates: Duplicates,
    pub uptime: Uptime,
    pub passers: Passers,
    pub rulebook: Rulebook,
    pub pauses: Pauses,
    pub journal: Journal,
    /// The real state, for as long as the log has had only entries of earlier formats. The other fields are then
    /// blank, but for the first three. An owner begins with an entry of its own, so none serves a region in that state.
    #[serde(skip)]
    pub old: Option<Box<old::Region>>,
}

impl Region {
    /// A region in which nothing has happened yet.
    pub fn new(id: RegionId, land: Land) -> Self {
        Self {
            id,
            land,
            stamp: Stamp(0),
            forest: Forest::default(),
            exchange: Exchange::new(id, land),
            horizon: Horizon::default(),
            duplicates: Duplicates::default(),
            uptime: Uptime::default(),
            passers: Passers::default(),
            rulebook: Rulebook::default(),
            pauses: Pauses::default(),
            journal: Journal::default(),
            old: None,
        }
    }

    /// Whether `entry` is in a format that can follow this state. In a whole log, each is.
    pub fn can_apply(&self, entry: &[u8]) -> bool {
        match &self.old {
            _ if Entry::open(entry).1.is_some() => true,
            Some(old) => old.can_apply(entry),
            None => self.stamp == Stamp(0) && old::Region::new(self.id, self.land).can_apply(entry),
        }
    }

    /// Applies one committed entry. If its log has `gaps`, the region is then good only for salvage.
    pub fn apply(&mut self, mut gaps: Option<&mut Gaps>, entry: &[u8]) {
        let Some(mut commands) = Entry::open(entry).1 else { return self.replay(gaps, entry) };
        self.upgrade(gaps.as_deref_mut());
        let before = self.stamp;
        self.stamp = Entry::stamp_after(before, entry);
        while !commands.is_empty() {
            commands = self.obey(before, commands, gaps.as_deref_mut());
        }
    }

    /// Has the frozen rules apply an entry of an earlier format. Nobody hears of it.
    fn replay(&mut self, gaps: Option<&mut Gaps>, entry: &[u8]) {
        assert!(
            self.can_apply(entry),
            "an entry is in a known format, and formats only rise along a log"
        );
        let old = self.old.get_or_insert_with(|| Box::new(old::Region::new(self.id, self.land)));
        old.apply(gaps.map(|it| &mut it.old), entry);
        self.stamp = old.stamp;
    }

    /// Does the first of `commands`, and returns the rest. The entry `before` theirs had this stamp.
    fn obey<'a>(&mut self, before: Stamp, commands: &'a [u8], gaps: Option<&mut Gaps>) -> &'a [u8] {
        let commit = &mut Commit {
            here: self.id,
            land: self.land,
            stamp: self.stamp,
            uptime: self.uptime,
            forest: &mut self.forest,
            passers: &mut self.passers,
            rulebook: &mut self.rulebook,
            exchange: &mut self.exchange,
            horizon: &mut self.horizon,
            journal: &mut self.journal,
        };
        let duplicates = &mut self.duplicates;
        let epoch = commit.exchange.inbox().epoch();
        let rest = if let Some(mut batch) = BatchReader::open(commands) {
            serving::serve_packed(commit, &mut batch);
            batch.rest
        } else {
            let (command, rest) =
                postcard::take_from_bytes(commands).expect("an entry holds commands");
            match command {
                Command::Recover { .. } => self.pauses.note_recovery(before),
                Command::Collect => self.pauses.note_collection(self.stamp),
                _ => {}
            }
            match (command, gaps) {
                (Command::Admit(it), Some(gaps)) => gaps.admit(it, Arrivals { commit, duplicates }),
                (Command::TakeOver, _) => self.pauses.add([before, self.stamp]),
                (command, _) => carry_out(command, commit, duplicates),
            }
            rest
        };
        Arrivals { commit, duplicates }.conclude_census();
        commit.write_journal();
        if commit.exchange.inbox().epoch() != epoch {
            commit.journal.note_gap(commit.stamp);
        }
        self.uptime = commit.uptime;
        rest
    }

    /// Converts it to format 13, unless that has been done. Only then do its fields hold all of its state.
    pub fn upgrade(&mut self, gaps: Option<&mut Gaps>) {
        let Some(old) = self.old.take() else { return };
        let old::Region {
            forest,
            exchange,
            horizon,
            duplicates,
            uptime,
            passers,
            rulebook,
            pauses,
            ..
        } = old.into_format12();
        self.forest = upgrade::forest(forest.0);
        self.exchange = upgrade::exchange(exchange);
        self.duplicates = upgrade::duplicates(duplicates);
        self.pauses = upgrade::pauses(pauses);
        (self.horizon, self.uptime, self.passers, self.rulebook) =
            upgrade::unchanged(&(horizon, uptime, passers, rulebook));
        if let Some(gaps) = gaps {
            gaps.upgrade();
        }
    }

    /// The whole state, in format 13 unless it is still in an earlier one.
    pub fn snapshot(&self) -> Vec<u8> {
        if let Some(old) = &self.old {
            return old.snapshot();
        }
        let mut bytes = MARK.to_vec();
        append(self, &mut bytes);
        bytes
    }

    /// The region in a snapshot of any known format, if that is what `snapshot` is.
    pub fn decode(snapshot: &[u8]) -> Option<Self> {
        if let Some(state) = format::current(snapshot) {
            let mut region: Self = postcard::from_bytes(state).ok()?;
            region.forest.table_mut().watch(region.journal.is_on());
            return Some(region);
        }
        let old = Box::new(old::Region::decode(snapshot)?);
        let blank = Self { stamp: old.stamp, ..Self::new(old.id, old.land) };
        Some(Self { old: Some(old), ..blank })
    }

    /// The stamp of the region in a snapshot, without the cost of restoring it.
    pub fn stamp_of(snapshot: &[u8]) -> Stamp {
        let Some(state) = format::current(snapshot) else { return old::Region::stamp_of(snapshot) };
        let head = postcard::from_bytes::<(RegionId, Land, Stamp)>(state);
        head.map_or(Stamp(0), |(_, _, stamp)| stamp)
    }

    /// How many records it has, and pointers to records that are elsewhere.
    pub fn id_count(&self) -> usize {
        let count = || self.forest.iter().len() + self.exchange.whereabouts().len();
        self.old.as_ref().map_or_else(count, |old| old.id_count())
    }

    /// The lineage in which this region was last recovered by force, or 0.
    pub fn lineage(&self) -> u64 {
        self.old.as_ref().map_or(self.exchange.lineage(), |old| old.lineage())
    }

    /// The ids for which this region has met a second record, each with the object that it set aside.
    pub fn duplicates(&self) -> impl Iterator<Item = (ObjectId, Option<Object>)> {
        self.duplicates.iter().chain(self.old.iter().flat_map(|old| old.duplicates()))
    }
}

fn carry_out(command: Command, commit: &mut Commit, duplicates: &mut Duplicates) {
    match command {
        Command::Serve(batch) => serving::serve(commit, batch),
        Command::Pursue { batch, hops_left } => serving::pursue(commit, batch, hops_left),
        Command::Admit(shipment) => Arrivals { commit, duplicates }.admit(shipment),
        Command::Confirm(tally) if commit.exchange.is_at_odds_with(&tally) => {}
        Command::Confirm(Tally { epoch, .. }) if epoch != commit.exchange.inbox().epoch() => {}
        Command::Confirm(Tally { from: target, admitted, .. }) => {
            commit.exchange.confirm(target, admitted)
        }
        Command::Report => commit.exchange.report(commit.forest, commit.rulebook),
        Command::Recover { lineage } => {
            commit.exchange.recover(lineage, commit.forest, commit.rulebook)
        }
        Command::Elapse { ms, was_broken } => commit.uptime.advance(ms, was_broken),
        Command::Cut(..) | Command::TakeOver => {}
        Command::RollCall { roll, checks_holders } => {
            roll.count(commit);
            if checks_holders {
                HolderCheck::start_all(commit);
                AbsenceCheck::start_all(commit);
                DealCheck::start_all(commit);
            }
        }
        Command::PassRuling(copy) => steps::continue_round(commit, copy),
        Command::AgeBans(now) => commit.rulebook.age_bans(now),
        Command::CheckHolder(check) => check.step(commit),
        Command::CheckAbsence(check) => check.step(commit),
        Command::CheckDeal(check) => check.step(commit),
        // An old record of a deleted id may yet be offered, and only its deletion would overrule it.
        Command::Collect if commit.exchange.is_missing_records() => {}
        Command::Collect => {
            commit.forest.collect(commit.horizon, commit.stamp);
            commit.rulebook.collect(commit.horizon.stamp());
            commit.journal.collect(commit.stamp);
            commit.rulebook.reissue_unsettled(commit.stamp);
            DealCheck::start_all(commit);
            commit.exchange.shrink();
        }
    }
}
