//! When a viewer is crowded or has less detail, how long distant objects may then wait, and which are not distant.

use std::collections::BinaryHeap;

use super::pair::{Pair, Piece, Verdict};
use crate::spans::{MS, NEVER, SECOND, Span, Spans, Time, overlap};

/// A viewer is crowded when its visible objects change more often than this in one second.
const CROWDED_CHANGES: i64 = 15_000;
/// Each so many changing objects in view earn a second.
const OBJECTS_PER_SECOND: i64 = 7_500;
/// Whatever is strictly nearer than the object of this rank is owed promptly even in a crowd.
const RANK: usize = 201;
/// The same for a viewer that has less detail.
const RANK_WITH_LESS_DETAIL: usize = 51;
/// Changes are counted in bins this long.
const BIN: Time = 10 * MS;
/// The search for the nearest is narrowed anew for each slice of this length.
const SLICE: Time = 250 * MS;

/// `span` in equal steps, numbered from 0.
#[derive(Clone)]
struct Steps {
    span: Span,
    step: Time,
}

impl Steps {
    fn index(&self, at: Time) -> usize {
        ((at.min(self.span.end) - self.span.start).max(0) / self.step) as usize
    }

    fn len(&self) -> usize {
        self.index(self.span.end) + 1
    }

    fn start(&self, index: usize) -> Time {
        self.span.start + index as Time * self.step
    }

    /// `span`, cut at the steps.
    fn cut(&self, span: Span) -> impl Iterator<Item = (usize, Span)> {
        (self.index(span.start)..self.len())
            .map(move |index| (index, overlap(&span, &(self.start(index)..self.start(index + 1)))))
            .take_while(|(_, part)| !part.is_empty())
    }
}

/// Counts the changes that a viewer can see.
pub(super) struct Census {
    bins: Steps,
    changes: Vec<i64>,
    /// How many more visible objects have changed lately than had in the bin before.
    more_changing: Vec<i64>,
}

impl Census {
    pub fn new(span: Span) -> Self {
        let bins = Steps { span, step: BIN };
        Self { changes: vec![0; bins.len()], more_changing: vec![0; bins.len() + 1], bins }
    }

    /// Counts one object's pieces. It is *changing* for 2 s after each change made in view.
    pub fn of_one_object(&mut self) -> impl FnMut(&Piece) {
        let mut counted_until = 0;
        move |piece| {
            if piece.changes > 0 && piece.verdict == Verdict::Visible {
                let bin = self.bins.index(piece.span.start);
                let until = (bin + (Crowd::LEAST_ALLOWANCE / BIN) as usize).min(self.changes.len());
                self.changes[bin] += i64::from(piece.changes);
                self.more_changing[bin.max(counted_until)] += 1;
                self.more_changing[until] -= 1;
                counted_until = until;
            }
        }
    }

    /// Ranking is dear, so the nearest are found only for a crowded viewer, or if `must_rank`.
    pub fn finish(self, pairs: &[Pair], less_detail: Spans, must_rank: bool) -> Crowd {
        let mut crowded = Spans::default();
        let mut in_last_second = 0;
        for (bin, changes) in self.changes.iter().enumerate() {
            let dropped =
                bin.checked_sub((SECOND / BIN) as usize).map_or(0, |old| self.changes[old]);
            in_last_second += changes - dropped;
            if in_last_second > CROWDED_CHANGES {
                crowded.push(self.bins.start(bin) - SECOND..self.bins.start(bin) + 5 * SECOND);
            }
        }
        let changing = self.more_changing.iter().scan(0, |changing, more| {
            *changing += more;
            Some(*changing)
        });
        let allowances = changing
            .map(|changing| (changing * SECOND / OBJECTS_PER_SECOND).max(Crowd::LEAST_ALLOWANCE))
            .collect();
        let slices = Steps { span: self.bins.span.clone(), step: SLICE };
        let rank = |is_needed: bool, rank| {
            Ranking::new(
                if is_needed { contenders(pairs, &slices, rank) } else { Vec::new() },
                rank,
            )
        };
        Crowd {
            nearest: rank(must_rank || !crowded.is_empty(), RANK),
            very_nearest: rank(!less_detail.is_empty(), RANK_WITH_LESS_DETAIL),
            crowded,
            less_detail,
            bins: self.bins,
            allowances,
        }
    }
}

pub(super) struct Crowd {
    pub crowded: Spans,
    pub less_detail: Spans,
    bins: Steps,
    allowances: Vec<Time>,
    nearest: Ranking,
    very_nearest: Ranking,
}

/// Which objects are nearer than the one of some rank.
pub(super) struct Ranking {
    /// For each pair, the times at which it may be among the nearest, and its distance then.
    contenders: Vec<Vec<(Span, i64)>>,
    /// From each time on, the distance of the contender of that rank.
    cutoffs: Vec<(Time, i64)>,
}

impl Crowd {
    /// What a distant object may wait in even the smallest crowd.
    pub const LEAST_ALLOWANCE: Time = 2 * SECOND;

    /// What it may wait outside a crowd, with less detail.
    pub const WITH_LESS_DETAIL: Time = 750 * MS;

    /// How long a distant object may wait, in each part of `span`.
    pub fn allowances(&self, span: Span) -> impl Iterator<Item = (Span, Time)> {
        self.bins.cut(span).map(|(bin, part)| (part, self.allowances[bin]))
    }

    /// When the pair at `index` is among the nearest, which are owed promptly whatever may wait.
    pub fn near(&self, index: usize, pair: &Pair) -> Spans {
        let [near, very_near] = [&self.nearest, &self.very_nearest].map(|it| it.near(index, pair));
        near.iter()
            .flat_map(|span| self.less_detail.outside(span))
            .chain(very_near.iter())
            .collect()
    }
}

impl Ranking {
    pub fn new(contenders: Vec<Vec<(Span, i64)>>, rank: usize) -> Self {
        Self { cutoffs: cutoffs(&contenders, rank), contenders }
    }

    /// When the pair at `index` has been strictly nearer than the object of that rank for 250 ms.
    /// For distant clients, that time is as long as any other deadline of the pair.
    pub fn near(&self, index: usize, pair: &Pair) -> Spans {
        let mut nearer = Spans::default();
        for (span, distance) in self.contenders.get(index).into_iter().flatten() {
            let first = self.cutoffs.partition_point(|(from, _)| *from <= span.start) - 1;
            for step in self.cutoffs[first..].windows(2).take_while(|step| step[0].0 < span.end) {
                if *distance < step[0].1 {
                    nearer.push(overlap(span, &(step[0].0..step[1].0)));
                }
            }
        }
        nearer.iter().map(|span| pair.start(span.start).owed + pair.deadline..span.end).collect()
    }
}

/// If `rank` objects stay within some distance for a whole slice, nothing that is as far is among the
/// nearest. That leaves a few hundred of the many thousands to be ranked at every change.
fn contenders(pairs: &[Pair], slices: &Steps, rank: usize) -> Vec<Vec<(Span, i64)>> {
    let distance = |piece: &Piece| match piece.verdict {
        Verdict::Visible => piece.distance_squared,
        Verdict::Hidden | Verdict::Either => i64::MAX,
    };
    let mut nearest = vec![BinaryHeap::from(vec![i64::MAX; rank]); slices.len()];
    for pair in pairs {
        let (mut slice, mut farthest) = (0, 0);
        pair.walk(slices.span.clone(), |piece| {
            farthest = distance(&piece).max(farthest);
            while piece.span.end >= slices.start(slice + 1) {
                if let Some(mut bound) =
                    nearest[slice].peek_mut().filter(|bound| farthest < **bound)
                {
                    *bound = farthest;
                }
                slice += 1;
                farthest = if piece.span.end > slices.start(slice) { distance(&piece) } else { 0 };
            }
        });
    }
    let bounds: Vec<i64> = nearest.iter().filter_map(|heap| heap.peek().copied()).collect();
    let contending = |pair: &Pair| {
        let mut parts = Vec::new();
        pair.walk(slices.span.clone(), |piece| {
            let near = slices
                .cut(piece.span.clone())
                .filter(|(slice, _)| distance(&piece) < bounds[*slice]);
            parts.extend(near.map(|(_, part)| (part, piece.distance_squared)));
        });
        parts
    };
    pairs.iter().map(contending).collect()
}

fn cutoffs(contenders: &[Vec<(Span, i64)>], rank: usize) -> Vec<(Time, i64)> {
    let ends = |(span, distance): &(Span, i64)| {
        [(span.start, true, *distance), (span.end, false, *distance)]
    };
    let mut events: Vec<_> = contenders.iter().flatten().flat_map(ends).collect();
    events.sort_unstable();
    let mut ranked: Vec<i64> = Vec::new();
    let mut cutoffs = vec![(-NEVER, i64::MAX)];
    for simultaneous in events.chunk_by(|a, b| a.0 == b.0) {
        for &(_, begins, distance) in simultaneous {
            let rank = ranked.partition_point(|nearer| *nearer < distance);
            if begins {
                ranked.insert(rank, distance);
            } else {
                ranked.remove(rank);
            }
        }
        let cutoff = ranked.get(rank - 1).copied().unwrap_or(i64::MAX);
        if cutoffs.last().is_none_or(|(_, last)| *last != cutoff) {
            cutoffs.push((simultaneous[0].0, cutoff));
        }
    }
    cutoffs.push((NEVER, i64::MAX));
    cutoffs
}
