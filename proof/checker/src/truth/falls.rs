//! A part that has fallen off another account's hidden thing is out of its own player's reach, until it is *adopted*:
//! until a change names its layer or its owner, or one that is not under control names a parent for it.

use meridian_world::ObjectId;

use super::{
    Instant, MAX_DEPTH, Track, Truth,
    ledger::Submission,
    rights::{CAMERA, PUBLIC},
    rulings::Certainty,
};

#[derive(Clone, Default)]
pub(super) struct Adoptions {
    /// The versions that they made, in order.
    answered: Vec<u64>,
    has_unanswered: bool,
}

impl Adoptions {
    pub fn among(changes: &[Submission]) -> Self {
        let all = changes.iter().filter(|it| {
            it.more().hanging.named().is_some() && !it.has_control()
                || it.asked().layer().is_some()
                || it.asked().rules.owner.is_some()
        });
        let mut answered = Vec::from_iter(all.clone().filter_map(Submission::version));
        answered.sort_unstable();
        Self { answered, has_unanswered: all.into_iter().any(Submission::is_open) }
    }

    pub fn may_have_made(&self, version: u64) -> bool {
        self.has_unanswered || self.answered.contains(&version)
    }
}

/// Looks for a fall off a thing that another than `account` owned.
#[derive(Clone, Copy)]
pub(super) struct Falls {
    account: u32,
    is_in_doubt_so: bool,
    /// Objects that were parts of each other within one commit could lead it round for ever.
    hops_left: usize,
}

impl Falls {
    pub fn new(account: u32, certainty: Certainty) -> Self {
        Self { account, is_in_doubt_so: certainty == Certainty::Perhaps, hops_left: MAX_DEPTH }
    }

    /// Whether `id` or an ancestor has had such a fall, and they are still hidden.
    pub fn has_befallen(self, at: &mut Instant, id: ObjectId) -> bool {
        self.of_line(at, id) == Some(true) && is_hidden(at, id)
    }

    /// Whether the fall that counts for `id` was off another's thing, if there was any off an account's.
    fn of_line(self, at: &mut Instant, id: ObjectId) -> Option<bool> {
        at.things_upward(id).into_iter().rev().find_map(|thing| {
            let track = at.truth.track(thing)?;
            let version = at.ask(thing, |version, _| last_fall(track, version))?;
            self.of_version(at.truth, track, version)
        })
    }

    fn of_version(self, truth: &Truth, track: &Track, version: u64) -> Option<bool> {
        let Some(hops_left) = self.hops_left.checked_sub(1) else {
            return Some(self.is_in_doubt_so);
        };
        let may_be = |outcome| {
            // A census takes a part off a parent that it lost some time before.
            let start = if track.is_rolled_back { version - 1 } else { version };
            let span = track.era(start, truth.clock_error).start
                ..track.commit(version, truth.clock_error).end;
            truth.at_some_instant(&span, |before| {
                before.limit(track.id, version - 1..version);
                Self { hops_left, ..self }.if_it_falls(before, track.id) == outcome
            })
        };
        let is_vague = track.is_rolled_back
            || track.adoptions.has_unanswered
            || track.alternatives.range(version - 1..).any(|it| it.1.len() != 1);
        match [Some(true), Some(false), None].map(may_be) {
            [true, false, false] if !is_vague => Some(true),
            [true, ..] => Some(self.is_in_doubt_so),
            [false, true, may_be_none] if !(self.is_in_doubt_so && (may_be_none || is_vague)) => {
                Some(false)
            }
            _ => None,
        }
    }

    fn if_it_falls(self, before: &mut Instant, id: ObjectId) -> Option<bool> {
        if !is_hidden(before, id) {
            return None;
        }
        self.of_line(before, id).or_else(|| {
            let mut above = before.things_upward(id).into_iter().skip(1).rev();
            above.find_map(|it| before.ties(it).rules.owner).map(|owner| owner != self.account)
        })
    }
}

/// The last version up to `version` at which the object may have left a parent, unless it has been adopted since.
fn last_fall(track: &Track, version: u64) -> Option<u64> {
    let adopted = track.adoptions.answered.iter().rfind(|&&it| it <= version);
    let born = track.births.iter().map(|it| it.2).rfind(|&it| it <= version);
    let since = adopted.copied().max(born).unwrap_or(0);
    (since + 1..=version).rev().take_while(|_| !track.parents.is_empty()).find(|&it| {
        let mut earlier = track.possible(it - 1).iter().filter(|old| old.parent != 0);
        earlier.any(|old| track.possible(it).iter().any(|new| new.parent != old.parent))
    })
}

fn is_hidden(at: &mut Instant, id: ObjectId) -> bool {
    at.group_layer(id).is_some_and(|it| ![PUBLIC, CAMERA].contains(&it))
}
