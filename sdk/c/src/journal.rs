//! The functions for journals of edits. They have the contract of all others, which `api` states.

#![expect(clippy::undocumented_unsafe_blocks, reason = "see above")]

use std::{ffi::c_char, ptr};

use meridian_client::{self as sdk, RegionId};

use crate::{
    api::ask,
    client::Client,
    events::{Events, Scan},
    network::Request,
    pointers::text,
    status::Status,
    values::Object,
};

/// What an entry of a journal tells.
#[repr(u32)]
pub enum EntryKind {
    /// Edits are missing here, or earlier ones may have been undone. The entry has only a cursor.
    Gap = 0,
    /// For an avatar, that is a login.
    Created = 1,
    /// More has changed than its place and rotation.
    Updated = 2,
    /// It has begun to move or turn. Its next moves may have no entries, and an avatar's never have.
    Moved = 3,
    /// For an avatar, that is a logout.
    Deleted = 4,
    /// What is saved for an avatar that is logged out has changed.
    Saved = 5,
}

/// Who made an edit.
#[repr(u32)]
pub enum Editor {
    /// A region by itself, as when an avatar expires.
    World = 0,
    Service = 1,
    Player = 2,
    Deal = 3,
}

/// One entry of a region's journal.
#[repr(C)]
pub struct JournalEntry {
    /// Store it together with whatever the entry has led to. It has no more than 64 bytes.
    pub cursor: *const c_char,
    pub kind: EntryKind,
    pub by: Editor,
    /// The player's account, or the deal's id. Otherwise it is empty.
    pub name: *const c_char,
    pub id: u64,
    /// One object's entries, from all regions, are in order by `version` and then by `revision`.
    pub version: u64,
    pub revision: u64,
    /// Null if it was created.
    pub before: *const Object,
    /// Null if it was deleted.
    pub after: *const Object,
}

/// For a service: has every region keep a journal of about so many bytes. 0 turns them off, and empties them.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_keep_journal(
    client: *mut Client,
    bytes_per_region: u64,
    request: *mut u64,
) -> Status {
    unsafe { ask(client, request, |_| Ok(Request::KeepJournal(bytes_per_region))) }
}

/// For a service or an operator: reads the next entries of a region's journal after `cursor`, or its first if that is null
/// or empty. They are in the answer's `scan->journal`. There are none only if the reader has caught up.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_read_journal(
    client: *mut Client,
    region: u32,
    cursor: *const c_char,
    request: *mut u64,
) -> Status {
    unsafe {
        ask(client, request, |_| {
            let after = Some(text(cursor)?).filter(|it| !it.is_empty()).map(str::parse);
            Ok(Request::ReadJournal(RegionId(region), after.transpose()))
        })
    }
}

impl Events {
    pub fn journal(&mut self, entries: Vec<sdk::JournalEntry>) -> *const Scan {
        let lent = Vec::from_iter(entries.iter().map(|it| self.entry(it)));
        let (journal, journal_count) = self.keep(lent);
        self.keep([entries]);
        self.keep([Scan { journal, journal_count, ..Scan::default() }]).0
    }

    fn entry(&mut self, sdk::JournalEntry { cursor, edit }: &sdk::JournalEntry) -> JournalEntry {
        let edit = edit.as_ref();
        let (by, name) = match edit.map(|it| &it.editor) {
            None | Some(sdk::Editor::World) => (Editor::World, ""),
            Some(sdk::Editor::Service) => (Editor::Service, ""),
            Some(sdk::Editor::Player(it)) => {
                (Editor::Player, it.as_ref().map_or("", |it| it.as_str()))
            }
            Some(sdk::Editor::Deal(it)) => (Editor::Deal, it.as_str()),
        };
        let mut lend =
            |it: Option<&sdk::Object>| it.map_or(ptr::null(), |it| self.keep([Object::from(it)]).0);
        JournalEntry {
            before: lend(edit.and_then(|it| it.before.as_ref())),
            after: lend(edit.and_then(|it| it.after.as_ref())),
            cursor: self.text(cursor.to_string()),
            kind: edit.map_or(EntryKind::Gap, |it| match it.kind {
                sdk::EditKind::Created => EntryKind::Created,
                sdk::EditKind::Updated => EntryKind::Updated,
                sdk::EditKind::Moved => EntryKind::Moved,
                sdk::EditKind::Deleted => EntryKind::Deleted,
                sdk::EditKind::Saved => EntryKind::Saved,
            }),
            by,
            name: self.text(name.into()),
            id: edit.map_or(0, |it| it.id.0),
            version: edit.map_or(0, |it| it.version.0),
            revision: edit.map_or(0, |it| it.revision),
        }
    }
}
