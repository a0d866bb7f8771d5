//! A flawless cluster on paper, whose history a test can then corrupt.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meridian_checker::{Contact, History, Player, Promise, Recorder, Report, Run};
use meridian_world::{
    Attachment, Change, Data, Edit, Expected, ExtrasPatch, Layer, Moment, Object, ObjectId,
    Outcome, Patch, Place, Pose, Properties, RegionId, Ruling, Version, ViewSettings, Viewpoint,
    World,
};

/// The witness. It logs in at 1 s, at x = 100 m. Things 1 m wide are seen from under 50 m.
pub const AVATAR: u64 = 1;
pub const END_MS: u64 = 20_000;

pub fn ms(time_ms: u64) -> Moment {
    Moment(time_ms * 1000)
}

pub fn at_x(x_mm: u32) -> Pose {
    Pose { place: Place::new(x_mm, 0, 0), size_mm: 1000, ..Pose::default() }
}

pub fn create(x_mm: u32) -> Edit {
    Edit::Create(at_x(x_mm), Data::from(&b"data"[..]))
}

pub fn login(x_mm: u32) -> Edit {
    Edit::Login(at_x(x_mm), Data::default())
}

pub fn move_to(x_mm: u32) -> Edit {
    Edit::Update(Patch { place: Some(at_x(x_mm).place), ..Patch::default() })
}

#[derive(Clone)]
pub struct Entry {
    pub session: u64,
    pub at_ms: u64,
    pub change: Change,
    pub expected: Option<Expected>,
    pub answer: Option<(u64, Outcome)>,
}

#[derive(Clone)]
pub enum Event {
    Enter(Object),
    Update(Object),
    Leave(ObjectId),
    Heard(ObjectId, Vec<u8>),
    Dropped(u32),
    Settings(ViewSettings),
}

#[derive(Clone)]
pub struct Frame {
    pub at_ms: u64,
    pub avatar_version: Version,
    pub events: Vec<Event>,
}

#[derive(Clone)]
pub struct Story {
    pub run: Run,
    pub entries: Vec<Entry>,
    pub frames: Vec<Frame>,
    pub stored: Vec<(RegionId, Object)>,
    pub quits: Vec<(u64, u64)>,
    pub turned_away: Vec<(u64, u64)>,
    /// The sessions that were closed as superseded, and when.
    pub superseded: Vec<(u64, u64)>,
    /// The sessions that lost their servers, and when.
    pub disconnections: Vec<(u64, u64)>,
    /// These are in force from the start.
    pub rulings: Vec<Ruling>,
    /// Each is a session, a time, an id, and the private properties that a read found at its first version.
    pub tellings: Vec<(u64, u64, u64, Properties)>,
    pub budget: u32,
    /// When the witness turned less detail on or off.
    pub less_detail: Vec<(u64, bool)>,
    /// Each version that a region committed, and when. The history has these only if there are any.
    pub commits: Vec<(u64, ObjectId, Version, Option<Object>)>,
    /// When a census restored each id at a version, or else found it lost.
    pub rollbacks: Vec<(u64, ObjectId, Option<Version>)>,
    /// The versions that only a lossy recovery has committed, and when it was forced.
    pub revivals: Vec<(u64, ObjectId, Version)>,
    /// The sessions that are players.
    pub players: BTreeMap<u64, Player>,
    /// Each is a session, a time, and how the session stands with its avatar's region from then.
    pub contacts: Vec<(u64, u64, Contact)>,
    /// By session.
    pub round_trips_ms: BTreeMap<u64, u64>,
    /// Each id's versions from 1, with the times at which they took effect.
    pub versions: BTreeMap<u64, Vec<(u64, Option<Object>)>>,
}

impl Story {
    pub fn new() -> Self {
        let config = "name = 'paper'\nregions = [2, 1]\nregion_side_m = 256\nthreshold = 0.02\n\
                      avatar_grace_ms = 4000";
        let mut story = Self {
            run: Run::new(World::from_toml(config).unwrap(), ms(0), ms(END_MS)),
            entries: Vec::new(),
            frames: Vec::new(),
            stored: Vec::new(),
            quits: Vec::new(),
            turned_away: Vec::new(),
            superseded: Vec::new(),
            disconnections: Vec::new(),
            rulings: Vec::new(),
            tellings: Vec::new(),
            budget: 0,
            less_detail: Vec::new(),
            commits: Vec::new(),
            rollbacks: Vec::new(),
            revivals: Vec::new(),
            players: BTreeMap::new(),
            contacts: Vec::new(),
            round_trips_ms: BTreeMap::new(),
            versions: BTreeMap::new(),
        };
        story.write(1000, AVATAR, login(100_000));
        story
    }

    /// A change by the session that is numbered like the object. It is acknowledged 30 ms later.
    pub fn write(&mut self, at_ms: u64, id: u64, edit: Edit) -> &mut Entry {
        let version = self.happen(at_ms, id, &edit);
        self.submit(at_ms, id, edit, Some(Ok(version)))
    }

    /// A service's update of an avatar that is logged out.
    pub fn save(&mut self, at_ms: u64, id: u64, patch: ExtrasPatch) {
        let version = self.happen(at_ms, id, &Edit::Delete);
        self.submit(at_ms, id, Edit::Update(patch.into()), Some(Ok(version))).session = 0;
    }

    /// A change that has no effect.
    pub fn submit(
        &mut self,
        at_ms: u64,
        id: u64,
        edit: Edit,
        outcome: Option<Outcome>,
    ) -> &mut Entry {
        let change = Change { id: ObjectId(id), edit, expected: None };
        let answer = outcome.map(|outcome| (at_ms + 30, outcome));
        self.entries.push_mut(Entry { session: id, at_ms, change, expected: None, answer })
    }

    /// An effect that no change has.
    pub fn happen(&mut self, at_ms: u64, id: u64, edit: &Edit) -> Version {
        let new_place = self.place_after(at_ms, id, edit);
        let versions = self.versions.entry(id).or_default();
        let (id, version) = (ObjectId(id), Version(versions.len() as u64 + 1));
        let object = match edit.clone() {
            Edit::Create(pose, mut data) | Edit::Login(pose, mut data) => {
                data.edit_extras(|extras| extras.is_avatar = matches!(edit, Edit::Login(..)));
                Some(Object { id, version, pose, data })
            }
            Edit::Update(patch) => versions.last().unwrap().1.clone().map(|mut old| {
                patch.apply_to_data(&mut old.data).unwrap();
                if let Some(change) = edit.control() {
                    old.data.edit_extras(|it| it.control = change.applied_to(it.control, version));
                }
                let parent = edit.attachment().parent.unwrap_or(old.data.parent());
                let pose = patch.applied_to(old.pose);
                let pose = Pose { place: new_place.unwrap_or(pose.place), ..pose };
                Object { version, pose, data: old.data.with_parent(parent), id }
            }),
            Edit::Delete
            | Edit::DeleteWithChildren
            | Edit::DeleteInTerm { .. }
            | Edit::DeleteInArea(_) => None,
            Edit::Emit(_) => return Version(versions.len() as u64),
        };
        versions.push((at_ms, object));
        version
    }

    /// The offset or the place that an attachment gives an object. Nothing in a story is turned.
    fn place_after(&self, at_ms: u64, id: u64, edit: &Edit) -> Option<Place> {
        let Attachment { parent, offset } = edit.attachment();
        let x_of = |id| Some(self.in_world(self.as_of(id, at_ms)?, at_ms).0.place.x);
        let kept = || Some(x_of(id)?.wrapping_sub(parent?.map_or(Some(0), |it| x_of(it.0))?));
        offset.map(Place::from).or(edit.place()).or_else(|| Some(Place::new(kept()?, 0, 0)))
    }

    /// An object's pose in the world, and the layer on which it is seen.
    fn in_world(&self, object: &Object, at_ms: u64) -> (Pose, Layer) {
        let Some(parent) = object.data.parent().and_then(|it| self.as_of(it.0, at_ms)) else {
            return (object.pose, object.data.extras().layer);
        };
        let (above, layer) = self.in_world(parent, at_ms);
        let place = Place::new(above.place.x.wrapping_add(object.pose.place.x), 0, 0);
        (Pose { place, ..object.pose }, layer)
    }

    pub fn version(&self, id: u64, version: usize) -> Object {
        self.versions[&id][version - 1].1.clone().unwrap()
    }

    fn as_of(&self, id: u64, at_ms: u64) -> Option<&Object> {
        self.versions.get(&id)?.iter().rfind(|(since_ms, _)| *since_ms <= at_ms)?.1.as_ref()
    }

    /// Sends a frame every 100 ms, with the world as it was 50 ms before, and stores the end.
    pub fn serve(self) -> Self {
        self.serve_as_of(|_, now_ms| now_ms - 50)
    }

    /// The same, but shows each object as it was at `shown_ms(id, now_ms)`.
    pub fn serve_as_of(mut self, shown_ms: impl Fn(u64, u64) -> u64) -> Self {
        let mut set: BTreeMap<u64, Version> = BTreeMap::new();
        let mut told = ViewSettings::NONE;
        for at_ms in (1100..END_MS).step_by(100) {
            let Some(avatar) = self.as_of(AVATAR, shown_ms(AVATAR, at_ms)) else { continue };
            let place = self.in_world(avatar, shown_ms(AVATAR, at_ms)).0.place;
            let from = Viewpoint::of(avatar, place, self.run.world.threshold);
            let shown = |id| self.as_of(id, shown_ms(id, at_ms));
            let visible = self.versions.keys().filter_map(|&id| shown(id)).filter(|object| {
                let (pose, layer) = self.in_world(object, shown_ms(object.id.0, at_ms));
                from.sees(&pose, layer)
            });
            let upward =
                |it| std::iter::successors(Some(it), |it: &&Object| shown(it.data.parent()?.0));
            let due: BTreeSet<_> = visible.flat_map(upward).map(|it| it.id).collect();
            let is_visible = |object: &&Object| due.contains(&object.id);
            let mut events = Vec::new();
            for &id in self.versions.keys() {
                let object = self.as_of(id, shown_ms(id, at_ms)).filter(is_visible);
                let leaves = |held: &Version| {
                    object.is_none_or(|it| {
                        it.version > held.next() && self.was_deleted(id, *held..it.version)
                    })
                };
                if set.get(&id).is_some_and(leaves) {
                    set.remove(&id);
                    events.push(Event::Leave(ObjectId(id)));
                }
                events.extend(object.and_then(|object| match set.insert(id, object.version) {
                    None => Some(Event::Enter(object.clone())),
                    Some(held) => (held != object.version).then(|| Event::Update(object.clone())),
                }));
            }
            let settings = &avatar.data.extras().settings;
            if std::mem::replace(&mut told, settings.clone()) != *settings {
                events.push(Event::Settings(settings.clone()));
            }
            self.frames.push(Frame { at_ms, avatar_version: avatar.version, events });
        }
        let last = self.versions.keys().filter_map(|id| self.as_of(*id, END_MS)).cloned();
        let root = |it: &Object| {
            let upward =
                std::iter::successors(Some(it), |it| self.as_of(it.data.parent()?.0, END_MS));
            upward.last().unwrap().pose.place
        };
        self.stored = last.map(|it| (self.run.world.land.region_at(root(&it)), it)).collect();
        self
    }

    fn was_deleted(&self, id: u64, between: std::ops::Range<Version>) -> bool {
        let versions = self.versions[&id].iter().map(|(_, it)| it.as_ref().map(|it| it.version));
        let since = versions.skip_while(|it| *it != Some(between.start));
        since.take_while(|it| *it != Some(between.end)).any(|it| it.is_none())
    }

    /// Has the history say that each acknowledged change was committed 10 ms after it was scheduled.
    pub fn report_commits(&mut self) {
        for Entry { at_ms, change, answer, .. } in &self.entries {
            if let Some((_, Ok(version))) = *answer
                && !matches!(change.edit, Edit::Emit(_))
                // A story reports those that have leapt by itself.
                && version.0 >> 32 == 0
            {
                let object = self.versions[&change.id.0][version.0 as usize - 1].1.clone();
                self.commits.push((at_ms + 10, change.id, version, object));
            }
        }
    }

    pub fn frame(&mut self, at_ms: u64) -> &mut Frame {
        self.frames.iter_mut().find(|frame| frame.at_ms == at_ms).unwrap()
    }

    fn record_changes(&self, recorder: &Recorder) {
        let mut log = recorder.changes();
        for (&session, &round_trip_ms) in &self.round_trips_ms {
            log.round_trip(session, ms(0), Duration::from_millis(round_trip_ms));
        }
        self.players.iter().for_each(|(&session, player)| log.player(session, ms(0), player));
        self.contacts.iter().for_each(|&(session, at_ms, it)| log.contact(session, ms(at_ms), it));
        self.disconnections
            .iter()
            .for_each(|&(session, at_ms)| log.disconnected(session, ms(at_ms)));
        for (request, ruling) in (1..).zip(&self.rulings) {
            log.ruling(0, request, ms(100), ruling);
            log.ruled(0, request, ms(130));
        }
        let mut sequences = BTreeMap::new();
        for Entry { session, at_ms, change, expected, answer } in &self.entries {
            let sequence = *sequences.entry(session).and_modify(|last| *last += 1).or_insert(1);
            match expected {
                Some(it) => log.submit_if((*session, sequence), ms(*at_ms), change, it),
                None => log.submit(*session, sequence, ms(*at_ms), change),
            }
            if let Some((at_ms, outcome)) = answer {
                log.answer(*session, sequence, ms(*at_ms), *outcome);
            }
        }
        for (session, at_ms, id, private) in &self.tellings {
            log.knows(*session, ms(*at_ms)..ms(at_ms + 30), (ObjectId(*id), Version(1)), private);
        }
        self.turned_away
            .iter()
            .for_each(|&(session, at_ms)| log.turned_away(session, ms(at_ms), "busy"));
        self.superseded.iter().for_each(|&(session, at_ms)| log.superseded(session, ms(at_ms)));
        self.quits.iter().for_each(|&(session, at_ms)| log.quit(session, ms(at_ms)));
    }

    pub fn record(&self, recorder: &Recorder) {
        self.record_changes(recorder);
        let mut states = None;
        for (at_ms, id, version, object) in &self.commits {
            states.get_or_insert_with(|| recorder.states()).commit(
                ms(*at_ms),
                *id,
                *version,
                object.as_ref(),
            );
        }

        for &(at_ms, id, restored) in &self.rollbacks {
            let states = states.get_or_insert_with(|| recorder.states());
            match restored {
                Some(version) => states.restored(ms(at_ms), id, version),
                None => states.lost(ms(at_ms), id),
            }
        }

        for &(at_ms, id, version) in &self.revivals {
            states.get_or_insert_with(|| recorder.states()).revived(ms(at_ms), id, version);
        }

        let mut witness = recorder.witness(ObjectId(AVATAR), ms(1000));
        if let Some(&round_trip_ms) = self.round_trips_ms.get(&AVATAR) {
            witness.round_trip(Duration::from_millis(round_trip_ms));
        }
        witness.budget(ms(1000), self.budget);
        self.less_detail.iter().for_each(|&(at_ms, is_on)| witness.less_detail(ms(at_ms), is_on));
        for frame in &self.frames {
            for event in &frame.events {
                match event {
                    Event::Enter(object) => witness.enter(object),
                    Event::Update(object) => witness.update(object),
                    Event::Leave(id) => witness.leave(*id),
                    Event::Heard(id, payload) => witness.heard(*id, payload),
                    Event::Dropped(count) => witness.dropped(*count),
                    Event::Settings(settings) => witness.settings(settings),
                }
            }
            witness.frame(ms(frame.at_ms), frame.avatar_version);
        }
        for region in self.run.world.land.regions() {
            let owned = self.stored.iter().filter(|(owner, _)| *owner == region);
            recorder.stored(
                region,
                &owned.map(|(_, object)| object.clone()).collect::<Vec<_>>(),
                &[],
            );
        }
    }

    pub fn history(&self) -> History {
        let mut recorder = Recorder::in_memory();
        recorder.describe(
            self.versions
                .values()
                .flatten()
                .filter_map(|it| it.1.as_ref())
                .filter(|it| it.data.parent().is_some())
                .map(|it| it.id),
        );
        self.record(&recorder);
        recorder.into_history(self.run.clone())
    }

    /// The checker must name exactly these promises.
    #[track_caller]
    pub fn check(&self, broken: &[Promise]) -> Report {
        let history = self.history();
        let report = meridian_checker::check(&history).unwrap();
        assert_eq!(report.broken().collect::<Vec<_>>(), broken, "{report}");
        let in_passes = meridian_checker::check_in_passes(&history, 3.try_into().unwrap()).unwrap();
        // Violations of one moment are described in the order in which they are found.
        let Report { examples, worst_misses, .. } = report.clone();
        assert_eq!(Report { examples, worst_misses, ..in_passes }, report);
        report
    }
}
