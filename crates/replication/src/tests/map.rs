//! The directory's map as one server has it, which may be an old one.

use meridian_world::{RegionId, ServerId};

use crate::Replicas;

#[derive(Clone, Debug, Default)]
pub struct Map {
    pub revision: u64,
    pub servers: Vec<ServerId>,
    /// A letter for each server's failure domain, by its number. If empty, no server has one.
    pub domains: String,
    pub off_duty: Vec<ServerId>,
    pub placement: Vec<Vec<ServerId>>,
    /// The number of the last forced recovery of the first region.
    pub last_recovery: u32,
}

impl Map {
    pub fn lists(&self, server: usize) -> bool {
        self.servers.contains(&ServerId(server as u32))
    }

    pub fn domain_of(&self, server: usize) -> Option<&str> {
        self.domains.get(server..=server)
    }

    pub fn give_to(&self, replicas: &mut Replicas) {
        let named = |id: &ServerId| Some((*id, self.domain_of(id.0 as usize)?));
        replicas.set_map_revision(self.revision);
        replicas.set_last_recovery(RegionId(0), self.last_recovery);
        replicas.set_servers(self.servers.iter().copied());
        replicas.set_domains(self.servers.iter().filter_map(named));
        replicas.set_off_duty(self.off_duty.iter().copied());
        for (region, servers) in (0..).map(RegionId).zip(&self.placement) {
            replicas.set_placement(region, servers);
        }
    }
}
