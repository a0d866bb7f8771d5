//! Acknowledging a service's move of the client's own avatar.
//!
//! Its region refuses the client's own moves until then. So the acknowledgement waits until the game knows of the
//! move, however long that takes, and every move that the game made before that is refused.

use meridian_protocol::frame::Set;
use meridian_world::{Change, Edit, ExtrasPatch, ObjectId, Outcome, Place, Version};

use super::{News, moves::Moves, news::Audience};
use crate::{Session, Status};

/// No step of a walk or a drive is longer.
const LONGEST_STEP_MM: u64 = 10_000;

pub(super) struct Displacement {
    avatar: ObjectId,
    /// The lowest version that this session has given it, which is its login's.
    login: Option<Version>,
    /// The version of the newest such move.
    version: Option<Version>,
    /// Where that has put the avatar, unless on a parent.
    place: Option<Place>,
    /// Where the game last sent it.
    own_place: Option<Place>,
    /// How many frames have come since the one that told of the move.
    later_frames: u64,
    stage: Stage,
    /// How many moves an observer has been told of, and has yet to confirm.
    unconfirmed: u32,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Settled,
    Due,
    Acknowledging {
        sequence: u64,
    },
    /// The acknowledgement is due again at the next frame, or the game's next change to the avatar.
    Refused,
}

impl Displacement {
    pub fn new(avatar: ObjectId) -> Self {
        let (version, place, own_place, later_frames, unconfirmed) = Default::default();
        Self {
            avatar,
            login: None,
            version,
            place,
            own_place,
            later_frames,
            stage: Stage::Settled,
            unconfirmed,
        }
    }

    /// A frame has been applied.
    pub fn handle_frame(&mut self, set: &Set, audience: &mut Audience) {
        self.later_frames += 1;
        self.look_for_move(set, audience);
    }

    /// Tells the game if the set shows a new move.
    fn look_for_move(&mut self, set: &Set, audience: &mut Audience) {
        let avatar = set.get(self.avatar);
        let version = avatar.and_then(|it| it.data.extras().rules.unacknowledged_move);
        // The first frames may show the avatar as an earlier session left it.
        let version = version.filter(|&it| self.login.is_some_and(|login| login <= it));
        let is_news = std::mem::replace(&mut self.version, version) != version && version.is_some();
        if is_news {
            self.place = avatar.filter(|it| it.data.parent().is_none()).map(|it| it.pose.place);
            self.later_frames = 0;
        }
        self.stage = match self.stage {
            _ if version.is_none() => Stage::Settled,
            stage @ Stage::Acknowledging { .. } if !is_news => stage,
            _ => Stage::Due,
        };
        if let Some(avatar) = avatar.filter(|_| is_news) {
            audience.observe(|observer| self.unconfirmed += u32::from(observer.confirms_moves()));
            audience.tell_or_keep(News::Status(Status::Moved(avatar.clone())));
        }
    }

    pub fn confirm(&mut self) {
        self.unconfirmed = self.unconfirmed.saturating_sub(1);
    }

    /// Whether the game has taken the news of a move that awaits its acknowledgement.
    pub fn is_known_to(&self, audience: &Audience) -> bool {
        self.unconfirmed == 0
            && self.version.is_some_and(|it| audience.has_taken_move(it, self.later_frames))
    }

    /// The game is changing `id`. Returns whether that is the avatar, and the game knows where it is.
    ///
    /// A game that reads no news has only the set to go by. If it has a listener all the same, it
    /// shows that it knows by stepping on from the new place, and not from its own last one.
    pub fn note_change(&mut self, id: ObjectId, to: Option<Place>, audience: &Audience) -> bool {
        if id != self.avatar {
            return false;
        }
        if self.stage == Stage::Refused {
            self.stage = Stage::Due;
        }
        let step_from = |from: Option<Place>| Some(from?.distance_squared(to?));
        let steps_on = step_from(self.place).is_some_and(|step| {
            step <= LONGEST_STEP_MM.pow(2)
                && (audience.reads_only_the_set
                    || step_from(self.own_place).is_none_or(|it| step < it))
        });
        if !(steps_on && self.version.is_some()) {
            self.own_place = to.or(self.own_place);
        }
        self.is_known_to(audience) || audience.is_empty() || steps_on && self.unconfirmed == 0
    }

    /// Sends the acknowledgement if it is due, after any move that was held back.
    pub fn acknowledge(&mut self, moves: &mut Moves, session: &mut Session) {
        if self.stage == Stage::Due {
            moves.release(self.avatar, session);
            let patch = ExtrasPatch { acknowledged_move: self.version, ..ExtrasPatch::default() };
            let change =
                Change { id: self.avatar, edit: Edit::Update(patch.into()), expected: None };
            self.stage = session
                .submit(change)
                .map_or(Stage::Refused, |sequence| Stage::Acknowledging { sequence });
        }
    }

    /// One of the session's changes has given `id` this `version`.
    pub fn note_version(
        &mut self,
        id: ObjectId,
        version: Version,
        set: &Set,
        audience: &mut Audience,
    ) {
        if id == self.avatar && self.login.is_none_or(|login| version < login) {
            self.login = Some(version);
            self.look_for_move(set, audience);
        }
    }

    /// Takes the answer to any change.
    pub fn handle_answer(&mut self, sequence: u64, outcome: Outcome) {
        if outcome.is_err() && self.stage == (Stage::Acknowledging { sequence }) {
            self.stage = Stage::Refused;
        }
    }
}
