//! Between the world's types and the schema's, for layers, control and a viewer's settings.

use meridian_world::{
    Access, Control, ControlChange, Edit, Extras, ExtrasPatch, Layer, Layers, ObjectId, Tenure,
    Threshold, Version, ViewSettings,
};

use crate::{
    Malformed,
    wire::{self, access::Verb as AccessVerb, change::Verb, control_change::Verb as ControlVerb},
};

impl wire::Change {
    /// Adds what `edit` says of layers, control and settings.
    pub(crate) fn with_rights(self, edit: &Edit) -> Self {
        let text = |threshold: Option<Threshold>| threshold.map(String::from).unwrap_or_default();
        match edit {
            Edit::Create(_, data) | Edit::Login(_, data) => {
                let ViewSettings { threshold, layers } = &data.extras().settings;
                Self {
                    layer: edit.layer().map(|layer| layer.0),
                    threshold: threshold.map(String::from),
                    layers: numbers(layers),
                    control: edit.control().map(Into::into),
                    ..self
                }
            }
            _ => match edit.extras_patch() {
                None => Self { control: edit.control().map(Into::into), ..self },
                Some(patch) => Self {
                    layer: patch.layer.map(|layer| layer.0),
                    threshold: patch.threshold.map(text),
                    access: patch.access.map(Into::into),
                    control: patch.control.map(Into::into),
                    ..self
                },
            },
        }
    }

    /// What it says of layers, control and settings, if it is an update.
    pub(crate) fn patch_of_rights(&self) -> Result<ExtrasPatch, Malformed> {
        if self.verb() != Verb::Update {
            return Ok(ExtrasPatch::default());
        } else if !self.layers.is_empty() {
            return Err("only a login lists layers; grant them one at a time".into());
        }
        Ok(ExtrasPatch {
            layer: self.layer.map(Layer),
            threshold: self.threshold.as_deref().map(threshold).transpose()?,
            access: self.access.map(TryInto::try_into).transpose()?,
            control: self.control.map(TryInto::try_into).transpose()?,
            ..ExtrasPatch::default()
        })
    }

    /// The control under which it is made, if it is an event or a deletion.
    pub(crate) fn tenure(&self) -> Result<Option<Tenure>, Malformed> {
        if self.access.is_some() && self.verb() != Verb::Emit {
            return Err("only an update grants or revokes a layer".into());
        }
        match self.control.map(ControlChange::try_from).transpose()? {
            None => Ok(None),
            Some(ControlChange::Use(tenure)) => Ok(Some(tenure)),
            Some(_) => Err("an event or a deletion may use control, but not change it".into()),
        }
    }

    /// Sets the same in the `extras` of the object that it makes.
    pub(crate) fn set_first_rights(&self, extras: &mut Extras) -> Result<(), Malformed> {
        let control = self.control.map(ControlChange::try_from).transpose()?;
        if self.access.is_some() || control.is_some_and(|it| it.tenure().is_some()) {
            return Err("only an update grants or revokes a layer, or names a term".into());
        }
        extras.layer = Layer(self.layer.unwrap_or_default());
        extras.control =
            control.map_or(Control::NONE, |it| it.applied_to(Control::NONE, Version(0)));
        extras.settings = ViewSettings {
            threshold: threshold(self.threshold())?,
            layers: self.layers.iter().copied().map(Layer).collect(),
        };
        Ok(())
    }
}

impl wire::Object {
    /// Adds the layer, control and settings among `extras`.
    pub(crate) fn with_rights(self, extras: &Extras) -> Self {
        let Control { holder, is_claimable, term } = extras.control;
        let control = wire::Control { holder: holder.map(|it| it.0), is_claimable, term: term.0 };
        Self {
            layer: extras.layer.0,
            control: (extras.control != Control::NONE).then_some(control),
            threshold: extras.settings.threshold.map(String::from).unwrap_or_default(),
            layers: numbers(&extras.settings.layers),
            ..self
        }
    }

    /// Undoes [`Self::with_rights`].
    pub(crate) fn set_rights(&self, extras: &mut Extras) {
        let wire::Control { holder, is_claimable, term } = self.control.unwrap_or_default();
        extras.layer = Layer(self.layer);
        extras.control =
            Control { holder: holder.map(ObjectId), is_claimable, term: Version(term) };
        extras.settings = ViewSettings {
            threshold: self.threshold.parse().ok(),
            layers: self.layers.iter().copied().map(Layer).collect(),
        };
    }
}

fn numbers(layers: &Layers) -> Vec<u32> {
    layers.iter().map(|layer| layer.0).collect()
}

fn threshold(text: &str) -> Result<Option<Threshold>, Malformed> {
    let parsed = (!text.is_empty()).then(|| text.parse()).transpose();
    parsed.map_err(|_| "a threshold is a plain decimal from 0.000000000001 to 1000000".into())
}

impl From<&(ObjectId, Layers)> for wire::Revoked {
    fn from((avatar, layers): &(ObjectId, Layers)) -> Self {
        Self { avatar: avatar.0, layers: numbers(layers) }
    }
}

impl From<wire::Revoked> for (ObjectId, Layers) {
    fn from(wire::Revoked { avatar, layers }: wire::Revoked) -> Self {
        (ObjectId(avatar), layers.into_iter().map(Layer).collect())
    }
}

impl From<Access> for wire::Access {
    fn from(access: Access) -> Self {
        let verb = match access {
            Access::Grant(_) => AccessVerb::Grant,
            Access::Revoke(_) => AccessVerb::Revoke,
            Access::Withdraw(_) => AccessVerb::Withdraw,
            Access::Pin(_) => AccessVerb::Pin,
        };
        Self { verb: verb.into(), layer: access.layer().0 }
    }
}

impl TryFrom<wire::Access> for Access {
    type Error = Malformed;

    fn try_from(wire::Access { verb, layer }: wire::Access) -> Result<Self, Malformed> {
        Ok(match AccessVerb::try_from(verb).map_err(|_| "an access's verb is unknown")? {
            AccessVerb::Grant => Self::Grant(Layer(layer)),
            AccessVerb::Revoke => Self::Revoke(Layer(layer)),
            AccessVerb::Withdraw => Self::Withdraw(Layer(layer)),
            AccessVerb::Pin => Self::Pin(Layer(layer)),
        })
    }
}

impl From<ControlChange> for wire::ControlChange {
    fn from(change: ControlChange) -> Self {
        let (verb, Tenure { avatar, term }) = match change {
            ControlChange::Set { holder, is_claimable } => {
                return Self { avatar: holder.map(|it| it.0), is_claimable, ..Self::default() };
            }
            ControlChange::Claim(tenure) => (ControlVerb::Claim, tenure),
            ControlChange::Use(tenure) => (ControlVerb::Use, tenure),
            ControlChange::Release(tenure) => (ControlVerb::Release, tenure),
        };
        Self { verb: verb.into(), avatar: Some(avatar.0), is_claimable: false, term: term.0 }
    }
}

impl TryFrom<wire::ControlChange> for ControlChange {
    type Error = Malformed;

    fn try_from(change: wire::ControlChange) -> Result<Self, Malformed> {
        let wire::ControlChange { verb, avatar, is_claimable, term } = change;
        let tenure = Tenure { avatar: ObjectId(avatar.unwrap_or_default()), term: Version(term) };
        Ok(match ControlVerb::try_from(verb).map_err(|_| "a verb of control is unknown")? {
            ControlVerb::Set => Self::Set { holder: avatar.map(ObjectId), is_claimable },
            ControlVerb::Claim => Self::Claim(tenure),
            ControlVerb::Use => Self::Use(tenure),
            ControlVerb::Release => Self::Release(tenure),
        })
    }
}
