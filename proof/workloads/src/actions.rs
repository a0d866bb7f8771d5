//! What a track does besides moving. docs/testing/scripts.md describes each action.

use std::fmt;

use meridian_world::{
    Area, Edit, Emission, Extras, ExtrasPatch, Garment, Layer, MAX_DATA_BYTES, MAX_GARMENTS,
    MAX_GROUP_RADIUS_MM, MAX_PROPERTIES, MAX_PROPERTY_BYTES, MAX_SIZE_MM, ObjectId, Offset, Patch,
    Rotation,
};
use serde::{Deserialize, Serialize};

use crate::{Right, Track, changes::data, folder::number};

/// One change that leaves a track's movement as it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Action {
    /// When. A move that is due at the same time comes first.
    pub t_ms: u32,
    /// What.
    pub act: Act,
}

/// What an [`Action`] does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Act {
    /// Emits an event.
    Emit {
        /// The length of its payload.
        bytes: u16,
        /// How far it carries, if not to all who see the object.
        radius_mm: Option<u32>,
    },
    /// Gives one property a new value.
    SetProperty {
        /// Which.
        number: u8,
        /// The length of the value. 0 clears it.
        bytes: u16,
    },
    /// Hangs the object from a parent. Until it is detached, its moves make no changes.
    Attach {
        /// Which.
        parent: ObjectId,
        /// Its offset and its yaw, unless it is to stay as it is in the world.
        at: Option<(Offset, u16)>,
    },
    /// Takes it off its parent, and leaves it where it is.
    Detach,
    /// Has to do with layers, a viewer's own threshold, or control.
    Right(Right),
    /// At an avatar's spawn: it is a service that subscribes to this area.
    Subscribe(Area),
    /// At a spawn: the object is created hanging from a parent, as if by [`Act::Attach`].
    Under {
        /// Which.
        parent: ObjectId,
        /// Its offset and its yaw.
        at: (Offset, u16),
    },
    /// Gives it this size in millimetres, and leaves it where it is.
    Resize(u32),
    /// Turns it, and leaves it where it is.
    Rotate(Rotation),
    /// At a leave: all that hangs from it is deleted too.
    WithChildren,
    /// At an object's spawn: it belongs to the player with this avatar, who makes all its changes.
    Player(ObjectId),
    /// Turns it, and has its moves keep that rotation. With none, they face ahead again.
    Face(Option<Rotation>),
    /// At a spawn: it follows its glides as a person would, by chances that this seed decides.
    Human(u64),
    /// At an avatar's spawn: it logs in with so many garments on.
    Wear(u8),
    /// At an object's spawn: it belongs to the account that has this number for its name.
    Owner(u64),
}

impl Track {
    /// The avatar whose session plays this track, if the object belongs to a player.
    pub fn player(&self) -> Option<ObjectId> {
        self.acts_at_spawn()
            .find_map(|act| if let Act::Player(avatar) = act { Some(avatar) } else { None })
    }

    /// The seed of its motion, if it moves as a person does.
    pub(crate) fn human_seed(&self) -> Option<u64> {
        self.acts_at_spawn()
            .find_map(|act| if let Act::Human(seed) = act { Some(seed) } else { None })
    }

    fn acts_at_spawn(&self) -> impl Iterator<Item = Act> {
        let spawn_ms = self.keys.first().map(|key| key.t_ms);
        let actions = self.actions.iter().take_while(move |action| Some(action.t_ms) == spawn_ms);
        actions.map(|action| action.act)
    }
}

impl Action {
    /// Actions are kept in this order. Those that can be a part of a spawn come first.
    pub(crate) fn order(&self) -> (u32, bool) {
        (self.t_ms, !self.act.add_to_spawn(&mut Extras::default()))
    }
}

impl Act {
    /// Makes it a part of a spawn that is due at the same time, unless it can't be one.
    pub(crate) fn add_to_spawn(self, extras: &mut Extras) -> bool {
        match self {
            Self::Right(right) => return right.add_to(extras),
            Self::Subscribe(area) => (extras.layer, extras.area) = (Layer::CAMERA, Some(area)),
            Self::Under { parent, .. } => extras.parent = Some(parent),
            Self::Wear(count) => {
                extras.outfit = (0..count).map(|slot| (slot, garment(slot))).collect()
            }
            Self::Owner(number) => {
                extras.rules.edit(|it| it.owner = Some(number.to_string().as_str().into()))
            }
            Self::Player(_) | Self::Face(_) | Self::Human(_) => {}
            _ => return false,
        }
        true
    }

    /// The edit that this makes to `id`. A `salt` tells it from the track's other actions.
    pub(crate) fn edit(self, id: ObjectId, salt: u32) -> Edit {
        let made_up = |bytes| data(id, salt, bytes).bytes().clone();
        match self {
            Self::Right(right) => right.edit(),
            Self::Subscribe(area) => {
                Edit::Update(ExtrasPatch { area: Some(area), ..ExtrasPatch::default() }.into())
            }
            Self::Emit { bytes, radius_mm } => {
                Edit::Emit(Emission { payload: made_up(bytes), radius_mm, tenure: None }.into())
            }
            Self::SetProperty { number, bytes } => {
                Edit::Update(Patch::of_properties([(number, &*made_up(bytes))]))
            }
            Self::Attach { parent, at: None } => Edit::Update(Patch::attach(parent)),
            Self::Attach { parent, at: Some((offset, yaw)) }
            | Self::Under { parent, at: (offset, yaw) } => {
                Edit::Update(Patch::attach_at(parent, offset, Rotation { yaw, pitch: 0, roll: 0 }))
            }
            Self::Detach => Edit::Update(Patch::detach()),
            Self::Resize(size_mm) => {
                Edit::Update(Patch { size_mm: Some(size_mm), ..Patch::default() })
            }
            Self::Rotate(to) | Self::Face(Some(to)) => {
                Edit::Update(Patch { rotation: Some(to), ..Patch::default() })
            }
            Self::WithChildren => Edit::DeleteWithChildren,
            Self::Player(_)
            | Self::Face(None)
            | Self::Human(_)
            | Self::Wear(_)
            | Self::Owner(_) => Edit::Update(Patch::default()),
        }
    }

    /// Reads an action's name and its arguments, as [`fmt::Display`] writes them.
    pub(crate) fn parse(fields: &[&str]) -> Result<Self, String> {
        Ok(match *fields {
            ["emit", bytes, ref radius @ ..] if radius.len() <= 1 => Self::Emit {
                bytes: number("bytes", bytes, 0..=MAX_DATA_BYTES as u16)?,
                radius_mm: radius
                    .first()
                    .map(|it| number("radius", it, 0..=u32::MAX))
                    .transpose()?,
            },
            ["property", which, bytes] => Self::SetProperty {
                number: number("a property's number", which, 0..=MAX_PROPERTIES - 1)?,
                bytes: number("bytes", bytes, 0..=MAX_PROPERTY_BYTES as u16)?,
            },
            ["attach", parent, ref at @ ..] if [0, 4].contains(&at.len()) => Self::Attach {
                parent: ObjectId(number("a parent", parent, 1..=ObjectId::MAX.0)?),
                at: at.try_into().ok().map(offset_and_yaw).transpose()?,
            },
            ["detach"] => Self::Detach,
            ["under", parent, x, y, z, yaw] => Self::Under {
                parent: ObjectId(number("a parent", parent, 1..=ObjectId::MAX.0)?),
                at: offset_and_yaw([x, y, z, yaw])?,
            },
            ["resize", size] => Self::Resize(number("size", size, 1..=MAX_SIZE_MM)?),
            ["rotate", yaw, pitch, roll] => Self::Rotate(rotation([yaw, pitch, roll])?),
            ["face", yaw, pitch, roll] => Self::Face(Some(rotation([yaw, pitch, roll])?)),
            ["face"] => Self::Face(None),
            ["human", seed] => Self::Human(number("a seed", seed, 0..=u64::MAX)?),
            ["wear", count] => Self::Wear(number("garments", count, 1..=MAX_GARMENTS)?),
            ["owner", account] => Self::Owner(number("an account", account, 0..=u64::MAX)?),
            ["with-children"] => Self::WithChildren,
            ["player", avatar] => {
                Self::Player(ObjectId(number("an avatar", avatar, 1..=ObjectId::MAX.0)?))
            }
            ["subscribe", min_x, min_y, max_x, max_y] => {
                let mm = |text| number("a corner's coordinate", text, 0..=u32::MAX);
                Self::Subscribe(Area {
                    min: [mm(min_x)?, mm(min_y)?],
                    max: [mm(max_x)?, mm(max_y)?],
                })
            }
            _ => Self::Right(
                Right::parse(fields)?
                    .ok_or_else(|| format!("no action has the form `{}`", fields.join(",")))?,
            ),
        })
    }
}

/// Its data is as long as the name of a model.
fn garment(slot: u8) -> Garment {
    let (offset, data) =
        (Offset::new(150, -100, 45 * i32::from(slot) - 900), data(ObjectId(1), slot.into(), 16));
    Garment { offset, size_mm: 250, data: data.bytes().clone(), ..Garment::default() }
}

fn rotation(texts: [&str; 3]) -> Result<Rotation, String> {
    let [yaw, pitch, roll] = texts.map(|text| number("an angle", text, 0..=u16::MAX));
    Ok(Rotation { yaw: yaw?, pitch: pitch?, roll: roll? })
}

fn offset_and_yaw([x, y, z, yaw]: [&str; 4]) -> Result<(Offset, u16), String> {
    let most = MAX_GROUP_RADIUS_MM as i32;
    let along = |text| number("an offset", text, -most..=most);
    Ok((Offset::new(along(x)?, along(y)?, along(z)?), number("yaw", yaw, 0..=u16::MAX)?))
}

impl fmt::Display for Act {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Right(right) => right.fmt(f),
            Self::Subscribe(Area { min: [min_x, min_y], max: [max_x, max_y] }) => {
                write!(f, "subscribe,{min_x},{min_y},{max_x},{max_y}")
            }
            Self::Emit { bytes, radius_mm: None } => write!(f, "emit,{bytes}"),
            Self::Emit { bytes, radius_mm: Some(radius) } => write!(f, "emit,{bytes},{radius}"),
            Self::SetProperty { number, bytes } => write!(f, "property,{number},{bytes}"),
            Self::Attach { parent, at: None } => write!(f, "attach,{parent}"),
            Self::Attach { parent, at: Some((Offset { x, y, z }, yaw)) } => {
                write!(f, "attach,{parent},{x},{y},{z},{yaw}")
            }
            Self::Detach => write!(f, "detach"),
            Self::Under { parent, at: (Offset { x, y, z }, yaw) } => {
                write!(f, "under,{parent},{x},{y},{z},{yaw}")
            }
            Self::Resize(size_mm) => write!(f, "resize,{size_mm}"),
            Self::Rotate(Rotation { yaw, pitch, roll }) => write!(f, "rotate,{yaw},{pitch},{roll}"),
            Self::Face(Some(Rotation { yaw, pitch, roll })) => {
                write!(f, "face,{yaw},{pitch},{roll}")
            }
            Self::Face(None) => write!(f, "face"),
            Self::Human(seed) => write!(f, "human,{seed}"),
            Self::Wear(count) => write!(f, "wear,{count}"),
            Self::Owner(account) => write!(f, "owner,{account}"),
            Self::WithChildren => write!(f, "with-children"),
            Self::Player(avatar) => write!(f, "player,{avatar}"),
        }
    }
}
