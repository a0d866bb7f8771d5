//! Who gets a link. It has no sockets and no clock.
//!
//! A copy of a data folder has all that the original has, and may be started with the same name,
//! secret and even `--host`. Only one thing tells them apart: **a server is the process that answers
//! at the address which the receiver's own map lists.** So a greeting names its process, and a link
//! that another server has dialled waits until a dial to that address has found the same process.
//!
//! A peer's word never changes a map. At most it halts a server: one that lacks its directory, or one
//! whose directory lacks a forced recovery. Where the directory is given time to speak first, the server
//! stands still meanwhile.

use std::{collections::BTreeMap, time::Duration};

use meridian_placement::{Contact, DataFolder, Halt, Identity, Map};
use meridian_world::{HashMap, Moment, ServerId};
use serde::{Deserialize, Serialize};

use super::greeting::Greeting;

/// Servers read a new identity from their directory at slightly different times.
pub const CATCH_UP_TIME: Duration = Duration::from_secs(5);

/// A server that is about to halt stays at its address for so long, if it knows of a recovery that its peers don't.
const TIME_TO_BE_FOUND: Duration = Duration::from_secs(1);

/// Why a server of the same world gets no link.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("one end isn't in the other's map")]
    Unlisted,
    #[error("one end runs on a data folder that has been replaced by another")]
    Replaced,
    #[error("one end isn't the process at the address in the other's map, as in a restore drill")]
    Elsewhere,
    #[error("they have been through different restores or recoveries; see `meridian status`")]
    OtherIdentity,
}

pub struct Gate {
    own: Greeting,
    /// Never forgotten: a server that has left the map may still hold a replica.
    listed: HashMap<ServerId, Listed>,
    /// When this server must halt on a peer's word, unless its directory speaks first.
    folder_doubt: Option<Moment>,
    /// The same for a server whose directory is empty, with the peer whose directory is not.
    directory_doubt: Option<(Moment, ServerId)>,
    /// The same for each identity with a later forced recovery than this server's directory has told of.
    recovery_doubts: BTreeMap<Identity, (Moment, ServerId)>,
    /// A later recovery, told of by a peer that no directory has judged. Its folder may be a stray one.
    unjudged_recovery: Option<(ServerId, Identity)>,
}

#[derive(Default)]
struct Listed {
    address: String,
    folder: Option<DataFolder>,
    /// The process that last answered at that address.
    incarnation: Option<u64>,
    /// Whether this process has ever found it with the same identity.
    was_ally: bool,
}

impl Gate {
    pub fn new(own: Greeting) -> Self {
        Self {
            own,
            listed: HashMap::default(),
            folder_doubt: None,
            directory_doubt: None,
            recovery_doubts: BTreeMap::new(),
            unjudged_recovery: None,
        }
    }

    pub fn own(&self) -> &Greeting {
        &self.own
    }

    /// Goes by `map`, and says whether the peers must be greeted again.
    pub fn handle_map(&mut self, map: &Map) -> bool {
        for (id, member) in &map.members {
            let listed = self.listed.entry(*id).or_default();
            listed.address.clone_from(&member.peer_address);
            listed.folder = map.folders.get(id).copied();
        }
        let is_news =
            (self.own.identity, self.own.contact) != (map.history.identity(), map.contact);
        self.own.follow(map);
        if is_news {
            (self.folder_doubt, self.directory_doubt) = (None, None);
        }
        self.recovery_doubts.retain(|identity, _| !map.history.includes(*identity));
        self.unjudged_recovery.take_if(|(_, identity)| map.history.includes(*identity));
        is_news
    }

    /// Whether what a peer says of itself fits the map.
    pub fn admit(&self, theirs: &Greeting) -> Result<(), Refusal> {
        if theirs.identity != self.own.identity {
            return Err(Refusal::OtherIdentity);
        }
        let listed = self.listed.get(&theirs.from).ok_or(Refusal::Unlisted)?;
        // This server's map may be the old one, so a folder that is too new for it is believed.
        if let (Some(folder), Some(known)) = (theirs.folder, listed.folder)
            && folder.id != known.id
            && folder.since <= known.since.max(self.own.revision)
        {
            return Err(Refusal::Replaced);
        }
        if theirs.address == listed.address { Ok(()) } else { Err(Refusal::Elsewhere) }
    }

    /// Notes that this process has answered at its server's address.
    pub fn note_found(&mut self, theirs: &Greeting) {
        if let Some(listed) = self.listed.get_mut(&theirs.from) {
            listed.incarnation = Some(theirs.incarnation);
            listed.was_ally |= theirs.identity == self.own.identity;
        }
    }

    pub fn was_found(&self, theirs: &Greeting) -> bool {
        self.listed.get(&theirs.from).is_some_and(|it| it.incarnation == Some(theirs.incarnation))
    }

    /// Whether a peer may know better than this server does.
    fn heeds(&self, theirs: &Greeting) -> bool {
        match self.own.contact {
            Contact::Confirmed => false,
            // A drill may run at a listed address, and its own directory has confirmed it.
            Contact::Lost => {
                theirs.contact.was_confirmed() && theirs.identity.has_origin_of(self.own.identity)
            }
            Contact::Unanswered | Contact::Empty => true,
        }
    }

    /// Weighs the greeting of a peer that was found at its address. This server may have missed a
    /// recovery, and would then serve copies that were given up.
    pub fn compare_identities(&mut self, now: Moment, theirs: &Greeting) {
        self.compare_recoveries(now, theirs);
        let own = &self.own;
        let is_ahead = theirs.identity.renewals >= own.identity.renewals;
        let is_surer = theirs.contact.was_confirmed() && !own.contact.was_confirmed();
        if theirs.identity != own.identity && (is_ahead || is_surer) {
            self.doubt_own_folder(now, theirs);
        }
    }

    /// A confirmed peer may be a drill's, but nothing tells that from a cluster that has gone on without
    /// this server. So the side with the earlier recovery stops, whatever its own directory has said.
    /// Any other peer may yet be turned away by that very directory, so its word counts only until then.
    pub fn compare_recoveries(&mut self, now: Moment, theirs: &Greeting) {
        let own = &self.own;
        if theirs.identity == own.identity
            || theirs.last_recovery == 0
            || (theirs.last_recovery, theirs.identity) < (own.last_recovery, own.identity)
        {
            return;
        }
        // A process that knew the peer before that recovery was not off for it, as given-up ones must be.
        let was_ally = self.listed.get(&theirs.from).is_some_and(|it| it.was_ally);
        if theirs.contact.was_confirmed() {
            // It may only be slower to read the same directory.
            let may_catch_up = theirs.last_recovery == own.last_recovery
                || own.contact.was_confirmed() && theirs.identity.has_origin_of(own.identity);
            let wait = if may_catch_up { CATCH_UP_TIME } else { Duration::ZERO };
            self.recovery_doubts.entry(theirs.identity).or_insert((now + wait, theirs.from));
        } else if own.contact.was_confirmed()
            && !was_ally
            && theirs.last_recovery > own.last_recovery
        {
            self.unjudged_recovery = Some((theirs.from, theirs.identity));
        }
    }

    /// Weighs the greeting of a peer that has let this server in. When one directory is emptied or
    /// filled, its servers find that out at different times, so only a lasting difference counts.
    pub fn compare_directories(&mut self, now: Moment, theirs: &Greeting) {
        if (self.own.contact, theirs.contact) == (Contact::Empty, Contact::Confirmed)
            && theirs.identity == self.own.identity
        {
            self.directory_doubt.get_or_insert((now + CATCH_UP_TIME, theirs.from));
        } else {
            self.directory_doubt.take_if(|(_, peer)| *peer == theirs.from);
        }
    }

    /// Takes a peer's word that this server's folder is out of date.
    pub fn doubt_own_folder(&mut self, now: Moment, theirs: &Greeting) {
        if self.heeds(theirs) {
            let is_restore_near = matches!(self.own.contact, Contact::Lost | Contact::Empty)
                && theirs.contact == Contact::Confirmed;
            let wait = match theirs.last_recovery < self.own.last_recovery {
                _ if is_restore_near => CATCH_UP_TIME,
                true => TIME_TO_BE_FOUND,
                false => Duration::ZERO,
            };
            self.folder_doubt.get_or_insert(now + wait);
        }
    }

    /// Whether this server's copies may have been given up, so that it must answer for none.
    pub fn is_in_doubt(&self) -> bool {
        !self.recovery_doubts.is_empty() || self.folder_doubt.is_some()
    }

    /// The latest recovery that a peer has told of and the map lacks, with that peer.
    pub fn unlisted_recovery(&self) -> Option<(ServerId, Identity)> {
        self.recovery_doubts.last_key_value().map(|(&identity, &(_, server))| (server, identity))
    }

    pub fn poll_halt(&mut self, now: Moment) -> Option<Halt> {
        let mut doubts = self.recovery_doubts.iter();
        if let Some((&identity, &(_, server))) = doubts.find(|(_, (due, _))| *due <= now) {
            return Some(Halt::PassedOver { server, identity });
        } else if let Some((server, identity)) = self.unjudged_recovery
            && self.recovery_doubts.is_empty()
        {
            return Some(Halt::UnjudgedPeer { server, identity });
        } else if self.directory_doubt.take_if(|(due, _)| *due <= now).is_some() {
            return Some(Halt::OtherDirectory);
        }
        self.folder_doubt.take_if(|due| *due <= now).map(|_| Halt::Unconfirmed)
    }
}
