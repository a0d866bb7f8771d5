//! A *cut* is the whole world as it was at one instant, kept for a while so that it can be read.

use serde::{Deserialize, Serialize};

use crate::{
    Account, Layers, Object, ObjectId, Place, RegionId, Rotation, SavedRule, Stamp, Version, number,
};

number! {
    /// Names one cut. The server that arranges the cut chooses it.
    CutId(u64)
}

/// What an operator or a service can ask about cuts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CutRequest {
    /// Take a cut, at some instant after now.
    Take,
    /// Say whether that has been done yet.
    Poll(CutId),
    /// Have every region keep a cut for another [`CUT_KEPT_FOR`](crate::timing::CUT_KEPT_FOR).
    Renew(CutId),
    /// Have every region forget it.
    Release(CutId),
    /// Read a region's part of it, from 0 or from the last page's [`next`](CutPage::next).
    Read(CutId, u64),
}

impl CutRequest {
    /// The region whose owner takes every request but a read.
    pub const COORDINATOR: RegionId = RegionId(0);
}

/// The answer to a [`CutRequest`]. If the cut has failed or is lost, the request is refused as unavailable.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CutAnswer {
    /// The cut has yet to be taken, so poll for it.
    Pending(CutId),
    /// It has been taken, renewed or released.
    Done,
    /// What a read has found.
    Page(Box<CutPage>),
}

/// Some of one region's part of a cut.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CutPage {
    /// What the region owned.
    pub owned: Holdings,
    /// What it had handed off, without having heard yet that it had arrived.
    pub handoffs: Vec<UnconfirmedHandoff>,
    /// On the first page: the number of the next handoff that it would admit from each source. A source that
    /// isn't listed has had none admitted.
    pub admitted: Vec<(RegionId, u64)>,
    /// On the first page: it tells the rulings that the region had made from later ones.
    pub ruled_until: Option<Stamp>,
    /// Where the next page begins, unless this is the last. Any copy of the region can go on from there.
    pub next: Option<u64>,
    /// On the last page: how many objects the region owned, so that a reader can tell that it has them all.
    pub owned_objects: Option<u64>,
}

/// A handoff in a region's outbox. It belongs to the cut only if its target had not admitted it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnconfirmedHandoff {
    /// The region that it was sent to.
    pub target: RegionId,
    /// Its number among the handoffs between the two regions.
    pub number: u64,
    /// One object or group. If its first object has a parent, it has left that to look for another.
    pub holdings: Holdings,
}

/// Whole groups, and what is saved with them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Holdings {
    /// Parents precede their children.
    pub objects: Vec<Object>,
    /// For each of them, a number that tells it from its id's other objects, and that an import keeps. 0 if that isn't known.
    pub lives: Vec<Version>,
    /// Those of them that wouldn't stay where they are if all players left.
    pub put_back: Vec<(ObjectId, PutBack)>,
    /// Those of them whose past matters to players' rights.
    pub provenances: Vec<(ObjectId, Provenance)>,
    /// The layers that are revoked for each avatar, logged in or not.
    pub revoked: Vec<(ObjectId, Layers)>,
    /// Pairs of a parent, and a child that has left to look for another, and would come back as it left.
    pub absent_children: Vec<(ObjectId, ObjectId)>,
    /// The rules that belong to no live object.
    pub rules: Vec<SavedRule>,
    /// What has been promised to deals that are under way.
    pub pledges: Vec<crate::Pledge>,
}

/// Where an object goes, with no parent, if the player that has it on another's parcel leaves it there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "each field is as in a pose")]
pub struct PutBack {
    pub place: Place,
    pub rotation: Rotation,
}

/// What players' rights to an object depend on, besides its state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Provenance {
    /// The owner of the hidden thing that it has fallen off.
    pub fell_from: Option<Account>,
    /// Its own player gave it its parent.
    pub is_hung_by_player: bool,
}
