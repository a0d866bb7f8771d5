//! Holds each find to what the regions committed while it was under way.

use std::{cell::RefCell, collections::BTreeMap, time::Duration};

use meridian_world::{
    Area, Filter, Layer, MAX_GROUP_DEPTH, Moment, Object, ObjectId, Offset, Refusal, Version,
    timing::RECOVERY,
};

use super::{Simulation, commits::Stock};

/// How long a find may take in a small world, besides its client's round trips.
const DEADLINE: Duration = Duration::from_secs(1);

/// A find that has no answer yet.
pub(super) struct Asked {
    filter: Filter,
    at: Moment,
    /// Each id's newest version at the time, unless a recovery may have taken that back.
    versions: BTreeMap<ObjectId, Version>,
    /// Those that have been worked out, by id and depth. Ids that swap parents would otherwise take exponential time.
    standings: RefCell<BTreeMap<(ObjectId, usize), Option<Standing>>>,
}

impl Simulation<'_> {
    pub(super) fn find(&mut self, client: usize, filter: Filter) {
        if let Some(request) = self.clients.find(client, &filter) {
            let at = self.agenda.now;
            let mut versions = BTreeMap::from_iter(self.commits.stock.newest_versions());
            if let Some(forced) = &self.operator.forced {
                // Those that have leapt with the last one have been made or restored since.
                let leap = self.commits.lineages().map(|(_, it)| it >> 32).max();
                let is_over = self.commits.stock.censuses.have_settled_in(*forced.end()..at);
                versions.retain(|_, it| is_over && Some(it.0 >> 32) == leap);
            }
            let asked = Asked { filter, at, versions, standings: RefCell::default() };
            self.clients.finds.insert((client, request), asked);
        }
    }

    pub(super) fn judge_find(
        &mut self,
        (client, asked): (usize, &Asked),
        result: Result<&[Object], Refusal>,
    ) {
        self.judge_delay(asked);
        let is_overtaken = self.operator.forced.as_ref().is_some_and(|it| *it.end() >= asked.at);
        match result {
            // A forced recovery may take back what was committed.
            Ok(_) if is_overtaken => {}
            Ok(found) => {
                self.count("finds: objects found", found.len() as u64);
                self.complaints.extend(asked.objection(found, &self.commits.stock));
            }
            Err(Refusal::Unavailable) if self.has_lacked_a_region(client, asked.at) => {
                self.count("finds: unavailable", 1)
            }
            Err(why) => {
                self.complaints.push(format!("a find for {:?} was refused: {why}", asked.filter))
            }
        }
    }

    /// Call it once the cluster has come to rest.
    pub(super) fn judge_unanswered_finds(&mut self) {
        for ((client, _), asked) in std::mem::take(&mut self.clients.finds) {
            if self.clients.is_running(client) {
                self.judge_delay(&asked);
            }
        }
    }

    /// Each fault puts the deadline off until the cluster must have recovered. An overload or a census has no such time.
    fn judge_delay(&mut self, Asked { filter, at, .. }: &Asked) {
        let now = self.agenda.now;
        let faults = self.scenario.faults.iter().filter(|(span, _)| span.start <= now);
        let calm_since = faults.map(|(span, _)| span.end + RECOVERY).fold(*at, Moment::max);
        let due = calm_since + DEADLINE + 4 * self.scenario.links.longest_round_trip();
        if now > due && self.scenario.overload.is_none() && self.operator.forced.is_none() {
            self.complaints
                .push(format!("a find for {filter:?} had no answer for {:?}", now - *at));
        }
    }
}

/// Where an object has been, whichever states its ancestors had during a find.
#[derive(Clone, Copy)]
struct Standing {
    /// `None` if there were several.
    layer: Option<Layer>,
    /// It was somewhere in here, however they were turned.
    around: Area,
}

impl Standing {
    fn or(self, other: Self) -> Self {
        let min = [0, 1].map(|axis| self.around.min[axis].min(other.around.min[axis]));
        let max = [0, 1].map(|axis| self.around.max[axis].max(other.around.max[axis]));
        Self { layer: self.layer.filter(|_| self.layer == other.layer), around: Area { min, max } }
    }
}

impl Asked {
    /// That of an object in this state, with at most `depth` ancestors. `None` if one of those may be missing.
    fn standing(&self, object: &Object, depth: usize, stock: &Stock) -> Option<Standing> {
        let Some(parent) = object.data.parent() else {
            let layer = Some(object.data.extras().layer);
            return Some(Standing { layer, around: Area::under(object.pose.place) });
        };
        let above = self.standing_of(parent, depth.checked_sub(1)?, stock)?;
        // A millimetre is for rounding.
        let reach_mm = Offset::from(object.pose.place).length_mm() + 1;
        Some(Standing { around: above.around.widened(reach_mm), ..above })
    }

    /// The same for all the states that an id has had.
    fn standing_of(&self, id: ObjectId, depth: usize, stock: &Stock) -> Option<Standing> {
        stock.region_of(id)?;
        if let Some(&known) = self.standings.borrow().get(&(id, depth)) {
            return known;
        }
        let states = stock.states_since(id, self.versions.get(&id).copied().unwrap_or_default());
        let each = states.map(|state| self.standing(state?, depth, stock));
        let all = each.reduce(|one, other| Some(one?.or(other?))).flatten();
        self.standings.borrow_mut().insert((id, depth), all);
        all
    }

    /// `None` if that depends on the moment, or on how its ancestors are turned.
    fn passes(&self, object: &Object, stock: &Stock) -> Option<bool> {
        let Filter { owner, ids, layer, area } = &self.filter;
        let is_theirs = match &object.data.extras().rules.owner {
            _ if owner.is_none() && ids.is_none() => true,
            Some(its) => Some(its) == owner.as_ref(),
            None => ids.is_some_and(|(first, last)| first <= object.id && object.id <= last),
        };
        if !is_theirs || layer.is_none() && area.is_none() {
            return Some(is_theirs);
        }
        let Standing { layer: its_layer, around } =
            self.standing(object, MAX_GROUP_DEPTH, stock)?;
        let covers = |it: Area, axis: usize| {
            it.min[axis] <= around.min[axis] && around.max[axis] <= it.max[axis]
        };
        if layer.zip(its_layer).is_some_and(|(wanted, its)| wanted != its)
            || area.is_some_and(|it| it.gap_squared(around) > 0)
        {
            return Some(false);
        }
        let is_sure = (layer.is_none() || its_layer.is_some())
            && area.is_none_or(|it| covers(it, 0) && covers(it, 1));
        is_sure.then_some(true)
    }

    fn objection(&self, found: &[Object], stock: &Stock) -> Option<String> {
        let filter = &self.filter;
        let is_stale =
            |it: &Object| self.versions.get(&it.id).is_some_and(|&then| it.version < then);
        if let Some(wrong) =
            found.iter().find(|it| is_stale(it) || self.passes(it, stock) == Some(false))
        {
            return Some(format!(
                "a find for {filter:?} had {wrong:?}, which was out of date or didn't pass"
            ));
        }
        let is_missed = |&(&id, &then): &(&ObjectId, &Version)| {
            stock
                .states_since(id, then)
                .all(|it| it.is_some_and(|it| self.passes(it, stock) == Some(true)))
                && found.iter().all(|it| it.id != id)
        };
        let (id, _) = self.versions.iter().find(is_missed)?;
        Some(format!("a find for {filter:?} missed object {id}, which passed all along"))
    }
}
