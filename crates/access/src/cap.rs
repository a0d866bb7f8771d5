//! Which cap a change is over.

use meridian_world::{Change, Edit, Layer, Properties};

use crate::{Caps, Grant};

/// One of the [`Caps`], with its value. Each message is written for the game's developer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Cap {
    #[error("a player's avatar has a size of at least {0} mm (--min-avatar-size)")]
    LeastAvatarSize(u32),
    #[error("a player's avatar or object has a size of at most {0} mm (--max-size)")]
    Size(u32),
    #[error("a player's avatar has a size of at most {0} mm (--giant-size)")]
    GiantAvatar(u32),
    #[error("only the first {0} of a player's ids may be over {1} mm in size (--max-giants)")]
    Giants(u64, u32),
    #[error("a player creates objects with only the first {0} of its ids (--max-objects)")]
    Objects(u64),
    #[error("a player puts at most {0} bytes of properties on an object (--max-property-bytes)")]
    PropertyBytes(u32),
    #[error("a player hangs at most {0} objects from its avatar or an object (--max-carried)")]
    Carried(u32),
    #[error(
        "a move at over {0} mm/s is a teleport, and a player earns one each {1} s (--max-speed, --teleport-gap)"
    )]
    Speed(u32, u32),
}

impl Caps {
    /// The cap that a player's change is over, of those that need nothing of the object's state.
    pub(crate) fn exceeded_by(&self, change: &Change, grant: &Grant) -> Option<Cap> {
        let (edit, rank) = (&change.edit, grant.rank_of(change.id));
        // An object that the player has been given counts as the last of its ids.
        let rank = (grant.avatar != Some(change.id)).then_some(rank.unwrap_or(u64::MAX));
        let is_one_too_many = |most: &u64| matches!(edit, Edit::Create(..)) && rank >= Some(*most);
        let is_of_camera = |size_mm: &u32| *size_mm == 1 && edit.layer() == Some(Layer::CAMERA);
        let size_mm = edit.size_mm().filter(|it| rank.is_some() || !is_of_camera(it));
        let property_bytes = edit.properties().map_or(0, Properties::bytes);
        let is_overfull = |most: &u32| property_bytes > *most as usize;
        (self.objects.filter(is_one_too_many).map(Cap::Objects))
            .or_else(|| self.exceeded_by_size(size_mm?, rank))
            .or(self.property_bytes.filter(is_overfull).map(Cap::PropertyBytes))
    }

    /// An object has a `rank` among its player's ids, and an avatar has none.
    fn exceeded_by_size(&self, size_mm: u32, rank: Option<u64>) -> Option<Cap> {
        let giant = self.giant_size_mm.filter(|&most| size_mm > most);
        let for_its_kind = match rank {
            Some(rank) => {
                giant.filter(|_| rank >= self.giants).map(|it| Cap::Giants(self.giants, it))
            }
            None => {
                let tiny = self.least_avatar_size_mm.filter(|&least| size_mm < least);
                tiny.map(Cap::LeastAvatarSize).or(giant.map(Cap::GiantAvatar))
            }
        };
        for_its_kind.or(self.size_mm.filter(|&most| size_mm > most).map(Cap::Size))
    }

    /// Says which cap a player's change was refused for.
    ///
    /// A region judges three of them, and doesn't say which. Few changes could be over more than one
    /// of those, and then each is named.
    pub fn explain_refusal(&self, change: &Change, grant: &Grant) -> String {
        if let Some(cap) = self.exceeded_by(change, grant) {
            return cap.to_string();
        }
        let (moves, adds_properties) = match &change.edit {
            Edit::Update(patch) => {
                let extras = change.edit.extras_patch();
                let is_rehung = extras.is_some_and(|it| it.attachment != Default::default());
                let moves = is_rehung || patch.place.is_some() || patch.rotation.is_some();
                (moves, extras.is_some_and(|it| !it.properties.is_empty()))
            }
            edit => (!matches!(edit, Edit::Create(..)), false),
        };
        let speed = self.speed_mm_per_s.map(|it| Cap::Speed(it.get(), self.teleport_gap_s));
        let suspects = [
            self.carried.filter(|_| change.edit.parent().is_some()).map(Cap::Carried),
            self.property_bytes.filter(|_| adds_properties).map(Cap::PropertyBytes),
            speed.filter(|_| moves || !adds_properties && change.edit.parent().is_none()),
        ];
        Vec::from_iter(suspects.iter().flatten().map(Cap::to_string)).join("; or else ")
    }
}
