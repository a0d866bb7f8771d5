//! Which history a client's set comes from: checking the milestones that it brings, and choosing those of its frames.

use meridian_feed::{Fate, Milestone, Milestones, Mirror};
use meridian_view::{HeldSet, Key};
use meridian_world::{RegionId, Stamp};

/// What a view knows of its client's past.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum History {
    /// Only a `Watch` with this floor speaks for these. No frame may be written until one of them is known to stand.
    Unproven(Milestones, Stamp),
    /// The set is in use, but the region of its newest entry has yet to confirm that. Frames go on naming it.
    Doubted(Milestone),
    /// Nothing is in doubt. The client has been shown this entry, which may be ahead of the mirror.
    Sound(Option<Milestone>),
    /// The client has been shown changes that the world no longer has.
    Undone,
}

impl History {
    pub fn of(held: &HeldSet) -> Self {
        match held.milestones.newest {
            None => Self::Sound(None),
            Some(_) if held.is_from_watch => Self::Unproven(held.milestones, held.floor),
            // A process that still runs has shown it, though that may have slept through a restore.
            Some(newest) => Self::Doubted(newest),
        }
    }

    /// Takes what the mirror knows by now, and has it ask the regions for the rest.
    #[inline]
    pub fn review(&mut self, mirror: &mut Mirror<Key>) {
        *self = match *self {
            Self::Sound(_) => return,
            Self::Unproven(it, floor) if mirror.lacks_any_entry_in(it.all_since..=floor) => {
                Self::Undone
            }
            _ => self.given(|it| mirror.find_fate_of(it)),
        };
    }

    #[inline]
    fn given(self, mut fate_of: impl FnMut(Milestone) -> Fate) -> Self {
        let after = |newest, fate| match fate {
            Fate::Stands => Self::Sound(Some(newest)),
            Fate::Unheard | Fate::Stopped => Self::Doubted(newest),
            // An older entry that stands says nothing of those in between.
            Fate::Undone | Fate::Lost => Self::Undone,
        };
        match self {
            Self::Unproven(Milestones { newest: Some(newest), other, .. }, _) => {
                let is_later = other.is_some_and(|it| it.stamp > newest.stamp);
                match (fate_of(newest), other.map_or(Fate::Lost, fate_of)) {
                    (Fate::Undone | Fate::Lost, _) | (_, Fate::Undone) => Self::Undone,
                    (_, Fate::Unheard) if is_later => self,
                    (fate @ Fate::Stands, _) | (fate @ Fate::Stopped, Fate::Stands) => {
                        after(newest, fate)
                    }
                    _ => self,
                }
            }
            Self::Doubted(newest) => after(newest, fate_of(newest)),
            _ => self,
        }
    }

    pub fn allows_frames(&self) -> bool {
        matches!(self, Self::Doubted(_) | Self::Sound(_))
    }

    /// Those of a frame that is seen from `region`. The second is that region's if it can be, since a
    /// viewer has no use for a world in which its own region can't answer.
    #[inline]
    pub fn milestones(&self, mirror: &Mirror<Key>, region: RegionId) -> Milestones {
        let Milestones { newest, other: runner_up, all_since } = mirror.milestones();
        let first = match *self {
            Self::Doubted(it) => Some(it),
            Self::Sound(Some(it)) if newest.is_none_or(|newest| newest.stamp < it.stamp) => {
                Some(it)
            }
            _ => newest,
        };
        let mut others = [mirror.recent_entry_of(region), newest, runner_up].into_iter().flatten();
        let other = others.find(|it| first.is_some_and(|first| first.region != it.region));
        Milestones { newest: first, other, all_since }
    }

    /// Whether a frame would now name `region`, which was too far behind for the last one, that `told` these.
    #[inline]
    pub fn has_caught_up(&self, told: &Milestones, mirror: &Mirror<Key>, region: RegionId) -> bool {
        let names_it =
            |it: &Milestones| [it.newest, it.other].iter().flatten().any(|it| it.region == region);
        !names_it(told) && names_it(&self.milestones(mirror, region))
    }
}

#[cfg(test)]
mod tests {
    use meridian_region::Stint;

    use super::{Fate::*, *};

    const NEWEST: Milestone = Milestone { region: RegionId(0), stint: Stint(8), stamp: Stamp(9) };
    const NEARBY: Milestone = Milestone { region: RegionId(1), stint: Stint(8), stamp: Stamp(5) };
    const BROUGHT: History = History::Unproven(
        Milestones { newest: Some(NEWEST), other: Some(NEARBY), all_since: Stamp(0) },
        Stamp(9),
    );

    fn given(history: History, fates: [Fate; 2]) -> History {
        history.given(|it| fates[it.region.index()])
    }

    #[test]
    fn a_watch_gets_no_frame_until_one_of_its_entries_is_known_to_stand() {
        for fates in [[Unheard, Stands], [Stopped, Unheard], [Stopped, Stopped], [Stopped, Lost]] {
            assert_eq!(given(BROUGHT, fates), BROUGHT, "{fates:?}");
        }
        for fates in [[Stands, Unheard], [Stands, Lost], [Stopped, Stands]] {
            assert!(given(BROUGHT, fates).allows_frames(), "{fates:?}");
        }
        for fates in [[Undone, Stands], [Stopped, Undone], [Lost, Lost], [Lost, Stands]] {
            assert_eq!(given(BROUGHT, fates), History::Undone, "{fates:?}");
        }
    }

    #[test]
    fn a_viewer_that_has_resumed_beside_a_stopped_region_is_still_closed_on_that_regions_word() {
        let resumed = given(BROUGHT, [Stopped, Stands]);
        assert_eq!(given(resumed, [Undone, Stands]), History::Undone);
        assert_eq!(given(resumed, [Lost, Stands]), History::Undone);
    }

    /// The site was put back to stamp 6, and a third region's entry at 7 is undone. A plain crash leaves the same two fates.
    #[test]
    #[should_panic(expected = "known issue W304")]
    fn a_viewer_is_closed_while_the_only_region_that_could_tell_of_a_restore_is_stopped() {
        assert_eq!(given(BROUGHT, [Stopped, Stands]), History::Undone, "known issue W304");
    }
}
