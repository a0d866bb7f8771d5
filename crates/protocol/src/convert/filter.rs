//! Between the world's filter and the schema's.

use meridian_world::{Account, Filter, Layer, ObjectId};

use crate::wire::{self, filter::Ids};

impl From<&Filter> for wire::Filter {
    fn from(Filter { owner, ids, layer, area }: &Filter) -> Self {
        Self {
            owner: owner.as_ref().map(Account::to_string),
            ids: ids.map(|(first, last)| Ids { first: first.0, last: last.0 }),
            layer: layer.map(|it| it.0),
            area: area.map(Into::into),
        }
    }
}

impl From<wire::Filter> for Filter {
    fn from(wire::Filter { owner, ids, layer, area }: wire::Filter) -> Self {
        Self {
            owner: owner.as_deref().map(Account::from),
            ids: ids.map(|Ids { first, last }| (ObjectId(first), ObjectId(last))),
            layer: layer.map(Layer),
            area: area.map(Into::into),
        }
    }
}
