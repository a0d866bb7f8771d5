//! What applying an entry means for the rest of the cluster.

use std::sync::Arc;

use meridian_world::{
    Bounds, Data, Layer, Object, ObjectId, Place, Pledge, Pose, Private, RegionId, ServerId, Stamp,
    Version,
};
use serde::{Deserialize, Serialize};

use crate::{
    AbsentChildren, Admission, Affected, Answer, Command, Emitted, PledgeEvent, Stretch, WriterId,
};

/// Hears what a committed entry did. Only a region's owner passes it on.
pub trait Effects {
    /// Whether anyone is listening. If not, answers aren't even worked out.
    const HEARD: bool = true;

    /// An object changed, arrived or was deleted.
    fn changed(&mut self, transition: Transition<'_>);
    /// The same for the commonest transition. Most who hear of it need no more than the `step`, and the `whole` takes cold reads.
    #[inline(always)]
    fn moved<'a>(&mut self, _step: &PlainStep, whole: impl Fn() -> Transition<'a>) {
        self.changed(whole());
    }
    /// An object has just been admitted, whose group had these bounds before it was sent.
    fn arrived_from(&mut self, _bounds: Bounds, _arrival: Transition<'_>) {}
    /// Whether anybody who hears of a group with one of these bounds would not with the other, or must now hear of it
    /// for the first time. That can often wait, if its root has only moved.
    fn has_other_audience(
        &mut self,
        _root: ObjectId,
        _bounds: [Option<Bounds>; 2],
        _has_only_moved: bool,
    ) -> bool {
        true
    }
    /// An object emitted an event.
    fn emitted(&mut self, _emitter: Emitter<'_>, _event: &Emitted) {}
    /// A child has come off its parent, and lives on. Its group had these `bounds` before, and has these now.
    /// The `landing` is an event with no payload, which comes before any other with its order.
    fn landed(&mut self, _child: ObjectId, _bounds: [Option<Bounds>; 2], _landing: &Emitted) {}
    /// A gateway's batch was served, with one answer for each request.
    fn answered(&mut self, gateway: ServerId, batch: u64, answers: Vec<Answer>);
    /// `command` is for `region`. Like any command, it may be dropped.
    fn passed_on(&mut self, _region: RegionId, _command: Command) {}
    /// Changes wait for an entry with a higher stamp than this, and have waited long enough.
    fn waits_for_stamp(&mut self, _stamp: Stamp) {}
    /// A shipment came from `source`.
    fn received(&mut self, source: RegionId, admission: Admission);
    /// The region has forgotten handoffs that the `other` remembers. See [`Tally`](crate::Tally).
    fn at_odds_with(&mut self, _other: RegionId) {}
    /// This home has heard from every region since a forced recovery, and has settled its ids.
    fn census_ended(&mut self, _affected: &Affected) {}
    /// A census has chosen this region's doubtful record of an id, which has leapt to `version`.
    fn restored(&mut self, _id: ObjectId, _version: Version) {}
    /// A record came for an id that had one here already, which must never happen. One of the two
    /// goes on, and the other, which held `object`, has been set aside.
    fn set_aside(&mut self, _id: ObjectId, _object: Option<&Object>) {}
    /// This has happened to a pledge.
    fn pledged(&mut self, _pledge: &Pledge, _event: PledgeEvent) {}
    /// An attached object is about to set out for another region, and is allowed this long.
    fn sets_out(&mut self, _id: ObjectId, _stretch: Stretch) {}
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

/// An object at the moment that it emits an event.
#[derive(Clone, Copy, Debug)]
pub struct Emitter<'a> {
    /// The object.
    pub id: ObjectId,
    /// Whether its state has been published. It never is, if the entry changes it again.
    pub is_published: bool,
    /// The bounds of it or its group as last published, unless it is new.
    pub published: Option<Bounds>,
    /// Those bounds now.
    pub bounds: Bounds,
    /// The events that it had emitted lately.
    pub earlier: &'a [Emitted],
}

/// A step in which an object that is in no group has a new pose and nothing else, and stays in its region.
#[derive(Clone, Copy, Debug)]
pub struct PlainStep {
    /// The object.
    pub id: ObjectId,
    /// Its version after the step.
    pub version: Version,
    /// Its poses before and after.
    pub poses: [Pose; 2],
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
    /// If it is an avatar, the session that is logged in as it. A login sets the data.
    pub session: Option<WriterId>,
    /// Its private properties, if it has ever had any. A step that changes an avatar's counts as setting the data.
    pub private: Option<&'a Arc<Private>>,
    /// The events that it has emitted lately.
    pub events: &'a [Emitted],
    /// The version at which it was created, or 0 if that is not known.
    pub created: Version,
    /// What hangs from it after the step, in rising order. A step that alters this counts as setting the data,
    /// unless a child only [sets out](InGroup::is_away).
    pub children: &'a [ObjectId],
    /// The children that it keeps room for. A step that ends an absence counts as setting the data.
    pub absent: AbsentChildren<'a>,
    /// Where it went, if the step took it out of the region.
    pub departure: Option<Departure>,
    /// Absent if the object is on its own, and was so before. Only then are its poses sure to be
    /// in the world.
    pub group: Option<InGroup>,
}

/// What a step meant for an object's group. Whoever hears of one of a group must hear of all.
#[derive(Clone, Copy, Debug, Default)]
pub struct InGroup {
    /// Its group's bounds before, unless it is new to this region.
    pub before: Option<Bounds>,
    /// Its place in the world and its group's bounds after, unless it was deleted.
    pub after: Option<(Place, Bounds)>,
    /// Its root's layer after, which counts instead of its own.
    pub layer: Layer,
    /// Only another object of its group has changed, and it is on the same layer as before.
    pub is_unchanged: bool,
    /// It has just come to this region for an attachment, from anywhere on the land.
    pub is_visitor: bool,
    /// It has set out for another parent, without the one that it still names.
    pub is_away: bool,
}

impl Transition<'_> {
    /// The bounds of the object or its group before the step, unless it is new to this region.
    #[inline]
    pub fn bounds_before(&self) -> Option<Bounds> {
        self.group.map_or(self.before.map(Bounds::from), |group| group.before)
    }

    /// The same after the step, unless it was deleted.
    #[inline]
    pub fn bounds_after(&self) -> Option<Bounds> {
        let own = self.after.map(|(pose, _)| pose.into());
        self.group.map_or(own, |group| group.after.map(|(_, bounds)| bounds))
    }

    /// The layer on which it is seen after the step.
    pub fn layer(&self) -> Layer {
        let own = || self.after.map_or(Layer::PUBLIC, |(_, data)| data.extras().layer);
        self.group.map_or_else(own, |group| group.layer)
    }

    /// Its pose after the step, with its place in the world.
    pub fn placed(&self) -> Option<Pose> {
        let (pose, _) = self.after?;
        let place = self.group.and_then(|it| it.after).map_or(pose.place, |(place, _)| place);
        Some(Pose { place, ..pose })
    }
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
