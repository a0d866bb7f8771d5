//! One line of a backup file.

mod rules;

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    marker::PhantomData,
};

use base64::prelude::{BASE64_STANDARD, Engine};
use meridian_world::{
    Account, Area, Blob, Change, Control, Data, Edit, Land, Layer, Layers, MAX_REVOCATIONS, Object,
    ObjectId, ObjectRules, Offset, Place, Pose, Properties, Provenance, PutBack, RegionId,
    Rotation, SavedRule, Version, World,
};
use serde::{
    Deserialize, Deserializer, Serialize,
    de::{Error, IgnoredAny, Unexpected, Visitor},
};

pub(crate) use self::rules::RuleLine;
use self::rules::{MovementFields, OutfitFields, ReservedFields};
use crate::Item;

/// The format that this release writes, and the newest that it reads. Format 1 has no outfits and no rules,
/// format 2 has no `created`, `lasting`, `put_back`, `fell_from` or `by_player`, and format 3 no private properties, locks or deals.
pub const FORMAT: u32 = 4;

/// What a line says, once it has been checked.
pub(crate) enum Line {
    /// How many lines there are of the other kinds, so that a file that was cut short is noticed.
    Header {
        objects: Option<usize>,
        revocations: Option<usize>,
        rules: Option<usize>,
        area: Option<Area>,
        lacks_regions: BTreeSet<RegionId>,
        newest_life: Option<Version>,
        is_whole: bool,
        parcels_around: BTreeSet<u32>,
    },
    Revocations(ObjectId, Layers),
    Rule(SavedRule),
    Object(Item),
}

impl Line {
    pub fn parse(text: &str, land: &Land) -> Result<Self, String> {
        let as_object = match parse::<ObjectLine>(text) {
            Ok(line) => return line.into_item(land).map(Self::Object),
            Err(problem) => problem,
        };
        match parse::<Kind>(text) {
            Ok(Kind { format: Some(Whole(1..=FORMAT)), .. }) => {
                let HeaderLine {
                    objects,
                    revocations,
                    rules,
                    area,
                    lacks_regions,
                    newest_created,
                    whole,
                    parcels_around,
                    ..
                } = parse(text)?;
                let area = area.map(|[a, b, c, d]| Area { min: [a.0, b.0], max: [c.0, d.0] });
                let [objects, revocations, rules] =
                    [objects, revocations, rules].map(|it| Some(it?.0));
                let lacks_regions = lacks_regions.iter().map(|it| RegionId(it.0)).collect();
                let newest_life = newest_created.map(|it| Version(it.0));
                Ok(Self::Header {
                    objects,
                    revocations,
                    rules,
                    area,
                    lacks_regions,
                    newest_life,
                    is_whole: whole,
                    parcels_around: parcels_around.iter().map(|it| it.0).collect(),
                })
            }
            Ok(Kind { format: Some(Whole(other)), .. }) => {
                Err(format!("format {other} is unknown; this release reads 1 to {FORMAT}"))
            }
            Ok(Kind { revoked: Some(_), .. }) => parse::<RevocationsLine>(text)?.check(),
            Ok(Kind { rule: Some(_), .. }) => parse::<RuleLine>(text)?.check(land).map(Self::Rule),
            Ok(_) => Err(as_object),
            Err(problem) => Err(problem),
        }
    }
}

fn parse<'a, T: Deserialize<'a>>(text: &'a str) -> Result<T, String> {
    serde_json::from_str(text).map_err(|bad| bad.to_string().replace(" at line 1", " at"))
}

/// The fields that tell the other lines from an object's.
#[derive(Deserialize)]
struct Kind {
    format: Option<Whole<u32>>,
    revoked: Option<IgnoredAny>,
    #[serde(
        rename = "parcel",
        alias = "ban",
        alias = "avatar_rules",
        alias = "avatar_private",
        alias = "pin",
        alias = "deal"
    )]
    rule: Option<IgnoredAny>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct HeaderLine {
    format: Whole<u32>,
    objects: Option<Whole<usize>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    revocations: Option<Whole<usize>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rules: Option<Whole<usize>>,
    /// The lowest x and y, and the highest, unless it has the whole world.
    #[serde(skip_serializing_if = "Option::is_none")]
    area: Option<[Whole<u32>; 4]>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    lacks_regions: Vec<Whole<u32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    newest_created: Option<Whole<u64>>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    whole: bool,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    parcels_around: Vec<Whole<u32>>,
    /// The config of the world that it came from, for whoever must create that again.
    config: Option<String>,
}

impl HeaderLine {
    pub fn new(
        world: &World,
        (area, parcels_around): (Option<Area>, &BTreeSet<u32>),
        (lacks_regions, newest_life): (&BTreeSet<RegionId>, Option<Version>),
        objects: usize,
        revocations: usize,
        rules: usize,
    ) -> Self {
        Self {
            format: Whole(FORMAT),
            objects: Some(Whole(objects)),
            revocations: (revocations > 0).then_some(Whole(revocations)),
            rules: (rules > 0).then_some(Whole(rules)),
            area: area.map(|Area { min, max }| [min[0], min[1], max[0], max[1]].map(Whole)),
            lacks_regions: lacks_regions.iter().map(|it| Whole(it.0)).collect(),
            newest_created: newest_life.map(|it| Whole(it.0)),
            whole: area.is_none() && lacks_regions.is_empty() && newest_life.is_none(),
            parcels_around: parcels_around.iter().copied().map(Whole).collect(),
            config: Some(world.to_toml()),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct RevocationsLine {
    avatar: Whole<u64>,
    revoked: Vec<Whole<u32>>,
}

impl RevocationsLine {
    pub fn new(avatar: ObjectId, layers: &Layers) -> Self {
        Self { avatar: Whole(avatar.0), revoked: layers.iter().map(|it| Whole(it.0)).collect() }
    }

    fn check(self) -> Result<Line, String> {
        let avatar = ObjectId(self.avatar.0);
        let layers: Layers = self.revoked.into_iter().map(|it| Layer(it.0)).collect();
        layers.validate(MAX_REVOCATIONS).map_err(|refusal| refusal.to_string())?;
        if !avatar.is_legal() {
            return Err(format!("the avatar {avatar} is no legal id"));
        }
        Ok(Line::Revocations(avatar, layers))
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ObjectLine {
    id: Whole<u64>,
    #[serde(default, deserialize_with = "or_default")]
    version: Whole<u64>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    created: Whole<u64>,
    place: [Whole<u32>; 3],
    size_mm: Whole<u32>,
    #[serde(default, deserialize_with = "or_default")]
    rotation: Angles,
    #[serde(default, deserialize_with = "or_default")]
    data: String,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    avatar: bool,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    properties: BTreeMap<u8, String>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    private: BTreeMap<u8, String>,
    /// Like the place and rotation, it is what an attached object would have if it were detached.
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    layer: Whole<u32>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    claimable: bool,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    featured: bool,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    outfit: OutfitFields,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    owner: Option<Account>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    reserved: ReservedFields,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    movement: MovementFields,
    #[serde(skip_serializing_if = "Option::is_none")]
    attached: Option<Attached>,
    #[serde(skip_serializing_if = "Option::is_none")]
    put_back: Option<PutBackFields>,
    #[serde(skip_serializing_if = "Option::is_none")]
    fell_from: Option<Account>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct PutBackFields {
    place: [Whole<u32>; 3],
    #[serde(default, deserialize_with = "or_default")]
    rotation: Angles,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Attached {
    parent: Whole<u64>,
    offset: [Whole<i32>; 3],
    #[serde(default, deserialize_with = "or_default")]
    rotation: Angles,
    /// Its own, which doesn't count while it is attached.
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    layer: Whole<u32>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    by_player: bool,
    #[serde(skip_serializing_if = "Option::is_none")]
    fell_from: Option<Account>,
}

type Angles = [Whole<u16>; 3];

fn angles(Rotation { yaw, pitch, roll }: Rotation) -> Angles {
    [yaw, pitch, roll].map(Whole)
}

fn rotation([Whole(yaw), Whole(pitch), Whole(roll)]: Angles) -> Rotation {
    Rotation { yaw, pitch, roll }
}

impl From<&Item> for ObjectLine {
    fn from(item: &Item) -> Self {
        let Item { object, is_avatar, world, layer, life, put_back, provenance, falls_from } = item;
        let extras = object.data.extras();
        let attached = extras.parent.map(|parent| {
            let Offset { x, y, z } = object.pose.place.into();
            Attached {
                parent: Whole(parent.0),
                offset: [x, y, z].map(Whole),
                rotation: angles(object.pose.rotation),
                layer: Whole(extras.layer.0),
                by_player: provenance.is_hung_by_player,
                fell_from: provenance.fell_from.clone(),
            }
        });
        Self {
            id: Whole(object.id.0),
            version: Whole(object.version.0),
            created: Whole(life.0),
            place: [world.place.x, world.place.y, world.place.z].map(Whole),
            size_mm: Whole(world.size_mm),
            rotation: angles(world.rotation),
            data: BASE64_STANDARD.encode(&*object.data),
            avatar: *is_avatar,
            properties: encode_properties(&extras.properties),
            private: encode_properties(&extras.rules.private),
            layer: Whole(layer.0),
            claimable: extras.control.is_claimable,
            featured: extras.is_featured,
            outfit: (&extras.outfit).into(),
            owner: extras.rules.owner.clone(),
            reserved: extras.rules.reserved.into(),
            movement: extras.rules.movement.into(),
            attached,
            fell_from: falls_from.clone(),
            put_back: put_back.map(|PutBack { place: Place { x, y, z }, rotation }| {
                PutBackFields { place: [x, y, z].map(Whole), rotation: angles(rotation) }
            }),
        }
    }
}

impl ObjectLine {
    fn into_item(self, land: &Land) -> Result<Item, String> {
        let (id, layer, [x, y, z]) = (ObjectId(self.id.0), Layer(self.layer.0), self.place);
        let place = Place::new(x.0, y.0, z.0);
        let pose = Pose { place, size_mm: self.size_mm.0, rotation: rotation(self.rotation) };
        let mut data = Data::from(decode_data(&self.data)?);
        let (properties, outfit) = (decode_properties(self.properties)?, self.outfit.try_into()?);
        let (reserved, movement) = (self.reserved.try_into()?, self.movement.into());
        let private = decode_private(self.private)?;
        data.edit_extras(|extras| {
            extras.properties.apply(&properties);
            extras.outfit.apply(&outfit);
            extras.is_featured = self.featured;
            extras.rules =
                ObjectRules { owner: self.owner, reserved, movement, private, ..ObjectRules::NONE }
                    .into();
            (extras.layer, extras.control) =
                (layer, Control::new(None, self.claimable, Version(0)));
        });
        let mut object = Object { id, version: Version(self.version.0), pose, data };
        let validate = |Object { pose, data, .. }: &Object| {
            let make = if self.avatar { Edit::Login } else { Edit::Create };
            let create = Change { id, edit: make(*pose, data.clone()), expected: None };
            create.validate(land).map_err(|refusal| refusal.to_string())
        };
        validate(&object)?;
        let put_back = self.put_back.map(|PutBackFields { place: [x, y, z], rotation: angles }| {
            PutBack { place: Place::new(x.0, y.0, z.0), rotation: rotation(angles) }
        });
        if let Some(PutBack { place, .. }) = put_back {
            validate(&Object { pose: Pose { place, ..pose }, ..object.clone() })?;
        }
        let (mut provenance, falls_from) = (Provenance::default(), self.fell_from);
        if let Some(attached) = self.attached {
            provenance =
                Provenance { fell_from: attached.fell_from, is_hung_by_player: attached.by_player };
            let [Whole(x), Whole(y), Whole(z)] = attached.offset;
            object.pose.place = Offset { x, y, z }.into();
            object.pose.rotation = rotation(attached.rotation);
            object.data.edit_extras(|extras| {
                extras.parent = Some(ObjectId(attached.parent.0));
                extras.layer = Layer(attached.layer.0);
            });
            validate(&object)?;
        }
        object.data.edit_extras(|extras| extras.is_avatar = self.avatar);
        let mut accounts = falls_from.iter().chain(&provenance.fell_from);
        accounts.try_for_each(Account::validate).map_err(|refusal| refusal.to_string())?;
        let life = Version(self.created.0);
        Ok(Item {
            object,
            is_avatar: self.avatar,
            world: pose,
            layer,
            life,
            put_back,
            provenance,
            falls_from,
        })
    }
}

fn decode_data(text: &str) -> Result<Blob, String> {
    Ok(BASE64_STANDARD.decode(text).map_err(|_| "the data isn't base64")?[..].into())
}

fn encode_properties(properties: &Properties) -> BTreeMap<u8, String> {
    properties.iter().map(|(number, value)| (number, BASE64_STANDARD.encode(value))).collect()
}

fn decode_properties(properties: BTreeMap<u8, String>) -> Result<Properties, String> {
    let decode = |(number, value)| BASE64_STANDARD.decode(value).map(|value| (number, value));
    let properties: Result<_, _> = properties.into_iter().map(decode).collect();
    Ok(properties.map_err(|_| "a property isn't base64")?)
}

/// Leaves out the empty values, which stand for none.
fn decode_private(private: BTreeMap<u8, String>) -> Result<Properties, String> {
    Ok(decode_properties(private)?.iter().filter(|(_, value)| !value.is_empty()).collect())
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// Many programs write `null` for a field that they have no value for.
fn or_default<'de, D: Deserializer<'de>, T: Deserialize<'de> + Default>(
    field: D,
) -> Result<T, D::Error> {
    Option::deserialize(field).map(Option::unwrap_or_default)
}

/// An integer, which a program that has only floating point may have written as `128000.0` or `1.28e5`.
#[derive(Clone, Copy, Default, PartialEq, Serialize)]
struct Whole<T>(T);

/// From here on, neighbouring integers have the same floating-point value.
const LEAST_INEXACT: f64 = (1_u64 << f64::MANTISSA_DIGITS) as f64;

impl<'de, T: TryFrom<i128>> Deserialize<'de> for Whole<T> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_any(WholeVisitor(PhantomData))
    }
}

struct WholeVisitor<T>(PhantomData<T>);

impl<T: TryFrom<i128>> Visitor<'_> for WholeVisitor<T> {
    type Value = Whole<T>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a whole number")
    }

    fn visit_i128<E: Error>(self, number: i128) -> Result<Whole<T>, E> {
        T::try_from(number).map(Whole).map_err(|_| E::custom(format!("{number} is out of range")))
    }

    fn visit_u64<E: Error>(self, number: u64) -> Result<Whole<T>, E> {
        self.visit_i128(number.into())
    }

    fn visit_i64<E: Error>(self, number: i64) -> Result<Whole<T>, E> {
        self.visit_i128(number.into())
    }

    fn visit_f64<E: Error>(self, number: f64) -> Result<Whole<T>, E> {
        if number.fract() != 0.0 {
            Err(E::invalid_value(Unexpected::Float(number), &self))
        } else if number.abs() >= LEAST_INEXACT {
            Err(E::custom(format!("{number:e} may have been rounded, so write it in digits alone")))
        } else {
            self.visit_i128(number as i128)
        }
    }
}
