//! Every way in which some versions of objects can be put together.

use std::ops::RangeInclusive;

use foldhash::HashMap;

use super::history::{Content, History, Version};
use crate::eye::{Body, Eye};
use crate::pose::{MAX_ANCESTORS, Pose};
use crate::world::{State, World};

/// An object in one pairing of its own and its ancestors' versions.
#[derive(Clone, Copy)]
pub(super) enum Look {
    Absent,
    Unknown,
    At(Body),
}

impl Look {
    pub fn body(self) -> Option<Body> {
        if let Self::At(body) = self { Some(body) } else { None }
    }

    pub fn is_seen(self, id: u64, eye: &Eye) -> Option<bool> {
        match self {
            Self::Absent => Some(false),
            Self::Unknown => None,
            Self::At(body) => Some(eye.sees(id, body)),
        }
    }
}

/// The world, with each id at any of the versions that `span` gives for it.
pub(super) struct Scene<'a, F> {
    pub world: World,
    pub histories: &'a HashMap<u64, History>,
    pub span: F,
}

impl<'a, F: Fn(&History) -> RangeInclusive<u64>> Scene<'a, F> {
    pub fn versions<'h>(&self, history: &'h History) -> &'h [Version] {
        history.span((self.span)(history))
    }

    pub fn looks(&self, history: &History) -> impl Iterator<Item = Look> {
        self.versions(history).iter().flat_map(|it| self.looks_of(it))
    }

    pub fn looks_of(&self, version: &Version) -> impl Iterator<Item = Look> + use<F> {
        let (loose, attached) = match &version.content {
            Content::Absent => (Some(Look::Absent), Vec::new()),
            Content::Unknown => (Some(Look::Unknown), Vec::new()),
            Content::Live(state) if state.parent == 0 => {
                (Body::of(state, self.world, |_| None).map(Look::At), Vec::new())
            }
            Content::Live(state) => {
                let look = |(pose, layer): (Pose, u32)| {
                    Look::At(Body { place: pose.place(self.world), size_mm: state.size_mm, layer })
                };
                let poses = self.poses(state, 0).into_iter();
                (None, poses.map(|it| it.map_or_else(|other| other, look)).collect())
            }
        };
        loose.into_iter().chain(attached)
    }

    /// Each way that a session can have been looking. `None` if it may have had no avatar.
    pub fn eyes(&self, avatar: &'a History, session: usize) -> Option<Vec<Eye<'a>>> {
        let mut eyes = Vec::new();
        for version in self.versions(avatar) {
            version.author.filter(|&it| it == session)?;
            for look in self.looks_of(version) {
                eyes.push(Eye::new(avatar.id, look.body()?.place, &version.settings, self.world));
            }
        }
        Some(eyes)
    }

    /// Each pose with its root's layer. Versions from different moments may make a cycle.
    fn poses(&self, state: &State, depth: usize) -> Vec<Result<(Pose, u32), Look>> {
        if state.parent == 0 {
            return vec![Ok((Pose::of_root(state), state.layer))];
        }
        let Some(parent) = self.histories.get(&state.parent).filter(|_| depth < MAX_ANCESTORS)
        else {
            return vec![Err(Look::Unknown)];
        };
        let above = self.versions(parent).iter().flat_map(|it| match &it.content {
            Content::Live(parent) => self.poses(parent, depth + 1),
            Content::Absent => vec![Err(Look::Absent)],
            Content::Unknown => vec![Err(Look::Unknown)],
        });
        above.map(|it| it.map(|(pose, layer)| (pose.of_child(state), layer))).collect()
    }
}
