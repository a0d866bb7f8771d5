//! What a frame says of the objects that stay from an earlier view.

use meridian_protocol::frame::{Carry, Rebind, Writer};
use meridian_world::Version;

use crate::{
    Key, View,
    admission::{Moves, lack},
};

/// How many objects ahead of their use they are fetched.
const AHEAD: usize = 24;

type Rebound = (u32, Key, Option<Carry>);

impl View {
    /// Writes a frame's section of restatements and rebinds.
    #[inline]
    pub(crate) fn write_rebinds<'a>(&self, writer: Writer<'a>, moves: &Moves) -> Writer<'a> {
        let restated = moves.restated.iter().map(|&key| (key, &self.objects.entry(key).object));
        let mut writer = writer.restatements(restated, moves.rebinds.len());
        if moves.rebinds.len() >= self.config.large_set as usize && self.objects.states.is_kept() {
            self.share_states(&moves.rebinds);
            let rest = self.copy_states(&mut writer, moves);
            self.rebind_each(&mut writer, &rest, moves);
        } else if !moves.rebinds.is_empty() {
            self.rebind_each(&mut writer, &moves.rebinds, moves);
        }
        writer
    }

    /// Encodes those of these objects' states that no earlier viewer has left.
    #[inline(never)]
    fn share_states(&self, rebinds: &[Rebound]) {
        let (objects, states) = (&self.objects, &self.objects.states);
        let (mut old, mut count) = (vec![0; rebinds.len()], 0);
        for &(_, key, _) in rebinds {
            old[count] = key;
            count += usize::from(!states.is_fresh(key));
        }
        let mut filled = Vec::with_capacity(count);
        for (at, &key) in old[..count].iter().enumerate() {
            if let Some(&later) = old[..count].get(at + AHEAD) {
                objects.prefetch_object(later);
                states.prefetch(later);
            }
            filled.extend(states.fill(key, objects.entry(key)).then_some(key));
        }
        states.publish(&filled);
    }

    /// Writes the rebinds for which a shared state is enough, and returns the rest.
    #[inline(never)]
    fn copy_states(&self, writer: &mut Writer, moves: &Moves) -> Vec<Rebound> {
        let (states, mut rest) = (&self.objects.states, Vec::new());
        for (at, &rebound @ (position, key, _)) in moves.rebinds.iter().enumerate() {
            moves.rebinds.get(at + AHEAD).into_iter().for_each(|later| states.prefetch(later.1));
            let Some(shared) = states.get(key) else {
                rest.push(rebound);
                continue;
            };
            match self.carry(rebound, shared.versions(), moves) {
                Carry::StateAndData => rest.push((position, key, Some(Carry::StateAndData))),
                carry => writer.rebind_shared(position, key, &shared.state, carry == Carry::State),
            }
        }
        rest
    }

    #[inline(never)]
    fn rebind_each(&self, writer: &mut Writer, rebinds: &[Rebound], moves: &Moves) {
        for (at, &rebound @ (position, handle, _)) in rebinds.iter().enumerate() {
            rebinds.get(at + AHEAD).into_iter().for_each(|it| self.objects.prefetch_object(it.1));
            match rebinds.get(at + AHEAD / 2) {
                Some(&(_, next, Some(Carry::StateAndData))) => self.objects.prefetch_data(next),
                Some(&(_, next, _)) => self.objects.prefetch_parent(next),
                None => {}
            }
            let entry = self.objects.entry(handle);
            let carry = self.carry(rebound, entry.versions(), moves);
            writer.rebind(Rebind { position, handle, object: &entry.object, carry });
        }
    }

    #[inline(always)]
    fn carry(
        &self,
        (position, key, carry): Rebound,
        versions: [Version; 2],
        moves: &Moves,
    ) -> Carry {
        match carry {
            Some(carry) => carry,
            None => {
                lack(moves.brought.known(position as usize), versions, || self.index.layer(key))
            }
        }
    }
}
