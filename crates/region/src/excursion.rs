//! Taking an attached object straight to a new parent in another region, while its old group stays.
//!
//! The object sets out with all that hangs from it, and with an [`Anchor`] in place of its ancestors.
//! Its parent keeps an [`Absence`] in place of it. The new parent's region makes the change or refuses
//! it, just as it does for a root. If the change isn't made, the object travels back to its parent,
//! wherever that has gone, and catches up with whatever befell its stand-in.
//!
//! In between, the records are only ever in a handoff. So each has one owner, nothing can change them
//! or be hung on them, and no group in any table lacks its root.
//!
//! The anchor must be true when the change is made. So changes to the old ancestors [wait](crate::hold)
//! for the outcome, which usually takes two commits. If a region stops, they wait only until the anchor
//! is too old to be used. From then on the old group takes any change that has the same outcome
//! whether or not the object comes back.

use meridian_world::{MAX_GROUP_DEPTH, MAX_GROUP_OBJECTS, MAX_GROUP_RADIUS_MM, ObjectId, timing};

use crate::{
    AbsenceCheck, Effects, Stretch,
    absence::{Absence, Ticket},
    anchor::Anchor,
    attaching,
    commit::{Before, Commit},
    forest::Forest,
    handoff::Visit,
};

/// Takes an attached object out of its group. The caller must send it away in the same step.
pub(crate) fn begin(commit: &mut Commit<impl Effects>, id: ObjectId, stretch: Stretch) {
    let forest = &mut *commit.forest;
    let Some(parent) = forest[id].parent() else { return };
    commit.effects.sets_out(id, stretch);
    let mut below_root = Vec::from_iter(forest.upward(parent).filter_map(|it| it.record.pose()));
    let root = below_root.pop().expect("a parent is a live object");
    below_root.reverse();
    let anchor = Anchor {
        ticket: Ticket { child: id, progress: forest[id].progress() },
        began: commit.stamp,
        region: commit.here,
        bounds: forest.root_of(id).record.bounds_at(root),
        root,
        below_root,
        seen_layer: forest.seen_layer(parent),
        group_layer: forest.group_layer(parent),
        stretch,
    };
    let absence = Absence::of(id, forest, commit.stamp, commit.uptime, stretch);
    for ancestor in Vec::from_iter(forest.upward(parent).map(|it| it.id)) {
        forest[ancestor].links_mut().may_be_anchored = true;
    }
    forest.relink(id, Some(parent), None);
    forest[parent].links_mut().absences.insert(anchor.ticket, absence);
    forest[id].links_mut().anchor = Some(Box::new(anchor));
}

/// Deals with an object that has just come to this region, on its way out with a `visit` or else on
/// its way back. It leaves again at once, unless it has a parent here by then.
pub(crate) fn arrive(commit: &mut Commit<impl Effects>, id: ObjectId, visit: Option<&Visit>) {
    let record = &commit.forest[id];
    let (Some(parent), Some(&Anchor { ticket, region, began, stretch, .. })) =
        (record.parent(), record.anchor())
    else {
        return;
    };
    let mut before = Before::of_visitor(commit.forest, id);
    let Some(next) = commit.whereto(parent) else {
        come_back(commit, parent, ticket, &mut before);
        return commit.publish_groups(before);
    };
    // From here, the way to the parent is through its home. That is longer, and may have stopped.
    let back = Some(region).filter(|&it| visit.is_some() && it != commit.here).unwrap_or(next);
    // Any later, its ancestors might no longer be as it left them.
    let visit = visit.filter(|_| commit.stamp <= stretch.end_of(timing::EXCURSION_TIME, began));
    if let Some((target, visit)) =
        visit.and_then(|it| attaching::try_visit(commit, it, &mut before))
    {
        commit.send_away(before, id, target, Some(visit));
    } else if commit.forest[id].anchor().is_some() {
        commit.send_away(before, id, back, None);
    } else {
        AbsenceCheck::answer(parent, ticket).pass_on(back, commit.effects);
        commit.publish_groups(before);
    }
}

/// Hangs a child on its `parent` again, unless it has come off or been deleted in its absence.
fn come_back(
    commit: &mut Commit<impl Effects>,
    parent: ObjectId,
    ticket: Ticket,
    before: &mut Before,
) {
    let ((forest, site), child) = (commit.site(), ticket.child);
    if forest.get(parent).is_some_and(|it| it.has_load()) {
        before.note(forest, parent);
    }
    let absence = forest.get_mut(parent).and_then(|it| it.links.as_mut()?.absences.remove(&ticket));
    let absence = absence.filter(|it| it.stands_for(forest.downward(child).map(|it| it.id)));
    let absence = absence.filter(|it| !it.breaks_a_pledge(forest));
    let Some(absence) = absence else {
        // A forced recovery has lost the parent, or its memory of the child.
        return forest.let_off(child, site.ground());
    };
    let hangs_from = absence.is_hanging().then_some(parent);
    let editors = absence.replay(forest);
    forest[child].links_mut().anchor = None;
    forest.relink(child, None, hangs_from);
    if !is_within_limits(forest, child) {
        forest.let_off(child, site.ground());
    }
    commit.journal.note_replayed(editors);
}

/// Its stand-in has kept room for it. But a group that a forced recovery has put together may have none.
fn is_within_limits(forest: &Forest, id: ObjectId) -> bool {
    let members = forest.downward(forest.root_of(id).id);
    members.enumerate().all(|(count, it)| {
        count < MAX_GROUP_OBJECTS
            && it.depth <= MAX_GROUP_DEPTH
            && it.path_mm <= MAX_GROUP_RADIUS_MM
    })
}
