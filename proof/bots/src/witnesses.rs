//! Choosing whose frames are checked in full.

use std::{cmp::Reverse, str::FromStr};

use meridian_workloads::{Act, Key, Kind, Script, Step, Track};
use meridian_world::{HashMap, HashSet, ObjectId, Place};
use rand::{SeedableRng, rngs::StdRng, seq::SliceRandom};

/// Of the witnesses, one in this many is chosen for each kind of difficulty. The rest are random.
const ONE_IN: usize = 10;
/// Crowding is judged by how much is in the same cube of this side.
const CROWD_CUBE_MM: u32 = 32_000;

/// How many avatars are witnesses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Witnesses(pub usize);

impl Witnesses {
    /// The fewest that a measurement of this many servers may have.
    pub fn usual(servers: usize) -> Self {
        Self(200.max(4 * servers))
    }

    /// The avatars that are: mostly any, but also those whom the servers find hardest.
    pub(crate) fn choose(self, script: &Script, seed: u64) -> HashSet<ObjectId> {
        let mut avatars: Vec<_> =
            script.tracks.iter().filter(|it| it.kind == Kind::Avatar).collect();
        let mut rng = StdRng::seed_from_u64(seed);

        let middle_ms = script.warmup_ms.midpoint(script.duration_ms);
        let cube = |Place { x, y, z }| [x, y, z].map(|mm| mm / CROWD_CUBE_MM);
        let mut crowds = HashMap::<_, usize>::default();
        for place in script.tracks.iter().filter_map(|track| track.place_at(middle_ms)) {
            *crowds.entry(cube(place)).or_default() += 1;
        }
        let is_timed = |key: &Key| (script.warmup_ms..script.duration_ms).contains(&key.t_ms);
        let legs = |track: &Track, counts: &dyn Fn(&Key, &Key) -> bool| {
            track
                .keys
                .windows(2)
                .filter(|leg| is_timed(&leg[1]) && counts(&leg[0], &leg[1]))
                .count()
        };
        let region = |key: &Key| script.world.land.region_at(key.place);
        let crowding = |it: &Track| it.place_at(middle_ms).map_or(0, |place| crowds[&cube(place)]);
        let teleports =
            |it: &Track| legs(it, &|from, to| to.step == Step::Jump && from.place != to.place);
        let crossings =
            |it: &Track| legs(it, &|from, to| to.step != Step::Jump && region(from) != region(to));
        let logs_in_late = |it: &Track| usize::from(it.keys.first().is_some_and(is_timed));

        let subscribes =
            |it: &&&Track| it.actions.iter().any(|it| matches!(it.act, Act::Subscribe(_)));
        let subscribers = avatars.iter().filter(subscribes).take(self.0 / ONE_IN);
        let mut chosen = HashSet::from_iter(subscribers.map(|track| track.id));
        let difficulties: [&dyn Fn(&Track) -> usize; 4] =
            [&crowding, &teleports, &crossings, &logs_in_late];
        for difficulty in difficulties {
            avatars.shuffle(&mut rng);
            avatars.sort_by_cached_key(|track| Reverse(difficulty(track)));
            chosen.extend(avatars.iter().take(self.0 / ONE_IN).map(|track| track.id));
        }
        avatars.shuffle(&mut rng);
        for track in avatars {
            if chosen.len() < self.0 {
                chosen.insert(track.id);
            }
        }
        chosen
    }
}

impl FromStr for Witnesses {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "all" => Ok(Self(usize::MAX)),
            number => number.parse().map(Self).map_err(|_| "give a number, or `all`"),
        }
    }
}

#[cfg(test)]
mod tests {
    use meridian_workloads::{Recipe, Workload};

    use super::*;

    #[test]
    fn teleporters_are_always_among_the_witnesses() {
        let script = Recipe { scale: 0.1, ..Recipe::new(Workload::City) }.generate().unwrap();
        let chosen = Witnesses(200).choose(&script, 7);
        let timed_ms = script.warmup_ms..script.duration_ms;
        let jumps = |key: &Key| key.step == Step::Jump && timed_ms.contains(&key.t_ms);
        let witnesses = script.tracks.iter().filter(|track| chosen.contains(&track.id));
        assert_eq!(chosen.len(), 200);
        // Chance alone would give about 19.
        assert!(witnesses.filter(|track| track.keys.iter().any(jumps)).count() > 28);
        assert_ne!(chosen, Witnesses(200).choose(&script, 8));
    }
}
