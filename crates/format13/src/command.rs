//! What a region's log holds.

use meridian_world::{CutId, ObjectId, ServerId, Stamp, TimeOfDay};
use serde::{Deserialize, Serialize};

use crate::{
    AbsenceCheck, CutStep, HolderCheck, Request, Roll, Shipment, Tally,
    format::{self},
};

/// How postcard numbers three kinds of [`Command`].
pub(crate) const SERVE: u8 = 0;
/// One log entry: a stamp, the mark of its format, and all the commands of one slot.
///
/// Commands stay as their senders encoded them.
#[derive(Debug)]
pub struct Entry;

impl Entry {
    /// The stamp that `entry` gives to a region that has `stamp` before it.
    pub(crate) fn stamp_after(stamp: Stamp, entry: &[u8]) -> Stamp {
        Self::open(entry).0.max(stamp.next())
    }

    /// Its stamp, and its commands if they are in the current format.
    ///
    /// Panics on anything else than an entry: a broken log must stop the process.
    pub(crate) fn open(entry: &[u8]) -> (Stamp, Option<&[u8]>) {
        let (stamp, rest) = entry.split_first_chunk().expect("an entry starts with its stamp");
        (Stamp(u64::from_le_bytes(*stamp)), format::current(rest))
    }
}

/// One thing for a region to do. Any of them may be done twice, or late, without harm.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Serve a gateway's requests.
    Serve(Batch),
    /// Take over what another region has given up.
    Admit(Shipment),
    /// Tell homes where their objects went. After a forced recovery, this also paces the census.
    Report,
    /// Serve a batch that is about one object, or send it on after the object.
    ///
    /// A gateway that follows pointers by itself can stay one step behind another writer for ever.
    /// This travels as fast as a handoff does.
    Pursue {
        /// The requests.
        batch: Batch,
        /// How many more times it may be sent on.
        hops_left: u8,
    },
    /// Count one more [`COLLECTION_INTERVAL`](crate::COLLECTION_INTERVAL), and drop what is past
    /// the retry limit. Only the owner proposes it, and never twice.
    Collect,
    /// The log was recovered by force, so some of it may be missing. An owner must commit this
    /// before it acts on the state in any way.
    Recover {
        /// Higher than at the region's last forced recovery. The upper 32 bits rise from each forced
        /// recovery in the world to the next. The rest must be random, so that no two sets of
        /// lineages add up to the same epoch, but for [a few bits](meridian_world::LOSSES_IN_LINEAGE).
        lineage: u64,
    },
    /// Find out whether a holder of control is still logged in, and end its control if not.
    CheckHolder(HolderCheck),
    /// Count what the servers have said of some silent avatars' sessions, and remove the avatars
    /// that are past their grace.
    RollCall {
        /// What they have said.
        roll: Roll,
        /// Whether to check on each holder of control, and each absent child, too.
        checks_holders: bool,
    },
    /// The region has run for some more time. The owner begins each entry with this, and never
    /// counts the same time twice.
    Elapse {
        /// How long, by the owner's steady clock.
        ms: u32,
        /// Whether the region may also have been stopped, at any time since the last entry.
        was_broken: bool,
    },
    /// Find out whether a child that set out for another parent has stayed there, and tell its old parent.
    CheckAbsence(AbsenceCheck),
    /// Forget the handoffs that another region has admitted, if they are the ones that it was sent.
    Confirm(Tally),
    /// Note the time of day, and forget the bans that have long been over. An owner adds it to each `Collect`.
    AgeBans(TimeOfDay),
    /// Keep a ruling that its session may have given up half way, and pass it on to its next keeper.
    PassRuling(std::sync::Arc<crate::RulingCopy>),
    /// Mark the region for a cut, or keep or drop that mark.
    Cut(CutId, CutStep),
    /// Note the [pause](crate::Pauses) before this entry. A new owner begins with it.
    TakeOver,
    /// Go on with a deal that its server has left unfinished.
    CheckDeal(crate::DealCheck),
}

/// Requests from one gateway, served back to back and answered together.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    /// Where the answers go.
    pub gateway: ServerId,
    /// The gateway's name for this batch.
    pub number: u64,
    /// The gateway's clock when it sent the batch.
    pub sent: Stamp,
    /// A writer's changes to one object start with its oldest unanswered one, and are in order.
    #[serde(with = "crate::packing")]
    pub requests: Vec<Request>,
}

impl Batch {
    /// Undoes [`Self::age_ms`].
    pub(crate) fn born(sent: Stamp, age_ms: u64) -> Stamp {
        Stamp((sent.0 / 1000).saturating_sub(age_ms) * 1000)
    }

    /// The object that it is after, if it is a pursuit's.
    pub(crate) fn quarry(&self) -> Option<ObjectId> {
        self.requests.first()?.operation.object()
    }
}
