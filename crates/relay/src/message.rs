//! The messages.

use std::sync::Arc;

use bytes::Bytes;
use meridian_gateway::ConnectionId;
use meridian_region::WriterId;
use meridian_view::{HeldSet, Milestones, Observation};
use meridian_world::{Land, Layers, ObjectId, Place, Private, ServerId, Stamp, Version, Viewpoint};
use serde::{Deserialize, Serialize};

use crate::Clearance;

/// Names one view among those of one server's sessions.
///
/// A session ignores every view but its newest, so it is always safe to give one up for dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewId {
    /// The session's connection.
    pub connection: ConnectionId,
    /// Counts on from a number that is random for each process.
    pub number: u64,
}

/// A view of the connection that a session has moved to: that connection's server, and its number for the view.
pub type Heir = (ServerId, u64);

/// One message about one view.
#[derive(Debug, Serialize, Deserialize)]
pub struct Message {
    /// The view, as its session's server names it.
    pub view: ViewId,
    /// What is said.
    pub body: Body,
}

/// Which way a message goes.
#[derive(Debug, Serialize, Deserialize)]
pub enum Body {
    /// From the session.
    ToView(ToView),
    /// To the session.
    FromView(FromView),
    /// Between the server that has the view and one that should have it. Its session is on this third one.
    Moving(ServerId, Moving),
}

/// How two servers agree to move a view that could stay. Either message may be lost, and then it does.
#[derive(Debug, Serialize, Deserialize)]
pub enum Moving {
    /// From the view: it would like to come, with a set of so many objects.
    Ask(Errand, u32),
    /// To the view: there is time for its first frame now.
    Come,
}

/// Why a view that could stay should move. The most pressing is first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Errand {
    /// Its server is leaving, or can't keep up.
    Relief,
    /// Its region's views belong on another server now.
    Return,
    /// Its crowd is not shared out as it should be.
    Evening,
}

/// From a session to its view.
#[derive(Debug, Serialize, Deserialize)]
pub enum ToView {
    /// Start. Answered by frames, or by [`FromView::Ended`].
    Open(Box<Opening>),
    /// Take over the view of the same session's earlier connection.
    /// Answered by [`FromView::Adopted`] or [`FromView::Unknown`].
    Adopt {
        /// The server of that connection, and its number for the view.
        from: (ServerId, u64),
        /// The session.
        writer: WriterId,
    },
    /// Sent ten times a second, or within one process when it has news. Unless frames are flowing, it is answered by [`FromView::Status`].
    Poll {
        /// The view may write the frames that are numbered below this.
        credit: u64,
        /// How the client wants to be served now.
        terms: Terms,
    },
    /// Whether an avatar sees an object. Answered by [`FromView::Seen`]. Once the view has ended,
    /// only a yes is given.
    Sees {
        /// When the request came that needs to know, by the session's clock.
        since: meridian_world::Moment,
        /// From a connection whose view was adopted: the view that is to answer.
        heir: Option<Heir>,
        /// The session's avatar.
        avatar: ObjectId,
        /// The object.
        id: ObjectId,
        /// As in [`Opening`].
        clearance: Option<Box<Clearance>>,
    },
    /// Write one last frame at once, and end.
    Stop,
    /// End without a word.
    Close,
}

/// All that a new view is told.
#[derive(Debug, Serialize, Deserialize)]
pub struct Opening {
    /// The session.
    pub writer: WriterId,
    /// The avatar to see from.
    pub avatar: ObjectId,
    /// Where it is expected. No region need have accepted that, so it only picks the server.
    pub place: Place,
    /// Older news of the avatar is no reason for the view to end.
    pub version: Version,
    /// The last view wrote no frame, since the avatar had gone on by its first step. So this one must not wait for a step.
    pub is_chasing: bool,
    /// What a player may be shown. A service may be shown anything.
    pub clearance: Option<Box<Clearance>>,
    /// The session's earlier connection, if that may still be taking changes. It is sent [`FromView::Reopened`].
    pub earlier: Option<(ServerId, ViewId)>,
    /// What the client holds.
    pub held: Arc<HeldSet>,
    /// That of the avatar's private properties, as the session has them.
    pub private_revision: u64,
    /// As in [`ToView::Poll`].
    pub credit: u64,
    /// As in [`ToView::Poll`].
    pub terms: Terms,
}

/// How one client wants to be served.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Terms {
    /// The budget that it asked for, or 0.
    pub budget_bytes_per_s: u32,
    /// Whether it asked for all of that to be spent in a crowd.
    pub spends_budget: bool,
    /// Whether it asked for less detail at a distance.
    pub less_detail: bool,
    /// The steps from one of its frames to the next.
    pub steps_per_tick: u32,
    /// Whether it reads packed frames.
    pub takes_packed: bool,
    /// Whether its server's clients have so much left to read that sets must fill in small portions.
    pub is_short_of_memory: bool,
}

/// From a view to its session.
#[derive(Debug, Serialize, Deserialize)]
pub enum FromView {
    /// A frame for the client. In a packet, its bytes follow the message.
    Frame(FrameHeader, #[serde(skip)] Bytes),
    /// The view is running, and has written this many frames. So the loss of the last one shows.
    Status {
        /// How many.
        frames: u64,
    },
    /// The viewer's place and settings if it sees this object, and otherwise `None`.
    /// A no holds only for requests that had come by the moment which the question named.
    Seen((ObjectId, meridian_world::Moment), Option<Box<Viewpoint>>),
    /// The view has ended, and the session should open another.
    Ended(Box<Ending>),
    /// The session has adopted the view from another connection, after this many frames.
    Moved {
        /// How many.
        frames: u64,
        /// Its name from here on.
        heir: Heir,
    },
    /// The view is this connection's from here on.
    Adopted {
        /// How many frames it has written so far.
        frames: u64,
        /// What it knows of the avatar.
        avatar: Option<Observation>,
        /// The server of the connection that had it, and that one's name for it.
        from: (ServerId, ViewId),
    },
    /// To a connection whose view was adopted: this next view of the session has written its first frame, on the
    /// server that says so.
    Reopened(Heir),
    /// By the view's mirror, which may be behind, another session is logged in as the avatar at this version.
    OtherLogin(Version),
    /// The client has been shown changes that the world no longer has, so the view will write no frame.
    Undone,
    /// There is no such view here.
    Unknown,
}

/// What a session must know of a frame.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct FrameHeader {
    /// Counts the view's frames from 0.
    pub number: u64,
    /// As high as anything that the client has been shown, with this frame.
    pub floor: Stamp,
    /// Of the set as this frame leaves it.
    pub digest: u64,
    /// How many objects the set has, once the run of frames that this one is in has come.
    pub set_size: u32,
    /// How many of those the view has found in sight. The client has brought the rest.
    pub seen: u32,
    /// Whether distant objects are being slowed.
    pub is_throttled: bool,
    /// Whether the viewer is crowded, so that its next view may ration it at once.
    pub is_crowded: bool,
    /// The private layers that the viewer may see.
    pub layers: Layers,
    /// Whether the set still has objects from a `Watch` that no frame has named.
    pub is_replayable: bool,
    /// The step of its [`Bookmark`](meridian_view::Bookmark), if it has one.
    pub bookmark: Option<u32>,
    /// Which history it comes from.
    pub milestones: Milestones,
    /// The avatar's private properties, if they have changed, and a version at which it had them.
    /// They come with a frame, so that the client's floor covers them.
    pub private: Option<(Version, Arc<Private>)>,
}

/// A view's last word.
#[derive(Debug, Serialize, Deserialize)]
pub struct Ending {
    /// How many frames it wrote.
    pub frames: u64,
    /// What the client holds after those, unless there were none.
    pub held: Option<Arc<HeldSet>>,
    /// The view's newest news of the avatar.
    pub avatar: Option<Observation>,
    /// The server that should have the next view, if this one has a say in that.
    pub next: Option<ServerId>,
}

impl Message {
    pub(crate) fn frame_mut(&mut self) -> Option<&mut Bytes> {
        if let Body::FromView(FromView::Frame(_, frame)) = &mut self.body {
            Some(frame)
        } else {
            None
        }
    }

    /// Peers are trusted not to lie, but not to be free of bugs: one server's nonsense must not
    /// bring down the rest.
    pub(crate) fn is_sound(&self, land: &Land) -> bool {
        let fits = |seen: &Observation| seen.pose.is_none_or(|pose| pose.fits(land));
        let is_sound = |held: &Arc<HeldSet>| held.objects.is_sound();
        match &self.body {
            Body::ToView(ToView::Open(it)) => land.contains(it.place) && is_sound(&it.held),
            Body::FromView(FromView::Ended(it)) => {
                it.avatar.iter().all(fits) && it.held.iter().all(is_sound)
            }
            Body::FromView(FromView::Adopted { avatar, .. }) => avatar.iter().all(fits),
            Body::FromView(FromView::Seen(_, from)) => {
                from.iter().all(|it| land.contains(it.place))
            }
            _ => true,
        }
    }
}
