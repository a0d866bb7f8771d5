//! Putting together again the groups that a census has taken apart.
//!
//! Each object is restored by its own home, so they come back to their root's region one by one. A
//! *stray* is one that is back, and waits there for its parent.

use meridian_world::{Change, Edit, ObjectId, Patch};

use super::{Region, groups::Before};
use crate::{Effects, group::Former, placement::Placement};

impl Region {
    /// A record has arrived, which may be a stray or the parent of some.
    #[inline]
    pub(super) fn reunite(&mut self, id: ObjectId, effects: &mut impl Effects) {
        if let Some(former) = self.former_of(id) {
            self.strays.insert((former.parent, id));
            self.adopt_strays(former.parent, effects);
        }
        if !self.strays.is_empty() {
            self.adopt_strays(id, effects);
        }
    }

    fn adopt_strays(&mut self, parent: ObjectId, effects: &mut impl Effects) {
        if !self.records.contains_key(&parent) {
            return;
        }
        let strays =
            self.strays.extract_if((parent, ObjectId(0))..=(parent, ObjectId::MAX), |_| true);
        let mut before = Before::default();
        for (_, id) in Vec::from_iter(strays) {
            let Some(Former { offset, rotation, layer, .. }) = self.former_of(id) else { continue };
            let edit = Edit::Update(Patch::attach_at(parent, offset, rotation));
            let (change, forest) = (Change { id, edit, expected: None }, self.forest());
            if Placement::of(&change, forest, &self.land)
                .and_then(|it| it.check(id, forest, None))
                .is_ok()
            {
                [id, parent].into_iter().for_each(|it| before.note(forest, it, false));
                self.record(id).hang(Some(parent), offset.into(), rotation);
                self.record(id).set_layer(layer);
                self.record(id).take_version();
                self.relink(id, None, Some(parent));
            }
            self.record(id).links_mut().former = None;
        }
        self.publish(before, None, effects);
    }

    /// How an object that is here hung before a census, unless it has been changed since.
    pub(super) fn former_of(&self, id: ObjectId) -> Option<Former> {
        let record = self.records.get(&id)?;
        record.links.as_ref()?.former.filter(|it| it.version == record.version.0 as u32)
    }
}
