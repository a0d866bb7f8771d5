//! What a region's log holds.

use meridian_world::{CutId, Land, ObjectId, ServerId, Stamp, TimeOfDay};
use serde::{Deserialize, Serialize};

use crate::{
    AbsenceCheck, CutStep, HolderCheck, Request, Roll, Shipment, Tally,
    batch_reader::BatchReader,
    format::{self, MARK},
    handoff::MAX_HANDOFFS,
    packing::Garbled,
};

/// A little more than a plain move takes.
const USUAL_REQUEST_BYTES: usize = 24;

/// How postcard numbers three kinds of [`Command`].
pub(crate) const SERVE: u8 = 0;
const ADMIT: u8 = 1;
const CONFIRM: u8 = 10;
/// Far more than crosses one border in a step, but for a crowd or an import.
const SMALL_SHIPMENT_BYTES: usize = 16 << 10;

/// One log entry: a stamp, the mark of its format, and all the commands of one slot.
///
/// Commands stay as their senders encoded them.
#[derive(Debug)]
pub struct Entry;

impl Entry {
    /// The entry of `commands`, which are [`Command::encode`]d and joined.
    ///
    /// `stamp` must be above the clock of every server that sent one of them.
    pub fn encode(stamp: Stamp, commands: &[u8]) -> Vec<u8> {
        Self::join(stamp, &[], commands)
    }

    /// The same for some `first` commands and the `rest`.
    pub fn join(stamp: Stamp, first: &[u8], rest: &[u8]) -> Vec<u8> {
        [&stamp.0.to_le_bytes(), &MARK[..], first, rest].concat()
    }

    /// The stamp that `entry` gives to a region that has `stamp` before it.
    pub fn stamp_after(stamp: Stamp, entry: &[u8]) -> Stamp {
        Self::open(entry).0.max(stamp.next())
    }

    /// Its stamp, and its commands if they are in the current format.
    ///
    /// Panics on anything else than an entry: a broken log must stop the process.
    pub(crate) fn open(entry: &[u8]) -> (Stamp, Option<&[u8]>) {
        let (stamp, rest) = entry.split_first_chunk().expect("an entry starts with its stamp");
        (Stamp(u64::from_le_bytes(*stamp)), format::current(rest))
    }
}

/// One thing for a region to do. Any of them may be done twice, or late, without harm.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Command {
    /// Serve a gateway's requests.
    Serve(Batch),
    /// Take over what another region has given up.
    Admit(Shipment),
    /// Tell homes where their objects went. After a forced recovery, this also paces the census.
    Report,
    /// Serve a batch that is about one object, or send it on after the object.
    ///
    /// A gateway that follows pointers by itself can stay one step behind another writer for ever.
    /// This travels as fast as a handoff does.
    Pursue {
        /// The requests.
        batch: Batch,
        /// How many more times it may be sent on.
        hops_left: u8,
    },
    /// Count one more [`COLLECTION_INTERVAL`](crate::COLLECTION_INTERVAL), and drop what is past
    /// the retry limit. Only the owner proposes it, and never twice.
    Collect,
    /// The log was recovered by force, so some of it may be missing. An owner must commit this
    /// before it acts on the state in any way.
    Recover {
        /// Higher than at the region's last forced recovery. The upper 32 bits rise from each forced
        /// recovery in the world to the next. The rest must be random, so that no two sets of
        /// lineages add up to the same epoch, but for [a few bits](meridian_world::LOSSES_IN_LINEAGE).
        lineage: u64,
    },
    /// Find out whether a holder of control is still logged in, and end its control if not.
    CheckHolder(HolderCheck),
    /// Count what the servers have said of some silent avatars' sessions, and remove the avatars
    /// that are past their grace.
    RollCall {
        /// What they have said.
        roll: Roll,
        /// Whether to check on each holder of control, and each absent child, too.
        checks_holders: bool,
    },
    /// The region has run for some more time. The owner begins each entry with this, and never
    /// counts the same time twice.
    Elapse {
        /// How long, by the owner's steady clock.
        ms: u32,
        /// Whether the region may also have been stopped, at any time since the last entry.
        was_broken: bool,
    },
    /// Find out whether a child that set out for another parent has stayed there, and tell its old parent.
    CheckAbsence(AbsenceCheck),
    /// Forget the handoffs that another region has admitted, if they are the ones that it was sent.
    Confirm(Tally),
    /// Note the time of day, and forget the bans that have long been over. An owner adds it to each `Collect`.
    AgeBans(TimeOfDay),
    /// Keep a ruling that its session may have given up half way, and pass it on to its next keeper.
    PassRuling(std::sync::Arc<crate::RulingCopy>),
    /// Mark the region for a cut, or keep or drop that mark.
    Cut(CutId, CutStep),
    /// Begin a [stint](crate::Stints). A new owner does, in its first entry.
    TakeOver {
        /// A random number.
        lot: u32,
    },
    /// Go on with a deal that its server has left unfinished.
    CheckDeal(crate::DealCheck),
    /// Go on bringing home the verdicts that format 13 left with an object.
    RetrieveVerdicts(crate::Retrieval),
    /// Go on with a collection in a region that has too many records for one entry.
    CollectShare(crate::Share),
}

impl Command {
    /// This command as a part of an [`Entry`].
    pub fn encode(&self) -> Vec<u8> {
        let requests = if let Self::Serve(batch) = self { batch.requests.len() } else { 0 };
        let mut bytes = Vec::with_capacity(requests * USUAL_REQUEST_BYTES);
        crate::append(self, &mut bytes);
        bytes
    }

    /// Whether no client is waiting for this `encoded` command, so that it can go with the next that one is.
    ///
    /// A handoff's source has published and answered the change already, and a request that follows the
    /// record comes behind it. But a long queue of handoffs would be slowed by each wait.
    pub fn is_chore(encoded: &[u8]) -> bool {
        match encoded.first() {
            Some(&ADMIT) => encoded.len() <= SMALL_SHIPMENT_BYTES,
            Some(&CONFIRM) => true,
            _ => false,
        }
    }

    /// Whether `encoded` is whole commands that are safe to apply on `land`. One that is not must
    /// stay out of the log: it would stop every replica, and again at each restart.
    pub fn is_sound(mut encoded: &[u8], land: &Land) -> bool {
        let mut requests = Vec::new();
        while !encoded.is_empty() {
            if let Some(mut batch) = BatchReader::skim(encoded) {
                let mut do_all_fit = true;
                while do_all_fit {
                    match batch.read(&mut requests) {
                        Ok(true) => do_all_fit = requests.iter().all(|request| request.fits(land)),
                        Ok(false) => break,
                        Err(Garbled) => return false,
                    }
                    batch.visit_long_run(|moves| {
                        let fits = |row| moves.submission(row).fits_as_a_plain_move(land);
                        do_all_fit &= (0..moves.count()).all(fits);
                    });
                }
                if !do_all_fit {
                    return false;
                }
                encoded = batch.rest;
                continue;
            }
            match postcard::take_from_bytes::<Self>(encoded) {
                Ok((command, rest)) if command.fits(land) => encoded = rest,
                _ => return false,
            }
        }
        true
    }

    fn fits(&self, land: &Land) -> bool {
        match self {
            Self::Serve(batch) | Self::Pursue { batch, .. } => {
                batch.requests.iter().all(|request| request.fits(land))
            }
            Self::Admit(shipment) => shipment.fits(land),
            Self::Confirm(tally) => tally.fits(land),
            Self::PassRuling(copy) => copy.ruling.validate(land).is_ok(),
            Self::Recover { lineage } => *lineage < MAX_HANDOFFS,
            Self::CheckHolder(check) => land.has(check.origin()),
            Self::Report | Self::Collect | Self::CollectShare(_) | Self::RollCall { .. } => true,
            Self::CheckDeal(check) => check.fits(land),
            Self::RetrieveVerdicts(retrieval) => retrieval.fits(),
            Self::CheckAbsence(_) | Self::AgeBans(_) => true,
            // No server sends these to another.
            Self::Elapse { .. } | Self::Cut(..) | Self::TakeOver { .. } => false,
        }
    }
}

/// Requests from one gateway, served back to back and answered together.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Batch {
    /// Where the answers go.
    pub gateway: ServerId,
    /// The gateway's name for this batch.
    pub number: u64,
    /// The gateway's clock when it sent the batch.
    pub sent: Stamp,
    /// A writer's changes to one object start with its oldest unanswered one, and are in order.
    #[serde(with = "crate::packing")]
    pub requests: Vec<Request>,
}

impl Batch {
    /// How a batch that is `sent` says that no copy of a change left its client before `born`.
    ///
    /// Every copy must give the region the same stamp, so each is rounded down by itself.
    pub fn age_ms(sent: Stamp, born: Stamp) -> u64 {
        (sent.0 / 1000).saturating_sub(born.0 / 1000)
    }

    /// Undoes [`Self::age_ms`].
    pub(crate) fn born(sent: Stamp, age_ms: u64) -> Stamp {
        Stamp((sent.0 / 1000).saturating_sub(age_ms) * 1000)
    }

    /// The object that it is after, if it is a pursuit's.
    pub fn quarry(&self) -> Option<ObjectId> {
        self.requests.first()?.operation.object()
    }
}
