//! Deliveries that other servers pass on, so that a publisher writes to only a few of them.
//!
//! A publisher with many deliveries to make hands a bundle of them to each of a few subscribers.
//! Each keeps its own, and hands the rest on in the same way. Events that several deliveries share
//! travel once in a bundle.
//!
//! Those who pass deliveries on keep nothing and promise nothing. Each delivery has its number in its
//! own stream, so a mirror notices one that is lost or held up, and gets it again from the publisher.

use std::{cmp::Reverse, collections::BTreeMap};

use bytes::Bytes;
use meridian_world::{HashMap, ServerId};
use serde::{Deserialize, Serialize};

use crate::Delivery;

/// Deliveries from one publisher, each with the server that it is for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "Packed", try_from = "Packed")]
pub struct Bundle(pub Vec<(ServerId, Delivery)>);

/// Chooses who passes on what.
#[derive(Debug)]
pub struct Tree {
    fan_out: usize,
    /// The servers that can pass deliveries on, each with whether it is behind with its work.
    forwarders: BTreeMap<ServerId, bool>,
    round: u64,
}

impl Tree {
    /// A tree in which no server hands on more than `fan_out` bundles at a time.
    pub fn new(fan_out: usize) -> Self {
        Self { fan_out, forwarders: BTreeMap::new(), round: 0 }
    }

    /// These are the servers that can pass deliveries on, each with whether it is behind.
    pub fn set_forwarders(&mut self, forwarders: impl Iterator<Item = (ServerId, bool)>) {
        self.forwarders = forwarders.collect();
    }

    /// Splits `bundle` into those to send, each with the server to send it to.
    ///
    /// The largest deliveries go straight to their servers, since they would cost the most to pass
    /// on. Among equals the choice is new each time. So the work is shared, and a delivery that is
    /// stuck at a failed server is soon overtaken by the next, which shows its mirror the gap.
    pub fn split(&mut self, Bundle(mut deliveries): Bundle) -> Vec<(ServerId, Bundle)> {
        if deliveries.len() > self.fan_out {
            self.round += 1;
            deliveries.sort_by_cached_key(|(server, delivery)| {
                let is_behind = self.forwarders.get(server).copied();
                let size = delivery.bytes().checked_ilog2();
                (is_behind.is_none(), is_behind, Reverse(size), lot(*server, self.round))
            });
        }
        let can_forward = |(server, _): &&(ServerId, _)| self.forwarders.contains_key(server);
        let count = match deliveries.iter().take(self.fan_out).filter(can_forward).count() {
            some @ 1.. if deliveries.len() > self.fan_out => some,
            _ => deliveries.len(),
        };
        let rest = deliveries.split_off(count);
        let mut bundles = Vec::from_iter(deliveries.into_iter().map(|it| (it.0, Bundle(vec![it]))));
        rest.into_iter().zip((0..count).cycle()).for_each(|(it, at)| bundles[at].1.0.push(it));
        bundles
    }
}

fn lot(server: ServerId, round: u64) -> u64 {
    let mix = |it: u64| (it ^ it >> 29).wrapping_mul(0x9E37_79B9_7F4A_7C15);
    mix(mix(u64::from(server.0) << 32 ^ round))
}

/// A bundle as it travels. Its deliveries have no events, but the positions of their pages' parts.
#[derive(Serialize, Deserialize)]
struct Packed {
    parts: Vec<Bytes>,
    deliveries: Vec<(ServerId, Delivery, Vec<Vec<u32>>)>,
}

impl From<Bundle> for Packed {
    fn from(Bundle(deliveries): Bundle) -> Self {
        let (mut parts, mut positions) = (Vec::new(), HashMap::default());
        // Shared parts are the same memory, so they needn't be compared.
        let mut position_of = |part: Bytes| {
            *positions.entry((part.as_ptr(), part.len())).or_insert_with(|| {
                parts.push(part);
                parts.len() as u32 - 1
            })
        };
        let pack = |(server, mut delivery): (ServerId, Delivery)| {
            let pages = delivery.pages.iter_mut().map(|page| page.parts.drain(..));
            let pages = pages.map(|parts| parts.map(&mut position_of).collect()).collect();
            (server, delivery, pages)
        };
        Self { deliveries: deliveries.into_iter().map(pack).collect(), parts }
    }
}

impl TryFrom<Packed> for Bundle {
    type Error = &'static str;

    fn try_from(Packed { parts, deliveries }: Packed) -> Result<Self, Self::Error> {
        let unpack = |(server, mut delivery, pages): (ServerId, Delivery, Vec<Vec<u32>>)| {
            for (page, positions) in delivery.pages.iter_mut().zip(pages) {
                let found = positions.into_iter().map(|at| parts.get(at as usize).cloned());
                page.parts = found.collect::<Option<_>>()?;
            }
            Some((server, delivery))
        };
        let deliveries = deliveries.into_iter().map(unpack).collect::<Option<_>>();
        deliveries.map(Self).ok_or("a bundle names a part that it doesn't have")
    }
}
