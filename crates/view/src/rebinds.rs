//! What a frame says of the objects that stay from an earlier view.

use meridian_protocol::frame::{Carry, Rebind};

use crate::{
    View,
    admission::{Moves, lack},
};

/// How many rebinds ahead of their use objects are fetched.
const AHEAD: usize = 24;

impl View {
    /// For most objects this is the only reading of their entries.
    #[inline(always)]
    pub(crate) fn rebinds<'a>(
        &'a self,
        moves: &'a Moves,
    ) -> impl ExactSizeIterator<Item = Rebind<'a>> {
        // A mirror that is newer than the set sends all the data, and any other hardly any.
        let mut expects_data = 0_usize;
        moves.rebinds.iter().enumerate().map(
            #[inline(always)]
            move |(at, &(position, handle, carry))| {
                if let Some(&(_, later, _)) = moves.rebinds.get(at + AHEAD) {
                    self.objects.prefetch_object(later);
                }
                match moves.rebinds.get(at + AHEAD / 3) {
                    Some(&(_, next, _)) if at < expects_data => self.objects.prefetch_data(next),
                    Some(&(_, next, _)) => self.objects.prefetch_parent(next),
                    None => {}
                }
                let entry = self.objects.entry(handle);
                let carry = match carry {
                    Some(carry) => carry,
                    None => lack(moves.brought.known(position as usize), entry, || {
                        self.index.layer(handle)
                    }),
                };
                if carry == Carry::StateAndData {
                    expects_data = at + AHEAD;
                }
                Rebind { position, handle, object: &entry.object, carry }
            },
        )
    }
}
