//! Dealing a script's tracks out to workers.

use std::{mem, rc::Rc, time::Duration};

use anyhow::{Context, Result, ensure};
use meridian_workloads::{Kind, Script, Step, Track};
use meridian_world::{HashMap, HashSet, ObjectId, RegionId};

use crate::{
    Hiring,
    casts::{Actor, Cast, Casts},
    link::{Role, Share},
    machines::Machine,
};

// What one worker is given. Each keeps it to well under half a core, so that it stays on time.
pub const CHANGES_PER_S_A_WORKER: f64 = 120_000.0;
const VIEWERS_A_WORKER: f64 = 1_500.0;
/// After a fault, many viewers at once each dial three servers and list their whole sets. One
/// worker must get through its share of that before the others' frames have waited for 100 ms.
const VIEWERS_A_WORKER_UNDER_FAULTS: f64 = 400.0;
pub const WITNESSES_A_WORKER: f64 = 120.0;
/// A viewer that is looking for a server holds up to five sockets, and a process may have 20,000.
const MAX_AVATARS_A_WORKER: usize = 3_900;
const CHANGES_PER_S_A_CONNECTION: f64 = 10_000.0;
/// So that an object and its rivals are written to on different connections.
const LANES_FOR_RIVALS: usize = 3;

/// A script's ids, by the role of the workers that will play them.
pub struct Assignment<'a> {
    script: &'a Script,
    /// Each role, its actors, and how many workers it gets.
    roles: [(Role, Vec<Actor<'a>>, usize); 3],
    /// Each player's own objects, which go wherever its avatar does.
    belongings: Rc<HashMap<ObjectId, Vec<Track>>>,
    described: Rc<[ObjectId]>,
    is_beside_servers: bool,
    set_up_span: Duration,
    /// The avatars that are played away from their land all the same.
    fans: HashSet<ObjectId>,
}

impl<'a> Assignment<'a> {
    /// Casts for as many workers as `hiring` asks for, or for as many as the load needs.
    pub fn new(script: &'a Script, witnesses: &HashSet<ObjectId>, hiring: &Hiring) -> Result<Self> {
        Ok(Self {
            script,
            roles: Self::cast(script, cast_of(script, witnesses), hiring)?,
            belongings: script.belongings().into(),
            described: attached_ids(script).into(),
            is_beside_servers: false,
            set_up_span: Duration::ZERO,
            fans: HashSet::default(),
        })
    }

    fn cast(
        script: &Script,
        Cast { objects, viewers, witnesses, .. }: Cast<'a>,
        hiring: &Hiring,
    ) -> Result<[(Role, Vec<Actor<'a>>, usize); 3]> {
        let viewers_a_worker = match hiring {
            Hiring { workers: None, expects_faults: true, .. }
            | Hiring { beside_servers: true, expects_faults: true, .. } => {
                VIEWERS_A_WORKER_UNDER_FAULTS
            }
            _ => VIEWERS_A_WORKER,
        };
        let loads = [
            changes_per_s(script, objects.iter().copied().flatten()) / CHANGES_PER_S_A_WORKER,
            viewers.len() as f64 / viewers_a_worker,
            witnesses.len() as f64 / WITNESSES_A_WORKER,
        ];
        let counts = count_workers(loads, [viewers.len(), witnesses.len()], hiring.workers)?;
        Ok([
            (Role::Writers, objects, counts[0]),
            (Role::Viewers, viewers, counts[1]),
            (Role::Witnesses, witnesses, counts[2]),
        ])
    }

    /// One assignment for each of the `machines` that has workers, with the bots of its servers.
    /// Those without servers play the crowds.
    pub fn by_machine(
        self,
        machines: &[Machine],
        expects_faults: bool,
        near: impl Fn(RegionId) -> usize,
    ) -> Result<Vec<Self>> {
        let Self { script, roles, belongings, described, .. } = self;
        let staffed = || machines.iter().filter(|machine| machine.workers > 0);
        let (beside, apart): (Vec<_>, Vec<_>) = staffed().partition(|it| !it.servers.is_empty());
        let machine_of = |region| {
            let server = near(region);
            let machine = beside.iter().position(|it| it.servers.contains(&server));
            machine
                .with_context(|| format!("no worker runs beside server {server}; start some there"))
        };
        let homes = script.world.land.regions().map(machine_of).collect::<Result<Vec<_>>>()?;
        let [objects, viewers, witnesses] = roles.map(|(_, actors, _)| actors);
        let all = Cast { objects, viewers, witnesses, ..Cast::default() };
        let casts = Casts::new(script, all, &homes, beside.len());
        let set_up_span = casts.set_up_span();
        let mut casts = casts.finish(apart.len());
        let mut casts = [casts.split_off(beside.len()), casts].map(Vec::into_iter);
        let assign = |machine: &Machine| {
            let mut cast =
                casts[usize::from(!machine.servers.is_empty())].next().unwrap_or_default();
            let (workers, fans) = (Some(machine.workers), mem::take(&mut cast.fans));
            let hiring =
                Hiring { workers, expects_faults, beside_servers: true, ..Hiring::default() };
            Ok(Self {
                script,
                roles: Self::cast(script, cast, &hiring)
                    .with_context(|| format!("on {}", machine.address))?,
                belongings: belongings.clone(),
                described: described.clone(),
                is_beside_servers: true,
                set_up_span,
                fans,
            })
        };
        staffed().map(assign).collect()
    }

    pub fn worker_count(&self) -> usize {
        self.roles.iter().map(|(_, _, workers)| workers).sum()
    }

    /// Every worker's share, writers first.
    ///
    /// An object is driven through the server `near` where it spawns, as a physics host would be
    /// placed. An avatar knows no such thing, and connects anywhere, unless it must spare the network.
    pub fn shares(self, urls: &[String], near: impl Fn(RegionId) -> usize) -> Vec<Share> {
        let script = self.script;
        let mut shares = Vec::new();
        for (role, mut actors, workers) in self.roles {
            let is_beside =
                |actor: &Actor| self.is_beside_servers && !self.fans.contains(&actor[0].id);
            let entry = |actor: &Actor| match actor[0].keys.first() {
                Some(key) if role == Role::Writers || is_beside(actor) => {
                    near(script.world.land.region_at(key.place))
                }
                _ => actor[0].share(urls.len()),
            };
            let weight = |actor: &Actor| match role {
                Role::Writers => changes_per_s(script, actor.iter()) + 0.01,
                _ => 1.0,
            };
            // So that a writer needs connections to few servers. It also shuffles the avatars, whose
            // crowds have ids in a row and would otherwise all fall to a few workers.
            actors.sort_by_cached_key(entry);
            let mut hands = vec![(Vec::new(), Vec::new()); workers];
            let (total, mut dealt) = (actors.iter().map(weight).sum::<f64>(), 0.0);
            for actor in &actors {
                let worker = (dealt / total * workers as f64) as usize;
                let (tracks, entries) = &mut hands[worker.min(workers - 1)];
                tracks.extend_from_slice(actor);
                tracks.extend(self.belongings.get(&actor[0].id).into_iter().flatten().cloned());
                entries.resize(tracks.len(), entry(actor));
                dealt += weight(actor);
            }
            shares.extend(hands.into_iter().map(|(tracks, entries)| Share {
                lanes: lanes(script, &tracks, &entries),
                script: Script { tracks, world: script.world.clone(), ..*script },
                entries,
                is_beside_servers: self.is_beside_servers,
                set_up_span: self.set_up_span,
                crossings: None,
                urls: urls.to_vec(),
                part: None,
                described: self.described.to_vec(),
                passes: Default::default(),
                distances: Default::default(),
                stays: false,
                gives_up: false,
                less_detail: false,
                makes_calls: false,
                wobble: Default::default(),
                role,
            }));
        }
        shares
    }
}

/// All of a script's actors, by their roles.
pub fn cast_of<'a>(script: &'a Script, witnesses: &HashSet<ObjectId>) -> Cast<'a> {
    let actors = script.tracks.chunk_by(|one, next| one.id == next.id);
    let actors = actors.filter(|actor| actor[0].player().is_none());
    let (avatars, objects): (Vec<_>, Vec<_>) =
        actors.partition(|actor| actor.iter().any(|track| track.kind == Kind::Avatar));
    let (witnesses, viewers) =
        avatars.into_iter().partition(|actor| witnesses.contains(&actor[0].id));
    Cast { objects, viewers, witnesses, ..Cast::default() }
}

/// The objects that are ever attached, and their parents.
fn attached_ids(script: &Script) -> Vec<meridian_world::ObjectId> {
    let mut ids = std::collections::BTreeSet::new();
    for track in &script.tracks {
        for action in track.actions.iter() {
            if let meridian_workloads::Act::Attach { parent, .. } = action.act {
                ids.extend([track.id, parent]);
            }
        }
    }
    ids.into_iter().collect()
}

/// How many workers write, view and witness. `loads` is how many each role would keep busy, and
/// `avatars` how many the last two play.
///
/// The machine's cores set no limit. Workers that share a core are no slower than one that does all
/// their work, and with time slowed down a machine has more to give than its cores suggest.
fn count_workers(loads: [f64; 3], avatars: [usize; 2], total: Option<usize>) -> Result<[usize; 3]> {
    let [for_viewers, for_witnesses] = avatars.map(|count| count.div_ceil(MAX_AVATARS_A_WORKER));
    // There is always a writer, which reads the stored world back.
    let mut counts = [1, for_viewers, for_witnesses];
    let Some(total) = total else {
        return Ok([0, 1, 2].map(|role| counts[role].max(loads[role].ceil() as usize)));
    };
    let fewest = counts.iter().sum();
    ensure!(total >= fewest, "this script needs at least {fewest} workers");
    for _ in fewest..total {
        let strain = |&role: &usize| loads[role] / counts[role].max(1) as f64;
        let worst = (0..3).max_by(|a, b| strain(a).total_cmp(&strain(b))).unwrap_or(0);
        counts[worst] += 1;
    }
    Ok(counts)
}

/// Enough connections to a server for the busiest server's load.
fn lanes(script: &Script, tracks: &[Track], entries: &[usize]) -> usize {
    let mut loads = vec![0.0; entries.iter().max().map_or(0, |last| last + 1)];
    for (track, &entry) in tracks.iter().zip(entries) {
        loads[entry] += changes_per_s(script, [track].into_iter());
    }
    let busiest = loads.into_iter().fold(0.0, f64::max);
    let has_rivals = tracks.iter().any(|track| matches!(track.kind, Kind::Rival { .. }));
    let fewest = if has_rivals { LANES_FOR_RIVALS } else { 1 };
    fewest.max((busiest / CHANGES_PER_S_A_CONNECTION).ceil() as usize)
}

/// About how many changes a second these tracks make, over the whole script.
pub fn changes_per_s<'a>(script: &Script, tracks: impl Iterator<Item = &'a Track>) -> f64 {
    let legs = tracks.flat_map(|track| track.keys.windows(2));
    let thousandths =
        legs.filter(|leg| leg[0].t_ms < script.duration_ms).map(|leg| match leg[1].step {
            Step::Glide { .. }
                if (leg[0].place, leg[0].size_mm) == (leg[1].place, leg[1].size_mm) =>
            {
                0
            }
            Step::Glide { hz } => {
                u64::from(leg[1].t_ms.min(script.duration_ms) - leg[0].t_ms) * u64::from(hz)
            }
            _ => 1000,
        });
    thousandths.sum::<u64>() as f64 / f64::from(script.duration_ms.max(1))
}

/// The region that takes the most changes in the middle of the timed part.
pub fn busiest_region(script: &Script) -> RegionId {
    let (land, middle_ms) = (script.world.land, script.warmup_ms.midpoint(script.duration_ms));
    let mut loads = vec![0.0; land.region_count()];
    for track in &script.tracks {
        if let Some(place) = track.place_at(middle_ms) {
            loads[land.region_at(place).index()] += changes_per_s(script, [track].into_iter());
        }
    }
    land.regions().max_by(|a, b| loads[a.index()].total_cmp(&loads[b.index()])).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use meridian_workloads::{Recipe, Workload};

    use super::*;
    use crate::Witnesses;

    #[test]
    fn every_track_is_dealt_once_and_an_id_stays_with_one_worker() {
        let script = Recipe { scale: 0.05, ..Recipe::new(Workload::Churn) }.generate().unwrap();
        let hiring = Hiring { workers: Some(9), ..Hiring::default() };
        let assignment =
            Assignment::new(&script, &Witnesses(50).choose(&script, 1), &hiring).unwrap();
        let shares = assignment.shares(&["a".into(), "b".into()], |region| region.index() % 2);
        assert_eq!(shares.len(), 9);

        let (mut workers, mut dealt) = (HashMap::default(), Vec::new());
        for (worker, share) in shares.iter().enumerate() {
            for track in &share.script.tracks {
                assert_eq!(*workers.entry(track.id).or_insert(worker), worker);
                assert_eq!(track.kind == Kind::Avatar, share.role != Role::Writers);
                dealt.push(track.clone());
            }
        }
        dealt.sort_by_key(|track| track.id);
        assert!(dealt == script.tracks);
    }

    #[test]
    fn beside_servers_a_bot_is_played_on_the_machine_of_its_land() {
        let script = Recipe { scale: 0.05, ..Recipe::new(Workload::City) }.generate().unwrap();
        let (land, witnesses) = (script.world.land, Witnesses(50).choose(&script, 1));
        let (urls, near) = (vec![String::new(); 4], |region: RegionId| region.index() / 16);
        let by_machine = |workers: [usize; 2]| {
            let machine = |(servers, workers)| Machine { servers, workers, ..Machine::default() };
            let machines = [(vec![], 0), (vec![2, 3], workers[0]), (vec![0, 1], workers[1])];
            let whole = Assignment::new(&script, &witnesses, &Hiring::default()).unwrap();
            whole
                .by_machine(&machines.map(machine), false, near)
                .map_err(|error| format!("{error:#}"))
        };
        assert!(by_machine([3, 0]).err().unwrap().starts_with("no worker runs beside server 0"));
        assert!(by_machine([3, 2]).err().unwrap().ends_with("needs at least 3 workers"));

        let shares = by_machine([3, 4]).unwrap().into_iter().flat_map(|it| it.shares(&urls, near));
        let (mut dealt, mut avatars, mut away) = (0, 0, 0);
        for (worker, share) in shares.enumerate() {
            let is_beside = |server: usize| (server >= 2) == (worker < 3);
            for (track, &entry) in share.script.tracks.iter().zip(&share.entries) {
                dealt += 1;
                if track.kind == Kind::Avatar {
                    avatars += 1;
                    away += usize::from(!is_beside(near(
                        land.region_at(track.place_at(40_000).unwrap()),
                    )));
                } else {
                    assert!(is_beside(entry));
                }
            }
        }
        assert_eq!(dealt, script.tracks.len());
        assert!(away * 50 < avatars, "{away} of {avatars}");
    }

    #[test]
    fn beside_servers_a_crowd_is_played_by_all_machines() {
        let script = Recipe { scale: 0.1, ..Recipe::new(Workload::Concert) }.generate().unwrap();
        let machines =
            [0, 1, 2, 3].map(|it| Machine { servers: vec![it], workers: 3, ..Machine::default() });
        let whole = Assignment::new(&script, &HashSet::default(), &Hiring::default()).unwrap();
        let parts = whole.by_machine(&machines, false, |region| region.index() / 4).unwrap();
        let viewers = Vec::from_iter(parts.iter().map(|it| it.roles[1].1.len()));
        assert!(viewers.iter().all(|count| (500..800).contains(count)), "{viewers:?}");
    }

    #[test]
    fn machines_without_servers_play_all_of_a_crowd_and_no_machine_has_many_witnesses() {
        let script = Recipe { scale: 0.1, ..Recipe::new(Workload::Concert) }.generate().unwrap();
        let servers = [vec![], vec![0], vec![1], vec![], vec![2], vec![3]];
        let machines = servers.map(|servers| Machine { servers, workers: 3, ..Machine::default() });
        let mut witnesses = Witnesses(10).choose(&script, 1);
        let is_far_off = |it: &&Track| script.world.land.region_at(it.keys[0].place).index() >= 12;
        let avatars = script.tracks.iter().filter(|it| it.kind == Kind::Avatar);
        witnesses.extend(avatars.filter(is_far_off).take(40).map(|it| it.id));
        let whole = Assignment::new(&script, &witnesses, &Hiring::default()).unwrap();
        let parts = whole.by_machine(&machines, false, |region| region.index() / 4).unwrap();
        let has_fans = Vec::from_iter(parts.iter().map(|it| it.fans.len() > 1000));
        assert_eq!(has_fans, [true, false, false, true, false, false]);
        let witnesses = Vec::from_iter(parts.iter().map(|it| it.roles[2].1.len()));
        assert!(witnesses.iter().all(|&count| count <= 24), "{witnesses:?}");
    }

    #[test]
    fn every_role_gets_the_workers_that_it_needs_in_the_whole_world() {
        let counts = count_workers([28.3, 149.5, 8.5], [298_976, 1024], None).unwrap();
        assert_eq!(counts, [29, 150, 9]);
    }

    #[test]
    fn faults_get_more_workers_for_the_viewers_who_will_reconnect() {
        let script = Recipe { side: Some(4), seconds: Some(1), ..Recipe::new(Workload::City) };
        let (script, witnesses) = (script.generate().unwrap(), HashSet::default());
        let workers = [false, true].map(|expects_faults| {
            let hiring = Hiring { expects_faults, ..Hiring::default() };
            Assignment::new(&script, &witnesses, &hiring).unwrap().worker_count()
        });
        assert_eq!(workers, [1 + 4, 1 + 12]);
    }

    #[test]
    fn the_concert_is_the_busiest_region() {
        let script = Recipe { scale: 0.05, ..Recipe::new(Workload::Concert) }.generate().unwrap();
        assert_eq!(busiest_region(&script), RegionId(5));
    }
}
