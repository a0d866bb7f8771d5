//! What a server's process leaves for its next one when it stops in order, or a coordinator for the next.
//!
//! A note lies in the directory and not in the data folder, because a folder can be copied. Taking it
//! is a guarded write, so only one process is given it. A note may be lost.
//!
//! The directory can be copied too, so no disk is believed. A note names the members of the directory
//! that ran when it was left, and most of those *witnesses* must each show the taker its own receipt.
//! Any two majorities share a witness, and one that has run ever since shows only one receipt. One that
//! has restarted counts too if another has seen no election meanwhile, since only that can undo a write.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    Directory, Error, document,
    store::{Commit, Revision, Witness},
};

const NOTES: &str = "notes/";
/// Requests time out while a directory elects a leader. So many in a row outlast that.
const TRIES: usize = 3;

#[derive(Serialize, Deserialize)]
struct Note<T> {
    witnesses: Vec<Witness>,
    contents: T,
}

/// What takes a note's place.
#[derive(Serialize, Deserialize)]
struct Receipt {
    taken_by: u64,
}

impl Directory {
    /// Calls `make` only after all that may have to wait for a dead member of the directory.
    pub(crate) fn leave_note<T: Serialize>(
        &self,
        name: &str,
        make: impl FnOnce() -> T,
    ) -> Result<(), Error> {
        let guard =
            insist(|| self.read_key(&key(name)))?.map_or(Revision::ABSENT, |it| it.revision);
        let ask =
            |_| self.store.witnesses(&key(name)).map(|it| Vec::from_iter(it.iter().map(|it| it.0)));
        let witnesses = (0..TRIES).map_while(ask).find(|it| !it.is_empty()).unwrap_or_default();
        let note = document::encode(&Note { witnesses, contents: make() });
        // Each try has the same guard, and the key stays for good, so that none can land behind a taker.
        insist(|| self.write_note(name, note.clone(), guard)).map(drop)
    }

    pub(crate) fn take_note<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        let entry = insist(|| self.read_key(&key(name)))?;
        let Some(entry) = entry.filter(|it| {
            !it.value.is_empty() && document::decode::<Receipt>("", &it.value).is_err()
        }) else {
            return Ok(None);
        };
        let receipt = document::encode(&Receipt { taken_by: rand::random() });
        let take = || {
            Ok(self.write_note(name, receipt.clone(), entry.revision)?
                || self.read_key(&key(name))?.is_some_and(|it| it.value == receipt))
        };
        if !insist(take)? {
            return Ok(None);
        }
        let note = (0..TRIES).find_map(|_| self.open_note(name, &entry.value, &receipt));
        if note.is_none() {
            tracing::info!(
                "this server will catch up before it votes again, since too few of the directory's \
                 members have run ever since this server stopped"
            );
        }
        Ok(note)
    }

    /// Reads a note, and leaves it there.
    pub(crate) fn read_note<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, Error> {
        Ok(self.read_key(&key(name))?.and_then(|it| self.open_note(name, &it.value, &it.value)))
    }

    /// What the note `text` says, if its witnesses show that its key has the `value`.
    fn open_note<T: DeserializeOwned>(&self, name: &str, text: &str, value: &str) -> Option<T> {
        // One that another release left can't be read.
        let Note { witnesses, contents } = document::decode("a note", text).ok()?;
        let Some(answers) = self.store.witnesses(&key(name)) else { return Some(contents) };
        let mut agreeing = Vec::new();
        for (witness, _) in answers.iter().filter(|(_, shown)| shown == value) {
            agreeing.push(witness);
            if are_enough(&witnesses, &agreeing) {
                return Some(contents);
            }
        }
        None
    }

    fn write_note(&self, name: &str, value: String, guard: Revision) -> Result<bool, Error> {
        let (guards, value) = (vec![(key(name), guard)], Some(value));
        let commit = Commit { guards, key: key(name), value, is_durable: false };
        Ok(self.store.commit(commit)?.is_some())
    }
}

/// Whether the witnesses that answer `now` can speak for those of a note.
fn are_enough(then: &[Witness], now: &[Witness]) -> bool {
    let before =
        |it: &Witness| then.iter().find(|old| old.member == it.member && old.run == it.run);
    let is_same_term = now.iter().any(|it| before(it).is_some_and(|old| old.term == it.term));
    let named = BTreeSet::from_iter(then.iter().map(|it| it.member));
    let believed = now.iter().filter(|it| is_same_term || before(it).is_some());
    2 * BTreeSet::from_iter(believed.map(|it| it.member)).intersection(&named).count() > named.len()
}

fn insist<T>(request: impl Fn() -> Result<T, Error>) -> Result<T, Error> {
    (1..TRIES).find_map(|_| request().ok()).map_or_else(&request, Ok)
}

fn key(name: &str) -> String {
    format!("{NOTES}{name}")
}

#[cfg(test)]
mod tests {
    use std::{sync::Arc, thread};

    use super::*;
    use crate::store::Embedded;

    /// Each letter is a member, in upper case if it has restarted.
    #[test]
    fn most_witnesses_must_have_run_ever_since_unless_one_has_and_saw_no_election() {
        let witnesses = |letters: &str, term| {
            let member = |it: char| it.to_ascii_lowercase().into();
            Vec::from_iter(letters.chars().map(|it| Witness {
                member: member(it),
                run: it.into(),
                term,
            }))
        };
        for (now, verdicts) in [
            ("bc", [true, true]),
            ("aB", [true, false]),
            ("aBC", [true, false]),
            ("ABC", [false, false]),
            ("aa", [false, false]),
            ("ad", [false, false]),
        ] {
            let found = [1, 2].map(|term| are_enough(&witnesses("abc", 1), &witnesses(now, term)));
            assert_eq!(found, verdicts, "{now}");
        }
    }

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
