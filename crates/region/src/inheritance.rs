//! What an avatar's next login gets from its last one, and from the services that have updated it in between.

use meridian_world::{
    Blob, Data, Edit, Extras, ExtrasPatch, Land, Lasting, Layer, MAX_PROPERTIES, Movement,
    ObjectRules, Outfit, Patch, Place, Pledge, Pose, Properties, Refusal, Reserved, SavedAvatar,
    SavedField, Stamp,
};
use serde::{Deserialize, Serialize};

use crate::{forest::Forest, plan::State, pledge, record::Record, request::Attempt};

/// The size that a camera names, which has none.
const CAMERA_SIZE_MM: u32 = 1;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "Stored", into = "Stored")]
pub(crate) struct Inheritance {
    /// Its rules, and the values that they protect. Each value lasts as long as its rule.
    protected: SavedAvatar,
    /// The values that services have set since its logout, with no rules. They last until its player logs in.
    pending: SavedAvatar,
}

#[derive(Serialize, Deserialize)]
struct Stored {
    protected: (Reserved, Movement, Option<Place>, Option<u32>, Blob, Properties, Outfit),
    pending: SavedAvatar,
}

impl Inheritance {
    /// That of the avatar with this `record`, which has `pose` in the world if it is logged in.
    pub fn of(record: &Record, pose: Option<Pose>) -> Self {
        let saved = record.saved.inheritance().cloned().unwrap_or_default();
        let Some((body, pose)) = record.body.as_ref().zip(pose) else { return saved };
        let mut protected = SavedAvatar::of(pose, &body.data).unwrap_or_default();
        protected.size_mm.take_if(|_| !has_size(pose, &body.data));
        protected.place = protected.place.map(|own| saved.protected.place.unwrap_or(own));
        Self { protected, ..saved }
    }

    /// That which a login gets.
    pub fn at_login(attempt: Attempt, forest: &Forest, land: &Land) -> Self {
        Self::of(&forest[attempt.id()], forest.world_pose(attempt.id(), land))
    }

    /// That of a logged-out avatar with this `record`, once a service has made such an update at `date`.
    pub fn after(record: &Record, patch: &Patch, date: Stamp) -> Result<Self, Refusal> {
        let before = Self::of(record, None);
        let mut whole = before.whole().after(patch);
        whole.properties.validate().and(whole.outfit.validate())?;
        let pending = before.pending_after(patch, date);
        whole.place = whole.place.or_else(|| record.gait.as_ref()?.last_place);
        // A protected field needs no note of what has been cleared from it.
        let (mut properties, mut outfit) = (Properties::NONE, Outfit::NONE);
        properties.apply(&whole.properties);
        outfit.apply(&whole.outfit);
        let protected = SavedAvatar { properties, outfit, ..whole }.protected();
        let after = Self { protected: protected.unwrap_or_default(), pending };
        // A rule that is lifted may have hidden a longer value.
        after.check_room().map(|()| after)
    }

    /// What a logout would leave, if a change to the values of an avatar leaves it in this `state` while other values await its
    /// player. That is so only while a service is logged in as it.
    #[inline]
    pub fn left_by(state: &State, record: &Record) -> Option<Self> {
        let data = state.data.as_ref()?;
        let pending = state.saved.as_ref().unwrap_or(&record.saved).inheritance()?.pending.clone();
        Some(Self { protected: SavedAvatar::of(state.pose, data).unwrap_or_default(), pending })
    }

    /// Fails unless all of it would fit one object. No login could take it otherwise, and no import.
    pub fn check_room(&self) -> Result<(), Refusal> {
        let whole = self.whole();
        whole.properties.validate().and(whole.outfit.validate())
    }

    /// The same once an avatar that a service is logged in as has been updated. An older value must not undo that.
    pub fn following(self, patch: &Patch, date: Stamp) -> Result<Self, Refusal> {
        let pending = self.pending_after(patch, date);
        pending.properties.validate().and(pending.outfit.validate())?;
        Ok(Self { pending, ..self })
    }

    fn pending_after(&self, patch: &Patch, date: Stamp) -> SavedAvatar {
        let (reserved, movement) = (Reserved::NONE, Movement::NONE);
        let mut named = SavedAvatar { reserved, movement, ..SavedAvatar::default().after(patch) };
        if !patch.extras.as_ref().is_some_and(|it| it.rules.is_for_avatar) {
            named = named.with_only(|it| it != SavedField::Place && has(&self.pending, it));
        }
        overlaid(&self.pending, &named.dated(date, |_| date), self.saved_at())
    }

    /// The date of the newest value that awaits the player, or 0 if none does.
    pub fn saved_at(&self) -> Stamp {
        self.pending.lasting.saved_at
    }

    /// All of it. Where a field is protected, that has the last word.
    pub fn whole(&self) -> SavedAvatar {
        let (reserved, pending) = (self.protected.reserved, self.pending.clone());
        let properties = pending.properties.iter().filter(|it| !reserved.has_property(it.0));
        let unprotected = SavedAvatar {
            data: pending.data.filter(|_| !reserved.data),
            properties: properties.collect(),
            outfit: if reserved.outfit { Outfit::NONE } else { pending.outfit },
            ..pending
        };
        let (data, place) = (self.protected.data.clone(), self.place());
        unprotected.after(&Patch { data, place, ..self.protected.to_patch() })
    }

    /// The same, as scans and cuts list it.
    pub fn listed(&self) -> SavedAvatar {
        let whole = self.whole();
        SavedAvatar { lasting: Lasting::of(&whole, &self.pending), ..whole }
    }

    /// The same, in which the `earlier` one's pending values are laid over a backup's. The login that gets them is past
    /// all that the backup had, which was `saved_at` that date.
    pub fn with_pending(self, of_backup: SavedAvatar, saved_at: Stamp, earlier: &Self) -> Self {
        Self { pending: overlaid(&of_backup, &earlier.pending, saved_at), ..self }
    }

    /// Where its player's login puts the avatar, whatever place or parent that names. A service's login must name a place, so
    /// that doesn't outrank one which was saved for the player.
    pub fn place(&self) -> Option<Place> {
        self.pending.place.or(self.protected.place)
    }

    /// What is still to be saved while a service is logged in as the avatar. That login moves no player who may not teleport.
    pub fn for_its_player(self) -> Self {
        let protected = SavedAvatar { place: self.protected.place, ..SavedAvatar::default() };
        Self { protected, ..self }
    }

    /// Whether it does more than clear values.
    pub fn gives_anything(&self) -> bool {
        self.protected != SavedAvatar::default() || self.pending.gives_anything()
    }

    pub fn carried_bytes(&self) -> usize {
        self.protected.carried_bytes() + self.pending.carried_bytes()
    }

    /// Whether one that has come from another server is safe to work with on `land`.
    pub fn fits(&self, land: &Land) -> bool {
        self.protected.place.iter().chain(&self.pending.place).all(|&place| land.contains(place))
    }

    /// Gives it to the `state` that a login makes. A service's login gets only what it doesn't name itself.
    pub fn pass_to(
        &self,
        state: &mut State,
        login: Attempt,
        pledge: Option<&Pledge>,
    ) -> Result<(), Refusal> {
        if *self == Self::default() {
            return Ok(());
        }
        let State { version, pose, data, .. } = state;
        let (data, whole) = (data.as_mut().expect("a login sets the data"), self.whole());
        data.edit_extras(|it| it.rules.edit(|named| fill_in(named, &whole)));
        if login.player().is_some() {
            whole.impose_on(&mut pose.size_mm, data);
            data.edit_extras(|extras| {
                whole.make_room_in(extras);
                if let Some(patch) = pledge.and_then(|it| it.part.patch.extras.as_ref()) {
                    make_room_for(&patch.properties, &whole, extras);
                }
            });
            if let Some(place) = whole.place {
                pose.place = place;
                data.edit_extras(|extras| extras.parent = None);
            }
            // Or the game's first move, from where it meant to log in, would undo the service's.
            if self.pending.place.is_some() && data.extras().acknowledges_moves {
                data.edit_extras(|it| it.rules.edit(|it| it.unacknowledged_move = Some(*version)));
            }
        } else {
            whole.after(&named_by(*pose, data)).impose_on(&mut pose.size_mm, data);
        }
        data.extras().validate()
    }
}

/// Where a player's login puts an avatar that may not teleport, or that a service has moved since its logout.
pub(crate) fn pinned_place(attempt: Attempt, forest: &Forest, land: &Land) -> Option<Place> {
    attempt.player().filter(|_| matches!(attempt.edit(), Edit::Login(..)))?;
    Inheritance::at_login(attempt, forest, land).place()
}

/// Leaves out more of a login's own properties, the highest first, until the `pledged` ones would fit too.
fn make_room_for(
    pledged: &Properties,
    saved: &SavedAvatar,
    Extras { properties, .. }: &mut Extras,
) {
    for number in (0..MAX_PROPERTIES).rev().filter(|&it| saved.properties.get(it).is_empty()) {
        if pledge::fits(properties, pledged) {
            break;
        }
        *properties = properties.iter().filter(|it| it.0 != number).collect();
    }
}

/// Two sets of pending values as one, in which each value keeps its date.
fn overlaid(below: &SavedAvatar, above: &SavedAvatar, newest: Stamp) -> SavedAvatar {
    let source = |field| if has(above, field) { above } else { below };
    let newest = newest.max(above.lasting.saved_at);
    below
        .clone()
        .after(&above.to_patch())
        .dated(newest, |field| source(field).lasting.date_of(field))
}

fn has(saved: &SavedAvatar, field: SavedField) -> bool {
    saved.fields().any(|it| it == field)
}

/// Gives a login each kind of rule that it hasn't `named`.
fn fill_in(named: &mut ObjectRules, saved: &SavedAvatar) {
    if named.reserved == Reserved::NONE {
        named.reserved = saved.reserved;
    }
    if named.movement == Movement::NONE {
        named.movement = saved.movement;
    }
}

/// The values that a login names, as an update.
fn named_by(pose: Pose, data: &Data) -> Patch {
    let (properties, outfit) = (data.extras().properties.clone(), data.extras().outfit.clone());
    Patch {
        size_mm: has_size(pose, data).then_some(pose.size_mm),
        data: Some(data.bytes().clone()).filter(|it| !it.is_empty()),
        ..ExtrasPatch { properties, outfit, ..Default::default() }.into()
    }
}

fn has_size(pose: Pose, data: &Data) -> bool {
    (pose.size_mm, data.extras().layer) != (CAMERA_SIZE_MM, Layer::CAMERA)
}

impl From<Stored> for Inheritance {
    fn from(Stored { protected, pending }: Stored) -> Self {
        let (reserved, movement, place, size_mm, data, properties, outfit) = protected;
        let data = Some(data).filter(|it| !it.is_empty());
        let protected = SavedAvatar {
            reserved,
            movement,
            place,
            size_mm,
            data,
            properties,
            outfit,
            lasting: Lasting::default(),
        };
        Self { protected, pending }
    }
}

impl From<Inheritance> for Stored {
    fn from(Inheritance { protected, pending }: Inheritance) -> Self {
        let SavedAvatar { reserved, movement, place, size_mm, data, properties, outfit, .. } =
            protected;
        let data = data.unwrap_or_default();
        Self { protected: (reserved, movement, place, size_mm, data, properties, outfit), pending }
    }
}
