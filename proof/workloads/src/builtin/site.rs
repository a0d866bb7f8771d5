//! The land that a workload is being built on, and the dice that place things on it.

use std::ops::Range;

use meridian_world::{Land, ObjectId};
use rand::{
    RngExt, SeedableRng,
    distr::{uniform::SampleUniform, weighted::WeightedIndex},
    rngs::Xoshiro256PlusPlus,
};
use rand_distr::StandardNormal;

use super::{REGION_M, path::Path};
use crate::{Action, Key, Kind, Track};

/// A point on the ground, in metres.
pub type Spot = [f64; 2];

/// A square that things stay inside.
#[derive(Clone, Copy)]
pub struct Fence {
    pub centre: Spot,
    pub reach_m: f64,
}

impl Fence {
    /// Where something headed for `spot` ends up, if it bounces off the fence.
    pub fn reflect(self, spot: Spot) -> Spot {
        let side_m = 2.0 * self.reach_m;
        [0, 1].map(|axis| {
            let low = self.centre[axis] - self.reach_m;
            low + side_m - (side_m - (spot[axis] - low).rem_euclid(2.0 * side_m)).abs()
        })
    }

    /// The nearest point to `spot` that is inside.
    pub fn clamp(self, spot: Spot) -> Spot {
        let Self { centre, reach_m } = self;
        [0, 1].map(|axis| spot[axis].clamp(centre[axis] - reach_m, centre[axis] + reach_m))
    }
}

/// A script in the making.
pub struct Site {
    /// In regions.
    pub side: u32,
    /// The whole land.
    pub land: Fence,
    pub duration_ms: u32,
    scale: f64,
    rng: Xoshiro256PlusPlus,
    /// Where things gather: one for each region, but anywhere.
    venues: Vec<Spot>,
    popularity: WeightedIndex<f64>,
    tracks: Vec<Track>,
}

impl Site {
    pub fn new(side: u32, scale: f64, duration_ms: u32, seed: u64) -> Self {
        // The land ends just short of its side.
        let reach_m = f64::from(side) * REGION_M / 2.0 - 0.001;
        let mut rng = Xoshiro256PlusPlus::seed_from_u64(seed);
        let anywhere = |_| [(); 2].map(|()| rng.random_range(0.0..2.0 * reach_m));
        let venues = (0..side * side).map(anywhere).collect();
        // Ranks start again every 64 venues: more land means more busy places, not busier ones.
        let weights = (0..side * side).map(|venue| f64::from(venue % 64 + 1).powf(-0.8));
        let popularity = WeightedIndex::new(weights).expect("the weights are positive");
        let land = Fence { centre: [reach_m; 2], reach_m };
        Self { side, land, duration_ms, scale, rng, venues, popularity, tracks: Vec::new() }
    }

    pub fn regions(&self) -> Land {
        Land { columns: self.side, rows: self.side, region_side_mm: REGION_M as u32 * 1000 }
    }

    /// Adds a track with a new id.
    pub fn add(&mut self, kind: Kind, path: Path) {
        let id = ObjectId(self.tracks.last().map_or(1, |last| last.id.0 + 1));
        self.tracks.push(Track { id, kind, keys: path.into_keys(), actions: Default::default() });
    }

    /// Adds a track with a new id and some actions, and returns that id.
    pub fn add_acting(&mut self, kind: Kind, path: Path, actions: Vec<Action>) -> ObjectId {
        self.add(kind, path);
        self.add_actions(self.tracks.len() - 1, actions);
        self.tracks[self.tracks.len() - 1].id
    }

    /// Adds another track with the id of the last.
    pub fn add_again(&mut self, kind: Kind, path: Path) {
        let id = self.tracks.last().expect("a first track was added").id;
        self.tracks.push(Track { id, kind, keys: path.into_keys(), actions: Default::default() });
    }

    /// The positions of the tracks so far that are `wanted`.
    pub fn tracks_where(&self, wanted: impl Fn(&Track) -> bool) -> Vec<usize> {
        (0..self.tracks.len()).filter(|&at| wanted(&self.tracks[at])).collect()
    }

    /// The position of the track that was added last.
    pub fn last_track(&self) -> usize {
        self.tracks.len() - 1
    }

    /// The id that was given out last.
    pub fn last_id(&self) -> ObjectId {
        self.tracks[self.last_track()].id
    }

    pub fn track(&self, position: usize) -> &Track {
        &self.tracks[position]
    }

    /// Gives the track at this position more to do.
    pub fn add_actions(&mut self, position: usize, more: Vec<Action>) {
        let mut actions = [&self.tracks[position].actions[..], &more].concat();
        actions.sort_by_key(Action::order);
        self.tracks[position].actions = actions.into();
    }

    /// Has the track at this position spawn only at `t_ms`, where it would have been by then.
    pub fn delay_spawn(&mut self, position: usize, t_ms: u32) {
        let track = &mut self.tracks[position];
        let Some(place) = track.place_at(t_ms) else { return };
        let later = track.keys.iter().copied().filter(|key| key.t_ms > t_ms);
        track.keys = [Key { t_ms, place, ..track.keys[0] }].into_iter().chain(later).collect();
        let put_off = |action: &Action| Action { t_ms: action.t_ms.max(t_ms), ..*action };
        track.actions = track.actions.iter().map(put_off).collect();
    }

    pub fn into_tracks(self) -> Vec<Track> {
        self.tracks
    }

    /// How many of something there are at this scale. It is never none.
    pub fn scaled(&self, count: f64) -> u32 {
        ((count * self.scale).round() as u32).max(1)
    }

    /// The same, for something of which each region has `count`.
    pub fn per_region(&self, count: f64) -> u32 {
        self.scaled(count * f64::from(self.side * self.side))
    }

    pub fn chance(&mut self, share: f64) -> bool {
        self.rng.random_bool(share)
    }

    pub fn between<T: SampleUniform + PartialOrd>(&mut self, range: Range<T>) -> T {
        self.rng.random_range(range)
    }

    pub fn one_of<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.between(0..choices.len())]
    }

    /// A number in `range`, as likely to have one order of magnitude as another.
    pub fn any_magnitude(&mut self, range: Range<f64>) -> f64 {
        self.between(range.start.ln()..range.end.ln()).exp()
    }

    pub fn normal(&mut self, deviation: f64) -> f64 {
        deviation * self.rng.sample::<f64, _>(StandardNormal)
    }

    pub fn log_normal(&mut self, median: f64, deviation: f64) -> f64 {
        median * self.normal(deviation).exp()
    }

    pub fn within(&mut self, fence: Fence) -> Spot {
        fence.centre.map(|centre| centre + self.between(-fence.reach_m..fence.reach_m))
    }

    pub fn near(&mut self, centre: Spot, deviation_m: f64) -> Spot {
        let spot = centre.map(|centre| centre + self.normal(deviation_m));
        self.land.reflect(spot)
    }

    /// A spot near a venue, with a chance of `at_venues`, or else anywhere.
    pub fn scatter(&mut self, at_venues: f64, deviation_m: f64) -> Spot {
        if !self.chance(at_venues) {
            return self.within(self.land);
        }
        let venue = self.venues[self.rng.sample(&self.popularity)];
        self.near(venue, deviation_m)
    }

    /// Where avatars tend to be.
    pub fn haunt(&mut self) -> Spot {
        self.scatter(0.6, 60.0)
    }

    /// A spot where four regions meet, with a chance of `at_corners`, or else where two do.
    pub fn on_border(&mut self, at_corners: f64) -> Spot {
        let mut spot = [(); 2].map(|()| f64::from(self.between(1..self.side)) * REGION_M);
        if !self.chance(at_corners) {
            let axis = self.between(0..2);
            spot[axis] = self.within(self.land)[axis];
        }
        spot
    }
}
