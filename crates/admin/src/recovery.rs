//! Puts what a host knows of forced recovery into the directory's words.

use meridian_directory::{Affected, Ids, KeptCopy, Risk, Stopped, max_listed_ids};
use meridian_node::Host;
use meridian_replication::{self as replication, Obstacle, Status};
use meridian_world::ObjectId;

/// A stopped region, if this is the copy that it could be restarted from.
pub(crate) fn stopped(replica: &Status) -> Option<Stopped> {
    let risk = match replica.risk? {
        replication::Risk::MinorityAbsent => Risk::MinorityAbsent,
        replication::Risk::MajorityAbsent => Risk::MajorityAbsent,
        replication::Risk::Outdated => Risk::Outdated,
        replication::Risk::PassedOver => Risk::PassedOver,
        replication::Risk::OutOfStep => Risk::OutOfStep,
        replication::Risk::NoCopy => Risk::NoCopy,
    };
    let missing = match &replica.obstacle {
        Some(Obstacle::Unheard(missing) | Obstacle::Emptied(missing)) => &missing[..],
        _ => &[],
    };
    Some(Stopped {
        region: replica.region,
        last_entry: replica.last,
        missing: missing.into(),
        unheard: replica.unheard[..].into(),
        risk,
        last_recovery: replica.last_recovery,
        lineage: replica.lineage,
        could_restart_with: replica.could_restart_with.as_deref().map(Into::into),
    })
}

pub(crate) fn kept_copies(host: &Host) -> Vec<KeptCopy> {
    let copies = host.replicas().kept_copies();
    let reword = |replication::KeptCopy { region, lineage, last_entry }| KeptCopy {
        region,
        lineage,
        last_entry,
    };
    copies.map(reword).collect()
}

pub(crate) fn affected(host: &Host, servers: usize) -> Vec<Affected> {
    let mut room = [max_listed_ids(servers); 3];
    let cut = |ids: &[ObjectId], room: &mut usize| {
        let first = Vec::from(&ids[..ids.len().min(*room)]);
        *room -= first.len();
        Ids { count: ids.len(), first }
    };
    let homes = host.owned_regions().filter(|home| *home.affected() != Default::default());
    let summaries = homes.map(|home| Affected {
        home: home.id(),
        gone: cut(&home.affected().gone, &mut room[0]),
        restored: cut(&home.affected().restored, &mut room[1]),
        superseded: cut(&home.affected().superseded, &mut room[2]),
    });
    summaries.collect()
}
