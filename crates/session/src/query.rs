//! What a session may ask of a region without passing [the gate](crate::gate).

use meridian_region::{Cursor, FindStep, Operation};
use meridian_world::{CutRequest, JournalCursor, ObjectId, Stamp};

/// An [`Operation`] that changes no object, rule or setting. One that does must never be added here.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Query {
    Touch(ObjectId),
    Read(ObjectId),
    ReadWithRevocations(ObjectId),
    Scan,
    ContinueScan(Cursor),
    Cut(CutRequest),
    Find(Box<FindStep>),
    ReadBans(Stamp),
    ReadJournal(Option<JournalCursor>),
}

impl From<Query> for Operation {
    #[inline]
    fn from(query: Query) -> Self {
        match query {
            Query::Touch(id) => Self::Touch(id),
            Query::Read(id) => Self::Read(id),
            Query::ReadWithRevocations(id) => Self::ReadWithRevocations(id),
            Query::Scan => Self::Scan,
            Query::ContinueScan(cursor) => Self::ContinueScan(cursor),
            Query::Cut(request) => Self::Cut(request),
            Query::Find(step) => Self::Find(step),
            Query::ReadBans(cursor) => Self::ReadBans(cursor),
            Query::ReadJournal(after) => Self::ReadJournal(after),
        }
    }
}
