//! Changes that may alter how a group hangs together.
//!
//! An attachment is made by one entry of one region, which must have both groups. If the parent is
//! elsewhere, the child's whole group is handed off to it with the request, which is a *visit*. The
//! change is made or refused as that is admitted, and in the same entry each group is sent on to
//! where it belongs.

use meridian_world::{ObjectId, Outcome, Refusal, RegionId};

use crate::{
    Answer, Effects, Lead,
    commit::{Before, Commit, Unpublished},
    handoff::Visit,
    permit::Permit,
    plan,
    request::Attempt,
    rights,
};

/// Serves a new change that [concerns a group](crate::record::Record::concerns_group), or that
/// leaves riders behind.
pub(crate) fn serve(commit: &mut Commit<impl Effects>, attempt: Attempt) -> Answer {
    let id = attempt.id();
    // The batch's earlier changes may just have sent it away.
    if let Some(next) = commit.whereto(id) {
        return Answer::Elsewhere(next);
    }
    let permit = match (missing_parent(commit, attempt), attempt.submission.lead) {
        (None, _) => commit.judge(attempt),
        (Some(_), Lead::Refused(why)) => Err(why),
        (Some(parent), Lead::Unknown | Lead::SoughtFor(_)) => return Answer::Seek(parent),
        (Some(parent), Lead::In(region)) => {
            let target = Some(region).filter(|&it| it != commit.here);
            let Some(target) = target.or_else(|| follow(commit, id, parent)) else {
                return Answer::Seek(parent);
            };
            if attempt.player().is_none_or(|it| rights::may_send(it, id, commit.forest)) {
                commit.send_on_visit(Before::of(commit.forest, id), target, Visit::new(attempt));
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
    let attempt = visit.attempt();
    let mut before = Before::of_visitor(commit.forest, attempt.id());
    if let Some(parent) = missing_parent(commit, attempt) {
        if let Some((target, visit)) = follow(commit, attempt.id(), parent).zip(visit.next_hop()) {
            return commit.send_on_visit(before, target, visit);
        }
        // The group goes back, and the gateway looks for the parent again.
    } else if commit.recall(attempt).is_none() {
        let permit = commit.judge(attempt);
        _ = make(commit, attempt, permit, &mut before);
    }
    commit.publish_groups(before);
}

/// The parent that a change needs and this region lacks, unless the change is refused anyway.
fn missing_parent(commit: &Commit<impl Effects>, attempt: Attempt) -> Option<ObjectId> {
    let parent = attempt.edit().parent()?;
    let is_missing = commit.forest.get(parent).is_none_or(|it| it.body.is_none());
    (is_missing && plan::admits(&commit.forest[attempt.id()], attempt).is_ok()).then_some(parent)
}

/// Where `child` can follow a parent that has just left this region.
///
/// Nobody has checked that the region there is running. So only a root follows, since its whole
/// group is meant to end up with the parent anyway. Any other waits for its gateway's next lead.
fn follow(commit: &Commit<impl Effects>, child: ObjectId, parent: ObjectId) -> Option<RegionId> {
    commit.exchange.recent_departure(parent).filter(|_| commit.forest[child].parent().is_none())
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
    let outcome = commit.make(attempt, permit);
    alone.iter().for_each(|change| commit.publish(change));
    outcome
}
