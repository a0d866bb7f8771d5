//! Was a change or a read that was refused as `UNAVAILABLE` really in need of a region that had stopped?
//!
//! The checker can't tell, since a history doesn't say which regions each server could reach.

use std::{
    collections::{BTreeMap, BTreeSet},
    iter::successors,
    ops::{Range, RangeInclusive},
    time::Duration,
};

use meridian_checker::Vacancy;
use meridian_world::{
    Change, ControlChange, Edit, HashMap, Layer, MAX_GROUP_DEPTH, Moment, ObjectId, Outcome,
    Refusal, RegionId, ServerId, timing::REGION_STOPPED_AFTER,
};

use super::{Simulation, contacts::GLANCE};
use crate::scenario::{faults::Fault, url};

/// A region that runs again may hand an object off before every server has heard that it does. So a
/// change may need the region that its object left this long before.
const NEWS_TIME: Duration = Duration::from_secs(1);
/// A region may have had no majority for this long before a server is seen to know it. Its owner takes
/// up to 1.2 s to step down.
const UNNOTICED: Duration = Duration::from_millis(1200).saturating_add(GLANCE);
/// A view gives up on the news of a region that has had no owner for this long.
const NEWS_LOST_AFTER: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Outages {
    pub vacancies: Vec<Vacancy>,
    pub failed_owners: Vec<Vacancy>,
    /// The owner of each region that each server last knew of.
    last_owners: BTreeMap<(RegionId, usize), ServerId>,
    /// Since when most of each region's servers have been down.
    majority_lost_at: HashMap<RegionId, Moment>,
    /// Since when each server has known of no owner for each region.
    ownerless_since: HashMap<(usize, RegionId), Moment>,
    /// When each client may last have used a server for which each region had stopped.
    last_stopped: HashMap<(usize, RegionId), Moment>,
    /// Each client's changes, in order.
    submitted: HashMap<usize, Vec<Submitted>>,
    /// By client and sequence number: complaints that stand unless that change was judged, and so may have overtaken another.
    unless_judged: HashMap<(usize, u64), String>,
}

struct Submitted {
    sequence: u64,
    change: Change,
    at: Moment,
    /// The server that its session had just then.
    url: Option<String>,
    answered_at: Option<Moment>,
    was_unavailable: bool,
}

/// Notes that a `region` is in trouble `now`, which began no earlier than `from`.
fn prolong(all: &mut Vec<Vacancy>, region: RegionId, [from, now]: [Moment; 2]) {
    match all.iter_mut().rfind(|it| it.region == region) {
        Some(last) if now <= last.until + GLANCE => last.until = now,
        _ => all.push(Vacancy { region, from, until: now }),
    }
}

/// Whether a fault keeps a server's news from some other.
fn silences(fault: &Fault, server: usize) -> bool {
    match fault {
        Fault::Crash { servers, .. } | Fault::Pause { servers } => servers.contains(&server),
        Fault::Cut { from, to, .. } => from.contains(&server) || to.contains(&server),
        Fault::FailingDisk { server: it } => *it == server,
        _ => false,
    }
}

impl Outages {
    pub fn note_change(
        &mut self,
        (client, sequence): (usize, u64),
        (at, url): (Moment, Option<&str>),
        change: &Change,
    ) {
        let (change, url) = (change.clone(), url.map(Into::into));
        let submitted =
            Submitted { sequence, change, at, url, answered_at: None, was_unavailable: false };
        self.submitted.entry(client).or_default().push(submitted);
    }

    /// Returns a complaint about an earlier refusal, if this `outcome` leaves that with no cause.
    pub fn note_answer(
        &mut self,
        client: usize,
        sequence: u64,
        now: Moment,
        outcome: Outcome,
    ) -> Option<String> {
        let is_unavailable = outcome == Err(Refusal::Unavailable);
        let mut own = self.submitted.get_mut(&client).into_iter().flatten();
        if let Some(it) = own.rfind(|it| it.sequence == sequence) {
            (it.answered_at, it.was_unavailable) = (Some(now), is_unavailable);
        }
        self.unless_judged.remove(&(client, sequence)).filter(|_| is_unavailable)
    }
}

/// A recovery may undo a change whose answer never came. If the connection that its client had left then delivers the
/// `next` change to that object, the first can no longer be made in its order.
fn may_have_overtaken(
    [refused, next]: [&Submitted; 2],
    faults: &[(Range<Moment>, Fault)],
    recovered: Moment,
) -> bool {
    let holds_it_up = |(span, fault): &(Range<Moment>, Fault)| {
        let Fault::CutFromClients { servers } = fault else { return false };
        servers.iter().any(|&it| next.url == Some(url(it)))
            && (refused.at..=next.at).contains(&span.start)
            && span.end > recovered
    };
    next.at < recovered && faults.iter().any(holds_it_up)
}

/// Such a change from a player is also refused if no view says in time what the player sees.
fn may_wait_for_a_view(Change { edit, .. }: &Change) -> bool {
    edit.parent().is_some()
        || edit.layer().is_some_and(Layer::is_private)
        || matches!(edit.control(), Some(ControlChange::Claim(_)))
}

/// Such a change also needs word of the objects that have set out from under its own for other parents.
fn may_delete_or_hide(Change { edit, .. }: &Change) -> bool {
    edit.is_deletion()
        || edit.layer().is_some()
        || edit.attachment().parent.is_some()
        // Whether the group would be too large may depend on them.
        || edit.attachment().offset.is_some()
        || matches!(edit, Edit::Login(..))
}

/// Whether a change names a parent whose creation, among the `earlier` ones, was refused as unavailable
/// without its writer knowing yet. It may be refused too, even if the region is back by then.
fn names_a_refused_creation(refused: &Submitted, earlier: &[Submitted]) -> bool {
    awaited_creations(refused, earlier).any(|it| it.was_unavailable)
}

/// The `earlier` creations of the parent that a change names, if they had no answer when it was submitted.
fn awaited_creations<'a>(
    refused: &Submitted,
    earlier: &'a [Submitted],
) -> impl Iterator<Item = &'a Submitted> {
    earlier.iter().filter(|it| {
        Some(it.change.id) == refused.change.edit.parent()
            && matches!(it.change.edit, Edit::Create(..) | Edit::Login(..))
            && it.answered_at >= Some(refused.at)
    })
}

impl Simulation<'_> {
    /// Notes the regions that a failed server owns, by any server's last word on that.
    fn note_failed_owners(&mut self) {
        let (now, outages) = (self.agenda.now, &mut self.clients.outages);
        let processes =
            self.servers.iter().enumerate().filter_map(|(at, it)| Some((at, it.process.as_ref()?)));
        for (server, process) in processes {
            outages
                .last_owners
                .extend(process.front.owners().map(|(region, owner)| ((region, server), owner)));
        }
        let faults = self.scenario.faults.iter();
        for (span, fault) in
            faults.filter(|(span, _)| (span.start..span.end + GLANCE).contains(&now))
        {
            for (&(region, _), owner) in &outages.last_owners {
                if silences(fault, owner.0 as usize) {
                    let earliest = Moment(now.0.saturating_sub(GLANCE.as_micros() as u64));
                    prolong(&mut outages.failed_owners, region, [span.start.max(earliest), now]);
                }
            }
        }
    }

    /// A region stops as most of its servers go down, though its owner may take over a second to say so.
    fn note_lost_majorities(&mut self) {
        let (now, outages) = (self.agenda.now, &mut self.clients.outages);
        for region in self.scenario.world.land.regions() {
            let all = self.map.servers_of(region);
            let is_down = |it: &&ServerId| self.servers[it.0 as usize].process.is_none();
            if 2 * all.iter().filter(is_down).count() <= all.len() {
                outages.majority_lost_at.remove(&region);
                continue;
            }
            // It has happened since the last glance.
            let earliest = Moment(now.0.saturating_sub(GLANCE.as_micros() as u64));
            let lost_at = *outages.majority_lost_at.entry(region).or_insert(earliest);
            // After a forced recovery it may run without them.
            let may_run = self.operator.forced.as_ref().is_some_and(|it| *it.end() >= lost_at);
            let due = lost_at + NEWS_LOST_AFTER;
            if due <= now && !may_run {
                prolong(&mut outages.vacancies, region, [due, now]);
            }
        }
    }

    pub(super) fn note_outages(&mut self) {
        self.note_failed_owners();
        self.note_lost_majorities();
        let (now, mut stopped) = (self.agenda.now, Vec::new());
        for (server, process) in self.servers.iter().map(|it| &it.process).enumerate() {
            let mut is_owned = vec![process.is_none(); self.scenario.world.land.region_count()];
            let heard = process.iter().flat_map(|it| it.front.owners());
            heard.for_each(|(region, _)| is_owned[region.index()] = true);
            for region in self.scenario.world.land.regions() {
                let ownerless_since = &mut self.clients.outages.ownerless_since;
                if is_owned[region.index()] {
                    ownerless_since.remove(&(server, region));
                } else {
                    let since = *ownerless_since.entry((server, region)).or_insert(now);
                    self.commits.stock.excursions.troubled_at = now;
                    if now - since + UNNOTICED >= NEWS_LOST_AFTER {
                        prolong(&mut self.clients.outages.vacancies, region, [now; 2]);
                    }
                    let has_stopped = now - since + UNNOTICED >= REGION_STOPPED_AFTER;
                    stopped.extend(has_stopped.then_some((server, region)));
                }
            }
        }
        for client in (0..self.scenario.roles.len()).filter(|_| !stopped.is_empty()) {
            // A client that is between two servers may be about to use any.
            let used = self.working_server(client);
            for &(_, region) in stopped.iter().filter(|it| used.is_none_or(|used| used == it.0)) {
                self.clients.outages.last_stopped.insert((client, region), now);
            }
        }
    }

    pub(super) fn judge_unavailable(&mut self, client: usize, sequence: u64) {
        self.note_outages();
        let outages = &self.clients.outages;
        let own = outages.submitted[&client].as_slice();
        let (own, later) = own.split_at(own.partition_point(|it| it.sequence <= sequence));
        let Some(refused) = own.last() else { return };
        let is_player = self.scenario.roles[client].grant.is_some();
        // A player's move shares the fate of one that it is merged with, which only another region may be able to judge.
        let next = later.iter().find(|it| it.change.id == refused.change.id);
        let is_merged = |next: &Submitted| {
            let stopped = |place| {
                outages
                    .last_stopped
                    .get(&(client, self.scenario.world.land.region_at(place)))
                    .is_some_and(|&at| at + GLANCE >= refused.at)
            };
            let moves = later
                .iter()
                .filter(|it| it.change.id == next.change.id)
                .map_while(|it| it.change.plain_move());
            refused.change.plain_move().is_some() && moves.filter_map(|it| it.place).any(stopped)
        };
        if is_player && (may_wait_for_a_view(&refused.change) || next.is_some_and(is_merged))
            || names_a_refused_creation(refused, own)
        {
            return;
        }
        // The refusal of a parent's creation may have been lost with a connection, and the creation sent again.
        let may_have_been_refused = |it: &Submitted| {
            let is_resent = it.answered_at.is_some_and(|at| at - it.at > NEWS_TIME);
            is_resent && self.find_fault_with(client, it, own, "").is_none()
        };
        if awaited_creations(refused, own).any(may_have_been_refused) {
            return;
        }
        let what = format!("change {sequence} of client {client} to {}", refused.change.id);
        let Some(complaint) = self.find_fault_with(client, refused, own, &what) else { return };
        let recovered = self.operator.forced.as_ref().map(|it| *it.start());
        match next.zip(recovered) {
            Some((next, at)) if may_have_overtaken([refused, next], &self.scenario.faults, at) => {
                self.clients.outages.unless_judged.insert((client, next.sequence), complaint);
            }
            _ => self.complaints.push(complaint),
        }
    }

    /// A read needs what an empty update would. But a player's may also have waited for its view.
    pub(super) fn judge_unavailable_read(&mut self, client: usize, id: ObjectId, at: Moment) {
        if self.scenario.roles.get(client).is_none_or(|it| it.grant.is_some()) {
            return;
        }
        self.note_outages();
        let change = Change { id, edit: Edit::Update(Default::default()), expected: None };
        let (url, answered_at) = (None, None);
        let read = Submitted { sequence: 0, change, at, url, answered_at, was_unavailable: true };
        let own = self.clients.outages.submitted.get(&client).map_or(&[][..], Vec::as_slice);
        let what = format!("a read of {id} by client {client}");
        self.complaints.extend(self.find_fault_with(client, &read, own, &what));
    }

    /// Whether any region has been stopped for `client`'s server `since` then, or may have waited for a census.
    pub(super) fn has_lacked_a_region(&mut self, client: usize, since: Moment) -> bool {
        self.note_outages();
        let is_counted = |forced: &RangeInclusive<Moment>| {
            self.commits.stock.censuses.have_settled_in(*forced.end()..since)
        };
        let mut stopped = self.clients.outages.last_stopped.iter();
        !self.operator.forced.as_ref().is_none_or(is_counted)
            || stopped.any(|(&(it, _), &at)| it == client && at + GLANCE >= since)
    }

    /// Says what is wrong with a refusal, unless the request needed a region that had stopped.
    fn find_fault_with(
        &self,
        client: usize,
        refused: &Submitted,
        own: &[Submitted],
        what: &str,
    ) -> Option<String> {
        let (outages, mut needed) =
            (&self.clients.outages, self.regions_needed(client, refused, own));
        // A change needs word that the session still has its avatar, as a change to that would bring. A read doesn't.
        if let Some((id, _)) = self.scenario.roles[client].avatar.filter(|_| refused.sequence > 0) {
            let change = Change { id, edit: Edit::Update(Default::default()), expected: None };
            needed.extend(self.regions_needed(
                client,
                &Submitted { change, url: None, ..*refused },
                own,
            ));
        }
        let had_stopped = |&region: &RegionId| {
            outages.last_stopped.get(&(client, region)).is_some_and(|&at| at + GLANCE >= refused.at)
        };
        let stopped = BTreeSet::from_iter(self.scenario.world.land.regions().filter(had_stopped));
        needed.is_disjoint(&stopped).then(|| {
            format!(
                "{what} was refused as unavailable, though it needed {needed:?}, and only \
                 {stopped:?} had stopped"
            )
        })
    }

    /// The regions of its object and of that one's home. It also waits for the `earlier` changes to
    /// its object, and so for all that those need: their destinations, and their parents.
    fn regions_needed(
        &self,
        client: usize,
        refused: &Submitted,
        earlier: &[Submitted],
    ) -> BTreeSet<RegionId> {
        let land = self.scenario.world.land;
        if let Some(forced) = &self.operator.forced
            && !self.commits.stock.censuses.have_settled_in(*forced.end()..refused.at)
        {
            // It may wait for the census, which needs them all.
            return land.regions().collect();
        }
        let since = refused.at.0.saturating_sub(NEWS_TIME.as_micros() as u64);
        let (mut ids, mut regions) = (BTreeSet::from([refused.change.id]), BTreeSet::new());
        let is_ahead = |it: &&Submitted| it.answered_at.is_none_or(|at| at >= refused.at);
        for Submitted { change, .. } in earlier.iter().rev().filter(is_ahead) {
            if ids.contains(&change.id) {
                ids.extend(change.edit.parent());
                regions.extend(change.edit.place().map(|place| land.region_at(place)));
            }
        }
        let stock = &self.commits.stock;
        // A part whose place is locked forbids a player's move if it comes back, and doesn't if it has gone.
        let is_a_players_move = self.scenario.roles[client].grant.is_some()
            && matches!(&refused.change.edit, Edit::Update(patch) if patch.place.is_some());
        let is_locked =
            |id| stock.object(id).is_some_and(|it| it.data.extras().rules.reserved.place);
        for (parent, child) in stock.excursions.unheard_since(refused.at) {
            let above = successors(Some(parent), |&it| stock.object(it)?.data.parent());
            if (may_delete_or_hide(&refused.change) || is_a_players_move && is_locked(child))
                && above.take(MAX_GROUP_DEPTH).any(|it| it == refused.change.id)
            {
                ids.insert(child);
            }
        }
        // What lacked the word may have come off its ancestors before the refusal was read.
        if may_delete_or_hide(&refused.change) {
            ids.extend(stock.excursions.unheard_below(refused.change.id, refused.at));
        }
        let visited = |id: &ObjectId| self.commits.stock.visits.regions_since(*id, Moment(since));
        regions.extend(ids.iter().flat_map(visited).chain(ids.iter().map(|&it| land.home_of(it))));
        regions
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Patch, Version};

    use super::*;

    #[test]
    fn only_an_unread_refusal_of_its_own_parents_creation_excuses_a_change() {
        let (create, unavailable) =
            (Edit::Create(Default::default(), Default::default()), Err(Refusal::Unavailable));
        for (id, edit, outcome, read_at, is_excused) in [
            (1, create.clone(), unavailable, 30, true),
            (1, create.clone(), unavailable, 10, false),
            (1, create.clone(), Ok(Version(1)), 30, false),
            (1, Edit::Delete, unavailable, 30, false),
            (3, create, unavailable, 30, false),
        ] {
            let change = |id, edit| Change { id: ObjectId(id), edit, expected: None };
            let mut outages = Outages::default();
            outages.note_change((0, 1), (Moment(0), None), &change(id, edit));
            outages.note_change(
                (0, 2),
                (Moment(20), None),
                &change(2, Edit::Update(Patch::attach(ObjectId(1)))),
            );
            outages.note_answer(0, 1, Moment(read_at), outcome);
            let own = &outages.submitted[&0];
            assert_eq!(names_a_refused_creation(&own[1], own), is_excused);
        }
    }

    #[test]
    fn only_a_change_that_a_cut_of_its_own_server_held_up_and_that_was_judged_overtakes_another() {
        let change = Change { id: ObjectId(1), edit: Edit::Delete, expected: None };
        let mut outages = Outages::default();
        outages.note_change((0, 1), (Moment(0), Some(&url(1))), &change);
        outages.note_change((0, 2), (Moment(20), Some(&url(1))), &change);
        let [refused, next] = &outages.submitted[&0][..] else { unreachable!() };
        for server in [1, 2] {
            let cut = (Moment(10)..Moment(90), Fault::CutFromClients { servers: vec![server] });
            assert_eq!(may_have_overtaken([refused, next], &[cut], Moment(50)), server == 1);
        }
        for outcome in [Ok(Version(1)), Err(Refusal::Unavailable)] {
            outages.unless_judged.insert((0, 2), "no region had stopped".into());
            assert_eq!(outages.note_answer(0, 2, Moment(99), outcome).is_some(), outcome.is_err());
        }
    }
}
