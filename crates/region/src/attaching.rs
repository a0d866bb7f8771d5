//! Changes that may alter how a group hangs together.
//!
//! An attachment is made by one entry of one region, which must have both groups. If the parent is
//! elsewhere, the child is handed off to it with the request, and with all that hangs from it. That is
//! a *visit*. The change is made or refused as that is admitted, and in the same entry each group is
//! sent on to where it belongs. If the child has a parent already, its visit is a [`transfer`].

use std::collections::BTreeSet;

use meridian_world::{ObjectId, Outcome, Refusal, RegionId, timing};

use crate::{
    AbsenceCheck, Answer, Effects, Lead,
    absence::{self, Ticket},
    commit::{Before, Commit, Unpublished},
    forest::Forest,
    handoff::Visit,
    permit::Permit,
    plan,
    request::Attempt,
    rights, transfer,
};

/// Serves a new change that [concerns a group](crate::record::Record::concerns_group), or that may
/// alter other objects in another way.
pub(crate) fn serve(commit: &mut Commit<impl Effects>, attempt: Attempt) -> Answer {
    let id = attempt.id();
    // The batch's earlier changes may just have sent it away.
    if let Some(next) = commit.whereto(id) {
        return Answer::Elsewhere(next);
    }
    let permit = match (missing_parent(commit, attempt), attempt.submission.lead) {
        (None, _) => match judge(commit, attempt) {
            Some(permit) => permit,
            None => return Answer::Elsewhere(commit.here),
        },
        (Some(_), Lead::Refused(why)) => Err(why),
        (Some(parent), Lead::Unknown | Lead::SoughtFor(_)) => return Answer::Seek(parent),
        (Some(parent), Lead::In(region)) => {
            let target = Some(region).filter(|&it| it != commit.here);
            let goes_alone = commit.rules.are_since_5();
            let Some(target) = target.or_else(|| follow(commit, id, parent, goes_alone)) else {
                return Answer::Seek(parent);
            };
            if attempt.player().is_none_or(|it| rights::may_send(it, id, commit.forest)) {
                let mut visit = Visit::new(attempt);
                if goes_alone && commit.forest[id].parent().is_some() {
                    // The player's avatar may be in the group that stays.
                    visit.set_layers(rights::layers_of(
                        attempt,
                        commit.forest,
                        &commit.land,
                        commit.rules,
                    ));
                    transfer::begin(commit, id);
                }
                commit.send_away(Before::of(commit.forest, id), id, target, Some(visit));
                return Answer::Forwarded(target);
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
    if let Some(parent) = missing_parent(commit, attempt) {
        return follow(commit, attempt.id(), parent, false).zip(visit.next_hop());
    } else if commit.recall(attempt).is_none() {
        let permit = judge(commit, attempt)?;
        _ = make(commit, attempt, permit, before);
    }
    None
}

/// The objects by whose descendants a change is judged: its own, and the root of any new parent.
fn scope(forest: &Forest, attempt: Attempt) -> Vec<ObjectId> {
    let parent = attempt.edit().parent().filter(|&it| forest.has(it));
    [attempt.id()].into_iter().chain(parent.map(|it| forest.root_of(it).id)).collect()
}

/// Judges a change, unless its outcome depends on whether some absent child comes back. It must then
/// wait, and is refused once the child seems to be held by a stopped region.
fn judge<'a>(
    commit: &mut Commit<impl Effects>,
    attempt: Attempt<'a>,
) -> Option<Result<Permit<'a>, Refusal>> {
    let (if_gone, tops) = (commit.judge(attempt), scope(commit.forest, attempt));
    let absent = absence::under(commit.forest, &tops);
    if absent.is_empty() {
        return Some(if_gone);
    }
    let grant = |forest: &mut Forest| Permit::grant(attempt, forest, &commit.land, commit.rules);
    let either_way = match (if_gone, absence::with_stand_ins(commit.forest, &tops, grant)) {
        (Ok(gone), Ok(back)) => gone.reconcile(back, commit.forest).map(Ok),
        (Err(why), Err(_)) => Some(Err(why)),
        _ => None,
    };
    either_way.or_else(|| (!wait_for(commit, absent)).then_some(Err(Refusal::Unavailable)))
}

/// Asks after some absent children, and returns whether it is still worth waiting for them.
fn wait_for(commit: &mut Commit<impl Effects>, absent: BTreeSet<(ObjectId, Ticket)>) -> bool {
    let (now, mut least_waited_us) = (commit.stamp, u64::MAX);
    for (parent, ticket) in absent {
        let Some(absence) = commit.forest[parent].absence_mut(ticket) else { continue };
        let since = *absence.awaited_since.get_or_insert(now);
        least_waited_us = least_waited_us.min(now.0.saturating_sub(since.0));
        let next = commit.whereto(ticket.child).unwrap_or(commit.here);
        AbsenceCheck::question(parent, ticket).pass_on(next, commit.effects);
    }
    u128::from(least_waited_us) < timing::REGION_STOPPED_AFTER.as_micros()
}

/// The parent that a change needs and this region lacks, unless the change is refused anyway.
fn missing_parent(commit: &Commit<impl Effects>, attempt: Attempt) -> Option<ObjectId> {
    let parent = attempt.edit().parent()?;
    let is_missing = commit.forest.get(parent).is_none_or(|it| it.body.is_none());
    (is_missing && plan::admits(&commit.forest[attempt.id()], attempt).is_ok()).then_some(parent)
}

/// Where `child` can follow a parent that has just left this region.
///
/// Nobody has checked that the region there is running. So a child follows only if all that goes
/// with it is meant to end up with the parent anyway. Before format 5 it took its ancestors along.
fn follow(
    commit: &Commit<impl Effects>,
    child: ObjectId,
    parent: ObjectId,
    goes_alone: bool,
) -> Option<RegionId> {
    let goes_alone = goes_alone || commit.forest[child].parent_here().is_none();
    commit.exchange.recent_departure(parent).filter(|_| goes_alone)
}

/// Makes a change or refuses it. Groups that it alters are added to `before`, to be published.
fn make(
    commit: &mut Commit<impl Effects>,
    attempt: Attempt,
    permit: Result<Permit, Refusal>,
    before: &mut Before,
) -> Outcome {
    let (id, mut alone) = (attempt.id(), None);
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
