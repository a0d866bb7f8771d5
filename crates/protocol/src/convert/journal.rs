//! Between the world's types and the schema's, for journals.

use meridian_world::{
    EditKind, Editor, JournalEdit, JournalEntry, JournalRequest, ObjectId, Refusal, RegionId,
    Version,
};

use crate::{
    Malformed,
    wire::{
        self,
        journal_entry::{By, Kind},
    },
};

const KINDS: [(EditKind, Kind); 5] = [
    (EditKind::Created, Kind::Created),
    (EditKind::Updated, Kind::Updated),
    (EditKind::Moved, Kind::Moved),
    (EditKind::Deleted, Kind::Deleted),
    (EditKind::Saved, Kind::Saved),
];

impl wire::Journal {
    /// The message that asks this of a `region`.
    pub fn new(request: u64, RegionId(region): RegionId, asked: JournalRequest) -> Self {
        let (after, keep_bytes) = match asked {
            JournalRequest::Keep(bytes) => (None, Some(bytes)),
            JournalRequest::Read(after) => (after.map(|it| it.to_string()), None),
        };
        Self { request, region, after: after.unwrap_or_default(), keep_bytes, attempt: None }
    }

    /// What it asks.
    pub fn asked(&self) -> Result<JournalRequest, Refusal> {
        match (self.keep_bytes, &self.after[..]) {
            (Some(bytes), "") => Ok(JournalRequest::Keep(bytes)),
            (Some(_), _) => Err(Refusal::BadCursor),
            (None, "") => Ok(JournalRequest::Read(None)),
            (None, after) => Ok(JournalRequest::Read(Some(after.parse()?))),
        }
    }
}

impl From<&JournalEntry> for wire::JournalEntry {
    fn from(JournalEntry { cursor, edit }: &JournalEntry) -> Self {
        let cursor = cursor.to_string();
        let Some(edit) = edit else { return Self { cursor, ..Self::default() } };
        let (by, name) = match &edit.editor {
            Editor::World => (By::World, ""),
            Editor::Service => (By::Service, ""),
            Editor::Player(account) => (By::Player, account.as_ref().map_or("", |it| it.as_str())),
            Editor::Deal(deal) => (By::Deal, deal.as_str()),
        };
        Self {
            cursor,
            kind: KINDS.iter().find(|it| it.0 == edit.kind).map_or(Kind::Gap, |it| it.1).into(),
            id: edit.id.0,
            version: edit.version.0,
            revision: edit.revision,
            by: by.into(),
            name: name.into(),
            before: edit.before.as_ref().map(Into::into),
            after: edit.after.as_ref().map(Into::into),
        }
    }
}

impl TryFrom<wire::JournalEntry> for JournalEntry {
    type Error = Malformed;

    /// An edit of a kind that isn't known counts as a gap.
    fn try_from(entry: wire::JournalEntry) -> Result<Self, Malformed> {
        let cursor = entry.cursor.parse().map_err(|_| "a journal's entry has no cursor")?;
        let editor = match (entry.by(), &entry.name[..]) {
            (By::World, _) => Editor::World,
            (By::Service, _) => Editor::Service,
            (By::Player, name) => Editor::Player((!name.is_empty()).then(|| name.into())),
            (By::Deal, name) => Editor::Deal(name.into()),
        };
        let edit = KINDS.iter().find(|it| it.1 == entry.kind()).map(|&(kind, _)| JournalEdit {
            kind,
            id: ObjectId(entry.id),
            version: Version(entry.version),
            revision: entry.revision,
            editor,
            before: entry.before.map(Into::into),
            after: entry.after.map(Into::into),
        });
        Ok(Self { cursor, edit })
    }
}
