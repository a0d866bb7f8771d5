//! How extras and their patches are stored, and sent between servers.
//!
//! Before format 10 each ended with an optional area, which is stored just as a [`Tail`]'s first two kinds
//! are. So older bytes need no conversion, and an object that uses none of the newer fields takes no more room.

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Area, Extras, ExtrasPatch, Outfit, RulesPatch, SharedRules};

#[derive(Serialize, Deserialize)]
enum Tail<T> {
    Nothing,
    Area(Area),
    More(Option<Area>, T),
}

impl<T: PartialEq> Tail<T> {
    fn new(area: Option<Area>, more: T, none: T) -> Self {
        if more == none { area.map_or(Self::Nothing, Self::Area) } else { Self::More(area, more) }
    }
}

impl<T: Default> Tail<T> {
    fn into_parts(self) -> (Option<Area>, T) {
        match self {
            Self::Nothing => (None, T::default()),
            Self::Area(area) => (Some(area), T::default()),
            Self::More(area, more) => (area, more),
        }
    }
}

impl Serialize for Extras {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { is_avatar, parent, properties, layer, control, settings, area, .. } = self;
        let more = (self.is_featured, self.acknowledges_moves, &self.outfit, &self.rules);
        let none = (false, false, const { &Outfit::NONE }, const { &SharedRules::NONE });
        let tail = Tail::new(*area, more, none);
        (is_avatar, parent, properties, layer, control, settings, tail).serialize(to)
    }
}

impl<'de> Deserialize<'de> for Extras {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (is_avatar, parent, properties, layer, control, settings, tail) =
            Deserialize::deserialize(from)?;
        let (area, (is_featured, acknowledges_moves, outfit, rules)) = Tail::into_parts(tail);
        Ok(Self {
            is_avatar,
            parent,
            properties,
            layer,
            control,
            settings,
            area,
            is_featured,
            acknowledges_moves,
            outfit,
            rules,
        })
    }
}

impl Serialize for ExtrasPatch {
    fn serialize<S: Serializer>(&self, to: S) -> Result<S::Ok, S::Error> {
        let Self { attachment, properties, max_property_bytes, layer, threshold, access, .. } =
            self;
        let no_rules = RulesPatch::default();
        let more = (self.is_featured, self.acknowledged_move, &self.outfit, &self.rules);
        let tail = Tail::new(self.area, more, (None, None, const { &Outfit::NONE }, &no_rules));
        (attachment, properties, max_property_bytes, layer, threshold, access, self.control, tail)
            .serialize(to)
    }
}

impl<'de> Deserialize<'de> for ExtrasPatch {
    fn deserialize<D: Deserializer<'de>>(from: D) -> Result<Self, D::Error> {
        let (attachment, properties, max_property_bytes, layer, threshold, access, control, tail) =
            Deserialize::deserialize(from)?;
        let (area, (is_featured, acknowledged_move, outfit, rules)) = Tail::into_parts(tail);
        Ok(Self {
            attachment,
            properties,
            max_property_bytes,
            layer,
            threshold,
            access,
            control,
            area,
            is_featured,
            acknowledged_move,
            outfit,
            rules,
        })
    }
}
