//! All that is known of one id, and how a change alters it.

use meridian_world::{
    Attachment, Bounds, Control, ControlChange, Data, Edit, Land, Layer, Layers,
    MAX_GROUP_RADIUS_MM, Object, ObjectId, Offset, Outcome, Place, Pose, Refusal, RegionId,
    Rotation, Stamp, Tenure, Version,
};
use serde::{Deserialize, Serialize};

use crate::{
    Departure, Operation, Pace, Request, Transition, WriterId, format1,
    gait::{self, Gait},
    group::Links,
    handoff::MAX_HANDOFFS,
    placement::Placement,
    receipts::Receipts,
    recent_events::RecentEvents,
    revocations::Revocations,
};

/// An id's object, or what remains of it after a deletion.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Record {
    pub version: Version,
    pub body: Option<Body>,
    pub receipts: Receipts,
    /// Present if the object has ever had a cap on its speed.
    gait: Option<Box<Gait>>,
    /// Present if it has ever had children, or been handed off in a group.
    pub links: Option<Box<Links>>,
    revocations: Revocations,
    pub events: RecentEvents,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Body {
    pub pose: Pose,
    pub data: Data,
    /// Present if the object is an avatar.
    pub login: Option<Login>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Login {
    pub writer: WriterId,
    pub silent_sweeps: u8,
}

impl Body {
    fn new(pose: Pose, mut data: Data, login: Option<Login>) -> Self {
        data.edit_extras(|extras| extras.is_avatar = login.is_some());
        Self { pose, data, login }
    }
}

impl Record {
    /// The region in which this record belongs, unless it goes wherever its root does.
    #[inline]
    pub fn residence(&self, id: ObjectId, land: &Land) -> Option<RegionId> {
        let Some(body) = &self.body else { return Some(land.home_of(id)) };
        body.data.parent().is_none().then(|| land.region_at(body.pose.place))
    }

    /// Rises with each change and each handoff, so it says which of two pointers is the newer.
    pub fn progress(&self) -> Version {
        Version(self.version.0.saturating_add(self.links.as_ref().map_or(0, |it| it.handoffs)))
    }

    #[inline]
    pub fn parent(&self) -> Option<ObjectId> {
        self.body.as_ref()?.data.parent()
    }

    /// How far it is from its parent, if it has one.
    pub fn offset_mm(&self) -> u32 {
        self.pose().map_or(0, |pose| Offset::from(pose.place).length_mm())
    }

    #[inline]
    pub fn children(&self) -> &[ObjectId] {
        self.links.as_ref().map_or(&[], |links| &links.children)
    }

    pub fn links_mut(&mut self) -> &mut Links {
        self.links.get_or_insert_default()
    }

    #[inline]
    pub fn is_in_group(&self) -> bool {
        self.parent().is_some() || !self.children().is_empty()
    }

    #[inline]
    pub fn is_root(&self) -> bool {
        !self.children().is_empty() && self.parent().is_none()
    }

    /// Whether `edit` needs to look at other objects. A root's move doesn't.
    #[inline]
    pub fn concerns_group(&self, edit: &Edit) -> bool {
        (self.parent().is_some() && edit.takes_a_version())
            || edit.attachment() != Attachment::default()
            || (edit.is_deletion() && !self.children().is_empty())
    }

    /// The bounds of a root's group, or of an object on its own.
    pub fn bounds(&self) -> Option<Bounds> {
        self.pose().map(|pose| self.bounds_at(pose))
    }

    /// What they would be if it had this pose.
    pub fn bounds_at(&self, pose: Pose) -> Bounds {
        let below = self.links.as_ref().filter(|it| !it.children.is_empty());
        let (size_mm, radius_mm) = below.map_or((0, 0), |it| (it.size_mm, it.radius_mm));
        Bounds { place: pose.place, size_mm: size_mm.max(pose.size_mm), radius_mm }
    }

    pub fn fits(&self, land: &Land) -> bool {
        let are_sound = |links: &Links| {
            (self.body.is_some() || links.children.is_empty())
                && links.handoffs < MAX_HANDOFFS
                && links.former.is_none_or(|it| {
                    it.offset.length_mm() <= MAX_GROUP_RADIUS_MM && it.layer != Layer::CAMERA
                })
        };
        self.body.iter().all(|body| body.pose.fits_with(&body.data, land))
            && self.links.as_deref().is_none_or(are_sound)
            && self.events.all().iter().all(|event| event.fits(land))
            && self.gait.iter().all(|gait| land.contains(gait.place))
    }

    pub fn pose(&self) -> Option<Pose> {
        self.body.as_ref().map(|body| body.pose)
    }

    pub fn object(&self, id: ObjectId) -> Option<Object> {
        let Body { pose, data, .. } = self.body.as_ref()?;
        Some(Object { id, version: self.version, pose: *pose, data: data.clone() })
    }

    pub fn is_avatar(&self) -> bool {
        self.body.as_ref().is_some_and(|body| body.login.is_some())
    }

    /// The step that brought the record to its present state, as if it had just arrived.
    pub fn arrival(&self, id: ObjectId, departure: Option<Departure>) -> Transition<'_> {
        let after = self.body.as_ref().map(|body| (body.pose, &body.data));
        Transition {
            id,
            version: self.version,
            before: None,
            after,
            sets_data: true,
            events: self.events.all(),
            departure,
            group: None,
        }
    }

    /// Checks all that a change needs of its writer and of this record, wherever it leaves the object.
    #[inline]
    pub fn admits(&self, &Request { writer, ref operation, .. }: &Request) -> Result<(), Refusal> {
        let Operation::Change { ref change, as_avatar, veto, .. } = *operation else {
            return Ok(());
        };
        veto.map_or(Ok(()), Err)?;
        let is_logged_out = self.body.is_none() && change.edit.lone_access().is_some();
        if !matches!(change.edit, Edit::Create(..) | Edit::Login(..)) && !is_logged_out {
            let body = self.body.as_ref().ok_or(Refusal::UnknownId)?;
            if as_avatar && body.login.is_none_or(|login| login.writer != writer) {
                return Err(Refusal::Superseded);
            }
            // A camera that has an area moves only with it, and no other is given one.
            let has_area = body.data.extras().area.is_some();
            if change.edit.place().is_some() && change.edit.area().is_some() != has_area {
                return Err(Refusal::BadArea);
            }
        }
        if change.expected.is_some_and(|expected| expected != self.version) {
            return Err(Refusal::WrongVersion);
        }
        if writer.is_player() {
            self.check_player(&change.edit)?;
        }
        match (&change.edit, &self.body) {
            (Edit::Create(..), Some(_)) | (Edit::Login(..), Some(Body { login: None, .. })) => {
                Err(Refusal::DuplicateId)
            }
            _ => Ok(()),
        }
    }

    /// Makes a change whole, or refuses it and changes nothing.
    ///
    /// The id may have had an earlier record, which ended at a version no higher than `collected`.
    /// One that [concerns a group](Self::concerns_group) comes with where the object was in the
    /// world, and how it is to hang.
    #[inline]
    pub fn change(
        &mut self,
        request: &Request,
        collected: Version,
        in_group: Option<(Option<Place>, Placement)>,
    ) -> Outcome {
        let Request { writer, ref operation, .. } = *request;
        let Operation::Change { ref change, as_avatar, ref pace, .. } = *operation else {
            unreachable!("only a change is made")
        };
        if as_avatar {
            _ = self.touch(writer);
        }
        self.admits(request)?;
        let access = change.edit.extras_patch().and_then(|patch| patch.access);
        let revocations = access.map(|access| self.revocations.after(access)).transpose()?;
        // What a player's object carries along would otherwise escape the caps.
        if let Some(pace) = pace.as_deref().filter(|_| as_avatar || !self.children().is_empty()) {
            self.travel(&change.edit, in_group, *pace)?;
        }
        match (&change.edit, &mut self.body) {
            (Edit::Create(pose, data), _) => self.body = Some(Body::new(*pose, data.clone(), None)),
            (Edit::Login(pose, data), _) => {
                let login = Some(Login { writer, silent_sweeps: 0 });
                let mut data = data.clone();
                if self.revocations.layers().is_some() {
                    let spared = self.revocations.spare(&data.extras().settings.layers);
                    data.edit_extras(|extras| extras.settings.layers = spared);
                }
                self.body = Some(Body::new(*pose, data, login));
            }
            (Edit::Update(patch), Some(body)) => {
                patch.apply_to_data(&mut body.data)?;
                body.pose = patch.applied_to(body.pose);
            }
            (Edit::Update(_), None) => {}
            (Edit::Emit(_), _) => return Ok(self.version),
            _ => return Ok(self.delete()),
        }
        if let Some((_, Placement { parent, place, rotation, .. })) = in_group {
            self.hang(parent, place, rotation);
        }
        if self.version == Version(0) {
            self.version = collected;
        }
        if let Some(revocations) = revocations {
            self.revocations = revocations;
        }
        // Each move that it stands for has a version too, which nobody will ever be sent.
        self.version.0 += request.replaced.as_ref().map_or(0, |replaced| replaced.len() as u64);
        let version = self.take_version();
        change.edit.control().into_iter().for_each(|control| self.change_control(control));
        Ok(version)
    }

    /// Holds a move to the caps. A service or a vehicle may have taken the object anywhere since its
    /// last, so that is counted from where it is, or else from where it was deleted.
    fn travel(
        &mut self,
        edit: &Edit,
        in_group: Option<(Option<Place>, Placement)>,
        pace: Pace,
    ) -> Result<(), Refusal> {
        let (from, to) = match in_group {
            Some((from, placement)) => (from, Some(placement.world)),
            None => (self.pose().map(|pose| pose.place), edit.place()),
        };
        let swing_mm = self.swing_mm(edit);
        let Some(to) = to.or(from.filter(|_| swing_mm > 0)) else { return Ok(()) };
        let gait = self.gait.get_or_insert_with(|| Gait::new(to).into());
        gait.place = from.unwrap_or(gait.place);
        if gait.try_move(to, swing_mm, pace) { Ok(()) } else { Err(Refusal::OverLimit) }
    }

    /// How far `edit` may move the object's descendants by turning it.
    fn swing_mm(&self, edit: &Edit) -> u64 {
        let (Some(links), Some(from)) = (&self.links, self.pose()) else { return 0 };
        let to = match edit {
            Edit::Update(patch) => patch.applied_to(from),
            Edit::Login(pose, _) => *pose,
            _ => from,
        };
        gait::swing_mm(from.rotation, to.rotation, links.radius_mm)
    }

    /// Deletes an object that has neither parent nor children, and returns the deletion's version.
    pub fn delete(&mut self) -> Version {
        if let (Some(gait), Some(body)) = (&mut self.gait, self.body.take()) {
            gait.place = body.pose.place;
        }
        self.take_version()
    }

    pub fn take_version(&mut self) -> Version {
        self.version = self.version.next();
        self.version
    }

    /// Gives the object a parent or none, and a place and rotation that go with that.
    pub fn hang(&mut self, parent: Option<ObjectId>, place: Place, rotation: Rotation) {
        let Some(body) = &mut self.body else { return };
        body.pose = Pose { place, rotation, ..body.pose };
        if body.data.parent() != parent {
            body.data.edit_extras(|extras| extras.parent = parent);
        }
    }

    /// Its own layer, which counts only while it has no parent.
    pub fn layer(&self) -> Layer {
        self.body.as_ref().map_or(Layer::PUBLIC, |body| body.data.extras().layer)
    }

    pub fn set_layer(&mut self, layer: Layer) {
        self.body.iter_mut().for_each(|body| body.data.edit_extras(|extras| extras.layer = layer));
    }

    /// It has been taken off a group on this layer. What was hidden stays so, but a rider is as it was
    /// before it boarded.
    pub fn inherit(&mut self, layer: Layer) {
        if layer.is_private() && !self.is_avatar() {
            self.set_layer(layer);
        }
    }

    /// The answer to a change that names a term in which its player has no control. Receipts from
    /// before `horizon` may be gone.
    ///
    /// No copy of such a change can ever be made, so it needs no receipt. Any player may send one
    /// to any id, and must neither fill the receipts of others nor learn whether the id is in use.
    pub fn fence(
        record: Option<&Self>,
        edit: &Edit,
        (writer, sequence, born): (WriterId, u64, Stamp),
        horizon: Stamp,
    ) -> Option<Outcome> {
        let nothing = Self::default();
        let record = record.unwrap_or(&nothing);
        edit.control().filter(|it| !it.is_allowed_by(&record.control()))?;
        Some(match record.receipts.recall(writer, sequence, born) {
            None if born < horizon => Err(Refusal::Forgotten),
            None | Some(Err(Refusal::Unavailable)) => Err(Refusal::NotInControl),
            Some(outcome) => outcome,
        })
    }

    /// What only the record can tell of whether a player may make `edit`.
    fn check_player(&self, edit: &Edit) -> Result<(), Refusal> {
        if self.tenure().is_some() && edit.control().is_none() {
            return Err(Refusal::NotInControl);
        }
        // A player's session has judged the layer of any object but an avatar.
        let Some(layer) = edit.layer().filter(|&layer| layer != Layer::CAMERA) else {
            return Ok(());
        };
        let may_see = match (edit, &self.body) {
            (Edit::Login(_, data), _) => {
                self.revocations.spare(&data.extras().settings.layers).allow(layer)
            }
            (_, Some(Body { login: Some(_), data, .. })) => {
                data.extras().settings.layers.allow(layer)
            }
            _ => true,
        };
        if may_see { Ok(()) } else { Err(Refusal::Forbidden) }
    }

    pub fn control(&self) -> Control {
        self.body.as_ref().map_or(Control::NONE, |body| body.data.extras().control)
    }

    /// The holder and its term, if the object has a holder.
    pub fn tenure(&self) -> Option<Tenure> {
        let Control { holder, term, .. } = self.control();
        Some(Tenure { avatar: holder?, term })
    }

    /// Applies `change` as a part of the version that has just been made.
    fn change_control(&mut self, change: ControlChange) {
        let control = change.applied_to(self.control(), self.version);
        if let Some(body) = self.body.as_mut().filter(|it| it.data.extras().control != control) {
            body.data.edit_extras(|extras| extras.control = control);
        }
    }

    /// Takes control from a holder that has gone. That takes a version.
    pub fn end_tenure(&mut self, tenure: Tenure) {
        self.take_version();
        self.change_control(ControlChange::Release(tenure));
    }

    #[cfg(feature = "planted-bugs")]
    pub fn forget_revocations(&mut self) {
        self.revocations = Revocations::default();
    }

    pub fn revoked(&self) -> Option<&Layers> {
        self.revocations.layers()
    }

    /// Notes that `writer` is still there, if this is still its avatar.
    pub fn touch(&mut self, writer: WriterId) -> Result<(), Refusal> {
        let body = self.body.as_mut().ok_or(Refusal::UnknownId)?;
        let login = body.login.as_mut().filter(|login| login.writer == writer);
        login.ok_or(Refusal::Superseded)?.silent_sweeps = 0;
        Ok(())
    }

    /// Drops the receipts from before `horizon`, and says whether the whole record may go.
    pub fn forget_before(&mut self, horizon: Stamp, now: Stamp) -> bool {
        // However long an avatar stands still, its session must be told if it is taken over.
        if let Some(Body { login: Some(login), .. }) = &self.body {
            self.receipts.renew(login.writer, now);
        }
        self.receipts.forget_before(horizon);
        self.events.trim(now);
        self.body.is_none() && self.revoked().is_none() && self.receipts.are_covered_by(horizon)
    }

    /// Counts one more silent sweep against an avatar, and returns the count.
    pub fn count_silence(&mut self) -> Option<u8> {
        let login = self.body.as_mut()?.login.as_mut()?;
        login.silent_sweeps = login.silent_sweeps.saturating_add(1);
        Some(login.silent_sweeps)
    }
}

impl From<format1::Record> for Record {
    fn from(old: format1::Record) -> Self {
        let body = old.body.map(|format1::Body { pose, data, login }| {
            let login = login.map(|(writer, silent_sweeps)| Login { writer, silent_sweeps });
            Body::new(pose, data.into(), login)
        });
        let gait = old.gait.map(|gait| Box::new(gait.into()));
        Self { version: old.version, body, receipts: old.receipts.into(), gait, ..Self::default() }
    }
}
