//! The actions that have to do with layers, cameras, a viewer's own threshold, control and featured objects.

use std::fmt;

use meridian_world::{
    Access, Control, ControlChange, Edit, Extras, ExtrasPatch, Layer, ObjectId, Tenure, Threshold,
    Version,
};
use serde::{Deserialize, Serialize};

use crate::folder::number;

/// One such action. docs/testing/scripts.md describes each.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Right {
    /// Puts the object on a layer. An avatar that spawns on [`Layer::CAMERA`] is a camera.
    Layer(Layer),
    /// Gives an avatar a threshold of its own, or the world's again.
    Threshold(Option<Threshold>),
    /// At an avatar's spawn: its token grants this layer.
    Sees(Layer),
    /// A service grants, revokes or withdraws one of an avatar's layers.
    Access(Access),
    /// A change of control, or a change under it. Its term is filled in by [`Terms`](crate::Terms).
    Control(ControlChange),
    /// A service says whether the object is featured.
    Featured(bool),
}

impl Right {
    /// `act` is a claim, a use or a release.
    pub(crate) fn in_term(act: fn(Tenure) -> ControlChange, avatar: ObjectId) -> Self {
        Self::Control(act(Tenure { avatar, term: Version(0) }))
    }

    /// Makes it a part of a spawn, unless it can't be one.
    pub(crate) fn add_to(self, extras: &mut Extras) -> bool {
        match self {
            Self::Layer(layer) => extras.layer = layer,
            Self::Threshold(threshold) => extras.settings.threshold = threshold,
            Self::Sees(layer) => extras.settings.layers.set(layer, true),
            Self::Control(ControlChange::Set { holder, is_claimable }) => {
                extras.control = Control::new(holder, is_claimable, Version(0));
            }
            Self::Featured(is_featured) => extras.is_featured = is_featured,
            Self::Access(_) | Self::Control(_) => return false,
        }
        true
    }

    /// The same as a change of its own.
    pub(crate) fn edit(self) -> Edit {
        let mut patch = ExtrasPatch::default();
        match self {
            Self::Layer(layer) => patch.layer = Some(layer),
            Self::Threshold(threshold) => patch.threshold = Some(threshold),
            Self::Sees(layer) => patch.access = Some(Access::Grant(layer)),
            Self::Access(access) => patch.access = Some(access),
            Self::Control(control) => patch.control = Some(control),
            Self::Featured(is_featured) => patch.is_featured = Some(is_featured),
        }
        Edit::Update(patch.into())
    }

    /// Checks that it suits an avatar or else an object, at its spawn or else later.
    pub(crate) fn check(self, is_avatar: bool, is_at_spawn: bool) -> Result<(), &'static str> {
        match self {
            Self::Layer(Layer::CAMERA) | Self::Sees(_) if !(is_avatar && is_at_spawn) => {
                Err("this action is for an avatar, at the time of its spawn")
            }
            Self::Threshold(_) | Self::Access(_) if !is_avatar => {
                Err("this action is for an avatar")
            }
            Self::Control(_) if is_avatar => Err("an avatar can't be controlled"),
            Self::Featured(_) if is_avatar && is_at_spawn => {
                Err("a service can feature an avatar only after it has logged in")
            }
            _ => Ok(()),
        }
    }

    /// Reads an action's name and its arguments, unless it is no action of this kind.
    pub(crate) fn parse(fields: &[&str]) -> Result<Option<Self>, String> {
        let private = |text| number("a layer", text, 1..=Layer::CAMERA.0 - 1).map(Layer);
        let avatar = |text| number("an avatar", text, 1..=ObjectId::MAX.0).map(ObjectId);
        let set = |holder, is_claimable| Self::Control(ControlChange::Set { holder, is_claimable });
        Ok(Some(match *fields {
            ["layer", "0"] => Self::Layer(Layer::PUBLIC),
            ["layer", layer] => Self::Layer(private(layer)?),
            ["camera"] => Self::Layer(Layer::CAMERA),
            ["threshold"] => Self::Threshold(None),
            ["threshold", text] => {
                Self::Threshold(Some(text.parse().map_err(|bad| format!("{bad}"))?))
            }
            ["sees", layer] => Self::Sees(private(layer)?),
            ["grant", layer] => Self::Access(Access::Grant(private(layer)?)),
            ["revoke", layer] => Self::Access(Access::Revoke(private(layer)?)),
            ["withdraw", layer] => Self::Access(Access::Withdraw(private(layer)?)),
            ["pin", "0"] => Self::Access(Access::Pin(Layer::PUBLIC)),
            ["pin", layer] => Self::Access(Access::Pin(private(layer)?)),
            ["featured"] => Self::Featured(true),
            ["unfeatured"] => Self::Featured(false),
            ["control"] => set(None, false),
            ["control", holder] => set(Some(avatar(holder)?), false),
            ["offer"] => set(None, true),
            ["offer", holder] => set(Some(avatar(holder)?), true),
            ["claim", player] => Self::in_term(ControlChange::Claim, avatar(player)?),
            ["use", player] => Self::in_term(ControlChange::Use, avatar(player)?),
            ["release", player] => Self::in_term(ControlChange::Release, avatar(player)?),
            _ => return Ok(None),
        }))
    }
}

impl fmt::Display for Right {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match *self {
            Self::Layer(Layer::CAMERA) => write!(f, "camera"),
            Self::Layer(layer) => write!(f, "layer,{layer}"),
            Self::Threshold(None) => write!(f, "threshold"),
            Self::Threshold(Some(threshold)) => write!(f, "threshold,{threshold}"),
            Self::Featured(true) => write!(f, "featured"),
            Self::Featured(false) => write!(f, "unfeatured"),
            Self::Sees(layer) => write!(f, "sees,{layer}"),
            Self::Access(Access::Grant(layer)) => write!(f, "grant,{layer}"),
            Self::Access(Access::Revoke(layer)) => write!(f, "revoke,{layer}"),
            Self::Access(Access::Withdraw(layer)) => write!(f, "withdraw,{layer}"),
            Self::Access(Access::Pin(layer)) => write!(f, "pin,{layer}"),
            Self::Control(ControlChange::Set { holder, is_claimable }) => {
                f.write_str(if is_claimable { "offer" } else { "control" })?;
                holder.into_iter().try_for_each(|holder| write!(f, ",{holder}"))
            }
            Self::Control(ControlChange::Claim(it)) => write!(f, "claim,{}", it.avatar),
            Self::Control(ControlChange::Use(it)) => write!(f, "use,{}", it.avatar),
            Self::Control(ControlChange::Release(it)) => write!(f, "release,{}", it.avatar),
        }
    }
}
