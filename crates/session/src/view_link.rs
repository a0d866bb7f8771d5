//! Where a session's view is, and how the client's set passes from one view to the next.
//!
//! A login, a teleport, a walk across a boundary, shedding and a server's death all take one path:
//! the session comes to have the set, and opens a view with it wherever the avatar now is. A view
//! that ends hands the set back. For one that may die instead, the session follows the enters and
//! leaves in the frames that it relays.

use std::{mem, sync::Arc};

use bytes::Bytes;
use meridian_protocol::wire::close::Reason;
use meridian_relay::{Ending, FrameHeader, Heir, ViewId};
use meridian_view::{HeldSet, Milestones};
use meridian_world::{Moment, ServerId, Stamp};

use crate::{avatar::Destination, farewell::Farewell, relayed_set::RelayedSet};

/// A view's server, and this session's name for it.
pub(crate) type Address = (ServerId, ViewId);

pub(crate) enum ViewLink {
    /// The client has yet to send its Watch, which it must by then.
    Unwatched { until: Moment },
    /// There is no view. One is opened as soon as a server offers room, but not before `not_before`.
    Idle { held: Arc<HeldSet>, not_before: Moment, advice: Option<ServerId> },
    /// A view has been asked for, and has yet to write a frame. It can be given up at no cost.
    Opening { at: Address, held: Arc<HeldSet>, destination: Destination },
    /// The view of the session's earlier connection has been asked for.
    Adopting { at: Address },
    /// Frames are coming.
    Live(Live),
    /// Another connection has adopted the view. This one only takes changes until it is closed. For those
    /// it asks that connection's newest view. The answers come `from` there, under this one's old name for its view.
    Moved { since: Moment, from: Option<Address>, heir: Option<Heir> },
}

pub(crate) struct Live {
    pub at: Address,
    pub since: Moment,
    pub frames: u64,
    /// It has been told to end, and to hand the set back.
    pub is_stopping: bool,
    floor: Stamp,
    milestones: Milestones,
    /// As in the last frame's header. Losing a view must not end the secrecy of its drops.
    is_replayable: bool,
    /// The set, if the view is on another server. One here can't die alone, and one that
    /// was adopted from elsewhere ends at once, to hand the set over.
    copy: Option<RelayedSet>,
}

/// A frame is missing, so the view is of no more use.
pub(crate) struct Gap;

impl ViewLink {
    pub fn idle(now: Moment, held: Arc<HeldSet>) -> Self {
        Self::Idle { held, not_before: now, advice: None }
    }

    pub fn adopted(now: Moment, at: Address, frames: u64) -> Self {
        let (floor, is_replayable) = (Stamp(0), false);
        Self::Live(Live {
            at,
            since: now,
            frames,
            is_stopping: false,
            floor,
            milestones: Default::default(),
            is_replayable,
            copy: None,
        })
    }

    /// The one view that is listened to.
    pub fn address(&self) -> Option<Address> {
        match self {
            Self::Opening { at, .. } | Self::Adopting { at } | Self::Live(Live { at, .. }) => {
                Some(*at)
            }
            Self::Unwatched { .. } | Self::Idle { .. } | Self::Moved { .. } => None,
        }
    }

    pub fn live(&self) -> Option<&Live> {
        if let Self::Live(live) = self { Some(live) } else { None }
    }

    /// Whom to ask what the viewer sees. Changes go on coming for a round trip after a move, and
    /// would take another if they had to wait until the client sent them again.
    pub fn witness(&self) -> Option<Address> {
        match *self {
            Self::Live(Live { at, .. }) => Some(at),
            Self::Moved { from, .. } => from,
            _ => None,
        }
    }

    /// The view that has been asked for, until its first frame.
    pub fn opening(&self) -> Option<Address> {
        if let Self::Opening { at, .. } = *self { Some(at) } else { None }
    }

    /// The view that is to answer there, if it is another connection's.
    pub fn heir(&self) -> Option<Heir> {
        if let Self::Moved { heir, .. } = *self { heir } else { None }
    }

    /// How many frames that view has brought.
    pub fn frames(&self) -> u64 {
        self.live().map_or(0, |live| live.frames)
    }

    /// Checks that no frame is missing, given how many the view says that it has written.
    pub fn expect(&self, frames: u64) -> Result<(), Gap> {
        if frames == self.frames() { Ok(()) } else { Err(Gap) }
    }

    /// Takes the view's next frame, which must then be sent to the client.
    pub fn take_frame(
        &mut self,
        (now, me): (Moment, ServerId),
        header: &FrameHeader,
        frame: &Bytes,
    ) -> Result<(), Gap> {
        self.expect(header.number)?;
        if let Self::Opening { at, held, .. } = self {
            let copy = (at.0 != me).then(|| RelayedSet::new(held.clone()));
            *self = Self::Live(Live {
                at: *at,
                since: now,
                frames: 0,
                is_stopping: false,
                floor: held.floor,
                milestones: held.milestones,
                is_replayable: held.is_replayable,
                copy,
            });
        }
        let Self::Live(live) = self else { return Err(Gap) };
        if live.copy.as_mut().is_some_and(|copy| copy.apply(frame, header.is_crowded).is_err()) {
            live.copy = None;
            return Err(Gap);
        }
        (live.frames, live.floor) = (header.number + 1, header.floor);
        (live.milestones, live.is_replayable) = (header.milestones, header.is_replayable);
        Ok(())
    }

    /// The view has ended, or with `None` is given up. Returns whether it had written any frame.
    pub fn end(&mut self, now: Moment, ending: Option<Ending>) -> Result<bool, Farewell> {
        let ending = ending.filter(|it| self.expect(it.frames).is_ok());
        let (handed_back, advice) = ending.map_or((None, None), |it| (it.held, it.next));
        let (held, was_live) =
            match mem::replace(self, Self::Moved { since: now, from: None, heir: None }) {
                Self::Opening { held, .. } if held.bookmark.is_some() => {
                    // Its server has said what it knows of the set, or never will.
                    let as_it_came =
                        || Arc::new(HeldSet { bookmark: None, ..HeldSet::clone(&held) });
                    (Some(handed_back.unwrap_or_else(as_it_came)), false)
                }
                Self::Opening { held, .. } => (Some(held), false),
                Self::Live(Live { copy, floor, milestones, is_replayable, .. }) => {
                    let followed = || {
                        Some(Arc::new(HeldSet {
                            milestones,
                            is_replayable,
                            ..copy?.into_held(floor).ok()?
                        }))
                    };
                    (handed_back.or_else(followed), true)
                }
                _ => (None, false),
            };
        let problem = "this connection can't carry on the frames; connect again, and send a Watch";
        let held = held.ok_or_else(|| Farewell::new(Reason::Unavailable, problem))?;
        *self = Self::Idle { held, not_before: now, advice };
        Ok(was_live)
    }
}

#[cfg(test)]
mod tests {
    use meridian_gateway::ConnectionId;

    use super::*;

    /// A view on another server that has brought three frames, which left one object in the set.
    fn relayed() -> ViewLink {
        let at = (ServerId(1), ViewId { connection: ConnectionId::new(1, 1), number: 7 });
        let copy = Some(RelayedSet::new(HeldSet::claimed(Stamp(0), (vec![5], vec![2])).into()));
        let (since, floor) = (Moment(0), Stamp(40));
        ViewLink::Live(Live {
            at,
            since,
            frames: 3,
            is_stopping: false,
            floor,
            milestones: Default::default(),
            is_replayable: false,
            copy,
        })
    }

    #[test]
    fn a_set_from_a_watch_is_still_one_when_its_view_is_lost() {
        let mut link = relayed();
        let header = FrameHeader {
            number: 3,
            floor: Stamp(40),
            is_replayable: true,
            ..FrameHeader::default()
        };
        let nothing_new = Bytes::from_static(&[1, 0, 0, 0, 0, 0]);
        assert!(link.take_frame((Moment(0), ServerId(0)), &header, &nothing_new).is_ok());
        link.end(Moment(0), None).unwrap();
        assert!(matches!(link, ViewLink::Idle { held, .. } if held.is_replayable));
    }

    #[test]
    fn a_set_that_is_handed_back_counts_only_if_every_frame_before_it_has_come() {
        let handed_back = HeldSet::claimed(Stamp(50), (vec![6], vec![1]));
        let followed = HeldSet::claimed(Stamp(40), (vec![5], vec![2]));
        for (frames, expected) in [(3, &handed_back), (4, &followed)] {
            let (mut link, held) = (relayed(), Some(Arc::new(handed_back.clone())));
            link.end(Moment(0), Some(Ending { frames, held, avatar: None, next: None })).unwrap();
            assert!(matches!(link, ViewLink::Idle { held, .. } if *held == *expected));
        }
    }
}
