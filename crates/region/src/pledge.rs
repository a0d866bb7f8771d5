//! Giving, keeping and honouring a [`Pledge`].
//!
//! While a record is pledged, no change may set what its part names, depend on what that will set, or take the room that
//! it needs. Any other change is made as usual, so a player walks on through its trade, and may log out or in.

use meridian_world::{
    DealId, DealPart, Edit, Expected, ExtrasPatch, ObjectId, Patch, Pledge, Properties, Proviso,
    Refusal, Reserved, Stamp, Version,
};

use crate::{
    Answer, DealAnswer, DealCheck, Effects, Stretch, Submission, WriterId,
    commit::Commit,
    dealings::Dealings,
    inheritance::Inheritance,
    plan::{Plan, State},
    record::Record,
    request::Attempt,
    saved::Saved,
    serving,
};

/// No session has this name. A server's own reads do, and leave no receipt.
const DEALER: WriterId = WriterId::new(0, false);

/// What may happen to a pledge.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PledgeEvent {
    /// Its part's condition holds.
    Given,
    /// No verdict makes it.
    Dropped,
    /// Its part has been made, with this answer. One that only checks has none.
    Honoured(Option<Version>),
    /// Its part was refused, which no rule should allow. It is kept and tried again, unless its object is gone.
    Refused(Refusal),
}

/// Judges a part as the update that it is, and promises to make it. A second request gets the same pledge.
pub(crate) fn give(
    commit: &mut Commit<impl Effects>,
    deal: &DealId,
    part: &DealPart,
    stretch: Stretch,
) -> Result<Stamp, Refusal> {
    let (id, given) = (part.id, commit.stamp);
    let record = commit.open(id);
    let mut part = part.clone();
    if record.is_avatar() {
        // It may be logged out by the time that the pledge is honoured.
        part.patch.extras.get_or_insert_default().rules.is_for_avatar = true;
    }
    match record.saved.pledge() {
        Some(it) if (&it.deal, &it.part) == (deal, &part) => return Ok(it.given),
        Some(_) => {
            DealCheck::start_for(commit, id);
            return Err(Refusal::InDeal);
        }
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
    commit.effects.pledged(&pledge, PledgeEvent::Given);
    record.saved.edit_dealings(|it| (it.pledge, it.stretch) = (Some(pledge), stretch));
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
    commit: &mut Commit<impl Effects>,
    deal: &DealId,
    id: ObjectId,
    given: Stamp,
) -> Option<Box<Pledge>> {
    commit.forest.get(id)?.saved.pledge().filter(|it| (&it.deal, it.given) == (deal, given))?;
    commit.forest[id].saved.edit_dealings(Dealings::take_pledge)
}

/// Makes the update of a pledge that has been taken, or else puts that back.
pub(crate) fn honour(commit: &mut Commit<impl Effects>, pledge: Box<Pledge>) -> DealAnswer {
    if only_checks(&pledge.part) {
        commit.effects.pledged(&pledge, PledgeEvent::Honoured(None));
        return DealAnswer::Done;
    }
    // One command may expire avatars and finish many deals, and each is a step with an author of its own.
    commit.write_journal();
    let submission = Submission::new(pledge.part.change(), commit.stamp.0);
    commit.journal.note_deal(DEALER, &pledge.deal);
    let answer = serving::serve_own(commit, attempt(&submission, commit.stamp));
    commit.write_journal();
    if let Answer::Changed(outcome, _) = answer {
        let event = outcome.map_or_else(PledgeEvent::Refused, |it| PledgeEvent::Honoured(Some(it)));
        commit.effects.pledged(&pledge, event);
    }
    match answer {
        Answer::Changed(Ok(_), _) => DealAnswer::Done,
        // Nothing deletes a pledged object, but a forced recovery may have left its record with none.
        Answer::Changed(Err(Refusal::UnknownId), _) => DealAnswer::Lost,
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

/// Refuses a service's change whose condition is on anything that the pledge on its `record` will set. The deal may have been
/// made already, and its other parts seen, so the value that is here says nothing.
#[inline]
pub(crate) fn guard_condition(attempt: Attempt, record: &Record) -> Result<(), Refusal> {
    let Some(Pledge { part, .. }) = record.saved.pledge().filter(|_| attempt.player().is_none())
    else {
        return Ok(());
    };
    let Submission { change, proviso, .. } = attempt.submission;
    let is_on_a_value = matches!(proviso.as_deref(), Some(Proviso::Expected(expected))
        if Named::expected_by(expected).overlaps(&Named::set_by(&part.patch)));
    let is_on_the_version =
        change.expected.is_some() && !only_checks(part) && !part.patch.is_private();
    if is_on_a_value || is_on_the_version { Err(Refusal::InDeal) } else { Ok(()) }
}

/// Refuses a change whose `plan` would break the pledge on its `record`.
#[inline]
pub(crate) fn guard(attempt: Attempt, record: &Record, plan: &Plan) -> Result<(), Refusal> {
    match record.saved.pledge() {
        Some(Pledge { part, .. })
            if touches(attempt, record, part) || !leaves_room(plan, record, part) =>
        {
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

fn leaves_room(plan: &Plan, record: &Record, part: &DealPart) -> bool {
    let Some(patch) = &part.patch.extras else { return true };
    let fits_saved = |saved: &Saved| {
        fits(saved.private(), &patch.rules.private)
            && saved.inheritance().is_none_or(|it| fits(&it.whole().properties, &patch.properties))
    };
    match plan {
        Plan::Emit | Plan::Delete => true,
        Plan::Private(saved) | Plan::Save(saved) => fits_saved(saved),
        Plan::Put(state @ State { data, saved, .. }) => {
            data.iter().all(|it| fits(&it.extras().properties, &patch.properties))
                && saved.iter().all(fits_saved)
                && Inheritance::left_by(state, record)
                    .is_none_or(|it| fits(&it.whole().properties, &patch.properties))
        }
    }
}

/// Whether there is room for some `changes` beside these `values`.
pub(crate) fn fits(values: &Properties, changes: &Properties) -> bool {
    let mut values = values.clone();
    values.apply(changes);
    values.validate().is_ok()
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
        let (expected, set) = (Self::expected_by(expected), Self::set_by(patch));
        Self {
            properties: expected.properties | set.properties,
            private: expected.private | set.private,
            owner: expected.owner || set.owner,
            ..set
        }
    }

    fn expected_by(Expected { owner, properties, private }: &Expected) -> Self {
        let (properties, private) = (numbers(Some(properties)), numbers(Some(private)));
        Self { properties, private, owner: owner.is_some(), is_for_avatar: false }
    }

    fn set_by(patch: &Patch) -> Self {
        let extras = patch.extras.as_deref();
        Self {
            properties: numbers(extras.map(|it| &it.properties)),
            private: numbers(extras.map(|it| &it.rules.private)),
            owner: extras.is_some_and(|it| it.rules.owner.is_some()),
            is_for_avatar: extras.is_some_and(|it| it.rules.is_for_avatar),
        }
    }

    fn overlaps(&self, other: &Self) -> bool {
        self.properties & other.properties != 0
            || self.private & other.private != 0
            || self.owner && other.owner
    }
}

fn numbers(values: Option<&Properties>) -> u64 {
    values.iter().flat_map(|it| it.iter()).fold(0, |bits, (number, _)| bits | 1 << number)
}
