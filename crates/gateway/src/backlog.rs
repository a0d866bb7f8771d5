//! Heavy writers' dear tracks and reads, which wait for room in the [window](crate::window).
//!
//! There may be hundreds of thousands. So a step looks only at those that have room, and at one more for each region.

use std::collections::{BTreeMap, VecDeque};

use meridian_region::Operation;
use meridian_world::{RegionId, ServerId, limits};

use crate::{
    track::Class,
    window::Window,
    writers::{TrackKey, Writers},
};

/// For each region, and for reads apart from the rest, the first to be refused first. None is empty.
#[derive(Default)]
pub(crate) struct Backlog(BTreeMap<(RegionId, bool), VecDeque<TrackKey>>);

impl Backlog {
    /// Keeps a postponed track if it belongs here, and says whether it does.
    pub fn keep(&mut self, region: RegionId, key: TrackKey, writers: &Writers) -> bool {
        let is_read =
            writers[key].queue.first().is_some_and(|it| matches!(it.operation, Operation::Read(_)));
        let belongs = (is_read || writers.class_of(key) == Class::Dear)
            && writers.writer_of(key).waiting >= limits::LIGHT_WRITER_REQUESTS;
        if belongs {
            self.0.entry((region, is_read)).or_default().push_back(key);
        }
        belongs
    }

    pub fn regions(&self) -> impl Iterator<Item = RegionId> + Clone {
        self.0.keys().map(|(region, _)| *region)
    }

    /// Takes the tracks that fit in a copy of the `window`, beginning with the `first` region, and all that wait for no `owner`.
    pub fn take_fitting(
        &mut self,
        (mut window, first): (Window, RegionId),
        writers: &Writers,
        owner: impl Fn(RegionId) -> Option<ServerId>,
    ) -> Vec<(RegionId, TrackKey)> {
        let mut taken = Vec::new();
        let (later, earlier): (Vec<_>, _) = self.0.iter_mut().partition(|it| it.0.0 >= first);
        for (&(region, _), keys) in later.into_iter().chain(earlier) {
            let fits = &mut |key: &mut TrackKey| {
                let (Some(owner), Some(next)) = (owner(region), writers[*key].queue.first()) else {
                    return true;
                };
                let fits =
                    window.room(region, owner).take(next.cost(), writers.writer_of(*key).waiting);
                if fits {
                    window.add(region, owner, next.cost());
                }
                fits
            };
            while let Some(key) = keys.pop_front_if(&mut *fits) {
                taken.push((region, key));
            }
        }
        self.0.retain(|_, keys| !keys.is_empty());
        taken
    }

    pub fn tracks(&self) -> impl Iterator<Item = TrackKey> {
        self.0.values().flatten().copied()
    }
}
