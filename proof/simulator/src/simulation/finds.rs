//! Holds each find to what the regions committed while it was under way.

use std::{collections::BTreeMap, time::Duration};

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
    /// Each id's newest version at the time.
    versions: BTreeMap<ObjectId, Version>,
}

impl Simulation<'_> {
    pub(super) fn find(&mut self, client: usize, filter: Filter) {
        if let Some(request) = self.clients.find(client, &filter) {
            let (at, versions) = (self.agenda.now, self.commits.stock.newest_versions().collect());
            self.clients.finds.insert((client, request), Asked { filter, at, versions });
        }
    }

    /// A forced recovery may take back what was committed.
    pub(super) fn judge_find(
        &mut self,
        (client, asked): (usize, &Asked),
        result: Result<&[Object], Refusal>,
    ) {
        self.judge_delay(asked);
        match result {
            Ok(_) if self.commits.has_recovered() => {}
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

/// The layer and the surroundings that an object has with one choice of its ancestors' states.
struct Standing {
    layer: Layer,
    /// It is somewhere in here, however they are turned.
    around: Area,
}

impl Asked {
    /// All that an object in this state may have had during the find. `None` stands for a missing ancestor.
    fn standings(&self, object: &Object, depth: usize, stock: &Stock) -> Vec<Option<Standing>> {
        let Some(parent) = object.data.parent() else {
            let (layer, around) = (object.data.extras().layer, Area::under(object.pose.place));
            return vec![Some(Standing { layer, around })];
        };
        if depth == 0 || stock.region_of(parent).is_none() {
            return vec![None];
        }
        let then = self.versions.get(&parent).copied().unwrap_or_default();
        let above = stock.states_since(parent, then).flat_map(|state| match state {
            Some(state) => self.standings(state, depth - 1, stock),
            None => vec![None],
        });
        // A millimetre is for rounding.
        let reach_mm = Offset::from(object.pose.place).length_mm() + 1;
        above
            .map(|it| it.map(|it| Standing { around: it.around.widened(reach_mm), ..it }))
            .collect()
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
        let judge = |standing: Option<Standing>| {
            let Standing { layer: its_layer, around } = standing?;
            if layer.is_some_and(|it| it != its_layer)
                || area.is_some_and(|it| it.gap_squared(around) > 0)
            {
                return Some(false);
            }
            let covers = |it: Area, axis: usize| {
                it.min[axis] <= around.min[axis] && around.max[axis] <= it.max[axis]
            };
            area.is_none_or(|it| covers(it, 0) && covers(it, 1)).then_some(true)
        };
        let mut verdicts = self.standings(object, MAX_GROUP_DEPTH, stock).into_iter().map(judge);
        let first = verdicts.next()?;
        first.filter(|_| verdicts.all(|it| it == first))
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
