//! Two players on regions too large to know each other's parcels, for stories about a game's rules.

use std::num::NonZeroU32;

use meridian_region::{Answer, Operation, Pace, Player, Region, RulingCopy};
use meridian_world::{
    Area, ControlChange, Data, Edit, Extras, ExtrasPatch, Garment, Land, Movement, Object,
    ObjectId, Offset, Outfit, Parcel, Patch, Place, Pose, Refusal, Rotation, Ruling, SavedRule,
    Stamp, Tenure,
};

use super::{stage::*, *};

pub const WIDE: Land = Land { region_side_mm: 1_000_000, ..LAND };
pub const ADA: u64 = 100;
pub const BOB: u64 = 200;
/// The town's, and not a player's.
pub const GEM: u64 = 5;
pub const HALTED: Movement = Movement { top_speed_mm_per_s: Some(0), forbids_teleports: false };
pub const WALKING: Movement = Movement { top_speed_mm_per_s: Some(1000), forbids_teleports: true };

/// Ada, Bob and a gem are 100 m from the western edge.
pub struct Town {
    pub stage: Stage,
    pub second: u64,
    pub has_caps: bool,
}

impl Town {
    pub fn new() -> Self {
        let regions = WIDE.regions().map(|id| Region::new(id, WIDE)).collect();
        let mut town = Self {
            stage: Stage { regions, sequence: 0, player: None },
            second: 1000,
            has_caps: true,
        };
        town.service(GEM, create(100));
        [ADA, BOB].into_iter().for_each(|it| town.by(it, it, login(100)).unwrap());
        town
    }

    /// A player, under the cluster's caps of 10 m/s and a teleport each second.
    pub fn player(&self, avatar: u64) -> Player {
        let pace = Pace {
            at: Stamp(self.second * 1_000_000),
            waited_us: 0,
            held_up_ms: 0,
            speed_mm_per_s: NonZeroU32::new(10_000).unwrap(),
            teleport_gap_s: 1,
            teleport_burst: NonZeroU32::new(10).unwrap(),
        };
        Player {
            avatar: Some(ObjectId(avatar)),
            objects: Some((ObjectId(avatar + 1), ObjectId(avatar + 20))),
            account: Some(if avatar == ADA { "ada" } else { "bob" }.into()),
            pace: self.has_caps.then_some(pace),
            threshold: "0.02".parse().ok(),
            ..Player::default()
        }
    }

    pub fn by(&mut self, avatar: u64, id: u64, edit: Edit) -> Result<(), Refusal> {
        self.stage.player = Some(self.player(avatar));
        let outcome = self.edit(id, edit);
        self.stage.player = None;
        outcome
    }

    /// Each change is followed by a restart of every region from its snapshot.
    pub fn edit(&mut self, id: u64, edit: Edit) -> Result<(), Refusal> {
        let outcome = self.stage.edit(id, edit);
        for region in &mut self.stage.regions {
            region.check_invariants();
            let restored = Region::restore(&region.snapshot());
            assert!(restored == *region);
            *region = restored;
        }
        outcome
    }

    #[track_caller]
    pub fn service(&mut self, id: u64, edit: Edit) {
        self.edit(id, edit).unwrap();
    }

    pub fn as_holder(&mut self, id: u64, mut patch: Patch) -> Result<(), Refusal> {
        let control = self.read(id).data.extras().control;
        let tenure = Tenure { avatar: control.holder.unwrap(), term: control.term };
        patch.extras.get_or_insert_default().control = Some(ControlChange::Use(tenure));
        self.by(tenure.avatar.0, id, Edit::Update(patch))
    }

    /// Sends a ruling to every region, and returns whether all took it.
    pub fn rule(&mut self, writer: u64, stamp: u64, ruling: Ruling) -> bool {
        self.send(writer, RulingCopy { ruling, stamp: Stamp(stamp) })
    }

    pub fn send(&mut self, writer: u64, copy: RulingCopy) -> bool {
        let operation = Operation::Rule(copy.into());
        let regions = self.stage.regions.iter_mut();
        let answers = Vec::from_iter(regions.map(|it| serve_now(it, writer, operation.clone())));
        answers.iter().all(|it| *it == Answer::Ruled(true))
    }

    /// Gives Bob the 20 m from `x_m` on.
    pub fn give_bob(&mut self, x_m: u32) {
        assert!(self.rule(2, 1, parcel(x_m, Some(&["bob"]))));
    }

    pub fn read(&self, id: u64) -> Object {
        self.stage.find(id).unwrap().1
    }

    pub fn x_m(&self, id: u64) -> u32 {
        let object = self.read(id);
        assert_eq!(object.data.parent(), None);
        object.pose.place.x / 1000
    }

    pub fn rules(&self) -> Vec<SavedRule> {
        self.stage.regions.iter().flat_map(|it| scan(it).rules).collect()
    }

    pub fn expire(&mut self, avatar: u64) {
        for at in (0..self.stage.regions.len()).cycle().take(30) {
            commit(&mut self.stage.regions[at], &absence_of(ObjectId(avatar)));
        }
        settle(&mut self.stage.regions);
        assert_eq!(self.stage.find(avatar), None);
    }
}

pub fn pose(x_m: u32) -> Pose {
    Pose { place: Place::new(x_m * 1000, 50_000, 0), size_mm: 100, ..Pose::default() }
}

pub fn create(x_m: u32) -> Edit {
    Edit::Create(pose(x_m), Data::default())
}

pub fn login(x_m: u32) -> Edit {
    Edit::Login(pose(x_m), Data::default())
}

pub fn login_with(extras: Extras) -> Edit {
    Edit::Login(pose(100), Data::default().with_extras(extras))
}

pub fn to(x_m: u32) -> Patch {
    Patch { place: Some(pose(x_m).place), ..Patch::default() }
}

pub fn go(x_m: u32) -> Edit {
    Edit::Update(to(x_m))
}

pub fn hang(parent: u64, x_m: i32) -> Edit {
    let offset = Offset::new(x_m * 1000, 0, 0);
    Edit::Update(Patch::attach_at(ObjectId(parent), offset, Rotation::default()))
}

pub fn extras(edit: impl FnOnce(&mut ExtrasPatch)) -> Edit {
    let mut extras = ExtrasPatch::default();
    edit(&mut extras);
    Edit::Update(extras.into())
}

pub fn sell_to(account: Option<&str>) -> Edit {
    extras(|it| it.rules.owner = Some(account.map(Into::into)))
}

pub fn limit(movement: Movement) -> Edit {
    extras(|it| it.rules.movement = Some(movement))
}

pub fn lend_to(avatar: u64) -> Edit {
    let set = ControlChange::Set { holder: Some(ObjectId(avatar)), is_claimable: false };
    extras(|it| it.control = Some(set))
}

pub fn property(number: u8, value: &[u8]) -> Edit {
    Edit::Update(Patch::of_properties([(number, value)]))
}

pub fn outfit(slots: impl IntoIterator<Item = u8>, bytes: usize) -> Outfit {
    let garment = Garment { size_mm: 300, data: vec![1; bytes][..].into(), ..Garment::default() };
    slots.into_iter().map(|slot| (slot, garment.clone())).collect()
}

pub fn parcel(x_m: u32, accounts: Option<&[&str]>) -> Ruling {
    let area = Area { min: [x_m * 1000, 40_000], max: [x_m * 1000 + 20_000, 60_000] };
    let accounts = accounts.map(|all| all.iter().map(|&it| it.into()).collect());
    Ruling::Parcel(Parcel { area, accounts, only_layer: None })
}
