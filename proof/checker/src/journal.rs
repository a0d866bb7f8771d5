//! Holds what readers took from the regions' journals to what is known to have happened.

use std::collections::{BTreeMap, BTreeSet};

use meridian_world::{
    DealId, EditKind, Editor, JournalEdit, JournalEntry, Object, ObjectId, Pose, Properties,
    RegionId, Version,
};

/// What readers took, and what it is judged by.
#[derive(Debug, Default)]
pub struct JournalRecord {
    /// For each region, the entries that its readers have dealt with, in that order, up to the journal's end.
    pub taken: BTreeMap<RegionId, Vec<JournalEntry>>,
    /// Each object's highest version by the time that all journals were on. Only later edits are sure to be listed.
    pub since: BTreeMap<ObjectId, Version>,
    /// States that are known to have been committed, without private properties. `None` is a deletion. They need not be all.
    pub committed: BTreeMap<(ObjectId, Version), Option<Object>>,
    /// What a service reads at the end, for live objects and for avatars that are logged out.
    pub stored: BTreeMap<ObjectId, Object>,
    /// The regions that have ever had each id's record, with its home. An id that has no entry may have been in any.
    pub regions: BTreeMap<ObjectId, BTreeSet<RegionId>>,
    /// Who made each version that is known to be a change's or a deal's own.
    pub authors: BTreeMap<(ObjectId, Version), Editor>,
    /// Those of the versions that are logins.
    pub logins: BTreeSet<(ObjectId, Version)>,
    /// Each part that a deal has made, with whether all journals were on by then.
    pub parts: BTreeMap<(ObjectId, DealId), bool>,
    /// Whether the journals were too small to keep all that happened.
    pub may_overflow: bool,
    /// Whether a recovery was forced after all journals were on.
    pub was_recovered: bool,
}

impl JournalRecord {
    /// Each way in which an edit was missed, repeated or told wrongly.
    pub fn check(&self) -> Vec<String> {
        let mut complaints = Vec::new();
        for (region, entries) in &self.taken {
            let mut last = 0;
            for JournalEntry { cursor, edit } in entries {
                if edit.is_some() && cursor.number != last + 1 {
                    complaints.push(format!(
                        "the journal went from entry {last} to {cursor} with no gap"
                    ));
                }
                last = cursor.number;
            }
            match entries.iter().any(|it| it.edit.is_none()) {
                false if self.was_recovered => complaints
                    .push(format!("the journal of region {region} hides a forced recovery")),
                true if !self.was_recovered && !self.may_overflow => complaints
                    .push(format!("the journal of region {region} has a gap with no cause")),
                _ => {}
            }
        }
        let has_gap = |entries: &Vec<JournalEntry>| entries.iter().any(|it| it.edit.is_none());
        let gappy =
            BTreeSet::from_iter(self.taken.iter().filter(|it| has_gap(it.1)).map(|it| *it.0));
        for (id, edits) in self.edits_by_object() {
            let is_whole =
                self.regions.get(&id).map_or(gappy.is_empty(), |it| it.is_disjoint(&gappy));
            let mut outcome = self.check_each(&edits).and_then(|()| self.check_authors(&edits));
            if is_whole && !self.was_recovered {
                outcome = outcome
                    .and_then(|()| self.check_whole(id, &edits))
                    .and_then(|()| self.check_listed(id, &edits));
            }
            complaints.extend(outcome.err().map(|it| format!("in the journal, object {id} {it}")));
        }
        complaints
    }

    fn since(&self, id: ObjectId) -> Option<Version> {
        self.since.get(&id).copied()
    }

    fn edits_by_object(&self) -> BTreeMap<ObjectId, Vec<&JournalEdit>> {
        let ids = self.committed.keys().map(|it| it.0).chain(self.stored.keys().copied());
        let mut all = BTreeMap::from_iter(ids.map(|id| (id, Vec::new())));
        // A recovery may have undone all that came before its gap.
        let is_undone = |it: &JournalEntry| self.was_recovered && it.edit.is_none();
        let standing = self.taken.values().filter_map(|it| it.rsplit(is_undone).next());
        for edit in standing.flatten().flat_map(|it| &it.edit) {
            all.entry(edit.id).or_default().push(edit);
        }
        all.values_mut().for_each(|edits| edits.sort_by_key(|it| (it.version, it.revision)));
        all
    }

    /// No edit is listed twice, and each state is a true one.
    fn check_each(&self, edits: &[&JournalEdit]) -> Result<(), String> {
        if let Some(pair) =
            edits.array_windows().find(|[a, b]| (a.version, a.revision) == (b.version, b.revision))
        {
            return Err(format!("is listed twice: {pair:?}"));
        }
        let is_mere_move =
            |it: &JournalEdit| it.before.as_ref().map(essence) == it.after.as_ref().map(essence);
        let is_misnamed = |it: &&&JournalEdit| {
            // A login that was never answered is known only by its entry.
            let is_avatar = it.after.as_ref().is_some_and(|it| it.data.extras().is_avatar);
            let key = (it.id, it.version);
            let may_be_login = is_avatar
                && it.editor != Editor::World
                && (self.logins.contains(&key) || !self.authors.contains_key(&key));
            match it.kind {
                EditKind::Saved => false,
                EditKind::Moved => !is_mere_move(it) || is_avatar,
                _ => is_mere_move(it) && !may_be_login,
            }
        };
        if let Some(edit) = edits.iter().find(is_misnamed) {
            return Err(format!("has an edit of the wrong kind: {edit:?}"));
        }
        for edit in edits.iter().filter(|it| it.kind != EditKind::Saved) {
            let before = edit.before.as_ref().map(|it| (it.version, Some(it)));
            for (version, told) in before.into_iter().chain([(edit.version, edit.after.as_ref())]) {
                let told = told.map(|it| it.clone().with_private(&Properties::NONE));
                if let Some(truth) =
                    self.committed.get(&(edit.id, version)).filter(|it| **it != told)
                {
                    return Err(format!("was {truth:?}, and not as in {edit:?}"));
                }
            }
        }
        Ok(())
    }

    /// Each is listed under its maker. A deal is named only for its own parts, and once for each. The world deletes
    /// nothing but avatars, so a child that goes with its parent has an author too.
    fn check_authors(&self, edits: &[&JournalEdit]) -> Result<(), String> {
        let mut deals = BTreeSet::new();
        for edit @ JournalEdit { id, version, editor, before, after, .. } in edits {
            let is_private = match edit.kind {
                EditKind::Saved => false,
                _ => before.as_ref().is_some_and(|it| it.version == *version),
            };
            let private =
                |it: &Option<Object>| it.as_ref().map(|it| it.data.extras().rules.private.clone());
            // A change of private properties keeps the version that another has made.
            let may_keep_version =
                is_private || edit.kind == EditKind::Saved && private(before) != private(after);
            let was_an_avatar = before.as_ref().is_some_and(|it| it.data.extras().is_avatar);
            let is_true = match (editor, self.authors.get(&(*id, *version))) {
                (Editor::Deal(deal), _)
                    if !self.parts.contains_key(&(*id, deal.clone())) || !deals.insert(deal) =>
                {
                    false
                }
                (Editor::World, _) if edit.kind == EditKind::Deleted && !was_an_avatar => false,
                _ if may_keep_version => matches!(editor, Editor::Service | Editor::Deal(_)),
                (_, author) => author.is_none_or(|it| it == editor),
            };
            if !is_true {
                return Err(format!("has an edit under the wrong author: {edit:?}"));
            }
        }
        Ok(())
    }

    /// Each login and each part of a deal has an entry, though it may have left the object as it was.
    fn check_listed(&self, id: ObjectId, edits: &[&JournalEdit]) -> Result<(), String> {
        let mut logins = self.logins.iter().filter(|it| it.0 == id && Some(it.1) > self.since(id));
        if let Some((_, version)) =
            logins.find(|login| edits.iter().all(|it| it.version != login.1))
        {
            return Err(format!("lacks the login that made version {version}"));
        }
        let mut deals =
            self.parts.iter().filter(|((of, _), is_owed)| *of == id && **is_owed).map(|it| &it.0.1);
        match deals.find(|&deal| edits.iter().all(|it| it.editor != Editor::Deal(deal.clone()))) {
            Some(deal) => Err(format!("lacks its part of {deal}")),
            None => Ok(()),
        }
    }

    /// Its edits lead from one to the next, through every state that was committed, to the one that is stored.
    fn check_whole(&self, id: ObjectId, edits: &[&JournalEdit]) -> Result<(), String> {
        let edits = &edits[edits.partition_point(|it| Some(it.version) <= self.since(id))..];
        for [last, next] in edits.array_windows() {
            if !follows(last, next.before.as_ref()) {
                return Err(format!("lacks an edit between {last:?} and {next:?}"));
            }
        }
        let states = self.committed.range((id, Version(0))..=(id, Version(u64::MAX)));
        let mut known = self.since(id).map_or(Some(&None), |it| self.committed.get(&(id, it)));
        for (&(_, version), state) in states.filter(|it| Some(it.0.1) > self.since(id)) {
            let is_told = match edits[..edits.partition_point(|it| it.version <= version)].last() {
                Some(last) if last.kind == EditKind::Saved => state.is_none(),
                Some(last) => {
                    let private =
                        last.after.iter().map(|it| &it.data.extras().rules.private).next();
                    follows(
                        last,
                        state
                            .clone()
                            .zip(private)
                            .map(|(it, own)| it.with_private(own))
                            .as_ref()
                            .or(state.as_ref()),
                    )
                }
                // A burst of moves may have begun before.
                None => {
                    known.is_none_or(|it| it.as_ref().map(essence) == state.as_ref().map(essence))
                }
            };
            // A region's own step may take two versions, as when it puts an object down and ends its control.
            let spans = |it: &&JournalEdit| {
                let began = it.before.as_ref().map_or(version, |it| it.version);
                it.editor == Editor::World && began < version && version < it.version
            };
            if !is_told && !edits.iter().any(spans) {
                return Err(format!(
                    "lacks the edit that led to {state:?} at version {version}, among {edits:?}"
                ));
            }
            known = Some(state);
        }
        match edits.last() {
            Some(last) if !follows(last, self.stored.get(&id)) => {
                Err(format!("lacks an edit between {last:?} and {:?}", self.stored.get(&id)))
            }
            _ => Ok(()),
        }
    }
}

/// Whether an object can have come to a `state` since the `last` edit, by nothing that a journal lists.
fn follows(last: &JournalEdit, state: Option<&Object>) -> bool {
    let is_live = |it: &&Object| it.version > Version(0);
    match (last.after.as_ref(), state) {
        (Some(after), Some(state)) if is_live(&after) == is_live(&state) => {
            let may_move =
                last.kind == EditKind::Moved || after.data.extras().is_avatar && is_live(&after);
            essence(after) == essence(state) && (may_move || after.pose == state.pose)
        }
        // A login has no state before it, and a logout none after it.
        (after, state) => after.filter(is_live).is_none() && state.filter(is_live).is_none(),
    }
}

/// All but its version, place and rotation.
fn essence(object: &Object) -> Object {
    let pose = Pose { size_mm: object.pose.size_mm, ..Pose::default() };
    Object { version: Version(0), pose, ..object.clone() }
}
