//! Changes that may alter how a group hangs together.
//!
//! An attachment is made by one entry of one region, which must have both groups. If the parent is
//! elsewhere, the child is handed off to it with the request, and with all that hangs from it. That is
//! a *visit*. The change is made or refused as that is admitted, and in the same entry each group is
//! sent on to where it belongs. If the child has a parent already, its visit is an [`excursion`].

use meridian_world::{ObjectId, Outcome, Proviso, Refusal, RegionId};

use crate::{
    Answer, Effects, Lead,
    absence::{self, Absent},
    commit::{Before, Commit, Unpublished},
    excursion,
    forest::Forest,
    handoff::Visit,
    hold,
    permit::Permit,
    plan, pledge, proviso,
    request::Attempt,
    rights, summons, trespass,
};

/// Serves a new change that [concerns a group](crate::record::Record::concerns_group), or that may
/// alter other objects in another way.
pub(crate) fn serve(commit: &mut Commit<impl Effects>, attempt: Attempt) -> Answer {
    let id = attempt.id();
    // The batch's earlier changes may just have sent it away.
    if let Some(next) = commit.whereto(id) {
        return Answer::Elsewhere(next);
    }
    let (forest, site) = commit.site();
    let distant_judge = trespass::distant_judge(attempt, forest, site);
    let permit = match (missing_parent(commit, attempt), attempt.submission.lead) {
        (_, lead) if let Some(target) = distant_judge => match lead {
            _ if !attempt.player().is_some_and(|it| rights::may_send(it, id, commit.forest)) => {
                Err(Refusal::Forbidden)
            }
            Lead::Ownerless => return Answer::Elsewhere(commit.here),
            Lead::Refused(why) => Err(why),
            _ => return set_out(commit, attempt, target),
        },
        (None, _) => match judge(commit, attempt) {
            Ok(permit) => permit,
            Err(absent) => return hold::put_off(commit, absent),
        },
        (Some(_), Lead::Refused(why)) => Err(why),
        (Some(parent), Lead::Unknown | Lead::SoughtFor(_) | Lead::Ownerless) => {
            return Answer::Seek(parent);
        }
        (Some(parent), Lead::In(region) | Lead::InOrBeyond(region)) => {
            let target = Some(region).filter(|&it| it != commit.here);
            let Some(target) = target.or_else(|| follow(commit, attempt, parent)) else {
                return Answer::Seek(parent);
            };
            if attempt.player().is_none_or(|it| rights::may_send(it, id, commit.forest)) {
                return set_out(commit, attempt, target);
            }
            // The change is allowed after all if the parent comes back to the object's own group.
            let absent = absences_from_group(commit.forest, parent, id);
            if !absent.is_empty() {
                return hold::put_off(commit, absent);
            }
            Err(Refusal::Forbidden)
        }
    };
    let mut before = Before::default();
    let outcome = make(commit, attempt, permit, &mut before);
    let residence = commit.residence(commit.forest.root_of(id).id);
    commit.publish_groups(before);
    Answer::Changed(outcome, residence)
}

/// Sends a change's object on a visit to `target`.
fn set_out(commit: &mut Commit<impl Effects>, attempt: Attempt, target: RegionId) -> Answer {
    let (id, mut visit) = (attempt.id(), Visit::new(attempt));
    let purpose = purpose(attempt);
    let is_in_the_way = |it: &mut Box<(ObjectId, _)>| it.0 == purpose;
    if let Some(links) = &mut commit.forest[id].links
        && let Some(obstacle) = links.obstacle.take_if(is_in_the_way)
    {
        let others = std::mem::take(&mut links.other_obstacles);
        return Answer::ChildrenOverdue([obstacle.1].into_iter().chain(others).collect());
    }
    if summons::delays_visit(commit, attempt, target) {
        return Answer::Elsewhere(commit.here);
    }
    if commit.forest[id].parent().is_some() {
        if hold::is_an_ancestors_turn(commit, id) {
            return Answer::Elsewhere(commit.here);
        }
        // The player's avatar may be in the group that stays.
        let (forest, site) = commit.site();
        visit.set_layers(rights::layers_of(attempt, forest, site));
        excursion::begin(commit, id, attempt.submission.stretch);
    }
    commit.send_away(Before::of(commit.forest, id), id, target, Some(visit));
    Answer::Forwarded(target)
}

/// The object for whose sake a visit is made: the new parent, or the visitor itself if it only goes to be judged.
fn purpose(attempt: Attempt) -> ObjectId {
    attempt.edit().parent().unwrap_or(attempt.id())
}

/// The absent children of the group of `member` that would bring the object `id` back with them.
fn absences_from_group(forest: &Forest, id: ObjectId, member: ObjectId) -> Absent {
    let mut absent = absence::under(forest, &[forest.root_of(member).id]);
    absent.retain(|&(parent, it)| forest[parent].absence(it).is_some_and(|it| it.includes(id)));
    absent
}

/// Serves the request that a group has just come with.
pub(crate) fn receive(commit: &mut Commit<impl Effects>, visit: &Visit) {
    let id = visit.attempt().id();
    let mut before = Before::of_visitor(commit.forest, id);
    match try_visit(commit, visit, &mut before) {
        Some((target, visit)) => commit.send_away(before, id, target, Some(visit)),
        None => commit.publish_groups(before),
    }
}

/// Makes or refuses a visitor's change, or else says where the visit goes on. If it does neither,
/// the visitor goes back, and its gateway tries again.
pub(crate) fn try_visit(
    commit: &mut Commit<impl Effects>,
    visit: &Visit,
    before: &mut Before,
) -> Option<(RegionId, Visit)> {
    let attempt = visit.attempt();
    let missing = missing_parent(commit, attempt);
    if let Some(parent) = missing.filter(|&it| !commit.forest.has(it)) {
        return follow(commit, attempt, parent).zip(visit.next_hop());
    } else if commit.recall(attempt).is_none() {
        let permit = match missing {
            // The parent's record is here and has no object, which is all that the gateway's search would find.
            Some(_) => Err(Refusal::UnknownParent),
            None => judge_visitor(commit, attempt)?,
        };
        _ = make(commit, attempt, permit, before);
    }
    None
}

/// A visitor that must wait for an absent child goes back, since it can't answer its gateway from here. If such
/// children are overdue, it takes their names along, and its gateway is told when it next tries.
fn judge_visitor<'a>(
    commit: &mut Commit<impl Effects>,
    attempt: Attempt<'a>,
) -> Option<Result<Permit<'a>, Refusal>> {
    let absent = match judge(commit, attempt) {
        Ok(permit) => return Some(permit),
        Err(absent) => absent,
    };
    let mut overdue = hold::overdue(commit, absent).unwrap_or_default().into_iter();
    let links = commit.forest[attempt.id()].links_mut();
    links.obstacle = overdue.next().map(|it| Box::new((purpose(attempt), it)));
    links.other_obstacles = overdue.collect();
    None
}

/// The objects by whose descendants a change is judged: its own, and the root of any new parent.
fn scope(forest: &Forest, attempt: Attempt) -> Vec<ObjectId> {
    let parent = attempt.edit().parent().filter(|&it| forest.has(it));
    [attempt.id()].into_iter().chain(parent.map(|it| forest.root_of(it).id)).collect()
}

/// Judges a change, or else returns the absent children that it must wait for. The outcome must not
/// depend on whether any absent child comes back.
fn judge<'a>(
    commit: &mut Commit<impl Effects>,
    attempt: Attempt<'a>,
) -> Result<Result<Permit<'a>, Refusal>, Absent> {
    let (if_gone, tops) = (commit.judge(attempt), scope(commit.forest, attempt));
    let absent = absence::under(commit.forest, &tops);
    if absent.is_empty() {
        return Ok(if_gone);
    }
    let (forest, site) = commit.site();
    // A change that only an absent rider stands against waits, since that rider may not come back.
    let proviso = attempt.submission.proviso.as_deref();
    let proviso = proviso.filter(|it| !matches!(it, Proviso::Unridden { .. }));
    let grant = |forest: &mut Forest| {
        pledge::guard_condition(attempt, &forest[attempt.id()])?;
        proviso.map_or(Ok(()), |it| proviso::check(attempt, it, forest))?;
        Permit::grant(attempt, forest, site)
    };
    let either_way = match (if_gone, absence::with_stand_ins(forest, &tops, grant)) {
        (Ok(gone), Ok(back)) => gone.reconcile(back, commit.forest).map(Ok),
        (Err(why), Err(_)) => Some(Err(why)),
        _ => None,
    };
    either_way.ok_or(absent)
}

/// The parent that a change needs and this region lacks, unless the change is refused anyway.
fn missing_parent(commit: &Commit<impl Effects>, attempt: Attempt) -> Option<ObjectId> {
    let parent = attempt.edit().parent()?;
    let is_missing = commit.forest.get(parent).is_none_or(|it| it.body.is_none());
    (is_missing && plan::admits(&commit.forest[attempt.id()], attempt).is_ok()).then_some(parent)
}

/// Where a change's object can follow a `parent` that has left this region.
///
/// Nobody has checked that the region there is running, unless the gateway knew of no region that had stopped. Then any
/// pointer will do. Otherwise only a root goes, and only just behind the parent: any other would hold up its ancestors.
fn follow(commit: &Commit<impl Effects>, attempt: Attempt, parent: ObjectId) -> Option<RegionId> {
    if let Lead::InOrBeyond(_) = attempt.submission.lead {
        let hint = commit.exchange.whereabouts().hint(parent).filter(|it| !it.is_doubted());
        return hint.map(|it| it.region).filter(|&it| it != commit.here);
    }
    let is_root = commit.forest[attempt.id()].parent().is_none();
    commit.exchange.recent_departure(parent).filter(|_| is_root)
}

/// Makes a change or refuses it. Groups that it alters are added to `before`, to be published.
fn make(
    commit: &mut Commit<impl Effects>,
    attempt: Attempt,
    permit: Result<Permit, Refusal>,
    before: &mut Before,
) -> Outcome {
    let (id, mut alone) = (attempt.id(), None);
    summons::dismiss(commit, attempt);
    if let Ok(permit) = &permit {
        let record = &commit.forest[id];
        let stays = permit.parent().is_some() && permit.parent() == record.parent();
        if before.is_empty() && stays && !permit.leaves_riders_behind() {
            // The usual case, a step on a deck or a door that opens, looks at no other object.
            alone =
                Some(Unpublished { sets_data: permit.sets_data(), ..Unpublished::of(id, record) });
        } else {
            [id].into_iter().chain(permit.parent()).for_each(|it| before.note(commit.forest, it));
        }
    }
    let outcome = commit.make_with_stand_ins(attempt, permit, &scope(commit.forest, attempt));
    alone.iter().for_each(|change| commit.publish(change));
    outcome
}
