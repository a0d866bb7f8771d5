//! The built-in workloads. docs/testing/workloads.md describes each.
//!
//! Inside this module lengths are metres, as floats. They become millimetres as keys are made.

mod arena;
mod chatter;
mod churn;
mod city;
mod crowd;
mod fleet;
mod path;
mod people;
mod rooms;
mod site;
mod subscribers;

use std::{fmt, num::NonZeroU32, ops::Range};

use clap::ValueEnum;
use meridian_world::{Threshold, World};
use serde::{Deserialize, Serialize};

use self::{city::Pace, fleet::Joints, site::Site};
use crate::Script;

const REGION_M: f64 = 256.0;
const THRESHOLD: &str = "0.02";
const WARMUP_MS: u32 = 10_000;
const FANS: f64 = 20_000.0;
const MAX_OUTFIT: u8 = 64;

/// A built-in workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Workload {
    /// A busy evening, with about a quarter of all objects moving.
    City,
    /// Every avatar and nine objects in ten move ten times a second.
    Storm,
    /// The city, and traffic that shuttles over borders and through corners.
    Border,
    /// The city, and objects of 500 m that shuttle over borders.
    Giants,
    /// The city, and 20,000 fans and 50,000 objects in one region.
    Concert,
    /// The city, and every awkward thing that clients may do.
    Churn,
    /// The city, and 2,000 vehicles of 50 parts, which riders board and leave.
    Fleet,
    /// The fleet with nothing attached: every part and rider is moved by changes of its own.
    FleetLoose,
    /// The city, and a ferry of 200 parts that shuttles 100 riders over a border.
    Ferry,
    /// The concert, with all 70,000 moving ten times a second.
    Stampede,
    /// A city that becomes a storm with twice the avatars, and then calms down.
    Surge,
    /// Fans teleport into one region within ten seconds, and later leave as fast.
    CrowdSudden,
    /// Fans stand still, and then all at once start to mill about, surge forward, and jump on one beat.
    CrowdStill,
    /// Fans on both sides of a border.
    CrowdBorder,
    /// Fans around the point where four regions meet.
    CrowdCorner,
    /// Fans on the floors of one tower, a kilometre high.
    CrowdStacked,
    /// Fans within a metre of one spot.
    CrowdSpot,
    /// Fans in four crowds.
    CrowdSeveral,
    /// 40,000 seated fans, who nearly all see each other, and two dozen fast movers.
    Arena,
    /// A quiet evening: the city, with one avatar in ten and one object in fifty moving.
    Quiet,
}

/// How avatars and objects get along their routes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, ValueEnum, Serialize, Deserialize)]
pub enum Motion {
    /// In straight lines at even speeds, facing ahead, with exactly 100 ms between moves.
    #[default]
    Straight,
    /// People speed up, turn, stop, sidestep, jump, climb and look about, on uneven clocks. Objects are steered alike.
    Human,
}

impl Workload {
    fn has_fans(self) -> bool {
        use Workload::*;
        !matches!(
            self,
            City | Quiet | Storm | Border | Giants | Churn | Fleet | FleetLoose | Ferry | Surge
        )
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no workload is skipped").get_name())
    }
}

/// All that decides a built-in script. The same recipe always gives the same script.
#[derive(Clone, Copy, Debug, PartialEq, clap::Args, Serialize, Deserialize)]
pub struct Recipe {
    /// The workload.
    pub workload: Workload,
    /// The land's side, in regions. Population follows area [default: 8 for city, otherwise 4]
    #[arg(long, value_name = "N")]
    pub side: Option<u32>,
    /// Multiplies the population.
    #[arg(long, value_name = "F", default_value_t = 1.0)]
    pub scale: f64,
    /// Decides all chance.
    #[arg(long, value_name = "N", default_value_t = 1)]
    pub seed: u64,
    /// How long to run after the 10 s of warm-up [default: 150 for surge, otherwise 60]
    #[arg(long, value_name = "N")]
    pub seconds: Option<u32>,
    /// The avatars in a concert or crowd, whatever the scale [default: 20,000 times the scale, or 40,000 in the arena]
    #[arg(long, value_name = "N")]
    pub fans: Option<u32>,
    /// Log so many of those fans in each second of the timed part, and none before it.
    #[arg(long, value_name = "N")]
    pub fan_logins_per_s: Option<NonZeroU32>,
    /// How many avatars each chat once a second. In a concert or crowd they are fans.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub chatters: u32,
    /// Adds a service for each region, which subscribes to it.
    #[arg(long)]
    pub subscribers: bool,
    /// A coarser threshold for every avatar to ask for.
    #[arg(long, value_name = "DECIMAL")]
    pub own_threshold: Option<Threshold>,
    /// The most riders that a vehicle of the fleet has.
    #[arg(long, value_name = "N", default_value_t = fleet::SEATS)]
    pub riders: u8,
    /// How everything moves.
    #[arg(long, value_enum, default_value_t)]
    pub motion: Motion,
    /// Four avatars in five wear this many things.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub outfits: u8,
    /// Every avatar logs in with this many garments on.
    #[arg(long, value_name = "N", default_value_t = 0)]
    pub garments: u8,
    /// Gives an owner to every object that a service makes.
    #[arg(long)]
    pub owners: bool,
}

/// What is wrong with a recipe.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("{0}")]
pub struct RecipeError(&'static str);

impl Recipe {
    /// The workload at full size, with seed 1.
    pub fn new(workload: Workload) -> Self {
        Self {
            workload,
            side: None,
            scale: 1.0,
            seed: 1,
            seconds: None,
            fans: None,
            fan_logins_per_s: None,
            chatters: 0,
            subscribers: false,
            own_threshold: None,
            riders: fleet::SEATS,
            motion: Motion::Straight,
            outfits: 0,
            garments: 0,
            owners: false,
        }
    }

    /// Makes the script.
    pub fn generate(&self) -> Result<Script, RecipeError> {
        self.validate()?;
        let (side, duration_ms) = (self.side(), WARMUP_MS + self.timed_ms());
        let mut site = Site::new(side, self.scale, duration_ms, self.seed);
        self.populate(&mut site);
        let world = World {
            name: self.workload.to_string(),
            land: site.regions(),
            threshold: THRESHOLD.parse().expect("the threshold is a plain decimal"),
            avatar_grace_ms: World::DEFAULT_AVATAR_GRACE_MS,
        };
        Ok(Script { world, warmup_ms: WARMUP_MS, duration_ms, tracks: site.into_tracks() })
    }

    /// When `surge` is under its high load: all but the first and last tenth of the timed part.
    pub fn surge_ms(&self) -> Option<Range<u32>> {
        let tenth_ms = self.timed_ms() / 10;
        (self.workload == Workload::Surge).then(|| WARMUP_MS + tenth_ms..WARMUP_MS + 9 * tenth_ms)
    }

    fn side(&self) -> u32 {
        self.side.unwrap_or(if self.workload == Workload::City { 8 } else { 4 })
    }

    fn timed_ms(&self) -> u32 {
        let usual = if self.workload == Workload::Surge { 150 } else { 60 };
        self.seconds.unwrap_or(usual).saturating_mul(1000)
    }

    fn validate(&self) -> Result<(), RecipeError> {
        let require = |holds: bool, problem| holds.then_some(()).ok_or(RecipeError(problem));
        require((2..=64).contains(&self.side()), "--side runs from 2 to 64")?;
        require(self.scale > 0.0 && self.scale <= 100.0, "--scale is above 0, and at most 100")?;
        require((1..=86_400_000).contains(&self.timed_ms()), "--seconds runs from 1 to 86,400")?;
        require(
            self.fan_logins_per_s.is_none() || self.workload.has_fans(),
            "--fan-logins-per-s needs a concert or a crowd",
        )?;
        require(self.garments <= meridian_world::MAX_GARMENTS, "--garments is at most 40")?;
        require(self.outfits <= MAX_OUTFIT, "--outfits is at most 64")?;
        require(self.fans.is_none_or(|fans| fans <= 1_000_000), "--fans is at most 1,000,000")
    }

    fn populate(&self, site: &mut Site) {
        let pace = match self.workload {
            Workload::Storm => Pace::STORM,
            Workload::Quiet => Pace::QUIET,
            _ => Pace::EVENING,
        };
        city::populate(site, &Pace { surge_ms: self.surge_ms(), ..pace });
        let last_of_city = site.last_id();
        let usual_fans = if self.workload == Workload::Arena { arena::SEATS } else { FANS };
        let fans = self.fans.unwrap_or(site.scaled(usual_fans));
        match self.workload {
            Workload::City | Workload::Quiet | Workload::Storm | Workload::Surge => {}
            Workload::Border => city::add_shuttles(site),
            Workload::Giants => city::add_giants(site),
            Workload::Churn => churn::add(site),
            Workload::Fleet => fleet::add(site, self.riders, Joints::Attached),
            Workload::FleetLoose => fleet::add(site, self.riders, Joints::Loose),
            Workload::Ferry => fleet::add_ferry(site),
            Workload::Concert => crowd::add_concert(site, fans, |gait| gait),
            Workload::Stampede => crowd::add_concert(site, fans, path::Gait::hectic),
            Workload::CrowdSudden => crowd::add_sudden(site, fans),
            Workload::CrowdStill => crowd::add_still(site, fans),
            Workload::CrowdBorder => crowd::add_around(site, fans, [REGION_M, 1.5 * REGION_M]),
            Workload::CrowdCorner => crowd::add_around(site, fans, [REGION_M, REGION_M]),
            Workload::CrowdStacked => crowd::add_stacked(site, fans),
            Workload::CrowdSpot => crowd::add_spot(site, fans),
            Workload::CrowdSeveral => crowd::add_several(site, fans),
            Workload::Arena => arena::add(site, fans),
        }
        if let Some(per_s) = self.fan_logins_per_s {
            crowd::log_in_gradually(site, fans, per_s.get());
        }
        let is_fleet = matches!(self.workload, Workload::Fleet | Workload::FleetLoose);
        if is_fleet && self.riders > 0 {
            rooms::add_private(site);
        }
        if is_fleet {
            chatter::add_small_talk(site);
        }
        chatter::add_chat(site, self.chatters);
        self.own_threshold.into_iter().for_each(|it| rooms::add_threshold(site, it));
        if self.subscribers || is_fleet {
            subscribers::add_to_each_region(site);
        }
        // These casts have objects that must keep to their timetables, or to the millimetre.
        let is_staged = is_fleet || self.workload == Workload::Churn;
        let last_steered = if is_staged { last_of_city } else { site.last_id() };
        if self.outfits > 0 {
            people::dress(site, self.outfits);
        }
        if self.garments > 0 {
            people::put_on_garments(site, self.garments);
        }
        if self.owners {
            people::give_owners(site);
        }
        if self.motion == Motion::Human {
            people::make_human(site, last_steered, self.seed);
        }
    }
}
