//! The two ways to read a frame.

use meridian_checker::SightLog;
use meridian_client::Holder;
use meridian_protocol::{
    Malformed,
    frame::{Event, Set, Skimmer},
};
use meridian_world::Moment;

/// What a bot keeps of its set.
pub trait Eyes: Holder {
    /// Whether they see enough to be a witness's.
    const CAN_WITNESS: bool;

    /// Applies a frame, and says how many enters, updates and leaves it held.
    fn look(
        &mut self,
        at: Moment,
        frame: &[u8],
        log: Option<&mut SightLog>,
    ) -> Result<u64, Malformed>;
}

impl Eyes for Skimmer {
    const CAN_WITNESS: bool = false;

    fn look(
        &mut self,
        _: Moment,
        frame: &[u8],
        _: Option<&mut SightLog>,
    ) -> Result<u64, Malformed> {
        self.apply(frame).map(|counts| (counts.enters + counts.updates + counts.leaves).into())
    }
}

impl Eyes for Set {
    const CAN_WITNESS: bool = true;

    fn look(
        &mut self,
        at: Moment,
        frame: &[u8],
        log: Option<&mut SightLog>,
    ) -> Result<u64, Malformed> {
        let mut count = 0;
        let Some(log) = log else { return self.apply(frame, |_| count += 1).map(|_| count) };
        let applied = self.apply(frame, |event| {
            count += 1;
            match event {
                Event::Enter(object) => log.enter(object),
                Event::Update(object) => log.update(object),
                Event::Leave(id) => log.leave(id),
                Event::Settings(settings) => log.settings(settings),
                Event::Emitted(id, payload) => log.heard(id, payload),
                Event::Dropped(count) => log.dropped(count),
            }
        });
        match &applied {
            Ok(avatar_version) => log.frame(at, *avatar_version),
            Err(Malformed(why)) => log.malformed(at, why),
        }
        applied.map(|_| count)
    }
}
