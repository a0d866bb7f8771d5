//! One view server: an area, a mirror of what can be seen from there, and its viewers.

use std::time::Duration;

use anyhow::Result;
use cpu_time::ThreadTime;
use meridian_feed::Scene;
use meridian_view::{Config, DigestKey, HeldSet, Key, Observation, Scratch, Source, View, Viewer};
use meridian_world::{Area, HashMap, Object, ObjectId, Stamp, Threshold, World};

use super::{Truth, witness::Witness};

/// How far a viewer may stray from the area before it logs in elsewhere.
const MARGIN_MM: u32 = 16_000;
/// A state with no region is shown only if its stamp is above the viewer's floor, which here is 0.
const SOURCE: Source = Source { region: None, stamp: Stamp(1) };

/// Sums over all servers.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub changing: Duration,
    pub stepping: Duration,
    pub writing: Duration,
    pub changes: usize,
    pub frames: usize,
    pub bytes: usize,
    pub enters: usize,
    pub updates: usize,
    pub leaves: usize,
    pub checks: usize,
    pub most_behind: u64,
}

pub struct Server {
    pub area: Area,
    threshold: Threshold,
    view: View,
    keys: HashMap<ObjectId, Key>,
    /// Changes to mirrored objects, with their keys looked up so that doing so isn't timed.
    news: Vec<(Key, Object, bool)>,
    viewers: Vec<Viewer>,
    bytes: HashMap<ObjectId, usize>,
    witnesses: HashMap<ObjectId, Witness>,
    scratch: Scratch,
}

impl Server {
    pub fn new(world: &World, config: Config, area: Area) -> Self {
        let (threshold, view) = (world.threshold, View::new(world, config, DigestKey::default()));
        Self {
            area,
            threshold,
            view,
            keys: HashMap::default(),
            news: Vec::new(),
            viewers: Vec::new(),
            bytes: HashMap::default(),
            witnesses: HashMap::default(),
            scratch: Scratch::default(),
        }
    }

    pub fn viewers(&self) -> usize {
        self.viewers.len()
    }

    pub fn start_counting(&mut self) {
        self.bytes.clear();
    }

    pub fn most_bytes(&self) -> usize {
        self.bytes.values().copied().max().unwrap_or(0)
    }

    pub fn add_viewer(&mut self, avatar: ObjectId) {
        self.viewers.push(self.view.add_viewer(avatar, &HeldSet::default().into()));
        if avatar.0.is_multiple_of(100) {
            self.witnesses.insert(avatar, Witness::new(avatar, self.threshold));
        }
    }

    /// Takes an object's new state, or its deletion, if it matters here.
    pub fn hear(&mut self, id: ObjectId, object: Option<&Object>) {
        let reaches = |object: &&Object| {
            let gap = self.area.widened(MARGIN_MM).gap_squared(Area::under(object.pose.place));
            self.threshold.sight(object.pose.size_mm).reaches(gap)
        };
        match (self.keys.get(&id), object.filter(reaches)) {
            (Some(&key), Some(object)) => {
                let has_data = self.view.get(id).is_some_and(|old| old.data != object.data);
                self.news.push((key, object.clone(), has_data));
            }
            (None, Some(object)) => {
                self.keys.insert(id, self.view.insert(object.clone(), SOURCE));
            }
            (Some(&key), None) => {
                self.news.retain(|news| news.0 != key);
                self.view.remove(key, Observation::of(None), Stamp(0));
                self.keys.remove(&id);
            }
            (None, None) => {}
        }
    }

    /// Serves the viewers that are due, and passes those who have strayed to `homeless`.
    pub fn step(
        &mut self,
        truth: &Truth,
        homeless: &mut Vec<ObjectId>,
        tally: &mut Tally,
        mut on_frame: impl FnMut(ObjectId, &[u8]),
    ) -> Result<()> {
        let start = ThreadTime::now();
        for (key, object, has_data) in &self.news {
            let data = has_data.then(|| object.data.clone());
            self.view.update(*key, object.version, object.pose, data, SOURCE);
        }
        tally.changing += start.elapsed();
        tally.changes += self.news.drain(..).len();
        self.evict(homeless);

        let start = ThreadTime::now();
        let mut due: Vec<_> =
            self.viewers.iter_mut().filter(|viewer| self.view.is_due(viewer)).collect();
        self.view.step(&mut due);
        due.sort_by_cached_key(|viewer| viewer.neighbourhood());
        tally.stepping += start.elapsed();

        let (start, mut frame, mut witnessed) = (ThreadTime::now(), Vec::new(), Vec::new());
        for viewer in due {
            frame.clear();
            let written = self.view.write_frame(viewer, &mut self.scratch, &mut frame);
            *self.bytes.entry(viewer.avatar()).or_default() += written.bytes;
            tally.frames += 1;
            tally.bytes += written.bytes;
            tally.enters += written.enters;
            tally.updates += written.updates;
            tally.leaves += written.leaves;
            self.scratch.frames().for_each(|(range, _)| on_frame(viewer.avatar(), &frame[range]));
            if self.witnesses.contains_key(&viewer.avatar()) {
                let frames = self.scratch.frames().map(|(range, _)| frame[range].to_vec());
                witnessed.push((viewer.avatar(), viewer.is_throttled(), Vec::from_iter(frames)));
            }
        }
        tally.writing += start.elapsed();

        for (avatar, is_throttled, frames) in witnessed {
            let witness = self.witnesses.get_mut(&avatar).expect("it was there a moment ago");
            witness.read(&frames, is_throttled, truth, tally)?;
        }
        Ok(())
    }

    fn evict(&mut self, homeless: &mut Vec<ObjectId>) {
        let area = self.area.widened(MARGIN_MM);
        let has_strayed =
            |viewer: &mut Viewer| !self.view.place_of(viewer).is_some_and(|at| area.contains(at));
        for viewer in self.viewers.extract_if(.., has_strayed).collect::<Vec<_>>() {
            homeless.push(viewer.avatar());
            self.witnesses.remove(&viewer.avatar());
            self.view.remove_viewer(viewer);
        }
    }
}
