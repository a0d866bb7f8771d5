//! A *deal* changes several objects and avatars, in any regions, wholly or not at all.
//!
//! Each part is first *pledged* in its own region: its condition is checked, and what it names is kept as it is. One
//! record then takes the deal's one *verdict*, and each pledge is honoured or dropped by that.

use std::{fmt, sync::Arc};

use serde::{Deserialize, Serialize};

use crate::{
    Attachment, Change, Edit, Expected, ExtrasPatch, MAX_DATA_BYTES, ObjectId, Patch, Refusal,
    RulesPatch, Stamp,
};

/// The most objects and avatars in one deal.
pub const MAX_DEAL_PARTS: usize = 16;
/// The longest id of a deal.
pub const MAX_DEAL_ID_BYTES: usize = 64;

/// The name that a game gives a deal, such as an order's number or a UUID. Cheap to clone.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct DealId(Arc<str>);

impl DealId {
    /// Its text.
    pub fn as_str(&self) -> &str {
        &self.0
    }

    /// Checks its length.
    pub fn validate(&self) -> Result<(), Refusal> {
        if (1..=MAX_DEAL_ID_BYTES).contains(&self.0.len()) { Ok(()) } else { Err(Refusal::BadDeal) }
    }

    /// One of 65,536 ids, whose home keeps its verdict.
    pub fn keeper(&self) -> ObjectId {
        ObjectId(1 << 52 | u64::from(crc32fast::hash(self.0.as_bytes()) as u16))
    }
}

impl From<&str> for DealId {
    fn from(name: &str) -> Self {
        Self(name.into())
    }
}

impl fmt::Display for DealId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Updates that are all made, or none.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Deal {
    /// One id has one outcome, however often it is sent.
    pub id: DealId,
    /// Each is about another object or avatar.
    pub parts: Vec<DealPart>,
}

/// What a deal needs of one object or avatar, and does to it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct DealPart {
    /// The object, or the avatar, which may be logged out.
    pub id: ObjectId,
    /// What it must have.
    pub expected: Expected,
    /// It may set data, properties, private properties and the owner, and may detach an object.
    pub patch: Patch,
}

impl Deal {
    /// Checks everything that can be checked without knowing the objects.
    pub fn validate(&self) -> Result<(), DealRefusal> {
        self.id.validate()?;
        if !(1..=MAX_DEAL_PARTS).contains(&self.parts.len()) {
            return Err(Refusal::BadDeal.into());
        }
        self.parts.iter().enumerate().try_for_each(|(nth, part)| {
            let is_repeated = self.parts[..nth].iter().any(|earlier| earlier.id == part.id);
            let result = if is_repeated { Err(Refusal::BadDeal) } else { part.validate() };
            result.map_err(|refusal| DealRefusal { refusal, part: Some(part.id) })
        })
    }

    /// A checksum of its parts' ids, in any order.
    pub fn parties(&self) -> u32 {
        let checksums = self.parts.iter().map(|it| crc32fast::hash(&it.id.0.to_le_bytes()));
        checksums.fold(0, u32::wrapping_add)
    }
}

impl DealPart {
    /// Checks that it asks for nothing but what a region can promise to do later.
    pub fn validate(&self) -> Result<(), Refusal> {
        let extras = self.patch.extras.as_deref().cloned().unwrap_or_default();
        extras.validate().and(self.expected.validate())?;
        let extras_asked = extras.clone().boxed();
        let promised = ExtrasPatch {
            attachment: Attachment { parent: self.detaches().then_some(None), offset: None },
            properties: extras.properties,
            rules: RulesPatch { reserved: None, movement: None, ..extras.rules },
            ..ExtrasPatch::default()
        };
        // An empty list of private properties has extras that name nothing.
        let asked = Patch { extras: extras_asked, ..self.patch.clone() };
        if !self.id.is_legal() {
            Err(Refusal::BadId)
        } else if self.patch.data.as_ref().is_some_and(|it| it.len() > MAX_DATA_BYTES) {
            Err(Refusal::DataTooLong)
        } else if asked != (Patch { data: self.patch.data.clone(), ..promised.into() }) {
            Err(Refusal::BadDeal)
        } else {
            Ok(())
        }
    }

    /// Whether it takes its object off any parent.
    pub fn detaches(&self) -> bool {
        self.patch.extras.as_ref().is_some_and(|it| it.attachment.parent == Some(None))
    }

    /// Its update, without the condition.
    pub fn change(&self) -> Change {
        Change { id: self.id, edit: Edit::Update(self.patch.clone()), expected: None }
    }

    /// About how much it carries.
    pub fn size_bytes(&self) -> usize {
        self.change().edit.carried_bytes() + self.expected.size_bytes()
    }
}

/// Why a deal changed nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[error("{}{refusal}", part.map(|id| format!("object {id}: ")).unwrap_or_default())]
pub struct DealRefusal {
    /// The reason.
    pub refusal: Refusal,
    /// The part that it was about, unless it was about the whole deal.
    pub part: Option<ObjectId>,
}

impl From<Refusal> for DealRefusal {
    fn from(refusal: Refusal) -> Self {
        Self { refusal, part: None }
    }
}

/// A region's promise that one part of a deal can be made.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Pledge {
    /// The deal.
    pub deal: DealId,
    /// When it was given. That tells it from a pledge which a late copy of the same request gets.
    pub given: Stamp,
    /// What is promised.
    pub part: DealPart,
}

/// A deal's one outcome.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Verdict {
    /// The deal.
    pub deal: DealId,
    /// Its [parties](Deal::parties), if it is made.
    pub outcome: Result<u32, DealRefusal>,
    /// The pledges that it makes, by object and stamp, until all are known to have been honoured.
    pub owed: Vec<(ObjectId, Stamp)>,
}

impl Verdict {
    /// That of a deal which changes nothing.
    pub fn refusing(deal: DealId, why: impl Into<DealRefusal>) -> Self {
        Self { deal, outcome: Err(why.into()), owed: Vec::new() }
    }

    /// Whether `pledge` is to be honoured.
    pub fn makes(&self, pledge: &Pledge) -> bool {
        self.deal == pledge.deal && self.owed.contains(&(pledge.part.id, pledge.given))
    }

    /// Checks one that comes from outside.
    pub fn validate(&self) -> Result<(), Refusal> {
        let most = if self.outcome.is_ok() { MAX_DEAL_PARTS } else { 0 };
        let is_sound = self.owed.len() <= most && self.owed.iter().all(|it| it.0.is_legal());
        if is_sound { self.deal.validate() } else { Err(Refusal::BadDeal) }
    }
}
