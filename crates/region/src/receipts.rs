//! What lets a retried change take effect once, and get its true answer.

mod table;
#[cfg(test)]
mod tests;

use meridian_world::{Outcome, Refusal, Stamp, Version};
use serde::{Deserialize, Serialize};

use self::table::{Key, Table};
use crate::{Replaced, WriterId, format1};

/// Receipts travel with their object, so a player must not be able to make them weigh much. This is
/// twice what one session of a player may leave unread. It holds for each record, and at a handoff
/// for each object together with all that a player has hung on it.
pub const MAX_PLAYER_RECEIPTS: usize = 2048;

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
    /// The same for players' receipts, of which there have been too many.
    forgotten_of_players: Stamp,
    /// How many of those that are kept are players'.
    player_receipts: u16,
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
    /// So an avatar's backlog of a thousand moves leaves one receipt.
    streak: u32,
    /// Or else it stands, in the same way, for the moves that were merged with it.
    replaced: Option<Box<Replaced>>,
}

/// The moves that one receipt stands for, in a form that can be searched.
#[derive(Default)]
struct Unpacked {
    receipt: Option<Key>,
    sequences: Vec<u64>,
}

impl Receipt {
    pub fn new(writer: WriterId, sequence: u64, outcome: Outcome, stamp: Stamp) -> Self {
        let (version, refusal) = (outcome.unwrap_or_default(), outcome.err());
        Self { writer, sequence, version, refusal, stamp, streak: 0, replaced: None }
    }

    /// The same receipt, for a move that stands for the `replaced` ones too.
    #[inline]
    pub fn standing_for(self, replaced: Option<&Replaced>) -> Self {
        Self { replaced: replaced.cloned().map(Box::new), ..self }
    }

    fn key(&self) -> Key {
        (self.writer, self.sequence)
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
            (_, back) => (back <= self.streak.into()).then_some(back)?,
        };
        Some(self.outcome().map(|version| Version(version.0.saturating_sub(back))))
    }

    fn is_followed_by(&self, next: &Self) -> bool {
        self.replaced.is_none()
            && next.replaced.is_none()
            && self.streak < u32::MAX
            && self.sequence.checked_add(1) == Some(next.sequence)
            && self.outcome().is_ok_and(|version| Ok(version.next()) == next.outcome())
    }
}

impl Receipts {
    /// The answer to a change that must not be made now, or `None` for a new change.
    ///
    /// If any copy of the change was ever made, that was at a stamp above `born`.
    pub fn recall(&self, writer: WriterId, sequence: u64, born: Stamp) -> Option<Outcome> {
        self.recall_with((writer, sequence), born, &mut Unpacked::default())
    }

    /// The same for each of some merged moves, up to the first that is new.
    ///
    /// Such moves are sent again when their region is overloaded, so this must not cost more for
    /// each of them as their number grows.
    pub fn recall_each(&self, writer: WriterId, moves: &Replaced, born: Stamp) -> Vec<Outcome> {
        let mut unpacked = Unpacked::default();
        let recall = |sequence| self.recall_with((writer, sequence), born, &mut unpacked);
        moves.sequences().map_while(recall).collect()
    }

    #[inline]
    fn recall_with(&self, key: Key, born: Stamp, unpacked: &mut Unpacked) -> Option<Outcome> {
        let (writer, sequence) = key;
        let next = self.kept.first_from(writer, sequence);
        if let Some(outcome) = next.and_then(|receipt| receipt.outcome_of(sequence, unpacked)) {
            Some(outcome)
        } else if born < self.forgotten || (writer.is_player() && born < self.forgotten_of_players)
        {
            Some(Err(Refusal::Forgotten))
        } else {
            // A later change got here and this one never did, so a gateway refused it for want of
            // this region. Or its writer has read its answer, and nobody is waiting for this one.
            next.map(|_| Err(Refusal::Unavailable))
        }
    }

    pub fn knows(&self, writer: WriterId) -> bool {
        self.kept.first_from(writer, 0).is_some()
    }

    #[cfg(test)]
    pub fn len(&self) -> usize {
        self.kept.len()
    }

    /// Keeps `receipt`, and drops its writer's from before `oldest_retry`.
    #[inline(always)]
    pub fn keep(&mut self, receipt: Receipt, oldest_retry: u64) {
        // Nearly every change takes the place of its writer's last one.
        let is_read = |it: &&mut Receipt| it.writer == receipt.writer && it.sequence < oldest_retry;
        match self.kept.only().filter(is_read) {
            Some(only) => *only = receipt,
            None => self.keep_among_others(Receipt { ..receipt }, oldest_retry),
        }
    }

    fn keep_among_others(&mut self, mut receipt: Receipt, oldest_retry: u64) {
        let (writer, count_before) = (receipt.writer, self.kept.len());
        if let Some(last_read) = oldest_retry.checked_sub(1) {
            self.kept.remove(writer, 0..=last_read);
        }
        let last = self.kept.newest_of(writer).filter(|last| last.is_followed_by(&receipt));
        if let Some(&mut Receipt { sequence, streak, .. }) = last {
            receipt.streak = streak + 1;
            self.kept.remove(writer, sequence..=sequence);
        }
        let stamp = receipt.stamp;
        self.kept.insert(receipt);
        if writer.is_player() {
            let count = usize::from(self.player_receipts) + self.kept.len();
            self.player_receipts = count.saturating_sub(count_before) as u16;
            if usize::from(self.player_receipts) > MAX_PLAYER_RECEIPTS {
                self.forget_players(stamp);
            }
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

    /// From now on, a change from before `horizon` is never made, in any region.
    pub fn refuse_before(&mut self, horizon: Stamp) {
        self.forgotten = self.forgotten.max(horizon);
    }

    /// Drops the receipts from before `horizon`.
    pub fn forget_before(&mut self, horizon: Stamp) {
        if self.kept.iter().any(|receipt| receipt.stamp < horizon) {
            self.refuse_before(horizon);
            self.kept.retain(|receipt| receipt.stamp >= horizon);
            self.player_receipts = count_players(&self.kept);
        }
    }

    /// Whether they say no more than that changes from before `horizon` may be forgotten.
    pub fn are_covered_by(&self, horizon: Stamp) -> bool {
        self.kept.len() == 0 && self.forgotten.max(self.forgotten_of_players) <= horizon
    }

    /// How many of them are players'.
    pub fn of_players(&self) -> usize {
        self.player_receipts.into()
    }

    /// The stamps of those.
    pub fn stamps_of_players(&self) -> impl Iterator<Item = Stamp> {
        self.kept.iter().filter(|it| it.writer.is_player()).map(|it| it.stamp)
    }

    /// Drops players' receipts with stamps up to `limit`.
    pub fn forget_players_until(&mut self, limit: Stamp) {
        if let Some(newest) = self.stamps_of_players().filter(|&stamp| stamp <= limit).max() {
            self.kept.retain(|it| !it.writer.is_player() || it.stamp > limit);
            self.forgotten_of_players = self.forgotten_of_players.max(newest);
            self.player_receipts = count_players(&self.kept);
        }
    }

    /// Only the players that may write to this object lose by it.
    fn forget_players(&mut self, now: Stamp) {
        self.kept.retain(|receipt| !receipt.writer.is_player());
        (self.forgotten_of_players, self.player_receipts) = (now, 0);
    }
}

fn count_players(kept: &Table) -> u16 {
    let count = kept.iter().filter(|receipt| receipt.writer.is_player()).count();
    count.min(MAX_PLAYER_RECEIPTS) as u16
}

impl From<format1::Receipts> for Receipts {
    fn from(old: format1::Receipts) -> Self {
        let kept = Table::from_iter(old.kept.into_iter().map(|it| Receipt {
            streak: it.streak.try_into().unwrap_or(u32::MAX),
            ..Receipt::new(it.writer, it.sequence, it.outcome, it.stamp)
        }));
        let (forgotten, player_receipts) =
            (old.forgotten.unwrap_or_default(), count_players(&kept));
        Self { kept, forgotten, forgotten_of_players: Stamp(0), player_receipts }
    }
}
