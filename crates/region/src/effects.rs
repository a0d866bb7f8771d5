//! What applying an entry means for the rest of the cluster.

use meridian_world::{Data, ObjectId, Pose, RegionId, ServerId, Stamp, Version};
use serde::{Deserialize, Serialize};

use crate::{Admission, Affected, Answer, Command};

/// Hears what a committed entry did. Only a region's owner passes it on.
pub trait Effects {
    /// Whether anyone is listening. If not, answers aren't even worked out.
    const HEARD: bool = true;

    /// An object changed, arrived or was deleted.
    fn changed(&mut self, transition: Transition<'_>);
    /// A gateway's batch was served, with one answer for each request.
    fn answered(&mut self, gateway: ServerId, batch: u64, answers: Vec<Answer>);
    /// `command` is for `region`. Like any command, it may be dropped.
    fn passed_on(&mut self, _region: RegionId, _command: Command) {}
    /// A shipment came from `source`.
    fn received(&mut self, source: RegionId, admission: Admission);
    /// This home has heard from every region since a forced recovery, and has settled its ids.
    fn census_ended(&mut self, _affected: &Affected) {}
}

/// The effects of a replica that is not the owner.
#[derive(Debug)]
pub struct Unheard;

impl Effects for Unheard {
    const HEARD: bool = false;

    fn changed(&mut self, _: Transition<'_>) {}
    fn answered(&mut self, _: ServerId, _: u64, _: Vec<Answer>) {}
    fn received(&mut self, _: RegionId, _: Admission) {}
}

/// One step in an object's life, as one region saw it.
#[derive(Clone, Copy, Debug)]
pub struct Transition<'a> {
    /// The object.
    pub id: ObjectId,
    /// Its version after the step.
    pub version: Version,
    /// Its pose before, unless it is new to this region.
    pub before: Option<Pose>,
    /// Its pose and data after, unless it was deleted.
    pub after: Option<(Pose, &'a Data)>,
    /// Whether the step set the data.
    pub sets_data: bool,
    /// Where it went, if the step took it out of the region.
    pub departure: Option<Departure>,
}

/// The moment at which a region gave an object up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Departure {
    /// The new owner.
    pub target: RegionId,
    /// How many handoffs went that way before this one.
    pub sequence: u64,
    /// The stamp of the entry that did it.
    pub stamp: Stamp,
}
