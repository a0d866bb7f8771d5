//! The regions whose viewers this server serves, crowds aside.
//!
//! The map names servers for each region: its owner, its *standby*, and its followers. A server
//! takes a region on if it is the first of those that is available, and gives it up once an earlier
//! one is ready for it. So a mirror never holds more than the map names that server for, and what
//! the last map named it for until the successor is ready.
//!
//! A region may run while none of them is available: they may be resting, or in a minority of the
//! cluster. Then the fittest of them takes it on anyway, since slow frames are better than none.

use std::{
    cmp::Reverse,
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use meridian_mesh::{Health, Load, Presence};
use meridian_placement::Map;
use meridian_world::{Moment, RegionId, ServerId, timing};

use crate::{availability::is_leaving, routes::Heard};

/// Regions that another server is still serving are taken on over so many reviews. All in one step
/// would hold up the viewers that are here already.
const REVIEWS_TO_TAKE_OVER: usize = 8;
/// While that server serves them well, those reviews are this far apart. A region's views follow its mirror
/// within this time, and cost several times as much.
const LEISURELY_GAP: Duration = Duration::from_millis(500);

pub(crate) struct Assignment {
    me: ServerId,
    regions: BTreeSet<RegionId>,
    /// The running regions that nobody serves and that fall to this server, each with since when.
    neglected: BTreeMap<RegionId, Moment>,
    /// Until then, it takes on no region that is served well.
    rests_until: Moment,
}

impl Assignment {
    pub fn new(me: ServerId) -> Self {
        Self { me, regions: BTreeSet::new(), neglected: BTreeMap::new(), rests_until: Moment(0) }
    }

    pub fn regions(&self) -> impl Iterator<Item = RegionId> {
        self.regions.iter().copied()
    }

    /// `usual` has the server of each region's views, if there is one.
    pub fn review(
        &mut self,
        now: Moment,
        (map, health): (&Map, Health),
        heard: &Heard,
        usual: &[Option<ServerId>],
    ) {
        let me = self.me;
        let earlier = |region| map.viewer_servers_of(region).take_while(move |&it| it != me);
        let said = |region| earlier(region).filter_map(|server| heard.get(&server));
        self.regions.retain(|&region| {
            let has_it = |it: &Presence| it.health == Health::Healthy && it.ready.contains(&region);
            // A slow server couldn't keep up with its feeds, so it gives way to later servers too.
            let mut peers = heard.iter().filter(|(it, _)| **it != me).map(|(_, said)| said);
            !(said(region).any(has_it) || health == Health::Slow && peers.any(has_it))
        });

        // A server on probation may not have heard from everyone yet, so it stands in for nobody.
        let is_mine =
            |&region: &RegionId| match map.viewer_servers_of(region).position(|it| it == me) {
                None => false,
                Some(0) => health >= Health::OnProbation,
                Some(_) => {
                    health == Health::Healthy
                        && said(region).all(|it| it.health < Health::OnProbation)
                }
            };
        let mine: Vec<_> = map.world.land.regions().filter(is_mine).collect();
        let share = mine.len().div_ceil(REVIEWS_TO_TAKE_OVER);
        let (can_wait, urgent): (Vec<_>, Vec<_>) = mine
            .into_iter()
            .filter(|it| !self.regions.contains(it))
            .partition(|it| usual[it.index()].is_some());
        let serves_well = |server: ServerId| {
            heard.get(&server).is_some_and(|said| {
                (is_leaving(map, server, said) || said.health == Health::Healthy)
                    && said.load < Load::BEHIND
            })
        };
        let is_due =
            |it: &RegionId| now >= self.rests_until || !usual[it.index()].is_some_and(serves_well);
        let due = Vec::from_iter(can_wait.into_iter().filter(is_due).take(share));
        if !due.is_empty() {
            self.rests_until = now + LEISURELY_GAP;
        }
        self.regions.extend(urgent.into_iter().chain(due));
    }

    /// Takes on those of the `running` regions that nobody else is going to serve.
    pub fn take_on_neglected(
        &mut self,
        now: Moment,
        map: &Map,
        heard: &Heard,
        running: impl Iterator<Item = RegionId>,
    ) {
        let working = || heard.iter().filter(|(_, said)| said.health > Health::Stalled);
        let falls_to_me = |region: &RegionId| {
            let ranked = map.viewer_servers_of(*region).enumerate();
            let health = |(rank, id)| Some((heard.get(&id)?.health, Reverse(rank), id));
            let fittest = ranked.filter_map(health).filter(|it| it.0 > Health::Stalled).max();
            fittest.is_some_and(|(.., id)| id == self.me)
                && !self.regions.contains(region)
                && !working()
                    .any(|(_, it)| it.ready.contains(region) || it.loading.contains(region))
        };
        let since = |region| (region, self.neglected.get(&region).copied().unwrap_or(now));
        // In a large cluster it is named for few regions, and that is the quickest thing to ask.
        let named = running.filter(|it| map.viewer_servers_of(*it).any(|id| id == self.me));
        self.neglected = named.filter(falls_to_me).map(since).collect();
        // By then it has heard from every server that is there.
        let overdue =
            self.neglected.iter().filter(|(_, since)| now - **since >= timing::PEER_SILENCE);
        self.regions.extend(overdue.map(|(region, _)| *region));
    }
}
