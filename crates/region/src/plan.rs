//! What a change would do, worked out in full before anything is altered.

use meridian_world::{
    Control, ControlChange, Data, Edit, Land, Layer, ObjectId, Patch, Pose, Properties, Refusal,
    SavedAvatar, Stamp, Version,
};

use crate::{
    forest::Forest,
    inheritance::{Inheritance, pinned_place},
    leap,
    passage::Passage,
    permit::Site,
    pins,
    placement::Placement,
    record::{Body, Record},
    request::Attempt,
    saved::Saved,
};

pub(crate) enum Plan {
    /// An event, which alters nothing.
    Emit,
    Delete,
    /// A change of nothing but private properties, which takes no version.
    Private(Saved),
    /// A grant, a revocation or rules for an avatar that is logged out.
    Save(Saved),
    /// A creation, a login or an update.
    Put(State),
}

/// An object as a change would leave it.
#[derive(PartialEq)]
pub(crate) struct State {
    pub version: Version,
    pub parent: Option<ObjectId>,
    /// Relative to the parent, if there is one.
    pub pose: Pose,
    /// Absent if they stay as they are, as for nearly every change.
    pub data: Option<Data>,
    pub saved: Option<Saved>,
    /// That of the thing which it is, or is a part of.
    pub passage: Option<Option<Box<Passage>>>,
    /// A new one for just this part.
    pub own_passage: Option<Box<Passage>>,
    /// What comes off the object first, since it would stand in the way of the change: other players' avatars,
    /// and parts that would be shifted onto a parcel. One may be named several times.
    pub left_behind: Vec<ObjectId>,
    /// A lock keeps it on its parent, though whoever hung it there has lost the right to.
    pub is_kept_on: bool,
}

impl Plan {
    /// The record must be in `forest`, as must any parent, and must [admit](admits) the change.
    #[inline]
    pub fn of(
        attempt: Attempt,
        record: &Record,
        forest: &Forest,
        Site { land, stamp, .. }: Site,
    ) -> Result<Self, Refusal> {
        let edit = attempt.edit();
        let access = edit.extras_patch().and_then(|patch| patch.access);
        let mut saved = access.map(|access| record.saved.after(access)).transpose()?;
        if let (Edit::Update(_), Some(private)) = (edit, edit.private()) {
            saved = Some(saved.as_ref().unwrap_or(&record.saved).with_private(private)?);
        }
        let (pose, data) = match (edit, &record.body) {
            (Edit::Update(patch), body) if patch.is_private() || attempt.sets_nothing() => {
                let is_for_avatar = patch.extras.as_ref().is_some_and(|it| it.rules.is_for_avatar);
                if is_for_avatar && body.is_some() && !record.is_avatar() {
                    return Err(Refusal::WrongKind);
                }
                return Ok(Self::Private(saved.unwrap_or_else(|| record.saved.clone())));
            }
            (Edit::Emit(_), _) => return Ok(Self::Emit),
            (&Edit::DeleteInArea(area), _) if !forest.stands_in(attempt.id(), area) => {
                return Err(Refusal::WrongVersion);
            }
            (
                Edit::Delete
                | Edit::DeleteWithChildren
                | Edit::DeleteInTerm { .. }
                | Edit::DeleteInArea(_),
                _,
            ) => {
                return Ok(Self::Delete);
            }
            (Edit::Update(patch), None) if SavedAvatar::takes(patch) => {
                let inheritance = inheritance_after(attempt, patch, record, stamp)?;
                let saved = saved.as_ref().unwrap_or(&record.saved);
                return Ok(Self::Save(saved.with_inheritance(inheritance)));
            }
            (Edit::Update(_), None) => {
                return saved.map(Self::Save).ok_or(Refusal::UnknownId);
            }
            (Edit::Update(patch), Some(body)) => {
                let mut data =
                    (edit.sets_data() || attempt.displaces(record)).then(|| body.data.clone());
                data.iter_mut().for_each(|data| withdraw_earlier_pin(edit, record, data));
                data.iter_mut().try_for_each(|data| apply_patch(patch, edit, data))?;
                if body.login.is_some_and(|it| !it.is_player) {
                    let inheritance = Inheritance::of(record, None)
                        .following(patch, record.saved.next_date(stamp))?;
                    saved =
                        Some(saved.as_ref().unwrap_or(&record.saved).with_inheritance(inheritance));
                }
                (patch.applied_to(body.pose), data)
            }
            (Edit::Create(pose, data) | Edit::Login(pose, data), _) => {
                saved = Some(saved_after_birth(attempt, forest, land)?);
                (*pose, Some(first_data(attempt, data, forest)))
            }
        };
        let version = version_after(record, attempt);
        let passage = (attempt.player().is_none() && edit.is_a_move()).then_some(None);
        let mut state = State {
            version,
            parent: None,
            pose,
            data,
            saved,
            passage,
            own_passage: None,
            left_behind: Vec::new(),
            is_kept_on: false,
        };
        state.complete(attempt, record, forest, land)?;
        Inheritance::left_by(&state, record).map_or(Ok(()), |it| it.check_room())?;
        Ok(Self::Put(state))
    }
}

/// A pin names its layer for the avatar too, but a camera stays a camera.
fn apply_patch(patch: &Patch, edit: &Edit, data: &mut Data) -> Result<(), Refusal> {
    if edit.pin().is_none() || data.extras().layer != Layer::CAMERA {
        return patch.apply_to_data(data);
    }
    let mut patch = patch.clone();
    patch.extras.iter_mut().for_each(|it| it.layer = None);
    patch.apply_to_data(data)
}

fn withdraw_earlier_pin(edit: &Edit, record: &Record, data: &mut Data) {
    if let Some(earlier) = edit.pin().and(record.saved.pin()) {
        data.edit_extras(|extras| extras.settings.layers.set(earlier, false));
    }
}

/// What is saved for the next login of an avatar that is logged out, once a service has updated it.
fn inheritance_after(
    attempt: Attempt,
    patch: &Patch,
    record: &Record,
    now: Stamp,
) -> Result<Inheritance, Refusal> {
    let inheritance = Inheritance::after(record, patch, record.saved.next_date(now))?;
    // An import puts back what its file has, whatever that is.
    let movement = patch.extras.as_ref().and_then(|it| it.rules.movement);
    if !attempt.is_an_imports()
        && movement.is_some_and(|it| it.is_halted())
        && inheritance.place().is_none()
    {
        // The next login could name any place.
        return Err(Refusal::UnknownId);
    }
    Ok(inheritance)
}

/// The `data` of a creation or a login, as its object is to have it.
fn first_data(attempt: Attempt, data: &Data, forest: &Forest) -> Data {
    let (mut data, record) = (data.clone(), &forest[attempt.id()]);
    data.edit_extras(|extras| {
        extras.is_avatar = matches!(attempt.edit(), Edit::Login(..));
        // A service's login may name another private layer, and so may a player's creation.
        let is_players_login = extras.is_avatar && attempt.player().is_some();
        if extras.layer == Layer::PUBLIC || is_players_login && extras.layer.is_private() {
            extras.layer = pins::at_birth(attempt, forest).unwrap_or(extras.layer);
        }
        extras.settings.layers = record.saved.spare(&extras.settings.layers);
        extras.rules.edit(|rules| rules.private = Properties::NONE);
    });
    data
}

/// What stays saved once an object has been created, or an avatar has logged in.
fn saved_after_birth(attempt: Attempt, forest: &Forest, land: &Land) -> Result<Saved, Refusal> {
    let record = &forest[attempt.id()];
    let is_login = matches!(attempt.edit(), Edit::Login(..));
    let saved = match attempt.player().filter(|_| is_login) {
        Some(player) => record.saved.after_login_of(player),
        None if !is_login => record.saved.revocations_alone(),
        None => record
            .saved
            .with_inheritance(Inheritance::at_login(attempt, forest, land).for_its_player()),
    };
    match attempt.edit().private() {
        Some(private) => saved.with_private(private),
        None => Ok(saved),
    }
}

impl State {
    /// Adds what follows from the change besides the values that it names.
    #[inline]
    fn complete(
        &mut self,
        attempt: Attempt,
        record: &Record,
        forest: &Forest,
        land: &Land,
    ) -> Result<(), Refusal> {
        let (edit, version) = (attempt.edit(), self.version);
        if let Some((data, change)) = self.data.as_mut().zip(change_of_control(edit, record)) {
            let control = change.applied_to(data.extras().control, version);
            data.edit_extras(|extras| extras.control = control);
        }
        if let Some(data) = self.data.as_mut().filter(|_| leap::acknowledges(edit, record)) {
            data.edit_extras(|it| it.rules.edit(|rules| rules.unacknowledged_move = None));
        }
        if let Some(data) = self.data.as_mut().filter(|_| attempt.displaces(record)) {
            data.edit_extras(|it| it.rules.edit(|rules| rules.unacknowledged_move = Some(version)));
        }
        if let Edit::Login(..) = edit {
            self.inherit(attempt, forest, land)?;
        }
        if record.concerns_group(edit) && pinned_place(attempt, forest, land).is_none() {
            self.hang(attempt, forest, land)?;
        }
        if let (Edit::Login(..), Some(_)) = (edit, &record.body) {
            self.keep_hidden_what_is_carried(attempt, forest);
        }
        Ok(())
    }

    /// Gives an avatar that logs in what outlives a login.
    fn inherit(&mut self, attempt: Attempt, forest: &Forest, land: &Land) -> Result<(), Refusal> {
        let data = self.data.as_mut().expect("a login sets the data");
        if forest[attempt.id()].body.as_ref().is_some_and(|it| it.data.extras().is_featured) {
            data.edit_extras(|extras| extras.is_featured = true);
        }
        Inheritance::at_login(attempt, forest, land).pass_to(
            self,
            attempt,
            forest[attempt.id()].saved.pledge(),
        )
    }

    /// Gives it the parent, the pose and the layer that follow from the change's attachment.
    fn hang(&mut self, attempt: Attempt, forest: &Forest, land: &Land) -> Result<(), Refusal> {
        let (id, edit) = (attempt.id(), attempt.edit());
        let old = forest[id].body.as_ref().map(|body| &body.data);
        let mut data = self.data.take().or_else(|| old.cloned()).unwrap_or_default();
        let mut placement = Placement::of(&attempt.submission.change, forest, land)?;
        self.left_behind = placement.check(id, forest, attempt.player())?;
        let Control { holder, .. } = data.extras().control;
        if edit.attachment().parent.is_none()
            && forest.comes_off_for(id, holder, &data.extras().rules.owner)
        {
            // No player may change the parent of a thing whose place is locked.
            self.is_kept_on = attempt.player().is_some() && forest[id].rules().reserved.place;
            if !self.is_kept_on {
                placement = placement.detached(forest, land);
            }
        }
        let Placement { parent, place, rotation } = placement;
        if parent != data.parent() {
            // Only an update gets here, since the data of a creation or a login names its parent.
            let is_detached = parent.is_none() && edit.layer().is_none();
            let layer = if is_detached {
                let granted = Some(&data.extras().settings.layers);
                forest.layer_once_detached(id, attempt.player(), granted)
            } else {
                data.extras().layer
            };
            data.edit_extras(|extras| (extras.parent, extras.layer) = (parent, layer));
        }
        (self.parent, self.pose) = (parent, Pose { place, rotation, ..self.pose });
        self.data = Some(data).filter(|it| Some(it) != old || matches!(edit, Edit::Login(..)));
        Ok(())
    }

    /// A login that names no layer is public. But a player must be able to log in again whatever
    /// its avatar carries, and may not reveal all of that. Then the avatar stays on its layer.
    fn keep_hidden_what_is_carried(&mut self, attempt: Attempt, forest: &Forest) {
        let (id, seen) = (attempt.id(), forest.group_layer(attempt.id()));
        if let Some((data, player)) = self.data.as_mut().zip(attempt.player())
            && (self.parent, data.extras().layer) == (None, Layer::PUBLIC)
            && seen.is_private()
            && !forest.may_follow(id, Layer::PUBLIC, Some(player))
        {
            data.edit_extras(|extras| extras.layer = seen);
        }
    }
}

/// What an edit does to control. A change of owner ends the holder's term, unless it names control itself.
#[inline]
fn change_of_control(edit: &Edit, record: &Record) -> Option<ControlChange> {
    edit.control().or_else(|| {
        let owner = edit.extras_patch()?.rules.owner.as_ref()?;
        record.tenure().filter(|_| *owner != record.rules().owner).map(ControlChange::Release)
    })
}

/// The version that a change gives. Each move that it stands for has a version too, which nobody will
/// ever be sent.
#[inline]
pub(crate) fn version_after(record: &Record, attempt: Attempt) -> Version {
    let skipped = attempt.replaced.map_or(0, |replaced| replaced.len() as u64);
    Version(record.version.0 + skipped).next()
}

/// Checks all that a change needs of its own record, wherever it would leave the object.
#[inline(always)]
pub(crate) fn admits(record: &Record, attempt: Attempt) -> Result<(), Refusal> {
    let (submission, edit) = (attempt.submission, attempt.edit());
    submission.veto.map_or(Ok(()), Err)?;
    let is_logged_out = record.body.is_none()
        && (edit.lone_access().is_some()
            || matches!(edit, Edit::Update(patch) if SavedAvatar::takes(patch)));
    if !matches!(edit, Edit::Create(..) | Edit::Login(..)) && !is_logged_out {
        let body = record.body.as_ref().ok_or(Refusal::UnknownId)?;
        if submission.as_avatar && body.login.is_none_or(|it| it.writer != attempt.writer) {
            return Err(Refusal::Superseded);
        }
        if submission.as_avatar
            && body.data.extras().rules.unacknowledged_move.is_some()
            && edit.is_a_move()
            && !leap::acknowledges(edit, record)
        {
            return Err(Refusal::Moved);
        }
        // A camera that has an area moves only with it, and no other is given one.
        if edit.place().is_some() && edit.area().is_some() != body.data.extras().area.is_some() {
            return Err(Refusal::BadArea);
        }
    }
    if submission.change.expected.is_some_and(|expected| expected != record.known_version()) {
        return Err(Refusal::WrongVersion);
    }
    // While an object has a holder, no other player may change it, not even the one whose id it is.
    if attempt.player().is_some() && record.tenure().is_some() && edit.control().is_none() {
        return Err(Refusal::NotInControl);
    }
    match (edit, &record.body) {
        (Edit::Create(..), Some(_)) | (Edit::Login(..), Some(Body { login: None, .. })) => {
            Err(Refusal::DuplicateId)
        }
        // The id is still its avatar's.
        (Edit::Create(..), None) if record.awaits_a_login() => Err(Refusal::WrongKind),
        _ => Ok(()),
    }
}
