//! Holding an import's changes to their [provisos](Proviso).

use meridian_world::{
    Edit, Likeness, Movement, Object, ObjectId, Proviso, Refusal, Reserved, SavedAvatar, Version,
};

use crate::{
    Submission, absence,
    expiry::Uptime,
    forest::Forest,
    inheritance::Inheritance,
    permit::{Permit, Site},
    record::Record,
    request::Attempt,
};

/// Leaves `forest` as it was. A change that is refused in any case may pass.
pub(crate) fn check(
    attempt: Attempt,
    proviso: &Proviso,
    forest: &mut Forest,
) -> Result<(), Refusal> {
    let (id, record) = (attempt.id(), &forest[attempt.id()]);
    let holds = match (proviso, attempt.edit()) {
        (Proviso::Missing, &Edit::Create(pose, ref data)) => {
            let new = Object { id, version: Version(0), pose, data: data.clone() };
            !is_like(id, record, &Likeness::of(&new, Version(0)))
        }
        (Proviso::Unruled(_), _) => !has_avatars_rules(record),
        (Proviso::Alike(seen), _) => record.body.is_none() || is_like(id, record, seen),
        (Proviso::Unridden { vehicles, .. }, &Edit::DeleteInArea(area))
            if forest.stands_in(id, area) =>
        {
            let is_ridden = |forest: &mut Forest| {
                let riders = forest.downward(id).filter(|it| it.record.is_avatar());
                riders.flat_map(|rider| forest.upward(rider.id)).any(|it| vehicles.contains(&it.id))
            };
            if absence::with_stand_ins(forest, &[id], is_ridden) {
                return Err(Refusal::WrongKind);
            }
            true
        }
        _ => true,
    };
    holds.then_some(()).ok_or(Refusal::WrongVersion)
}

fn is_like(id: ObjectId, record: &Record, likeness: &Likeness) -> bool {
    !record.is_avatar()
        && record.object(id).is_some_and(|it| Likeness::of(&it, record.life()) == *likeness)
}

fn has_avatars_rules(record: &Record) -> bool {
    let live = (record.rules().reserved, record.rules().movement);
    let saved = saved_of(record).map(|it| (it.reserved, it.movement));
    saved.into_iter().chain([live]).any(|it| it != (Reserved::NONE, Movement::NONE))
}

fn saved_of(record: &Record) -> Option<SavedAvatar> {
    Some(record.saved.inheritance()?.whole())
}

/// An import's update of an avatar, without the values that are saved for that already, or that an earlier
/// run has delivered.
#[inline]
pub(crate) fn trimmed(submission: &Submission, forest: &Forest) -> Option<Box<Submission>> {
    submission.proviso.as_ref()?;
    let record = forest.get(submission.change.id)?;
    let mut trimmed = Box::new(submission.clone());
    let Edit::Update(patch) = &mut trimmed.change.edit else { return None };
    if record.is_imported {
        *patch = SavedAvatar::default().after(patch).protected().unwrap_or_default().to_patch();
    }
    let saved = saved_of(record).unwrap_or_default();
    patch.place.take_if(|_| saved.place.is_some());
    patch.size_mm.take_if(|_| saved.size_mm.is_some());
    patch.data.take_if(|_| saved.data.is_some());
    let extras = patch.extras.as_mut()?;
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
        (Some(Proviso::Unridden { parts, .. }), _) => let_off_all_but(parts, id, forest, site),
        (Some(Proviso::Unruled(lasting)), Edit::Update(patch)) => {
            let earlier = Inheritance::of(&forest[id], None, site.rules);
            let version = permit.carry_out(forest, site, now);
            let record = &mut forest[id];
            record.is_imported = true;
            if record.login().is_none_or(|login| !login.is_player) {
                let pending = lasting.pending_in(SavedAvatar::default().after(patch));
                let saved =
                    Inheritance::of(record, None, site.rules).with_pending(pending, &earlier);
                record.saved = record.saved.with_inheritance(saved);
            }
            return version;
        }
        (_, Edit::Create(..)) => forest[id].is_imported = proviso.is_some(),
        _ => {}
    }
    permit.carry_out(forest, site, now)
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
