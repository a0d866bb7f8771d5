//! What a server's front and its views tell each other. Nothing is lost between them, or reordered.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use meridian_balancer::{Busy, Headcount, Policy, Routes};
use meridian_feed::Move;
use meridian_host::StampClock;
use meridian_mesh::{Health, Load};
use meridian_region::Answer;
use meridian_relay::{FromView, Message, Moving, ToView, ViewId};
use meridian_routing::RoutingTable;
use meridian_world::{Moment, ObjectId, RegionId, ServerId, Stamp};

/// From the front to the views.
#[derive(Debug)]
pub struct ToViews(pub(crate) Request);

#[derive(Debug)]
pub(crate) enum Request {
    /// From a session, on this server or another.
    Message((ServerId, ViewId), ToView),
    /// From another server's views, about the view of a session.
    Moving(ServerId, (ServerId, ViewId), Moving),
    Cue(Cue),
    /// The regions from which all that is seen is to be mirrored.
    Assign(Vec<RegionId>),
    /// All the servers that can be reached, this one included.
    Peers {
        servers: Vec<ServerId>,
        stamp_clock: StampClock,
    },
    /// Who owns each region, whenever that changes.
    Routes(Arc<RoutingTable>),
    /// The answer to a read by id, or `None` if the object's region has stopped. The read was served
    /// no later than this stamp.
    Reading(ObjectId, Option<Answer>, Stamp),
}

/// The front has taken its step, so the views can take theirs.
#[derive(Clone, Debug)]
pub(crate) struct Cue {
    /// When the front's step began, by the steady clock.
    pub began: Moment,
    pub clock: Stamp,
    pub health: Health,
    pub policy: Policy,
    pub is_starved: bool,
    /// How many times as long as usual timeouts take.
    pub stretch: f32,
    pub routes: Arc<Routes>,
}

impl ToViews {
    /// Whether the views should be woken for it. Otherwise it can wait for their next step.
    pub fn is_urgent(&self) -> bool {
        !matches!(
            self.0,
            Request::Message(_, ToView::Poll { .. } | ToView::Close) | Request::Moving(..)
        )
    }

    /// Whether it is of use before the views' next step. Otherwise they need to be woken for it
    /// only if they may be waiting for the front.
    pub fn has_work(&self) -> bool {
        self.is_urgent()
            && !matches!(
                self.0,
                Request::Cue(_)
                    | Request::Assign(_)
                    | Request::Peers { .. }
                    | Request::Message(_, ToView::Stop)
            )
    }
}

impl Request {
    /// Whether it is said again and again, so that views which have stalled can do without it.
    pub fn is_repeated(&self) -> bool {
        use ToView::{Poll, Sees, Stop};
        !matches!(self, Self::Reading(..) | Self::Message(..) | Self::Routes(_))
            || matches!(self, Self::Message(_, Poll { .. } | Sees { .. } | Stop))
    }
}

/// All that the views have to tell the front at one time.
#[derive(Debug, Default)]
pub struct FromViews {
    pub(crate) clock: Stamp,
    /// For sessions, on this server or others.
    pub(crate) messages: Vec<((ServerId, ViewId), FromView)>,
    /// For other servers' views.
    pub(crate) for_peers: Vec<(ServerId, Message)>,
    /// Reads by id.
    pub(crate) lookups: Vec<ObjectId>,
    pub(crate) moves: Vec<Move>,
    pub(crate) report: Option<Report>,
}

impl FromViews {
    /// Whether the front should be woken for it. Otherwise it can wait for the front's next step.
    pub fn is_urgent(&self) -> bool {
        !(self.messages.is_empty() && self.lookups.is_empty())
    }

    /// How many messages it has for sessions. Nearly all are frames.
    pub fn message_count(&self) -> usize {
        self.messages.len()
    }
}

/// How the views stand, after one of their steps.
#[derive(Debug, Default)]
pub(crate) struct Report {
    pub load: Load,
    /// How long it takes until every viewer has had a turn, at the pace of that step.
    pub lap: Duration,
    /// Only the parts that are about the views' own thread.
    pub busy: Busy,
    /// Whether a login has waited so long for its first frame that no more should join it.
    pub is_line_full: bool,
    /// How many views lack only time for their first frames. A server that keeps up has none.
    pub line: u16,
    /// The regions from which all that is seen has been delivered.
    pub mirrored: Vec<RegionId>,
    /// Whether that is all that is to be mirrored.
    pub is_complete: bool,
    /// How many objects the mirror has.
    pub objects: usize,
    /// The views that are here on account of each region.
    pub counts: BTreeMap<RegionId, Headcount>,
}
