//! Giving, keeping and honouring a [`Pledge`].
//!
//! While a record is pledged, no change may touch what its part names, or take the room that it needs. Any other change
//! is made as usual, so a player walks on through its trade, and may log out or in.

use meridian_world::{
    DealId, DealPart, Edit, ExtrasPatch, ObjectId, Patch, Pledge, Properties, Proviso, Refusal,
    Reserved, Stamp,
};

use crate::{
    Answer, DealAnswer, Submission, WriterId,
    commit::Commit,
    inheritance::Inheritance,
    plan::{Plan, State},
    record::Record,
    request::Attempt,
    saved::Saved,
    serving,
};

/// No session has this name. A server's own reads do, and leave no receipt.
const DEALER: WriterId = WriterId::new(0, false);

/// Judges a part as the update that it is, and promises to make it. A second request gets the same pledge.
pub(crate) fn give(commit: &mut Commit, deal: &DealId, part: &DealPart) -> Result<Stamp, Refusal> {
    let (id, given) = (part.id, commit.stamp);
    let record = commit.open(id);
    let mut part = part.clone();
    if record.is_avatar() {
        // It may be logged out by the time that the pledge is honoured.
        part.patch.extras.get_or_insert_default().rules.is_for_avatar = true;
    }
    match record.saved.pledge() {
        Some(it) if (&it.deal, &it.part) == (deal, &part) => return Ok(it.given),
        Some(_) => return Err(Refusal::InDeal),
        None => {}
    }
    let proviso = Some(Box::new(Proviso::Expected(part.expected.clone())));
    let submission = Submission { proviso, ..Submission::new(part.change(), given.0) };
    commit.judge(attempt(&submission, given))?;
    let record = &mut commit.forest[id];
    if (record.is_avatar() || record.body.is_none()) && !outlasts_a_login(&part, record) {
        return Err(Refusal::BadDeal);
    }
    let pledge = Box::new(Pledge { deal: deal.clone(), given, part });
    record.saved.edit_dealings(|it| it.pledge = Some(pledge));
    Ok(given)
}

/// Whether all that a part names of an avatar is private or reserved. Its player's next login would replace the rest.
fn outlasts_a_login(part: &DealPart, record: &Record) -> bool {
    let reserved = Inheritance::of(record, record.pose()).whole().reserved;
    Named::by(part).properties & !reserved.properties == 0
        && (reserved.data || part.patch.data.is_none())
        && !part.detaches()
}

/// Takes just this pledge off its record, if it is still there.
pub(crate) fn take(
    commit: &mut Commit,
    deal: &DealId,
    id: ObjectId,
    given: Stamp,
) -> Option<Box<Pledge>> {
    commit.forest.get(id)?.saved.pledge().filter(|it| (&it.deal, it.given) == (deal, given))?;
    commit.forest[id].saved.edit_dealings(|it| it.pledge.take())
}

/// Makes the update of a pledge that has been taken, or else puts that back.
pub(crate) fn honour(commit: &mut Commit, pledge: Box<Pledge>) -> DealAnswer {
    if only_checks(&pledge.part) {
        return DealAnswer::Done;
    }
    let submission = Submission::new(pledge.part.change(), commit.stamp.0);
    let answer = serving::serve_own(commit, attempt(&submission, commit.stamp));
    commit.journal.note_deal(&pledge.deal);
    match answer {
        // Nothing deletes a pledged object, but a forced recovery may have left its record with none.
        Answer::Changed(Ok(_) | Err(Refusal::UnknownId), _) => DealAnswer::Done,
        _ => {
            commit.forest[pledge.part.id].saved.edit_dealings(|it| it.pledge = Some(pledge));
            DealAnswer::Later
        }
    }
}

/// Such a part takes no version, which would tell bystanders when the deal was made.
fn only_checks(part: &DealPart) -> bool {
    let mut patch = part.patch.clone();
    let mut extras = patch.extras.take().unwrap_or_default();
    extras.rules.is_for_avatar = false;
    patch == Patch::default() && *extras == ExtrasPatch::default()
}

fn attempt(submission: &Submission, born: Stamp) -> Attempt<'_> {
    Attempt { writer: DEALER, submission, player: None, replaced: None, born }
}

/// Refuses a change whose `plan` would break the pledge on its `record`.
pub(crate) fn guard(attempt: Attempt, record: &Record, plan: &Plan) -> Result<(), Refusal> {
    match record.saved.pledge() {
        Some(Pledge { part, .. }) if touches(attempt, record, part) || !leaves_room(plan, part) => {
            Err(if attempt.player().is_some() { Refusal::Reserved } else { Refusal::InDeal })
        }
        _ => Ok(()),
    }
}

fn touches(attempt: Attempt, record: &Record, part: &DealPart) -> bool {
    let (edit, pledged) = (attempt.edit(), Named::by(part));
    let (sets_data, sets_reserved, sets_owner) = match edit {
        Edit::Emit(_) => return false,
        Edit::Create(..) => return true,
        // What is reserved takes the place of whatever a player's login names.
        Edit::Login(..) if attempt.player().is_some() => return false,
        Edit::Login(_, data) => {
            (!data.is_empty(), data.extras().rules.reserved != Reserved::NONE, false)
        }
        Edit::Update(patch) => {
            let rules = patch.extras.as_ref().map(|it| &it.rules);
            let sets_reserved = rules.is_some_and(|it| it.reserved.is_some());
            (patch.data.is_some(), sets_reserved, rules.is_some_and(|it| it.owner.is_some()))
        }
        _ => return !record.is_avatar(),
    };
    let names_data = part.patch.data.is_some();
    let needs_reserved = pledged.is_for_avatar && (names_data || pledged.properties != 0);
    numbers(edit.properties()) & pledged.properties != 0
        || numbers(edit.private()) & pledged.private != 0
        || sets_data && names_data
        || sets_owner && pledged.owner
        || sets_reserved && needs_reserved
}

fn leaves_room(plan: &Plan, part: &DealPart) -> bool {
    let Some(patch) = &part.patch.extras else { return true };
    let fits = |values: &Properties, changes| {
        let mut values = values.clone();
        values.apply(changes);
        values.validate().is_ok()
    };
    let fits_saved = |saved: &Saved| {
        fits(saved.private(), &patch.rules.private)
            && saved.inheritance().is_none_or(|it| fits(&it.whole().properties, &patch.properties))
    };
    match plan {
        Plan::Emit | Plan::Delete => true,
        Plan::Private(saved) | Plan::Save(saved) => fits_saved(saved),
        Plan::Put(State { data, saved, .. }) => {
            data.iter().all(|it| fits(&it.extras().properties, &patch.properties))
                && saved.iter().all(fits_saved)
        }
    }
}

/// What a part expects or sets. There is a bit for each property.
struct Named {
    properties: u64,
    private: u64,
    owner: bool,
    is_for_avatar: bool,
}

impl Named {
    fn by(DealPart { expected, patch, .. }: &DealPart) -> Self {
        let extras = patch.extras.as_deref();
        Self {
            properties: numbers(extras.map(|it| &it.properties))
                | numbers(Some(&expected.properties)),
            private: numbers(extras.map(|it| &it.rules.private)) | numbers(Some(&expected.private)),
            owner: expected.owner.is_some() || extras.is_some_and(|it| it.rules.owner.is_some()),
            is_for_avatar: extras.is_some_and(|it| it.rules.is_for_avatar),
        }
    }
}

fn numbers(values: Option<&Properties>) -> u64 {
    values.iter().flat_map(|it| it.iter()).fold(0, |bits, (number, _)| bits | 1 << number)
}
