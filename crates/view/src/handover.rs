//! What a view passes on of the events that its viewer has yet to be sent.
//!
//! The next view's mirror may be behind this one, or ahead of it. Neither may cost the client an event.

use meridian_region::Emitted;
use meridian_world::{HashMap, HashSet, ObjectId, Version, Viewpoint};
use serde::{Deserialize, Serialize};

use crate::{
    View, Viewer,
    event_log::{Logged, Precedence},
    key_set::Handles,
};

/// Of last words. The next mirror nearly always has them anyway, so a burst is left to that.
const MOST_BYTES: usize = 16 << 10;
/// About what an event takes beyond [`Logged::bytes`].
const EVENT_BYTES: usize = 128;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// The recent events of held objects that have since gone, in order. The next view may drop those objects
    /// on this one's word, before its own mirror has heard a thing.
    last_words: Vec<(ObjectId, Emitted)>,
    /// In rising order of id: versions of the ancestors of emitters, beyond which the client has had none.
    ceilings: Vec<(ObjectId, Version)>,
    /// In rising order of id: for each held child whose data the client lacks, a version since which it had hung from
    /// the parent that the client has for it. The held set says nothing of those, since new data may be a new parent.
    ties: Vec<(ObjectId, Version)>,
}

impl Handover {
    pub fn of(view: &View, viewer: &Viewer, mut ties: Vec<(ObjectId, Version)>) -> Self {
        let pending = || viewer.hearing.pending(&view.events);
        let mut ceilings = HashMap::default();
        for logged in pending().filter(|it| it.came > viewer.looked) {
            for (level, state) in logged.event.origin.line.0.iter().enumerate().skip(1) {
                if matches!(logged.precedence(level), Precedence::NewestSince(_))
                    && !viewer.admission.has_unnamed(state.id)
                {
                    ceilings.entry(state.id).or_insert(state.version);
                }
            }
        }
        let mut ceilings = Vec::from_iter(ceilings);
        ceilings.sort_unstable();
        ties.sort_unstable();
        Self { last_words: last_words(view, viewer, pending()), ceilings, ties }
    }

    /// A version since which a brought `child` had hung from the parent that the client has for it, if that is listed.
    pub fn tie_of(&self, child: ObjectId) -> Option<Version> {
        self.ties.binary_search_by_key(&child, |it| it.0).ok().map(|at| self.ties[at].1)
    }

    /// Whether the client is known to have brought no later `version` of an object.
    pub fn has_none_after(&self, id: ObjectId, version: Version) -> bool {
        let at = self.ceilings.binary_search_by_key(&id, |it| it.0);
        at.is_ok_and(|at| self.ceilings[at].1 <= version)
    }

    pub fn take_last_words(&mut self) -> Vec<(ObjectId, Emitted)> {
        std::mem::take(&mut self.last_words)
    }
}

fn last_words<'a>(
    view: &View,
    viewer: &Viewer,
    pending: impl Iterator<Item = &'a Logged>,
) -> Vec<(ObjectId, Emitted)> {
    let Some(last) = viewer.trail[1] else { return Vec::new() };
    let layers = viewer.settings.layers.clone();
    let from = Viewpoint { place: last.place, threshold: last.threshold, layers, area: last.area };
    let handles = Handles::of(&viewer.eye);
    let has_gone = |Logged { id, event, .. }: &&Logged| {
        view.objects.last_key(*id).is_some_and(|key| {
            let life = view.objects.life_at(key, viewer.looked);
            view.has_seen_go(key, (event.origin.version, life), &from) && handles.has(key)
        })
    };
    let gone = HashSet::from_iter(pending.filter(has_gone).map(|it| it.id));
    if gone.is_empty() {
        return Vec::new();
    }
    // A mirror turns away an event that a later one has overtaken, so the earlier ones go too, for its other viewers.
    let all = view.events.since(0).map(|(_, it)| it).filter(|it| gone.contains(&it.id));
    let mut room = MOST_BYTES;
    let fits =
        |it: &&Logged| room.checked_sub(EVENT_BYTES + it.bytes).map(|it| room = it).is_some();
    all.take_while(fits).map(|it| (it.id, it.event.clone())).collect()
}
