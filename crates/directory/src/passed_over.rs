//! A data folder's memory that a peer has told of a forced recovery which its directory doesn't list.
//!
//! Without it, a restart out of that peer's reach would bring copies back to life that were given up.

use std::{
    fs, io,
    path::{Path, PathBuf},
};

use meridian_placement::{Halt, Identity};
use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

use crate::{Directory, Error, Ledger, folder, report::HALTED};

const FILE: &str = "passed-over";

/// What a peer has said, and how much that weighs.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Word {
    /// Another directory has confirmed the peer. It stands until this server's lists the recovery.
    Confirmed(ServerId, Identity),
    /// No directory had judged the peer. It also ends once this server's has.
    Unjudged { server: ServerId, identity: Identity },
}

impl Word {
    pub fn behind(halt: &Halt) -> Option<Self> {
        match *halt {
            Halt::PassedOver { server, identity } => Some(Self::Confirmed(server, identity)),
            Halt::UnjudgedPeer { server, identity } => Some(Self::Unjudged { server, identity }),
            _ => None,
        }
    }

    pub fn identity(self) -> Identity {
        let (Self::Confirmed(_, identity) | Self::Unjudged { identity, .. }) = self;
        identity
    }
}

/// The word that a data folder has, if any.
pub(crate) struct PassedOver {
    data: PathBuf,
    word: Option<Word>,
    /// The process and the uptime in the last report that was read under an unjudged peer's name.
    last_report: Option<(u64, u64)>,
}

impl PassedOver {
    pub fn load(data: &Path) -> Result<Self, Error> {
        let word = folder::load(&data.join(FILE))?.map(|(word, _)| word);
        Ok(Self { data: data.to_owned(), word, last_report: None })
    }

    /// Why the server must not run.
    pub fn halt(&self) -> Option<Halt> {
        Some(match self.word? {
            Word::Confirmed(server, identity) => Halt::PassedOver { server, identity },
            Word::Unjudged { server, identity } => Halt::UnjudgedPeer { server, identity },
        })
    }

    /// Saves `word`, unless the folder has one that weighs more.
    pub fn remember(&mut self, word: Word) -> Result<(), Error> {
        match (self.word, word) {
            (Some(Word::Confirmed(..)), Word::Unjudged { .. }) => Ok(()),
            (Some(known), _) if known == word => Ok(()),
            _ => folder::save(&self.data.join(FILE), self.word.insert(word)),
        }
    }

    pub fn forget_if(&mut self, is_settled: impl Fn(Identity) -> bool) -> Result<(), Error> {
        if self.word.map(Word::identity).is_some_and(is_settled) { self.forget() } else { Ok(()) }
    }

    /// Forgets an unjudged peer's word once the directory has turned that very folder away, or has let
    /// another run under its name. Had the directory been there first, the word would never have been said.
    pub fn forget_if_judged(
        &mut self,
        directory: &Directory,
        ledger: &Ledger,
    ) -> Result<(), Error> {
        let Some(Word::Unjudged { server, identity }) = self.word else { return Ok(()) };
        let Some(listing) = ledger.listings.get(&server) else { return Ok(()) };
        let (halted, _) = directory.read_report(&format!("{}{HALTED}", listing.profile.name))?;
        let is_turned_away = halted.is_some_and(|report| report.seen.identity == identity);

        // A report that merely lies there may be from before the recovery.
        let (report, _) = directory.read_report(&listing.profile.name)?;
        let now = report.map(|it| (it.incarnation, it.uptime_ms));
        let before = std::mem::replace(&mut self.last_report, now);
        let runs_here =
            before.zip(now).is_some_and(|(then, now)| then.0 == now.0 && then.1 < now.1);
        if is_turned_away || runs_here { self.forget() } else { Ok(()) }
    }

    fn forget(&mut self) -> Result<(), Error> {
        let path = self.data.join(FILE);
        match fs::remove_file(&path).and_then(|()| meridian_files::sync_folder(&self.data)) {
            Err(problem) if problem.kind() != io::ErrorKind::NotFound => {
                Err(Error::file(&path)(problem))
            }
            _ => {
                self.word = None;
                Ok(())
            }
        }
    }
}
