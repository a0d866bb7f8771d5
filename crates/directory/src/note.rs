//! What a server's process leaves for its next one when it stops in order, or a coordinator for the next.
//!
//! A note lies in the directory and not in the data folder, because a folder can be copied. Taking it
//! is a guarded write, so only one process is given it. The directory can be copied too, so a note counts
//! only if the directory has run without a break ever since. A note may be lost.

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Directory, Error, document,
    store::{Commit, Revision},
};

const NOTES: &str = "notes/";

#[derive(Serialize, Deserialize)]
struct Note<T> {
    /// As the store named its run before this was written.
    runs: Vec<String>,
    contents: T,
}

impl Directory {
    /// Calls `make` only after all that may have to wait for a dead member of the directory.
    pub(crate) fn leave_note<T: Serialize>(
        &self,
        name: &str,
        make: impl FnOnce() -> T,
    ) -> Result<(), Error> {
        let runs = self.store.runs().into_iter().flatten().collect();
        let guard = self.read_key(&key(name))?.map_or(Revision::ABSENT, |entry| entry.revision);
        self.write_note(name, document::encode(&Note { runs, contents: make() }), guard).map(drop)
    }

    pub(crate) fn take_note<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        let Some(entry) = self.read_key(&key(name))?.filter(|entry| !entry.value.is_empty()) else {
            return Ok(None);
        };
        // The key stays, or a repeat of the write that left the note could find its guard true again.
        if !self.write_note(name, String::new(), entry.revision)? {
            return Ok(None);
        }
        let note = self.open_note(&entry.value);
        if note.is_none() {
            tracing::info!(
                "this server will catch up before it votes again, since the directory can't show \
                 that it has had no restart or election since this server stopped"
            );
        }
        Ok(note)
    }

    /// Reads a note, and leaves it there.
    pub(crate) fn read_note<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        Ok(self.read_key(&key(name))?.and_then(|entry| self.open_note(&entry.value)))
    }

    fn open_note<T: DeserializeOwned>(&self, text: &str) -> Option<T> {
        let is_of_this_run = |note: &Note<T>| {
            self.store.runs().is_none_or(|mut runs| runs.any(|run| note.runs.contains(&run)))
        };
        // One that another release left can't be read.
        Some(document::decode("a note", text).ok().filter(is_of_this_run)?.contents)
    }

    fn write_note(&self, name: &str, value: String, guard: Revision) -> Result<bool, Error> {
        let (guards, value) = (vec![(key(name), guard)], Some(value));
        let commit = Commit { guards, key: key(name), value, is_durable: false };
        Ok(self.store.commit(commit)?.is_some())
    }
}

fn key(name: &str) -> String {
    format!("{NOTES}{name}")
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, thread};

    use super::*;
    use crate::store::Embedded;

    #[test]
    fn one_of_many_processes_is_given_a_note_and_a_restart_brings_none_back() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Directory { store: Arc::new(Embedded::open(folder.path()).unwrap()) };
        let directory = open();
        for note in 0..50 {
            directory.leave_note("a", || note).unwrap();
            let taken = thread::scope(|scope| {
                let takers = [(); 4].map(|()| scope.spawn(|| directory.take_note("a").unwrap()));
                Vec::<u32>::from_iter(takers.into_iter().filter_map(|it| it.join().unwrap()))
            });
            assert_eq!(taken, [note]);
        }
        directory.leave_note("a", || 7).unwrap();
        assert_eq!(directory.take_note::<u32>("another").unwrap(), None);
        drop(directory);
        assert_eq!(open().take_note::<u32>("a").unwrap(), None);
    }
}
