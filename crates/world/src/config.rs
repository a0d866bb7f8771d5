//! The world's config file.

use std::ops::{Range, RangeInclusive};

use serde::{Deserialize, Serialize};
use toml::Spanned;

use crate::{Land, Threshold, ThresholdError};

/// What is fixed when a world is created.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct World {
    /// A name for people.
    pub name: String,
    /// The land's shape.
    pub land: Land,
    /// The rule's threshold.
    pub threshold: Threshold,
    /// How long an avatar outlives a client that has vanished.
    pub avatar_grace_ms: u32,
}

/// What is wrong with a config file, and where.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("line {line}: {problem}")]
pub struct ConfigError {
    /// Counted from 1.
    pub line: usize,
    /// What to mend.
    pub problem: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct File {
    name: String,
    regions: Spanned<Vec<u32>>,
    region_side_m: Spanned<f64>,
    threshold: Spanned<f64>,
    avatar_grace_ms: Option<Spanned<u32>>,
    // A bot script's config is a world's config too.
    #[serde(rename = "warmup_ms")]
    _warmup_ms: Option<u64>,
    #[serde(rename = "duration_ms")]
    _duration_ms: Option<u64>,
}

impl World {
    /// The grace period of a config that names none.
    pub const DEFAULT_AVATAR_GRACE_MS: u32 = 30_000;
    const AVATAR_GRACE_MS: RangeInclusive<u32> = 1_000..=3_600_000;

    /// Reads a config file's text.
    pub fn from_toml(text: &str) -> Result<Self, ConfigError> {
        let error = |span: Range<usize>, problem: &str| ConfigError {
            line: text[..span.start].matches('\n').count() + 1,
            problem: problem.to_owned(),
        };
        let file: File = toml::from_str(text)
            .map_err(|bad| error(bad.span().unwrap_or_default(), bad.message()))?;

        let [columns, rows] = file.regions.get_ref()[..] else {
            return Err(error(file.regions.span(), "`regions` has two numbers: [columns, rows]"));
        };
        if !(1..=Land::MAX_REGIONS).contains(&columns.saturating_mul(rows)) {
            return Err(error(file.regions.span(), "a land has from 1 to 65,536 regions"));
        }
        let side_mm = (file.region_side_m.get_ref() * 1000.0).round();
        if !(1000.0..=f64::from(Land::MAX_SIDE_MM / columns.max(rows))).contains(&side_mm) {
            let problem = "a region's side is at least 1 m, and the land's at most 2,000 km";
            return Err(error(file.region_side_m.span(), problem));
        }
        let threshold = read_threshold(&text[file.threshold.span()], *file.threshold.get_ref())
            .map_err(|bad| error(file.threshold.span(), &bad.to_string()))?;
        let avatar_grace_ms = match file.avatar_grace_ms {
            None => Self::DEFAULT_AVATAR_GRACE_MS,
            Some(grace) if Self::AVATAR_GRACE_MS.contains(grace.get_ref()) => grace.into_inner(),
            Some(grace) => return Err(error(grace.span(), "the grace runs from 1 s to an hour")),
        };
        let land = Land { columns, rows, region_side_mm: side_mm as u32 };
        Ok(Self { name: file.name, land, threshold, avatar_grace_ms })
    }

    /// The text that [`World::from_toml`] reads back as this world.
    pub fn to_toml(&self) -> String {
        let Self { name, land, threshold, avatar_grace_ms } = self;
        format!(
            "name = {}\nregions = [{}, {}]\nregion_side_m = {}\nthreshold = {threshold}\n\
             avatar_grace_ms = {avatar_grace_ms}\n",
            toml::Value::from(name.as_str()),
            land.columns,
            land.rows,
            f64::from(land.region_side_mm) / 1000.0,
        )
    }
}

/// A float can't hold every decimal. So a number's `value` counts only if it has all the digits of its `text`.
fn read_threshold(text: &str, value: f64) -> Result<Threshold, ThresholdError> {
    let mantissa = text.split(['e', 'E']).next().unwrap_or(text);
    let digits = String::from_iter(mantissa.chars().filter(char::is_ascii_digit));
    let is_exact = digits.trim_matches('0').len() <= f64::DIGITS as usize;
    if is_exact { value.to_string().parse() } else { text.parse() }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TOWN: &str = "name = 'town'\nregions = [4, 2]\nregion_side_m = 256\nthreshold = 0.02\n";

    #[test]
    fn a_config_survives_being_written_and_read() {
        let world = World::from_toml(TOWN).unwrap();
        assert_eq!(world.land, Land { columns: 4, rows: 2, region_side_mm: 256_000 });
        assert_eq!(World::from_toml(&world.to_toml()), Ok(world));
    }

    #[test]
    fn a_threshold_may_be_written_as_any_toml_number() {
        for same in ["2e-2", "+0.02", "0.0_2", "0.0200000000000000000000", "20.0000000000000000E-3"]
        {
            assert_eq!(World::from_toml(&TOWN.replace("0.02", same)), World::from_toml(TOWN));
        }
    }

    #[test]
    fn a_mistake_is_named_with_its_line() {
        for (good, bad, line, words) in [
            ("[4, 2]", "[0, 2]", 2, "65,536 regions"),
            ("[4, 2]", "[4, 2, 3]", 2, "two numbers"),
            ("[4, 2]", "[4]", 2, "two numbers"),
            ("0.02", "0.0200000000000000001", 4, "12 places"),
            ("0.02", "2.00000000000000001e-2", 4, "12 places"),
            ("256", "0.1", 3, "at least 1 m"),
            ("256", "'wide'", 3, "invalid type"),
            ("0.02", "-0.02", 4, "plain decimal"),
            ("threshold", "treshold", 4, "unknown field"),
        ] {
            let error = World::from_toml(&TOWN.replace(good, bad)).unwrap_err();
            assert!(error.line == line && error.problem.contains(words), "{error}");
        }
    }
}
