//! Between the world's types and the schema's.

mod cut;
mod deal;
mod filter;
mod journal;
mod proviso;
mod rights;
mod rules;

use meridian_world::{
    Area, Attachment, Change, Data, Edit, Emission, Extras, ExtrasPatch, Land, Object, ObjectId,
    Offset, Outcome, Patch, Place, Pose, Properties, Refusal, Rotation, Version, World,
};

use crate::{
    Malformed,
    wire::{self, change::Verb},
};

impl From<Place> for wire::Place {
    fn from(Place { x, y, z }: Place) -> Self {
        Self { x, y, z }
    }
}

impl From<wire::Place> for Place {
    fn from(wire::Place { x, y, z }: wire::Place) -> Self {
        Self { x, y, z }
    }
}

impl From<Offset> for wire::Offset {
    fn from(Offset { x, y, z }: Offset) -> Self {
        Self { x, y, z }
    }
}

impl From<wire::Offset> for Offset {
    fn from(wire::Offset { x, y, z }: wire::Offset) -> Self {
        Self { x, y, z }
    }
}

impl From<Rotation> for wire::Rotation {
    fn from(Rotation { yaw, pitch, roll }: Rotation) -> Self {
        Self { yaw: yaw.into(), pitch: pitch.into(), roll: roll.into() }
    }
}

impl From<wire::Rotation> for Rotation {
    fn from(wire::Rotation { yaw, pitch, roll }: wire::Rotation) -> Self {
        Self { yaw: yaw as u16, pitch: pitch as u16, roll: roll as u16 }
    }
}

impl From<Area> for wire::Area {
    fn from(Area { min: [min_x, min_y], max: [max_x, max_y] }: Area) -> Self {
        Self { min_x, min_y, max_x, max_y }
    }
}

impl From<wire::Area> for Area {
    fn from(wire::Area { min_x, min_y, max_x, max_y }: wire::Area) -> Self {
        Self { min: [min_x, min_y], max: [max_x, max_y] }
    }
}

fn list(properties: &Properties) -> Vec<wire::Property> {
    let property = |(number, value): (u8, &[u8])| wire::Property {
        number: number.into(),
        value: value.into(),
    };
    properties.iter().map(property).collect()
}

/// A number that is too high stays too high, so that its change is refused.
fn gather(list: &[wire::Property]) -> Properties {
    list.iter().map(|it| (it.number.try_into().unwrap_or(u8::MAX), &it.value)).collect()
}

impl From<&Object> for wire::Object {
    fn from(object: &Object) -> Self {
        let extras = object.data.extras();
        Self {
            id: object.id.0,
            version: object.version.0,
            place: extras.parent.is_none().then(|| object.pose.place.into()),
            parent: extras.parent.map_or(0, |it| it.0),
            offset: extras.parent.map(|_| Offset::from(object.pose.place).into()),
            size_mm: object.pose.size_mm,
            rotation: Some(object.pose.rotation.into()),
            data: object.data.to_vec(),
            is_avatar: extras.is_avatar,
            properties: list(&extras.properties),
            area: extras.area.map(Into::into),
            ..Self::default()
        }
        .with_rights(extras)
        .with_rules(extras)
    }
}

impl From<wire::Object> for Object {
    fn from(object: wire::Object) -> Self {
        let parent = Some(ObjectId(object.parent)).filter(|it| it.0 != 0);
        let pose = Pose {
            place: match parent {
                None => object.place.unwrap_or_default().into(),
                Some(_) => Offset::from(object.offset.unwrap_or_default()).into(),
            },
            size_mm: object.size_mm,
            rotation: object.rotation.unwrap_or_default().into(),
        };
        let mut extras = Extras {
            is_avatar: object.is_avatar,
            parent,
            properties: gather(&object.properties),
            area: object.area.map(Into::into),
            ..Extras::NONE
        };
        object.set_rights(&mut extras);
        object.set_rules(&mut extras);
        let data = Data::from(&object.data[..]).with_extras(extras);
        Self { id: ObjectId(object.id), version: Version(object.version), pose, data }
    }
}

impl From<&World> for wire::World {
    fn from(world: &World) -> Self {
        let Land { columns, rows, region_side_mm } = world.land;
        Self {
            name: world.name.clone(),
            columns,
            rows,
            region_side_mm,
            threshold: world.threshold.to_string(),
            avatar_grace_ms: world.avatar_grace_ms,
        }
    }
}

impl TryFrom<wire::World> for World {
    type Error = Malformed;

    fn try_from(world: wire::World) -> Result<Self, Malformed> {
        let wire::World { name, columns, rows, region_side_mm, threshold, avatar_grace_ms } = world;
        let threshold = threshold.parse().map_err(|_| "the world's threshold is no decimal")?;
        let land = Land { columns, rows, region_side_mm };
        if !land.is_legal() {
            return Err("the world's land is empty or too large".into());
        }
        Ok(Self { name, land, threshold, avatar_grace_ms })
    }
}

impl wire::Change {
    /// `change`, as its session's `sequence`-th.
    pub fn new(sequence: u64, change: &Change) -> Self {
        let (verb, rotation) = match &change.edit {
            Edit::Create(pose, _) => (Verb::Create, Some(pose.rotation)),
            Edit::Login(pose, _) => (Verb::Login, Some(pose.rotation)),
            Edit::Update(patch) => (Verb::Update, patch.rotation),
            Edit::Delete | Edit::DeleteInTerm { with_children: false, .. } => (Verb::Delete, None),
            Edit::DeleteWithChildren | Edit::DeleteInTerm { .. } => {
                (Verb::DeleteWithChildren, None)
            }
            Edit::DeleteInArea(_) => (Verb::DeleteInArea, None),
            Edit::Emit(_) => (Verb::Emit, None),
        };
        let Attachment { parent, offset } = change.edit.attachment();
        let area =
            if let Edit::DeleteInArea(it) = change.edit { Some(it) } else { change.edit.area() };
        Self {
            sequence,
            id: change.id.0,
            verb: verb.into(),
            place: change.edit.place().map(Into::into),
            size_mm: change.edit.size_mm(),
            rotation: rotation.map(Into::into),
            data: change.edit.data().map(|data| data.to_vec()),
            parent: parent.map(|parent| parent.map_or(0, |it| it.0)),
            offset: offset.map(Into::into),
            expected_version: change.expected.map(|version| version.0),
            properties: change.edit.properties().map(list).unwrap_or_default(),
            area: area.map(Into::into),
            radius_mm: if let Edit::Emit(it) = &change.edit { it.radius_mm } else { None },
            ..Self::default()
        }
        .with_rights(&change.edit)
        .with_rules(&change.edit)
    }
}

impl TryFrom<wire::Change> for Change {
    type Error = Malformed;

    fn try_from(change: wire::Change) -> Result<Self, Malformed> {
        let parent = change.parent.map(|id| Some(ObjectId(id)).filter(|it| it.0 != 0));
        let attachment = Attachment { parent, offset: change.offset.map(Into::into) };
        let patch = Patch {
            place: change.place.map(Into::into),
            size_mm: change.size_mm,
            rotation: change.rotation.map(Into::into),
            data: change.data.as_deref().map(Into::into),
            extras: ExtrasPatch {
                attachment,
                properties: gather(&change.properties),
                area: change.area.map(Into::into),
                ..change.patch_with_rules(change.patch_of_rights()?)
            }
            .boxed()
            .or_else(|| change.rules.as_ref().map(|_| Box::default())),
        };
        let whole = |patch: Patch, edit: fn(_, _) -> Edit| {
            let place = match (patch.place, parent.flatten(), attachment.offset) {
                (place, None, None) => place,
                (None, Some(_), offset) => offset.map(Place::from),
                _ => None,
            };
            let Some(place) = place.filter(|_| patch.size_mm.is_some()) else {
                return Err(Malformed(
                    "a creation or a login needs a size, and a place or else a parent and an offset".into(),
                ));
            };
            let pose = Pose { place, ..patch.applied_to(Pose::default()) };
            let mut data = Data::from(patch.data.unwrap_or_default()).with_parent(parent.flatten());
            // Whatever is wrong with them is refused later, when the whole change is validated.
            patch.extras.inspect(|it| data.edit_extras(|extras| _ = it.apply_to(extras)));
            data.edit_extras(|extras| {
                change.set_first_rules(extras);
                change.set_first_rights(extras)
            })?;
            Ok(edit(pose, data))
        };
        let edit = match Verb::try_from(change.verb).map_err(|_| "a change's verb is unknown")? {
            Verb::Update => Edit::Update(patch),
            Verb::Create => whole(patch, Edit::Create)?,
            Verb::Login => whole(patch, Edit::Login)?,
            Verb::Delete => Edit::deletion(false, change.tenure()?),
            Verb::DeleteWithChildren => Edit::deletion(true, change.tenure()?),
            Verb::DeleteInArea => {
                Edit::DeleteInArea(change.area.ok_or("a DELETE_IN_AREA needs an area")?.into())
            }
            Verb::Emit => {
                let payload = patch.data.unwrap_or_default();
                Edit::Emit(
                    Emission { payload, radius_mm: change.radius_mm, tenure: change.tenure()? }
                        .into(),
                )
            }
        };
        Ok(Self { id: ObjectId(change.id), edit, expected: change.expected_version.map(Version) })
    }
}

/// Pairs each refusal with the code of the same name.
macro_rules! refusal_codes {
    ($($name:ident),*) => {
        impl From<Refusal> for wire::Refusal {
            fn from(refusal: Refusal) -> Self {
                match refusal {
                    $(Refusal::$name => Self::$name,)*
                }
            }
        }

        impl wire::Refusal {
            /// The refusal that this code stands for, if it stands for one.
            pub fn meaning(self) -> Option<Refusal> {
                match self {
                    Self::None => None,
                    $(Self::$name => Some(Refusal::$name),)*
                }
            }
        }
    };
}

refusal_codes! {
    BadId, OffLand, BadSize, DataTooLong, UnknownId, DuplicateId, WrongVersion, Superseded,
    Unavailable, Forbidden, OverLimit, Forgotten,
    UnknownParent, WrongParent, Cycle, GroupTooLarge,
    BadLayer, TooManyLayers, BadThreshold, WrongKind, NotInControl,
    BadProperty, PropertiesTooLong, BadArea,
    BadOutfit, BadRule, NotOwner, Reserved, TooFast, Moved, OnParcel,
    WrongValue, BadCondition,
    BadDeal, InDeal, DuplicateDeal,
    NoJournal, BadCursor, BadJournalSize, BadFilter
}

impl wire::Notice {
    /// Adds the answer to one change.
    pub fn push_answer(&mut self, sequence: u64, outcome: Outcome) {
        self.answered.push(sequence);
        self.outcomes.push(match outcome {
            Ok(version) => version.0 as i64,
            Err(refusal) => -(wire::Refusal::from(refusal) as i64),
        });
    }

    /// Each answered change's sequence and outcome.
    pub fn answers(&self) -> impl Iterator<Item = Result<(u64, Outcome), Malformed>> {
        self.answered.iter().zip(&self.outcomes).map(|(&sequence, &outcome)| {
            if outcome > 0 {
                return Ok((sequence, Ok(Version(outcome as u64))));
            }
            let code = i32::try_from(outcome.unsigned_abs()).ok();
            let refusal = code.and_then(|code| wire::Refusal::try_from(code).ok()?.meaning());
            Ok((sequence, Err(refusal.ok_or("an answer has an unknown refusal code")?)))
        })
    }
}
