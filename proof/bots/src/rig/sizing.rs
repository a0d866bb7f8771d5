//! The machines that a script needs.

use std::{collections::BTreeMap, fmt, time::Duration};

use meridian_placement::Site;
use meridian_workloads::{Links, Script};
use meridian_world::{HashSet, ServerId};

use super::Crossings;
use crate::{
    Witnesses,
    assignment::{self, CHANGES_PER_S_A_WORKER, WITNESSES_A_WORKER, changes_per_s},
    casts::{Cast, Casts},
    short,
};

// These leave a machine under half busy. journal/the-rig.md has the runs behind them.
const CORES_OF_ANY_MACHINE: f64 = 1.7;
const AVATARS_A_CORE: f64 = 625.0;
const CHANGES_PER_S_A_CORE: f64 = 90_000.0;
/// What a crowd adds to a server that helps with it, with the tunnel that carries the fans' frames.
const CORES_FOR_HELPING: f64 = 2.5;
/// The emptiest servers are asked to help. So many times the team are made ready for that.
const READY_FOR_EACH_HELPER: usize = 2;
// What a server counts its work as: see docs/operating/sizing.md. An avatar comes with its part of the city.
const SEATS_AN_AVATAR: f64 = 1.4;
const SEATS_A_FAN: f64 = 1.55;
const OBJECTS_A_SEAT: f64 = 150.0;
/// A server has room for so many times its own city, so that it asks for no help with that.
const SEATS_OVER_OWN: f64 = 1.5;
/// The smallest machine has as many as if it had so many cores for avatars.
const LEAST_CORES_FOR_AVATARS: f64 = 1.0;
const CHECKERS_CORES: usize = 8;
/// When a server fails, all its viewers dial three others at once, and that wants every core.
const VIEWERS_A_WORKER: usize = 250;
/// A crowded viewer's budget.
const BYTES_PER_S_A_FAN: f64 = 70_000.0;
/// Of a network's bytes, fans get this share. The rest is for bursts, and for the crowd's feed.
const FANS_SHARE_OF_BYTES: f64 = 2.0 / 3.0;
/// Each way: frames or moves, and acknowledgements.
const PACKETS_PER_S_A_VIEWER: f64 = 25.0;
const PEER_PACKETS_PER_S: f64 = 6000.0;
/// About one shared machine in four loses a tenth of its CPU in the probe. Those are most of the
/// ones that then spoil a run.
const SPARE_FOR_EACH: usize = 3;
/// What the checker keeps of each change, on disk and in memory, and of each object.
const DISK_BYTES_A_CHANGE: f64 = 25.0;
const MEMORY_BYTES_A_CHANGE: f64 = 20.0;
const MEMORY_BYTES_AN_OBJECT: f64 = 1200.0;
const MEMORY_BYTES_A_CORE: f64 = 0.7e9;

/// What one machine can have and carry.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Cores.
    pub cores: usize,
    /// Packets a second, in and out together.
    pub packets_per_s: u32,
    /// Megabytes a second, each way.
    pub mb_per_s: u32,
}

/// The work of one machine.
#[derive(Clone, Copy, Debug)]
pub(super) struct Duty {
    pub cores: f64,
    pub workers: usize,
    /// The most seats that its server may have, if its network limits those.
    seats_for_network: Option<u32>,
}

impl Duty {
    /// Its server's `--seats`, on a machine of so many `cores`. The server would count the bots' cores as its own.
    pub fn seats_on(self, cores: usize) -> u32 {
        let for_avatars = (cores as f64 - CORES_OF_ANY_MACHINE).max(LEAST_CORES_FOR_AVATARS);
        let seats = (for_avatars * AVATARS_A_CORE * SEATS_AN_AVATAR) as u32;
        seats.min(self.seats_for_network.unwrap_or(seats))
    }
}

/// The duties of a run: one for each server, and then those that play its crowds.
#[derive(Debug)]
pub struct Sizing {
    pub(super) duties: Vec<Duty>,
    pub(super) players_delay: Duration,
    limits: Limits,
    servers: usize,
    fans: usize,
    /// For the busiest machine, without a crowd or a fault.
    packets_per_s: f64,
    changes: f64,
    objects: usize,
}

impl Sizing {
    /// For `script` on so many `servers`, with its players behind `links`.
    pub fn new(script: &Script, servers: usize, links: Links, limits: Limits) -> Self {
        let homes = first_owners(script, servers);
        let casts =
            Casts::new(script, assignment::cast_of(script, &HashSet::default()), &homes, servers);
        let fans = casts.fans();
        let casts = casts.finish(fans.div_ceil(fans_a_machine(limits)));
        // No machine gets over twice the mean.
        let witnesses = 2.0 * Witnesses::usual(servers).0 as f64 / servers as f64;
        let duty = |cast: &Cast| {
            let changes = changes_per_s(script, cast.objects.iter().copied().flatten());
            let cores = CORES_OF_ANY_MACHINE
                + cast.viewers.len() as f64 / AVATARS_A_CORE
                + changes / CHANGES_PER_S_A_CORE;
            let workers = (changes / CHANGES_PER_S_A_WORKER).ceil().max(1.0) as usize
                + cast.viewers.len().div_ceil(VIEWERS_A_WORKER).clamp(1, limits.cores)
                + (witnesses / WITNESSES_A_WORKER).ceil() as usize;
            Duty { cores, workers, seats_for_network: None }
        };
        let mut duties = Vec::from_iter(casts.iter().map(duty));
        if fans > 0 {
            prepare_for_crowd(
                &mut duties[..servers],
                &casts[..servers],
                fans,
                fans_a_machine(limits),
            );
        }
        let players_delay = Crossings::players_delay(links);
        Self {
            duties,
            players_delay,
            limits,
            servers,
            fans,
            packets_per_s: most_packets_per_s(script, &casts[..servers], &homes, players_delay),
            changes: changes_per_s(script, script.tracks.iter()) * f64::from(script.duration_ms)
                / 1000.0,
            objects: script.tracks.len(),
        }
    }

    /// How many machines of each size have duties.
    fn sizes(&self) -> BTreeMap<usize, usize> {
        let mut sizes = BTreeMap::new();
        for duty in &self.duties {
            *sizes.entry((duty.cores.ceil() as usize).min(self.limits.cores)).or_default() += 1;
        }
        sizes
    }

    fn write_machines(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let checkers_cores = CHECKERS_CORES.min(self.limits.cores);
        let (mut machines, mut all_cores, mut needed) = (0, checkers_cores, 0);
        writeln!(f, "cores  machines  of which spare")?;
        // A larger machine can stand in for a smaller, so the spares are rounded up only once.
        for (cores, count) in self.sizes().into_iter().rev() {
            needed += count;
            let spares = needed + needed.div_ceil(SPARE_FOR_EACH) - machines - count;
            writeln!(f, "{cores:5}  {:8}  {spares:14}", count + spares)?;
            machines += count + spares;
            all_cores += cores * (count + spares);
        }
        let memory_bytes = self.changes * MEMORY_BYTES_A_CHANGE
            + self.objects as f64 * MEMORY_BYTES_AN_OBJECT
            + checkers_cores as f64 * MEMORY_BYTES_A_CORE;
        writeln!(
            f,
            "\nThe bench needs one more, with {checkers_cores} cores, {:.0} GB of memory and {:.0} GB of \
             disk. That makes {all_cores} cores.\nGive it --servers {} --machines {machines}.",
            (memory_bytes / 1e9).ceil(),
            (self.changes * DISK_BYTES_A_CHANGE / 1e9).ceil(),
            self.servers,
        )
    }
}

impl fmt::Display for Sizing {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.write_machines(f)?;
        let Limits { cores, packets_per_s, .. } = self.limits;
        let neediest = self.duties.iter().map(|it| it.cores).fold(0.0, f64::max);
        if neediest > cores as f64 {
            writeln!(
                f,
                "The busiest machine should have {neediest:.1} cores, so it will have little slack."
            )?;
        }
        let verdict = match self.packets_per_s > f64::from(packets_per_s) {
            true => "THAT IS TOO MANY, and the run will be invalid; use more servers",
            false => "That fits",
        };
        writeln!(
            f,
            "The busiest network will carry about {} packets a second. {verdict}.",
            short(self.packets_per_s)
        )?;
        if self.fans == 0 {
            return Ok(());
        }
        let (fans, most, machines) =
            (self.fans, fans_a_machine(self.limits), self.duties.len() - self.servers);
        writeln!(
            f,
            "{machines} of the machines play a crowd of {fans}. A network carries the frames of {most} fans, so \
             {machines} servers or more must share the crowd."
        )
    }
}

/// Gives the likely helpers their cores, and only seats enough for the fans that a network carries.
fn prepare_for_crowd(duties: &mut [Duty], casts: &[Cast], fans: usize, fans_each: usize) {
    let mut avatars = Vec::from_iter(casts.iter().map(|it| it.viewers.len()));
    avatars.sort_unstable();
    let of_nth_emptiest = |nth: usize| avatars[nth.min(avatars.len() - 1)];
    let team = fans.div_ceil(fans_each).min(avatars.len());
    let mirrored = fans + casts.iter().map(|it| it.objects.len()).max().unwrap_or(0);
    let of_a_helper = SEATS_AN_AVATAR * of_nth_emptiest(team / 2) as f64
        + SEATS_A_FAN * fans_each as f64
        + mirrored as f64 / OBJECTS_A_SEAT;
    for (duty, cast) in duties.iter_mut().zip(casts) {
        if cast.viewers.len() <= of_nth_emptiest(READY_FOR_EACH_HELPER * team) {
            duty.cores += CORES_FOR_HELPING;
        }
        let seats = of_a_helper.max(SEATS_OVER_OWN * SEATS_AN_AVATAR * cast.viewers.len() as f64);
        duty.seats_for_network = Some(seats as u32);
    }
}

fn fans_a_machine(limits: Limits) -> usize {
    ((f64::from(limits.mb_per_s) * 1e6 * FANS_SHARE_OF_BYTES / BYTES_PER_S_A_FAN) as usize).max(1)
}

/// The server that will own each region of a new world.
fn first_owners(script: &Script, servers: usize) -> Vec<usize> {
    let domains = Vec::from_iter((0..servers).map(meridian_launcher::ServerPlan::name_of));
    let site = |(id, domain)| Site { id: ServerId(id), domain, is_available: true };
    let sites = Vec::from_iter((0..).zip(domains.iter().map(String::as_str)).map(site));
    let land = script.world.land;
    let plan = meridian_placement::plan(land, &sites, &vec![1; land.region_count()], &[]);
    plan.iter().map(|servers| servers[0].0 as usize).collect()
}

/// At the end of the script, when the most avatars are away from their machines.
fn most_packets_per_s(script: &Script, casts: &[Cast], homes: &[usize], delay: Duration) -> f64 {
    let mut connections = BTreeMap::<_, u32>::new();
    for (here, cast) in casts.iter().enumerate() {
        let places = cast.avatars().filter_map(|it| it[0].place_at(script.duration_ms - 1));
        let servers = places.map(|place| homes[script.world.land.region_at(place).index()]);
        for there in servers.filter(|&there| there != here) {
            *connections.entry([here.min(there), here.max(there)]).or_default() += 1;
        }
    }
    let mut packets_per_s = vec![PEER_PACKETS_PER_S; casts.len()];
    for (pair, count) in connections {
        let one_way = f64::from(count) * PACKETS_PER_S_A_VIEWER;
        // Each datagram has the packet that began it, and all that came while that one waited.
        let datagrams = one_way / (1.0 + one_way * delay.as_secs_f64());
        pair.into_iter().for_each(|machine| packets_per_s[machine] += 2.0 * datagrams);
    }
    packets_per_s.into_iter().fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use meridian_workloads::{Recipe, Workload};

    use super::*;

    const LIMITS: Limits = Limits { cores: 8, packets_per_s: 25_000, mb_per_s: 75 };

    #[test]
    fn a_crowd_gets_machines_for_its_bytes_and_a_city_gets_none() {
        let machines = |workload, mb_per_s| {
            let script = Recipe { scale: 0.1, ..Recipe::new(workload) }.generate().unwrap();
            Sizing::new(&script, 4, Links::Fixed(40), Limits { mb_per_s, ..LIMITS }).duties.len()
        };
        assert_eq!(machines(Workload::City, 75), 4);
        assert_eq!(
            [75, 1000].map(|mb_per_s| machines(Workload::Concert, mb_per_s)),
            [4 + 3, 4 + 1]
        );
    }

    #[test]
    fn servers_have_seats_for_fewer_fans_on_a_narrower_network_and_by_their_cores_on_a_wide_one() {
        let script = Recipe { scale: 0.1, ..Recipe::new(Workload::Concert) }.generate().unwrap();
        let duty = |mb_per_s| {
            Sizing::new(&script, 4, Links::Fixed(40), Limits { mb_per_s, ..LIMITS }).duties[0]
        };
        let more_fans = f64::from(duty(63).seats_on(8) - duty(42).seats_on(8)) / SEATS_A_FAN;
        assert_eq!(more_fans.round(), 200.0);
        assert_eq!([4, 8].map(|cores| duty(1000).seats_on(cores)), [2012, 5512]);
    }

    #[test]
    fn players_who_are_too_near_to_be_batched_are_said_to_fill_the_network() {
        let script = Recipe::new(Workload::City).generate().unwrap();
        let fits = |links| Sizing::new(&script, 4, links, LIMITS).to_string().contains("That fits");
        assert_eq!([Links::Fixed(40), Links::Local].map(fits), [true, false]);
    }
}
