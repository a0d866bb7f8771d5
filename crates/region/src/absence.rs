//! What a parent keeps of a child that is away on an [excursion](crate::excursion), and may come back.
//!
//! It keeps *stand-ins* for the child and for all that hangs from it. A stand-in is a record with only
//! the fields that the rules of groups look at. Stand-ins are put in the forest for the length of one
//! step, so those rules treat them as they would the real objects. They are never published or served.

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use meridian_world::{
    Data, DealPart, Editor, Expected, Extras, Land, ObjectId, Outfit, Patch, Pledge, Properties,
    Stamp, Version,
};
use serde::{Deserialize, Serialize};

use crate::{
    Stretch,
    expiry::Uptime,
    forest::Forest,
    group::Group,
    record::{Body, Record},
};

/// Names one departure of one child.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Ticket {
    pub child: ObjectId,
    /// Its [progress](Record::progress) as it left.
    pub progress: Version,
}

/// Some absent children, each after its parent.
pub(crate) type Absent = BTreeSet<(ObjectId, Ticket)>;

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Absence {
    /// The stamp of the entry in which the child left, and that region's uptime then.
    pub began: Stamp,
    pub began_at: Uptime,
    /// The stand-ins that still hang from the parent.
    hanging: Option<Group>,
    /// Those that have been detached or deleted meanwhile.
    parted: Vec<Group>,
    /// How long the child's ancestors wait for it.
    pub stretch: Stretch,
    /// Who last changed which stand-ins. The journal tells that once the real records have caught up.
    editors: Editors,
}

/// Each editor, with the objects that it has changed.
pub(crate) type Editors = Vec<(Editor, Vec<ObjectId>)>;

/// The children that have set out from one object, and may yet come back to it.
#[derive(Clone, Copy, Debug, Default)]
pub struct AbsentChildren<'a>(pub(crate) Option<&'a BTreeMap<Ticket, Absence>>);

impl AbsentChildren<'_> {
    /// Their ids.
    pub fn ids(self) -> impl Iterator<Item = ObjectId> {
        let hanging = self.0.into_iter().flatten().filter(|(_, absence)| absence.is_hanging());
        hanging.map(|(ticket, _)| ticket.child)
    }
}

/// An absence whose stand-ins are in the forest.
struct Placed {
    parent: ObjectId,
    ticket: Ticket,
    /// Each with its version before the step.
    stand_ins: Vec<(ObjectId, Version)>,
}

impl Absence {
    /// For a `child` that is about to leave.
    pub fn of(
        child: ObjectId,
        forest: &Forest,
        began: Stamp,
        began_at: Uptime,
        stretch: Stretch,
    ) -> Self {
        let stand_ins = forest.downward(child).map(|it| (it.id, stand_in_for(it.record)));
        let hanging = Some(Group(stand_ins.collect()));
        Self { began, began_at, hanging, parted: Vec::new(), stretch, editors: Vec::new() }
    }

    /// Whether the child would still hang from its parent, if it came back now.
    pub fn is_hanging(&self) -> bool {
        self.hanging.is_some()
    }

    /// Whether all that has left would come back just as it was.
    pub fn is_intact(&self) -> bool {
        let is_untouched = |(_, stand_in): &(ObjectId, Record)| {
            stand_in.version == Version(0) && stand_in.absences().all(|(_, it)| it.is_intact())
        };
        self.parted.is_empty() && self.hanging.iter().any(|it| it.0.iter().all(is_untouched))
    }

    /// Whether `id` would hang from its parent again, directly or not.
    pub fn includes(&self, id: ObjectId) -> bool {
        self.hanging.iter().flat_map(Group::ids).any(|it| it == id)
    }

    /// All that have left.
    pub fn ids(&self) -> impl Iterator<Item = ObjectId> {
        self.hanging.iter().chain(&self.parted).flat_map(Group::ids)
    }

    /// Whether it has stand-ins for just these ids. Only a forced recovery can make that false.
    pub fn stands_for(&self, ids: impl Iterator<Item = ObjectId>) -> bool {
        BTreeSet::from_iter(self.ids()) == BTreeSet::from_iter(ids)
    }

    /// Whether its [replay](Self::replay) would delete a pledged object. Only a forced recovery can make that true.
    pub fn breaks_a_pledge(&self, forest: &Forest) -> bool {
        let mut stand_ins = self.parted.iter().flat_map(|it| &it.0);
        stand_ins.any(|(id, it)| it.body.is_none() && forest[*id].is_promised())
    }

    /// Does to the real records, which have come back, all that was done to their stand-ins. Returns who did it.
    pub fn replay(self, forest: &mut Forest) -> Editors {
        for (id, stand_in) in self.hanging.into_iter().chain(self.parted).flat_map(|it| it.0) {
            catch_up(&mut forest[id], stand_in);
        }
        self.editors
    }

    /// Whether one that has come from another server is safe to work with on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        let fits = |it: &Group, parent| it.anchor().is_none() && it.is_tree_under(parent, land);
        self.hanging.iter().all(|it| self.parent().is_some() && fits(it, self.parent()))
            && self.parted.iter().all(|it| fits(it, None))
    }

    /// Whom its stand-ins take for their parent.
    fn parent(&self) -> Option<ObjectId> {
        self.hanging.as_ref()?.0.first()?.1.parent()
    }
}

/// A stand-in's version counts the versions that it has taken.
fn stand_in_for(record: &Record) -> Record {
    let body = record.body.as_ref().map(|body| {
        let extras = Extras {
            properties: Properties::NONE,
            outfit: Outfit::NONE,
            ..body.data.extras().clone()
        };
        Body { data: Data::default().with_extras(extras), ..*body }
    });
    let (links, gait) = (record.links.clone(), record.gait.clone());
    let mut stand_in =
        Record { body, links, gait, saved: record.saved.pin_alone(), ..Record::default() };
    // No pledge is given or settled while its record is away.
    if let Some(Pledge { deal, given, part }) = record.saved.pledge() {
        let part = DealPart { id: part.id, expected: Expected::default(), patch: Patch::default() };
        let pledge = Pledge { deal: deal.clone(), given: *given, part };
        stand_in.saved.edit_dealings(|it| it.pledge = Some(pledge.into()));
    }
    stand_in
}

fn catch_up(record: &mut Record, mut stand_in: Record) {
    let version = Version(record.version.0.saturating_add(stand_in.version.0));
    match stand_in.pose() {
        None => _ = record.delete(),
        Some(pose) if stand_in.parent().is_none() => {
            record.put_down(pose.place, pose.rotation, stand_in.layer())
        }
        Some(_) => {}
    }
    let (links, theirs) = (record.links_mut(), std::mem::take(stand_in.links_mut()));
    (links.children, links.absences) = (theirs.children, theirs.absences);
    (links.passage, links.fell_from) = (theirs.passage, theirs.fell_from);
    (record.version, record.gait) = (version, stand_in.gait);
}

/// The absences of the children that might still hang somewhere under `tops`, each after its parent.
pub(crate) fn under(forest: &Forest, tops: &[ObjectId]) -> Absent {
    let members =
        tops.iter().filter(|&&it| forest[it].has_load()).flat_map(|&it| forest.downward(it));
    let hanging = |(&ticket, absence): (&Ticket, &Absence)| absence.is_hanging().then_some(ticket);
    members
        .flat_map(|it| it.record.absences().filter_map(hanging).map(move |ticket| (it.id, ticket)))
        .collect()
}

/// Takes a `step` with stand-ins in place of all that is absent under `tops`. It only looks, or is the region's own.
pub(crate) fn with_stand_ins<T>(
    forest: &mut Forest,
    tops: &[ObjectId],
    step: impl FnOnce(&mut Forest) -> T,
) -> T {
    edit_with_stand_ins(forest, tops, &Editor::World, step)
}

/// The same for a `step` that an `editor` has brought about.
pub(crate) fn edit_with_stand_ins<T>(
    forest: &mut Forest,
    tops: &[ObjectId],
    editor: &Editor,
    step: impl FnOnce(&mut Forest) -> T,
) -> T {
    let placed = place(forest, tops);
    let result = step(forest);
    placed.into_iter().rev().for_each(|it| lift(forest, it, editor));
    result
}

/// An absence is passed over if one of its ids is here, or in a newer absence. That object has been in
/// a forest since it left, so its excursion was made, and word of that is on its way.
fn place(forest: &mut Forest, tops: &[ObjectId]) -> Vec<Placed> {
    let dated = |forest: &Forest, tops: &[ObjectId]| {
        let date = |(parent, ticket)| Some((forest[parent].absence(ticket)?.began, parent, ticket));
        Vec::from_iter(under(forest, tops).into_iter().filter_map(date))
    };
    let (mut newest_first, mut placed) = (BinaryHeap::from(dated(forest, tops)), Vec::new());
    while let Some((_, parent, ticket)) = newest_first.pop() {
        let absence = forest[parent].absence(ticket).filter(|it| it.parent() == Some(parent));
        let ids = Vec::from_iter(absence.iter().flat_map(|it| &it.hanging).flat_map(Group::ids));
        if ids.is_empty() || ids.iter().any(|&id| forest.has(id)) {
            continue;
        }
        let stand_ins = forest[parent].absence_mut(ticket).and_then(|it| it.hanging.take());
        forest.table_mut().note_stand_ins(&ids);
        forest.put(stand_ins.into_iter().flat_map(|it| it.0));
        forest.relink(ids[0], None, Some(parent));
        newest_first.extend(dated(forest, &ids[..1]));
        let stand_ins = ids.into_iter().map(|id| (id, forest[id].version)).collect();
        placed.push(Placed { parent, ticket, stand_ins });
    }
    placed
}

fn lift(forest: &mut Forest, Placed { parent, ticket, mut stand_ins }: Placed, editor: &Editor) {
    let changed = stand_ins.iter().filter(|(id, version)| forest[*id].version != *version);
    let changed = Vec::from_iter(changed.map(|(id, _)| *id));
    if !changed.is_empty() {
        let Absence { editors, .. } = placed_absence(forest, parent, ticket);
        // Only the last counts, which bounds the list.
        editors.retain_mut(|(_, ids)| {
            ids.retain(|id| !changed.contains(id));
            !ids.is_empty()
        });
        editors.push((editor.clone(), changed));
    }
    stand_ins.retain(|&(id, _)| forest[id].parent().is_none_or(|it| it == parent));
    for (top, _) in stand_ins {
        let hangs_from = forest[top].parent();
        forest.relink(top, hangs_from, None);
        let group = forest.take_group(top);
        let absence = placed_absence(forest, parent, ticket);
        match hangs_from {
            Some(_) => absence.hanging = Some(group),
            None => absence.parted.push(group),
        }
    }
}

fn placed_absence(forest: &mut Forest, parent: ObjectId, ticket: Ticket) -> &mut Absence {
    forest[parent].absence_mut(ticket).expect("no step ends an absence")
}
