//! News of a brought child by way of its parent, for when the child's own region can't be reached.
//!
//! Each object keeps the last news of all that has left it, until that comes back. The client may have
//! later news of a child all the same. The parent's is known to be no older in three cases:
//!
//! - It is from after the client's floor.
//! - The client has the child on that very parent, and the parent was read after the view began.
//!   The child is not back, so its last leaving came after any version in which it hung there.
//! - The same holds for one of the child's ancestors, and the child's news is no older than that one's.
//!
//! If the news names a new parent, that is asked too, since the child may have left it as well.
//!
//! Of a child that is on its way to another parent, the old one knows only the layer. That is enough for a
//! viewer that has lost the layer.

use meridian_index::Eye;
use meridian_region::FormerChild;
use meridian_world::{HashMap, HashSet, Layer, Object, ObjectId, world_pose};

use super::{Admission, Gate};
use crate::{FormerChildren, Step};

impl Admission {
    /// Asks the ancestors of the children that still wait, and takes what they have answered.
    pub(super) fn ask_former_parents(&mut self, gate: &mut Gate) {
        let held = self.unnamed_parents().map(|(_, parent)| parent);
        let new = self.children_with_new_parents().filter_map(|it| it.line.0[0].data.parent());
        for parent in HashSet::from_iter(held.chain(new)) {
            match gate.readings.former_children_after(parent, self.began) {
                Some(FormerChildren { found, asked }) => {
                    self.take_former_children(parent, &found.former);
                    self.take_absent_children(parent, &found.absent, *asked, gate);
                }
                None => gate.awaited.parents.push(parent),
            }
        }
    }

    fn take_former_children(&mut self, parent: ObjectId, children: &[FormerChild]) {
        let stamps = HashMap::from_iter(children.iter().map(|it| (it.id, it.stamp)));
        for child in children {
            let Some((at, groups)) = self.position_of(child.id).zip(self.groups.as_ref()) else {
                continue;
            };
            let left_at = groups.branch_of(parent, child.id).and_then(|top| stamps.get(&top));
            let brought = &mut self.brought[at];
            let is_news = match &brought.news {
                Some(old) => old.stamp < child.stamp,
                None => {
                    child.stamp > self.first_floor || left_at.is_some_and(|&it| it <= child.stamp)
                }
            };
            if is_news && child.version >= brought.known(&self.held).least_version() {
                brought.news = Some(Box::new(child.clone()));
            }
        }
    }

    /// A child's news has its new ancestors as they were when it came. Where they stood then is no cause
    /// for a leave, if the client has seen them come nearer since.
    pub(super) fn place_by_held_ancestors(&mut self, eye: &Eye, gate: &Gate) {
        for at in self.unnamed_children() {
            let child = &mut self.brought[at];
            child.is_carried_into_sight =
                child.news.as_ref().is_some_and(|it| is_seen_on_held_ancestors(it, eye, gate));
        }
    }

    /// If the client has been sent an ancestor since the read was `asked` for, the group may have changed layer.
    fn take_absent_children(
        &mut self,
        parent: ObjectId,
        absent: &[(ObjectId, Layer)],
        asked: Step,
        gate: &Gate,
    ) {
        for &(id, _) in absent.iter().filter(|(_, layer)| !gate.from.allows(*layer)) {
            let branch = self.groups.as_ref().and_then(|it| it.branch_of(parent, id));
            let Some(at) = branch.and(self.position_of(id)) else { continue };
            let child = &mut self.brought[at];
            child.is_settled |= child.carried.is_none_or(|step| step.get() < asked);
        }
    }

    /// The news of each waiting child that no longer hangs where the client has it.
    pub fn children_with_new_parents(&self) -> impl Iterator<Item = &FormerChild> {
        self.unnamed_parents().filter_map(|(child, parent)| {
            let news = self.brought[self.position_of(child)?].news.as_deref()?;
            (news.line.whole()?[0].data.parent() != Some(parent)).then_some(news)
        })
    }
}

fn is_seen_on_held_ancestors(news: &FormerChild, eye: &Eye, gate: &Gate) -> bool {
    let Some((line, (_, layer))) = news.line.whole().zip(news.seen) else { return false };
    let newest = |id| -> Option<&Object> {
        let key = gate.objects.find(id, None).filter(|&key| eye.has(key));
        let held = key.map(|key| &gate.objects.entry(key).object);
        line.iter().find(|it| it.id == id).into_iter().chain(held).max_by_key(|it| it.version)
    };
    gate.from.allows(layer)
        && world_pose(&line[0], gate.land, newest).is_some_and(|it| gate.from.reaches(&it))
}
