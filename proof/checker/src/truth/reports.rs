//! What versions of objects were seen to be, by a witness, by a read, or as a region committed them.
//!
//! A change that attaches or detaches an object may leave out its new pose, which then depends on
//! where other objects were at the commit. The checker takes that pose from a report, and afterwards
//! [checks it](super::groups) with its own arithmetic.

use std::collections::BTreeMap;

use meridian_world::{HashMap, ObjectId, Place, Rotation};

use super::{
    Settings,
    rollbacks::{Rollbacks, has_leapt},
};
use crate::{
    History, HistoryError, Promise,
    findings::Findings,
    line::{Line, Problem, UNKNOWN_WORD},
    spans::{NEVER, Time},
};

/// One version of one object.
#[derive(Clone, Debug)]
pub(super) struct Reported {
    /// When a replica first knew it to be committed. Only the simulator can tell.
    pub committed: Option<Time>,
    /// If it was stuck on its way to that: the time from which it may have been in effect.
    pub stuck_since: Option<Time>,
    /// If only a recovery that could lose entries has committed it: when that was forced.
    pub revived_at: Option<Time>,
    /// Absent if the id has no object at this version.
    pub body: Option<Body>,
    /// In the commit of an avatar, what it sees by.
    pub settings: Option<Box<Settings>>,
    pub origin: Origin,
}

/// What made a version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    /// A change, an expiry, or anything else that happens while nothing is lost.
    Usual,
    /// A forced recovery brought an earlier version back.
    Restoration,
    /// A forced recovery lost the id. Only the checker counts that as a version.
    Loss,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Body {
    pub fingerprint: u32,
    /// With a parent, the bits of a signed offset.
    pub place: Place,
    pub size_mm: u32,
    pub rotation: Rotation,
    pub layer: u32,
    /// 0 if it has none.
    pub parent: u64,
}

/// One object's reports, by version.
pub(super) type Versions = BTreeMap<u64, Reported>;

#[derive(Default)]
pub(super) struct Reports {
    pub objects: HashMap<ObjectId, Versions>,
    /// Whether the history has every commit, so that no object has a version beyond its reports.
    pub is_complete: bool,
    rollbacks: HashMap<ObjectId, Rollbacks>,
}

impl Reports {
    pub fn read(history: &History, findings: &mut Findings) -> Result<Self, HistoryError> {
        let mut reports = Self::default();
        for log in history.logs_of("states") {
            log.read(|word, line| {
                let committed = match word {
                    b"commit" => Some(line.time()?),
                    b"state" => None,
                    b"restored" | b"lost" | b"forked" => return reports.take_rollback(word, line),
                    b"stuck" | b"revived" => return reports.read_remark(word, line),
                    _ => return Err(UNKNOWN_WORD),
                };
                reports.is_complete |= committed.is_some();
                let (id, version) = (ObjectId(line.number()?), line.number()?);
                let body = (!line.is_empty()).then(|| Body::read(line)).transpose()?;
                let settings = (line.word() == b"avatar").then(|| Settings::read(line, true));
                let settings = settings.transpose()?.map(Box::new);
                let reported = Reported {
                    committed,
                    stuck_since: None,
                    revived_at: None,
                    body,
                    settings,
                    origin: Origin::Usual,
                };
                let versions = reports.objects.entry(id).or_default();
                if versions.entry(version).or_insert(reported).body != body {
                    reports.rollbacks.entry(id).or_default().note_fork(version);
                    let describe = || format!("version {version} of {id} has two contents");
                    findings.broke(Promise::TwoOwners, committed.unwrap_or(NEVER), describe);
                }
                Ok(())
            })?;
        }
        Ok(reports)
    }

    fn take_rollback(&mut self, word: &[u8], line: &mut Line) -> Result<(), Problem> {
        let (at, id) = (line.time()?, ObjectId(line.number()?));
        let rollbacks = self.rollbacks.entry(id).or_default();
        match word {
            b"restored" => _ = rollbacks.restored.insert(line.number()?),
            b"forked" => rollbacks.note_fork(line.number()?),
            _ => rollbacks.lost_at.push(at),
        }
        Ok(())
    }

    /// What recoveries did to `id`, if its versions show anything of them.
    pub fn rollbacks_of(&self, id: ObjectId) -> Option<&Rollbacks> {
        static NONE: Rollbacks = Rollbacks::NONE;
        self.rollbacks.get(&id).or(has_leapt(self.of(id)).then_some(&NONE))
    }

    /// Reads a line that says more about a version whose commit has been read.
    fn read_remark(&mut self, word: &[u8], line: &mut Line) -> Result<(), Problem> {
        let (at, id, version) = (line.time()?, ObjectId(line.number()?), line.number()?);
        if let Some(reported) = self.objects.get_mut(&id).and_then(|it| it.get_mut(&version)) {
            match word {
                b"stuck" => reported.stuck_since = Some(at),
                _ => reported.revived_at = Some(at),
            }
        }
        Ok(())
    }

    pub fn of(&self, id: ObjectId) -> &Versions {
        static NONE: Versions = Versions::new();
        self.objects.get(&id).unwrap_or(&NONE)
    }
}

impl Body {
    fn read(line: &mut Line) -> Result<Self, Problem> {
        Ok(Self {
            fingerprint: line.number()?,
            place: Place::new(line.signed()?, line.signed()?, line.signed()?),
            size_mm: line.number()?,
            rotation: Rotation { yaw: line.number()?, pitch: line.number()?, roll: line.number()? },
            layer: line.number()?,
            parent: line.number()?,
        })
    }
}
