//! Acknowledging a service's move of the client's own avatar.
//!
//! Its region refuses the client's own moves until then. So the acknowledgement waits until the game has taken the
//! frame that told of the move, and every move that the game made before that is refused.

use meridian_protocol::frame::Set;
use meridian_world::{Change, Edit, ExtrasPatch, Object, ObjectId, Outcome, Version};

use super::moves::Moves;
use crate::Session;

pub(super) struct Displacement {
    avatar: ObjectId,
    /// The version of the newest such move.
    version: Option<Version>,
    stage: Stage,
    /// How many moves an observer has been told of, and has yet to confirm.
    unconfirmed: u32,
}

enum Stage {
    Settled,
    /// So many frames have come since the one that told of it.
    Told {
        later_frames: u64,
    },
    Acknowledging {
        sequence: u64,
    },
    /// The acknowledgement is sent again after the next frame, if it is still wanted.
    Refused,
}

impl Displacement {
    pub fn new(avatar: ObjectId) -> Self {
        Self { avatar, version: None, stage: Stage::Settled, unconfirmed: 0 }
    }

    /// A frame has been applied. Returns the avatar, if that told of a new move.
    pub fn handle_frame<'a>(&mut self, set: &'a Set) -> Option<&'a Object> {
        let version =
            set.get(self.avatar).and_then(|it| it.data.extras().rules.unacknowledged_move);
        let is_news = std::mem::replace(&mut self.version, version) != version && version.is_some();
        self.stage = match self.stage {
            _ if version.is_none() => Stage::Settled,
            Stage::Told { later_frames } if !is_news => {
                Stage::Told { later_frames: later_frames + 1 }
            }
            Stage::Acknowledging { sequence } if !is_news => Stage::Acknowledging { sequence },
            _ => Stage::Told { later_frames: 0 },
        };
        set.get(self.avatar).filter(|_| is_news)
    }

    pub fn await_confirmation(&mut self) {
        self.unconfirmed += 1;
    }

    pub fn confirm(&mut self) {
        self.unconfirmed = self.unconfirmed.saturating_sub(1);
    }

    /// Whether a game that has seen the avatar at this version knows of a move that awaits its acknowledgement.
    pub fn is_known_at(&self, seen: Version) -> bool {
        self.version.is_some_and(|it| it <= seen)
    }

    /// Sends the acknowledgement, unless its frame is among the newest few that the game has yet to take.
    pub fn review(&mut self, untaken_frames: u64, moves: &mut Moves, session: &mut Session) {
        if self.unconfirmed == 0
            && matches!(self.stage, Stage::Told { later_frames } if untaken_frames <= later_frames)
        {
            moves.release(self.avatar, session);
            let patch = ExtrasPatch { acknowledged_move: self.version, ..ExtrasPatch::default() };
            let change =
                Change { id: self.avatar, edit: Edit::Update(patch.into()), expected: None };
            self.stage = session
                .submit(change)
                .map_or(Stage::Refused, |sequence| Stage::Acknowledging { sequence });
        }
    }

    /// Takes the answer to any change.
    pub fn handle_answer(&mut self, answered: u64, outcome: Outcome) {
        if outcome.is_err()
            && matches!(self.stage, Stage::Acknowledging { sequence } if sequence == answered)
        {
            self.stage = Stage::Refused;
        }
    }
}
