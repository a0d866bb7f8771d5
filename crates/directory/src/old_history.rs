//! The history as ledgers of formats 2 to 4 have it. Each of its recoveries becomes an identity, so
//! old ledgers that had the same recoveries come to the same one.

use std::collections::BTreeMap;

use meridian_placement::History;
use meridian_world::RegionId;
use serde::{Deserialize, Deserializer, de::Error, de::IgnoredAny};
use serde_json::Value;

#[derive(Deserialize)]
struct OldHistory {
    recoveries: Vec<Listed>,
    unlisted: BTreeMap<RegionId, u32>,
    #[serde(default)]
    has_all_lineages: bool,
}

#[derive(Deserialize)]
#[serde(untagged)]
enum Listed {
    InFormat2(OldRecovery, IgnoredAny),
    Later(OldRecovery),
}

#[derive(Deserialize)]
struct OldRecovery {
    id: u64,
    number: u32,
    regions: Vec<RegionId>,
}

/// Reads a history of any format.
pub(crate) fn read<'de, D: Deserializer<'de>>(from: D) -> Result<History, D::Error> {
    let value = Value::deserialize(from)?;
    let history = match value.get("unlisted") {
        Some(_) => serde_json::from_value(value).map(OldHistory::upgrade),
        None => serde_json::from_value(value),
    };
    history.map_err(D::Error::custom)
}

impl OldHistory {
    fn upgrade(self) -> History {
        let mut history = History::default();
        for (region, number) in self.unlisted {
            history.add_lineage(region, number);
        }
        for Listed::InFormat2(recovery, _) | Listed::Later(recovery) in self.recoveries {
            history.renew(recovery.id);
            for region in recovery.regions {
                history.add_lineage(region, recovery.number);
            }
        }
        if self.has_all_lineages {
            history.note_all_lineages();
        }
        history
    }
}
