//! When a host closes its slots, and writes them to its disk.

use std::time::Duration;

use bytes::Bytes;
use meridian_host::{ForHost, Instruction};
use meridian_world::{ObjectId, RegionId, ServerId, Stamp, TimeOfDay, Version, timing};

use crate::{ToHost, town::Town};

#[test]
fn a_pursuit_at_every_hop_does_not_keep_writes_from_the_disk() {
    let mut town = Town::quiet();
    town.run(50);
    let (host, mut now) = (&mut town.hosts[0], town.now.next_beat(timing::HOP, Duration::ZERO));
    let mut has_written = Vec::new();
    for _ in 0..40 {
        let rush = ForHost::Rush(RegionId(0), Bytes::new(), (ObjectId(999), Version(1)));
        let instruction = Instruction::Send(ServerId(0), rush);
        host.handle_front(now, ToHost { clock: Stamp(now.0), instruction });
        now = now + timing::HOP;
        host.handle_timeout(now, TimeOfDay(now.0));
        has_written.push(host.poll_write().is_some());
    }
    assert!(has_written.windows(2).all(|pair| pair.contains(&true)), "{has_written:?}");
}
