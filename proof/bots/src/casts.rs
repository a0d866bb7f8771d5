//! Which machine plays which bots, when they are played beside their servers.

use std::{collections::BTreeMap, time::Duration};

use meridian_workloads::{Key, Script, Step, Track};
use meridian_world::{HashSet, ObjectId};

/// A machine's land has a crowd if it has so many times the avatars of the median machine's.
const CROWD_OVER_TYPICAL: usize = 5;
const SMALLEST_CROWD: usize = 100;
/// Twice the median is enough for so many, which would fill eight cores with their server.
const MOST_BESIDE_A_SERVER: usize = 4000;
/// A machine keeps up to so many times the mean machine's witnesses. The most crowded avatars are
/// all on one, and what went wrong there would otherwise count for a tenth of the world.
const WITNESSES_OVER_MEAN: usize = 2;
/// Set-up is paced by whichever of these takes longest. The first two are for the busiest machine.
const LOGINS_PER_S: f64 = 200.0;
const CREATES_PER_S: f64 = 5000.0;
const FANS_PER_S: f64 = 800.0;

/// All the tracks of one id. They stay together, since they must know of each other.
pub type Actor<'a> = &'a [Track];

/// The bots of one machine, or of a whole run.
#[derive(Clone, Default)]
pub struct Cast<'a> {
    pub objects: Vec<Actor<'a>>,
    pub viewers: Vec<Actor<'a>>,
    pub witnesses: Vec<Actor<'a>>,
    /// Those of its avatars that are in a crowd, and so don't know which server will take them.
    pub fans: HashSet<ObjectId>,
}

impl Cast<'_> {
    pub fn avatars(&self) -> impl Iterator<Item = Actor<'_>> {
        self.viewers.iter().chain(&self.witnesses).copied()
    }
}

/// Each machine's bots, and the crowds, which no machine has yet.
pub struct Casts<'a> {
    by_machine: Vec<Cast<'a>>,
    crowd: Cast<'a>,
}

impl<'a> Casts<'a> {
    /// `homes` has the machine of each region's server, and those are the first `machines`.
    pub fn new(script: &Script, all: Cast<'a>, homes: &[usize], machines: usize) -> Self {
        let machine = |key: &Key| homes[script.world.land.region_at(key.place).index()];
        let mut by_machine = vec![Cast::default(); machines];
        // An object keeps the connection on which it spawned.
        for actor in all.objects {
            by_machine[actor[0].keys.first().map_or(0, machine)].objects.push(actor);
        }
        for actor in all.viewers {
            by_machine[home(script, actor, machine)].viewers.push(actor);
        }
        for actor in all.witnesses {
            by_machine[home(script, actor, machine)].witnesses.push(actor);
        }

        let mut counts = Vec::from_iter(by_machine.iter().map(|it| it.avatars().count()));
        let typical = *counts.select_nth_unstable((machines - 1) / 2).1;
        let most = MOST_BESIDE_A_SERVER
            .clamp(2 * typical, CROWD_OVER_TYPICAL * typical)
            .max(SMALLEST_CROWD);
        let mut crowd = Cast::default();
        for cast in by_machine.iter_mut().filter(|it| it.avatars().count() > most) {
            crowd.viewers.append(&mut cast.viewers);
            crowd.witnesses.append(&mut cast.witnesses);
        }
        spread_witnesses(&mut by_machine);
        Self { by_machine, crowd }
    }

    pub fn fans(&self) -> usize {
        self.crowd.avatars().count()
    }

    /// Every machine spreads its logins and creations over this long, so all land fills at one
    /// pace. A server that ran ahead would take its players for a crowd.
    pub fn set_up_span(&self) -> Duration {
        let own = |it: &Cast| {
            (it.avatars().count() as f64 / LOGINS_PER_S)
                .max(it.objects.len() as f64 / CREATES_PER_S)
        };
        let for_fans = self.fans() as f64 / FANS_PER_S;
        Duration::from_secs_f64(self.by_machine.iter().map(own).fold(for_fans, f64::max))
    }

    /// Deals the crowds out to so many more machines, or with none, to all. Neighbours go to
    /// different ones, which then share the work of reconnecting when a server fails.
    pub fn finish(mut self, more_machines: usize) -> Vec<Cast<'a>> {
        let first = if more_machines == 0 { 0 } else { self.by_machine.len() };
        self.by_machine.resize(self.by_machine.len() + more_machines, Cast::default());
        let takers = &mut self.by_machine[first..];
        for (number, actor) in self.crowd.viewers.into_iter().enumerate() {
            let cast = &mut takers[number % takers.len()];
            cast.fans.insert(actor[0].id);
            cast.viewers.push(actor);
        }
        for (number, actor) in self.crowd.witnesses.into_iter().enumerate() {
            let cast = &mut takers[number % takers.len()];
            cast.fans.insert(actor[0].id);
            cast.witnesses.push(actor);
        }
        self.by_machine
    }
}

fn spread_witnesses(casts: &mut [Cast]) {
    let all: usize = casts.iter().map(|it| it.witnesses.len()).sum();
    let most = WITNESSES_OVER_MEAN * all.div_ceil(casts.len());
    let beyond =
        casts.iter_mut().flat_map(|it| it.witnesses.split_off(most.min(it.witnesses.len())));
    for actor in Vec::from_iter(beyond) {
        let emptiest = casts.iter_mut().min_by_key(|it| it.witnesses.len());
        emptiest.expect("there is a machine").witnesses.push(actor);
    }
}

/// The machine that an avatar will be connected to for most of the timed part. In the city it is
/// away from where it began for twice as long as from that one.
fn home(script: &Script, actor: Actor, machine: impl Fn(&Key) -> usize) -> usize {
    let timed_ms = |t_ms: u32| t_ms.clamp(script.warmup_ms, script.duration_ms);
    let keys = &actor[0].keys;
    let mut stays_ms = BTreeMap::<usize, u32>::new();
    for (position, key) in keys.iter().enumerate() {
        let next = keys.get(position + 1);
        let leg_ms = timed_ms(next.map_or(u32::MAX, |it| it.t_ms)) - timed_ms(key.t_ms);
        let end = next.filter(|it| matches!(it.step, Step::Glide { .. })).unwrap_or(key);
        for half in [key, end] {
            *stays_ms.entry(machine(half)).or_default() += leg_ms / 2;
        }
    }
    stays_ms.into_iter().max_by_key(|&(_, stay_ms)| stay_ms).map_or(0, |(machine, _)| machine)
}
