//! Holding an import's changes to their [provisos](Proviso).

use meridian_world::{
    Edit, Likeness, Movement, ObjectId, Proviso, Refusal, Reserved, SavedAvatar, Version,
};

use crate::{
    Submission, absence,
    expiry::Uptime,
    forest::Forest,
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
        (Proviso::Missing, Edit::Update(_)) => !has_avatars_rules(record),
        (Proviso::Alike(seen), _) => {
            !record.is_avatar()
                && record.object(id).is_none_or(|it| Likeness::of(&it, record.life()) == *seen)
        }
        (Proviso::Unridden(_), &Edit::DeleteInArea(area)) if forest.stands_in(id, area) => {
            let is_ridden =
                |forest: &mut Forest| forest.downward(id).any(|it| it.record.is_avatar());
            if absence::with_stand_ins(forest, &[id], is_ridden) {
                return Err(Refusal::WrongKind);
            }
            true
        }
        _ => true,
    };
    holds.then_some(()).ok_or(Refusal::WrongVersion)
}

fn has_avatars_rules(record: &Record) -> bool {
    let live = (record.rules().reserved, record.rules().movement);
    let saved = saved_of(record).map(|it| (it.reserved, it.movement));
    saved.into_iter().chain([live]).any(|it| it != (Reserved::NONE, Movement::NONE))
}

fn saved_of(record: &Record) -> Option<SavedAvatar> {
    Some(record.saved.inheritance()?.whole())
}

/// An import's update of an avatar, without the values that are saved for that already.
#[inline]
pub(crate) fn trimmed(submission: &Submission, forest: &Forest) -> Option<Box<Submission>> {
    submission.proviso.as_ref()?;
    let saved = saved_of(forest.get(submission.change.id)?)?;
    let mut trimmed = Box::new(submission.clone());
    let Edit::Update(patch) = &mut trimmed.change.edit else { return None };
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
    if let Some(Proviso::Unridden(parts)) = proviso {
        let_off_all_but(parts, id, forest, site);
    } else if matches!(attempt.edit(), Edit::Create(..) | Edit::Login(..)) {
        forest[id].is_imported = proviso.is_some();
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
