//! Which of a region's replicas should lead it, if not the map's first choice.
//!
//! All of a region's replicas apply the same log, and its leader does under twice the work of a
//! follower. So how busy their hosts are, which heartbeats say, shows who would lead it best. While
//! they all have time to spare, the map's order of leaders holds. Otherwise:
//!
//! - A leader that has been found slow gives all its regions to any replicas that are well.
//! - A leader that is too busy cedes a region to a follower that is less than half as busy. It rests
//!   there for a while, since a region may be too much for every host.
//! - It cedes no region while it fills mirrors with that. Such work soon ends, and a successor would begin it all again.
//! - A leader on a slow machine doesn't wait until it is too busy, since a change of owner is work too.
//!   It knows itself by being far busier than a follower.
//! - A leader doesn't hand the region to the map's first choice, if that would be the busier for it.
//! - A busy follower lets a far idler replica stand first, should the leader fail.
//!
//! Each host decides for itself, and tells nobody.

use std::collections::BTreeMap;

use meridian_mesh::{Health, Load, Presence};
use meridian_placement::{Map, Standing};
use meridian_world::{Moment, RegionId, ServerId, timing};

/// Above this, a host has too little slack for a snapshot or a hiccup.
const TOO_BUSY: Load = Load(75);
/// A follower that is no busier than this would be about half busy as the leader.
const EASY: Load = Load(25);
/// A host that is this busy with a growing crowd is soon too busy, if it must also feed new helpers.
const BUSY: Load = Load(40);
/// The part of a region's measure of work that each heartbeat leaves.
const KEPT_A_BEAT: f32 = 0.8;

pub(crate) struct Leaders {
    me: ServerId,
    /// As of the last heartbeat.
    hosts: Hosts,
    led: BTreeMap<RegionId, Led>,
    /// Since when this host has had a region to cede, and has ceded none.
    too_busy_since: Option<Moment>,
}

/// A region that this server leads.
#[derive(Default)]
struct Led {
    /// All the work that it had done by the last heartbeat, and how much it has done of late.
    work: u64,
    recent_work: f32,
    /// The follower that it is being ceded to.
    successor: Option<ServerId>,
    /// Until then it stays here, rather than go to the map's first choice.
    kept_until: Moment,
    /// Until then it isn't ceded either.
    rests_until: Moment,
}

/// How busy the hosts of the healthy servers are. This server is among them, whatever its health.
type Hosts = BTreeMap<ServerId, Load>;

impl Leaders {
    pub fn new(me: ServerId) -> Self {
        Self { me, hosts: Hosts::new(), led: BTreeMap::new(), too_busy_since: None }
    }

    /// One of the region's other `replicas` has handed it to this server.
    pub fn handle_handover(&mut self, now: Moment, region: RegionId, replicas: &[ServerId]) {
        let others = replicas.iter().filter(|&&it| it != self.me);
        let busiest = others.filter_map(|it| self.hosts.get(it)).max();
        if let Some(&busy) = busiest.filter(|&&busy| busy > BUSY) {
            let kept_until = now + timing::FIRST_REST_WHEN_SLOW;
            let rests_until = if busy > TOO_BUSY { kept_until } else { now };
            self.led.insert(region, Led { kept_until, rests_until, ..Led::default() });
        }
    }

    /// This server is filling mirrors with a `region` that it leads.
    pub fn note_backfill(&mut self, now: Moment, region: RegionId) {
        let led = self.led.entry(region).or_default();
        led.rests_until = led.rests_until.max(now + timing::LOAD_MEMORY);
    }

    /// Call it once a heartbeat, with what this server says of itself and what its `peers` last said. `work` counts all
    /// that each region of this owner has done.
    ///
    /// Returns the leaders that are to be preferred to the map's first choices.
    pub fn review(
        &mut self,
        now: Moment,
        map: &Map,
        (own, peers): (&Presence, &[(ServerId, &Presence)]),
        work: impl Iterator<Item = (RegionId, u64)>,
    ) -> Vec<(RegionId, ServerId)> {
        self.measure(work);
        let working = || peers.iter().filter(|(_, said)| said.health >= Health::OnProbation);
        if own.health == Health::Slow {
            // Another that is starved may be about to find itself slow, and would have to pass them on.
            let well = working().filter(|(_, it)| !it.is_starved && it.load < Load::FAR_BEHIND);
            let well = Vec::from_iter(well.map(|(server, _)| *server));
            return among(map, self.led.keys().copied(), |server| well.contains(&server));
        }
        // A starved host only seems busy, so it moves no region.
        let busy = if own.is_starved { Load(0) } else { own.host_busy };
        self.hosts =
            working().map(|(id, said)| (*id, said.host_busy)).chain([(self.me, busy)]).collect();
        let mut choices = self.choose_for_led(now, map);
        if busy > BUSY {
            let is_followed = |it: &RegionId| {
                map.servers_of(*it).contains(&self.me) && !self.led.contains_key(it)
            };
            let is_far_idler =
                |server| self.hosts.get(&server).is_some_and(|it| 3 * it.0 < 2 * busy.0);
            choices.extend(among(map, map.world.land.regions().filter(is_followed), is_far_idler));
        }
        choices
    }

    fn choose_for_led(&mut self, now: Moment, map: &Map) -> Vec<(RegionId, ServerId)> {
        self.cede(now, map);
        self.keep(now, map);
        let is_staying =
            map.members.get(&self.me).is_some_and(|it| it.standing == Standing::Serving);
        let is_kept = |led: &Led| is_staying && now < led.kept_until;
        let choice = |led: &Led| led.successor.or(is_kept(led).then_some(self.me));
        let placed =
            self.led.iter().filter(|(region, _)| map.servers_of(**region).contains(&self.me));
        placed.filter_map(|(&region, led)| Some((region, choice(led)?))).collect()
    }

    fn measure(&mut self, work: impl Iterator<Item = (RegionId, u64)>) {
        let mut before = std::mem::take(&mut self.led);
        for (region, work) in work {
            let old = before.remove(&region).unwrap_or_default();
            let recent_work = KEPT_A_BEAT * old.recent_work + work.saturating_sub(old.work) as f32;
            self.led.insert(region, Led { work, recent_work, ..old });
        }
    }

    /// While this host is too busy, gives up one region at a time, the busiest first.
    fn cede(&mut self, now: Moment, map: &Map) {
        let (hosts, busy) = (&self.hosts, self.hosts[&self.me]);
        let successor = |region| {
            let replicas = map.servers_of(region).iter();
            let idlest = replicas.filter_map(|&it| Some((*hosts.get(&it)?, it))).min();
            idlest.filter(|&(theirs, _)| is_outdone(busy, theirs)).map(|(_, server)| server)
        };
        for (&region, led) in &mut self.led {
            led.successor = led.successor.and_then(|_| successor(region));
        }
        let since = self.too_busy_since.unwrap_or(now);
        let has_cause = self.led.keys().any(|&region| successor(region).is_some());
        let is_due = has_cause && now - since >= timing::LOAD_MEMORY;
        self.too_busy_since = (has_cause && !is_due).then_some(since);
        let may_go = |led: &Led| is_due && led.successor.is_none() && now >= led.rests_until;
        let offers = self.led.iter_mut().filter(|(_, led)| may_go(led));
        let offers = offers.filter_map(|(&region, led)| Some((region, successor(region)?, led)));
        if let Some((region, server, led)) = offers.max_by_key(|(.., it)| it.recent_work as u64) {
            tracing::info!(%region, %server, "this host is too busy, so a faster one is to lead");
            led.successor = Some(server);
        }
    }

    fn keep(&mut self, now: Moment, map: &Map) {
        let all_work: f32 = self.led.values().map(|led| led.recent_work).sum();
        for (&region, led) in &mut self.led {
            let first = map.servers_of(region).first().filter(|&&it| it != self.me);
            let Some(&theirs) = first.and_then(|it| self.hosts.get(it)) else { continue };
            // A region that is most of the work here would double the work there.
            let factor = if 2.0 * led.recent_work > all_work { 2 } else { 1 };
            if theirs > EASY && factor * theirs.0 > self.hosts[&self.me].0 {
                led.kept_until = led.kept_until.max(now + timing::SETTLING_AFTER_OVERLOAD);
            }
        }
    }
}

/// The replicas of these `regions` that are wanted, each region's in the map's order.
fn among(
    map: &Map,
    regions: impl Iterator<Item = RegionId>,
    is_wanted: impl Fn(ServerId) -> bool,
) -> Vec<(RegionId, ServerId)> {
    let replicas =
        regions.flat_map(|region| map.servers_of(region).iter().map(move |it| (region, *it)));
    replicas.filter(|(_, server)| is_wanted(*server)).collect()
}

/// Whether a leader that is so `busy` should cede to a follower that is as busy as `theirs`.
///
/// A crowd's leader is up to four times as busy as a follower that is just as fast.
fn is_outdone(busy: Load, theirs: Load) -> bool {
    busy > TOO_BUSY && busy.0 > 2 * theirs.0 || busy > BUSY && busy.0 > 5 * theirs.0
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use meridian_placement::Member;
    use meridian_world::World;

    use super::*;

    fn map_of_three() -> Map {
        let world = "name = ''\nregions = [2, 1]\nregion_side_m = 256\nthreshold = 0.02";
        let member = |id: u32| {
            let [peer_address, client_url, domain] = [id; 3].map(|id| id.to_string());
            (ServerId(id), Member { peer_address, client_url, domain, standing: Standing::Serving })
        };
        let members = (0..3).map(member).collect();
        let map = Map::found(1, World::from_toml(world).unwrap(), members, BTreeMap::new());
        Map { placement: vec![(0..3).map(ServerId).collect(); 2], ..map }
    }

    /// Whom server `me` prefers as the first region's leader after each stage. A stage lasts so many
    /// seconds, and says how busy servers 0, 1 and 2 are. One that is 0% busy can't be reached.
    /// It leads as many regions as there are `shares` of its work. The map wants server 0 to lead all.
    fn choices(me: u32, shares: &[u64], stages: &[(u64, [u16; 3])]) -> Vec<Option<u32>> {
        choices_of(Leaders::new(ServerId(me)), shares, stages)
    }

    fn choices_of(
        mut leaders: Leaders,
        shares: &[u64],
        stages: &[(u64, [u16; 3])],
    ) -> Vec<Option<u32>> {
        let (map, mut now) = (map_of_three(), Moment(0));
        let play = |&(seconds, busy): &(u64, [u16; 3])| {
            let hosts: Hosts =
                (0..).map(ServerId).zip(busy.map(Load)).filter(|(_, it)| it.0 > 0).collect();
            let beats = (0..10 * seconds).map(|_| {
                now = now + Duration::from_millis(100);
                let work = (0..).map(RegionId).zip(shares.iter().map(|share| share * now.0));
                leaders.measure(work);
                leaders.hosts = hosts.clone();
                leaders.choose_for_led(now, &map)
            });
            let last = Vec::from_iter(beats).pop()?;
            last.iter().find(|(region, _)| region.0 == 0).map(|(_, server)| server.0)
        };
        stages.iter().map(play).collect()
    }

    fn said(host_busy: u16) -> Presence {
        Presence { health: Health::Healthy, host_busy: Load(host_busy), ..Presence::default() }
    }

    /// Whom server 1 prefers for the first region, if it leads so many regions, and servers 0 and 2 say this.
    fn preferred(own: Presence, [first, last]: [Presence; 2], regions: u32) -> Vec<u32> {
        let (peers, work) = (
            [(ServerId(0), &first), (ServerId(2), &last)],
            (0..regions).map(|it| (RegionId(it), 1)),
        );
        let choices =
            Leaders::new(ServerId(1)).review(Moment(0), &map_of_three(), (&own, &peers), work);
        choices.iter().filter(|(region, _)| region.0 == 0).map(|(_, server)| server.0).collect()
    }

    #[test]
    fn a_slow_leader_prefers_any_replica_that_is_not_starved_too() {
        let (slow, starved) = (
            Presence { health: Health::Slow, ..said(5) },
            Presence { is_starved: true, ..said(5) },
        );
        assert_eq!(preferred(slow, [starved, said(70)], 1), [2]);
    }

    #[test]
    fn a_follower_defers_only_if_it_is_busy_and_another_is_far_idler() {
        let deferred_to = [(60, 30), (60, 50), (30, 10)]
            .map(|(own, other)| preferred(said(own), [said(90), said(other)], 0));
        assert_eq!(deferred_to, [vec![2], vec![], vec![]]);
    }

    #[test]
    fn a_region_goes_only_to_a_follower_that_would_lead_it_with_more_ease() {
        let stages = [(5, [70, 20, 20]), (5, [95, 60, 55]), (1, [95, 60, 33])];
        assert_eq!(choices(0, &[1], &stages), [None, None, Some(2)]);
    }

    #[test]
    fn a_slow_leader_cedes_a_growing_crowd_while_it_still_has_time_to() {
        let stages = [(5, [30, 5, 4]), (5, [50, 27, 14]), (1, [50, 8, 6])];
        assert_eq!(choices(0, &[1], &stages), [None, None, Some(2)]);
    }

    #[test]
    fn a_leader_that_is_busy_filling_mirrors_keeps_the_region_until_they_are_full() {
        let (mut leaders, map, region) = (Leaders::new(ServerId(0)), map_of_three(), RegionId(0));
        let peers = [(ServerId(1), &said(10)), (ServerId(2), &said(20))];
        let is_ceded_at = |&beat: &u64| {
            let now = Moment(beat * 100_000);
            if beat <= 30 {
                leaders.note_backfill(now, region);
            }
            let work = [(region, beat)].into_iter();
            leaders.review(now, &map, (&said(99), &peers), work).iter().any(|it| it.0 == region)
        };
        let ceded_at = (1..100).find(is_ceded_at);
        assert!(ceded_at.is_some_and(|it| (35..45).contains(&it)), "{ceded_at:?}");
    }

    #[test]
    fn a_slow_server_that_has_won_an_election_cedes_the_region_too() {
        assert_eq!(choices(1, &[1], &[(1, [0, 95, 33])]), [Some(2)]);
    }

    #[test]
    fn a_region_that_is_too_much_for_every_host_does_not_go_round_and_round() {
        let mut leaders = Leaders::new(ServerId(2));
        leaders.hosts.insert(ServerId(0), Load(80));
        leaders.handle_handover(Moment(0), RegionId(0), &[0, 1, 2].map(ServerId));
        assert_eq!(choices_of(leaders, &[1], &[(29, [24, 24, 80])]), [Some(2)]);
    }

    #[test]
    fn but_a_server_that_is_leaving_keeps_none() {
        let (me, region, mut map) = (ServerId(2), RegionId(0), map_of_three());
        let mut leaders = Leaders::new(me);
        leaders.hosts.insert(ServerId(0), Load(80));
        leaders.handle_handover(Moment(0), region, &[0, 1, 2].map(ServerId));
        for (standing, choices) in
            [(Standing::Serving, vec![(region, me)]), (Standing::Draining, vec![])]
        {
            map.members.get_mut(&me).unwrap().standing = standing;
            let work = [(region, 1)].into_iter();
            assert_eq!(leaders.review(Moment(0), &map, (&said(20), &[]), work), choices);
        }
    }

    #[test]
    fn a_region_stays_away_from_a_slow_first_choice_until_the_load_has_gone_even_if_that_restarts()
    {
        let stages = [(60, [50, 35, 55]), (5, [0, 35, 55]), (1, [50, 35, 55]), (4, [10, 5, 5])];
        assert_eq!(choices(2, &[1], &stages), [Some(2), None, Some(2), None]);
    }

    #[test]
    fn an_ordinary_region_goes_back_to_a_first_choice_that_is_no_busier() {
        let stages = [(1, [100, 50, 55]), (4, [45, 50, 55])];
        assert_eq!(choices(2, &[1, 2], &stages), [Some(2), None]);
    }
}
