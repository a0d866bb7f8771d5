//! State that most objects lack. It travels with their [`Data`](crate::Data).

mod stored;

use crate::{
    Access, Account, Area, Attachment, Control, ControlChange, Layer, MAX_LAYERS, MAX_SEEN_LAYERS,
    ObjectId, Outfit, Properties, Refusal, Reserved, RulesPatch, SharedRules, Threshold, Version,
    ViewSettings,
};

/// All that an object has besides its pose and its opaque bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Extras {
    /// Whether a client has logged in as this object. Only a region sets it.
    pub is_avatar: bool,
    /// The object that it hangs from. Its place and rotation are then relative to that one's.
    pub parent: Option<ObjectId>,
    /// Its numbered values.
    pub properties: Properties,
    /// Who may see it.
    pub layer: Layer,
    /// Which player may change it. An avatar has none.
    pub control: Control,
    /// What it sees by, if it is an avatar.
    pub settings: ViewSettings,
    /// If it is a camera that subscribes to an area: it then sees all that is there, and no more.
    pub area: Option<Area>,
    /// Whether viewers in a crowd get its changes as promptly as their neighbours'. Only a service sets it.
    pub is_featured: bool,
    /// For an avatar: whether its client acknowledges each move that a service makes of it. Its own moves
    /// are then refused until it has.
    pub acknowledges_moves: bool,
    /// What it wears, if it is an avatar.
    pub outfit: Outfit,
    /// The game's rules for it.
    pub rules: SharedRules,
}

impl Extras {
    /// Those of a plain object.
    pub const NONE: Self = Self {
        is_avatar: false,
        parent: None,
        properties: Properties::NONE,
        layer: Layer::PUBLIC,
        control: Control::NONE,
        settings: ViewSettings::NONE,
        area: None,
        is_featured: false,
        acknowledges_moves: false,
        outfit: Outfit::NONE,
        rules: SharedRules::NONE,
    };

    /// Checks that an object may have them.
    pub fn validate(&self) -> Result<(), Refusal> {
        self.validate_with_layers(MAX_SEEN_LAYERS)
    }

    /// The same, for a viewer that may see only so many layers.
    fn validate_with_layers(&self, most: usize) -> Result<(), Refusal> {
        self.properties.validate()?;
        self.settings.layers.validate(most)?;
        self.outfit.validate()?;
        self.rules.owner.iter().try_for_each(Account::validate)?;
        self.rules.private.validate()?;
        if self.control.holder.is_none_or(ObjectId::is_legal) {
            Ok(())
        } else {
            Err(Refusal::BadId)
        }
    }

    /// Checks that they suit an avatar, or else an object that is none.
    pub fn validate_kind(&self, is_avatar: bool) -> Result<(), Refusal> {
        match is_avatar {
            _ if self.area.is_some() && self.layer != Layer::CAMERA => Err(Refusal::BadArea),
            true if self.control != Control::NONE => Err(Refusal::WrongKind),
            false if self.settings != ViewSettings::NONE => Err(Refusal::WrongKind),
            true if self.rules.owner.is_some() => Err(Refusal::WrongKind),
            true if self.rules.reserved.has_locks() => Err(Refusal::WrongKind),
            true if !self.rules.private.is_empty() => Err(Refusal::WrongKind),
            false if self.acknowledges_moves || !self.outfit.is_empty() => Err(Refusal::WrongKind),
            false if self.layer == Layer::CAMERA => Err(Refusal::BadLayer),
            _ => self.validate_with_layers(MAX_LAYERS),
        }
    }

    /// What the player with this `avatar` may be told of somebody else's object.
    pub fn redact_for(&mut self, avatar: ObjectId) {
        (self.control, self.settings) = (self.control.shown_to(avatar), ViewSettings::NONE);
    }

    /// Has any owner but `account` go unnamed, since that one's avatar may be hidden.
    pub fn redact_owner_for(&mut self, account: Option<&Account>) {
        if self.rules.owner.as_ref().is_some_and(|owner| Some(owner) != account) {
            self.rules.edit(|rules| rules.owner = Some(Account::someone_else()));
        }
    }
}

/// The extras that an update sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct ExtrasPatch {
    /// A new parent or offset. A region sets those itself, since they depend on other objects.
    pub attachment: Attachment,
    /// The properties to set. An empty value clears one.
    pub properties: Properties,
    /// The writer may not make the object's properties grow beyond this. Only a server sets it.
    pub max_property_bytes: Option<u32>,
    /// A new layer.
    pub layer: Option<Layer>,
    /// For an avatar: a threshold of its own, or with `Some(None)` the world's again.
    pub threshold: Option<Option<Threshold>>,
    /// For an avatar: a layer that it may see from now on, or may not.
    pub access: Option<Access>,
    /// A change of control, or the control under which this update is made. A region applies it.
    pub control: Option<ControlChange>,
    /// For a camera that has an area: another one.
    pub area: Option<Area>,
    /// From a service: whether it is featured from now on.
    pub is_featured: Option<bool>,
    /// From an avatar's client: it knows of the move that a service made at this version.
    pub acknowledged_move: Option<Version>,
    /// For an avatar: the garments to put on. A [default](crate::Garment::is_nothing) one takes one off.
    pub outfit: Outfit,
    /// From a service: other rules.
    pub rules: RulesPatch,
}

impl ExtrasPatch {
    /// Checks everything that can be checked without knowing the object.
    pub fn validate(&self) -> Result<(), Refusal> {
        self.properties.validate()?;
        self.outfit.validate()?;
        self.rules.owner.iter().flatten().try_for_each(Account::validate)?;
        self.rules.private.validate()?;
        if self.rules.is_for_avatar && self.sets_locks() {
            return Err(Refusal::WrongKind);
        }
        let is_bad = |access| match access {
            Access::Pin(layer) => {
                layer == Layer::CAMERA
                    || self.layer.is_some_and(|it| it != layer)
                    || self.attachment.parent.flatten().is_some()
            }
            other => !other.layer().is_private(),
        };
        if self.layer == Some(Layer::CAMERA) || self.access.is_some_and(is_bad) {
            return Err(Refusal::BadLayer);
        }
        self.control.map_or(Ok(()), ControlChange::validate)
    }

    fn sets_locks(&self) -> bool {
        self.rules.reserved.is_some_and(Reserved::has_locks)
    }

    /// Whether it sets anything. A holder's every move has a patch, which only names its term.
    pub fn sets_any(&self) -> bool {
        let control = self.control.filter(|it| matches!(it, ControlChange::Use(_)));
        *self != Self { control, ..Self::default() }
    }

    /// Sets its fields in `extras`, which must be thrown away if the result is refused.
    pub fn apply_to(&self, extras: &mut Extras) -> Result<(), Refusal> {
        let is_for_avatar = self.threshold.is_some()
            || self.access.is_some()
            || self.acknowledged_move.is_some()
            || self.rules.is_for_avatar
            || !self.outfit.is_empty();
        let is_for_thing =
            self.control.is_some() || self.rules.owner.is_some() || self.sets_locks();
        if (is_for_avatar && !extras.is_avatar) || (is_for_thing && extras.is_avatar) {
            return Err(Refusal::WrongKind);
        } else if self.layer.is_some() && extras.layer == Layer::CAMERA {
            return Err(Refusal::BadLayer);
        }
        extras.layer = self.layer.unwrap_or(extras.layer);
        extras.area = self.area.or(extras.area);
        extras.settings.threshold = self.threshold.unwrap_or(extras.settings.threshold);
        let is_granted_more =
            matches!(self.access, Some(Access::Grant(it)) if !extras.settings.layers.contains(it));
        if let Some(access) = self.access.filter(|&it| it != Access::Pin(Layer::PUBLIC)) {
            let is_seen = matches!(access, Access::Grant(_) | Access::Pin(_));
            extras.settings.layers.set(access.layer(), is_seen);
        }
        extras.is_featured = self.is_featured.unwrap_or(extras.is_featured);
        extras.outfit.apply(&self.outfit);
        extras.rules.edit(|rules| {
            self.rules.apply_to(rules);
            rules
                .unacknowledged_move
                .take_if(|&mut version| Some(version) == self.acknowledged_move);
        });
        let bytes_before = extras.properties.bytes();
        extras.properties.apply(&self.properties);
        extras.validate_with_layers(if is_granted_more { MAX_LAYERS } else { MAX_SEEN_LAYERS })?;
        let allowed = self.max_property_bytes.map(|most| bytes_before.max(most as usize));
        if allowed.is_some_and(|allowed| extras.properties.bytes() > allowed) {
            return Err(Refusal::OverLimit);
        }
        Ok(())
    }

    /// As a [`Patch`](crate::Patch) holds it: not at all, if it sets nothing.
    pub fn boxed(self) -> Option<Box<Self>> {
        (self != Self::default()).then(|| Box::new(self))
    }
}
