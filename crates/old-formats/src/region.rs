//! The region itself: applying entries, and taking snapshots.

use meridian_world::{Land, Object, ObjectId, RegionId, Stamp};
use serde::{Deserialize, Serialize};

use crate::{
    AbsenceCheck, Command, HolderCheck, Tally, append,
    arrival::{Arrivals, Duplicates},
    batch_reader::BatchReader,
    commit::Commit,
    exchange::Exchange,
    expiry::{Passers, Uptime},
    forest::Forest,
    format::{MARK, OldRegion, Rules, Stored, before_4, since_4, since_10, since_12},
    format1, format2,
    horizon::Horizon,
    pauses::Pauses,
    rulebook::{Rulebook, steps},
    salvage::Gaps,
    serving,
};

/// One replica's copy of a region whose log has had only entries of formats 1 to 12.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Region {
    pub id: RegionId,
    pub land: Land,
    pub stamp: Stamp,
    pub forest: Forest,
    pub exchange: Exchange,
    pub horizon: Horizon,
    pub duplicates: Duplicates,
    #[serde(with = "since_4")]
    pub uptime: Uptime,
    #[serde(with = "since_4")]
    pub passers: Passers,
    #[serde(with = "since_10")]
    pub rulebook: Rulebook,
    #[serde(with = "since_12")]
    pub pauses: Pauses,
    /// The real state, for as long as the log has had only entries of formats 1 and 2.
    #[serde(skip)]
    older: Option<OldRegion>,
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
            older: None,
        }
    }

    /// Whether `entry` is in a format that can follow this state. In a whole log, each is.
    pub fn can_apply(&self, entry: &[u8]) -> bool {
        match open(entry) {
            Some((_, Stored::Format1(_))) => matches!(self.older, Some(OldRegion::Format1(_))),
            Some((_, Stored::Format2(_))) => self.older.is_some(),
            Some((_, Stored::Live(..))) => true,
            None => false,
        }
    }

    /// Applies one committed entry. If its log has `gaps`, the region is then good only for salvage.
    pub fn apply(&mut self, mut gaps: Option<&mut Gaps>, entry: &[u8]) {
        let (proposed, commands) = open(entry).expect("an entry is in a known format");
        let before = self.stamp;
        self.stamp = proposed.max(before.next());
        match (commands, self.older.take()) {
            (Stored::Live(rules, mut commands), old) => {
                old.into_iter().for_each(|old| self.upgrade(old));
                while !commands.is_empty() {
                    commands = self.obey((rules, before), commands, gaps.as_deref_mut());
                }
            }
            (Stored::Format2(commands), Some(old)) => {
                let mut old = old.into_format2();
                before_4(|| old.apply(proposed, commands));
                self.older = Some(OldRegion::Format2(old));
            }
            (Stored::Format1(commands), Some(OldRegion::Format1(mut old))) => {
                before_4(|| old.apply(proposed, commands));
                self.older = Some(OldRegion::Format1(old));
            }
            _ => panic!("formats only rise along a log"),
        }
    }

    /// Does the first of `commands`, and returns the rest. The entry `before` theirs had this stamp.
    fn obey<'a>(
        &mut self,
        (rules, before): (Rules, Stamp),
        commands: &'a [u8],
        gaps: Option<&mut Gaps>,
    ) -> &'a [u8] {
        let commit = &mut Commit {
            rules,
            here: self.id,
            land: self.land,
            stamp: self.stamp,
            uptime: self.uptime,
            forest: &mut self.forest,
            passers: &mut self.passers,
            rulebook: &mut self.rulebook,
            exchange: &mut self.exchange,
            horizon: &mut self.horizon,
        };
        let duplicates = &mut self.duplicates;
        let rest = if let Some(mut batch) = BatchReader::open(commands) {
            serving::serve_packed(commit, &mut batch);
            batch.rest
        } else {
            let (command, rest) = rules
                .read(|| postcard::take_from_bytes(commands))
                .expect("an entry holds commands");
            if matches!(command, Command::Recover { .. } | Command::Collect) && rules.are_since_12()
            {
                self.pauses.is_just_recovered = command != Command::Collect;
            }
            match (command, gaps) {
                (Command::Admit(it), Some(gaps)) => gaps.admit(it, Arrivals { commit, duplicates }),
                (Command::TakeOver, _) => self.pauses.add([before, self.stamp]),
                (command, _) => carry_out(command, commit, duplicates),
            }
            rest
        };
        Arrivals { commit, duplicates }.conclude_census();
        self.uptime = commit.uptime;
        rest
    }

    fn upgrade(&mut self, old: OldRegion) {
        (self.forest, self.exchange, self.horizon) = old.into_format2().upgrade();
    }

    /// The same region in format 12. Only then do its fields hold all of its state.
    pub fn into_format12(mut self) -> Self {
        self.older.take().into_iter().for_each(|old| self.upgrade(old));
        self
    }

    /// The whole state, in format 12 unless it is still in format 1 or 2.
    pub fn snapshot(&self) -> Vec<u8> {
        if let Some(old) = &self.older {
            return old.snapshot();
        }
        let mut bytes = MARK.to_vec();
        append(self, &mut bytes);
        bytes
    }

    /// The region in a snapshot of any known format, if that is what `snapshot` is.
    pub fn decode(snapshot: &[u8]) -> Option<Self> {
        let (id, land, stamp, old) = match Stored::of(snapshot)? {
            Stored::Live(rules, state) => return rules.read(|| postcard::from_bytes(state)).ok(),
            Stored::Format2(state) => {
                let old: Box<format2::Region> = before_4(|| postcard::from_bytes(state)).ok()?;
                (old.id, old.land, old.stamp, OldRegion::Format2(old))
            }
            Stored::Format1(state) => {
                let old: Box<format1::Region> = before_4(|| postcard::from_bytes(state)).ok()?;
                (old.id, old.land, old.stamp, OldRegion::Format1(old))
            }
        };
        Some(Self { stamp, older: Some(old), ..Self::new(id, land) })
    }

    /// The stamp of the region in a snapshot, without the cost of restoring it.
    pub fn stamp_of(snapshot: &[u8]) -> Stamp {
        // Every format begins with these fields.
        let head = Stored::of(snapshot).and_then(|stored| {
            let (Stored::Format1(state) | Stored::Format2(state) | Stored::Live(_, state)) = stored;
            postcard::from_bytes::<(RegionId, Land, Stamp)>(state).ok()
        });
        head.map_or(Stamp(0), |(_, _, stamp)| stamp)
    }

    /// How many records it has, and pointers to records that are elsewhere.
    pub fn id_count(&self) -> usize {
        let count = || self.forest.iter().len() + self.exchange.whereabouts().len();
        self.older.as_ref().map_or_else(count, OldRegion::id_count)
    }

    /// The lineage in which this region was last recovered by force, or 0.
    pub fn lineage(&self) -> u64 {
        self.older.as_ref().map_or(self.exchange.lineage(), OldRegion::lineage)
    }

    /// The ids for which this region has met a second record, each with the object that it set aside.
    pub fn duplicates(&self) -> impl Iterator<Item = (ObjectId, Option<Object>)> {
        self.duplicates.iter()
    }
}

/// An entry's stamp and commands, if it is in one of these formats.
pub(crate) fn open(entry: &[u8]) -> Option<(Stamp, Stored<'_>)> {
    let (stamp, rest) = entry.split_first_chunk()?;
    Some((Stamp(u64::from_le_bytes(*stamp)), Stored::of(rest)?))
}

fn carry_out(command: Command, commit: &mut Commit, duplicates: &mut Duplicates) {
    match command {
        Command::Serve(batch) => serving::serve(commit, batch),
        Command::Pursue { batch, hops_left } => serving::pursue(commit, batch, hops_left),
        Command::Admit(shipment) => Arrivals { commit, duplicates }.admit(shipment),
        Command::Confirm(tally) if commit.exchange.is_at_odds_with(&tally) => {}
        Command::Confirm(Tally { epoch, .. }) if epoch != commit.exchange.inbox().epoch() => {}
        Command::Confirm(Tally { from: target, admitted, .. })
        | Command::OldConfirm { target, admitted } => {
            commit.exchange.confirm(target, admitted, commit.rules)
        }
        Command::Report => commit.exchange.report(commit.forest, commit.rulebook, commit.rules),
        Command::Recover { lineage } => {
            commit.exchange.recover(lineage, commit.forest, commit.rulebook, commit.rules)
        }
        Command::OldRollCall(call) => {
            call.count(commit);
            HolderCheck::start_all(commit);
        }
        Command::Elapse { ms, was_broken } => commit.uptime.advance(ms, was_broken),
        Command::Cut(..) | Command::TakeOver => {}
        Command::RollCall { roll, checks_holders } => {
            roll.count(commit);
            if checks_holders {
                HolderCheck::start_all(commit);
                AbsenceCheck::start_all(commit);
            }
        }
        Command::PassRuling(copy) => steps::continue_round(commit, copy),
        Command::AgeBans(now) => commit.rulebook.age_bans(now),
        Command::CheckHolder(check) => check.step(commit),
        Command::CheckAbsence(check) => check.step(commit),
        // An old record of a deleted id may yet be offered, and only its deletion would overrule it.
        Command::Collect if commit.exchange.census().is_incomplete() => {}
        Command::Collect if commit.rules.are_since_4() && commit.exchange.is_missing_records() => {}
        Command::Collect => {
            commit.forest.collect(commit.horizon, commit.stamp, commit.rules);
            commit.rulebook.collect(commit.horizon.stamp(), commit.rules);
            steps::begin_rounds(commit);
        }
    }
}
