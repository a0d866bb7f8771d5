//! The objects on the map: read from the mirror a slice at a time, thinned, and packed.
//!
//! The front only copies. Choosing, sorting and packing are done on the asker's thread.

use std::{
    cmp::Reverse,
    thread,
    time::{Duration, Instant},
};

use axum::response::{IntoResponse, Response};
use meridian_view::View;
use meridian_world::{Area, HashSet, ObjectId, Place};
use serde::Deserialize;

use crate::Subject;

/// How much of the mirror the front reads after one step.
const SLICE: usize = 16_384;
/// The front takes calls until there are none. This pause leaves each slice to a later step.
const PAUSE: Duration = Duration::from_millis(5);
const MAX_DOTS: usize = 100_000;

/// A window on the land, in millimetres, and the most dots that are wanted.
#[derive(Clone, Copy, Deserialize)]
pub struct Ask {
    west: u32,
    south: u32,
    east: u32,
    north: u32,
    limit: usize,
}

#[derive(Clone, Copy)]
struct Dot {
    id: ObjectId,
    place: Place,
    size_mm: u32,
    is_viewer: bool,
}

/// The dots that matter most, of all that have been offered.
#[derive(Default)]
pub struct Sample {
    dots: Vec<Dot>,
    offered: usize,
    /// The longest that the front was kept from its work.
    longest_call: Duration,
}

/// Mirrors overlap, so a server speaks only for the regions whose views go to it, and for the
/// viewers whose views it runs.
pub fn gather(Subject { id, world, probe }: &Subject, ask: Ask) -> Option<Sample> {
    let window = Area { min: [ask.west, ask.south], max: [ask.east, ask.north] };
    let view_servers = probe.with_front(|front| front.balancer().routes().usual().to_vec())?;
    let (avatars, longest_call) = probe.with_views(|views| {
        timed(|| Vec::from_iter(views.server().viewers().map(|it| it.avatar())))
    })?;
    let avatars = HashSet::from_iter(avatars);
    let is_mine = |dot: &Dot| {
        dot.is_viewer || view_servers[world.land.region_at(dot.place).index()] == Some(*id)
    };

    let (mut sample, mut next) = (Sample { longest_call, ..Sample::default() }, Some(0));
    while let Some(first) = next {
        thread::sleep(PAUSE);
        let ((dots, rest), took) =
            probe.with_views(move |views| timed(|| slice(views.server().view(), first, window)))?;
        let dots = dots.into_iter().map(|dot| Dot { is_viewer: avatars.contains(&dot.id), ..dot });
        sample.offer(dots.filter(is_mine), ask.limit.min(MAX_DOTS));
        (sample.longest_call, next) = (sample.longest_call.max(took), rest);
    }
    sample.dots.sort_unstable_by_key(|dot| dot.id);
    Some(sample)
}

/// The dots of one slice, and where the next slice starts, if there is one.
fn slice(view: &View, first: usize, window: Area) -> (Vec<Dot>, Option<usize>) {
    let mut dots = Vec::with_capacity(SLICE);
    let objects = view.objects_from(first).take(SLICE).flatten();
    dots.extend(objects.filter(|(_, place)| window.contains(*place)).map(|(it, place)| Dot {
        id: it.id,
        place,
        size_mm: it.pose.size_mm,
        is_viewer: false,
    }));
    (dots, view.objects_from(first + SLICE).next().map(|_| first + SLICE))
}

fn timed<T>(work: impl FnOnce() -> T) -> (T, Duration) {
    let began = Instant::now();
    (work(), began.elapsed())
}

impl Sample {
    /// Keeps the largest, as the rule would for an eye high above. Ties go by a scramble of the id,
    /// so that a thinned crowd is even and doesn't flicker.
    fn offer(&mut self, dots: impl Iterator<Item = Dot>, limit: usize) {
        let before = self.dots.len();
        self.dots.extend(dots);
        self.offered += self.dots.len() - before;
        if self.dots.len() > limit {
            let rank =
                |dot: &Dot| (Reverse(dot.size_mm), dot.id.0.wrapping_mul(0x9E37_79B9_7F4A_7C15));
            self.dots.select_nth_unstable_by_key(limit, rank);
            self.dots.truncate(limit);
        }
    }
}

/// Rows of 24 bytes, which the page draws from as they are: see `inspector/dots.js`.
impl IntoResponse for Sample {
    fn into_response(self) -> Response {
        let mut body = Vec::with_capacity(8 + 24 * self.dots.len());
        body.extend((self.offered as f64).to_le_bytes());
        for Dot { id, place, size_mm, is_viewer } in self.dots {
            body.extend((id.0 as f64).to_le_bytes());
            body.extend(
                [place.x, place.y, size_mm, is_viewer.into()].map(u32::to_le_bytes).as_flattened(),
            );
        }
        let timing = format!("front;dur={:.3}", self.longest_call.as_secs_f64() * 1000.0);
        ([("server-timing", timing)], body).into_response()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The ids that are kept of a tower and a thousand cups, offered in `order`, a hundred at a time.
    fn kept(order: impl Iterator<Item = u64>) -> HashSet<u64> {
        let dot = |id| {
            let size_mm = if id == 500 { 90_000 } else { 100 };
            Dot { id: ObjectId(id), place: Place::default(), size_mm, is_viewer: false }
        };
        let mut sample = Sample::default();
        for dots in Vec::from_iter(order.map(dot)).chunks(100) {
            sample.offer(dots.iter().copied(), 50);
        }
        assert_eq!((sample.offered, sample.dots.len()), (1001, 50));
        sample.dots.iter().map(|dot| dot.id.0).collect()
    }

    #[test]
    fn thinning_keeps_the_tower_and_the_same_even_share_of_cups_in_any_order() {
        let ids = kept(0..=1000);
        assert!(ids.contains(&500));
        assert_eq!(ids, kept((0..=1000).rev()));
        assert!((20..30).contains(&ids.iter().filter(|&&id| id < 500).count()));
    }
}
