//! Mirrors that are being told all of one region at the same time, as a crowd's new helpers are.
//!
//! They share one [`Backfill`], so each slice and each change is encoded once for them all, and may
//! go by the [tree](crate::Tree). A mirror that joins late has every object listed again. The others
//! then hear of some objects twice, which does no harm, and each leaves once it has had them all.
//!
//! Half of a crowd moves in every tenth of a second. If each of those objects were told in full at its
//! move, the slices would pace nothing. So an object that only moves still waits for its slice. A member
//! that has it already takes the move as usual, and the others ignore it.

use bytes::Bytes;
use meridian_region::{Region, Transition};
use meridian_world::{ObjectId, Place, Stamp};

use crate::{
    Interest,
    backfill::{Backfill, Patience},
    interest::Reach,
    subscriber::Subscriber,
};

/// The others wait so long for a member to make room for a slice. Then they go on without it.
const PATIENCE_TICKS: u32 = 10;

#[derive(Debug, Default)]
pub(crate) struct Cohort {
    rest: Backfill,
    /// The events that didn't wait for a slice when the objects were last listed, and the region's
    /// stamp then. The next to join can use them too, unless some of the rest has been told since.
    first_page: Option<(Stamp, Bytes)>,
    waited_ticks: u32,
    /// Where members may have had viewers since before they joined.
    old_interests: Vec<Interest>,
    /// Whether a member may have old copies of objects, which stand still until they are told afresh.
    has_old_copies: bool,
}

impl Cohort {
    /// What has yet to be told to some of the members.
    pub fn rest(&self) -> &Backfill {
        &self.rest
    }

    /// Makes ready for a new member, and returns the events of its first page. `list` returns those,
    /// and defers every other object of the region. The member's mirror is up to date for the `old`
    /// interest, if there is one.
    pub fn admit(
        &mut self,
        region: &Region,
        old: Option<&Interest>,
        list: impl FnOnce(&mut Backfill) -> Vec<u8>,
    ) -> Bytes {
        self.has_old_copies |= old.is_none();
        self.old_interests.extend(old.filter(|it| !self.old_interests.contains(it)).cloned());
        self.first_page.take_if(|(stamp, _)| *stamp != region.stamp());
        let listed = || (region.stamp(), list(&mut self.rest).into());
        self.first_page.get_or_insert_with(listed).1.clone()
    }

    /// Whether an object that has changed was waiting for its slice, and can wait no longer. If so, the
    /// caller must now tell of it in full. It had one of the `reaches` before, and has the other now.
    #[inline]
    pub fn take(
        &mut self,
        transition: &Transition<'_>,
        reaches: [Option<Reach>; 2],
        patience: Patience,
    ) -> bool {
        let due = self.due(transition.id, reaches, patience);
        due.is_some_and(|patience| self.rest.take(transition, || patience))
    }

    /// The object's patience with this cohort, if it would be taken.
    #[inline]
    pub fn due(
        &self,
        id: ObjectId,
        [before, after]: [Option<Reach>; 2],
        patience: Patience,
    ) -> Option<Patience> {
        let comes_into = |old: &Interest| old.is_reached_by(after) && !old.is_reached_by(before);
        self.rest.due(id, || match patience {
            Patience::Beyond { .. } if self.old_interests.iter().any(comes_into) => Patience::None,
            Patience::Beyond { .. } if !self.has_old_copies => Patience::Endless,
            other => other,
        })
    }

    /// A member has viewers at these places.
    pub fn note_viewers(&mut self, places: &[Place]) {
        self.rest.note_viewers(places);
    }

    /// Sends the `members` a slice, if they all have room for one, and returns its size.
    /// Those that are left have been sent it.
    pub fn send_slice(
        &mut self,
        region: &Region,
        members: &mut Vec<&mut Subscriber>,
    ) -> Option<usize> {
        let room_bytes = members.iter().filter_map(|them| them.granted_bytes()).min()?;
        let is_behind = |them: &Subscriber| them.granted_bytes().is_none();
        if members.iter().any(|them| is_behind(them)) && self.waited_ticks < PATIENCE_TICKS {
            self.waited_ticks += 1;
            return None;
        }
        for them in members.extract_if(.., |them| is_behind(them)) {
            them.go_on_alone(region.id(), self.rest.clone());
        }
        (self.first_page, self.waited_ticks) = (None, 0);
        let events = Bytes::from(self.rest.slice(region, |_| true, room_bytes));
        for them in members {
            them.send_shared_slice(region, events.clone(), self.rest.position());
        }
        Some(events.len())
    }
}

/// What one mirror has yet to be told of one region.
#[derive(Debug)]
pub(crate) enum Remainder {
    Own(Backfill),
    /// The backfill of the region's cohort, up to this position.
    Shared {
        until: u64,
    },
}

impl Remainder {
    pub fn is_nothing(&self) -> bool {
        matches!(self, Self::Own(backfill) if backfill.is_done())
    }
}

impl Default for Remainder {
    fn default() -> Self {
        Self::Own(Backfill::default())
    }
}
