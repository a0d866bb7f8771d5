//! Holds each find to what the regions committed while it was under way.

use std::collections::BTreeMap;

use meridian_world::{Filter, Moment, Object, ObjectId, Refusal, Version};

use super::{Simulation, commits::Stock};

/// A find that has no answer yet.
pub(super) struct Asked {
    filter: Filter,
    at: Moment,
    /// Each id's newest version at the time, unless a recovery may have taken that back.
    versions: BTreeMap<ObjectId, Version>,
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
            self.clients.finds.insert((client, request), Asked { filter, at, versions });
        }
    }

    pub(super) fn judge_find(&mut self, asked: &Asked, result: Result<&[Object], Refusal>) {
        let is_overtaken = self.operator.forced.as_ref().is_some_and(|it| *it.end() >= asked.at);
        match result {
            // A forced recovery may take back what was committed.
            Ok(_) if is_overtaken => {}
            Ok(found) => {
                self.count("finds: objects found", found.len() as u64);
                self.complaints.extend(asked.objection(found, &self.commits.stock));
            }
            Err(Refusal::Unavailable) if !self.scenario.faults.is_empty() => {
                self.count("finds: unavailable", 1)
            }
            Err(why) => {
                self.complaints.push(format!("a find for {:?} was refused: {why}", asked.filter))
            }
        }
    }
}

impl Asked {
    /// `None` if that depends on the object's ancestors.
    fn passes(&self, Object { id, pose, data, .. }: &Object) -> Option<bool> {
        let (Filter { owner, ids, layer, area }, extras) = (&self.filter, data.extras());
        let is_theirs = match &extras.rules.owner {
            _ if owner.is_none() && ids.is_none() => true,
            Some(its) => Some(its) == owner.as_ref(),
            None => ids.is_some_and(|(first, last)| first <= *id && *id <= last),
        };
        if is_theirs && extras.parent.is_some() && (layer.is_some() || area.is_some()) {
            return None;
        }
        Some(
            is_theirs
                && layer.is_none_or(|it| it == extras.layer)
                && area.is_none_or(|it| it.contains(pose.place)),
        )
    }

    fn objection(&self, found: &[Object], stock: &Stock) -> Option<String> {
        let filter = &self.filter;
        let is_stale =
            |it: &Object| self.versions.get(&it.id).is_some_and(|&then| it.version < then);
        if let Some(wrong) = found.iter().find(|it| is_stale(it) || self.passes(it) == Some(false))
        {
            return Some(format!(
                "a find for {filter:?} had {wrong:?}, which was out of date or didn't pass"
            ));
        }
        let is_missed = |&(&id, &then): &(&ObjectId, &Version)| {
            stock
                .states_since(id, then)
                .all(|it| it.is_some_and(|it| self.passes(it) == Some(true)))
                && found.iter().all(|it| it.id != id)
        };
        let (id, _) = self.versions.iter().find(is_missed)?;
        Some(format!("a find for {filter:?} missed object {id}, which passed all along"))
    }
}
