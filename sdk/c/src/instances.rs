//! Finding objects, and parcels on one layer.

#![expect(clippy::undocumented_unsafe_blocks, reason = "all rest on the contract in `api`")]

use std::ffi::c_char;

use meridian_world::{self as world, Layer, ObjectId};

use crate::{
    api::ask,
    client::Client,
    network::Request,
    pointers::{one, text},
    rules::{self, split},
    status::{Problem, Status},
    values::Area,
};

/// The bits of a `MeridianFilter`'s `fields`.
#[repr(u32)]
pub enum FilterField {
    Ids = 1,
    Layer = 2,
    Area = 4,
}

/// An object passes if it meets all that is named. At least one thing must be.
#[repr(C)]
pub struct Filter {
    /// Bits of `MeridianFilterField`, for what is named besides any owner.
    pub fields: u32,
    /// It is seen on this layer, which is its root's.
    pub layer: u32,
    /// Unless this is null: it has this owner, or else has none and is among the ids.
    pub owner: *const c_char,
    /// What a player has made has no owner, and an id from its token.
    pub first_id: u64,
    pub last_id: u64,
    /// Its place in the world is in this area.
    pub area: Area,
}

impl Filter {
    unsafe fn read(&self) -> Result<world::Filter, Problem> {
        let known = [FilterField::Ids, FilterField::Layer, FilterField::Area].map(|it| it as u32);
        let named = split(self.fields, known)
            .ok_or(Problem::invalid(c"the filter's fields have an unknown bit"))?;
        let Area { min_x, min_y, max_x, max_y } = self.area;
        let are_set = [
            self.first_id | self.last_id != 0,
            self.layer != 0,
            min_x | min_y | max_x | max_y != 0,
        ];
        if are_set.iter().zip(named).any(|(&is_set, is_named)| is_set && !is_named) {
            return Err(Problem::invalid(
                c"a value of the filter is set, but its fields lack the bit",
            ));
        }
        Ok(world::Filter {
            owner: (!self.owner.is_null())
                .then(|| unsafe { text(self.owner) })
                .transpose()?
                .map(Into::into),
            ids: named[0].then_some((ObjectId(self.first_id), ObjectId(self.last_id))),
            layer: named[1].then_some(Layer(self.layer)),
            area: named[2].then(|| self.area.into()),
        })
    }
}

/// For a service or an operator: asks for the objects that pass a filter. They come in order of id, as the
/// `owned` of the answer's `scan`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_find(
    client: *mut Client,
    filter: *const Filter,
    request: *mut u64,
) -> Status {
    unsafe { ask(client, request, |_| Ok(Request::Find(one(filter)?.read()?))) }
}

/// The same as `meridian_set_parcel`, for only what is seen on one layer.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_set_parcel_on(
    client: *mut Client,
    layer: u32,
    area: *const Area,
    accounts: *const *const c_char,
    account_count: usize,
    request: *mut u64,
) -> Status {
    let accounts = Some((accounts, account_count));
    unsafe { ask(client, request, |_| rules::parcel(area, accounts, Some(Layer(layer)))) }
}

/// Ends such a parcel.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn meridian_free_parcel_on(
    client: *mut Client,
    layer: u32,
    area: *const Area,
    request: *mut u64,
) -> Status {
    unsafe { ask(client, request, |_| rules::parcel(area, None, Some(Layer(layer)))) }
}
