//! A change as C writes it, and as the Rust SDK takes it.

use std::ffi::c_char;

use meridian_world::{
    self as world, Access, Account, Attachment, Control, ControlChange, Data, DealPart, Edit,
    Emission, Expected, Extras, ExtrasPatch, Layer, ObjectId, ObjectRules, Patch, Properties,
    RulesPatch, Tenure, Threshold, Version, ViewSettings,
};

use crate::{
    members,
    pointers::{many, text},
    rules::{self, Garment, Movement, Reserved},
    status::Problem,
    values::{Area, Bytes, Place, Rotation},
};

/// What a change does.
#[repr(u32)]
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Verb {
    /// Sets the fields that are named, and keeps the rest.
    Update = 0,
    /// Makes an object. It needs a size, and either a place or a parent and an offset.
    Create = 1,
    /// Deletes an object, or logs the avatar out. Its children stay where they are.
    Delete = 2,
    /// Also deletes all that hangs from it, but for avatars and what they carry.
    DeleteWithChildren = 3,
    /// Sends `data` to the object's viewers as an event.
    Emit = 4,
    /// Like a creation, but of the client's own avatar. `meridian_open` does this for you.
    Login = 5,
}

/// The bits of a change's `fields`. Each says that the member of that name counts. A member
/// whose bit is not set must be zero.
#[repr(u32)]
#[derive(Clone, Copy)]
pub enum Field {
    Place = 1,
    Size = 2,
    Rotation = 4,
    Data = 8,
    ExpectedVersion = 16,
    Parent = 32,
    Offset = 64,
    Layer = 128,
    Threshold = 256,
    Radius = 512,
    Area = 1024,
    Featured = 2048,
    Owner = 4096,
    Reserved = 8192,
    Movement = 16384,
    /// It has no member. A service says so that the id is an avatar's, which may be logged out.
    ForAvatar = 32768,
    ExpectedOwner = 65536,
}

/// For a service: what an update of an avatar does to the layers that it sees.
#[repr(u32)]
#[derive(Clone, Copy)]
pub enum AccessVerb {
    None = 0,
    Grant = 1,
    /// Takes the layer away, whatever the avatar's later tokens say.
    Revoke = 2,
    /// Takes it away until the next login.
    Withdraw = 3,
    /// Puts the avatar on the layer, now and at each login, and has its player create things there. Layer 0 ends that.
    Pin = 4,
}

/// What a change has to do with control. A player's verbs need the object's `term`.
#[repr(u32)]
#[derive(Clone, Copy)]
pub enum ControlVerb {
    None = 0,
    /// A service gives control to the `holder`, or with 0 to nobody.
    Set = 1,
    /// The same, and players may claim the object whenever it has no holder.
    SetClaimable = 2,
    /// A player takes a free object. The answer's version is the new term.
    Claim = 3,
    /// The holder makes this change, and keeps control. A service's deletion may have it too.
    Use = 4,
    /// The holder makes this change, and gives control up.
    Release = 5,
}

/// A property to set. An empty value clears it.
#[repr(C)]
pub struct Property {
    pub number: u8,
    pub value: Bytes,
}

/// One request to alter one object. docs/reference/protocol.md says which members go with which verb.
#[repr(C)]
pub struct Change {
    /// A `MeridianVerb`.
    pub verb: u32,
    /// Bits of `MeridianField`.
    pub fields: u32,
    pub id: u64,
    /// Make the change only if the object is at exactly this version.
    pub expected_version: u64,
    /// A place in the world, for an object that has no parent.
    pub place: Place,
    pub size_mm: u32,
    pub rotation: Rotation,
    pub data: Bytes,
    pub properties: *const Property,
    pub property_count: usize,
    /// The object to hang from, or 0 to detach. It stays where it is unless told otherwise.
    pub parent: u64,
    /// A place relative to the parent.
    pub offset: Place,
    pub layer: u32,
    /// The viewer's own threshold, as a decimal such as "0.05". Null means the world's.
    pub threshold: *const c_char,
    /// For a service's login: the private layers that it sees.
    pub seen_layers: *const u32,
    pub seen_layer_count: usize,
    /// A `MeridianAccessVerb`, which applies to `access_layer`.
    pub access: u32,
    pub access_layer: u32,
    /// A `MeridianControlVerb`.
    pub control: u32,
    /// Only viewers no farther than this get the event.
    pub radius_mm: u32,
    /// Whom a service gives control to, or acts for. A player leaves it 0.
    pub holder: u64,
    pub term: u64,
    /// In a service's login, subscribes to all objects in this area. In an update of that id,
    /// moves the subscription. The library fills in the camera's place, size and layer.
    pub area: Area,
    /// For an avatar: the garments to put on or take off. A login names all that it wears.
    pub outfit: *const Garment,
    pub garment_count: usize,
    /// This and the rest are for a service. If it isn't 0, crowds get the object's changes promptly.
    pub featured: u32,
    /// The account whose it is. Null means none.
    pub owner: *const c_char,
    pub reserved: Reserved,
    pub movement: Movement,
    /// The values to set that no other player is sent.
    pub private_properties: *const Property,
    pub private_property_count: usize,
    /// Make the update or the deletion only if the object has these values. An empty one stands for none.
    pub expected_properties: *const Property,
    pub expected_property_count: usize,
    pub expected_private_properties: *const Property,
    pub expected_private_property_count: usize,
    /// The same for its owner. Null means none.
    pub expected_owner: *const c_char,
}

impl Change {
    /// Copies it, as a change with this verb. `avatar` is the client's own.
    ///
    /// # Safety
    /// Its pointers are null or valid.
    pub unsafe fn copy(&self, verb: Verb, avatar: ObjectId) -> Result<world::Change, Problem> {
        members::check(self, verb)?;
        // SAFETY: the caller's promise.
        let (patch, seen) =
            unsafe { (self.patch(avatar)?, many(self.seen_layers, self.seen_layer_count)?) };
        let tenure = self.control(avatar)?.and_then(ControlChange::tenure);
        let edit = match verb {
            Verb::Update => Edit::Update(patch),
            Verb::Create => self.whole(patch, seen, Edit::Create)?,
            Verb::Login => self.whole(patch, seen, |pose, mut data| {
                data.edit_extras(|extras| extras.acknowledges_moves = extras.area.is_none());
                Edit::Login(pose, data)
            })?,
            Verb::Delete => Edit::deletion(false, tenure),
            Verb::DeleteWithChildren => Edit::deletion(true, tenure),
            Verb::Emit => Edit::Emit(Box::new(Emission {
                payload: patch.data.unwrap_or_default(),
                radius_mm: self.field(Field::Radius, self.radius_mm),
                tenure,
            })),
        };
        let expected = self.field(Field::ExpectedVersion, Version(self.expected_version));
        Ok(world::Change { id: ObjectId(self.id), edit, expected })
    }

    /// Its condition on values, if it has one.
    ///
    /// # Safety
    /// Its pointers are null or valid.
    pub unsafe fn expected(&self) -> Result<Option<Expected>, Problem> {
        // SAFETY: the caller's promise.
        let expected = unsafe {
            Expected {
                properties: properties(self.expected_properties, self.expected_property_count)?,
                private: properties(
                    self.expected_private_properties,
                    self.expected_private_property_count,
                )?,
                owner: self.field(Field::ExpectedOwner, account(self.expected_owner)?),
            }
        };
        Ok(Some(expected).filter(|it| *it != Expected::default()))
    }

    /// Copies it as one part of a deal.
    ///
    /// # Safety
    /// Its pointers are null or valid.
    pub unsafe fn part(&self, avatar: ObjectId) -> Result<DealPart, Problem> {
        // SAFETY: the caller's promise.
        let (change, expected) = unsafe { (self.copy(self.verb()?, avatar)?, self.expected()?) };
        let world::Change { id, edit: Edit::Update(patch), expected: None } = change else {
            return Err(Problem::invalid(c"a deal's part is an update with no expected_version"));
        };
        Ok(DealPart { id, expected: expected.unwrap_or_default(), patch })
    }

    pub fn verb(&self) -> Result<Verb, Problem> {
        use Verb::*;
        pick(self.verb, [Update, Create, Delete, DeleteWithChildren, Emit, Login])
    }

    pub fn control_verb(&self) -> Result<ControlVerb, Problem> {
        use ControlVerb::*;
        pick(self.control, [None, Set, SetClaimable, Claim, Use, Release])
    }

    fn field<T>(&self, field: Field, value: T) -> Option<T> {
        (self.fields & field as u32 != 0).then_some(value)
    }

    unsafe fn patch(&self, avatar: ObjectId) -> Result<Patch, Problem> {
        // SAFETY: the caller's promise.
        let bytes = |it: Bytes| unsafe { many(it.data, it.length) };
        // SAFETY: the same.
        let threshold = self.field(Field::Threshold, self.threshold).map(|it| unsafe { text(it) });
        let extras = ExtrasPatch {
            attachment: Attachment {
                parent: self.field(Field::Parent, some_id(self.parent)),
                offset: self.field(Field::Offset, self.offset.into()),
            },
            // SAFETY: the same.
            properties: unsafe { properties(self.properties, self.property_count) }?,
            max_property_bytes: None,
            layer: self.field(Field::Layer, Layer(self.layer)),
            threshold: threshold.map(|it| parse_threshold(it?)).transpose()?,
            access: self.access()?,
            control: self.control(avatar)?,
            area: self.field(Field::Area, self.area.into()),
            is_featured: self.field(Field::Featured, self.featured != 0),
            acknowledged_move: None,
            // SAFETY: the same.
            outfit: unsafe { rules::outfit(self.outfit, self.garment_count) }?,
            // SAFETY: the same.
            rules: unsafe { self.rules() }?,
        };
        Ok(Patch {
            place: self.field(Field::Place, self.place.into()),
            size_mm: self.field(Field::Size, self.size_mm),
            rotation: self.field(Field::Rotation, self.rotation.into()),
            data: self.field(Field::Data, self.data).map(bytes).transpose()?.map(Into::into),
            extras: extras.boxed(),
        })
    }

    unsafe fn rules(&self) -> Result<RulesPatch, Problem> {
        // SAFETY: the caller's promise.
        let (owner, private) = unsafe {
            (
                account(self.owner)?,
                properties(self.private_properties, self.private_property_count)?,
            )
        };
        Ok(RulesPatch {
            private,
            owner: self.field(Field::Owner, owner),
            reserved: self.field(Field::Reserved, self.reserved.try_into()?),
            movement: self.field(Field::Movement, self.movement.try_into()?),
            is_for_avatar: self.field(Field::ForAvatar, ()).is_some(),
        })
    }

    /// A creation or a login, which gives the object all its fields.
    fn whole(
        &self,
        patch: Patch,
        seen: &[u32],
        edit: fn(world::Pose, Data) -> Edit,
    ) -> Result<Edit, Problem> {
        let set = patch.extras.unwrap_or_default();
        let parent = set.attachment.parent.flatten();
        let (place, size_mm, layer) = match (set.area, patch.place, parent, set.attachment.offset) {
            (Some(world::Area { min: [x, y], .. }), _, None, None) => {
                (Some(world::Place::new(x, y, 0)), Some(1), Some(Layer::CAMERA))
            }
            (None, None, Some(_), offset) => (offset.map(Into::into), patch.size_mm, set.layer),
            (None, place, None, None) => (place, patch.size_mm, set.layer),
            _ => (None, None, None),
        };
        let (place, size_mm) = place.zip(size_mm).ok_or(Problem::invalid(
            c"a new object needs a size, and either a place or a parent and an offset",
        ))?;
        let control =
            set.control.map_or(Control::NONE, |it| it.applied_to(Control::NONE, Version(0)));
        let extras = Extras {
            parent,
            properties: set.properties.iter().filter(|(_, value)| !value.is_empty()).collect(),
            layer: layer.unwrap_or_default(),
            control,
            settings: ViewSettings {
                threshold: set.threshold.flatten(),
                layers: seen.iter().copied().map(Layer).collect(),
            },
            area: set.area,
            is_featured: set.is_featured.unwrap_or_default(),
            outfit: set.outfit,
            rules: ObjectRules {
                owner: set.rules.owner.flatten(),
                reserved: set.rules.reserved.unwrap_or_default(),
                movement: set.rules.movement.unwrap_or_default(),
                unacknowledged_move: None,
                private: set.rules.private.iter().filter(|(_, value)| !value.is_empty()).collect(),
            }
            .into(),
            ..Extras::NONE
        };
        let pose = world::Pose { place, size_mm, rotation: patch.rotation.unwrap_or_default() };
        Ok(edit(pose, Data::from(patch.data.unwrap_or_default()).with_extras(extras)))
    }

    fn access(&self) -> Result<Option<Access>, Problem> {
        use AccessVerb as It;
        let layer = Layer(self.access_layer);
        Ok(match pick(self.access, [It::None, It::Grant, It::Revoke, It::Withdraw, It::Pin])? {
            It::None => None,
            It::Grant => Some(Access::Grant(layer)),
            It::Revoke => Some(Access::Revoke(layer)),
            It::Withdraw => Some(Access::Withdraw(layer)),
            It::Pin => Some(Access::Pin(layer)),
        })
    }

    fn control(&self, avatar: ObjectId) -> Result<Option<ControlChange>, Problem> {
        use ControlVerb as It;
        let holder = some_id(self.holder);
        let tenure = Tenure { avatar: holder.unwrap_or(avatar), term: Version(self.term) };
        Ok(match self.control_verb()? {
            It::None => None,
            It::Set => Some(ControlChange::Set { holder, is_claimable: false }),
            It::SetClaimable => Some(ControlChange::Set { holder, is_claimable: true }),
            It::Claim => Some(ControlChange::Claim(tenure)),
            It::Use => Some(ControlChange::Use(tenure)),
            It::Release => Some(ControlChange::Release(tenure)),
        })
    }
}

/// # Safety
/// `list` is null or has `count` items, whose pointers are null or valid.
unsafe fn properties(list: *const Property, count: usize) -> Result<Properties, Problem> {
    // SAFETY: the caller's promise.
    let copy = |it: &Property| Ok((it.number, unsafe { many(it.value.data, it.value.length) }?));
    // SAFETY: the same.
    unsafe { many(list, count) }?.iter().map(copy).collect()
}

/// # Safety
/// `name` is null or valid.
unsafe fn account(name: *const c_char) -> Result<Option<Account>, Problem> {
    // SAFETY: the caller's promise.
    (!name.is_null()).then(|| unsafe { text(name) }.map(Account::from)).transpose()
}

/// C can put any number in an enum, which Rust may not hold. So they come in as numbers.
fn pick<T: Copy, const N: usize>(number: u32, in_order: [T; N]) -> Result<T, Problem> {
    in_order.get(number as usize).copied().ok_or(Problem::invalid(c"a verb is unknown"))
}

fn some_id(id: u64) -> Option<ObjectId> {
    (id != 0).then_some(ObjectId(id))
}

fn parse_threshold(text: &str) -> Result<Option<Threshold>, Problem> {
    let parsed = (!text.is_empty()).then(|| text.parse()).transpose();
    parsed.map_err(|_| Problem::invalid(c"a threshold is a decimal, such as 0.05"))
}
