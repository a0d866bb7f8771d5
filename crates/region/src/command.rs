//! What a region's log holds, and what a region answers.

use meridian_world::{
    Bounds, Change, Land, Layer, Layers, Object, ObjectId, Outcome, Place, Pose, Refusal, RegionId,
    ServerId, Stamp,
};
use serde::{Deserialize, Serialize};

use crate::{
    HolderCheck, Merged, Pace, Replaced, Shipment,
    format::{MARK, Stored},
    handoff::MAX_HANDOFFS,
};

/// One client's session, through all its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    /// From a `random` number, whose lowest bit gives way to whether the session is a player's.
    pub const fn new(random: u64, is_player: bool) -> Self {
        Self(random & !1 | is_player as u64)
    }

    /// Whether it is held to [`MAX_PLAYER_RECEIPTS`](crate::MAX_PLAYER_RECEIPTS).
    pub(crate) fn is_player(self) -> bool {
        self.0 & 1 == 1
    }
}

/// One log entry: a stamp, the mark of its format, and all the commands of one slot.
///
/// Commands stay as their senders encoded them.
#[derive(Debug)]
pub struct Entry;

impl Entry {
    /// The entry of `commands`, which are [`Command::encode`]d and joined.
    ///
    /// `stamp` must be above the clock of every server that sent one of them.
    pub fn encode(stamp: Stamp, commands: &[u8]) -> Vec<u8> {
        [&stamp.0.to_le_bytes(), &MARK[..], commands].concat()
    }

    /// Panics on anything else than an entry: a broken log must stop the process.
    pub(crate) fn open(entry: &[u8]) -> (Stamp, Stored<'_>) {
        let (stamp, rest) = entry.split_first_chunk().expect("an entry starts with its stamp");
        let commands = Stored::of(rest).expect("an entry is in a known format");
        (Stamp(u64::from_le_bytes(*stamp)), commands)
    }

    /// Decodes the commands of an entry in the current format.
    pub(crate) fn commands(mut rest: &[u8]) -> impl Iterator<Item = Command> {
        std::iter::from_fn(move || {
            if rest.is_empty() {
                return None;
            }
            let command;
            (command, rest) = postcard::take_from_bytes(rest).expect("an entry holds commands");
            Some(command)
        })
    }
}

/// One thing for a region to do. Any of them may be done twice, or late, without harm.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Serve a gateway's requests.
    Serve(Batch),
    /// Take over what another region has given up.
    Admit(Shipment),
    /// Forget handoffs that their target has admitted.
    Confirm {
        /// The target.
        target: RegionId,
        /// How many handoffs it has ever admitted from here.
        admitted: u64,
    },
    /// Tell homes where their objects went. After a forced recovery, this also paces the census.
    Report,
    /// Count one more round of silence against each avatar, and remove those past their grace.
    /// Check on each holder of control.
    Sweep,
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
        /// lineages add up to the same epoch.
        lineage: u64,
    },
    /// Find out whether a holder of control is still logged in, and end its control if not.
    CheckHolder(HolderCheck),
}

impl Command {
    /// This command as a part of an [`Entry`].
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = Vec::new();
        crate::append(self, &mut bytes);
        bytes
    }

    /// Whether `encoded` is whole commands that are safe to apply on `land`. One that is not must
    /// stay out of the log: it would stop every replica, and again at each restart.
    pub fn is_sound(mut encoded: &[u8], land: &Land) -> bool {
        while !encoded.is_empty() {
            match postcard::take_from_bytes::<Self>(encoded) {
                Ok((command, rest)) if command.fits(land) => encoded = rest,
                _ => return false,
            }
        }
        true
    }

    fn fits(&self, land: &Land) -> bool {
        match self {
            Self::Serve(batch) | Self::Pursue { batch, .. } => {
                batch.requests.iter().all(|request| request.fits(land))
            }
            Self::Admit(shipment) => shipment.fits(land),
            Self::Confirm { target, admitted } => land.has(*target) && *admitted < MAX_HANDOFFS,
            Self::Recover { lineage } => *lineage < MAX_HANDOFFS,
            Self::CheckHolder(check) => land.has(check.origin()),
            Self::Report | Self::Sweep | Self::Collect => true,
        }
    }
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
    /// How a batch that is `sent` says that no copy of a change left its client before `born`.
    ///
    /// Every copy must give the region the same stamp, so each is rounded down by itself.
    pub fn age_ms(sent: Stamp, born: Stamp) -> u64 {
        (sent.0 / 1000).saturating_sub(born.0 / 1000)
    }

    /// Undoes [`Self::age_ms`].
    pub(crate) fn born(sent: Stamp, age_ms: u64) -> Stamp {
        Stamp((sent.0 / 1000).saturating_sub(age_ms) * 1000)
    }

    /// The object that it is after, if it is a pursuit's.
    pub fn quarry(&self) -> Option<ObjectId> {
        self.requests.first()?.operation.object()
    }
}

/// One operation of one writer.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Request {
    /// Who asks.
    pub writer: WriterId,
    /// For what.
    pub operation: Operation,
    /// The writer's earlier moves that this one stands for, if it is a move.
    pub replaced: Option<Box<Replaced>>,
}

impl Request {
    /// A request that stands for nothing but itself.
    pub fn new(writer: WriterId, operation: Operation) -> Self {
        Self { writer, operation, replaced: None }
    }

    fn fits(&self, land: &Land) -> bool {
        let is_in_order = match (&self.replaced, &self.operation) {
            (None, _) => true,
            (Some(replaced), Operation::Change { sequence, .. }) => replaced.is_before(*sequence),
            (Some(_), _) => false,
        };
        is_in_order && self.operation.fits(land)
    }
}

/// What a writer can want of a region.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Make a change, unless it was made before.
    Change {
        /// The change.
        change: Change,
        /// Its number among the writer's changes. A retry has the same.
        sequence: u64,
        /// The writer may still retry changes to this object from this many numbers back.
        retry_depth: u64,
        /// How long before [`Batch::sent`] its timestamp was issued: see [`Batch::age_ms`].
        age_ms: u64,
        /// The writer takes the object for its own avatar.
        as_avatar: bool,
        /// Caps on how far it may move, if the writer has any.
        pace: Option<Box<Pace>>,
        /// It is to be refused so, unless it was made before. Another gateway may have other caps,
        /// or other news of what the player sees, so only the region can give an answer that stands.
        veto: Option<Refusal>,
        /// Present if it names a parent, or deletes an object with its children.
        group: Option<Box<GroupTerms>>,
    },
    /// Note that this avatar's client is still there.
    Touch(ObjectId),
    /// Read one object.
    Read(ObjectId),
    /// Read the whole region.
    Scan,
}

/// What a region needs to know, beyond the change itself, to alter a group.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct GroupTerms {
    /// What the gateway has found out about the parent that the change names.
    pub lead: Lead,
    /// Present if the writer is a player.
    pub player: Option<PlayerLimits>,
}

impl GroupTerms {
    pub(crate) fn player_of(request: &Request) -> Option<&PlayerLimits> {
        let Operation::Change { group, .. } = &request.operation else { return None };
        group.as_ref()?.player.as_ref()
    }
}

/// Where to find a parent that is not in its child's region.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Lead {
    /// The gateway has yet to look.
    #[default]
    Unknown,
    /// The gateway is looking, and will then come back to this region.
    SoughtFor(RegionId),
    /// It was there a moment ago.
    In(RegionId),
    /// There was none, or its region had stopped.
    Refused(Refusal),
}

/// What a player may do to a group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct PlayerLimits {
    /// The first and last of its ids. Its deletions spare all other children.
    pub objects: Option<(ObjectId, ObjectId)>,
    /// The most objects that may hang from its avatar, or from one of its objects.
    pub most_carried: Option<u32>,
}

impl PlayerLimits {
    pub(crate) fn owns(&self, id: ObjectId) -> bool {
        self.objects.is_some_and(|(first, last)| (first..=last).contains(&id))
    }
}

impl Operation {
    pub(crate) fn fits(&self, land: &Land) -> bool {
        let Self::Change { change, group, .. } = self else { return true };
        let is_astray = |it: &GroupTerms| matches!(it.lead, Lead::In(region) if !land.has(region));
        change.validate(land).is_ok() && !group.as_deref().is_some_and(is_astray)
    }

    /// The one object that it is about, if there is one.
    pub(crate) fn object(&self) -> Option<ObjectId> {
        match self {
            Self::Change { change, .. } => Some(change.id),
            Self::Touch(id) | Self::Read(id) => Some(*id),
            Self::Scan => None,
        }
    }
}

/// A region's reply to one [`Request`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    /// The change's one and only outcome, and the region that has the object now.
    Changed(Outcome, RegionId),
    /// The same for a move that stands for earlier ones. Their outcomes come first.
    Merged(Box<Merged>),
    /// Where the avatar is, or why it is no longer this writer's.
    Touched(Result<Place, Refusal>),
    /// The answer to a touch by a writer that has made no change to the id. Its login may yet come.
    Unmet,
    /// The object, if there is one.
    Read(Option<Box<Found>>),
    /// All that the region holds.
    Scanned(Box<Contents>),
    /// Nothing was done, since the record isn't here. Try this region next.
    Elsewhere(RegionId),
    /// The answer to a scan, from a recovered region that doesn't know yet which ids are in use.
    Unavailable,
    /// Nothing was done, since this parent isn't here. Ask again with a [`Lead`].
    Seek(ObjectId),
    /// The change has gone with the record to this region, where it may be made. Ask again there.
    Forwarded(RegionId),
}

/// What a read has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The object.
    pub object: Object,
    /// Its pose in the world, which is its own unless it has a parent.
    pub world: Pose,
    /// Those of its group.
    pub bounds: Bounds,
    /// Its root's layer, which counts instead of its own.
    pub layer: Layer,
}

impl From<Object> for Found {
    /// For an object on its own.
    fn from(object: Object) -> Self {
        Self {
            world: object.pose,
            bounds: object.pose.into(),
            layer: object.data.extras().layer,
            object,
        }
    }
}

impl Answer {
    /// For the answer to a change, its outcome and the region that has the object now.
    pub fn outcome(&self) -> Option<(Outcome, RegionId)> {
        match self {
            Self::Changed(outcome, region) => Some((*outcome, *region)),
            Self::Merged(merged) => Some((merged.outcome, merged.region)),
            _ => None,
        }
    }

    /// Whether every region and place that a gateway would go by is on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        match self {
            Self::Changed(_, region) | Self::Elsewhere(region) | Self::Forwarded(region) => {
                land.has(*region)
            }
            Self::Merged(merged) => land.has(merged.region),
            Self::Touched(Ok(place)) => land.contains(*place),
            Self::Read(Some(found)) => found.world.fits(land) && land.contains(found.bounds.place),
            Self::Touched(Err(_)) | Self::Unmet | Self::Read(None) | Self::Scanned(_) => true,
            Self::Unavailable | Self::Seek(_) => true,
        }
    }
}

/// All that a region holds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The objects that it owns.
    pub owned: Vec<Object>,
    /// The objects in its outbox.
    pub departed: Vec<Object>,
    /// Ids whose home it is, and whose records are elsewhere.
    pub away: Vec<ObjectId>,
    /// Which of the owned and departed objects are avatars.
    pub avatars: Vec<ObjectId>,
    /// The layers that are revoked for each id whose record is here.
    pub revoked: Vec<(ObjectId, Layers)>,
}
