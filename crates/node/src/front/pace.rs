//! How often the front steps, and how much it reads from writers between two steps.

use std::time::Duration;

use meridian_world::Moment;

use super::{ConnectionId, Front, Outlet, Relief};

const MAX_MISSED_STEPS: u32 = 100;
/// So many errands waiting for regions are a strain, and so many more are the limit.
const BACKLOG_ERRANDS: usize = 1 << 17;
const MAX_WAITING_ERRANDS: usize = 1 << 18;
/// A backlog taken in at once would go through gateway, owner and disk as one lump, with each
/// waiting for the other. In pieces, they all work at the same time.
pub(super) const CHANGES_PER_STEP: usize = 16_384;
const MAX_STEPS_OF_INTAKE: usize = 3;
/// A writer with fewer than this waiting is never pushed back.
const LIGHT_WRITER_ERRANDS: usize = 64;

impl<O: Outlet> Front<O> {
    /// Whether to read from this client. Not reading is how writers are pushed back.
    pub fn wants_input(&self, id: ConnectionId) -> bool {
        let session = self.connections.get(id).and_then(|open| open.session.as_ref());
        let is_coping = self.strain.relief() < Relief::PushingBack;
        let room = if is_coping { MAX_WAITING_ERRANDS } else { BACKLOG_ERRANDS };
        let has_room = (self.gateway.waiting < room && self.spare_intake > 0)
            || self.gateway.waiting_for(id) < LIGHT_WRITER_ERRANDS;
        has_room
            && !session
                .is_some_and(|it| self.accounts.is_ahead_of_rate(self.next_step, &it.identity))
    }

    /// How long the last step took, with the reading before it.
    pub fn handle_step_time(&mut self, took: Duration) {
        self.effort.note_step(took);
    }

    /// Plans the next step, and how much may be read before it.
    ///
    /// Steps are the view's clock. After a hiccup the missed ones are counted, and all the viewers
    /// who were due in them are served at once. Under strain that would make every step a long one,
    /// with nothing read meanwhile. So then the view's clock runs slow instead.
    pub(super) fn keep_time(&mut self, now: Moment) {
        let step = self.settings.view.step_length();
        let is_strained = self.strain.is_strained();
        self.strain.note_step(now, self.gateway.waiting > BACKLOG_ERRANDS);
        let missed = ((now - self.next_step).as_micros() / step.as_micros()) as u32;
        self.next_step = self.next_step + step * (1 + missed);
        let counted = if is_strained { 0 } else { missed.min(MAX_MISSED_STEPS) };
        (0..counted).for_each(|_| self.view.step(&mut []));
        // Slow steps must not slow the writers too.
        self.spare_intake = CHANGES_PER_STEP * MAX_STEPS_OF_INTAKE.min(1 + missed as usize);
    }
}
