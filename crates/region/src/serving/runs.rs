//! Serving a long run of plain moves, which is nearly all that a crowd asks for.
//!
//! The general path looks a record up a dozen times, to find each time that a rule has nothing to say. Here the record is
//! found once. A move to which any of those rules might apply is left to that path, so both always do the same.
//! `tests/short_moves.rs` holds them to that.

use super::Serving;
use crate::{
    Answer, Asker, Batch, Effects, PlainStep, Player, Transition,
    commit::{Commit, Unpublished},
    permit::Permit,
    receipts::Receipt,
    record::Record,
    request::Attempt,
    short_move::Moves,
};

impl<E: Effects> Serving<'_, '_, E> {
    pub(super) fn answer_moves(&mut self, moves: &Moves) {
        let positions = self.commit.forest.table().send_for(moves.ids(), moves.are_of_avatars());
        for (row, position) in positions.into_iter().enumerate() {
            if position.and_then(|at| self.make_simply(moves, row, at)).is_none() {
                self.answer_one(&moves.request(row));
            }
        }
    }

    /// Makes and answers a move whose record was at this `position`, unless it needs the general path.
    #[inline(always)]
    fn make_simply(&mut self, moves: &Moves, row: usize, position: usize) -> Option<()> {
        let (id, writer, submission) = (moves.id(row)?, moves.writer(row), moves.submission(row));
        if self.unpublished.as_ref().is_some_and(|run| run.id != id) {
            self.publish();
        }
        let is_held_up = self.deferred.as_ref().is_some_and(|it| it.id == id);
        if is_held_up || self.unpublished.is_some() || self.commit.journal.is_on() {
            return None;
        }
        let Commit { forest, horizon, land, here, stamp, uptime, effects, .. } = &mut *self.commit;
        let record = forest.table_mut().get_to_move(position, id)?;
        let player = match submission.asker {
            Asker::Avatar(pace) => Some(Player { avatar: Some(id), pace, ..Player::default() }),
            _ => None,
        };
        let born = Batch::born(self.heading.sent, submission.age_ms);
        let (submission, player) = (&*submission, player.as_ref());
        let attempt = Attempt { writer, submission, player, replaced: None, born };
        // Anything that hangs from it may have been summoned to stay.
        let leaves = |place| land.region_at(place) != *here;
        if !is_unhindered(attempt, record)
            || !record.children().is_empty() && attempt.edit().place().is_some_and(leaves)
        {
            return None;
        }
        record.refuse_before(horizon.stamp());
        if record.receipts.recall(attempt.author(), submission.sequence, born).is_some() {
            return None;
        }
        let step = Unpublished::of(id, record);
        let outcome = Permit::move_plainly(attempt, record, *stamp)?;
        if submission.as_avatar {
            _ = record.touch(writer, *uptime);
        }
        let receipt = Receipt::new(attempt.author(), submission.sequence, outcome, *stamp);
        record.receipts.keep(receipt, submission.sequence.saturating_sub(submission.retry_depth));
        let residence = record.residence(id, land).unwrap_or(*here);
        if E::HEARD {
            self.answers.push(Answer::Changed(outcome, residence));
        }
        let is_last_of_its_object = moves.id(row + 1).is_some_and(|next| next != id);
        if outcome.is_err() {
            // Nothing has changed.
        } else if is_last_of_its_object
            && residence == *here
            && let (None, Some(before), Some(after)) = (step.root_layer, step.before, record.pose())
        {
            let whole = || Transition {
                before: Some(before),
                sets_data: false,
                ..record.arrival(id, None)
            };
            effects
                .moved(&PlainStep { id, version: record.version, poses: [before, after] }, whole);
        } else {
            self.unpublished = Some(step);
        }
        Some(())
    }
}

/// Whether nothing but the rules of [`Permit::move_plainly`] and the receipts can decide a plain move.
#[inline(always)]
fn is_unhindered(attempt: Attempt, record: &Record) -> bool {
    let is_free = record.links.as_ref().is_none_or(|it| it.stay.is_none() && !it.may_be_anchored);
    is_free
        && record.body.is_some()
        && !record.is_unused
        && !attempt.displaces(record)
        && (attempt.player.is_none() || attempt.submission.as_avatar)
}
