//! A set of servers that stays small in a heartbeat, even while it has most of a large cluster.

use meridian_world::ServerId;
use serde::{Deserialize, Serialize};

/// For each run of 64 ids that has any member, in rising order: its number, and a bit for each id.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct ServerSet(Vec<(u32, u64)>);

impl ServerSet {
    pub fn from_rising(servers: impl Iterator<Item = ServerId>) -> Self {
        let mut runs: Vec<(u32, u64)> = Vec::new();
        for (run, bit) in servers.map(locate) {
            match runs.last_mut() {
                Some((last, bits)) if *last == run => *bits |= bit,
                _ => runs.push((run, bit)),
            }
        }
        Self(runs)
    }

    pub fn len(&self) -> usize {
        self.0.iter().map(|(_, bits)| bits.count_ones() as usize).sum()
    }

    pub fn contains(&self, server: ServerId) -> bool {
        let (run, bit) = locate(server);
        self.bits(run) & bit != 0
    }

    /// Its members that `other` lacks.
    pub fn without(&self, other: &Self) -> impl Iterator<Item = ServerId> {
        let runs = self.0.iter().map(|&(run, bits)| (run, bits & !other.bits(run)));
        runs.filter(|(_, bits)| *bits != 0).flat_map(|(run, bits)| {
            (0..u64::BITS)
                .filter(move |at| bits >> at & 1 == 1)
                .map(move |at| ServerId(run << 6 | at))
        })
    }

    fn bits(&self, run: u32) -> u64 {
        self.0.binary_search_by_key(&run, |it| it.0).map_or(0, |at| self.0[at].1)
    }
}

fn locate(server: ServerId) -> (u32, u64) {
    (server.0 >> 6, 1 << (server.0 & 63))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_holds_ids_of_any_size_and_a_thousand_take_under_200_bytes() {
        let set = |ids: &[u32]| ServerSet::from_rising(ids.iter().copied().map(ServerId));
        let some = set(&[0, 63, 64, u32::MAX]);
        assert_eq!([63, 65].map(|id| some.contains(ServerId(id))), [true, false]);
        let rest = Vec::from_iter(some.without(&set(&[5, 63])).map(|id| id.0));
        assert_eq!((some.len(), rest), (4, vec![0, 64, u32::MAX]));
        assert!(postcard::to_stdvec(&set(&Vec::from_iter(0..1000))).unwrap().len() < 200);
    }
}
