//! The directory's one durable record, from which every server's map is made.

use std::{
    collections::{BTreeMap, BTreeSet},
    fmt,
};

use meridian_placement::{COPIES, Map, Member, Servers, Site, Standing};
use meridian_world::{ServerId, World};
use serde::{Deserialize, Serialize};

use crate::{Error, KeptCopy, Profile, Recovery, Report};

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
    /// What an operator last ordered with `meridian recover`.
    pub recoveries: Vec<Recovery>,
    /// The copies that were set aside, and that an operator has since ordered deleted.
    #[serde(default)]
    pub dropped_copies: Vec<(ServerId, KeptCopy)>,
    /// Where each region belongs while all its servers run.
    plan: Vec<Servers>,
    /// The servers, and their domains, that the plan was made for.
    planned_for: BTreeMap<ServerId, String>,
    founders: BTreeMap<ServerId, u64>,
    next_id: ServerId,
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
    fn keeps_copies(self) -> bool {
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
            revision: 1,
            cluster,
            world,
            listings: BTreeMap::new(),
            recoveries: Vec::new(),
            dropped_copies: Vec::new(),
            plan: Vec::new(),
            planned_for: BTreeMap::new(),
            founders: BTreeMap::new(),
            next_id: ServerId(0),
        };
        let listing = |founder: &Report| {
            (ledger.admit(founder.profile.clone(), None, Phase::Serving), founder.incarnation)
        };
        let founders = founders.iter().map(listing).collect();
        ledger.replan(&vec![1; ledger.world.land.region_count()]);
        Self { founders, ..ledger }
    }

    /// Refuses one that no coordinator could have written. `what` names it in the error.
    pub(crate) fn check(&self, what: &str) -> Result<(), Error> {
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
            let standing = if is_serving(id) { Standing::Serving } else { Standing::Draining };
            (*id, Member { peer_address, client_url, domain, standing })
        };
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
            members: self.listings.iter().map(member).collect(),
            placement,
            founders,
        }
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
        let copies = self.plan.iter().filter(|servers| servers.contains(&id)).map(Servers::len);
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

    /// Lists a server under the id that it had before, or under one that none ever had.
    pub(crate) fn admit(
        &mut self,
        profile: Profile,
        had: Option<ServerId>,
        phase: Phase,
    ) -> ServerId {
        let id = had.unwrap_or(self.next_id);
        self.next_id = self.next_id.max(ServerId(id.0.saturating_add(1)));
        self.listings.entry(id).or_insert(Listing { profile, phase });
        id
    }

    pub(crate) fn plan(&self) -> &[Servers] {
        &self.plan
    }

    /// Whether servers have come or gone since the plan was made.
    pub(crate) fn is_plan_outdated(&self) -> bool {
        !self.available().eq(self.planned_for.iter().map(|(&id, domain)| (id, domain)))
    }

    pub(crate) fn replan(&mut self, loads: &[u64]) {
        let sites: Vec<_> = (self.listings.iter())
            .map(|(&id, Listing { profile, phase })| Site {
                id,
                domain: &profile.domain,
                is_available: phase.keeps_copies(),
            })
            .collect();
        self.plan = meridian_placement::plan(self.world.land, &sites, loads, &self.plan);
        self.founders.clear();
        self.planned_for = self.available().map(|(id, domain)| (id, domain.clone())).collect();
    }

    /// Plans again, but only for the regions of busy owners. Evening out the rest would help nobody.
    pub(crate) fn relieve(&mut self, loads: &[u64], is_busy: impl Fn(&ServerId) -> bool) {
        let before = self.plan.clone();
        self.replan(loads);
        for (servers, old) in self.plan.iter_mut().zip(before) {
            if !old.first().is_some_and(&is_busy) {
                *servers = old;
            }
        }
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
