//! What a viewer may see: the rule, with the settings of `docs/building/layers.md`.

use std::collections::BTreeSet;

use crate::pose::Pose;
use crate::wire::{Area, Change, Place, access, change::Verb};
use crate::world::{Ratio, State, World, distance_squared, parse_ratio};

pub const CAMERA_LAYER: u32 = u32::MAX;

/// What is saved with an avatar's id, beside its state.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Settings {
    pub threshold: Option<Ratio>,
    pub layers: BTreeSet<u32>,
    pub revoked: BTreeSet<u32>,
    pub area: Option<Area>,
}

impl Settings {
    /// The settings after a change, if it can alter them. A player logs in with `token_layers`.
    pub fn after(&self, change: &Change, token_layers: Option<&[u32]>) -> Option<Self> {
        let mut next = match change.verb() {
            Verb::Update
                if (&change.threshold, change.access, change.area) == (&None, None, None) =>
            {
                return None;
            }
            Verb::Update => self.clone(),
            _ => Self { revoked: self.revoked.clone(), ..Self::default() },
        };
        if change.verb() == Verb::Login {
            let listed = token_layers.unwrap_or(&change.layers).iter();
            next.layers = listed.filter(|it| !self.revoked.contains(it)).copied().collect();
        }
        next.threshold = change.threshold.as_deref().map_or(next.threshold, parse_ratio);
        next.area = change.area.or(next.area);
        if let Some(access) = change.access {
            next.layers.remove(&access.layer);
            next.revoked.remove(&access.layer);
            match access.verb() {
                access::Verb::Grant => next.layers.extend([access.layer]),
                access::Verb::Revoke => next.revoked.extend([access.layer]),
                access::Verb::Withdraw => {}
                access::Verb::Pin => unreachable!("no workload of the audit pins a player"),
            }
        }
        Some(next)
    }

    pub fn allows(&self, layer: u32) -> bool {
        layer == 0 || self.layers.contains(&layer) || self.area.is_some() && layer != CAMERA_LAYER
    }

    /// Whether a frame or a read that spells them out is right.
    pub fn are_spelled(&self, threshold: &str, layers: &[u32]) -> bool {
        self.threshold == parse_ratio(threshold)
            && layers.len() == self.layers.len()
            && self.layers.iter().all(|it| layers.contains(it))
    }
}

/// As much of an object as the rule asks about: its place in the world, and its root's layer.
#[derive(Clone, Copy, Debug)]
pub struct Body {
    pub place: Place,
    pub size_mm: u32,
    pub layer: u32,
}

impl Body {
    /// Places a state by the ancestors that `find` gives. `None` if one is missing.
    pub fn of<'a>(
        state: &'a State,
        world: World,
        find: impl Fn(u64) -> Option<&'a State>,
    ) -> Option<Self> {
        let State { place, size_mm, layer, .. } = *state;
        if state.parent == 0 {
            return Some(Self { place, size_mm, layer });
        }
        let (pose, root) = Pose::compose(state, find)?;
        Some(Self { place: pose.place(world), size_mm, layer: root.layer })
    }
}

/// A viewer at one version of its avatar.
#[derive(Clone, Copy, Debug)]
pub struct Eye<'a> {
    pub avatar: u64,
    pub place: Place,
    pub settings: &'a Settings,
    threshold: Ratio,
}

impl<'a> Eye<'a> {
    pub fn new(avatar: u64, place: Place, settings: &'a Settings, world: World) -> Self {
        Self { avatar, place, settings, threshold: settings.threshold.unwrap_or(world.threshold) }
    }

    /// The rule.
    pub fn sees(&self, id: u64, body: Body) -> bool {
        let (n, d) = (u128::from(self.threshold.0), u128::from(self.threshold.1));
        let is_in_sight = match self.settings.area {
            Some(Area { min_x, min_y, max_x, max_y }) => {
                (min_x..=max_x).contains(&body.place.x) && (min_y..=max_y).contains(&body.place.y)
            }
            None => {
                (u128::from(body.size_mm) * d).pow(2)
                    > distance_squared(body.place, self.place) * n * n
            }
        };
        id == self.avatar || is_in_sight && self.settings.allows(body.layer)
    }

    /// Whether it is near enough for an event.
    pub fn is_within(&self, radius_mm: Option<u32>, place: Place) -> bool {
        self.settings.area.is_some()
            || radius_mm
                .is_none_or(|it| distance_squared(place, self.place) <= u128::from(it).pow(2))
    }
}
