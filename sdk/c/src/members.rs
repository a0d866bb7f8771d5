//! Which members of a change go with which verb.
//!
//! A member that the library would pass over is a mistake of the caller's. If it were a condition,
//! the change would be made unconditionally, and if it were data, a success would be reported for
//! what was never saved. So such a change is refused, and the member is named.

use std::ffi::CStr;

use crate::{
    change::{Change, ControlVerb, Field, Verb},
    status::Problem,
    values::{Area, Place, Rotation},
};

const ANY: &[Verb] =
    &[Verb::Update, Verb::Create, Verb::Login, Verb::Delete, Verb::DeleteWithChildren, Verb::Emit];
const STORING: &[Verb] = &[Verb::Update, Verb::Create, Verb::Login];
const CARRYING: &[Verb] = &[Verb::Update, Verb::Create, Verb::Login, Verb::Emit];
const CONDITIONAL: &[Verb] = &[Verb::Update, Verb::Delete, Verb::DeleteWithChildren];
const MAKING: &[Verb] = &[Verb::Create, Verb::Login];

/// What a change says of one member that has a bit in `fields`.
struct Member {
    field: Field,
    is_zero: bool,
    verbs: &'static [Verb],
    if_unnamed: &'static CStr,
    if_unsuited: &'static CStr,
}

macro_rules! member {
    ($name:literal, $field:ident, $verbs:expr, $is_zero:expr) => {
        Member {
            field: Field::$field,
            is_zero: $is_zero,
            verbs: $verbs,
            if_unnamed: const { text(concat!($name, " is set, but fields lacks its bit\0")) },
            if_unsuited: const { text(concat!($name, " doesn't go with this verb\0")) },
        }
    };
}

pub fn check(change: &Change, verb: Verb) -> Result<(), Problem> {
    let members = members(change);
    let known = members.iter().fold(0, |bits, member| bits | member.field as u32);
    ensure(change.fields & !known == 0, c"fields has an unknown bit")?;
    for Member { field, is_zero, verbs, if_unnamed, if_unsuited } in members {
        match change.fields & field as u32 {
            0 => ensure(is_zero, if_unnamed)?,
            _ => ensure(verbs.contains(&verb), if_unsuited)?,
        }
    }
    let (stores, makes) = (STORING.contains(&verb), MAKING.contains(&verb));
    ensure(change.property_count == 0 || stores, c"properties don't go with this verb")?;
    ensure(
        change.private_property_count == 0 || matches!(verb, Verb::Update | Verb::Create),
        c"private_properties are only for a creation or an update",
    )?;
    ensure(
        [change.expected_property_count, change.expected_private_property_count] == [0; 2]
            || CONDITIONAL.contains(&verb),
        c"expected values are only for an update or a deletion",
    )?;
    ensure(change.garment_count == 0 || stores, c"an outfit doesn't go with this verb")?;
    ensure(change.seen_layer_count == 0 || makes, c"seen_layers are only for a login")?;
    ensure(change.access == 0 || verb == Verb::Update, c"access is only for an update")?;
    ensure(
        change.access != 0 || change.access_layer == 0,
        c"access_layer is set, but access isn't",
    )?;
    check_control(change, verb)
}

fn check_control(change: &Change, verb: Verb) -> Result<(), Problem> {
    use ControlVerb::{Claim, None, Release, Set, SetClaimable, Use};
    let no_term =
        || ensure(change.term == 0, c"term is set, but control doesn't claim, use or release");
    match change.control_verb()? {
        None => no_term().and(ensure(change.holder == 0, c"holder is set, but control isn't")),
        Set | SetClaimable => {
            no_term().and(ensure(STORING.contains(&verb), c"this verb can't set control"))
        }
        Claim | Release => {
            ensure(verb == Verb::Update, c"only an update claims or releases control")
        }
        Use => ensure(!MAKING.contains(&verb), c"a new object has no term of control to use"),
    }
}

fn members(it: &Change) -> [Member; 17] {
    let is_origin = |Place { x, y, z }| [x, y, z] == [0; 3];
    let (Rotation { yaw, pitch, roll }, Area { min_x, min_y, max_x, max_y }) =
        (it.rotation, it.area);
    [
        member!("place", Place, STORING, is_origin(it.place)),
        member!("size_mm", Size, STORING, it.size_mm == 0),
        member!("rotation", Rotation, STORING, [yaw, pitch, roll] == [0; 3]),
        member!("data", Data, CARRYING, it.data.length == 0),
        member!("expected_version", ExpectedVersion, ANY, it.expected_version == 0),
        member!("parent", Parent, STORING, it.parent == 0),
        member!("offset", Offset, STORING, is_origin(it.offset)),
        member!("layer", Layer, STORING, it.layer == 0),
        member!("threshold", Threshold, STORING, it.threshold.is_null()),
        member!("radius_mm", Radius, &[Verb::Emit], it.radius_mm == 0),
        member!("area", Area, &[Verb::Update, Verb::Login], [min_x, min_y, max_x, max_y] == [0; 4]),
        member!("featured", Featured, STORING, it.featured == 0),
        member!("owner", Owner, STORING, it.owner.is_null()),
        member!("reserved", Reserved, STORING, it.reserved == Default::default()),
        member!("movement", Movement, STORING, it.movement == Default::default()),
        member!("MERIDIAN_FIELD_FOR_AVATAR", ForAvatar, &[Verb::Update], true),
        member!("expected_owner", ExpectedOwner, CONDITIONAL, it.expected_owner.is_null()),
    ]
}

fn ensure(holds: bool, otherwise: &'static CStr) -> Result<(), Problem> {
    holds.then_some(()).ok_or(Problem::invalid(otherwise))
}

const fn text(with_nul: &'static str) -> &'static CStr {
    match CStr::from_bytes_with_nul(with_nul.as_bytes()) {
        Ok(text) => text,
        Err(_) => panic!("it must end with its only zero"),
    }
}
