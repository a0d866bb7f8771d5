//! Spreading a crowd over other servers, and gathering it again.
//!
//! The servers of a crowded region's viewers are its *team*: its usual server, and any helpers.
//! Nobody is in charge, so nothing needs taking over when a server dies, and the directory isn't
//! needed. Each server knows the others' loads from heartbeats, and follows three rules:
//!
//! - if its team is overloaded, it invites the least loaded outsiders;
//! - if it has more than its team's mean, it sheds viewers to those with less;
//! - if it is a helper that the team could comfortably do without, it retires.

#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use meridian_mesh::{Load, Presence, Work};
use meridian_world::{Moment, RegionId, ServerId, timing};

use crate::team::Team;

/// Each helper must mirror the whole crowd, which costs about as much as its share of the viewers in a
/// team of this size. So a larger team grows only while its members have twice their comfort.
const LARGE_TEAM: usize = 16;
/// A crowd on a corner is in four regions. Without a limit, the lightest server of a busy cluster would
/// take up everyone's invitations at once, and mirror much of the world.
const MAX_HELPED_REGIONS: usize = 4;

/// Shares of a load, in percent. The gaps between them are what prevents oscillation.
const INVITE_ABOVE: Mark = Mark { comfort: [100, 200], mean: [120, 105] };
const RETIRE_BELOW: Mark = Mark { comfort: [60, 170], mean: [105, 95] };
const SHED_ABOVE_TEAM: Work = 115;
const FILL_BELOW_TEAM: Work = 85;
const HURRY_ABOVE_TEAM: Work = 130;
/// What a whole team sheds between two reviews.
const TRICKLE_OF_COMFORT: Work = 2;

/// A load that follows the cluster's mean, and follows it more closely when that is high: a busy
/// cluster can't afford to leave a server out.
struct Mark {
    /// Each in percent, for a quiet cluster and for a busy one.
    comfort: [Work; 2],
    mean: [Work; 2],
}

impl Mark {
    fn load(&self, comfort: Work, mean: Work) -> Work {
        let mark = |at: usize| percent(self.comfort[at], comfort).max(percent(self.mean[at], mean));
        mark(0).min(mark(1))
    }
}

/// What a server has done about crowds.
#[derive(Clone, Copy, Debug, Default)]
pub struct CrowdCounters {
    /// Times that it began to help with another server's region.
    pub joined: u64,
    /// Views sent to a lighter server of their team.
    pub shed: u64,
    /// Times that it stopped helping, being no longer needed.
    pub retired: u64,
}

pub(crate) struct Crowds {
    me: ServerId,
    /// A server with less load than this never asks for help.
    comfort: Work,
    /// The work of this server's viewers in each region, and under `None` that of clients that only
    /// write: as last counted, and being counted.
    carried: BTreeMap<Option<RegionId>, Work>,
    tally: BTreeMap<Option<RegionId>, Work>,
    /// Every server that takes clients.
    everyone: Team,
    /// Those of them that are given nothing more. To pass clients among them would only add work.
    behind: Vec<ServerId>,
    sheds_writers_from: Moment,
    helping: BTreeMap<RegionId, Help>,
    teams: BTreeMap<RegionId, Team>,
    invitations: Vec<(RegionId, ServerId)>,
    /// How much has been shed since the last count.
    shed: Work,
    pub counters: CrowdCounters,
}

struct Help {
    /// Whether the mirror has the region yet. Only then is the help announced.
    is_ready: bool,
    needed_at: Moment,
    team_size: usize,
}

fn percent(share: Work, of: Work) -> Work {
    of * share / 100
}

impl Crowds {
    pub fn new(me: ServerId, comfort: Work) -> Self {
        Self {
            me,
            comfort,
            carried: BTreeMap::new(),
            tally: BTreeMap::new(),
            everyone: Team::default(),
            behind: Vec::new(),
            sheds_writers_from: Moment(0),
            helping: BTreeMap::new(),
            teams: BTreeMap::new(),
            invitations: Vec::new(),
            shed: 0,
            counters: CrowdCounters::default(),
        }
    }

    /// Counts one client. Each is counted once between two reviews.
    pub fn count(&mut self, region: Option<RegionId>, work: Work) {
        *self.tally.entry(region).or_default() += work;
    }

    /// `peers` are the other servers that take viewers, and `usual` each region's usual server.
    /// A server takes up an invitation only while it `has_room`.
    pub fn review(
        &mut self,
        now: Moment,
        (peers, has_room): (&[(ServerId, &Presence)], bool),
        usual: &[Option<ServerId>],
        is_mirrored: impl Fn(RegionId) -> bool,
    ) {
        self.carried = std::mem::take(&mut self.tally);
        let invitations = peers.iter().flat_map(|(_, said)| &said.invitations);
        for &(region, _) in invitations.filter(|(_, guest)| has_room && *guest == self.me) {
            let help = Help { is_ready: false, needed_at: now, team_size: 0 };
            if self.helping.len() < MAX_HELPED_REGIONS || self.helping.contains_key(&region) {
                self.helping.entry(region).or_insert(help).needed_at = now;
            }
        }
        self.helping.retain(|&region, help| {
            if !help.is_ready && is_mirrored(region) {
                help.is_ready = true;
                self.counters.joined += 1;
            }
            usual[region.index()] != Some(self.me)
        });

        let mine = self.presence();
        let mut servers: Vec<_> = peers.iter().copied().chain([(self.me, &mine)]).collect();
        servers.sort_unstable_by_key(|(server, _)| *server);
        self.form_teams(&servers, usual);
        self.everyone = Team(servers.iter().map(|(server, said)| (*server, said.work)).collect());
        self.behind =
            peers.iter().filter(|(_, it)| it.load >= Load::BEHIND).map(|(id, _)| *id).collect();
        self.invite(&servers, usual);
        self.retire(now);
        self.shed = 0;
    }

    fn form_teams(&mut self, servers: &[(ServerId, &Presence)], usual: &[Option<ServerId>]) {
        self.teams.clear();
        for &(helper, said) in servers {
            for &region in &said.helping {
                let first = servers.iter().filter(|(id, _)| Some(*id) == usual[region.index()]);
                let first = || Team(first.map(|(server, said)| (*server, said.work)).collect());
                let team = self.teams.entry(region).or_insert_with(first);
                if !team.has(helper) {
                    team.0.push((helper, said.work));
                }
            }
        }
    }

    /// Asks for help with the regions that make up the heavier half of this server's load.
    fn invite(&mut self, servers: &[(ServerId, &Presence)], usual: &[Option<ServerId>]) {
        self.invitations.clear();
        let bearable = INVITE_ABOVE.load(self.comfort, self.everyone.mean());
        if self.load() <= bearable {
            return;
        }
        let has_room = |(server, said): &&(ServerId, &Presence)| {
            let helped = said.helping.len() + said.preparing.len();
            helped < MAX_HELPED_REGIONS && !self.behind.contains(server)
        };
        let with_room = servers.iter().filter(has_room);
        let mut lightest_first = Vec::from_iter(with_room.map(|(id, said)| (*id, said.work)));
        lightest_first.sort_unstable_by_key(|&(server, load)| (load, server));
        let mut heaviest_first: Vec<_> =
            self.carried.iter().filter_map(|(r, work)| Some((*work, (*r)?))).collect();
        heaviest_first.sort_unstable_by(|a, b| b.cmp(a));

        let all = self.load() - self.writing();
        let mut unhelped = all;
        for (work, region) in heaviest_first {
            if unhelped <= all / 2 {
                break;
            }
            unhelped -= work;
            let mut team = match self.teams.get(&region) {
                Some(team) => Team(team.0.clone()),
                None if usual[region.index()] == Some(self.me) => {
                    Team(vec![(self.me, self.load())])
                }
                None => continue,
            };
            // Or each review would invite others, and each would cost the owner a snapshot and a feed.
            let coming = servers.iter().filter(|(_, said)| said.preparing.contains(&region));
            team.0.extend(coming.map(|(server, said)| (*server, said.work)));
            for &(outsider, load) in &lightest_first {
                let least = if team.0.len() < LARGE_TEAM { 0 } else { 2 * self.comfort };
                if !team.has(outsider) && team.mean() > bearable.max(least) {
                    team.0.push((outsider, load));
                    self.invitations.push((region, outsider));
                }
            }
        }
    }

    fn retire(&mut self, now: Moment) {
        let easy = RETIRE_BELOW.load(self.comfort, self.everyone.mean());
        let (load, helped) = (self.load(), self.helping.len());
        self.helping.retain(|region, help| {
            let Some(team) = self.teams.get(region).filter(|_| help.is_ready) else { return true };
            let work = self.carried.get(&Some(*region)).copied().unwrap_or(0);
            let others = team.0.len() as Work - 1;
            let is_spare = team.total() - (load - work) < easy * others
                && team.0.last().is_some_and(|(newest, _)| *newest == self.me)
                && help.team_size == team.0.len();
            if work > 0 && !is_spare {
                help.needed_at = now;
            }
            help.team_size = team.0.len();
            now - help.needed_at < timing::HELPER_CALM
        });
        self.counters.retired += (helped - self.helping.len()) as u64;
    }

    /// This server is no longer fit to help anyone.
    pub fn withdraw(&mut self) {
        self.helping.clear();
        self.invitations.clear();
    }

    pub fn presence(&self) -> Presence {
        let (helping, preparing) = self.helped_regions().partition(|&it| self.is_helping(it));
        let (load, invitations) = (self.load(), self.invitations.clone());
        Presence { work: load, helping, preparing, invitations, ..Presence::default() }
    }

    /// The regions that must be mirrored for the sake of helping.
    pub fn helped_regions(&self) -> impl Iterator<Item = RegionId> {
        self.helping.keys().copied()
    }

    pub fn is_helping(&self, region: RegionId) -> bool {
        self.helping.get(&region).is_some_and(|help| help.is_ready)
    }

    /// The server for a newcomer to `region`, if that has a team.
    pub fn server_for(&self, region: RegionId, lot: u64) -> Option<ServerId> {
        let team = self.teams.get(&region)?;
        let heaviest = team.0.iter().map(|(_, load)| *load).max()?;
        team.draw(heaviest + self.comfort / 8 + 1, lot).filter(|&server| server != self.me)
    }

    /// A lighter server for one of this server's viewers, if it should go.
    pub fn shed_viewer(&mut self, region: RegionId, work: Work, lot: u64) -> Option<ServerId> {
        let team = self.teams.get(&region).filter(|team| team.has(self.me))?;
        let (load, mean) = (self.load(), team.mean());
        let is_heavy = load > percent(SHED_ABOVE_TEAM, mean).max(self.comfort / 2);
        // One member that is half idle leaves each of the others only a little above the mean.
        let has_idler = load > self.comfort && team.lightest() < percent(FILL_BELOW_TEAM, mean);
        // A part at a time, since the others' loads are known only a heartbeat late.
        let part = load.saturating_sub(mean) / 8;
        // Each arrival costs as much as a hundred frames. Unless it is urgent, they go in a trickle.
        let trickle = percent(TRICKLE_OF_COMFORT, self.comfort) / team.0.len() as Work;
        let is_urgent = load > percent(HURRY_ABOVE_TEAM, mean);
        if !(is_heavy || has_idler)
            || self.shed + work > part
            || (self.shed > trickle && !is_urgent)
        {
            return None;
        }
        let lighter = self.lighter(team, mean.min(load.saturating_sub(2 * work)), lot)?;
        self.shed += work;
        self.counters.shed += 1;
        Some(lighter)
    }

    /// Another server for a client that only writes, if writers alone are too much for this one.
    pub fn shed_writer(&mut self, now: Moment, work: Work, lot: u64) -> Option<ServerId> {
        let is_worth_it = self.writing() > self.comfort / 2 && work > self.writing() / 512;
        let ceiling = self.load().saturating_sub(work + work / 2);
        let may_go = is_worth_it && now >= self.sheds_writers_from;
        let lighter = may_go.then(|| self.lighter(&self.everyone, ceiling, lot))??;
        let allowance = self.load().saturating_sub(self.everyone.mean()) / 2;
        let share = work as f64 / allowance.max(work) as f64;
        self.sheds_writers_from = now + timing::WRITER_MOVE.mul_f64(share);
        Some(lighter)
    }

    /// Whether this server has so much to do that it should take on nothing optional.
    pub fn is_hard_pressed(&self) -> bool {
        self.load() > self.comfort * 3 / 2
    }

    fn lighter(&self, among: &Team, ceiling: Work, lot: u64) -> Option<ServerId> {
        among.draw(ceiling, lot).filter(|server| !self.behind.contains(server))
    }

    fn writing(&self) -> Work {
        self.carried.get(&None).copied().unwrap_or(0)
    }

    fn load(&self) -> Work {
        self.carried.values().sum()
    }
}
