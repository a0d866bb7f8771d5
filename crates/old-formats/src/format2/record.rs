//! One id's record in format 2, and how a change altered it.

use meridian_world::{
    Attachment, Blob, Bounds, Control, ControlChange, Data, Edit, Land, Layer, ObjectId, Offset,
    Outcome, Place, Pose, Refusal, RegionId, Rotation, Stamp, Tenure, Version,
};
use serde::{Deserialize, Serialize};

use super::{
    command::{Pace, Request, Retry, Submission},
    groups::Placement,
};
use crate::{
    WriterId,
    receipts::{Receipt, Receipts},
    saved::Saved as Revocations,
};

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub version: Version,
    pub body: Option<Body>,
    pub receipts: Receipts,
    pub gait: Option<Box<Gait>>,
    pub links: Option<Box<Links>>,
    pub revocations: Revocations,
    pub events: Events,
}

/// Events last for a second, so none outlasts an upgrade, and they are only read past.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Option<Vec<Event>>", into = "Option<Vec<Event>>")]
pub(crate) struct Events;
type Event = ((Stamp, u32), Pose, Layer, Option<Bounds>, Blob, Option<u32>);

impl From<Option<Vec<Event>>> for Events {
    fn from(_: Option<Vec<Event>>) -> Self {
        Self
    }
}

impl From<Events> for Option<Vec<Event>> {
    fn from(_: Events) -> Self {
        None
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Body {
    pub pose: Pose,
    pub data: Data,
    /// An avatar's writer, and for how many sweeps it has been silent.
    pub login: Option<(WriterId, u8)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gait {
    pub place: Place,
    pub walked_until: Stamp,
    pub teleported_at: Stamp,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Links {
    pub children: Vec<ObjectId>,
    pub size_mm: u32,
    pub radius_mm: u32,
    pub handoffs: u64,
    pub former: Option<Former>,
}

/// How an object hung before a census.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Former {
    pub parent: ObjectId,
    pub offset: Offset,
    pub rotation: Rotation,
    pub layer: Layer,
    pub version: u32,
}

impl Body {
    pub fn new(pose: Pose, mut data: Data, login: Option<(WriterId, u8)>) -> Self {
        data.edit_extras(|extras| extras.is_avatar = login.is_some());
        Self { pose, data, login }
    }
}

impl Record {
    pub fn residence(&self, id: ObjectId, land: &Land) -> Option<RegionId> {
        let Some(body) = &self.body else { return Some(land.home_of(id)) };
        body.data.parent().is_none().then(|| land.region_at(body.pose.place))
    }

    pub fn progress(&self) -> Version {
        Version(self.version.0.saturating_add(self.links.as_ref().map_or(0, |it| it.handoffs)))
    }

    pub fn parent(&self) -> Option<ObjectId> {
        self.body.as_ref()?.data.parent()
    }

    pub fn children(&self) -> &[ObjectId] {
        self.links.as_ref().map_or(&[], |links| &links.children)
    }

    pub fn links_mut(&mut self) -> &mut Links {
        self.links.get_or_insert_default()
    }

    pub fn is_in_group(&self) -> bool {
        self.parent().is_some() || !self.children().is_empty()
    }

    pub fn concerns_group(&self, edit: &Edit) -> bool {
        (self.parent().is_some() && edit.takes_a_version())
            || edit.attachment() != Attachment::default()
            || (edit.is_deletion() && !self.children().is_empty())
    }

    pub fn pose(&self) -> Option<Pose> {
        self.body.as_ref().map(|body| body.pose)
    }

    pub fn is_avatar(&self) -> bool {
        self.body.as_ref().is_some_and(|body| body.login.is_some())
    }

    pub fn layer(&self) -> Layer {
        self.body.as_ref().map_or(Layer::PUBLIC, |body| body.data.extras().layer)
    }

    pub fn control(&self) -> Control {
        self.body.as_ref().map_or(Control::NONE, |body| body.data.extras().control)
    }

    pub fn tenure(&self) -> Option<Tenure> {
        Some(Tenure { avatar: self.control().holder?, term: self.control().term })
    }

    pub fn former(&self) -> Option<Former> {
        self.links.as_ref()?.former.filter(|it| it.version == self.version.0 as u32)
    }

    pub(super) fn admits(&self, request: &Request) -> Result<(), Refusal> {
        let Submission { change, retry, veto, .. } = request.submission();
        veto.map_or(Ok(()), Err)?;
        let is_logged_out = self.body.is_none() && change.edit.lone_access().is_some();
        if !matches!(change.edit, Edit::Create(..) | Edit::Login(..)) && !is_logged_out {
            let body = self.body.as_ref().ok_or(Refusal::UnknownId)?;
            if retry.as_avatar && body.login.is_none_or(|(writer, _)| writer != request.writer) {
                return Err(Refusal::Superseded);
            }
            let has_area = body.data.extras().area.is_some();
            if change.edit.place().is_some() && change.edit.area().is_some() != has_area {
                return Err(Refusal::BadArea);
            }
        }
        if change.expected.is_some_and(|expected| expected != self.version) {
            return Err(Refusal::WrongVersion);
        } else if request.writer.is_player() {
            self.check_player(&change.edit)?;
        }
        match (&change.edit, &self.body) {
            (Edit::Create(..), Some(_)) | (Edit::Login(..), Some(Body { login: None, .. })) => {
                Err(Refusal::DuplicateId)
            }
            _ => Ok(()),
        }
    }

    fn check_player(&self, edit: &Edit) -> Result<(), Refusal> {
        if self.tenure().is_some() && edit.control().is_none() {
            return Err(Refusal::NotInControl);
        }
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

    /// A change that concerns a group comes with where the object was, and how it is to hang.
    pub(super) fn change(
        &mut self,
        request: &Request,
        collected: Version,
        in_group: Option<(Option<Place>, Placement)>,
    ) -> Outcome {
        let Submission { change, retry: Retry { as_avatar, .. }, pace, .. } = request.submission();
        if *as_avatar {
            self.touch(request.writer);
        }
        self.admits(request)?;
        let access = change.edit.extras_patch().and_then(|patch| patch.access);
        let revocations = access.map(|access| self.revocations.after(access)).transpose()?;
        if let Some(pace) = pace.filter(|_| *as_avatar || !self.children().is_empty()) {
            self.travel(&change.edit, in_group, pace)?;
        }
        match (&change.edit, &mut self.body) {
            (Edit::Create(pose, data), _) => self.body = Some(Body::new(*pose, data.clone(), None)),
            (Edit::Login(pose, data), _) => {
                let spared = self.revocations.spare(&data.extras().settings.layers);
                let mut data = data.clone();
                data.edit_extras(|extras| extras.settings.layers = spared);
                self.body = Some(Body::new(*pose, data, Some((request.writer, 0))));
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
        revocations.into_iter().for_each(|it| self.revocations = it);
        self.version.0 += 1 + request.replaced.as_ref().map_or(0, |it| it.len() as u64);
        change.edit.control().into_iter().for_each(|control| self.change_control(control));
        Ok(self.version)
    }

    pub(super) fn keep_receipt(&mut self, request: &Request, outcome: Outcome, stamp: Stamp) {
        let Retry { sequence, retry_depth, .. } = request.submission().retry;
        let receipt = Receipt::new(request.writer, sequence, outcome, stamp);
        let receipt = receipt.standing_for(request.replaced.as_deref());
        self.receipts.keep(receipt, sequence.saturating_sub(retry_depth));
    }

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
        let new = Gait { place: to, walked_until: Stamp(0), teleported_at: Stamp(0) };
        let (gait, now) = (self.gait.get_or_insert_with(|| new.into()), pace.at.0);
        gait.place = from.unwrap_or(gait.place);
        gait.walked_until = gait.walked_until.min(pace.at);
        gait.teleported_at = gait.teleported_at.min(pace.at);
        let set_out = gait.walked_until.0.max(now.saturating_sub(5_000_000));
        let distance_mm = gait.place.distance_squared(to).isqrt() + swing_mm;
        let walk_us = distance_mm * 1_000_000 / u64::from(pace.speed_mm_per_s.get());
        let gap_us = u64::from(pace.teleport_gap_s) * 1_000_000;
        if walk_us <= now - set_out {
            gait.walked_until = Stamp(set_out + walk_us);
        } else if now - gait.teleported_at.0 >= gap_us {
            let spare_us = gap_us.saturating_mul(u64::from(pace.teleport_burst.get() - 1));
            gait.teleported_at =
                Stamp((gait.teleported_at.0 + gap_us).max(now.saturating_sub(spare_us)));
        } else {
            return Err(Refusal::OverLimit);
        }
        gait.place = to;
        Ok(())
    }

    fn swing_mm(&self, edit: &Edit) -> u64 {
        let (Some(links), Some(pose)) = (&self.links, self.pose()) else { return 0 };
        let (from, to) = match edit {
            Edit::Update(patch) => (pose.rotation, patch.applied_to(pose).rotation),
            Edit::Login(new, _) => (pose.rotation, new.rotation),
            _ => return 0,
        };
        let angles = [(from.yaw, to.yaw), (from.pitch, to.pitch), (from.roll, to.roll)];
        let turn = angles.map(|(from, to)| (to.wrapping_sub(from) as i16).unsigned_abs());
        let lever_mm = u64::from(links.radius_mm.saturating_sub(5000));
        lever_mm * turn.into_iter().map(u64::from).sum::<u64>() / 10_430
    }

    pub fn delete(&mut self) -> Version {
        if let (Some(gait), Some(body)) = (&mut self.gait, self.body.take()) {
            gait.place = body.pose.place;
        }
        self.version.0 += 1;
        self.version
    }

    pub fn hang(&mut self, parent: Option<ObjectId>, place: Place, rotation: Rotation) {
        let Some(body) = &mut self.body else { return };
        body.pose = Pose { place, rotation, ..body.pose };
        body.data.edit_extras(|extras| extras.parent = parent);
    }

    pub fn set_layer(&mut self, layer: Layer) {
        self.body.iter_mut().for_each(|body| body.data.edit_extras(|extras| extras.layer = layer));
    }

    pub fn inherit(&mut self, layer: Layer) {
        if layer.is_private() && !self.is_avatar() {
            self.set_layer(layer);
        }
    }

    pub fn change_control(&mut self, change: ControlChange) {
        let control = change.applied_to(self.control(), self.version);
        self.body.iter_mut().for_each(|it| it.data.edit_extras(|extras| extras.control = control));
    }

    pub fn touch(&mut self, by: WriterId) {
        let login = self.body.as_mut().and_then(|body| body.login.as_mut());
        login.into_iter().filter(|(writer, _)| *writer == by).for_each(|(_, silent)| *silent = 0);
    }

    /// Returns whether the whole record may go.
    pub fn forget_before(&mut self, horizon: Stamp, now: Stamp) -> bool {
        if let Some(Body { login: Some((writer, _)), .. }) = &self.body {
            self.receipts.renew(*writer, now);
        }
        self.receipts.forget_before(horizon);
        self.body.is_none()
            && self.revocations.layers().is_none()
            && self.receipts.are_covered_by(horizon)
    }
}
