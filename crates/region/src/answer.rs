//! What a region answers.

use meridian_world::{
    Bounds, CutAnswer, CutRequest, Land, Layer, Layers, Object, ObjectId, Outcome, Place, Pose,
    Properties, Refusal, RegionId, SavedRule, TimeOfDay, Version,
};
use serde::{Deserialize, Serialize};

use crate::{Absentee, BanPage, Cursor, Decision, FindAnswer, Merged, Page};

/// A region's reply to one [`Request`](crate::Request).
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
    /// Nothing was done, since the record isn't here. Try this region next. A region names itself
    /// if the change must wait for a moment.
    Elsewhere(RegionId),
    /// The answer to a scan, from a recovered region that doesn't know yet which ids are in use. Or to a
    /// copy of a ruling that is too old to judge.
    Unavailable,
    /// Nothing was done, since this parent isn't here. Ask again with a [`Lead`](crate::Lead).
    Seek(ObjectId),
    /// The change has gone with the record to this region, where it may be made. Ask again there.
    Forwarded(RegionId),
    /// All that a service may know of an id.
    ReadWithRevocations(Box<Dossier>),
    /// A page of a scan that is too large for one answer. Only a host gives it.
    ScanPage(Box<Page>),
    /// The scan that was to be continued is not kept here, so it must start again. A region keeps
    /// none, and always says so. Its host then puts a page in place of this, if it has one.
    ScanNotKept(Cursor),
    /// The region that seems to have an object, or to be about to. Only a host gives it.
    Located(RegionId),
    /// Nothing was done, since the change's outcome depends on these children, which have been absent for seconds. Look
    /// for them, and ask again: after [the word](Absentee::word) if one is found, and with a veto if all are in stopped regions.
    ChildrenOverdue(Box<[Absentee]>),
    /// A request about a cut has been committed. The host puts its own answer in place of this.
    CutAsked(Box<CutRequest>),
    /// That answer.
    Cut(Box<CutAnswer>),
    /// Whether a copy of a ruling stands. If not, a later one does.
    Ruled(bool),
    /// What a read of bans has found.
    Bans(Box<BanPage>),
    /// An arbiter's answer to a ruling.
    Decided(Decision),
    /// Nothing was done, since the batch was too much work for now. This request would take so much. Only a host
    /// gives it, to all of a batch's requests at once, and ahead of its answers to earlier batches.
    Quote(u32),
    /// What has come of one step of a deal.
    Dealt(Box<crate::DealAnswer>),
    /// The next entries of its journal. A request to keep one gets none.
    Journal(Box<Result<Vec<meridian_world::JournalEntry>, Refusal>>),
    /// A step of a find has been committed. The host puts its own answer in place of this.
    FindAsked(Box<crate::FindStep>),
    /// That answer.
    Find(Box<FindAnswer>),
    /// The region is too large to scan within an entry. Its host [does that in parts](crate::Region::begin_scan).
    ScanAsked,
}

/// What a service's read has found.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Dossier {
    /// The object with its private properties, if there is one.
    pub object: Option<Object>,
    /// The layers that are revoked for its id.
    pub revoked: Layers,
    /// The layer that it is pinned to, if it is an avatar.
    pub pin: Option<Layer>,
    /// Whether the session that asks is logged in as it.
    pub is_readers_avatar: bool,
    /// If there is no object, what is saved for an avatar with that id.
    pub saved: Vec<SavedRule>,
}

/// What any other read has found.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Found {
    /// The object.
    pub object: Object,
    /// The version at which it was created, or 0 if that is not known.
    pub created: Version,
    /// Its pose in the world, which is its own unless it has a parent.
    pub world: Pose,
    /// Those of its group.
    pub bounds: Bounds,
    /// What hangs from it, in rising order.
    pub children: Vec<ObjectId>,
    /// Its root's layer, which counts instead of its own.
    pub layer: Layer,
    /// The owner of the hidden thing that it has fallen off. Its place would tell others where that was.
    pub fell_from: Option<meridian_world::Account>,
    /// Its private properties, which only its own player may be told.
    pub private: Properties,
}

impl From<Object> for Found {
    /// For an object on its own.
    fn from(object: Object) -> Self {
        Self {
            created: Version(0),
            fell_from: None,
            private: Properties::NONE,
            world: object.pose,
            bounds: object.pose.into(),
            children: Vec::new(),
            layer: object.data.extras().layer,
            object,
        }
    }
}

impl Answer {
    /// Takes the bans that are over `now` out of a scan or a cut. A region can't, since it has no time of day.
    #[inline]
    pub fn drop_expired_bans(&mut self, now: TimeOfDay) {
        let rules = match self {
            Self::Scanned(contents) => &mut contents.rules,
            Self::ScanPage(page) => &mut page.contents.rules,
            Self::Cut(answer) => match &mut **answer {
                CutAnswer::Page(page) => &mut page.owned.rules,
                CutAnswer::Pending(_) | CutAnswer::Done => return,
            },
            _ => return,
        };
        rules.retain(|rule| rule.holds_at(now));
    }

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
            Self::Decided(Decision::Spread(copy)) => copy.ruling.validate(land).is_ok(),
            Self::Dealt(it) => it.fits(),
            Self::Decided(_) | Self::Quote(_) | Self::Journal(_) => true,
            Self::Find(it) => match **it {
                FindAnswer::Opened { region, .. } | FindAnswer::Page { region, .. } => {
                    land.has(region)
                }
                FindAnswer::Lost => true,
            },
            Self::FindAsked(_) | Self::ScanAsked => true,
            Self::Changed(_, region) | Self::Elsewhere(region) | Self::Forwarded(region) => {
                land.has(*region)
            }
            Self::Located(region) => land.has(*region),
            Self::CutAsked(_) | Self::Cut(_) | Self::Ruled(_) | Self::Bans(_) => true,
            Self::Merged(merged) => land.has(merged.region),
            Self::ScanPage(page) => land.has(page.next.region),
            Self::ScanNotKept(cursor) => land.has(cursor.region),
            Self::Touched(Ok(place)) => land.contains(*place),
            Self::Read(Some(found)) => found.world.fits(land) && land.contains(found.bounds.place),
            Self::Touched(Err(_)) | Self::Unmet | Self::Read(None) | Self::Scanned(_) => true,
            Self::Unavailable | Self::Seek(_) | Self::ReadWithRevocations(_) => true,
            Self::ChildrenOverdue(absentees) => absentees.iter().all(|it| land.has(it.region)),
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
    /// The rules that it answers for, and that belong to no live object.
    pub rules: Vec<SavedRule>,
}
