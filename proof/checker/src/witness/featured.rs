//! When an object is owed promptly because it is featured, or because one that is hangs from it.

use meridian_world::{HashMap, MAX_GROUP_DEPTH, ObjectId};

use super::{
    crowd::Ranking,
    pair::{Pair, Verdict},
};
use crate::{
    spans::{NEVER, Span, Spans, overlap},
    truth::Track,
};

/// Whatever is strictly nearer than the featured object of this rank is owed promptly.
const RANK: usize = 65;

/// Those times, for one viewer.
#[derive(Default)]
pub(super) struct Featured(HashMap<ObjectId, Vec<Span>>);

impl Featured {
    pub fn among(pairs: &[Pair], span: &Span) -> Self {
        let is_ever_featured = |pair: &&Pair| pair.versions.is_ever_featured;
        let pairs = Vec::from_iter(pairs.iter().filter(is_ever_featured));
        let ranking = Ranking::new(pairs.iter().map(|it| distances(it, span)).collect(), RANK);
        let mut featured = Self::default();
        for (index, pair) in pairs.into_iter().enumerate() {
            for span in ranking.near(index, pair).iter() {
                featured.add(pair, pair.versions, span, MAX_GROUP_DEPTH);
            }
        }
        featured
    }

    /// `near`, and the times of `id` too.
    pub fn added_to(&self, near: Spans, id: ObjectId) -> Spans {
        match self.0.get(&id) {
            Some(own) => near.iter().chain(own.iter().cloned()).collect(),
            None => near,
        }
    }

    /// Adds `span` for an object, and for so many `levels` of what it has hung from for the pair's deadline.
    fn add(&mut self, pair: &Pair, track: &Track, span: Span, levels: usize) {
        self.0.entry(track.id).or_default().push(span.clone());
        let states = track.during(span.clone());
        let mut stays =
            states.chunk_by(|one, next| one.parent == next.parent).map(|it| &it[0]).peekable();
        while let Some(stay) = stays.next().filter(|_| levels > 0) {
            let from = pair.start(stay.from).owed + pair.deadline;
            let part = overlap(&span, &(from..stays.peek().map_or(NEVER, |next| next.from)));
            let parent = pair.truth.track(ObjectId(stay.parent));
            if let Some(parent) = parent.filter(|_| stay.parent != 0 && !part.is_empty()) {
                self.add(pair, parent, part, levels - 1);
            }
        }
    }
}

/// When the pair's object is featured and visible, and its distance then.
fn distances(pair: &Pair, span: &Span) -> Vec<(Span, i64)> {
    let mut parts = Vec::new();
    pair.walk(span.clone(), |piece| {
        let state = &pair.object.states[pair.object.version_at(piece.span.start)];
        if piece.verdict == Verdict::Visible && state.is_featured {
            parts.push((piece.span, piece.distance_squared));
        }
    });
    parts
}
