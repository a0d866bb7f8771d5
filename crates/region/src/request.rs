//! What a writer asks of a region.

use meridian_world::{
    Account, Change, CutRequest, Edit, JournalCursor, Land, Layer, Layers, ObjectId, Patch,
    Proviso, Refusal, RegionId, Ruling, Stamp, Threshold,
};
use serde::{Deserialize, Serialize};

use crate::{Cursor, Pace, Replaced, RulingStep, Stretch, receipts::Author, record::Record};

/// One client's session, through all its connections.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct WriterId(pub u64);

impl WriterId {
    /// From a `random` number, whose lowest bit gives way to whether the session is a player's.
    pub const fn new(random: u64, is_player: bool) -> Self {
        Self(random & !1 | is_player as u64)
    }

    /// Whether it is held to [`MAX_PLAYER_RECEIPTS`](crate::MAX_PLAYER_RECEIPTS).
    pub fn is_player(self) -> bool {
        self.0 & 1 == 1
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
    #[inline]
    pub fn new(writer: WriterId, operation: Operation) -> Self {
        Self { writer, operation, replaced: None }
    }

    pub(crate) fn fits(&self, land: &Land) -> bool {
        match (&self.operation, &self.replaced) {
            (Operation::Change(it), replaced) => {
                it.fits(land) && replaced.as_ref().is_none_or(|moves| moves.is_before(it.sequence))
            }
            (Operation::Rule(copy), None) => copy.ruling.validate(land).is_ok(),
            (Operation::StepRuling(step), None) => match &**step {
                RulingStep::Decide(_, ruling, _) => ruling.validate(land).is_ok(),
                RulingStep::Announce | RulingStep::Settle(..) => true,
            },
            (Operation::Deal(step), None) => step.fits(),
            (_, replaced) => replaced.is_none(),
        }
    }
}

/// What a writer can want of a region.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Operation {
    /// Make a change, unless it was made before.
    Change(Submission),
    /// Note that this avatar's client is still there.
    Touch(ObjectId),
    /// Read one object.
    Read(ObjectId),
    /// Read the whole region.
    Scan,
    /// Read one object, and the layers that are revoked for its id.
    ReadWithRevocations(ObjectId),
    /// Read the next page of a scan.
    ContinueScan(Cursor),
    /// Say which region has a parent, or is about to. That is only a lead, so a host may answer without a
    /// commit. If there seems to be no such object, this is served as a read.
    Locate(ObjectId),
    /// Read a parent that an attachment keeps missing, and have its group wait in the region for that.
    Summon {
        /// The parent.
        id: ObjectId,
        /// How long it waits at most. With 0 it need wait no more.
        for_ms: u32,
    },
    /// Take, read or give up a cut of the whole world.
    Cut(CutRequest),
    /// Keep a copy of a parcel or a ban. A region that is far from a parcel only notes that there are some.
    Rule(std::sync::Arc<crate::RulingCopy>),
    /// Read the bans that have been set or lifted since a [page](crate::BanPage) that had this cursor.
    ReadBans(Stamp),
    /// Take one of the other steps in the making of a parcel or a ban.
    StepRuling(Box<RulingStep>),
    /// Take one step of a deal.
    Deal(Box<crate::DealStep>),
    /// Read the entries of the region's journal after this one, or its first.
    ReadJournal(Option<JournalCursor>),
    /// Set the journal's size, unless its writer has had this request or a later one obeyed.
    KeepJournal {
        /// Its number among the writer's. A retry has the same.
        request: u64,
        /// 0 turns the journal off.
        bytes: u64,
    },
    /// Take one step of a find.
    Find(Box<crate::FindStep>),
}

impl Operation {
    /// Its object, if it is a plain move.
    #[inline]
    pub(crate) fn plainly_moved(&self) -> Option<ObjectId> {
        let Self::Change(it) = self else { return None };
        it.plain_move().map(|_| it.change.id)
    }

    /// The parcel or ban that it would put in force.
    #[inline]
    pub fn ruling(&self) -> Option<&Ruling> {
        match self {
            Self::Rule(copy) => Some(&copy.ruling),
            Self::StepRuling(step) => match &**step {
                RulingStep::Decide(_, ruling, _) => Some(ruling),
                RulingStep::Announce | RulingStep::Settle(..) => None,
            },
            _ => None,
        }
    }

    /// The one object that it is about, if there is one.
    pub(crate) fn object(&self) -> Option<ObjectId> {
        match self {
            Self::Change(it) => Some(it.change.id),
            Self::Touch(id) | Self::Read(id) | Self::ReadWithRevocations(id) => Some(*id),
            Self::Locate(id) | Self::Summon { id, .. } => Some(*id),
            Self::Deal(step) => Some(step.subject()),
            Self::Scan
            | Self::ContinueScan(_)
            | Self::Cut(_)
            | Self::Find(_)
            | Self::ReadJournal(_)
            | Self::KeepJournal { .. } => None,
            Self::Rule(..) | Self::StepRuling(_) | Self::ReadBans(_) => None,
        }
    }
}

/// A client's change, with what its server knows about it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Submission {
    /// The change.
    pub change: Change,
    /// Its number among the writer's changes. A retry has the same.
    pub sequence: u64,
    /// The writer may still retry changes to this object from this many numbers back.
    pub retry_depth: u64,
    /// How long before its batch was sent its timestamp was issued: see [`crate::Batch::age_ms`].
    pub age_ms: u64,
    /// The writer takes the object for its own avatar.
    pub as_avatar: bool,
    /// It is to be refused so, unless it was made before. Another gateway may have other caps,
    /// or other news of what the player sees, so only the region can give an answer that stands.
    pub veto: Option<Refusal>,
    /// What the gateway has found out about the parent, if the change names one.
    pub lead: Lead,
    /// Whether the writer is a player, and what the region must then know of it.
    pub asker: Asker,
    /// A service's condition.
    pub proviso: Option<Box<Proviso>>,
    /// How long its object may take to visit another region.
    pub stretch: Stretch,
    /// For how long its gateway has [summoned](Operation::Summon) the parent, or 0. That is also its rank among the changes that have.
    pub summons_ms: u16,
}

impl Submission {
    /// A service's change, as it is first sent.
    #[inline]
    pub fn new(change: Change, sequence: u64) -> Self {
        Self {
            change,
            sequence,
            retry_depth: 0,
            age_ms: 0,
            as_avatar: false,
            veto: None,
            lead: Lead::Unknown,
            asker: Asker::Service,
            proviso: None,
            stretch: Stretch::NONE,
            summons_ms: 0,
        }
    }

    /// About how much it carries besides its few fixed fields.
    pub fn carried_bytes(&self) -> usize {
        self.change.edit.carried_bytes() + self.proviso.as_deref().map_or(0, Proviso::size_bytes)
    }

    /// The same change from `player`, in the short form if that says enough.
    #[inline]
    pub fn by(self, player: Player) -> Self {
        let is_short = self.is_avatars_move() && player.avatar == Some(self.change.id);
        let asker = if is_short { Asker::Avatar(player.pace) } else { Some(player).into() };
        Self { asker, ..self }
    }

    /// Whether the writer is a player.
    #[inline]
    pub fn is_players(&self) -> bool {
        !matches!(self.asker, Asker::Service)
    }

    /// The caps on how far it may move things, if its writer has any.
    #[inline]
    pub fn pace(&self) -> Option<Pace> {
        match &self.asker {
            Asker::Service => None,
            Asker::Player(player) => player.pace,
            Asker::Avatar(pace) => *pace,
        }
    }

    /// Notes in a capped player's change how long it has been at its gateway, whose clock reads so.
    #[inline]
    pub fn note_wait(&mut self, running_stamp: Stamp) {
        let pace = match &mut self.asker {
            Asker::Service => return,
            Asker::Player(player) => &mut player.pace,
            Asker::Avatar(pace) => pace,
        };
        if let Some(pace) = pace {
            pace.waited_us = running_stamp.0.saturating_sub(pace.at.0);
        }
    }

    /// Its patch, if that sets the place and perhaps the rest of the pose, with no conditions.
    #[inline(always)]
    pub(crate) fn plain_move(&self) -> Option<&Patch> {
        self.change.plain_move().filter(|_| self.proviso.is_none())
    }

    #[inline(always)]
    fn is_avatars_move(&self) -> bool {
        self.as_avatar && self.plain_move().is_some()
    }

    /// All that [`Self::fits`] asks of one that has a [short form](crate::short_move).
    #[inline(always)]
    pub(crate) fn fits_as_a_plain_move(&self, land: &Land) -> bool {
        self.change.validate_pose(land).is_ok() && self.says_enough()
    }

    #[inline(always)]
    fn says_enough(&self) -> bool {
        !matches!(self.asker, Asker::Avatar(_)) || self.is_avatars_move()
    }

    pub(crate) fn fits(&self, land: &Land) -> bool {
        let is_astray =
            matches!(self.lead, Lead::In(region) | Lead::InOrBeyond(region) if !land.has(region));
        let is_suited =
            self.proviso.iter().all(|it| it.suits(&self.change.edit) && it.validate().is_ok());
        self.change.validate(land).is_ok() && !is_astray && self.says_enough() && is_suited
    }
}

/// Who asks for a change.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Asker {
    /// A part of the game, which may do anything.
    Service,
    /// A player.
    Player(Box<Player>),
    /// A player that makes a plain move of its own avatar. Such a move names no layer, no parent and
    /// no other object, so only the caps on speed can matter.
    Avatar(Option<Pace>),
}

impl From<Option<Player>> for Asker {
    fn from(player: Option<Player>) -> Self {
        player.map_or(Self::Service, |player| Self::Player(Box::new(player)))
    }
}

/// Where to find a parent that is not in its child's region. For a change that names a place instead, whether
/// the region there could judge it.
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
    /// It was there a moment ago, and every region was running. So any object may follow it from there.
    InOrBeyond(RegionId),
    /// The region of the change's place has no owner, but may soon have one.
    Ownerless,
}

/// What a region needs to know of a player, to judge all that one of its changes would do.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Player {
    /// The avatar that its token names.
    pub avatar: Option<ObjectId>,
    /// The first and last id of its other objects.
    pub objects: Option<(ObjectId, ObjectId)>,
    /// The private layers that its view last said it may see. A region that has the avatar's
    /// record goes by that instead.
    pub layers: Layers,
    /// The most objects that may hang from its avatar, or from one of its objects.
    pub most_carried: Option<u32>,
    /// The caps on how far it may move things, if it has any.
    pub pace: Option<Pace>,
    /// Its account, unless no rule could name that.
    pub account: Option<Account>,
    /// The world's threshold, if the change is a boarding. The region judges by it what no view was asked about.
    pub threshold: Option<Threshold>,
    /// The layer that it was pinned to, if the change is a creation. A region that has the avatar's record goes by that instead.
    pub pin: Option<Layer>,
}

impl Player {
    /// Whether the id with this `record` is its own.
    pub(crate) fn owns(&self, id: ObjectId, record: &Record) -> bool {
        self.owns_with(id, &record.rules().owner)
    }

    /// Whether the id is its own, if that has this `owner`.
    pub(crate) fn owns_with(&self, id: ObjectId, owner: &Option<Account>) -> bool {
        if owner.is_some() { *owner == self.account } else { self.has_id(id) }
    }

    /// Whether its token has the id.
    pub(crate) fn has_id(&self, id: ObjectId) -> bool {
        self.avatar == Some(id)
            || self.objects.is_some_and(|(first, last)| (first..=last).contains(&id))
    }
}

/// One copy of a change, as it reaches the region that has its object.
#[derive(Clone, Copy)]
pub(crate) struct Attempt<'a> {
    pub writer: WriterId,
    pub submission: &'a Submission,
    /// The submission's, or all that its short form stands for.
    pub player: Option<&'a Player>,
    pub replaced: Option<&'a Replaced>,
    /// No copy of the change left its client before this.
    pub born: Stamp,
}

impl<'a> Attempt<'a> {
    #[inline]
    pub fn id(self) -> ObjectId {
        self.submission.change.id
    }

    #[inline]
    pub fn edit(self) -> &'a Edit {
        &self.submission.change.edit
    }

    #[inline]
    pub fn player(self) -> Option<&'a Player> {
        self.player
    }

    /// Whether it is a service's update of nothing but an empty list of private properties.
    #[inline]
    pub fn sets_nothing(self) -> bool {
        let Submission { change, as_avatar, .. } = self.submission;
        change.is_an_empty_list() && self.player.is_none() && !as_avatar && !self.is_an_imports()
    }

    pub fn is_an_imports(self) -> bool {
        self.submission.proviso.as_deref().is_some_and(Proviso::is_an_imports)
    }

    /// Whether it is a service's move of another session's avatar, whose client must acknowledge that.
    #[inline]
    pub fn displaces(self, record: &Record) -> bool {
        self.player.is_none()
            && !self.submission.as_avatar
            && record.is_avatar()
            && self.edit().is_a_move()
            && record.body.as_ref().is_some_and(|it| it.data.extras().acknowledges_moves)
    }

    #[inline]
    pub fn author(self) -> Author {
        let name = self.player().and_then(|it| it.avatar.or(it.objects.map(|(first, _)| first)));
        let player = match (name.unwrap_or(Author::UNNAMED), self.player()) {
            (Author::UNNAMED, Some(it)) => Author::name_of(it.account.as_ref()),
            (name, _) => name,
        };
        Author { writer: self.writer, player }
    }
}
