//! Switches for a trial.
#![allow(clippy::disallowed_methods, missing_docs)]
use std::{collections::BTreeMap, sync::LazyLock};
static SET: LazyLock<BTreeMap<String, u64>> = LazyLock::new(|| {
    let all = std::env::var("TRIAL").unwrap_or_default();
    let pair = |it: &str| it.split_once('=').map(|(key, it)| (key.to_owned(), it.parse().unwrap()));
    all.split(',').filter_map(pair).collect()
});
pub fn get(key: &str, default: u64) -> u64 {
    SET.get(key).copied().unwrap_or(default)
}
pub fn on(key: &str) -> bool {
    get(key, get("all", 1)) > 0
}
