//! What a host does on its pacemaker's word that it is short of CPU.
//!
//! A turn takes in all that came during the last, so each of a starved host's would be several times as long. While that
//! is suspected, a turn reads what the peers say of themselves, and the messages of only one packet. A host that has
//! only stalled gets through the rest in no time. One that is found slow reads it once it has put off all that it can.

use std::collections::VecDeque;

use meridian_mesh::{Mail, Pacemaker, Starvation};
use meridian_world::Moment;

use super::Host;
use crate::Message;

#[derive(Default)]
pub(super) struct Intake {
    /// As this turn began, and until it has been judged.
    finding: Starvation,
    /// It holds what comes in a few of the pacemaker's looks, or in one turn.
    unread: VecDeque<Mail<Message>>,
}

impl Intake {
    /// Gives back the `mail` if it is to be read now.
    pub fn admit(&mut self, mail: Mail<Message>) -> Option<Mail<Message>> {
        if !self.is_due() {
            return Some(mail);
        }
        self.unread.extend((!mail.2.is_empty()).then_some(mail));
        None
    }

    /// Whether the next timeout has anything to judge or to read.
    pub fn is_due(&self) -> bool {
        self.finding != Starvation::None || !self.unread.is_empty()
    }
}

impl Host {
    /// A turn begins. Call it before any input.
    pub fn hear_pacemaker(&mut self, pacemaker: &Pacemaker) {
        if !self.verdict.is_slow() {
            self.intake.finding = pacemaker.finding();
        }
    }

    /// A turn has ended, and its packets have been sent. The `pacemaker` speaks if the next one is late.
    pub fn reset_pacemaker(&self, now: Moment, pacemaker: &mut Pacemaker) {
        self.mesh.reset_pacemaker(now, self.intake.unread.is_empty(), pacemaker);
        if !self.verdict.heeds_starvation(self.now) {
            pacemaker.excuse_host();
        }
    }

    pub(super) fn judge_starvation(&mut self) {
        let finding = std::mem::take(&mut self.intake.finding);
        let stands_out =
            finding != Starvation::None && self.mesh.stands_out_as_starved(self.settings.me);
        let mut count = self.intake.unread.len();
        if stands_out && finding == Starvation::Suspected {
            count = count.min(1);
        } else if stands_out {
            self.verdict.find_starved(self.now);
            self.lateness.note_starvation(self.timeouts.real_now());
            (self.next_tick, self.next_beat) = (self.timeouts.real_now(), self.now);
            // It must not hand its regions to another that is starved.
            self.mesh.judge_starved_peers();
            self.follow_peers();
        }
        for mail in Vec::from_iter(self.intake.unread.drain(..count)) {
            self.read_mail(mail);
        }
    }
}
