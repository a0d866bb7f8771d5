//! How the lines of a backup write outfits and a game's own rules.

use std::collections::BTreeMap;

use base64::prelude::{BASE64_STANDARD, Engine};
use meridian_world::{
    Account, Area, Ban, Change, DealId, DealRefusal, Edit, Garment, Land, Lasting, Layer, Movement,
    ObjectId, Offset, Outfit, Parcel, Place, Refusal, Reserved, Ruling, SavedAvatar, SavedRule,
    Stamp, Verdict,
};
use serde::{Deserialize, Serialize};

use super::{
    Angles, Whole, angles, decode_data, decode_private, decode_properties, encode_properties,
    is_default, or_default, rotation,
};

/// A line for a parcel, a ban, an avatar's rules, private properties or pin, or a deal's outcome.
#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
pub(crate) enum RuleLine {
    Parcel(ParcelFields),
    Ban(BanFields),
    AvatarRules(AvatarFields),
    AvatarPrivate(PrivateFields),
    Pin(PinFields),
    Deal(DealFields),
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PinFields {
    avatar: Whole<u64>,
    layer: Whole<u32>,
}

/// It has either `parties` or `refused`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct DealFields {
    id: DealId,
    #[serde(skip_serializing_if = "Option::is_none")]
    parties: Option<Whole<u32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    refused: Option<Refusal>,
    #[serde(skip_serializing_if = "Option::is_none")]
    part: Option<Whole<u64>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PrivateFields {
    id: Whole<u64>,
    private: BTreeMap<u8, String>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ParcelFields {
    /// The lowest x and y, and the highest.
    area: [Whole<u32>; 4],
    accounts: Vec<Account>,
    #[serde(skip_serializing_if = "Option::is_none")]
    layer: Option<Whole<u32>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BanFields {
    account: Account,
    until_s: Whole<u64>,
    #[serde(default, deserialize_with = "or_default")]
    reason: String,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct AvatarFields {
    id: Whole<u64>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    reserved: ReservedFields,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    movement: MovementFields,
    #[serde(skip_serializing_if = "Option::is_none")]
    place: Option<[Whole<u32>; 3]>,
    #[serde(skip_serializing_if = "Option::is_none")]
    size_mm: Option<Whole<u32>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    data: Option<String>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    properties: BTreeMap<u8, String>,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    outfit: OutfitFields,
    #[serde(default, deserialize_with = "or_default", skip_serializing_if = "is_default")]
    lasting: LastingFields,
}

impl From<&SavedRule> for RuleLine {
    fn from(rule: &SavedRule) -> Self {
        match rule.clone() {
            SavedRule::Ruling(Ruling::Parcel(Parcel {
                area: Area { min, max },
                accounts,
                only_layer,
            })) => {
                let area = [min[0], min[1], max[0], max[1]].map(Whole);
                Self::Parcel(ParcelFields {
                    area,
                    accounts: accounts.unwrap_or_default(),
                    layer: only_layer.map(|it| Whole(it.0)),
                })
            }
            SavedRule::Ruling(Ruling::Ban(Ban { account, until_s, reason })) => {
                Self::Ban(BanFields { account, until_s: Whole(until_s), reason })
            }
            SavedRule::Verdict(Verdict { deal, outcome, .. }) => Self::Deal(DealFields {
                id: deal,
                parties: outcome.ok().map(Whole),
                refused: outcome.err().map(|it| it.refusal),
                part: outcome.err().and_then(|it| it.part).map(|id| Whole(id.0)),
            }),
            SavedRule::Pin(id, layer) => {
                Self::Pin(PinFields { avatar: Whole(id.0), layer: Whole(layer.0) })
            }
            SavedRule::Private(id, private) => Self::AvatarPrivate(PrivateFields {
                id: Whole(id.0),
                private: encode_properties(&private),
            }),
            SavedRule::Avatar(id, saved) => Self::AvatarRules(AvatarFields {
                id: Whole(id.0),
                reserved: saved.reserved.into(),
                movement: saved.movement.into(),
                place: saved.place.map(|Place { x, y, z }| [x, y, z].map(Whole)),
                size_mm: saved.size_mm.map(Whole),
                data: saved.data.map(|it| BASE64_STANDARD.encode(&*it)),
                properties: encode_properties(&saved.properties),
                outfit: (&saved.outfit).into(),
                lasting: saved.lasting.into(),
            }),
        }
    }
}

impl RuleLine {
    pub fn check(self, land: &Land) -> Result<SavedRule, String> {
        let rule = match self {
            Self::Parcel(ParcelFields { area: [min_x, min_y, max_x, max_y], accounts, layer }) => {
                let area = Area { min: [min_x.0, min_y.0], max: [max_x.0, max_y.0] };
                SavedRule::Ruling(Ruling::Parcel(Parcel {
                    area,
                    accounts: Some(accounts),
                    only_layer: layer.map(|it| Layer(it.0)),
                }))
            }
            Self::Ban(BanFields { account, until_s: Whole(until_s), reason }) => {
                SavedRule::Ruling(Ruling::Ban(Ban { account, until_s, reason }))
            }
            Self::Deal(DealFields { id, parties, refused, part }) => {
                let outcome = match (parties, refused) {
                    (Some(Whole(parties)), None) => Ok(parties),
                    (None, Some(refusal)) => {
                        Err(DealRefusal { refusal, part: part.map(|id| ObjectId(id.0)) })
                    }
                    _ => return Err("a deal has either `parties` or `refused`".to_owned()),
                };
                SavedRule::Verdict(Verdict { deal: id, outcome, owed: Vec::new() })
            }
            Self::Pin(it) => SavedRule::Pin(ObjectId(it.avatar.0), Layer(it.layer.0)),
            Self::AvatarPrivate(it) => {
                SavedRule::Private(ObjectId(it.id.0), decode_private(it.private)?)
            }
            Self::AvatarRules(it) => {
                let saved = SavedAvatar {
                    reserved: it.reserved.try_into()?,
                    movement: it.movement.into(),
                    place: it.place.map(|[x, y, z]| Place::new(x.0, y.0, z.0)),
                    size_mm: it.size_mm.map(|size_mm| size_mm.0),
                    data: it.data.as_deref().map(decode_data).transpose()?,
                    properties: decode_properties(it.properties)?,
                    outfit: it.outfit.try_into()?,
                    lasting: it.lasting.try_into()?,
                };
                SavedRule::Avatar(ObjectId(it.id.0), saved)
            }
        };
        let verdict = match &rule {
            SavedRule::Ruling(ruling) => ruling.validate(land),
            SavedRule::Verdict(verdict) => verdict.validate(),
            SavedRule::Private(id, _) | SavedRule::Pin(id, _) if !id.is_legal() => {
                Err(Refusal::BadId)
            }
            SavedRule::Pin(_, layer) => layer.is_private().then_some(()).ok_or(Refusal::BadLayer),
            SavedRule::Private(_, private) => private.validate(),
            &SavedRule::Avatar(id, ref saved) => Change {
                id,
                edit: Edit::Update(crate::missing_rules::fitted(saved).0.to_patch()),
                expected: None,
            }
            .validate(land),
        };
        verdict.map(|()| rule).map_err(|refusal| refusal.to_string())
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct ReservedFields {
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    data: bool,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    size: bool,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    outfit: bool,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    properties: Vec<Whole<u8>>,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    deletion: bool,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    place: bool,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    layer: bool,
}

impl From<Reserved> for ReservedFields {
    fn from(Reserved { data, size, outfit, properties, deletion, place, layer }: Reserved) -> Self {
        Self { data, size, outfit, properties: numbers(properties), deletion, place, layer }
    }
}

impl TryFrom<ReservedFields> for Reserved {
    type Error = String;

    fn try_from(
        ReservedFields { data, size, outfit, properties, deletion, place, layer }: ReservedFields,
    ) -> Result<Self, String> {
        let properties = bits(properties, Refusal::BadProperty)?;
        Ok(Self { data, size, outfit, properties, deletion, place, layer })
    }
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
struct LastingFields {
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    place: bool,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    size: bool,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    data: bool,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    properties: Vec<Whole<u8>>,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    outfit: Vec<Whole<u8>>,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    saved_at: Whole<u64>,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    delivered: Whole<u64>,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    other_dates: BTreeMap<String, Whole<u64>>,
}

impl From<Lasting> for LastingFields {
    fn from(
        Lasting { place, size, data, properties, outfit, saved_at, delivered, other_dates }: Lasting,
    ) -> Self {
        let [properties, outfit] = [properties, outfit].map(numbers);
        let [saved_at, delivered] = [saved_at.0, delivered.0].map(Whole);
        let other_dates =
            other_dates.iter().map(|(field, date)| (field.to_string(), Whole(date.0))).collect();
        Self { place, size, data, properties, outfit, saved_at, delivered, other_dates }
    }
}

impl TryFrom<LastingFields> for Lasting {
    type Error = String;

    fn try_from(
        LastingFields { place, size, data, properties, outfit, saved_at, delivered, other_dates }: LastingFields,
    ) -> Result<Self, String> {
        let properties = bits(properties, Refusal::BadProperty)?;
        let outfit = bits(outfit, Refusal::BadOutfit)?;
        let [saved_at, delivered] = [saved_at.0, delivered.0].map(Stamp);
        let date = |(field, Whole(date)): (String, _)| Ok((field.parse()?, Stamp(date)));
        let other_dates = other_dates.into_iter().map(date).collect::<Result<_, String>>()?;
        Ok(Self { place, size, data, properties, outfit, saved_at, delivered, other_dates })
    }
}

fn numbers(bits: u64) -> Vec<Whole<u8>> {
    (0..u64::BITS as u8).filter(|number| bits >> number & 1 == 1).map(Whole).collect()
}

fn bits(numbers: Vec<Whole<u8>>, if_too_high: Refusal) -> Result<u64, String> {
    let add = |bits, Whole(number): Whole<u8>| Some(bits | 1_u64.checked_shl(number.into())?);
    numbers.into_iter().try_fold(0, add).ok_or_else(|| if_too_high.to_string())
}

#[derive(Default, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub(super) struct MovementFields {
    #[serde(skip_serializing_if = "Option::is_none")]
    top_speed_mm_per_s: Option<Whole<u32>>,
    #[serde(deserialize_with = "or_default", skip_serializing_if = "is_default")]
    forbids_teleports: bool,
}

impl From<Movement> for MovementFields {
    fn from(Movement { top_speed_mm_per_s, forbids_teleports }: Movement) -> Self {
        Self { top_speed_mm_per_s: top_speed_mm_per_s.map(Whole), forbids_teleports }
    }
}

impl From<MovementFields> for Movement {
    fn from(MovementFields { top_speed_mm_per_s, forbids_teleports }: MovementFields) -> Self {
        Self { top_speed_mm_per_s: top_speed_mm_per_s.map(|it| it.0), forbids_teleports }
    }
}

/// By slot.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct OutfitFields(BTreeMap<u8, GarmentFields>);

#[derive(PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct GarmentFields {
    #[serde(default, deserialize_with = "or_default")]
    offset: [Whole<i32>; 3],
    size_mm: Whole<u32>,
    #[serde(default, deserialize_with = "or_default")]
    rotation: Angles,
    #[serde(default, deserialize_with = "or_default")]
    data: String,
}

impl From<&Outfit> for OutfitFields {
    fn from(outfit: &Outfit) -> Self {
        let fields = |it: &Garment| GarmentFields {
            offset: [it.offset.x, it.offset.y, it.offset.z].map(Whole),
            size_mm: Whole(it.size_mm),
            rotation: angles(it.rotation),
            data: BASE64_STANDARD.encode(&*it.data),
        };
        Self(outfit.iter().map(|(slot, garment)| (slot, fields(garment))).collect())
    }
}

impl TryFrom<OutfitFields> for Outfit {
    type Error = String;

    fn try_from(OutfitFields(garments): OutfitFields) -> Result<Self, String> {
        let garment = |(slot, it): (u8, GarmentFields)| {
            let [Whole(x), Whole(y), Whole(z)] = it.offset;
            let (offset, rotation) = (Offset { x, y, z }, rotation(it.rotation));
            Ok((
                slot,
                Garment { offset, rotation, size_mm: it.size_mm.0, data: decode_data(&it.data)? },
            ))
        };
        garments.into_iter().map(garment).collect()
    }
}
