//! Holding a service's changes to their [provisos](Proviso).

use meridian_world::{
    Access, Claim, Edit, ExtrasPatch, Likeness, Movement, Object, ObjectId, Patch, Provenance,
    Proviso, Refusal, Reserved, SavedAvatar, Stamp, Version,
};

use crate::{
    Submission, absence,
    expiry::Uptime,
    forest::Forest,
    inheritance::Inheritance,
    permit::{Permit, Site},
    plan,
    record::Record,
    repeals::Restriction,
    request::Attempt,
    rollback::{self, Mark},
};

/// Leaves `forest` as it was. A change that is refused in any case may pass.
pub(crate) fn check(
    attempt: Attempt,
    proviso: &Proviso,
    forest: &mut Forest,
) -> Result<(), Refusal> {
    let (id, record) = (attempt.id(), &forest[attempt.id()]);
    let holds = match (proviso, attempt.edit()) {
        (Proviso::Expected(expected), _) => {
            plan::admits(record, attempt)?;
            return record.meets(expected).then_some(()).ok_or(Refusal::WrongValue);
        }
        (&Proviso::Ungranted(read_at), edit) => is_ungranted(record, edit, read_at)?,
        (Proviso::NeverPrivate, edit) => {
            !edit.private().is_some_and(|it| record.saved.has_had_any_of(it))
        }
        (&Proviso::MissingSince(life, .., read_at), _)
            if record.body.is_none() && record.was_imported_since(life, read_at) =>
        {
            return Err(Refusal::WrongValue);
        }
        (&Proviso::Restored(life, _, claim, ref support), _) if record.body.is_none() => {
            return rollback::check_creation(attempt, (life, claim, support), forest);
        }
        (_, edit @ &Edit::Create(pose, ref data))
            if let Some((life, _, parent_life)) = proviso.creation() =>
        {
            let parent = edit.parent().and_then(|it| forest.get(it)).filter(|it| it.body.is_some());
            let is_another = |(it, life): (&Record, _)| it.is_avatar() || it.life() != life;
            if record.body.is_none() && parent.zip(parent_life).is_some_and(is_another) {
                return Err(Refusal::WrongParent);
            }
            let new = Object { id, version: Version(0), pose, data: data.clone() };
            !is_like(id, record, &Likeness::of(&new, life))
        }
        (&Proviso::Unruled(_, read_at), edit) => is_unruled(record, edit, read_at)?,
        (Proviso::Alike(seen), _) => record.body.is_none() || is_like(id, record, seen),
        (
            Proviso::Unridden { vehicles, .. } | Proviso::UnriddenUnsold { vehicles, .. },
            &Edit::DeleteInArea(area),
        ) if forest.stands_in(id, area) => {
            let is_ridden = |forest: &mut Forest| {
                let riders = forest.downward(id).filter(|it| it.record.is_avatar());
                riders.flat_map(|rider| forest.upward(rider.id)).any(|it| vehicles.contains(&it.id))
            };
            if absence::with_stand_ins(forest, &[id], is_ridden) {
                return Err(Refusal::WrongKind);
            }
            absence::with_stand_ins(forest, &[id], |forest| is_unsold(id, proviso, forest))
        }
        (Proviso::Untraded { stakes, likeness, owed }, edit) if record.body.is_some() => {
            let is_alike = likeness.as_ref().is_none_or(|it| is_like(id, record, it));
            let has_left = matches!(edit, &Edit::DeleteInArea(area) if !forest.stands_in(id, area));
            if is_alike && !has_left {
                rollback::check_deletion(id, stakes, owed, forest)?;
            }
            is_alike
        }
        _ => true,
    };
    holds.then_some(()).ok_or(Refusal::WrongVersion)
}

fn is_unruled(record: &Record, edit: &Edit, read_at: Stamp) -> Result<bool, Refusal> {
    let reserved = edit.extras_patch().and_then(|it| it.rules.reserved);
    let is_lifted = |kind| record.saved.has_repeal_since(kind, read_at);
    Ok(if avatars_rules(record).any(|it| it.0 != Reserved::NONE) {
        false
    } else if reserved.unwrap_or(Reserved::NONE) == Reserved::NONE {
        !is_lifted(Restriction::Movement)?
    } else {
        // A release from a jail must not cost the player its reserved values. It is only trimmed from
        // the update, for which it must be known.
        is_lifted(Restriction::Movement)?;
        !is_lifted(Restriction::Reserved)?
    })
}

fn is_ungranted(
    Record { saved, .. }: &Record,
    edit: &Edit,
    read_at: Stamp,
) -> Result<bool, Refusal> {
    let is_changed = |layer| saved.has_repeal_since(Restriction::Revocation(layer), read_at);
    Ok(match (edit.pin(), edit.lone_access().map(|it| it.layer())) {
        (Some(layer), _) => {
            saved.pin().is_none()
                && saved.after(Access::Pin(layer)).is_ok()
                && !saved.has_repeal_since(Restriction::Pin, read_at)?
                && !is_changed(layer)?
        }
        // A revocation would end a pin to that layer.
        (None, Some(layer)) => saved.pin() != Some(layer) && !is_changed(layer)?,
        (None, None) => true,
    })
}

fn is_unsold(id: ObjectId, proviso: &Proviso, forest: &Forest) -> bool {
    let Proviso::UnriddenUnsold { parts, owners, .. } = proviso else { return true };
    let owner_then = |id| owners.iter().find(|it| it.0 == id).map(|it| &it.1);
    let mut doomed = forest.downward(id).filter(|it| it.id == id || parts.contains(&it.id));
    doomed.all(|it| it.record.rules().owner.as_ref() == owner_then(it.id))
}

fn is_like(id: ObjectId, record: &Record, likeness: &Likeness) -> bool {
    !record.is_avatar()
        && record.object(id).is_some_and(|it| Likeness::of(&it, record.life()) == *likeness)
}

fn avatars_rules(record: &Record) -> impl Iterator<Item = (Reserved, Movement)> {
    let live = (record.rules().reserved, record.rules().movement);
    let saved = saved_of(record).map(|it| (it.reserved, it.movement));
    saved.into_iter().chain([live])
}

fn saved_of(record: &Record) -> Option<SavedAvatar> {
    Some(record.saved.inheritance()?.whole())
}

/// An import's update of an avatar, without the values that are saved for that already, or that its player
/// has had.
#[inline]
pub(crate) fn trimmed(submission: &Submission, forest: &Forest) -> Option<Box<Submission>> {
    let Proviso::Unruled(lasting, read_at) = submission.proviso.as_deref()? else { return None };
    let record = forest.get(submission.change.id)?;
    let mut trimmed = Box::new(submission.clone());
    let Edit::Update(patch) = &mut trimmed.change.edit else { return None };
    if record.saved.delivered() > Stamp(0) {
        let whole = SavedAvatar { lasting: lasting.clone(), ..SavedAvatar::default().after(patch) };
        *patch = whole.without_delivered(record.saved.delivered()).to_patch();
    }
    let saved = saved_of(record).unwrap_or_default();
    patch.place.take_if(|_| saved.place.is_some());
    patch.size_mm.take_if(|_| saved.size_mm.is_some());
    patch.data.take_if(|_| saved.data.is_some());
    let extras = patch.extras.as_mut()?;
    if let Some(held) = avatars_rules(record).map(|it| it.1).find(|it| *it != Movement::NONE) {
        let named = extras.rules.movement.take().unwrap_or(Movement::NONE);
        patch.place.take_if(|_| !held.may_teleport() || !named.may_teleport());
    } else if record.saved.has_repeal_since(Restriction::Movement, *read_at) == Ok(true)
        && extras.rules.movement.replace(Movement::NONE) != Some(Movement::NONE)
    {
        patch.place = None;
    }
    let is_unsaved = |(number, _): &(u8, _)| saved.properties.iter().all(|it| it.0 != *number);
    extras.properties = extras.properties.iter().filter(is_unsaved).collect();
    let garments = extras.outfit.iter().filter(|&(slot, _)| saved.outfit.get(slot).is_none());
    extras.outfit = garments.map(|(slot, garment)| (slot, garment.clone())).collect();
    Some(trimmed)
}

/// [`Permit::carry_out`], with all that the change's proviso adds, if it has one.
#[inline]
pub(crate) fn carry_out(
    attempt: Attempt,
    permit: Permit,
    forest: &mut Forest,
    site: Site,
    now: Uptime,
) -> Version {
    let (id, proviso) = (attempt.id(), attempt.submission.proviso.as_deref());
    match (proviso, attempt.edit()) {
        (Some(Proviso::Unridden { parts, .. } | Proviso::UnriddenUnsold { parts, .. }), _) => {
            let_off_all_but(parts, id, forest, site)
        }
        (Some(Proviso::Untraded { stakes, likeness, owed }), _) => {
            if likeness.is_none() {
                let_off_all_but(&Vec::from_iter(stakes.iter().map(|it| it.0)), id, forest, site);
            }
            return rollback::delete(owed, forest, |it| permit.carry_out(it, site, now));
        }
        (Some(Proviso::Unruled(lasting, _)), Edit::Update(patch)) => {
            let earlier = Inheritance::of(&forest[id], None);
            let version = permit.carry_out(forest, site, now);
            let record = &mut forest[id];
            let pending =
                lasting.pending_in(SavedAvatar::default().after(patch), record.saved.delivered());
            record.saved = record.saved.with_delivery(lasting.delivered);
            if record.login().is_some_and(|login| login.is_player) {
                record.saved = record.saved.with_delivery(pending.lasting.saved_at);
            } else {
                let saved =
                    Inheritance::of(record, None).with_pending(pending, lasting.saved_at, &earlier);
                record.saved = record.saved.with_inheritance(saved);
            }
            return version;
        }
        (Some(proviso), _) if let Some((life, past, _)) = proviso.creation() => {
            let version = permit.carry_out(forest, site, now);
            forest[id].set_life(life);
            forest[id].retention.imported_at = site.stamp;
            if matches!(proviso, Proviso::Restored(_, _, Claim::MissingSince(_), _)) {
                forest[id].saved.set_mark(Mark::Restored);
            }
            if *past != Provenance::default() {
                let links = forest[id].links_mut();
                (links.fell_from, links.is_hung_by_player) =
                    (past.fell_from.clone(), past.is_hung_by_player);
            }
            return version;
        }
        (_, Edit::Create(..)) => forest[id].set_life(Version(site.stamp.0)),
        (_, Edit::Update(Patch { extras: Some(extras), .. }))
            if attempt.player().is_none() && !attempt.is_an_imports() =>
        {
            let had_pin = forest[id].saved.pin().is_some();
            let version = permit.carry_out(forest, site, now);
            note_repeals(extras, &mut forest[id], site.stamp);
            if forest[id].saved.pin().is_none() && (had_pin || attempt.edit().pin().is_some()) {
                forest[id].saved.note_repeal(Restriction::Pin, site.stamp);
            }
            return version;
        }
        _ => {}
    }
    permit.carry_out(forest, site, now)
}

fn note_repeals(update: &ExtrasPatch, record: &mut Record, now: Stamp) {
    if let Some(Access::Grant(layer) | Access::Withdraw(layer)) = update.access {
        record.saved.note_repeal(Restriction::Revocation(layer), now);
    }
    let reserved = (update.rules.reserved == Some(Reserved::NONE)).then_some(Restriction::Reserved);
    let movement = (update.rules.movement == Some(Movement::NONE)).then_some(Restriction::Movement);
    if record.is_avatar() || record.body.is_none() {
        for lifted in reserved.into_iter().chain(movement) {
            record.saved.note_repeal(lifted, now);
        }
    }
}

fn let_off_all_but(parts: &[ObjectId], parent: ObjectId, forest: &mut Forest, site: Site) {
    for child in forest[parent].children().to_vec() {
        if parts.contains(&child) {
            let_off_all_but(parts, child, forest, site);
        } else {
            forest.let_off(child, site.ground());
        }
    }
}
