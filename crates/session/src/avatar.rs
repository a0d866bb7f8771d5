//! What a session knows of its avatar: where it is or is about to be, and whether it is still its own.

use std::time::Duration;

use meridian_protocol::wire::close::Reason;
use meridian_view::Observation;
use meridian_world::{
    Change, Edit, Land, Moment, ObjectId, Outcome, Place, Refusal, RegionId, Version, timing,
};

use crate::{farewell::Farewell, gate::Fence, lease::Lease};

/// After a move has been refused, the client's moves count only once accepted, for this long. So
/// a player can't have its view carried to and fro by teleports that it isn't allowed.
const DISTRUST: Duration = Duration::from_secs(5);
/// How long a session that has lost its avatar may wait for its last answers.
const LAST_ANSWERS: Duration = Duration::from_secs(1);
/// By this long after its region last spoke, the client has been told which regions have stopped, and has had its first refusals.
const LONGEST_SILENCE: Duration = Duration::from_secs(9);
/// Word of a takeover may be old, so the avatar's region has this long to contradict it.
const TIME_TO_CONTRADICT: Duration = Duration::from_secs(1);

pub(crate) struct Avatar {
    id: ObjectId,
    /// Where it was last known to be. Until a region has said, that is the client's hint.
    place: Option<Place>,
    /// The version that it had there. The answers to a rider's later changes may say nothing of its place.
    placed_at: Version,
    /// The region that had its record at the last answer. A rider's is its root's, and may be far from it.
    region: Option<RegionId>,
    /// The newest version heard of.
    version: Version,
    /// The version of the last change that was accepted on this connection.
    accepted_version: Option<Version>,
    /// The client's last move that has no answer yet, with its sequence number.
    pending_move: Option<(u64, Place)>,
    /// The highest sequence number answered.
    answered: u64,
    /// How many of the client's changes to it have no answer yet, and may take a version.
    unanswered: u64,
    /// How many of those are logins.
    unanswered_logins: u64,
    /// The sequence number of its first logout that has no answer yet.
    unanswered_logout: Option<u64>,
    /// Until then the client may still resend changes that were made on an earlier connection, such as its logout.
    resends_until: Moment,
    distrusted_until: Moment,
    /// When it was last touched, or a change to it was accepted.
    touched_at: Option<Moment>,
    /// The newest version heard of when the last touch was sent.
    touched_version: Version,
    /// When the connection began.
    known_since: Moment,
    /// When its region last showed that no other session has taken it.
    confirmed_at: Option<Moment>,
    /// When a view, or a region that it has left, told of a takeover, if its own region has not spoken since.
    reported_taken_at: Option<Moment>,
    pub lease: Lease,
    login: Login,
    /// The client has brought a set, so it has been logged in.
    has_brought_set: bool,
}

#[derive(Clone, Copy)]
enum Login {
    /// No region has said, on this connection, whose it is.
    Awaited {
        /// When a region first said that the session had yet to log in. Until then no login could
        /// have succeeded, so the time that it is given starts there.
        absent_since: Option<Moment>,
        /// A login has been refused, so the region may know the session and yet have no avatar for it.
        was_refused: bool,
    },
    Owned,
    Lost {
        why: Refusal,
        since: Moment,
    },
    /// Another session has it, and no login was on its way to take it back. This session takes no
    /// more requests, and ends once it has its last answers.
    Ousted {
        since: Moment,
    },
}

/// Where to open a view.
#[derive(Clone, Copy)]
pub(crate) struct Destination {
    pub place: Place,
    /// The version that the avatar is expected to have there.
    pub version: Version,
    /// The change that is to put it there, or 0 if it is there already.
    pub sequence: u64,
}

impl Avatar {
    pub fn new(now: Moment, id: ObjectId, near: Option<Place>) -> Self {
        Self {
            id,
            place: near,
            placed_at: Version(0),
            region: None,
            version: Version(0),
            accepted_version: None,
            pending_move: None,
            answered: 0,
            unanswered: 0,
            unanswered_logins: 0,
            unanswered_logout: None,
            resends_until: now,
            distrusted_until: now,
            touched_at: None,
            touched_version: Version(0),
            login: Login::Awaited { absent_since: None, was_refused: false },
            known_since: now,
            confirmed_at: None,
            reported_taken_at: None,
            lease: Lease::new(now),
            has_brought_set: false,
        }
    }

    /// The client has brought a set. If its avatar is gone, that set stands still until it is told.
    pub fn note_brought_set(&mut self) {
        self.has_brought_set = true;
    }

    /// The client begins to use this connection.
    pub fn await_resends(&mut self, now: Moment) {
        self.resends_until = now + timing::LOGIN_TIME_WITH_A_SET;
    }

    /// The session has had another connection. Its ticket doesn't show that if it never read a Welcome.
    pub fn note_resend(&mut self, now: Moment) {
        if !self.may_have_logged_in() {
            self.lease = Lease::resumed(now);
        }
    }

    /// The client has resent all that matters.
    pub fn note_end_of_resends(&mut self, now: Moment) {
        self.resends_until = self.resends_until.min(now);
    }

    pub fn id(&self) -> ObjectId {
        self.id
    }

    pub fn place(&self) -> Option<Place> {
        self.place
    }

    /// Where a move that has no answer yet would put it.
    pub fn pending_place(&self) -> Option<Place> {
        self.pending_move.map(|(_, place)| place)
    }

    pub fn destination(&self) -> Option<Destination> {
        let version = self.version;
        let pending = self.pending_move.map(|(sequence, place)| Destination {
            place,
            version: self.expected_version(),
            sequence,
        });
        pending.or(self.place.map(|place| Destination { place, version, sequence: 0 }))
    }

    /// The version that it will have if all the client's changes so far are accepted.
    pub fn expected_version(&self) -> Version {
        Version(self.version.0.saturating_add(self.unanswered))
    }

    pub fn has_answered(&self, sequence: u64) -> bool {
        sequence <= self.answered
    }

    /// Whether a region has said that there is no such avatar, or that it is another session's.
    pub fn is_absent(&self) -> bool {
        !matches!(self.login, Login::Awaited { absent_since: None, .. } | Login::Owned)
    }

    /// Whether the session has had it, and a region has said that it no longer does.
    pub fn is_past(&self) -> bool {
        self.is_absent() && self.has_been_in()
    }

    fn has_been_in(&self) -> bool {
        self.has_brought_set || !matches!(self.login, Login::Awaited { .. })
    }

    /// Whether the session is about to end because another has the avatar.
    pub fn is_ousted(&self) -> bool {
        matches!(self.login, Login::Ousted { .. })
    }

    /// Which changes to other objects must wait, since another session may have taken it unnoticed.
    pub fn fence(&self) -> Option<Fence> {
        self.may_have_logged_in().then_some(Fence { avatar: self.id, from: self.lease.ends() })
    }

    fn may_have_logged_in(&self) -> bool {
        !matches!(self.login, Login::Awaited { .. })
            || self.unanswered_logins > 0
            || self.lease.is_resumed()
    }

    /// Whether its region has said that another session has it.
    pub fn is_taken_over(&self) -> bool {
        matches!(self.login, Login::Lost { why: Refusal::Superseded, .. } | Login::Ousted { .. })
    }

    /// Whether its region has spoken on this connection, and has long been silent.
    pub fn is_out_of_reach(&self, now: Moment) -> bool {
        self.confirmed_at.is_some_and(|then| now - then > LONGEST_SILENCE)
    }

    /// Whether it is absent, and no login is on its way. One that another session has taken over is still there.
    pub fn is_gone(&self) -> bool {
        self.is_absent() && !self.is_taken_over() && self.unanswered == 0
    }

    /// The client has submitted a legal change to it.
    pub fn note_change(&mut self, now: Moment, sequence: u64, change: &Change) {
        if !self.may_have_logged_in() {
            self.lease.renew(now);
        }
        self.lease.note_change(now, sequence);
        // A session that has lost its avatar can't stay by sending one doomed login after another.
        let is_too_late = matches!(self.login, Login::Lost { since, .. } if now - since.max(self.resends_until) > LAST_ANSWERS);
        if change.edit.is_deletion() && !is_too_late {
            self.unanswered_logout.get_or_insert(sequence);
        }
        self.unanswered_logins += u64::from(matches!(change.edit, Edit::Login(..)) && !is_too_late);
        self.unanswered += u64::from(change.edit.takes_a_version());
        if let Some(place) = change.edit.place().filter(|_| now >= self.distrusted_until) {
            self.pending_move = Some((sequence, place));
        } else if change.edit.parent().is_some() {
            self.pending_move = None;
        }
    }

    /// The move that was just noted stands for so many earlier ones.
    pub fn note_merge(&mut self, replaced: usize) {
        self.unanswered += replaced as u64;
    }

    /// One of its moves was merged with the next, and is answered with that.
    pub fn note_replaced(&mut self) {
        self.unanswered = self.unanswered.saturating_sub(1);
    }

    /// `region` has the avatar after the change, unless the change was never served.
    pub fn note_answer(
        &mut self,
        now: Moment,
        (sequence, change): (u64, &Change),
        outcome: Outcome,
        region: Option<(RegionId, &Land)>,
    ) {
        self.lease.note_answer(sequence, outcome.is_ok());
        self.answered = self.answered.max(sequence);
        self.accepted_version = self.accepted_version.max(outcome.ok());
        self.unanswered = self.unanswered.saturating_sub(change.edit.takes_a_version().into());
        let is_login = matches!(change.edit, Edit::Login(..));
        self.unanswered_logins = self.unanswered_logins.saturating_sub(is_login.into());
        self.touched_at = outcome.ok().map(|_| now).or(self.touched_at);
        self.pending_move.take_if(|(pending, _)| *pending <= sequence);
        if let (true, Login::Awaited { absent_since, was_refused }) = (is_login, &mut self.login) {
            *was_refused = true;
            // While the id's region can't be reached, the time for a login is not running.
            absent_since.take_if(|_| outcome == Err(Refusal::Unavailable));
        }
        let is_logout = change.edit.is_deletion() && outcome.is_ok();
        self.unanswered_logout.take_if(|it| *it == sequence);
        if is_logout {
            // Whoever logs in next takes nothing from this session.
            self.accepted_version = None;
            self.note_end_of_resends(now);
        }
        self.note_verdict(now, if is_logout { Some(Refusal::UnknownId) } else { outcome.err() });
        match outcome {
            Ok(version) if version >= self.version => {
                let is_seen = version == self.placed_at && change.edit.takes_a_version();
                let rides_far = region.is_some_and(|it| self.rides_far_from(it, is_seen));
                if is_logout || change.edit.place().is_some() || !rides_far {
                    let place = change.edit.place().or(region.map(|it| self.place_within(it)));
                    (self.place, self.placed_at) = (place.filter(|_| !is_logout), version);
                }
                (self.version, self.region) = (version, region.map(|(region, _)| region));
            }
            Err(_) if change.edit.place().is_some() => {
                (self.pending_move, self.distrusted_until) = (None, now + DISTRUST);
            }
            _ => {}
        }
    }

    /// Whether an answer names another `region` than that of its place only because its root is there.
    /// It does if the last answer named the same, or if the answer's version `is_seen` at that place.
    fn rides_far_from(&self, (region, land): (RegionId, &Land), is_seen: bool) -> bool {
        self.place.is_some_and(|it| land.region_at(it) != region)
            && (is_seen || self.region == Some(region))
    }

    /// Where it was last known to be, unless someone else has since moved it to another region.
    fn place_within(&self, (region, land): (RegionId, &Land)) -> Place {
        let [x, y] = land.area_of(region).min.map(|low| low + land.region_side_mm / 2);
        self.place.filter(|&it| land.region_at(it) == region).unwrap_or(Place::new(x, y, 0))
    }

    /// A region has answered a touch. `None` means that it knows nothing of this session.
    pub fn note_touch(&mut self, now: Moment, answer: Option<Result<Place, Refusal>>) {
        // A region forgets in time whom it has superseded.
        let is_forgotten = answer.is_none() && self.has_been_in();
        self.lease.note_touch(answer != Some(Err(Refusal::Superseded)) && !is_forgotten);
        match (answer, &mut self.login) {
            (None, Login::Awaited { absent_since, .. })
            | (Some(Err(_)), Login::Awaited { absent_since, was_refused: true }) => {
                absent_since.get_or_insert(now);
                self.confirmed_at = Some(now);
            }
            (Some(result), _) => {
                self.note_verdict(now, result.err());
                // The answer names no version, so any news that came meanwhile may be newer.
                if let (Ok(place), true) = (result, self.version == self.touched_version) {
                    (self.place, self.placed_at) = (Some(place), self.version);
                }
            }
            (None, _) => self.note_verdict(now, Some(Refusal::UnknownId)),
        }
    }

    /// A view has seen it. Returns whether that is news.
    pub fn observe(&mut self, Observation { version, pose, .. }: Observation) -> bool {
        // A rider is carried along without any change of its own.
        let is_carried =
            version >= self.placed_at && pose.is_some_and(|it| Some(it.place) != self.place);
        let is_news = version > self.version || is_carried;
        if is_news {
            (self.place, self.placed_at) = (pose.map(|pose| pose.place), version);
            self.version = self.version.max(version);
        }
        is_news
    }

    /// It had been taken from this session when it left a region, at this `version`.
    pub fn note_takeover(&mut self, now: Moment, version: Version) {
        if version >= self.version {
            self.reported_taken_at.get_or_insert(now);
            self.doubt_ownership();
        }
    }

    fn note_verdict(&mut self, now: Moment, refusal: Option<Refusal>) {
        if matches!(refusal, None | Some(Refusal::UnknownId)) {
            (self.confirmed_at, self.reported_taken_at) = (Some(now), None);
        }
        self.login = match (refusal, self.login) {
            (_, Login::Ousted { .. }) => return,
            (None, _) => Login::Owned,
            (Some(why @ (Refusal::UnknownId | Refusal::Superseded)), Login::Lost { since, .. }) => {
                Login::Lost { why, since }
            }
            (Some(why @ (Refusal::UnknownId | Refusal::Superseded)), _) => {
                Login::Lost { why, since: now }
            }
            (Some(_), login) => login,
        };
    }

    /// Fails once the session should end for want of its avatar. Of its requests that have no
    /// answer yet, `waiting` gives the count of all, and of those about the avatar.
    pub fn check(
        &mut self,
        now: Moment,
        waiting: impl FnOnce() -> (usize, usize),
    ) -> Result<(), Farewell> {
        if let Some(then) = self.reported_taken_at.take_if(|it| now - *it >= TIME_TO_CONTRADICT) {
            self.note_verdict(then, Some(Refusal::Superseded));
        }
        let login_time =
            if self.has_brought_set { timing::LOGIN_TIME_WITH_A_SET } else { timing::LOGIN_TIME };
        let (why, since) = match self.login {
            // A login that is on its way may yet be made, and would leave an avatar with no client.
            _ if self.unanswered_logins > 0 => return Ok(()),
            Login::Lost { why: Refusal::Superseded, since } | Login::Ousted { since } => {
                self.login = Login::Ousted { since };
                (Refusal::Superseded, since)
            }
            // The avatar may be gone by the client's own logout, whose answer must come first.
            _ if now < self.resends_until || self.unanswered_logout.is_some() => return Ok(()),
            Login::Lost { why, since } => (why, since.max(self.resends_until)),
            Login::Awaited { absent_since: Some(since), .. } if now - since > login_time => {
                (Refusal::UnknownId, since + login_time)
            }
            _ => return Ok(()),
        };
        // A client that is still moving a lost avatar always has another such change under way.
        let (all, about_it) = waiting();
        let futile = if why == Refusal::Superseded { about_it } else { 0 };
        match why {
            _ if all > futile && now - since <= LAST_ANSWERS => Ok(()),
            Refusal::Superseded => Err(Farewell::new(Reason::Superseded, why.to_string())),
            _ => Err(Farewell::new(Reason::AvatarGone, "the avatar is not logged in")),
        }
    }

    /// Whether its region should be told that the client is there, and be asked where it is.
    pub fn is_touch_due(&self, now: Moment, grace: Duration, is_in_view: bool) -> bool {
        let interval = if is_in_view {
            timing::MAX_TOUCH_INTERVAL.min(grace / 4)
        } else {
            timing::AVATAR_SEARCH
        };
        self.touched_at.is_none_or(|then| now - then >= interval)
    }

    /// Whether a touch can wait no longer for the client's other requests about it. Those may be reads,
    /// or be refused for other reasons, and then never show that the avatar has been taken over.
    pub fn is_touch_overdue(&self, now: Moment) -> bool {
        let is_overdue = |then| now - then >= timing::MAX_TOUCH_INTERVAL + timing::TICK;
        !self.lease.is_touch_awaited() && is_overdue(self.touched_at.unwrap_or(self.known_since))
    }

    pub fn note_touch_sent(&mut self, now: Moment) {
        (self.touched_at, self.touched_version) = (Some(now), self.version);
        self.lease.note_touch_sent(now);
    }

    /// Its view has seen another session logged in as it, at this `version`. That may be an earlier
    /// session, unless this connection has had a change accepted at a lower one.
    pub fn note_other_login(&mut self, now: Moment, version: Version) {
        if self.accepted_version.is_some_and(|own| own < version) && self.unanswered_logins == 0 {
            self.reported_taken_at.get_or_insert(now);
        }
        self.doubt_ownership();
    }

    /// Has the region asked whose it is.
    fn doubt_ownership(&mut self) {
        if matches!(self.login, Login::Owned) && !self.lease.is_touch_awaited() {
            self.hasten_touch();
        }
    }

    /// Its view has lost sight of it, so the next touch can't wait.
    pub fn hasten_touch(&mut self) {
        self.touched_at = None;
    }
}

#[cfg(test)]
mod tests {
    use meridian_world::{Patch, Pose};

    use super::*;

    const NOW: Moment = Moment(0);
    const HOME: Place = Place::new(1, 1, 0);
    const AWAY: Place = Place::new(9, 9, 0);

    fn seen(version: u64, place: Place) -> Observation {
        Observation {
            version: Version(version),
            pose: Some(Pose { place, ..Pose::default() }),
            ..Observation::of(None)
        }
    }

    fn move_to(place: Place) -> Change {
        let edit = Edit::Update(Patch { place: Some(place), ..Patch::default() });
        Change { id: ObjectId(1), edit, expected: None }
    }

    /// At home at version 5, with a move away and a move back on their way.
    fn out_and_back() -> Avatar {
        let mut avatar = Avatar::new(NOW, ObjectId(1), None);
        avatar.observe(seen(5, HOME));
        avatar.note_change(NOW, 1, &move_to(AWAY));
        avatar.note_change(NOW, 2, &move_to(HOME));
        avatar
    }

    fn destination(avatar: &Avatar) -> (Place, u64) {
        avatar.destination().map(|it| (it.place, it.version.0)).unwrap()
    }

    #[test]
    fn a_view_expects_the_version_that_the_last_move_will_make() {
        let mut avatar = out_and_back();
        assert_eq!(destination(&avatar), (HOME, 7));
        avatar.note_answer(NOW, (1, &move_to(AWAY)), Ok(Version(6)), None);
        assert_eq!(destination(&avatar), (HOME, 7));
    }

    #[test]
    fn no_view_waits_for_a_version_that_a_refused_or_a_resent_move_will_not_make() {
        for (first, last) in [(Err(Refusal::OverLimit), 6), (Ok(Version(4)), 5)] {
            let mut avatar = out_and_back();
            avatar.note_answer(NOW, (1, &move_to(AWAY)), first, None);
            avatar.note_answer(NOW, (2, &move_to(HOME)), Ok(Version(last)), None);
            assert_eq!(destination(&avatar), (HOME, last));
        }
    }

    #[test]
    fn a_rider_far_from_its_root_is_not_looked_for_in_the_roots_region_after_each_answer() {
        let land = Land { columns: 2, rows: 1, region_side_mm: 1000 };
        let (mut avatar, of_root) =
            (Avatar::new(NOW, ObjectId(1), None), Some((RegionId(1), &land)));
        let wave = Change { edit: Edit::Update(Patch::default()), ..move_to(HOME) };
        avatar.note_answer(NOW, (1, &wave), Ok(Version(5)), of_root);
        avatar.observe(seen(5, HOME));
        avatar.note_answer(NOW, (2, &wave), Ok(Version(6)), of_root);
        assert_eq!(destination(&avatar), (HOME, 6));
    }

    /// Its root is in the second of three regions.
    fn answer_to_a_rider(avatar: &mut Avatar, version: u64) {
        let land = Land { columns: 3, rows: 1, region_side_mm: 1000 };
        let wave = Change { edit: Edit::Update(Patch::default()), ..move_to(HOME) };
        avatar.note_answer(NOW, (version, &wave), Ok(Version(version)), Some((RegionId(1), &land)));
    }

    #[test]
    fn nor_after_the_answer_to_its_boarding_if_a_view_has_seen_it_aboard() {
        let mut avatar = Avatar::new(NOW, ObjectId(1), None);
        avatar.observe(seen(5, HOME));
        answer_to_a_rider(&mut avatar, 5);
        assert_eq!(destination(&avatar), (HOME, 5));
    }

    #[test]
    fn an_answer_that_names_no_place_does_not_outrank_a_view_that_saw_a_rider_carried_off() {
        let (mut avatar, far) = (Avatar::new(NOW, ObjectId(1), None), Place::new(1200, 1, 0));
        answer_to_a_rider(&mut avatar, 5);
        avatar.observe(seen(5, HOME));
        answer_to_a_rider(&mut avatar, 7);
        assert!(avatar.observe(seen(6, far)) && !avatar.observe(seen(5, HOME)));
        assert_eq!(destination(&avatar), (far, 7));
    }

    #[test]
    fn a_set_whose_avatar_no_region_knows_is_not_left_standing_for_long() {
        let mut avatar = Avatar::new(NOW, ObjectId(1), None);
        avatar.note_touch(NOW, None);
        let later = NOW + timing::RECOVERY;
        assert!(avatar.check(later, || (0, 0)).is_ok());
        avatar.note_brought_set();
        assert!(avatar.check(later, || (0, 0)).is_err());
    }

    #[test]
    fn a_region_that_has_forgotten_a_session_which_was_logged_in_does_not_vouch_for_it() {
        let mut avatar = Avatar::new(NOW, ObjectId(1), None);
        avatar.note_touch(NOW, Some(Ok(HOME)));
        let after_a_split = NOW + Duration::from_secs(600);
        avatar.note_touch_sent(after_a_split);
        avatar.note_touch(after_a_split, None);
        assert!(avatar.fence().unwrap().from < after_a_split);
    }

    #[test]
    fn word_of_a_takeover_ends_a_session_unless_it_is_old_or_the_region_contradicts_it() {
        for (version, is_contradicted, ends) in
            [(6, false, true), (4, false, false), (6, true, false)]
        {
            let mut avatar = Avatar::new(NOW, ObjectId(1), None);
            avatar.note_answer(NOW, (1, &move_to(HOME)), Ok(Version(5)), None);
            avatar.note_takeover(NOW, Version(version));
            assert!(avatar.check(NOW, || (0, 0)).is_ok());
            if is_contradicted {
                avatar.note_touch(NOW, Some(Ok(HOME)));
            }
            assert_eq!(avatar.check(NOW + TIME_TO_CONTRADICT, || (0, 0)).is_err(), ends);
        }
    }

    #[test]
    fn a_login_that_a_view_sees_ends_a_session_only_if_it_is_known_to_be_the_later() {
        for (own, ends) in [(None, false), (Some(7), false), (Some(5), true)] {
            let mut avatar = Avatar::new(NOW, ObjectId(1), None);
            if let Some(own) = own {
                avatar.note_answer(NOW, (1, &move_to(HOME)), Ok(Version(own)), None);
            }
            avatar.note_other_login(NOW, Version(6));
            assert_eq!(avatar.check(NOW + TIME_TO_CONTRADICT, || (0, 0)).is_err(), ends);
        }
    }

    #[test]
    fn a_touch_that_a_views_news_has_overtaken_does_not_take_the_avatar_back() {
        let mut avatar = Avatar::new(NOW, ObjectId(1), Some(HOME));
        avatar.note_touch_sent(NOW);
        avatar.observe(seen(6, AWAY));
        avatar.note_touch(NOW, Some(Ok(HOME)));
        assert_eq!(destination(&avatar), (AWAY, 6));
        avatar.note_touch_sent(NOW);
        avatar.note_touch(NOW, Some(Ok(HOME)));
        assert_eq!(destination(&avatar), (HOME, 6));
    }
}
