//! All that is known of one id, and how a change alters it.

use meridian_world::{
    Change, Data, Edit, Land, Object, ObjectId, Outcome, Place, Pose, Refusal, RegionId, Stamp,
    Version,
};
use serde::{Deserialize, Serialize};

use crate::{Departure, Pace, Transition, WriterId, format1, gait::Gait, receipts::Receipts};

/// An id's object, or what remains of it after a deletion.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Record {
    pub version: Version,
    pub body: Option<Body>,
    pub receipts: Receipts,
    /// Present if the object has ever been an avatar with a cap on its speed.
    gait: Option<Box<Gait>>,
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
    /// The region in which this record belongs.
    pub fn residence(&self, id: ObjectId, land: &Land) -> RegionId {
        self.pose().map_or_else(|| land.home_of(id), |pose| land.region_at(pose.place))
    }

    pub fn fits(&self, land: &Land) -> bool {
        let fits = |body: &Body| body.pose.fits(land) && body.data.fits();
        self.body.iter().all(fits) && self.gait.iter().all(|gait| land.contains(gait.place))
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
        Transition { id, version: self.version, before: None, after, sets_data: true, departure }
    }

    /// Makes `change` whole, or refuses it and changes nothing.
    ///
    /// The id may have had an earlier record, which ended at a version no higher than `collected`.
    pub fn change(
        &mut self,
        change: &Change,
        writer: WriterId,
        as_avatar: bool,
        pace: Option<Pace>,
        collected: Version,
    ) -> Outcome {
        if matches!(change.edit, Edit::Update(_) | Edit::Delete) {
            self.body.as_ref().ok_or(Refusal::UnknownId)?;
            if as_avatar {
                self.touch(writer)?;
            }
        }
        if change.expected.is_some_and(|expected| expected != self.version) {
            return Err(Refusal::WrongVersion);
        }
        if let (Some(pace), Some(to)) = (pace, change.edit.place()) {
            let from = self.pose().map_or(to, |pose| pose.place);
            if !self.gait.get_or_insert_with(|| Gait::new(from).into()).try_move(to, pace) {
                return Err(Refusal::OverLimit);
            }
        }
        match (&change.edit, &mut self.body) {
            (Edit::Create(pose, data), None) => {
                self.body = Some(Body::new(*pose, data.clone(), None));
            }
            (Edit::Login(pose, data), None | Some(Body { login: Some(_), .. })) => {
                let login = Some(Login { writer, silent_sweeps: 0 });
                self.body = Some(Body::new(*pose, data.clone(), login));
            }
            (Edit::Create(..) | Edit::Login(..), Some(_)) => return Err(Refusal::DuplicateId),
            (Edit::Update(patch), Some(body)) => {
                patch.apply_to_data(&mut body.data)?;
                body.pose = patch.applied_to(body.pose);
            }
            (Edit::Update(_) | Edit::Delete, _) => self.body = None,
        }
        // A service may move an avatar as it likes, and the player goes on from there.
        if let (Some(gait), Some(body)) = (&mut self.gait, &self.body) {
            gait.place = body.pose.place;
        }
        self.version = if self.version == Version(0) { collected } else { self.version }.next();
        Ok(self.version)
    }

    /// Notes that `writer` is still there, if this is still its avatar.
    pub fn touch(&mut self, writer: WriterId) -> Result<Place, Refusal> {
        let body = self.body.as_mut().ok_or(Refusal::UnknownId)?;
        let login = body.login.as_mut().filter(|login| login.writer == writer);
        login.ok_or(Refusal::Superseded)?.silent_sweeps = 0;
        Ok(body.pose.place)
    }

    /// Drops the receipts from before `horizon`, and says whether the whole record may go.
    pub fn forget_before(&mut self, horizon: Stamp, now: Stamp) -> bool {
        // However long an avatar stands still, its session must be told if it is taken over.
        if let Some(Body { login: Some(login), .. }) = &self.body {
            self.receipts.renew(login.writer, now);
        }
        self.receipts.forget_before(horizon);
        self.body.is_none() && self.receipts.are_covered_by(horizon)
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
        Self { version: old.version, body, receipts: old.receipts.into(), gait }
    }
}
