//! Failure domains: which servers may fail together.

use std::collections::BTreeMap;

use meridian_world::ServerId;

use crate::voters::{ReplicaId, Voters};

/// Each server's domain, named by its first server. A server that isn't listed shares none.
#[derive(Default)]
pub(crate) struct Domains(BTreeMap<ServerId, ServerId>);

impl Domains {
    pub fn new<'a>(servers: impl IntoIterator<Item = (ServerId, &'a str)>) -> Self {
        let mut firsts = BTreeMap::new();
        let named = |(server, name)| (server, *firsts.entry(name).or_insert(server));
        Self(servers.into_iter().map(named).collect())
    }

    pub fn is_known(&self, server: ServerId) -> bool {
        self.0.contains_key(&server)
    }

    pub fn of(&self, server: ServerId) -> ServerId {
        self.0.get(&server).copied().unwrap_or(server)
    }

    /// Whether these are two servers that may fail together.
    pub fn are_neighbours(&self, one: ServerId, other: ServerId) -> bool {
        one != other && self.of(one) == self.of(other)
    }

    /// Whether one of `voters` is on another server of the same domain as `replica`.
    pub fn has_neighbour(&self, replica: ReplicaId, voters: &[ReplicaId]) -> bool {
        voters.iter().any(|voter| self.are_neighbours(voter.server(), replica.server()))
    }

    /// Whether two of `voters` share a domain.
    pub fn is_any_shared(&self, voters: &[ReplicaId]) -> bool {
        voters.iter().any(|voter| self.has_neighbour(*voter, voters))
    }

    /// Whether `servers` are in more than one domain.
    pub fn are_spread(&self, servers: impl IntoIterator<Item = ServerId>) -> bool {
        let mut domains = servers.into_iter().map(|server| self.of(server));
        domains.next().is_some_and(|first| domains.any(|domain| domain != first))
    }

    /// Puts the voters that share a domain last. The first two of four can restart their group
    /// without the others (see `Survey::living_half`), so those must not fail together.
    pub fn in_order(&self, voters: &[ReplicaId]) -> Voters {
        let mut ordered = Voters::from(voters);
        ordered.sort_by_key(|voter| self.has_neighbour(*voter, voters));
        ordered
    }
}
