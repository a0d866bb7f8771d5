//! The history as ledgers of format 2 have it. It noted no changes, so any may have been made.

use std::collections::BTreeMap;

use meridian_placement::{Admission, ForcedRecovery, History};
use meridian_world::{RegionId, ServerId};
use serde::{Deserialize, Deserializer, de::Error};
use serde_json::Value;

#[derive(Deserialize)]
struct OldHistory {
    recoveries: Vec<(OldRecovery, u32)>,
    unlisted: BTreeMap<RegionId, u32>,
    admissions: Vec<OldAdmission>,
    /// How often the world had gone on without each server's folder, and when it last did.
    left_behind: BTreeMap<ServerId, (u32, u64)>,
}

#[derive(Deserialize)]
struct OldRecovery {
    id: u64,
    number: u32,
    server: ServerId,
    regions: Vec<RegionId>,
}

#[derive(Deserialize)]
struct OldAdmission {
    folder: u64,
}

/// Reads a history of any format.
pub(crate) fn read_history<'de, D: Deserializer<'de>>(from: D) -> Result<History, D::Error> {
    let value = Value::deserialize(from)?;
    let history = match value.get("left_behind") {
        Some(_) => serde_json::from_value(value).map(OldHistory::upgrade),
        None => serde_json::from_value(value),
    };
    history.map_err(D::Error::custom)
}

impl OldHistory {
    fn upgrade(self) -> History {
        /// More than any world has had, so that a damaged count takes no time.
        const MAX_SETBACKS: usize = 10_000;
        let mut history = History::default();
        for (region, number) in self.unlisted {
            history.add_lineage(region, number);
        }
        for (OldRecovery { id, number, server, regions }, _) in self.recoveries {
            let recovery = ForcedRecovery { id, number, server, regions, ..Default::default() };
            history.add_recovery(recovery);
        }
        for OldAdmission { folder } in self.admissions {
            history.add_server(Admission { folder, has_world_run: true });
        }
        let setbacks = self.left_behind.into_values().flat_map(|(times, _)| 0..times);
        setbacks.take(MAX_SETBACKS).for_each(|_| history.add_setback());
        history
    }
}
