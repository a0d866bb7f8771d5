//! How much may enter a set in one turn.
//!
//! Frames wait in memory until their client has read them, and a set may hold hundreds of megabytes. So such a set
//! enters in portions, the nearest first. A client that falls behind has no more turns until it has caught up.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use meridian_index::{Eye, Look, Mask};
use meridian_world::Place;

use crate::{
    Key, View, Viewer, admission::Moves, filling::Filling, frame::FIRST_ENTERS, key_set::mask_of,
};

/// The portions of one step have about this much together, which is more than it has time to write.
const BYTES_A_STEP: usize = 32 << 20;
/// A portion crosses a link between servers in one piece.
const LARGEST_BYTES: usize = 8 << 20;
/// So much may always enter, however short memory is.
const SMALLEST_BYTES: usize = 256 << 10;
/// About what an enter takes besides its data.
const ENTER_BYTES: usize = 16;

/// How much has entered in this step.
#[derive(Debug, Default)]
pub(crate) struct Portions(AtomicUsize);

impl Portions {
    /// Takes as much of the step's room as one viewer may have, up to the `wanted` bytes.
    fn take(&self, wanted: usize) -> usize {
        let wanted = wanted.min(LARGEST_BYTES);
        wanted.min(BYTES_A_STEP.saturating_sub(self.0.fetch_add(wanted, Relaxed)))
    }
}

impl View {
    /// Puts off the enters that are beyond the viewer's portion.
    #[inline]
    pub(crate) fn apportion(
        &self,
        viewer: &mut Viewer,
        viewpoint: (Key, Place),
        look: &Look,
        moves: &mut Moves,
    ) {
        let fewest = if std::mem::take(&mut viewer.has_more_to_enter) { 0 } else { FIRST_ENTERS };
        if moves.enters.len() <= fewest {
            return;
        }
        let size = |&key: &Key| ENTER_BYTES + self.objects.data_bytes(key);
        let wanted = moves.enters.iter().map(size).sum();
        let granted = if viewer.is_short_of_memory { 0 } else { self.portions.take(wanted) };
        let mut room = granted.max(SMALLEST_BYTES);
        if wanted <= room {
            return;
        }
        Filling { objects: &self.objects, index: &self.index }.sort(moves, viewpoint);
        let fits = |key: &&Key| room.checked_sub(size(key)).map(|left| room = left).is_some();
        let count = moves.enters.iter().take_while(fits).count().max(fewest);
        let later = self.able_to_wait(&moves.enters[count..], &viewer.eye);
        moves.enters.retain(|&key| !later.contains(key as usize));
        for &(slot, _) in look.entered_slots().iter().filter(|it| later.contains(it.1 as usize)) {
            viewer.eye.forget(slot);
            viewer.admission.note_holding_back();
            viewer.has_more_to_enter = true;
        }
    }

    /// Those of these `enters` that can wait. A group waits whole, and not if that would lose an event.
    fn able_to_wait(&self, enters: &[Key], eye: &Eye) -> Mask {
        let filling = Filling { objects: &self.objects, index: &self.index };
        let is_silent = |&key: &Key| {
            self.events.is_empty() || !self.events.has_any_of(self.objects.entry(key).object.id)
        };
        let silent = mask_of(enters.iter().copied().filter(is_silent));
        let seen = eye.seen().iter().map(|slot| eye.key(slot));
        let sent = seen.filter(|&key| !silent.contains(key as usize));
        let begun = mask_of(sent.map(|key| filling.root_of(key)));
        let silent = silent.iter().map(|key| key as Key);
        mask_of(silent.filter(|&key| !begun.contains(filling.root_of(key) as usize)))
    }
}
