//! One id's record in format 1, and how a change altered it.

use meridian_world::{Blob, HashSet, Outcome, Place, Pose, Refusal, Stamp, Version};
use serde::{Deserialize, Serialize};

use super::{
    change::{Change, Edit},
    command::{Pace, Retry},
};
use crate::WriterId;

const USUAL_WRITERS: usize = 8;
const MAX_RECEIPTS: usize = 1024;
const QUIET_US: u64 = 10 * 60 * 1_000_000;
const SAVED_UP_US: u64 = 5_000_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Record {
    pub version: Version,
    pub body: Option<Body>,
    pub receipts: Receipts,
    pub gait: Option<Gait>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Body {
    pub pose: Pose,
    pub data: Blob,
    /// An avatar's writer, and for how many sweeps it has been silent.
    pub login: Option<(WriterId, u8)>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipts {
    pub kept: Vec<Receipt>,
    pub forgotten: Option<Stamp>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    pub writer: WriterId,
    pub sequence: u64,
    pub outcome: Outcome,
    pub stamp: Stamp,
    pub streak: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Gait {
    pub place: Place,
    pub walked_until: Stamp,
    pub teleported_at: Stamp,
}

impl Record {
    /// Serves a change in a batch that was `sent`, and says whether it was made.
    pub(super) fn serve(
        &mut self,
        writer: WriterId,
        (change, retry, pace): (Change, Retry, Option<Pace>),
        (sent, stamp): (Stamp, Stamp),
    ) -> bool {
        let Retry { sequence, retry_depth, age_ms, as_avatar } = retry;
        let born = Stamp(sent.0.saturating_sub(age_ms.saturating_mul(1000)));
        let is_new = match self.receipts.kept.iter().rfind(|kept| kept.writer == writer) {
            None => Some(born) >= self.receipts.forgotten,
            Some(newest) => sequence > newest.sequence,
        };
        is_new && {
            let outcome = self.change(change, writer, as_avatar, pace);
            let receipt = Receipt { writer, sequence, outcome, stamp, streak: 0 };
            self.receipts.keep(receipt, sequence.saturating_sub(retry_depth));
            outcome.is_ok()
        }
    }

    fn change(
        &mut self,
        change: Change,
        writer: WriterId,
        as_avatar: bool,
        pace: Option<Pace>,
    ) -> Outcome {
        if matches!(change.edit, Edit::Update(_) | Edit::Delete) {
            self.body.as_ref().ok_or(Refusal::UnknownId)?;
            if as_avatar && !self.touch(writer) {
                return Err(Refusal::Superseded);
            }
        }
        if change.expected.is_some_and(|expected| expected != self.version) {
            return Err(Refusal::WrongVersion);
        }
        if let (Some(pace), Some(to)) = (pace, change.edit.place()) {
            let place = self.body.as_ref().map_or(to, |body| body.pose.place);
            let fresh = Gait { place, walked_until: Stamp(0), teleported_at: Stamp(0) };
            if !self.gait.get_or_insert(fresh).try_move(to, pace) {
                return Err(Refusal::OverLimit);
            }
        }
        match (change.edit, &mut self.body) {
            (Edit::Create(pose, data), None) => self.body = Some(Body { pose, data, login: None }),
            (Edit::Login(pose, data), None | Some(Body { login: Some(_), .. })) => {
                self.body = Some(Body { pose, data, login: Some((writer, 0)) });
            }
            (Edit::Create(..) | Edit::Login(..), Some(_)) => return Err(Refusal::DuplicateId),
            (Edit::Update(patch), Some(body)) => {
                body.pose = patch.applied_to(body.pose);
                body.data = patch.data.unwrap_or(body.data.clone());
            }
            (Edit::Update(_) | Edit::Delete, _) => self.body = None,
        }
        if let (Some(gait), Some(body)) = (&mut self.gait, &self.body) {
            gait.place = body.pose.place;
        }
        self.version = self.version.next();
        Ok(self.version)
    }

    /// Says whether this is `writer`'s avatar.
    pub(super) fn touch(&mut self, writer: WriterId) -> bool {
        let login = self.body.as_mut().and_then(|body| body.login.as_mut());
        login.filter(|(owner, _)| *owner == writer).map(|(_, silence)| *silence = 0).is_some()
    }
}

impl Receipts {
    fn keep(&mut self, receipt: Receipt, oldest_retry: u64) {
        if self.kept.iter().any(|kept| kept.writer == receipt.writer) {
            self.kept.retain(|kept| kept.writer != receipt.writer || kept.sequence >= oldest_retry);
        } else {
            self.make_room_for_a_writer(receipt.stamp);
        }
        let is_followed = |last: &&mut Receipt| {
            last.writer == receipt.writer
                && last.sequence.checked_add(1) == Some(receipt.sequence)
                && last.outcome.is_ok_and(|version| Ok(version.next()) == receipt.outcome)
        };
        match self.kept.last_mut().filter(is_followed) {
            Some(last) => *last = Receipt { streak: last.streak.saturating_add(1), ..receipt },
            None => self.kept.push(receipt),
        }
    }

    fn make_room_for_a_writer(&mut self, now: Stamp) {
        let mut seen = HashSet::default();
        let newest_first = self.kept.iter().rev().zip(1..);
        let doomed: Vec<Receipt> = newest_first
            .filter(|(receipt, _)| seen.insert(receipt.writer))
            .skip(USUAL_WRITERS - 1)
            .filter(|(r, depth)| {
                *depth >= MAX_RECEIPTS || r.stamp.0 < now.0.saturating_sub(QUIET_US)
            })
            .map(|(receipt, _)| *receipt)
            .collect();
        for newest in doomed {
            self.forgotten = self.forgotten.max(Some(newest.stamp));
            self.kept.retain(|kept| kept.writer != newest.writer);
        }
    }
}

impl Gait {
    fn try_move(&mut self, to: Place, pace: Pace) -> bool {
        let now = pace.at.0;
        self.walked_until = self.walked_until.min(pace.at);
        self.teleported_at = self.teleported_at.min(pace.at);
        let set_out = self.walked_until.0.max(now.saturating_sub(SAVED_UP_US));
        let distance_mm = self.place.distance_squared(to).isqrt();
        let walk_us = distance_mm * 1_000_000 / u64::from(pace.speed_mm_per_s.get());
        if walk_us <= now - set_out {
            self.walked_until = Stamp(set_out + walk_us);
        } else if now - self.teleported_at.0 >= u64::from(pace.teleport_gap_s) * 1_000_000 {
            self.teleported_at = pace.at;
        } else {
            return false;
        }
        self.place = to;
        true
    }
}
