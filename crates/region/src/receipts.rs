//! What lets a retried change take effect once, and get its true answer.

mod table;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{Account, ObjectId, Outcome, Refusal, Stamp, Version};
use ring::digest;
use serde::{Deserialize, Serialize};

use self::table::{Key, Table};
use crate::{Replaced, WriterId};

/// Receipts travel with their object, so a player must not be able to make them weigh much. This is
/// twice what one session of a player may leave unread. It holds for each player by itself: on each
/// record, and at a handoff on each object together with all that a player has hung on it.
pub const MAX_PLAYER_RECEIPTS: usize = 2048;
/// Nor must many accounts together. Beyond this, the player that has most loses its receipts.
const MAX_RECEIPTS_OF_ALL_PLAYERS: usize = 16 * MAX_PLAYER_RECEIPTS;
/// A player that has no more than this keeps them, however large the crowd.
pub(crate) const FEW_RECEIPTS: usize = 64;

/// Whose change it is.
#[derive(Clone, Copy)]
pub(crate) struct Author {
    pub writer: WriterId,
    /// The first id in a player's token, or else [its account's name](Self::name_of). That is the same for all of that player's sessions.
    pub player: ObjectId,
}

impl Author {
    /// For a service. Before format 4 no player was named either, so all counted as one.
    pub const UNNAMED: ObjectId = ObjectId(0);

    /// For a player whose token has no ids. It is above every id, and nobody can choose an account that shares it.
    #[cold]
    pub fn name_of(account: Option<&Account>) -> ObjectId {
        let hash = digest::digest(&digest::SHA256, account.map_or("", Account::as_str).as_bytes());
        let first = hash.as_ref().first_chunk().expect("it has 32 bytes");
        ObjectId(u64::from_le_bytes(*first) | 1 << 63)
    }
}

impl From<WriterId> for Author {
    fn from(writer: WriterId) -> Self {
        Self { writer, player: Self::UNNAMED }
    }
}

/// The outcomes of the changes to one object that their writers may yet retry.
///
/// A receipt goes when its writer has read the answer and made a later change, or else at the retry
/// limit. A change is made at a stamp above its timestamp. So if that timestamp is below a stamp
/// at which receipts were forgotten, the change may have been made, and it is never made again.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Receipts {
    kept: Table,
    /// Receipts with stamps up to this one may have been forgotten.
    forgotten: Stamp,
    /// The same for the receipts of [unnamed](Author::UNNAMED) players, who have had too many.
    /// Those may have been anybody's.
    forgotten_of_unnamed: Stamp,
    /// The same for each named player that has had too many.
    #[expect(clippy::box_collection, reason = "nearly every record has none")]
    forgotten_of_named: Option<Box<BTreeMap<ObjectId, Stamp>>>,
    /// For each player whose refusals as a stranger have been folded into one: the newest's stamp.
    #[expect(clippy::box_collection, reason = "nearly every record has none")]
    shut_out: Option<Box<BTreeMap<ObjectId, Stamp>>>,
}

/// Each record has room for two, so the outcome is kept in parts, which pack better.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Receipt {
    writer: WriterId,
    sequence: u64,
    version: Version,
    refusal: Option<Refusal>,
    stamp: Stamp,
    /// It also stands for this many changes before it, which made the versions before its own.
    /// So an avatar's backlog of a thousand moves leaves one receipt. A refusal for want of control
    /// stands for as many that were refused alike.
    streak: u64,
    /// Or else it stands, in the same way, for the moves that were merged with it.
    replaced: Option<Box<Replaced>>,
    player: ObjectId,
}

/// The moves that one receipt stands for, in a form that can be searched.
#[derive(Default)]
struct Unpacked {
    receipt: Option<Key>,
    sequences: Vec<u64>,
}

impl Receipt {
    pub fn new(author: impl Into<Author>, sequence: u64, outcome: Outcome, stamp: Stamp) -> Self {
        let Author { writer, player } = author.into();
        let (version, refusal) = (outcome.unwrap_or_default(), outcome.err());
        Self { writer, sequence, version, refusal, stamp, streak: 0, replaced: None, player }
    }

    /// The same receipt, for a move that stands for the `replaced` ones too.
    #[inline]
    pub fn standing_for(self, replaced: Option<&Replaced>) -> Self {
        Self { replaced: replaced.cloned().map(Box::new), ..self }
    }

    fn key(&self) -> Key {
        (self.writer, self.sequence)
    }

    /// The player against whose limit it counts, unless it is a service's.
    fn player(&self) -> Option<ObjectId> {
        self.writer.is_player().then_some(self.player)
    }

    /// The player, if any stranger could have been refused so: for want of control or of a view, or
    /// for any reason at all if the object `is_claimable`.
    fn stranger(&self, is_claimable: bool) -> Option<ObjectId> {
        let is_refused = self.refusal.is_some_and(|why| {
            is_claimable
                || matches!(why, Refusal::NotInControl | Refusal::NotOwner | Refusal::Unavailable)
        });
        self.player().filter(|&player| is_refused && player != Author::UNNAMED)
    }

    /// The receipt of those of its changes that made versions up to `last`, and that of the others.
    fn split_after(self, last: Version) -> [Option<Self>; 2] {
        match self.version.0.saturating_sub(last.0) {
            0 => [Some(self), None],
            later if later > self.streak => [None, Some(self)],
            later => {
                let (sequence, streak) = (self.sequence - later, self.streak - later);
                let first = Self { sequence, version: last, streak, ..self.clone() };
                [Some(first), Some(Self { streak: later - 1, ..self })]
            }
        }
    }

    fn outcome(&self) -> Outcome {
        self.refusal.map_or(Ok(self.version), Err)
    }

    /// The outcome of its writer's change `sequence`, if it stands for that one.
    fn outcome_of(&self, sequence: u64, unpacked: &mut Unpacked) -> Option<Outcome> {
        let back = match (&self.replaced, self.sequence.checked_sub(sequence)?) {
            (Some(all), 1..) => {
                if unpacked.receipt.replace(self.key()) != Some(self.key()) {
                    unpacked.sequences = all.sequences().collect();
                }
                (all.len() - unpacked.sequences.binary_search(&sequence).ok()?) as u64
            }
            (_, back) => (back <= self.streak).then_some(back)?,
        };
        Some(self.outcome().map(|version| Version(version.0.saturating_sub(back))))
    }

    /// The streak with which `next` can stand for this one too, if it can.
    fn streak_with(&self, next: &Self) -> Option<u64> {
        let gap = next.sequence.checked_sub(self.sequence)?;
        let is_continued = match self.outcome() {
            Ok(version) => gap == 1 && next.outcome() == Ok(version.next()),
            // Any player may be refused so on any object, and must not weigh it down by that.
            refusal @ Err(Refusal::NotInControl | Refusal::NotOwner) => {
                // A number in a gap may be that of a rightful change, which never got here.
                next.outcome() == refusal && next.player != Author::UNNAMED && gap == 1
            }
            Err(_) => false,
        };
        let is_plain = self.replaced.is_none() && next.replaced.is_none();
        self.streak.checked_add(gap).filter(|_| is_continued && is_plain)
    }
}

impl Receipts {
    /// The answer to a change that must not be made now, or `None` for a new change.
    ///
    /// If any copy of the change was ever made, that was at a stamp above `born`.
    #[inline]
    pub fn recall(&self, author: impl Into<Author>, sequence: u64, born: Stamp) -> Option<Outcome> {
        self.recall_with(author.into(), sequence, born, &mut Unpacked::default())
    }

    /// The same for each of some merged moves, up to the first that is new.
    ///
    /// Such moves are sent again when their region is overloaded, so this must not cost more for
    /// each of them as their number grows.
    pub fn recall_each(&self, author: Author, moves: &Replaced, born: Stamp) -> Vec<Outcome> {
        let mut unpacked = Unpacked::default();
        let recall = |sequence| self.recall_with(author, sequence, born, &mut unpacked);
        moves.sequences().map_while(recall).collect()
    }

    #[inline]
    fn recall_with(
        &self,
        author: Author,
        sequence: u64,
        born: Stamp,
        unpacked: &mut Unpacked,
    ) -> Option<Outcome> {
        let next = self.kept.first_from(author.writer, sequence);
        if let Some(outcome) = next.and_then(|receipt| receipt.outcome_of(sequence, unpacked)) {
            Some(outcome)
        } else if born < self.forgotten_of(author) {
            Some(Err(Refusal::Forgotten))
        } else if self.shuts_out(author, born) {
            Some(Err(Refusal::Unavailable))
        } else {
            // A later change got here and this one never did, so a gateway refused it for want of
            // this region. Or its writer has read its answer, and nobody is waiting for this one.
            next.map(|_| Err(Refusal::Unavailable))
        }
    }

    /// The author's receipts with stamps up to this one may have been forgotten.
    #[inline]
    fn forgotten_of(&self, author: Author) -> Stamp {
        if !author.writer.is_player() {
            return self.forgotten;
        }
        let own = self.forgotten_of_named.as_ref().and_then(|it| it.get(&author.player).copied());
        self.forgotten.max(self.forgotten_of_unnamed).max(own.unwrap_or_default())
    }

    pub fn knows(&self, writer: WriterId) -> bool {
        self.kept.first_from(writer, 0).is_some()
    }

    pub fn len(&self) -> usize {
        self.kept.len()
    }

    /// Keeps `receipt`, and drops its writer's from before `oldest_retry`.
    #[inline(always)]
    pub fn keep(&mut self, receipt: Receipt, oldest_retry: u64) {
        // Nearly every change takes the place of its writer's last one.
        if let Some(only) = self.kept.only().filter(|it| it.writer == receipt.writer) {
            if only.sequence < oldest_retry {
                return *only = receipt;
            }
            // A distant player has yet to read the answers to its last few moves.
            if let Some(streak) = only.streak_with(&receipt).filter(|_| only.refusal.is_none()) {
                return *only = Receipt { streak, ..receipt };
            }
        }
        self.keep_among_others(Receipt { ..receipt }, oldest_retry);
    }

    fn keep_among_others(&mut self, mut receipt: Receipt, oldest_retry: u64) {
        let writer = receipt.writer;
        if let Some(last_read) = oldest_retry.checked_sub(1) {
            self.kept.remove(writer, 0..=last_read);
        }
        let last = self.kept.newest_of(writer);
        if let Some((sequence, streak)) =
            last.and_then(|it| Some((it.sequence, it.streak_with(&receipt)?)))
        {
            receipt.streak = streak;
            self.kept.remove(writer, sequence..=sequence);
        }
        let player = receipt.player();
        self.kept.insert(receipt);
        if let Some(greedy) = player.and_then(|it| self.player_with_too_many(it)) {
            self.forget_player_until(greedy, Stamp(u64::MAX));
        }
    }

    /// The player that must lose its receipts, if there is one now that `player` has had one more.
    fn player_with_too_many(&self, player: ObjectId) -> Option<ObjectId> {
        match self.kept.count_of(player) {
            count if count > MAX_PLAYER_RECEIPTS => Some(player),
            count if count > FEW_RECEIPTS && self.of_players() > MAX_RECEIPTS_OF_ALL_PLAYERS => {
                self.kept.player_with_most()
            }
            _ => None,
        }
    }

    /// Has the writer's newest receipt count as made `now`.
    pub fn renew(&mut self, writer: WriterId, now: Stamp) {
        self.kept.newest_of(writer).into_iter().for_each(|newest| newest.stamp = now);
    }

    /// Has each accepted change count as having made a higher version.
    pub fn raise(&mut self, raise: impl Fn(Version) -> Version) {
        let raised = |it: &Receipt| Receipt {
            version: it.outcome().map_or(it.version, &raise),
            ..it.clone()
        };
        self.kept = self.kept.iter().map(raised).collect();
    }

    /// The same, but if one of the changes has begun the present `term` of control, that one and
    /// those before it keep their versions. Its writer must be told the term.
    pub fn raise_but_for(&mut self, term: Version, raise: impl Fn(Version) -> Version) {
        let stands_for_term = |it: &Receipt| {
            it.outcome().is_ok_and(|last| last >= term && last.0 - term.0 <= it.streak)
        };
        if term == Version(0) || !self.kept.iter().any(stands_for_term) {
            return self.raise(raise);
        }
        let parts = self.kept.iter().flat_map(|it| it.clone().split_after(term)).flatten();
        self.kept = parts.collect();
        self.raise(|version| if version > term { raise(version) } else { version });
    }

    /// From now on, a change from before `horizon` is never made, in any region.
    #[inline]
    pub fn refuse_before(&mut self, horizon: Stamp) {
        self.forgotten = self.forgotten.max(horizon);
    }

    /// Drops the receipts from before `horizon`.
    pub fn forget_before(&mut self, horizon: Stamp) {
        if self.kept.iter().any(|receipt| receipt.stamp < horizon) {
            self.refuse_before(horizon);
            self.kept.retain(|receipt| receipt.stamp >= horizon);
        }
        if let Some(named) = &mut self.forgotten_of_named {
            named.retain(|_, stamp| *stamp > self.forgotten);
        }
        self.forgotten_of_named.take_if(|named| named.is_empty());
        if let Some(shut_out) = &mut self.shut_out
            && shut_out.extract_if(.., |_, until| *until < horizon).count() > 0
        {
            self.refuse_before(horizon);
        }
        self.shut_out.take_if(|it| it.is_empty());
    }

    /// Whether they say no more than that changes from before `horizon` may be forgotten.
    pub fn are_covered_by(&self, horizon: Stamp) -> bool {
        self.kept.len() == 0 && self.newest_stamp() <= horizon
    }

    /// No change that they have ever stood for was made or refused after this.
    pub fn newest_stamp(&self) -> Stamp {
        let named = self.forgotten_of_named.iter().chain(&self.shut_out);
        let named = named.flat_map(|it| it.values().copied());
        let stamps = self.kept.iter().map(|it| it.stamp).chain(named);
        stamps.fold(self.forgotten.max(self.forgotten_of_unnamed), Stamp::max)
    }

    /// How many of them are players'.
    pub fn of_players(&self) -> usize {
        self.kept.count_of_players()
    }

    /// The player and the stamp of each of those.
    pub fn stamps_of_players(&self) -> impl Iterator<Item = (ObjectId, Stamp)> {
        self.kept.iter().filter_map(|it| Some((it.player()?, it.stamp)))
    }

    /// The player of each refusal that [any stranger](Receipt::stranger) could have left.
    pub fn strangers(&self, is_claimable: bool) -> impl Iterator<Item = ObjectId> {
        self.kept.iter().filter_map(move |it| it.stranger(is_claimable))
    }

    /// Folds those refusals of each of these `players` into one, which stands for all its
    /// changes until then that have no receipt.
    pub fn fold_strangers(&mut self, players: &BTreeSet<ObjectId>, is_claimable: bool) {
        let is_folded =
            |it: &Receipt| it.stranger(is_claimable).is_some_and(|it| players.contains(&it));
        for folded in self.kept.iter().filter(|it| is_folded(it)) {
            let until = self.shut_out.get_or_insert_default().entry(folded.player).or_default();
            *until = folded.stamp.max(*until);
        }
        self.kept.retain(|it| !is_folded(it));
    }

    /// Whether a change may have been refused, with no receipt of its own to say so.
    #[inline]
    fn shuts_out(&self, author: Author, born: Stamp) -> bool {
        let until = self.shut_out.as_ref().and_then(|it| it.get(&author.player));
        author.writer.is_player() && until.is_some_and(|&until| born < until)
    }

    /// Drops one player's receipts with stamps up to `limit`. No other named player loses by it.
    pub fn forget_player_until(&mut self, player: ObjectId, limit: Stamp) {
        let is_dropped = |it: &Receipt| it.player() == Some(player) && it.stamp <= limit;
        let dropped = self.kept.iter().filter(|it| is_dropped(it));
        let Some(newest) = dropped.map(|it| it.stamp).max() else { return };
        self.kept.retain(|it| !is_dropped(it));
        let forgotten = match player {
            Author::UNNAMED => &mut self.forgotten_of_unnamed,
            _ => self.forgotten_of_named.get_or_insert_default().entry(player).or_default(),
        };
        *forgotten = newest.max(*forgotten);
    }
}
