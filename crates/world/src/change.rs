//! What a writer may ask for, and what it is answered.

use serde::{Deserialize, Serialize};

use crate::{
    Access, Area, Blob, Control, ControlChange, Data, Emission, ExtrasPatch, Land, Layer,
    MAX_DATA_BYTES, MAX_SIZE_MM, ObjectId, Outfit, Place, Pose, Properties, Rotation, RulesPatch,
    Tenure, Threshold, Version,
};

/// One request to alter one object.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Change {
    /// The object.
    pub id: ObjectId,
    /// What to do to it.
    pub edit: Edit,
    /// Do it only if the object is at exactly this version.
    pub expected: Option<Version>,
}

/// What a change does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Edit {
    /// Makes an object whose id is not in use.
    Create(Pose, Data),
    /// Makes the writer's avatar, or takes it over from an earlier login.
    Login(Pose, Data),
    /// Sets some fields and keeps the rest.
    Update(Patch),
    /// Deletes an object, or logs an avatar out. Its children are detached, and stay where they are.
    Delete,
    /// Deletes an object and all that hangs from it, but for avatars and what they carry.
    DeleteWithChildren,
    /// Sends an event to the object's viewers. It leaves the object as it is, at the same version.
    Emit(Box<Emission>),
    /// A service's deletion on a player's behalf, which is made only while that player has control.
    DeleteInTerm {
        /// The holder, and its term.
        tenure: Tenure,
        /// Whether it is like [`Edit::DeleteWithChildren`], or else like [`Edit::Delete`].
        with_children: bool,
    },
    /// A service's [`Edit::DeleteWithChildren`], which is made only if the object's root stands in this area, and
    /// the object is no avatar and is carried by none. Otherwise it is refused as [`Refusal::WrongVersion`].
    DeleteInArea(Area),
}

/// The fields that an update sets.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Patch {
    /// A new place in the world, near or far. An attached object takes an offset instead.
    pub place: Option<Place>,
    /// A new size.
    pub size_mm: Option<u32>,
    /// A new rotation.
    pub rotation: Option<Rotation>,
    /// New opaque bytes.
    pub data: Option<Blob>,
    /// Changes to the extras.
    pub extras: Option<Box<ExtrasPatch>>,
}

impl Patch {
    /// Sets these properties, and clears those of them whose value is empty.
    pub fn of_properties<V: AsRef<[u8]>>(values: impl IntoIterator<Item = (u8, V)>) -> Self {
        let extras = ExtrasPatch { properties: values.into_iter().collect(), ..Default::default() };
        Self { extras: extras.boxed(), ..Self::default() }
    }

    /// Sets these [private properties](crate::Private), and clears those of them whose value is empty.
    pub fn of_private<V: AsRef<[u8]>>(values: impl IntoIterator<Item = (u8, V)>) -> Self {
        let rules = RulesPatch { private: values.into_iter().collect(), ..RulesPatch::default() };
        // Even with no values it has extras, by which a region tells it from an update that names nothing.
        Self {
            extras: Some(ExtrasPatch { rules, ..ExtrasPatch::default() }.into()),
            ..Self::default()
        }
    }

    /// Whether it names a place, an offset, a rotation or a parent.
    pub fn sets_place(&self) -> bool {
        self.place.is_some()
            || self.rotation.is_some()
            || self.extras.as_ref().is_some_and(|it| it.attachment != Default::default())
    }

    /// Whether it sets private properties, and nothing else.
    #[inline]
    pub fn is_private(&self) -> bool {
        self.extras.as_ref().is_some_and(|it| !it.rules.private.is_empty())
            && self.has_only_private()
    }

    fn has_only_private(&self) -> bool {
        let mut rest = self.clone();
        if let Some(extras) = &mut rest.extras {
            (extras.rules.private, extras.rules.is_for_avatar) = (Properties::NONE, false);
        }
        rest == Self { extras: Some(Box::default()), ..Self::default() }
    }

    /// `pose` with this patch's fields set.
    #[inline]
    pub fn applied_to(&self, pose: Pose) -> Pose {
        Pose {
            place: self.place.unwrap_or(pose.place),
            size_mm: self.size_mm.unwrap_or(pose.size_mm),
            rotation: self.rotation.unwrap_or(pose.rotation),
        }
    }

    /// Sets this patch's bytes and extras in `data`, or refuses and changes nothing.
    #[inline]
    pub fn apply_to_data(&self, data: &mut Data) -> Result<(), Refusal> {
        if let Some(patch) = self.extras.as_ref().filter(|it| it.sets_any()) {
            let mut extras = data.extras().clone();
            patch.apply_to(&mut extras)?;
            *data = data.clone().with_extras(extras);
        }
        if let Some(bytes) = &self.data {
            data.set_bytes(bytes.clone());
        }
        Ok(())
    }
}

impl From<ExtrasPatch> for Patch {
    fn from(extras: ExtrasPatch) -> Self {
        Self { extras: extras.boxed(), ..Self::default() }
    }
}

impl Edit {
    /// Whether it deletes its object.
    #[inline]
    pub fn is_deletion(&self) -> bool {
        matches!(
            self,
            Self::Delete
                | Self::DeleteWithChildren
                | Self::DeleteInTerm { .. }
                | Self::DeleteInArea(_)
        )
    }

    /// A deletion, which depends on a `tenure` if it is given one.
    pub fn deletion(with_children: bool, tenure: Option<Tenure>) -> Self {
        match tenure {
            Some(tenure) => Self::DeleteInTerm { tenure, with_children },
            None if with_children => Self::DeleteWithChildren,
            None => Self::Delete,
        }
    }

    /// Whether it deletes what hangs from its object too.
    pub fn deletes_children(&self) -> bool {
        matches!(
            self,
            Self::DeleteWithChildren
                | Self::DeleteInTerm { with_children: true, .. }
                | Self::DeleteInArea(_)
        )
    }

    /// The place in the world that this edit sets, if it sets one.
    #[inline]
    pub fn place(&self) -> Option<Place> {
        match self {
            Self::Create(pose, data) | Self::Login(pose, data) => {
                data.parent().is_none().then_some(pose.place)
            }
            Self::Update(patch) => patch.place,
            Self::Delete
            | Self::DeleteWithChildren
            | Self::DeleteInTerm { .. }
            | Self::DeleteInArea(_)
            | Self::Emit(_) => None,
        }
    }

    /// The size that this edit sets, if it sets one.
    #[inline]
    pub fn size_mm(&self) -> Option<u32> {
        match self {
            Self::Create(pose, _) | Self::Login(pose, _) => Some(pose.size_mm),
            Self::Update(patch) => patch.size_mm,
            Self::Delete
            | Self::DeleteWithChildren
            | Self::DeleteInTerm { .. }
            | Self::DeleteInArea(_)
            | Self::Emit(_) => None,
        }
    }

    /// The opaque bytes that this edit sets or emits, if there are any.
    #[inline]
    pub fn data(&self) -> Option<&Blob> {
        match self {
            Self::Create(_, data) | Self::Login(_, data) => Some(data.bytes()),
            Self::Update(patch) => patch.data.as_ref(),
            Self::Emit(emission) => Some(&emission.payload),
            Self::Delete
            | Self::DeleteWithChildren
            | Self::DeleteInTerm { .. }
            | Self::DeleteInArea(_) => None,
        }
    }

    /// Whether the object gets a new version if this is accepted.
    #[inline]
    pub fn takes_a_version(&self) -> bool {
        match self {
            Self::Emit(_) => false,
            Self::Update(patch) => !patch.is_private(),
            _ => true,
        }
    }

    /// Whether it sets the opaque bytes or any extras.
    #[inline]
    pub fn sets_data(&self) -> bool {
        self.data().is_some() && self.takes_a_version()
            || self.extras_patch().is_some_and(ExtrasPatch::sets_any)
    }

    /// What it does to the extras, if it is an update.
    #[inline]
    pub fn extras_patch(&self) -> Option<&ExtrasPatch> {
        if let Self::Update(patch) = self { patch.extras.as_deref() } else { None }
    }

    /// The layer that it names. A creation or a login on the public layer names none.
    pub fn layer(&self) -> Option<Layer> {
        match self {
            Self::Create(_, data) | Self::Login(_, data) => {
                Some(data.extras().layer).filter(|&layer| layer != Layer::PUBLIC)
            }
            _ => self.extras_patch()?.layer,
        }
    }

    /// The viewer's own threshold that it sets, or `Some(None)` if an update takes that away.
    pub fn threshold(&self) -> Option<Option<Threshold>> {
        match self {
            Self::Create(_, data) | Self::Login(_, data) => {
                data.extras().settings.threshold.map(Some)
            }
            _ => self.extras_patch()?.threshold,
        }
    }

    /// What it has to do with control.
    #[inline]
    pub fn control(&self) -> Option<ControlChange> {
        match self {
            Self::Create(_, data) | Self::Login(_, data) => {
                let control @ Control { holder, is_claimable, .. } = data.extras().control;
                (control != Control::NONE).then_some(ControlChange::Set { holder, is_claimable })
            }
            Self::Emit(emission) => emission.tenure.map(ControlChange::Use),
            Self::DeleteInTerm { tenure, .. } => Some(ControlChange::Use(*tenure)),
            _ => self.extras_patch()?.control,
        }
    }

    /// Its grant or revocation, if it does nothing else. Then its avatar need not be logged in.
    #[inline]
    pub fn lone_access(&self) -> Option<Access> {
        let access = self.extras_patch()?.access;
        let lone = Patch::from(ExtrasPatch { access, ..ExtrasPatch::default() });
        access.filter(|_| *self == Self::Update(lone))
    }

    /// The layer that it pins its avatar to. The public one stands for no pin.
    #[inline]
    pub fn pin(&self) -> Option<Layer> {
        if let Access::Pin(layer) = self.extras_patch()?.access? { Some(layer) } else { None }
    }

    /// Has a pin name all that follows from it: the avatar's layer, and that it comes off any parent.
    #[inline]
    pub fn spell_out_pin(&mut self) {
        if let (Some(layer), Self::Update(Patch { extras: Some(extras), .. })) = (self.pin(), self)
        {
            extras.layer.get_or_insert(layer);
            extras.attachment.parent.get_or_insert(None);
            extras.rules.is_for_avatar = true;
        }
    }

    /// The properties that this edit sets or clears, if there are any.
    pub fn properties(&self) -> Option<&Properties> {
        let properties = match self {
            Self::Create(_, data) | Self::Login(_, data) => &data.extras().properties,
            Self::Update(patch) => &patch.extras.as_ref()?.properties,
            Self::Delete
            | Self::DeleteWithChildren
            | Self::DeleteInTerm { .. }
            | Self::DeleteInArea(_)
            | Self::Emit(_) => {
                return None;
            }
        };
        Some(properties).filter(|properties| !properties.is_empty())
    }

    /// The private properties that this edit sets or clears, if there are any.
    #[inline]
    pub fn private(&self) -> Option<&Properties> {
        let private = match self {
            Self::Create(_, data) | Self::Login(_, data) => &data.extras().rules.private,
            _ => &self.extras_patch()?.rules.private,
        };
        Some(private).filter(|private| !private.is_empty())
    }

    /// The garments that this edit puts on or takes off, if there are any.
    pub fn outfit(&self) -> Option<&Outfit> {
        let outfit = match self {
            Self::Create(_, data) | Self::Login(_, data) => &data.extras().outfit,
            _ => &self.extras_patch()?.outfit,
        };
        Some(outfit).filter(|outfit| !outfit.is_empty())
    }

    /// Whether it sets any of the object's rules, or whether the object is featured. Only a service may.
    pub fn sets_rules(&self) -> bool {
        match self {
            Self::Create(_, data) | Self::Login(_, data) => {
                data.extras().is_featured || !data.extras().rules.is_empty()
            }
            _ => (self.extras_patch())
                .is_some_and(|it| it.is_featured.is_some() || it.rules != RulesPatch::default()),
        }
    }

    /// Whether it is an update that names a place, an offset or a parent.
    #[inline]
    pub fn is_a_move(&self) -> bool {
        matches!(self, Self::Update(_))
            && (self.place().is_some() || self.attachment() != Default::default())
    }

    /// About how much it carries in opaque bytes, properties and garments together.
    pub fn carried_bytes(&self) -> usize {
        self.data().map_or(0, |data| data.len())
            + self.properties().map_or(0, Properties::carried_bytes)
            + self.private().map_or(0, Properties::carried_bytes)
            + self.outfit().map_or(0, Outfit::size_bytes)
    }

    fn validate_extras(&self) -> Result<(), Refusal> {
        match self {
            Self::Create(_, data) => data.extras().validate_kind(false),
            Self::Login(_, data) => data.extras().validate_kind(true),
            Self::Update(Patch { extras: Some(patch), .. }) => patch.validate(),
            Self::Emit(_) | Self::DeleteInTerm { .. } | Self::DeleteInArea(_) => {
                self.control().map_or(Ok(()), ControlChange::validate)
            }
            Self::Update(_) | Self::Delete | Self::DeleteWithChildren => Ok(()),
        }
    }
}

impl Change {
    /// Whether it is an update of nothing but an empty list of private properties, and expects no version.
    #[inline]
    pub fn is_an_empty_list(&self) -> bool {
        matches!(&self.edit, Edit::Update(patch @ Patch { place: None, extras: Some(extras), .. })
            if self.expected.is_none() && extras.rules.private.is_empty() && patch.has_only_private())
    }

    /// Its patch, if it sets a place, perhaps the rest of the pose, and nothing else, with no condition.
    #[inline]
    pub fn plain_move(&self) -> Option<&Patch> {
        let (Edit::Update(patch), None) = (&self.edit, self.expected) else { return None };
        matches!(patch, Patch { place: Some(_), size_mm: _, rotation: _, data: None, extras: None })
            .then_some(patch)
    }

    /// Checks its id, its place and its size, which is all that can be wrong with a [plain move](Self::plain_move).
    #[inline(always)]
    pub fn validate_pose(&self, land: &Land) -> Result<(), Refusal> {
        if !self.id.is_legal() {
            Err(Refusal::BadId)
        } else if self.edit.place().is_some_and(|place| !land.contains(place)) {
            Err(Refusal::OffLand)
        } else if self.edit.size_mm().is_some_and(|size| !(1..=MAX_SIZE_MM).contains(&size)) {
            Err(Refusal::BadSize)
        } else {
            Ok(())
        }
    }

    /// Checks everything that can be checked without knowing the object.
    pub fn validate(&self, land: &Land) -> Result<(), Refusal> {
        self.validate_pose(land)?;
        if self.edit.data().is_some_and(|data| data.len() > MAX_DATA_BYTES) {
            Err(Refusal::DataTooLong)
        } else if self.expected.is_some()
            && self.edit.extras_patch().and(self.edit.private()).is_some()
        {
            Err(Refusal::BadCondition)
        } else {
            self.validate_attachment()?;
            self.validate_area(land)?;
            self.edit.validate_extras()
        }
    }
}

/// The version that a change made, or why it made none.
pub type Outcome = Result<Version, Refusal>;

/// Why a change was not made. Every one but [`Refusal::Forgotten`] means that it never will be.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum Refusal {
    #[error("ids run from 1 to 2^53 - 1")]
    BadId,
    #[error("the place is off the land, or higher than 4,096 m")]
    OffLand,
    #[error("sizes run from 1 mm to 500 m")]
    BadSize,
    #[error("an object or an event carries at most 1,024 bytes of data")]
    DataTooLong,
    #[error("no object has this id; create it first")]
    UnknownId,
    #[error("an object already has this id; choose another, or change that one")]
    DuplicateId,
    #[error("the object is not at the expected version; read it and try again")]
    WrongVersion,
    #[error("a newer login has taken this avatar over")]
    Superseded,
    #[error("the object's region has no majority of its replicas; try again once they are back")]
    Unavailable,
    #[error("this login may not do that")]
    Forbidden,
    #[error("the change is over a cap on players' speed, sizes, objects, loads or properties")]
    OverLimit,
    #[error("the retry is too old to recognise, and may have taken effect; read the object")]
    Forgotten,
    #[error("there is no such parent; create it first")]
    UnknownParent,
    #[error("an object with a parent takes an offset, and one without takes a place in the world")]
    WrongParent,
    #[error("an object can't hang from itself, or from anything that hangs from it")]
    Cycle,
    #[error("a group has at most 384 objects, 8 levels and 500 m of offsets below its root")]
    GroupTooLarge,
    #[error(
        "layer 0 can't be granted or revoked, layer 2^32 - 1 is only for a camera's login, and a pin takes a layer \
         that is not revoked, and no other layer or parent"
    )]
    BadLayer,
    #[error("a viewer sees at most 64 layers and has at most 256 revoked; withdraw some")]
    TooManyLayers,
    #[error("a viewer's own threshold can't be finer than the world's")]
    BadThreshold,
    #[error(
        "only an avatar has a threshold and granted layers, and only other objects have control"
    )]
    WrongKind,
    #[error("this player has no control of the object in that term, or may not claim it")]
    NotInControl,
    #[error("properties are numbered from 0 to 63")]
    BadProperty,
    #[error("an object's properties come to at most 4,096 bytes; clear some first")]
    PropertiesTooLong,
    #[error(
        "an area is a camera's, comes with a place in the middle of a region, and stays within that region's margin"
    )]
    BadArea,
    #[error(
        "an outfit has slots 0 to 39 and 2,048 bytes of data, and a garment a size and an offset of up to 5 m"
    )]
    BadOutfit,
    #[error(
        "an account has 1 to 256 bytes and a reason 1,024; a parcel lies on the land, for up to 128 accounts"
    )]
    BadRule,
    #[error("the object belongs to another account")]
    NotOwner,
    #[error("the change names a field that is reserved to the game's services")]
    Reserved,
    #[error("the move is over the top speed that the game has set, and may not be a teleport")]
    TooFast,
    #[error("a service has moved the avatar, and this move was made before the client knew")]
    Moved,
    #[error("the change would put an object on a parcel that is reserved for other accounts")]
    OnParcel,
    #[error("the object doesn't have the expected values; read it and try again")]
    WrongValue,
    #[error(
        "a version says nothing of private properties; name the values that you expect instead"
    )]
    BadCondition,
    #[error(
        "a deal has an id of 1 to 64 bytes and 1 to 16 different objects; it sets only their data, properties, private \
         properties and owners, or detaches them, and names only what is private or reserved of an avatar"
    )]
    BadDeal,
    #[error("a deal that is under way has the object; read it and try again")]
    InDeal,
    #[error("a deal between other objects has been made with this id; choose another")]
    DuplicateDeal,
    #[error("the region keeps no journal; a service must first turn that on")]
    NoJournal,
    #[error(
        "the cursor is not that of an entry in this region's journal; pass one as it was given"
    )]
    BadCursor,
    #[error("a region's journal keeps from 4,096 to 67,108,864 bytes, or 0 to turn it off")]
    BadJournalSize,
    #[error(
        "a filter names an owner of 1 to 256 bytes, a range of ids, a layer or an area, each with its lower end first"
    )]
    BadFilter,
}
