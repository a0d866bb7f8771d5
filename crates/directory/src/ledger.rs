//! The directory's one durable record, from which every server's map is made.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
    num::NonZeroU32,
};

use meridian_placement::{
    COPIES, Contact, DataFolder, History, Identity, Map, Member, Servers, Site, Standing,
};
use meridian_world::{RegionId, ServerId, World};
use serde::{Deserialize, Serialize};

use crate::{
    Error, KeptCopy, Permit, Profile, Recovery, Report,
    cache::Cache,
    document::Format,
    old_history,
    tenure::Tenure,
    unused_recoveries::{Unused, UnusedRecoveries},
};

/// More than any cluster has had, so that a damaged `next_id` can't use up the memory.
const MAX_IDS_IN_FORMAT_1: u32 = 20_000;
/// Folders had no ids then, so each counts as the first under its name, as do its backups.
const FOLDER_OF_FORMAT_1: DataFolder = DataFolder { id: 0, since: 0 };

/// A world, its servers, and where its regions belong.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ledger {
    /// Rises with every edit.
    pub revision: u64,
    /// As in [`Map`].
    pub cluster: u64,
    /// The world's config.
    pub world: World,
    /// Every server, running or not.
    #[serde(rename = "seats")] // Its name in format 1.
    pub listings: BTreeMap<ServerId, Listing>,
    /// What an operator has ordered with `meridian recover`, and no server has taken up yet.
    pub recoveries: Vec<Recovery>,
    /// The cluster's identity, and its forced recoveries.
    #[serde(default, deserialize_with = "old_history::read")]
    pub history: History,
    #[serde(default)]
    pub(crate) unused_recoveries: UnusedRecoveries,
    /// The servers that haven't reported since the directory lost its ledger. Any of them may know
    /// of a forced recovery that this one doesn't.
    #[serde(default)]
    pub(crate) unheard: BTreeSet<ServerId>,
    /// Whether a recovery was forced since the old copies were last dropped.
    #[serde(default)]
    pub(crate) has_recovered: bool,
    /// The regions of the last order in format 1, which may or may not have been carried out.
    #[serde(default)]
    pub(crate) ordered_in_format_1: BTreeSet<RegionId>,
    /// The servers that a forced recovery went ahead without, and that haven't reported since.
    #[serde(default)]
    pub(crate) given_up: BTreeSet<ServerId>,
    /// The data folder that has each server's name and id.
    #[serde(default)]
    pub(crate) tenures: BTreeMap<ServerId, Tenure>,
    /// The servers that no region needs: they are new and have had no work, or their drains have ended.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) empty: BTreeSet<ServerId>,
    /// The servers with new data folders that may not yet say that they are ready (`coordinator/newcomers.rs`).
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub(crate) newcomers: BTreeSet<ServerId>,
    /// The servers that were drained and then forgotten.
    #[serde(default)]
    forgotten: BTreeSet<ServerId>,
    /// The copies that were set aside, and that an operator has since ordered deleted.
    #[serde(default)]
    pub dropped_copies: Vec<(ServerId, KeptCopy)>,
    /// As in [`Map`].
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    bookings: BTreeMap<RegionId, u32>,
    /// Where each region belongs while all its servers run.
    plan: Vec<Servers>,
    /// As in [`Map`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    copies_so_far: Option<usize>,
    /// The servers, and their domains, that the plan was made for.
    planned_for: BTreeMap<ServerId, String>,
    founders: BTreeMap<ServerId, u64>,
    /// Above the id of any server that is known to have joined.
    next_id: ServerId,
}

/// How far a ledger has come. A world that was put back to when it had one server can run up any
/// revision, so having seen more servers join counts before that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Progress {
    pub identity: Identity,
    pub next_id: ServerId,
    pub revision: u64,
}

/// One server's place in the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// Who it is.
    pub profile: Profile,
    /// What it may be given.
    pub phase: Phase,
}

/// Where a server is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Phase {
    /// It is new or was lost, and gets work once it hears from every region.
    Joining,
    /// It takes its share. A crash and a quick restart don't change that.
    Serving,
    /// It was asked to stop. Others own its regions for now, but it keeps its copies.
    Restarting,
    /// It has been silent too long, and its copies are rebuilt elsewhere.
    Lost,
    /// An operator is taking it out. It is forgotten once it is empty and stopped.
    Draining,
}

impl Phase {
    pub(crate) fn keeps_copies(self) -> bool {
        matches!(self, Self::Serving | Self::Restarting)
    }
}

impl fmt::Display for Phase {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl Ledger {
    /// A new world, which these very processes start with empty regions.
    pub(crate) fn found(cluster: u64, world: World, founders: &[Report]) -> Self {
        let mut ledger = Self {
            revision: 0,
            cluster,
            world,
            listings: BTreeMap::new(),
            recoveries: Vec::new(),
            history: History::default(),
            unused_recoveries: UnusedRecoveries::default(),
            unheard: BTreeSet::new(),
            has_recovered: false,
            ordered_in_format_1: BTreeSet::new(),
            given_up: BTreeSet::new(),
            tenures: BTreeMap::new(),
            empty: BTreeSet::new(),
            newcomers: BTreeSet::new(),
            forgotten: BTreeSet::new(),
            dropped_copies: Vec::new(),
            bookings: BTreeMap::new(),
            plan: Vec::new(),
            copies_so_far: None,
            planned_for: BTreeMap::new(),
            founders: BTreeMap::new(),
            next_id: ServerId(0),
        };
        let listing =
            |founder: &Report| (ledger.admit(founder, Phase::Serving), founder.incarnation);
        let profiles = founders.iter().map(|founder| &founder.profile);
        let founders = founders.iter().map(listing).collect();
        ledger.group_by_machine(profiles);
        ledger.history.note_all_lineages();
        ledger.replan(&vec![1; ledger.world.land.region_count()]);
        Self { revision: 1, founders, ..ledger }
    }

    /// Checks one that was read in `format`, and fills in what that format lacked.
    pub(crate) fn take_over(mut self, what: &str, format: Format) -> Result<Self, Error> {
        self.check(what)?;
        if format == Format(1) {
            // Orders used to stay after they were carried out. Their processes have all ended.
            let orders = std::mem::take(&mut self.recoveries);
            self.has_recovered = !orders.is_empty();
            self.ordered_in_format_1 = orders.iter().map(|order| order.stopped.region).collect();
            self.given_up = orders.into_iter().flat_map(|order| order.stopped.missing).collect();
            if self.next_id.0 > MAX_IDS_IN_FORMAT_1 {
                let problem = "it has given out too many server ids".to_owned();
                return Err(Error::Damaged { what: what.to_owned(), problem });
            }
            for id in (0..self.next_id.0).map(ServerId) {
                if self.listings.contains_key(&id) {
                    self.tenures.insert(id, Tenure::first(FOLDER_OF_FORMAT_1));
                } else {
                    self.forgotten.insert(id);
                }
            }
        }
        Ok(self)
    }

    /// Refuses one that no coordinator could have written. `what` names it in the error.
    fn check(&self, what: &str) -> Result<(), Error> {
        let is_seated = |servers: &Servers| {
            let seated: BTreeSet<_> =
                servers.iter().filter(|id| self.listings.contains_key(id)).collect();
            seated.len() == servers.len() && (1..=COPIES).contains(&servers.len())
        };
        let problem = if World::from_toml(&self.world.to_toml()).is_err() {
            "its world is not a legal one"
        } else if self.plan.len() != self.world.land.region_count() {
            "its plan is for another number of regions"
        } else if !self.plan.iter().all(is_seated) {
            "its plan puts a region on servers that it doesn't list"
        } else if !self.bookings.keys().all(|&region| self.world.land.has(region)) {
            "it books a crowd for a region that the world lacks"
        } else {
            return Ok(());
        };
        Err(Error::Damaged { what: what.to_owned(), problem: problem.to_owned() })
    }

    /// What servers go by.
    pub fn map(&self) -> Map {
        // A drain shows only once there is a plan for it, or everything would move twice.
        let is_serving = |id: &ServerId| match self.listings[id].phase {
            Phase::Draining => self.planned_for.contains_key(id),
            phase => phase == Phase::Serving,
        };
        let member = |(id, listing): (&ServerId, &Listing)| {
            let Profile { peer_address, client_url, domain, .. } = listing.profile.clone();
            let standing = match listing.phase {
                _ if is_serving(id) => Standing::Serving,
                Phase::Restarting => Standing::Restarting,
                _ => Standing::Draining,
            };
            (*id, Member { peer_address, client_url, domain, standing })
        };
        let members = self.listings.iter().map(member).collect();
        let mut placement = self.plan.clone();
        for servers in &mut placement {
            servers.sort_by_key(|id| !is_serving(id));
        }
        // All founders must start from the same placement. One that missed it joins as a stranger.
        let founders = if placement == self.plan { self.founders.clone() } else { BTreeMap::new() };
        Map {
            revision: self.revision,
            cluster: self.cluster,
            world: self.world.clone(),
            standbys: meridian_placement::standbys(self.world.land, &members, &self.plan),
            members,
            placement,
            founders,
            folders: self.tenures.iter().map(|(&id, tenure)| (id, tenure.folder)).collect(),
            history: self.history.clone(),
            contact: Contact::Confirmed,
            copies_so_far: self.copies_so_far,
            bookings: self.bookings.clone(),
        }
    }

    pub(crate) fn is_founder(&self, id: ServerId, incarnation: u64) -> bool {
        self.founders.get(&id) == Some(&incarnation)
    }

    pub(crate) fn progress(&self) -> Progress {
        Progress {
            identity: self.history.identity(),
            next_id: self.next_id,
            revision: self.revision,
        }
    }

    /// Passes the ids and revisions that a server has `seen`, which an old directory would give again.
    pub(crate) fn skip_to(&mut self, seen: Progress) {
        self.next_id = self.next_id.max(seen.next_id);
        self.revision = self.revision.max(seen.revision);
    }

    pub(crate) fn check_same_world(&self, theirs: &Self) -> Result<(), Error> {
        if self.cluster != theirs.cluster {
            return Err(Error::OtherWorld { ours: self.title(), theirs: theirs.title() });
        }
        if self.world != theirs.world {
            return Err(Error::OtherConfig(self.title()));
        }
        Ok(())
    }

    /// This ledger under a new identity, for a directory that the `live` servers report to.
    pub(crate) fn restored(self, live: &[Report], random: u64) -> Self {
        let mut next = self.clone().put_back(0);
        next.part_from_original(random);
        for report in live {
            let is_listed = |id: &ServerId| next.folder_of(*id) == Some(report.folder);
            let Some(id) = next.id_of(report.name()).filter(is_listed) else { continue };
            let profile = Profile { name: report.name().to_owned(), ..report.profile.clone() };
            next.listings.entry(id).and_modify(|listing| listing.take_profile(&profile));
            next.unheard.remove(&id);
        }
        let has_stayed = |id: &ServerId| next.address_of(*id) == self.address_of(*id);
        let heard = Vec::from_iter(next.listings.keys().filter(|id| !next.unheard.contains(id)));
        if !heard.is_empty() && !heard.into_iter().any(has_stayed) {
            // As in a drill, where the live world answers at the addresses of the missing.
            let missing = next.listings.iter_mut().filter(|(id, _)| next.unheard.contains(id));
            missing.for_each(|(_, listing)| listing.profile.peer_address.clear());
        }
        next
    }

    pub(crate) fn address_of(&self, id: ServerId) -> Option<&str> {
        self.listings.get(&id).map(|listing| listing.profile.peer_address.as_str())
    }

    /// Whether this has another identity than `original`, and none of its servers at the same address.
    pub(crate) fn stands_apart_from(&self, original: &Self) -> bool {
        self.history.identity() != original.history.identity()
            && original.listings.keys().all(|&id| self.address_of(id) != original.address_of(id))
    }

    /// Makes this a cluster of its own, in case the one that it was copied from still runs. Clients
    /// are sent to no server until that has reported here.
    pub(crate) fn part_from_original(&mut self, random: u64) {
        self.history.branch(random);
        self.forget_client_urls();
    }

    pub(crate) fn forget_client_urls(&mut self) {
        self.listings.values_mut().for_each(|listing| listing.profile.client_url.clear());
    }

    /// The servers that should hold copies, and haven't reported since the directory was restored.
    pub fn missing_servers(&self) -> Vec<String> {
        let missing =
            self.unheard.difference(&self.given_up).filter_map(|id| self.listings.get(id));
        missing.filter(|it| it.phase.keeps_copies()).map(|it| it.profile.name.clone()).collect()
    }

    /// This ledger, for a directory that has lost it and holds one with this `revision`. An order
    /// counts only in the directory that it was given to.
    pub(crate) fn put_back(self, revision: u64) -> Self {
        let unheard = self.listings.keys().copied().collect();
        Self { revision: self.revision.max(revision) + 1, unheard, recoveries: Vec::new(), ..self }
    }

    /// The id of the data folder that server `id` runs on, if that is known.
    pub(crate) fn folder_of(&self, id: ServerId) -> Option<u64> {
        self.tenures.get(&id).map(|tenure| tenure.folder.id)
    }

    /// Whether `report` is from this cluster, and not from a folder that has lost its name.
    pub(crate) fn believes(&self, report: &Report) -> bool {
        let listed = self.id_of(&report.profile.name).and_then(|id| self.folder_of(id));
        report.belongs_to.is_none_or(|(cluster, _)| cluster == self.cluster)
            && self.history.includes(report.seen.identity)
            && listed.is_none_or(|folder| folder == report.folder)
    }

    /// Gives server `id`'s name to another `folder`, which may have had it before, as `former` says.
    pub(crate) fn replace_folder(
        &mut self,
        id: ServerId,
        folder: u64,
        former: Option<&Cache>,
    ) -> Result<(), Error> {
        let folder = DataFolder { id: folder, since: self.revision + 1 };
        let last = self.tenures.get(&id).cloned();
        let tenure =
            last.map_or(Tenure::first(folder), |it| it.pass_to(folder, former.map(Cache::tenure)));
        // A region masks one disk that has lost some of its past, and no more.
        let plans = [Some(&self.plan), former.map(|it| &it.ledger.plan)].into_iter().flatten();
        for (region, servers) in plans.flat_map(|plan| self.world.land.regions().zip(plan)) {
            let is_outdated = |(other, it): &(&ServerId, &Tenure)| {
                **other != id && it.is_outdated && servers.contains(other)
            };
            if servers.contains(&id)
                && tenure.is_outdated_in(region)
                && let Some((other, _)) = self.tenures.iter().find(is_outdated)
            {
                let other = self.listings[other].profile.name.clone();
                return Err(Error::SecondOutdatedFolder { other });
            }
        }
        self.tenures.insert(id, tenure);
        self.newcomers.insert(id);
        Ok(())
    }

    /// Whether this ledger is from before `own` took the name of a server that had been drained and
    /// forgotten. One folder's word isn't enough: another server must have seen its id given out.
    pub(crate) fn lists_predecessor_of(&self, own: &Cache) -> bool {
        self.namesake_of(own).is_some_and(|id| own.ledger.forgotten.contains(&id))
            && own.id < self.next_id
            && !self.listings.contains_key(&own.id)
            && !self.forgotten.contains(&own.id)
    }

    /// Forgets that predecessor again, and gives `own` its place.
    pub(crate) fn replace_predecessor(&mut self, own: &Cache) {
        let Some(old) = self.namesake_of(own) else { return };
        self.listings.insert(own.id, own.ledger.listings[&own.id].clone());
        self.plan.iter_mut().flatten().filter(|id| **id == old).for_each(|id| *id = own.id);
        self.founders.clear();
        self.forget(old);
    }

    fn namesake_of(&self, own: &Cache) -> Option<ServerId> {
        self.id_of(&own.ledger.listings[&own.id].profile.name)
    }

    /// Lists `orders` as carried out, under a new identity.
    pub(crate) fn record_recovery(
        &mut self,
        orders: &[Recovery],
        server: ServerId,
        random: u64,
    ) -> Permit {
        let regions = Vec::from_iter(orders.iter().map(|order| order.stopped.region));
        self.recoveries.retain(|order| !regions.contains(&order.stopped.region));
        self.given_up.extend(orders.iter().flat_map(|order| &order.stopped.missing));
        self.has_recovered = true;
        // A recovered region starts with one voter.
        self.set_copies(1);
        // Ledgers of format 1 have no list, so a copy may have been through more than this one knows.
        let earlier = orders.iter().map(|order| order.stopped.last_recovery);
        let number =
            earlier.fold(self.revision.try_into().unwrap_or(u32::MAX), u32::max).saturating_add(1);
        let before = regions.iter().map(|&it| (it, self.history.last_recovery_of(it))).collect();
        let number = self.history.add_recovery(random, number, &regions);
        let identity = self.history.identity();
        self.unused_recoveries.add(number, Unused { server, identity, regions: before });
        Permit { number, regions }
    }

    /// The next revision, if there are orders to recover that it can leave out.
    pub(crate) fn without_orders(mut self) -> Self {
        self.revision += u64::from(!self.recoveries.is_empty());
        Self { recoveries: Vec::new(), ..self }
    }

    /// The server with this name.
    pub fn id_of(&self, name: &str) -> Option<ServerId> {
        self.listings.iter().find(|(_, listing)| listing.profile.name == name).map(|(&id, _)| id)
    }

    /// The server that an operator means, by its name or its id.
    pub fn find(&self, server: &str) -> Result<ServerId, Error> {
        let by_id =
            || server.parse().ok().map(ServerId).filter(|id| self.listings.contains_key(id));
        self.id_of(server).or_else(by_id).ok_or_else(|| Error::UnknownServer(server.to_owned()))
    }

    /// Starts moving all that a server has to the others.
    pub fn drain(&mut self, server: &str) -> Result<(), Error> {
        let id = self.find(server)?;
        let others = self.available().filter(|(other, _)| *other != id);
        let domains = others.map(|(_, domain)| domain).collect::<BTreeSet<_>>().len();
        // It may also be needed for the copies of servers whose drains have no plan yet.
        let is_heir = self.listings[&id].phase.keeps_copies();
        let is_leaving =
            |it: &ServerId| *it == id || is_heir && self.listings[it].phase == Phase::Draining;
        let copies = self.plan.iter().filter(|it| it.iter().any(is_leaving)).map(Servers::len);
        match copies.max() {
            Some(copies) if copies > domains => {
                Err(Error::TooFewDomains { name: server.to_owned(), domains, copies })
            }
            _ => {
                self.listings.entry(id).and_modify(|listing| listing.phase = Phase::Draining);
                Ok(())
            }
        }
    }

    /// Lets a draining server take work again.
    pub fn undrain(&mut self, server: &str) -> Result<(), Error> {
        let listing = self.listings.get_mut(&self.find(server)?);
        if let Some(listing) = listing.filter(|listing| listing.phase == Phase::Draining) {
            listing.phase = Phase::Joining;
        }
        Ok(())
    }

    /// Has a region's team made ready for so many `viewers`, or for no more than it has.
    pub fn book(&mut self, region: RegionId, viewers: Option<NonZeroU32>) -> Result<(), Error> {
        if !self.world.land.has(region) {
            return Err(Error::UnknownRegion(region.0));
        }
        match viewers {
            Some(viewers) => self.bookings.insert(region, viewers.get()),
            None => self.bookings.remove(&region),
        };
        Ok(())
    }

    /// Takes an operator's word that a silent server is gone, however many others are silent too.
    pub(crate) fn give_up(&mut self, server: &str) -> Result<(), Error> {
        let id = self.find(server)?;
        if let Some(listing) = self.listings.get_mut(&id).filter(|it| it.phase != Phase::Draining) {
            listing.phase = Phase::Lost;
        }
        self.given_up.insert(id);
        Ok(())
    }

    /// Lists a server under the id that it had before, or under one that none ever had. One that
    /// was drained comes back draining, since its operator may stop it for good at any moment.
    pub(crate) fn admit(&mut self, report: &Report, phase: Phase) -> ServerId {
        let id = report.belongs_to.map_or(self.next_id, |(_, id)| id);
        self.next_id = self.next_id.max(ServerId(id.0.saturating_add(1)));
        if !self.listings.contains_key(&id) {
            let phase = if self.forgotten.remove(&id) { Phase::Draining } else { phase };
            let folder = DataFolder { id: report.folder, since: self.revision + 1 };
            let profile = Profile { kernel: None, ..report.profile.clone() };
            self.listings.insert(id, Listing { profile, phase });
            self.tenures.insert(id, Tenure::first(folder));
        }
        id
    }

    /// Whether every server that is known to have joined `reports`, unless it was drained or given up.
    pub(crate) fn are_all_heard(&self, reports: impl Fn(&str) -> bool) -> bool {
        (0..self.next_id.0).map(ServerId).all(|id| {
            self.forgotten.contains(&id)
                || self.given_up.contains(&id)
                || self.listings.get(&id).is_some_and(|listing| reports(&listing.profile.name))
        })
    }

    /// Whether most of the servers that keep copies `report`.
    pub(crate) fn is_vouched_for(&self, reports: impl Fn(&str) -> bool) -> bool {
        let expected = self.available().filter(|(id, _)| !self.given_up.contains(id));
        let (heard, silent): (Vec<_>, Vec<_>) =
            expected.partition(|(id, _)| reports(&self.listings[id].profile.name));
        heard.len() > silent.len() || silent.is_empty()
    }

    pub(crate) fn forget(&mut self, id: ServerId) {
        self.listings.remove(&id);
        self.tenures.remove(&id);
        self.given_up.remove(&id);
        self.unheard.remove(&id);
        self.empty.remove(&id);
        self.newcomers.remove(&id);
        self.forgotten.insert(id);
    }

    pub(crate) fn plan(&self) -> &[Servers] {
        &self.plan
    }

    /// Whether servers have come or gone since the plan was made, or one that it still hopes for has
    /// returned in the domain of another copy. No leader would give that one a vote.
    pub(crate) fn is_plan_outdated(&self) -> bool {
        let domain = |id: &ServerId| self.listings.get(id).map(|it| &it.profile.domain);
        let shares_a_domain = |servers: &Servers| {
            let mut earlier =
                servers.iter().enumerate().map(|(at, id)| (&servers[..at], domain(id)));
            earlier.any(|(others, own)| own.is_some() && others.iter().any(|it| domain(it) == own))
        };
        !self.available().eq(self.planned_for.iter().map(|(&id, domain)| (id, domain)))
            || self.plan.iter().any(shares_a_domain)
    }

    fn sites(&self) -> Vec<Site<'_>> {
        (self.listings.iter())
            .map(|(&id, Listing { profile, phase })| Site {
                id,
                domain: &profile.domain,
                is_available: phase.keeps_copies(),
            })
            .collect()
    }

    /// Gives the regions of each owner the same followers, if they lack them. Older releases spread them.
    pub(crate) fn share_followers(&mut self) {
        if !meridian_placement::are_followers_shared(&self.plan) {
            self.plan =
                meridian_placement::share_followers(self.world.land, &self.sites(), &self.plan);
            self.founders.clear();
        }
    }

    /// Takes in who votes in each region that runs, in case all have gained a copy.
    pub(crate) fn count_copies(&mut self, voters: &[Option<&Servers>]) {
        let Some(so_far) = self.copies_so_far else { return };
        let domains = |voters: &Servers| {
            let listings = voters.iter().filter_map(|id| self.listings.get(id));
            BTreeSet::from_iter(listings.map(|listing| &listing.profile.domain)).len()
        };
        let fewest = voters.iter().map(|voters| voters.map_or(0, domains)).min();
        self.set_copies(so_far.max(fewest.unwrap_or(0)));
    }

    fn set_copies(&mut self, reached: usize) {
        self.copies_so_far = (Some(reached) < self.planned_copies()).then_some(reached);
    }

    fn planned_copies(&self) -> Option<usize> {
        self.plan.iter().map(Servers::len).min()
    }

    pub(crate) fn replan(&mut self, loads: &[u64]) {
        let reached = self.copies_so_far.or(self.planned_copies());
        self.plan = meridian_placement::plan(self.world.land, &self.sites(), loads, &self.plan);
        self.set_copies(reached.unwrap_or(COPIES));
        self.founders.clear();
        self.planned_for = self.available().map(|(id, domain)| (id, domain.clone())).collect();
    }

    /// Plans again, but only for each region that `may_move` from one owner to another. Evening out the rest would help nobody.
    pub(crate) fn relieve(
        &mut self,
        loads: &[u64],
        mut may_move: impl FnMut(usize, ServerId, ServerId) -> bool,
    ) {
        let before = self.plan.clone();
        self.replan(loads);
        for (region, (servers, old)) in self.plan.iter_mut().zip(before).enumerate() {
            let owners = old.first().zip(servers.first());
            if !owners.is_some_and(|(&from, &to)| may_move(region, from, to)) {
                *servers = old;
            }
        }
        self.share_followers();
    }

    /// The servers that may hold copies, with their domains.
    pub(crate) fn available(&self) -> impl Iterator<Item = (ServerId, &String)> {
        let available = self.listings.iter().filter(|(_, listing)| listing.phase.keeps_copies());
        available.map(|(&id, listing)| (id, &listing.profile.domain))
    }

    /// What an edit did, for the log.
    pub(crate) fn changes_since(&self, old: &Self) -> String {
        let changed =
            self.listings.iter().filter(|(id, listing)| old.listings.get(id) != Some(listing));
        let gone = old.listings.iter().filter(|(id, _)| !self.listings.contains_key(id));
        let moved = self.plan.iter().zip(&old.plan).filter(|(new, old)| new != old).count();
        let mut changes: Vec<_> = changed
            .map(|(_, listing)| format!("{} is {}", listing.profile.name, listing.phase))
            .collect();
        changes.extend(gone.map(|(_, listing)| format!("{} is forgotten", listing.profile.name)));
        changes.push(format!("{moved} regions are placed anew"));
        changes.join("; ")
    }

    /// The world's name, with what tells it from another of that name.
    pub(crate) fn title(&self) -> String {
        format!("`{}` ({:016x})", self.world.name, self.cluster)
    }
}
