//! How heavy a script is.

use std::fmt;

use meridian_world::{Edit, Place, Pose, Sight};

use crate::{Kind, Script, Timed, Track};

/// Sets are sampled at this many instants, for about this many viewers at each.
const INSTANTS: u32 = 6;
const VIEWERS: usize = 300;

/// A script's load, averaged over the part after the warm-up.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Statistics {
    /// Avatars that exist at one time.
    pub avatars: f64,
    /// Other objects that exist at one time.
    pub objects: f64,
    /// Changes submitted.
    pub changes_per_s: f64,
    /// Objects that go, or are carried, to another region.
    pub crossings_per_s: f64,
    /// Objects that one viewer sees.
    pub mean_set: f64,
    /// Updates to all viewers together, if nothing were rationed.
    pub updates_per_s: f64,
}

impl fmt::Display for Statistics {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let lines = [
            ("avatars", self.avatars),
            ("objects", self.objects),
            ("changes/s", self.changes_per_s),
            ("crossings/s", self.crossings_per_s),
            ("mean set", self.mean_set),
            ("unthrottled updates/s", self.updates_per_s),
        ];
        lines.iter().try_for_each(|(name, figure)| writeln!(f, "{name:<22}{figure:>12.0}"))
    }
}

/// One object at one sampled instant.
struct Sample {
    place: Place,
    sight: Sight,
    changes_in_last_s: u32,
    is_avatar: bool,
}

impl Script {
    /// Plays the whole script, and samples visible sets by brute force.
    pub fn statistics(&self) -> Statistics {
        let timed_ms = self.duration_ms - self.warmup_ms;
        let mut instants: Vec<(u32, Vec<Sample>)> = (1..=INSTANTS)
            .map(|n| (self.warmup_ms + timed_ms / INSTANTS * n, Vec::new()))
            .collect();
        let mut sum = Statistics::default();
        for track in &self.tracks {
            self.tally(track, &mut instants, &mut sum);
        }
        for (_, samples) in &instants {
            tally_sets(samples, &mut sum);
        }
        let (seconds, instants) = (f64::from(timed_ms) / 1000.0, f64::from(INSTANTS));
        Statistics {
            avatars: sum.avatars / instants,
            objects: sum.objects / instants,
            changes_per_s: sum.changes_per_s / seconds,
            crossings_per_s: sum.crossings_per_s / seconds,
            mean_set: sum.mean_set / instants,
            updates_per_s: sum.updates_per_s / instants,
        }
    }

    /// Counts one track's changes and crossings, and leaves a sample at each instant.
    fn tally(&self, track: &Track, instants: &mut [(u32, Vec<Sample>)], sum: &mut Statistics) {
        let region = |pose: Pose| self.world.land.region_at(pose.place);
        let (mut changes, mut moves, mut pose) = (track.changes(), track.moves(), None::<Pose>);
        for (instant_ms, samples) in instants {
            let mut changes_in_last_s = 0;
            while let Some(Timed { t_ms, .. }) = changes.pop_due(*instant_ms) {
                changes_in_last_s += u32::from(*instant_ms - t_ms < 1000);
                sum.changes_per_s += f64::from(t_ms > self.warmup_ms);
            }
            while let Some(timed) = moves.pop_due(*instant_ms) {
                let before = pose;
                pose = match timed.change.edit {
                    Edit::Create(pose, _) | Edit::Login(pose, _) => Some(pose),
                    Edit::Update(patch) => pose.map(|pose| patch.applied_to(pose)),
                    Edit::Delete
                    | Edit::DeleteWithChildren
                    | Edit::DeleteInTerm { .. }
                    | Edit::DeleteInArea(_) => None,
                    Edit::Emit(_) => pose,
                };
                let crosses = before.zip(pose).is_some_and(|(a, b)| region(a) != region(b));
                sum.crossings_per_s += f64::from(crosses && timed.t_ms > self.warmup_ms);
            }
            let is_over = changes.next_ms().is_none() && self.is_taken_over(track, *instant_ms);
            samples.extend(pose.filter(|_| !is_over).map(|pose| Sample {
                place: pose.place,
                sight: self.world.threshold.sight(pose.size_mm),
                changes_in_last_s,
                is_avatar: track.kind == Kind::Avatar,
            }));
        }
    }

    fn is_taken_over(&self, track: &Track, t_ms: u32) -> bool {
        let login_ms = |track: &Track| track.keys[0].t_ms;
        let first = || self.tracks.partition_point(|other| other.id < track.id);
        track.kind == Kind::Avatar
            && (self.tracks[first()..].iter().take_while(|other| other.id == track.id))
                .any(|other| (login_ms(track) + 1..=t_ms).contains(&login_ms(other)))
    }
}

fn tally_sets(samples: &[Sample], sum: &mut Statistics) {
    let avatars: Vec<&Sample> = samples.iter().filter(|sample| sample.is_avatar).collect();
    sum.avatars += avatars.len() as f64;
    sum.objects += (samples.len() - avatars.len()) as f64;

    let viewers = avatars.iter().step_by((avatars.len() / VIEWERS).max(1));
    let weight = 1.0 / viewers.len() as f64;
    for viewer in viewers {
        for seen in samples {
            if seen.sight.reaches(seen.place.distance_squared(viewer.place)) {
                sum.mean_set += weight;
                sum.updates_per_s +=
                    weight * f64::from(seen.changes_in_last_s) * avatars.len() as f64;
            }
        }
    }
}
