//! Services that turn the journals on, and read them. Each dies with reads under way, and the next goes on from its cursors.

use super::{
    OPENING, Scenario,
    workload::{Cue, Role},
};
use crate::dice::Dice;

/// No run fills this.
pub(crate) const AMPLE_BYTES: u64 = *meridian_world::JOURNAL_BYTES.end();

impl Scenario {
    /// The same with journals. In one seed of four they are small enough to overflow.
    pub fn with_journal(mut self) -> Self {
        let mut dice = Dice::new(self.luck ^ u64::from_be_bytes(*b"journal!"));
        let bytes = dice.pick(&[4096, AMPLE_BYTES, AMPLE_BYTES, AMPLE_BYTES]);
        self.roles.push(Role { cues: vec![(OPENING, Cue::KeepJournal(bytes))], ..Role::default() });
        let mut at = OPENING;
        while at < self.quiet {
            let (mut cues, dies_at) = (Vec::new(), self.quiet.min(at + dice.millis(500..8000)));
            while at < dies_at {
                cues.push((at, Cue::ReadJournal(dice.any())));
                at = at + dice.millis(1..400);
            }
            cues.push((at, Cue::Vanish));
            self.roles.push(Role { cues, ..Role::default() });
            at = at + dice.millis(1..3000);
        }
        self
    }
}
