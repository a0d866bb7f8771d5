//! Short ways for a test to say what a town's guests do.

use meridian_access::{Grant, Role};
use meridian_client::Event;
use meridian_world::{
    Change, Data, Edit, Extras, Layer, ObjectId, Offset, Outcome, Patch, Place, Pose,
};

use crate::town::{Town, session};

pub const SERVICE: usize = 0;

impl Town {
    /// A town with nothing going on, whose players may go at any speed.
    pub fn quiet() -> Self {
        let mut town = Self::with(|settings| settings.caps.speed_mm_per_s = None);
        town.guests.truncate(1);
        town.run(20);
        town
    }

    pub fn run(&mut self, steps: usize) {
        (0..steps).for_each(|_| self.step());
    }

    /// Adds a guest, and returns its number. It has yet to log in.
    pub fn invite(&mut self, grant: Grant) -> usize {
        self.admit(session(grant, self.now));
        self.guests.len() - 1
    }

    pub fn submit(&mut self, guest: usize, id: ObjectId, edit: Edit) {
        self.guests[guest].session.submit(Change { id, edit, expected: None }).unwrap();
    }

    /// The answers that a guest has had since the last call.
    pub fn answers(&mut self, guest: usize) -> Vec<Outcome> {
        let events = std::iter::from_fn(|| self.guests[guest].session.poll_event());
        let outcome = |event| match event {
            Event::Answered { outcome, .. } => Some(outcome),
            _ => None,
        };
        events.filter_map(outcome).collect()
    }
}

/// A player's, with the nine ids after its avatar's.
pub fn grant_of(avatar: ObjectId) -> Grant {
    let objects = Some((ObjectId(avatar.0 + 1), ObjectId(avatar.0 + 9)));
    Grant { avatar: Some(avatar), objects, ..Grant::new(avatar.to_string(), Role::Player) }
}

pub fn move_to(place: Place) -> Edit {
    Edit::Update(Patch { place: Some(place), ..Patch::default() })
}

pub fn on_layer(layer: Layer) -> Data {
    Data::default().with_extras(Extras { layer, ..Extras::NONE })
}

/// Creates a small object that hangs from `parent`.
pub fn create_on(parent: ObjectId) -> Edit {
    let pose = Pose { place: Offset::default().into(), size_mm: 500, ..Pose::default() };
    Edit::Create(pose, Data::default().with_extras(Extras { parent: Some(parent), ..Extras::NONE }))
}
