//! Attachments: how a change names a parent, and how large a group may be.

use serde::{Deserialize, Serialize};

use crate::{
    Change, Edit, Land, Object, ObjectId, Offset, Patch, Place, Pose, Refusal, Rotation, Transform,
};

/// The most objects in a group, its root included.
pub const MAX_GROUP_OBJECTS: usize = 384;
/// The most ancestors that an object may have.
pub const MAX_GROUP_DEPTH: usize = 8;
/// The most that the offsets from a root down to any object may add up to. No rotation changes that.
pub const MAX_GROUP_RADIUS_MM: u32 = 500_000;

/// What an update does to an object's parent, and to its place relative to that parent.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachment {
    /// The parent to hang from, or `Some(None)` to hang from nothing.
    pub parent: Option<Option<ObjectId>>,
    /// A new place relative to the parent.
    pub offset: Option<Offset>,
}

/// A root's place, and enough about its group to say from where any of that can be seen.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bounds {
    /// Where the root is.
    pub place: Place,
    /// No object of the group is larger.
    pub size_mm: u32,
    /// Nor is any farther from the root.
    pub radius_mm: u32,
}

impl From<Pose> for Bounds {
    /// Those of an object on its own.
    #[inline]
    fn from(Pose { place, size_mm, .. }: Pose) -> Self {
        Self { place, size_mm, radius_mm: 0 }
    }
}

/// An object's size, and its place and rotation in the world, unless `find` lacks an ancestor.
pub fn world_pose<'a>(
    object: &'a Object,
    land: &Land,
    find: impl Fn(ObjectId) -> Option<&'a Object>,
) -> Option<Pose> {
    let upward = std::iter::successors(Some(object), |below| find(below.data.parent()?));
    let mut chain = Vec::from_iter(upward.take(MAX_GROUP_DEPTH + 1));
    let root = chain.pop().filter(|root| root.data.parent().is_none())?;
    if chain.is_empty() {
        return Some(root.pose);
    }
    let descend = |above: Transform, it: &&Object| above.of_child(&it.pose);
    let own = chain.iter().rev().fold(Transform::of_root(&root.pose), descend);
    Some(Pose { place: own.place(land), rotation: own.rotation(), ..object.pose })
}

impl Patch {
    /// Hangs an object from `parent`, and leaves it where it is in the world.
    pub fn attach(parent: ObjectId) -> Self {
        Self::default().with_attachment(Attachment { parent: Some(Some(parent)), offset: None })
    }

    /// Hangs an object from `parent`, at this offset and rotation.
    pub fn attach_at(parent: ObjectId, offset: Offset, rotation: Rotation) -> Self {
        let attachment = Attachment { parent: Some(Some(parent)), offset: Some(offset) };
        Self { rotation: Some(rotation), ..Self::default() }.with_attachment(attachment)
    }

    /// Takes an object off its parent, and leaves it where it is unless the patch is given a place.
    pub fn detach() -> Self {
        Self::default().with_attachment(Attachment { parent: Some(None), offset: None })
    }

    /// Moves an attached object, relative to whichever parent it has.
    pub fn move_to_offset(offset: Offset) -> Self {
        Self::default().with_attachment(Attachment { parent: None, offset: Some(offset) })
    }

    /// The same patch, with `attachment` in place of any that it had.
    pub fn with_attachment(mut self, attachment: Attachment) -> Self {
        let mut extras = self.extras.take().unwrap_or_default();
        extras.attachment = attachment;
        Self { extras: extras.boxed(), ..self }
    }
}

impl Edit {
    /// What this edit says of a parent and an offset. For most it is nothing.
    #[inline]
    pub fn attachment(&self) -> Attachment {
        match self {
            Self::Create(pose, data) | Self::Login(pose, data) => {
                let parent = data.parent();
                Attachment { parent: parent.map(Some), offset: parent.map(|_| pose.place.into()) }
            }
            Self::Update(Patch { extras: Some(extras), .. }) => extras.attachment,
            _ => Attachment::default(),
        }
    }

    /// The parent that it names, if it names one.
    #[inline]
    pub fn parent(&self) -> Option<ObjectId> {
        self.attachment().parent.flatten()
    }
}

impl Change {
    /// Checks what can be checked of its attachment without knowing any object.
    pub(crate) fn validate_attachment(&self) -> Result<(), Refusal> {
        let Attachment { parent, offset } = self.edit.attachment();
        let is_relative = offset.is_some() || parent.flatten().is_some();
        if !is_relative {
            Ok(())
        } else if self.edit.place().is_some() || parent == Some(None) {
            Err(Refusal::WrongParent)
        } else if parent.flatten().is_some_and(|it| !(ObjectId(1)..=ObjectId::MAX).contains(&it)) {
            Err(Refusal::BadId)
        } else if parent.flatten() == Some(self.id) {
            Err(Refusal::Cycle)
        } else if offset.is_some_and(|it| it.length_mm() > MAX_GROUP_RADIUS_MM) {
            Err(Refusal::GroupTooLarge)
        } else {
            Ok(())
        }
    }
}
