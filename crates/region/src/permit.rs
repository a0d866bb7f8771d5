//! The proof that a change is allowed. Nothing else can make a writer's change.

use std::{cmp::Reverse, collections::BTreeSet};

use meridian_world::{Edit, Land, ObjectId, Outcome, Patch, Refusal, RegionId, Stamp, Version};

use crate::{
    Asker,
    expiry::{Silence, Uptime},
    forest::Forest,
    gait::{self, Limit},
    passage, pins,
    plan::{self, Plan, State},
    pledge,
    record::{Body, Links, Login, Record},
    request::Attempt,
    rights::{self, Rights},
    rulebook::Parcels,
    toll::Charges,
    trespass,
};

/// Where and when a change is judged.
#[derive(Clone, Copy)]
pub(crate) struct Site<'a> {
    pub here: RegionId,
    pub stamp: Stamp,
    pub land: &'a Land,
    pub parcels: &'a Parcels,
}

pub(crate) struct Permit<'a> {
    attempt: Attempt<'a>,
    plan: Plan,
    charges: Charges,
}

impl<'a> Permit<'a> {
    /// Judges a change, and alters nothing. Its record must be in `forest`. So must any parent that
    /// it names, unless the record doesn't [admit](plan::admits) it.
    #[inline]
    pub fn grant(attempt: Attempt<'a>, forest: &Forest, site: Site) -> Result<Self, Refusal> {
        let record = &forest[attempt.id()];
        plan::admits(record, attempt)?;
        let rights = attempt.player().map(|player| Rights { player, attempt, forest, site });
        rights.iter().try_for_each(Rights::check_names)?;
        let mut plan = Plan::of(attempt, record, forest, site)?;
        pledge::guard(attempt, record, &plan)?;
        let charges = match (rights, &mut plan) {
            (Some(rights), Plan::Put(state)) => rights.check_effects(state)?,
            (None, Plan::Put(state)) => {
                pins::keep_hidden(attempt, state, forest)?;
                trespass::follow_service(attempt, state, forest, site);
                Charges::new()
            }
            _ => Charges::new(),
        };
        if let Plan::Put(state) = &mut plan {
            // The lowest come off first, since one that is off the land would take another to its edge.
            state.left_behind.sort_by_key(|&it| Reverse(forest.root_of(it).depth));
        }
        Ok(Self { attempt, plan, charges })
    }

    /// Judges and makes a change in one go, if it is a plain move of an object with no parent, by a service or
    /// by the player whose avatar it is.
    ///
    /// Such a move alters only its own record, so a plan would have nothing more to say. Nearly every change
    /// is one. `tests/short_moves.rs` holds this to what [`Self::grant`] and [`Self::carry_out`] would do.
    #[inline(always)]
    pub fn move_plainly(attempt: Attempt, record: &mut Record, now: Stamp) -> Option<Outcome> {
        let Edit::Update(patch @ Patch { data: None, extras: None, .. }) = attempt.edit() else {
            return None;
        };
        let limit = match attempt.submission.asker {
            _ if record.parent().is_some() || attempt.submission.proviso.is_some() => return None,
            Asker::Service if record.passage().is_some() => return None,
            Asker::Service
                if attempt.submission.change.expected.is_some()
                    && record.saved.pledge().is_some() =>
            {
                return None;
            }
            Asker::Service => None,
            Asker::Avatar(pace) if !record.has_load() || swings_nothing(record) => {
                if record.rules().reserved.is_named_by(patch) {
                    return None;
                }
                if let Some((pace, gait)) = pace.zip(record.gait.as_mut()) {
                    gait.mend_for(pace);
                }
                Limit::of(pace, record.rules().movement, now)
            }
            Asker::Avatar(_) | Asker::Player(_) => return None,
        };
        if let Err(refusal) = plan::admits(record, attempt) {
            return Some(Err(refusal));
        }
        let body = record.body.as_mut()?;
        let pose = patch.applied_to(body.pose);
        if let Some(limit) = limit {
            let distance_mm = body.pose.place.distance_squared(pose.place).isqrt();
            let gait = record.gait.as_deref().copied().unwrap_or_default();
            match limit.travel(gait, distance_mm) {
                Ok(after) => **record.gait.get_or_insert_default() = after,
                Err(refusal) => return Some(Err(refusal)),
            }
        }
        body.pose = pose;
        (record.version, record.is_unused) = (plan::version_after(record, attempt), false);
        Some(Ok(record.version))
    }

    /// One permit for this and another, which was granted with stand-ins in `forest`, if they do the
    /// same to the real objects. Whoever would pay under either of them pays.
    pub fn reconcile(mut self, mut other: Self, forest: &Forest) -> Option<Self> {
        if let (Plan::Put(own), Plan::Put(theirs)) = (&mut self.plan, &other.plan) {
            let real = |it: &State| {
                BTreeSet::from_iter(it.left_behind.iter().copied().filter(|&it| forest.has(it)))
            };
            if real(own) != real(theirs) {
                return None;
            }
            own.left_behind.clone_from(&theirs.left_behind);
            if own != theirs {
                return None;
            }
        }
        other.charges.insert_many(0, self.charges);
        Some(other)
    }

    /// The parent that the object will have.
    pub fn parent(&self) -> Option<ObjectId> {
        if let Plan::Put(state) = &self.plan { state.parent } else { None }
    }

    /// Whether it takes riders off the object.
    pub fn leaves_riders_behind(&self) -> bool {
        matches!(&self.plan, Plan::Put(state) if !state.left_behind.is_empty())
    }

    /// Whether the object's data will be set.
    pub fn sets_data(&self) -> bool {
        matches!(self.plan, Plan::Put(State { data: Some(_), .. }))
            || self.attempt.edit().private().is_some()
    }

    /// Makes the change, and returns the object's version. Nothing may have altered `forest` since
    /// the permit was granted.
    #[inline]
    pub fn carry_out(self, forest: &mut Forest, site: Site, now: Uptime) -> Version {
        let Self { attempt, plan, charges } = self;
        for (payer, gait) in charges {
            **forest[payer].gait.get_or_insert_default() = gait;
        }
        if let Plan::Put(state) = &plan {
            state.left_behind.iter().for_each(|&rider| forest.let_off(rider, site.ground()));
            let (id, edit) = (attempt.id(), attempt.edit());
            let names_owner = edit.extras_patch().is_some_and(|it| it.rules.owner.is_some());
            let is_taken_on = edit.parent().is_some() && edit.control().is_none()
                || edit.layer().is_some()
                || names_owner;
            if is_taken_on || forest[id].body.is_none() {
                forest[id].links.iter_mut().for_each(|links| links.fell_from = None);
            } else if forest[id].parent().is_some_and(|it| Some(it) != state.parent) {
                rights::note_fall(id, forest);
            }
        }
        let (id, record) = (attempt.id(), &mut forest[attempt.id()]);
        record.is_unused &= matches!(plan, Plan::Private(_));
        match plan {
            Plan::Emit => record.version,
            Plan::Private(saved) => {
                record.saved = saved;
                // An avatar that has never logged in has no version yet, and 0 is no acknowledgement.
                record.known_version().max(Version(1))
            }
            Plan::Save(saved) => {
                record.saved = saved;
                record.take_version()
            }
            Plan::Delete => {
                let is_doomed = |id, record: &Record| {
                    attempt.edit().deletes_children()
                        && attempt.player().is_none_or(|it| rights::may_delete(it, id, record))
                };
                forest.delete(id, &is_doomed, site.ground())
            }
            Plan::Put(mut state) => {
                let passage = state.passage.take().map(|it| (forest.whole_of(id), it));
                let (own_passage, record) = (state.own_passage.take(), &mut forest[id]);
                let (version, old_parent, parent) = (state.version, record.parent(), state.parent);
                if record.body.is_none() {
                    record.created = version;
                }
                put(record, state, attempt, now);
                if attempt.edit().parent().is_some() {
                    record.links_mut().hung_by_holder = rights::hanging_holder(attempt, record);
                }
                if parent.is_some() && parent != old_parent {
                    record.links_mut().hung_at = version;
                }
                forest.relink(id, old_parent, parent);
                if let Some((old_whole, passage)) = passage {
                    forest.set_passage(id, old_whole, passage, site);
                }
                if own_passage.is_some()
                    && !forest.is_at_its_origin(forest.whole_of(id), site.ground())
                {
                    forest[id].links_mut().passage = own_passage;
                }
                note_sale(attempt, forest, site);
                if matches!(attempt.edit(), Edit::Login(..)) && attempt.player().is_some() {
                    passage::follow_login(id, forest);
                }
                if attempt.edit().sets_rules() {
                    forest.forget_cargo(id);
                }
                version
            }
        }
    }
}

/// Remembers where a thing was sold while a player had it along, since its buyer may yet be given that land.
fn note_sale(attempt: Attempt, forest: &mut Forest, site: Site) {
    let (id, edit, ground) = (attempt.id(), attempt.edit(), site.ground());
    let is_sold = edit.extras_patch().is_some_and(|it| it.rules.owner.is_some());
    if is_sold && forest.passage_of(id, ground).is_some() {
        forest[id].links_mut().sold_at = forest.spot(id, ground).map(Box::new);
    } else if is_sold || edit.is_a_move() || !matches!(edit, Edit::Update(_)) {
        forest[id].links.iter_mut().for_each(|links| links.sold_at = None);
    }
}

/// Whether all that hangs from a root turns with it for nothing.
#[inline]
fn swings_nothing(root: &Record) -> bool {
    let is_near = |links: &Links| gait::lever_mm(links.radius_mm, false) == 0;
    root.carries_only_things() && root.links.as_deref().is_some_and(is_near)
}

#[inline]
fn put(record: &mut Record, state: State, attempt: Attempt, now: Uptime) {
    let State { version, pose, data, saved, is_kept_on, .. } = state;
    let was_held = record.tenure().is_some();
    record.version = version;
    if let Some(saved) = saved {
        record.saved = saved;
    }
    if matches!(attempt.edit(), Edit::Login(..)) {
        record.note_takeover(attempt.writer);
    }
    match (attempt.edit(), &mut record.body) {
        (Edit::Update(_), Some(body)) => {
            body.pose = pose;
            data.into_iter().for_each(|data| body.data = data);
        }
        (edit, body) => {
            let login = Login {
                writer: attempt.writer,
                is_player: attempt.player().is_some(),
                silence: Silence::from(now),
            };
            let login = matches!(edit, Edit::Login(..)).then_some(login);
            *body = Some(Body { pose, data: data.unwrap_or_default(), login });
        }
    }
    let is_held = was_held || record.tenure().is_some();
    if attempt.edit().parent().is_some() {
        record.links_mut().is_hung_by_player = attempt.player().is_some();
    } else if is_kept_on {
        record.links_mut().is_hung_by_player = false;
    } else if let Some(links) = &mut record.links
        && attempt.edit().extras_patch().is_some_and(|it| it.rules.owner.is_some())
    {
        // Whoever hung it there can no longer consent for it. The service has chosen to leave it so.
        // But a holder still can, and its attachment must end with its control.
        links.is_hung_by_player &= is_held;
    }
}
