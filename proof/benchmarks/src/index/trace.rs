//! A script, played beforehand so that playing it costs no contender anything.

use meridian_index::Key;
use meridian_workloads::{Kind, Schedule, Script};
use meridian_world::{Edit, Place, Pose, World};

const TICK_MS: u32 = 100;
/// Long enough for every contender's periodic upkeep to have come round.
const WARMUP_TICKS: u32 = 40;

pub struct Trace {
    pub world: World,
    /// Keys are below this.
    pub key_count: usize,
    /// And viewers' numbers below this.
    pub viewer_count: usize,
    /// The first of these creates all that exists by then.
    pub warmup: Vec<Tick>,
    pub timed: Vec<Tick>,
}

pub struct Tick {
    pub t_ms: u32,
    /// The newest state of each object that has changed, in order of key. `None` is a deletion.
    pub changes: Vec<(Key, Option<Pose>)>,
    pub viewers: Vec<Viewer>,
}

#[derive(Clone, Copy)]
pub struct Viewer {
    /// The same at every tick.
    pub number: usize,
    /// Where it stood at the last tick. Without that its set was empty.
    pub before: Option<Place>,
    pub after: Place,
}

impl Trace {
    /// Records up to `ticks` after the script's warm-up, if it has any.
    pub fn record(script: &Script, ticks: u32) -> Option<Self> {
        let mut player = Player::new(script);
        let warmup_ticks = WARMUP_TICKS.min(script.warmup_ms / TICK_MS);
        let warmup = (0..=warmup_ticks).rev().map(|n| player.tick(script.warmup_ms - n * TICK_MS));
        let warmup = warmup.collect();
        let ticks = ticks.min((script.duration_ms - script.warmup_ms) / TICK_MS);
        let timed = (1..=ticks).map(|n| player.tick(script.warmup_ms + n * TICK_MS)).collect();
        let (key_count, viewer_count) = (player.poses.len(), player.avatars.len());
        let world = script.world.clone();
        (ticks > 0).then_some(Self { world, key_count, viewer_count, warmup, timed })
    }
}

struct Player {
    schedule: Schedule,
    key_of_track: Vec<Key>,
    poses: Vec<Option<Pose>>,
    /// By viewer's number: its key, and where it stood at the last tick.
    avatars: Vec<(Key, Option<Place>)>,
}

impl Player {
    fn new(script: &Script) -> Self {
        let (mut key_of_track, mut poses, mut avatars) = (Vec::new(), Vec::new(), Vec::new());
        for (tracks, key) in script.tracks.chunk_by(|a, b| a.id == b.id).zip(0..) {
            key_of_track.extend(tracks.iter().map(|_| key));
            poses.push(None);
            avatars.extend((tracks[0].kind == Kind::Avatar).then_some((key, None)));
        }
        Self { schedule: Schedule::new(script, |_| true), key_of_track, poses, avatars }
    }

    fn tick(&mut self, t_ms: u32) -> Tick {
        let mut changed = Vec::new();
        while let Some((track, timed)) = self.schedule.pop_due(t_ms) {
            let key = self.key_of_track[track];
            let pose = &mut self.poses[key as usize];
            *pose = match timed.change.edit {
                Edit::Create(pose, _) | Edit::Login(pose, _) => Some(pose),
                Edit::Update(patch) => pose.map(|pose| patch.applied_to(pose)),
                Edit::Delete
                | Edit::DeleteWithChildren
                | Edit::DeleteInTerm { .. }
                | Edit::DeleteInArea(_) => None,
                Edit::Emit(_) => *pose,
            };
            changed.push(key);
        }
        changed.sort_unstable();
        changed.dedup();
        let changes = changed.iter().map(|&key| (key, self.poses[key as usize])).collect();
        let viewers = self.avatars.iter_mut().enumerate().filter_map(|(number, (key, last))| {
            let place = self.poses[*key as usize].map(|pose| pose.place);
            Some(Viewer { number, before: std::mem::replace(last, place), after: place? })
        });
        Tick { t_ms, changes, viewers: viewers.collect() }
    }
}
