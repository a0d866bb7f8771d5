//! Three regions that deliver every handoff at once, for stories about groups.

use meridian_region::{Answer, Lead, Operation, Player, Region};
use meridian_world::{
    Data, Edit, Object, ObjectId, Offset, Patch, Place, Pose, Refusal, RegionId, Rotation,
};

use super::*;

pub const CART: u64 = 1000;
pub const NORTH: Rotation = Rotation { yaw: 16_384, pitch: 0, roll: 0 };

/// Three regions, and a gateway that looks for each parent that it is asked for.
#[derive(Clone)]
pub struct Stage {
    pub regions: Vec<Region>,
    pub sequence: u64,
    /// Whose changes they are, if not a service's.
    pub player: Option<Player>,
}

impl Stage {
    /// With a cart at (1500, 500, 0), in the region [`B`], which faces north.
    pub fn new() -> Self {
        let mut stage = Self { regions: regions(), sequence: 0, player: None };
        let pose = Pose { place: Place::new(1500, 500, 0), size_mm: 100, rotation: NORTH };
        stage.edit(CART, Edit::Create(pose, Data::default())).unwrap();
        stage
    }

    pub fn edit(&mut self, id: u64, edit: Edit) -> Result<(), Refusal> {
        self.sequence += 1;
        let mut lead = Lead::Unknown;
        loop {
            let (writer, operation) = self.request(id, edit.clone(), lead);
            match serve(&mut self.regions, writer, operation) {
                Answer::Changed(outcome, _) => return outcome.map(drop),
                Answer::Seek(parent) => {
                    let found = self.find(parent.0).map(|(region, _)| Lead::In(region));
                    lead = found.unwrap_or(Lead::Refused(Refusal::UnknownParent));
                }
                answer => assert!(matches!(answer, Answer::Forwarded(_)), "{answer:?}"),
            }
        }
    }

    /// The writer and the operation of the change that has the present sequence number.
    pub fn request(&self, id: u64, edit: Edit, lead: Lead) -> (u64, Operation) {
        let mut operation = change_to(ObjectId(id), self.sequence, edit, lead);
        let Operation::Change(it) = &mut operation else { unreachable!() };
        let avatar = self.player.as_ref().and_then(|player| player.avatar);
        it.as_avatar |= avatar == Some(ObjectId(id));
        it.asker = self.player.clone().into();
        (avatar.map_or(2, |avatar| 2 * avatar.0 + 1), operation)
    }

    pub fn update(&mut self, id: u64, patch: Patch) -> Result<(), Refusal> {
        self.edit(id, Edit::Update(patch))
    }

    /// Makes an object that is `x_mm` ahead of its parent.
    pub fn hang(&mut self, id: u64, parent: u64, x_mm: i32) -> Result<(), Refusal> {
        let pose = Pose { place: Offset::new(x_mm, 0, 0).into(), ..pose_in(A) };
        self.edit(id, Edit::Create(pose, Data::default().with_parent(Some(ObjectId(parent)))))
    }

    pub fn board(&mut self, avatar: u64, parent: u64) -> Result<(), Refusal> {
        self.edit(avatar, Edit::Login(pose_in(B), Data::default()))?;
        self.update(avatar, Patch::attach(ObjectId(parent)))
    }

    pub fn find(&self, id: u64) -> Option<(RegionId, Object)> {
        let owned =
            self.regions.iter().flat_map(|it| scan(it).owned.into_iter().map(|o| (it.id(), o)));
        owned.into_iter().find(|(_, object)| object.id.0 == id)
    }

    /// An object's region, its parent or 0, and its x and y, which are relative to any parent.
    pub fn at(&self, id: u64) -> Option<(RegionId, u64, [i32; 2])> {
        let (region, Object { pose, data, .. }) = self.find(id)?;
        let Offset { x, y, .. } = pose.place.into();
        Some((region, data.parent().map_or(0, |it| it.0), [x, y]))
    }
}
