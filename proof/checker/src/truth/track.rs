//! One object's accepted versions, and when each was the truth.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    ops::Range,
};

use meridian_world::{Land, ObjectId, Offset, Place, RegionId, Rotation};

use super::{
    column::Column,
    events::Events,
    falls::Adoptions,
    groups::{Loss, Step},
    ledger::Writer,
    rights::{Area, CAMERA, SettingsTable, Ties},
    skips::Skips,
};
use crate::{
    distance::{Allowance, RoundTrip},
    rule::{Rule, distance_squared},
    spans::{NEVER, Span, Spans, Time, seconds},
};

/// Versions are boxed in runs of this many, to rule out pairs that never come near.
const LEG: usize = 32;
/// A longer move in one change counts as a teleport.
pub(crate) const TELEPORT_MM: i64 = 100_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Presence {
    Present,
    Absent,
    /// An unanswered change or an avatar's expiry leaves open where it is, or whether it is.
    Doubtful,
}

/// The parts of a state that can depend on other objects.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Parts {
    pub place: bool,
    pub rotation: bool,
    pub layer: bool,
}

impl Parts {
    pub const ALL: Self = Self { place: true, rotation: true, layer: true };
    const NONE: Self = Self { place: false, rotation: false, layer: false };

    #[inline]
    pub fn any(self) -> bool {
        self != Self::NONE
    }
}

/// One version.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct State {
    /// When it, or a later version, was first scheduled.
    pub from: Time,
    /// With a parent, the bits of a signed offset, except in a [track in the world](Track::in_world).
    pub place: Place,
    pub rotation: Rotation,
    /// 0 if it has none.
    pub parent: u64,
    /// What no change names and no report tells. Such a version was neither sent nor read back.
    pub unreported: Parts,
    /// The position of its [ties](Track::ties) in its track's table.
    pub ties: u32,
    /// In a track in the world: only an ancestor has changed.
    pub is_carried: bool,
    pub size_mm: u32,
    pub layer: u32,
    /// If it is an avatar, the position of its settings in its track's table.
    pub settings: u32,
    pub fingerprint: u32,
    pub presence: Presence,
    pub is_avatar: bool,
    pub is_featured: bool,
    /// The length of all its properties.
    pub property_bytes: u16,
}

impl State {
    pub const fn bare(from: Time, presence: Presence) -> Self {
        Self {
            from,
            place: Place::new(0, 0, 0),
            rotation: Rotation { yaw: 0, pitch: 0, roll: 0 },
            parent: 0,
            unreported: Parts::NONE,
            ties: 0,
            is_carried: false,
            size_mm: 0,
            layer: 0,
            settings: 0,
            fingerprint: 0,
            presence,
            is_avatar: false,
            is_featured: false,
            property_bytes: 0,
        }
    }

    #[inline]
    pub fn is_present(&self) -> bool {
        self.presence == Presence::Present
    }
}

impl fmt::Display for State {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Offset { x, y, z } = self.place.into();
        match self.presence {
            Presence::Present => write!(f, "{} mm at {x},{y},{z}", self.size_mm)?,
            Presence::Absent if self.from == -NEVER => return write!(f, "not yet made"),
            Presence::Absent => write!(f, "deleted")?,
            Presence::Doubtful => write!(f, "in doubt")?,
        }
        if self.parent != 0 {
            write!(f, " under {}", self.parent)?;
        }
        if self.layer != 0 {
            write!(f, " on layer {}", self.layer)?;
        }
        write!(f, " since {}", seconds(self.from))
    }
}

/// What reading the world back showed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum End {
    Absent,
    Stored {
        version: u64,
        state: State,
        may_expire: bool,
        /// Its holder may be gone, so there may be one more version.
        may_be_released: bool,
    },
    /// Its region was not read, or what was read is a violation already.
    Unknown,
}

/// When the clocks start for one version, or for a later one if that is sooner.
#[derive(Clone, Copy, PartialEq)]
pub(crate) struct Start {
    /// When it counts as scheduled. Lags are measured from then.
    pub counted: Time,
    /// When the viewers' deadlines start to run.
    pub owed: Time,
}

impl Start {
    fn at(time: Time) -> Self {
        Self { counted: time, owed: time }
    }
}

pub(crate) struct Track {
    pub id: ObjectId,
    /// All other versions here are counted with these gaps closed.
    pub skips: Skips,
    /// By version. Version 0 is the time before it was made.
    pub states: Column<State>,
    /// For versions that are not known for sure, all that they may be if they are present.
    pub alternatives: BTreeMap<u64, Vec<State>>,
    /// Those of the same versions that are sure to be present.
    pub surely_present: BTreeSet<u64>,
    /// The versions that acknowledged deletions made.
    pub deletions: BTreeSet<u64>,
    /// When each accepted login was scheduled, in the order of their versions.
    pub logins: Vec<Time>,
    /// The version that each accepted login made, and when that was answered.
    pub answered_logins: Vec<(u64, Time)>,
    pub settings: SettingsTable,
    /// All the different ties that it has had, but for the default.
    ties: Vec<Ties>,
    /// By version, the layers that may be revoked for it. Versions that have none are left out.
    pub revoked: BTreeMap<u64, Vec<BTreeSet<u32>>>,
    /// The same for its pin. The public layer stands for none.
    pub pins: BTreeMap<u64, BTreeSet<u32>>,
    /// If any change has a condition on one: the properties that each version may have, or have saved for a login.
    pub(super) properties: BTreeMap<u64, Vec<super::properties::Properties>>,
    /// The versions at which it may be a logged-out avatar of which something is saved.
    pub saved: BTreeSet<u64>,
    pub(super) adoptions: Adoptions,
    /// The last version that it is known to have reached. Unanswered changes may have made more.
    pub last_known: u64,
    /// Nothing is known from this version on.
    pub untraced_from: u64,
    pub end: End,
    pub events: Events,
    /// For each version, a time by which a later one was committed.
    pub replaced: Column<Time>,
    /// When each version was committed, if the history says.
    pub committed: Vec<Time>,
    /// For each version that may have deleted it, how.
    pub losses: BTreeMap<u64, Vec<Loss>>,
    /// For each version that may depend on other objects, how. `None` is a way that doesn't.
    pub steps: BTreeMap<u64, Vec<Option<Step>>>,
    /// If it is ever a parent: each version that a player may have made, and that player's avatar.
    pub authors: BTreeSet<(u64, ObjectId)>,
    /// Each accepted creation or login: its writer, its sequence number and its version.
    pub(super) births: Vec<(Writer, u32, u64)>,
    /// Each run of versions in which one session may have had it as its avatar, in order of beginning.
    pub(super) sessions: Vec<(Writer, Range<u64>)>,
    /// Each absence during which unanswered changes may have made and deleted it in one entry, and when.
    pub(super) unseen_lives: Vec<(u64, Time)>,
    /// Whether a forced recovery lost it, or brought an earlier version back.
    pub is_rolled_back: bool,
    /// The versions that are such earlier ones.
    pub(super) restorations: BTreeSet<u64>,
    /// Each deletion that a census has undone, with the version at which it brought an earlier state back.
    pub(super) undone_deletions: Vec<(u64, u64)>,
    /// Those that only a recovery has committed, from a copy that may have been left behind.
    pub(super) revivals: BTreeSet<u64>,
    /// When each such loss was.
    pub(super) lost_at: Vec<Time>,
    /// Whether any login was left unanswered.
    pub has_open_login: bool,
    pub is_ever_featured: bool,
    /// That of its farthest writer. It helps to explain a miss, and no verdict depends on it.
    pub round_trip: RoundTrip,
    /// Each parent that a change named, and when the object may have hung from it or tried to.
    pub parents: Vec<(ObjectId, Span)>,
    /// When it is excused for the sake of an ancestor.
    pub inherited_excuses: Spans,
    /// Present if it has any such parents.
    pub(super) in_world: Option<Box<Track>>,
    /// By version, if any writer was far away. Otherwise each state's own time serves for both.
    starts: Column<Start>,
    whole: Bounds,
    /// Each with the time at which the next begins.
    legs: Vec<(Bounds, Time)>,
}

impl Track {
    pub fn new(id: ObjectId, skips: Skips) -> Self {
        Self {
            id,
            skips,
            states: vec![State::bare(-NEVER, Presence::Absent)].into(),
            alternatives: BTreeMap::new(),
            surely_present: BTreeSet::new(),
            deletions: BTreeSet::new(),
            logins: Vec::new(),
            answered_logins: Vec::new(),
            settings: SettingsTable::default(),
            ties: Vec::new(),
            revoked: BTreeMap::new(),
            pins: BTreeMap::new(),
            properties: BTreeMap::new(),
            saved: BTreeSet::new(),
            adoptions: Adoptions::default(),
            last_known: 0,
            untraced_from: u64::MAX,
            end: End::Unknown,
            events: Events::default(),
            replaced: Vec::new().into(),
            committed: Vec::new(),
            losses: BTreeMap::new(),
            steps: BTreeMap::new(),
            authors: BTreeSet::new(),
            births: Vec::new(),
            sessions: Vec::new(),
            unseen_lives: Vec::new(),
            is_rolled_back: false,
            restorations: BTreeSet::new(),
            undone_deletions: Vec::new(),
            revivals: BTreeSet::new(),
            lost_at: Vec::new(),
            has_open_login: false,
            is_ever_featured: false,
            round_trip: RoundTrip::default(),
            parents: Vec::new(),
            inherited_excuses: Spans::default(),
            in_world: None,
            starts: Vec::new().into(),
            whole: Bounds::EMPTY,
            legs: Vec::new(),
        }
    }

    /// The track in the world of an object whose own track is `own`.
    pub(super) fn in_world_of(own: &Self, states: Vec<State>, mut starts: Vec<Start>) -> Self {
        let is_plain =
            |(state, start): (&State, &Start)| [start.counted, start.owed] == [state.from; 2];
        if states.iter().zip(&starts).all(is_plain) {
            starts = Vec::new();
        }
        let (states, starts, settings) = (states.into(), starts.into(), own.settings.clone());
        let mut track = Self { states, starts, settings, ..Self::new(own.id, Skips::default()) };
        track.seal(&[]);
        track
    }

    /// Where it was in the world, and on which layer. If it was ever attached, that is another track,
    /// whose states are not numbered by version.
    #[inline]
    pub fn in_world(&self) -> &Self {
        self.in_world.as_deref().unwrap_or(self)
    }

    /// Called once all versions are in.
    pub fn seal(&mut self, allowances: &[(usize, Allowance)]) {
        if !allowances.is_empty() {
            self.starts = starts(&self.states, allowances).into();
        }
        // The truth is the last accepted change among those scheduled so far, so a version that
        // was scheduled after its successor is never the truth for any length of time.
        let mut next = NEVER;
        for state in self.states.iter_mut().rev() {
            next = next.min(state.from);
            state.from = next;
        }
        self.states.shrink_to_fit();
        self.is_ever_featured = self.states.iter().any(|state| state.is_featured);
        let ends = self.states.iter().step_by(LEG).skip(1).map(|state| state.from).chain([NEVER]);
        self.legs = self.states.chunks(LEG).map(Bounds::around).zip(ends).collect();
        self.whole = self.legs.iter().map(|(leg, _)| *leg).fold(Bounds::EMPTY, Bounds::union);
    }

    /// Makes it take about a fifth of the memory, until its versions are next read.
    pub fn pack(&mut self) {
        self.states.pack();
        self.replaced.pack();
        self.starts.pack();
        if let Some(in_world) = &mut self.in_world {
            in_world.pack();
        }
    }

    /// Around all its states, and the one that was read back.
    pub fn bounds(&self) -> Bounds {
        match self.end {
            End::Stored { state, .. } => self.whole.union(Bounds::around(&[state])),
            End::Absent | End::Unknown => self.whole,
        }
    }

    /// The same in several boxes, which after a teleport leave out the land in between.
    pub fn close_bounds(&self) -> Vec<Bounds> {
        let stored = match self.end {
            End::Stored { state, .. } => Some(Bounds::around(&[state])),
            End::Absent | End::Unknown => None,
        };
        let legs = self
            .states
            .chunk_by(|one, next| distance_squared(one.place, next.place) <= TELEPORT_MM.pow(2));
        legs.map(Bounds::around).chain(stored).collect()
    }

    /// The version that is the truth at `time`.
    pub fn version_at(&self, time: Time) -> usize {
        self.states.partition_point(|state| state.from <= time).saturating_sub(1)
    }

    #[inline]
    pub fn start(&self, version: usize) -> Start {
        self.starts.get(version).copied().unwrap_or_else(|| Start::at(self.states[version].from))
    }

    /// The newest version whose deadlines had started to run by `time`.
    pub fn version_owed_at(&self, time: Time) -> usize {
        if self.starts.is_empty() {
            return self.version_at(time);
        }
        self.starts.partition_point(|start| start.owed <= time).saturating_sub(1)
    }

    /// The state at the start of `span`, and every one that follows within it.
    pub fn during(&self, span: Span) -> &[State] {
        &self.states[self.version_at(span.start)..=self.version_at(span.start.max(span.end - 1))]
    }

    /// The states that `version` may be sent in: usually one, and none if deleted or untraced.
    #[inline]
    pub fn possible(&self, version: u64) -> &[State] {
        match (self.alternatives.get(&version), self.states.get(version as usize)) {
            _ if version >= self.untraced_from => &[],
            (Some(alternatives), _) => alternatives,
            (None, Some(state)) if state.is_present() => std::slice::from_ref(state),
            (None, _) => &[],
        }
    }

    /// From the first time at which `version` may have been committed to the last at which it may
    /// have been current. The clocks may differ by `error`.
    pub fn era(&self, version: u64, error: Time) -> Span {
        let Some(state) = self.states.get(version as usize) else { return NEVER..NEVER };
        let start = self.committed.get(version as usize).copied().unwrap_or(state.from);
        start - error..self.replaced.get(version as usize).unwrap_or(&NEVER) + 1 + error
    }

    /// When `version` may have been committed.
    pub fn commit(&self, version: u64, error: Time) -> Span {
        self.era(version, error).start..self.era(version - 1, error).end
    }

    /// The versions whose eras overlap `span`.
    pub fn versions_in(&self, span: &Span, error: Time) -> Range<u64> {
        let first = self.replaced.partition_point(|at| at + error < span.start);
        let end = match self.committed.is_empty() {
            true => self.states.partition_point(|it| it.from - error < span.end),
            false => self.committed.partition_point(|at| at - error < span.end),
        };
        first as u64..end as u64
    }

    pub fn ties(&self, position: u32) -> Ties {
        position.checked_sub(1).map(|at| self.ties[at as usize]).unwrap_or_default()
    }

    pub(super) fn position_of(&mut self, ties: Ties) -> u32 {
        let known = (0..=self.ties.len() as u32).rev().find(|&it| self.ties(it) == ties);
        known.unwrap_or_else(|| {
            self.ties.push(ties);
            self.ties.len() as u32
        })
    }

    /// Whether `layer` may be revoked at `version`, or with `is_enough` false, whether it must be.
    pub fn may_find_revoked(&self, version: u64, layer: u32, is_enough: bool) -> bool {
        let Some(ways) = self.revoked.get(&version) else { return false };
        let has_it = |way: &BTreeSet<u32>| way.contains(&layer);
        if is_enough { ways.iter().any(has_it) } else { ways.iter().all(has_it) }
    }

    /// Gives a version that no change of its own made the time of the change that caused it.
    pub(super) fn date(&mut self, version: usize, from: Time, cause: Start) {
        // A version in doubt has only its earliest time, and can't have come before this one.
        if self.states.get(version + 1).is_some_and(|it| it.presence == Presence::Doubtful) {
            let (own, start) = (self.states[version + 1].from, self.start(version + 1));
            let later = Start {
                counted: start.counted.max(cause.counted),
                owed: start.owed.max(cause.owed),
            };
            self.date(version + 1, own.max(from), later);
        }
        let next = self.states.get(version + 1).map_or(NEVER, |it| it.from);
        let from = from.min(next).max(self.states[version - 1].from);
        self.states[version].from = from;
        if self.starts.is_empty() && cause.owed <= from {
            return;
        } else if self.starts.is_empty() {
            self.starts.extend(self.states.iter().map(|it| Start::at(it.from)));
        }
        let (last, next) = (self.starts[version - 1], self.starts.get(version + 1).copied());
        let next = next.unwrap_or(Start::at(NEVER));
        self.starts[version] = Start {
            counted: cause.counted.max(last.counted).min(next.counted),
            owed: cause.owed.max(last.owed).min(next.owed),
        };
    }

    /// Holds an unanswered version to the deadlines after all, if it can be only one thing.
    pub(super) fn make_sure(&mut self, version: u64) {
        let from = self.states[version as usize].from;
        self.states[version as usize] = match (self.possible(version), self.may_be_absent(version))
        {
            _ if version > self.last_known || version >= self.untraced_from => return,
            ([], true) => State::bare(from, Presence::Absent),
            ([only], false) if !only.unreported.any() => State { from, ..*only },
            _ => return,
        };
    }

    /// One version, for people.
    pub fn describe(&self, version: u64) -> String {
        let absent = State::bare(self.states[version as usize].from, Presence::Absent);
        self.possible(version).first().unwrap_or(&absent).to_string()
    }

    /// Whether `version` may be a deletion or an expiry.
    pub fn may_be_absent(&self, version: u64) -> bool {
        self.states.get(version as usize).is_some_and(|it| !it.is_present())
            && !self.surely_present.contains(&version)
    }

    /// Whether the id was surely deleted between two versions, in either order. A forced recovery may undo a deletion.
    pub fn are_of_other_lives(&self, one: u64, other: u64) -> bool {
        let (first, last) = (one.min(other), one.max(other));
        let between = self.states.get(first as usize + 1..last as usize).unwrap_or_default();
        let is_undone =
            |version| self.undone_deletions.iter().any(|&(it, by)| it == version && by <= last);
        !self.is_rolled_back
            && last < self.untraced_from
            && (first + 1..)
                .zip(between)
                .any(|(version, it)| it.presence == Presence::Absent && !is_undone(version))
    }

    /// Whether this avatar, in the state `eye`, sees `object` in the state `state`. `rule` is the world's.
    #[inline]
    pub fn sees(&self, eye: &State, (object, state): (ObjectId, &State), rule: &Rule) -> bool {
        if let Some(area) = self.settings.area(eye.settings) {
            return area.shows(state.place, state.layer) || object == self.id;
        }
        let rule = self.settings.rule(eye.settings).unwrap_or(rule);
        rule.is_visible(state.size_mm, distance_squared(state.place, eye.place))
            && (self.settings.allows(eye.settings, state.layer) || object == self.id)
    }

    /// Whether this avatar, in the state `eye`, may see what is on `layer`.
    #[inline]
    pub fn may_see_layer(&self, eye: &State, layer: u32) -> bool {
        self.settings.allows(eye.settings, layer)
            || layer != CAMERA && self.settings.area(eye.settings).is_some()
    }

    /// The first time, from `since` on, at which a server may find that this is no avatar.
    pub fn may_be_logged_out_from(&self, since: Time) -> Option<Time> {
        let Some(&(login, _)) = self.answered_logins.iter().rfind(|(_, at)| *at < since) else {
            return Some(since);
        };
        let is_in_doubt =
            |&version: &u64| version >= self.untraced_from || self.may_be_absent(version);
        let first = (login..self.states.len() as u64).find(is_in_doubt);
        let from = first.map(|version| self.states[version as usize].from);
        from.or((self.end == End::Unknown).then_some(since)).map(|from| from.max(since))
    }

    /// Notes that `writer` may be logged in as it at `version`, which is the newest so far.
    pub(super) fn note_session(&mut self, writer: Writer, version: u64) {
        match self.sessions.iter_mut().rfind(|it| it.0 == writer) {
            Some((_, versions)) if versions.end >= version => versions.end = version + 1,
            _ => self.sessions.push((writer, version..version + 1)),
        }
    }

    /// When the login that was scheduled for `login_at` was taken over, if it ever was.
    pub fn takeover_of(&self, login_at: Time) -> Option<Time> {
        let Some(own) = self.logins.iter().position(|&login| login == login_at) else {
            // A login that was answered across a forced recovery has no known version.
            return self.logins.iter().copied().find(|&it| self.is_rolled_back && it > login_at);
        };
        self.logins.get(own + 1).copied()
    }

    /// When within `span` the object first needs any of `regions`: by being there, or by being
    /// made or deleted through a home that is.
    pub fn depends_since(&self, regions: &[RegionId], span: Span, land: &Land) -> Option<Time> {
        let states = self.during(span);
        let is_homed = regions.contains(&land.home_of(self.id));
        // One that hangs is wherever its root is, and has that one's excuses.
        let is_there = |state: &&State| {
            state.is_present()
                && state.parent == 0
                && regions.contains(&land.region_at(state.place))
        };
        let is_born_or_gone = |pair: &&[State]| is_homed && !pair.iter().all(State::is_present);
        let through_home = states.windows(2).find(is_born_or_gone).map(|pair| &pair[1]);
        states.iter().find(is_there).into_iter().chain(through_home).map(|state| state.from).min()
    }

    /// False only if this object is surely never visible to `viewer`.
    pub fn may_be_seen_by(&self, viewer: &Self, rule: &Rule) -> bool {
        let Bounds { min, max, .. } = self.whole;
        let overlaps =
            |Area(area)| [0, 1].iter().all(|&it| area[it] <= max[it] && min[it] <= area[it + 2]);
        if viewer.settings.areas().any(overlaps) {
            return true;
        } else if !self.whole.may_be_seen_from(&viewer.whole, rule) {
            return false;
        }
        let (mut own, mut theirs) = (0, 0);
        while let (Some((leg, until)), Some((from, its_until))) =
            (self.legs.get(own), viewer.legs.get(theirs))
        {
            if leg.may_be_seen_from(from, rule) {
                return true;
            } else if until < its_until {
                own += 1;
            } else {
                theirs += 1;
            }
        }
        false
    }
}

fn starts(states: &[State], allowances: &[(usize, Allowance)]) -> Vec<Start> {
    let mut starts: Vec<Start> = states.iter().map(|state| Start::at(state.from)).collect();
    for &(version, allowance) in allowances {
        let from = states[version].from;
        starts[version] =
            Start { counted: allowance.counted_from(from), owed: allowance.owed_from(from) };
    }
    // A doubtful version has the earliest time that it may have, which must not make the one
    // before it due any sooner.
    for version in (1..states.len()).filter(|&it| states[it].presence == Presence::Doubtful) {
        let [last, own] = [starts[version - 1], starts[version]];
        starts[version] =
            Start { counted: own.counted.max(last.counted), owed: own.owed.max(last.owed) };
    }
    let mut next = Start::at(NEVER);
    for start in starts.iter_mut().rev() {
        next = Start { counted: next.counted.min(start.counted), owed: next.owed.min(start.owed) };
        *start = next;
    }
    starts
}

/// A box around some states, with the greatest of their sizes.
#[derive(Clone, Copy)]
pub(crate) struct Bounds {
    min: [u32; 3],
    max: [u32; 3],
    size_mm: u32,
}

impl Bounds {
    const EMPTY: Self = Self { min: [u32::MAX; 3], max: [0; 3], size_mm: 0 };

    fn around(states: &[State]) -> Self {
        let point = |&State { place: Place { x, y, z }, size_mm, .. }| Self {
            min: [x, y, z],
            max: [x, y, z],
            size_mm,
        };
        states.iter().filter(|state| state.is_present()).map(point).fold(Self::EMPTY, Self::union)
    }

    fn union(self, other: Self) -> Self {
        Self {
            min: [0, 1, 2].map(|axis| self.min[axis].min(other.min[axis])),
            max: [0, 1, 2].map(|axis| self.max[axis].max(other.max[axis])),
            size_mm: self.size_mm.max(other.size_mm),
        }
    }

    /// False only if nothing in this box is visible from anywhere in the `viewer`'s.
    #[inline]
    pub fn may_be_seen_from(&self, viewer: &Self, rule: &Rule) -> bool {
        let [x, y, z] = [0, 1, 2].map(|axis| {
            let before = viewer.min[axis].saturating_sub(self.max[axis]);
            before.max(self.min[axis].saturating_sub(viewer.max[axis]))
        });
        rule.is_visible(self.size_mm, distance_squared(Place::default(), Place { x, y, z }))
    }
}
