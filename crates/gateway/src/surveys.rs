//! The [surveys](Survey) by which a gateway asks all running regions at once where some objects are.
//!
//! Every request for an object in a stopped region needs one, and there may be thousands of those a second. So a
//! survey is for many tracks, and both its size and the time until the next are set by what it costs the
//! other servers. Tracks that don't fit wait in line. They are late then, but none is refused without its turn.

use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    time::Duration,
};

use meridian_region::{Findings, Survey, Trace};
use meridian_world::{HashMap, Land, Moment, ObjectId, RegionId, ServerId, timing};
use smallvec::SmallVec;

use crate::{Clients, ConnectionId, writers::TrackKey};

/// A survey goes to every owner. In a larger cluster than this, one doesn't begin in every step.
const OWNERS_A_STEP: usize = 80;
/// Each id is looked up in each region. That is a few milliseconds of work, for all the owners together.
const LOOKUPS_A_STEP: usize = 1 << 15;
const FEWEST_TRACKS: usize = 8;
const MOST_TRACKS: usize = 1024;
/// A track may go on to ask its home, which takes a commit.
const TRACKS_OF_A_LINE_A_STEP: usize = 256;

/// The lines take turns. So a writer's searches hold up no other writer's, nor its repeats its first ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Line {
    pub connection: ConnectionId,
    pub is_for_repeats: bool,
}

/// How a survey has ended for one track.
#[derive(Clone, Copy, Debug)]
pub(crate) enum Ending {
    /// With the newest trace in any running region, if there is one.
    Answered(Option<Trace>),
    /// Before all had answered.
    GivenUp,
}

/// A survey that some running region has yet to answer.
struct Open {
    sought: BTreeMap<ObjectId, Sought>,
    awaited: BTreeSet<RegionId>,
    began: Moment,
    /// When to send it to the owners of the awaited regions. Any copy or answer may be lost.
    send_at: Moment,
}

#[derive(Default)]
struct Sought {
    tracks: SmallVec<[TrackKey; 1]>,
    newest: Option<Trace>,
}

impl Open {
    fn end(self) -> impl Iterator<Item = (TrackKey, Ending)> {
        let is_whole = self.awaited.is_empty();
        self.sought.into_values().flat_map(move |Sought { tracks, newest }| {
            let ending = if is_whole { Ending::Answered(newest) } else { Ending::GivenUp };
            tracks.into_iter().map(move |key| (key, ending))
        })
    }
}

pub(crate) struct Surveys {
    lines: HashMap<Line, VecDeque<(TrackKey, ObjectId)>>,
    /// The lines, of which none is empty, in the order of their turns.
    turns: VecDeque<Line>,
    open: BTreeMap<u64, Open>,
    last_number: u64,
    next_at: Moment,
}

impl Surveys {
    /// `seed` is random for each process, so that no answer to an earlier process is believed.
    pub fn new(seed: u64) -> Self {
        let (lines, turns, open) = Default::default();
        Self { lines, turns, open, last_number: seed >> 1, next_at: Moment(0) }
    }

    /// Keeps a track until a survey that begins after now has ended for `id`.
    pub fn join(&mut self, line: Line, key: TrackKey, id: ObjectId) {
        let waiting = self.lines.entry(line).or_default();
        if waiting.is_empty() {
            self.turns.push_back(line);
        }
        waiting.push_back((key, id));
    }

    /// All the tracks that are kept here.
    pub fn tracks(&self) -> impl Iterator<Item = TrackKey> {
        let sought = self.open.values().flat_map(|it| it.sought.values());
        let in_line = self.turns.iter().flat_map(|it| &self.lines[it]).map(|(key, _)| *key);
        sought.flat_map(|it| it.tracks.iter().copied()).chain(in_line)
    }

    /// Gives all of them back.
    pub fn abandon(&mut self) -> Vec<TrackKey> {
        let tracks = self.tracks().collect();
        (self.lines, self.turns, self.open) = Default::default();
        tracks
    }

    /// Ends the surveys that wait for no running region any more, or that have taken too long.
    pub fn end_overdue(&mut self, now: Moment, clients: &impl Clients) -> Vec<(TrackKey, Ending)> {
        let is_over = |_: &u64, it: &mut Open| {
            it.awaited.retain(|&region| clients.owner(region).is_some());
            it.awaited.is_empty() || now - it.began >= timing::LONGEST_SURVEY
        };
        self.open.extract_if(.., is_over).flat_map(|(_, it)| it.end()).collect()
    }

    /// Begins a survey if one is due, and returns all that are to be sent.
    pub fn poll(
        &mut self,
        now: Moment,
        land: &Land,
        clients: &impl Clients,
    ) -> Vec<(ServerId, Survey)> {
        if !self.turns.is_empty() && now >= self.next_at {
            self.begin(now, land, clients);
        }
        let mut copies = Vec::new();
        for (&number, it) in self.open.iter_mut().filter(|(_, it)| now >= it.send_at) {
            it.send_at = now + timing::REPEAT_AFTER_LOSS.max(now - it.began);
            let survey = Survey { number, ids: it.sought.keys().copied().collect() };
            copies.extend(owners(&it.awaited, clients).into_iter().map(|to| (to, survey.clone())));
        }
        copies
    }

    fn begin(&mut self, now: Moment, land: &Land, clients: &impl Clients) {
        let awaited = BTreeSet::from_iter(land.regions().filter(|&it| clients.owner(it).is_some()));
        let steps = owners(&awaited, clients).len().div_ceil(OWNERS_A_STEP).max(1);
        let room = (steps * LOOKUPS_A_STEP / land.region_count()).clamp(FEWEST_TRACKS, MOST_TRACKS);
        let shares = self.lines.values().map(|it| it.len().min(steps * TRACKS_OF_A_LINE_A_STEP));
        let room = room.min(shares.sum());
        let mut sought = BTreeMap::<_, Sought>::new();
        for (key, id) in std::iter::from_fn(|| self.take_next()).take(room) {
            sought.entry(id).or_default().tracks.push(key);
        }
        self.last_number += 1;
        self.open.insert(self.last_number, Open { sought, awaited, began: now, send_at: now });
        // A step may begin a little early.
        self.next_at = now + (timing::STEP * steps as u32 - Duration::from_millis(5));
    }

    fn take_next(&mut self) -> Option<(TrackKey, ObjectId)> {
        let line = self.turns.pop_front()?;
        let waiting = self.lines.get_mut(&line)?;
        let next = waiting.pop_front();
        if waiting.is_empty() {
            self.lines.remove(&line);
        } else {
            self.turns.push_back(line);
        }
        next
    }

    /// Takes one server's answer. A track whose object it holds needn't wait for the others.
    pub fn handle_findings(&mut self, findings: Findings) -> Vec<(TrackKey, Ending)> {
        let Findings { number, regions, traces } = findings;
        let Some(open) = self.open.get_mut(&number) else { return Vec::new() };
        let mut ended = Vec::new();
        for (id, trace) in traces {
            if let Trace::Held(_) = trace {
                let tracks = open.sought.remove(&id).unwrap_or_default().tracks;
                ended.extend(tracks.into_iter().map(|key| (key, Ending::Answered(Some(trace)))));
            } else if let Some(sought) = open.sought.get_mut(&id) {
                sought.newest = sought.newest.max(Some(trace));
            }
        }
        regions.iter().for_each(|it| _ = open.awaited.remove(it));
        if open.awaited.is_empty() || open.sought.is_empty() {
            ended.extend(self.open.remove(&number).into_iter().flat_map(Open::end));
        }
        ended
    }
}

fn owners(regions: &BTreeSet<RegionId>, clients: &impl Clients) -> BTreeSet<ServerId> {
    regions.iter().filter_map(|&it| clients.owner(it)).collect()
}
