//! A view's first look at the set that its viewer has brought.
//!
//! A crowded set has ten thousand objects, and nearly all of them are *plain*: still in view, in no group, in the
//! life that the client has, and current. Those are rebound from small tables alone.
//! Only the rest are listed as [`Brought`], and judged one by one.

use meridian_index::{Slot, prefetch};
use meridian_world::{ObjectId, radix};

use super::{AHEAD, Admission, Brought, Gate, Moves, is_current, links_of};
use crate::{Key, Known, objects::Objects};

impl Admission {
    /// What is known of an object that was brought, before the first look has listed or named it.
    pub(super) fn unlisted(&self, id: ObjectId) -> Option<Known> {
        if self.has_looked { None } else { self.held.get(id) }
    }

    /// Lists the brought children and their parents, which are judged before each look.
    pub(super) fn list_groups(&mut self) {
        let mut ends = Vec::from_iter(links_of(&self.groups).iter().flat_map(|it| it.ends()));
        radix::sort(&mut ends, |it| it.id.0);
        let mut ends = ends.into_iter().peekable();
        let grouped = self.held.ids().zip(0..).filter(|&(id, _)| {
            while ends.next_if(|it| it.id < id).is_some() {}
            ends.peek().is_some_and(|it| it.id == id)
        });
        let positions = Vec::from_iter(grouped.map(|(_, position)| position));
        self.list(positions);
    }

    /// Rebinds the plain objects among those that have `entered` the view, and lists all else that was brought.
    /// Returns the other objects that have entered.
    pub(super) fn look_first(
        &mut self,
        entered: &[(Slot, Key)],
        gate: &mut Gate,
        moves: &mut Moves,
    ) -> Vec<(Slot, Key)> {
        let (objects, floor) = (gate.objects, self.floor);
        let (positions, mut others) = self.match_up(entered, objects);
        let mut unsettled = Vec::new();
        for (at, (&(slot, key), position)) in entered.iter().zip(positions).enumerate() {
            let lags = |key| !gate.has_passed(objects.label(key).region(), floor);
            if let Some(&(_, later)) = entered.get(at + AHEAD).filter(|it| lags(it.1)) {
                objects.prefetch(later);
                prefetch(objects.tag(later));
            }
            let Some(position) = position.checked_sub(1) else {
                unsettled.push((slot, key));
                continue;
            };
            let known = self.held.known(position as usize);
            let created = objects.label(key).created().unwrap_or_else(|| objects.created(key));
            if gate.index.is_loose(key)
                && !known.life().is_before(created)
                && (!lags(key) || is_current((key, objects.entry(key)), Some(known), floor, gate))
            {
                moves.rebinds.push((position, key, None));
            } else {
                others.push(position);
                unsettled.push((slot, key));
            }
        }
        self.has_looked = true;
        self.list(others);
        self.expect_evidence(gate);
        unsettled
    }

    /// Sends for what the mirror knows of the listed objects, unless the last view's word is enough to drop them.
    /// After a second without frames, a thousand of a crowded set have gone out of sight.
    fn expect_evidence(&self, gate: &Gate) {
        let is_in_doubt = |it: &&Brought| it.key.is_none() && !it.is_out_of_sight(&self.held, gate);
        let doubtful = Vec::from_iter(self.brought.iter().filter(is_in_doubt));
        for some in doubtful.chunks(AHEAD) {
            some.iter().for_each(|it| gate.objects.expect_key(it.id));
            for key in some.iter().filter_map(|it| gate.objects.last_key(it.id)) {
                gate.objects.prefetch(key);
                gate.objects.prefetch_life(key);
            }
        }
    }

    /// For each object that has `entered`: one more than its position, or 0 if it is listed or was not brought.
    /// Also returns the positions that are left over.
    ///
    /// It sorts and merges. To look each id up in the mirror takes three times as long, since that misses the cache.
    fn match_up(&self, entered: &[(Slot, Key)], objects: &Objects) -> (Vec<u32>, Vec<u32>) {
        let mut by_id =
            Vec::from_iter(entered.iter().map(|&(_, key)| objects.label(key).id).zip(0_u32..));
        radix::sort(&mut by_id, |(id, _)| id.0);
        let (mut positions, mut others) = (vec![0; entered.len()], Vec::new());
        let (mut next, mut listed) = (0, self.brought.iter().map(|it| it.position).peekable());
        for (id, position) in self.held.ids().zip(0..) {
            while by_id.get(next).is_some_and(|&(other, _)| other < id) {
                next += 1;
            }
            let found = by_id.get(next).filter(|&&(other, _)| other == id);
            next += usize::from(found.is_some());
            match (found, listed.next_if_eq(&position)) {
                (_, Some(_)) => {}
                (Some(&(_, at)), None) => positions[at as usize] = position + 1,
                (None, None) => others.push(position),
            }
        }
        (positions, others)
    }

    fn list(&mut self, mut positions: Vec<u32>) {
        if positions.is_empty() {
            return;
        }
        radix::sort(&mut positions, |&it| it.into());
        let (held, is_replayable) = (&self.held, self.is_replayable);
        self.brought.extend(positions.iter().map(|&position| Brought {
            id: held.id(position as usize),
            position,
            key: None,
            is_probe: is_replayable && matches!(held.known(position as usize), Known::AtLeast(_)),
            is_in_view: false,
            is_rebound: false,
            is_settled: false,
            is_lost: false,
            is_outlived: false,
            is_held_up: false,
            is_carried: false,
            read: None,
        }));
        // That makes two runs, which this sort merges.
        self.brought.sort_by_key(|it| it.position);
        self.locate_links();
    }
}
