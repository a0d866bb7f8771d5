//! Holds back the refusals whose timing would show whether a hidden object exists.
//!
//! A change that names a term, or an id that its token lacks, goes to the region that has the id, which takes one hop for an unused
//! id and may take several for an object. So every refusal that both can get is given at one fixed time instead.
//!
//! The gateway keeps a change's receipt until the client has read as many answers as had been given
//! when it passed that one on. A refusal that is held back is read later than that, so meanwhile the
//! gateway is told that the client has read no further.

use meridian_world::{Moment, ObjectId, Outcome, Refusal, timing};

/// The player's window bounds it.
#[derive(Default)]
pub(crate) struct Padding(Vec<Probe>);

/// A change that may be about an object that the player can't see.
struct Probe {
    /// A client can lie about the numbers of the moves that it has merged, so the object tells them apart too.
    id: ObjectId,
    sequence: u64,
    due: Moment,
    /// Its refusal, if that has come, and how many answers had been given by then.
    refused: Option<(Refusal, u64)>,
    /// How many had been given before the refusal itself, if that has been.
    given_after: Option<u64>,
}

impl Padding {
    pub fn watch(&mut self, now: Moment, id: ObjectId, sequence: u64) {
        let due = now + timing::DEADLINE;
        self.0.push(Probe { id, sequence, due, refused: None, given_after: None });
    }

    /// A change has its outcome, after so many answers were `given`. Returns whether it must wait.
    pub fn withholds(&mut self, id: ObjectId, sequence: u64, outcome: Outcome, given: u64) -> bool {
        let Some(at) = self
            .0
            .iter()
            .position(|it| (it.id, it.sequence) == (id, sequence) && it.refused.is_none())
        else {
            return false;
        };
        // Only a player that owns or controls the object gets any other outcome.
        let Err(
            why @ (Refusal::NotOwner
            | Refusal::NotInControl
            | Refusal::Unavailable
            | Refusal::Forgotten),
        ) = outcome
        else {
            self.0.remove(at);
            return false;
        };
        // That would name a rule, and there may be no object at all.
        let why = if why == Refusal::NotOwner { Refusal::Forbidden } else { why };
        self.0[at].refused = Some((why, given));
        true
    }

    /// The next change whose refusal is due. It is given after so many other answers.
    pub fn poll(&mut self, now: Moment, given: u64) -> Option<(u64, Refusal)> {
        let is_held = |it: &&mut Probe| it.refused.is_some() && it.given_after.is_none();
        let probe = self.0.iter_mut().filter(is_held).find(|it| it.due <= now)?;
        probe.given_after = Some(given);
        probe.refused.map(|(why, _)| (probe.sequence, why))
    }

    /// How many refusals are being held back.
    pub fn withheld(&self) -> usize {
        self.0.iter().filter(|it| it.refused.is_some() && it.given_after.is_none()).count()
    }

    /// What to tell the gateway of a client that has read so many answers.
    pub fn answers_read(&mut self, read: u64) -> u64 {
        self.0.retain(|it| it.given_after.is_none_or(|given| given >= read));
        self.0.iter().filter_map(|it| Some(it.refused?.1)).fold(read, u64::min)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_receipt_is_needed_until_the_refusal_that_was_held_back_has_been_read() {
        let (mut padding, due) = (Padding::default(), Moment(0) + timing::DEADLINE);
        padding.watch(Moment(0), ObjectId(1), 7);
        assert!(!padding.withholds(ObjectId(2), 7, Ok(Default::default()), 2));
        assert!(padding.withholds(ObjectId(1), 7, Err(Refusal::NotInControl), 3));
        assert_eq!((padding.poll(Moment(1), 5), padding.answers_read(5)), (None, 3));
        assert_eq!(
            [padding.poll(due, 6), padding.poll(due, 7)],
            [Some((7, Refusal::NotInControl)), None]
        );
        assert_eq!([6, 7].map(|read| padding.answers_read(read)), [3, 7]);
    }
}
