//! The rule: an object is visible when `size / distance > threshold`.

use std::{cmp::Ordering, fmt, str::FromStr};

use serde::{Deserialize, Serialize};

use crate::{Place, Pose};

/// An exact decimal above zero, with at most twelve digits after the point.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Threshold {
    digits: u64,
    decimals: u32,
}

/// Text that is no legal threshold.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "the threshold must be a plain decimal from 0.000000000001 to 1000000, to at most 12 places, not `{0}`"
)]
pub struct ThresholdError(String);

/// How far an object is seen: the greatest whole squared distance, in mm², that passes the rule.
///
/// Working this out once for each size leaves one integer comparison for each pair.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Sight(pub u64);

impl Sight {
    /// Whether an object with this sight is visible from so far away.
    #[inline]
    pub fn reaches(self, distance_squared: u64) -> bool {
        distance_squared <= self.0
    }

    /// The greatest whole distance along one axis from which the object is visible.
    pub fn radius_mm(self) -> u32 {
        self.0.isqrt() as u32
    }
}

impl Threshold {
    const MAX_DECIMALS: u32 = 12;
    const MAX: u64 = 1_000_000;

    /// How far an object of a legal size is seen.
    pub fn sight(self, size_mm: u32) -> Sight {
        // size / distance > digits / 10^decimals, squared and cleared of fractions, is
        // distance² · digits² < (size · 10^decimals)².
        let bound = (u128::from(size_mm) * 10u128.pow(self.decimals)).pow(2);
        let greatest = bound.saturating_sub(1) / u128::from(self.digits).pow(2);
        Sight(u64::try_from(greatest).unwrap_or(u64::MAX))
    }

    /// The rule itself, for one pair.
    pub fn is_visible(self, object: &Pose, from: Place) -> bool {
        self.sight(object.size_mm).reaches(object.place.distance_squared(from))
    }

    /// Its value, rounded.
    pub fn to_f64(self) -> f64 {
        self.digits as f64 / 10u64.pow(self.decimals) as f64
    }
}

/// A greater threshold is a coarser one: it shows less.
impl Ord for Threshold {
    fn cmp(&self, other: &Self) -> Ordering {
        let scaled = |it: &Self| it.digits * 10u64.pow(Self::MAX_DECIMALS - it.decimals);
        scaled(self).cmp(&scaled(other))
    }
}

impl PartialOrd for Threshold {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl FromStr for Threshold {
    type Err = ThresholdError;

    fn from_str(text: &str) -> Result<Self, ThresholdError> {
        let (whole, fraction) = text.split_once('.').unwrap_or((text, ""));
        let fraction = fraction.trim_end_matches('0');
        let decimals = fraction.len() as u32;
        let is_plain = whole.bytes().chain(fraction.bytes()).all(|byte| byte.is_ascii_digit());
        let digits = format!("{whole}{fraction}").parse().ok();
        digits
            .filter(|_| is_plain && decimals <= Self::MAX_DECIMALS)
            .filter(|digits| (1..=Self::MAX * 10u64.pow(decimals)).contains(digits))
            .map(|digits| Self { digits, decimals })
            .ok_or_else(|| ThresholdError(text.to_owned()))
    }
}

impl fmt::Display for Threshold {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let one = 10u64.pow(self.decimals);
        match self.decimals as usize {
            0 => write!(f, "{}", self.digits),
            width => write!(f, "{}.{:0width$}", self.digits / one, self.digits % one),
        }
    }
}

impl TryFrom<String> for Threshold {
    type Error = ThresholdError;

    fn try_from(text: String) -> Result<Self, ThresholdError> {
        text.parse()
    }
}

impl From<Threshold> for String {
    fn from(threshold: Threshold) -> Self {
        threshold.to_string()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sees(threshold: &str, size_mm: u32, from: [u32; 3]) -> bool {
        let object = Pose { size_mm, ..Pose::default() };
        let from = Place::new(from[0], from[1], from[2]);
        threshold.parse::<Threshold>().unwrap().is_visible(&object, from)
    }

    #[test]
    fn exactly_on_the_threshold_is_invisible() {
        assert!(!sees("0.02", 1800, [90_000, 0, 0]));
        assert!(sees("0.02", 1800, [89_999, 0, 0]));
        assert!(!sees("0.1", 700, [2000, 3000, 6000]));
        assert!(sees("0.099999999999", 700, [2000, 3000, 6000]));
    }

    #[test]
    fn the_extremes_do_not_overflow() {
        assert!(sees("1000000", 1, [0, 0, 0]));
        assert!(!sees("1000000", 500_000, [1, 0, 0]));
        assert!(sees("0.000000000001", 500_000, [2_000_000_000, 2_000_000_000, 4_096_000]));
    }

    #[test]
    fn only_plain_positive_decimals_are_thresholds() {
        for bad in ["", ".", "0", "0.0", "-1", "+1", "1e-2", "0.0000000000001", "1000001"] {
            assert!(bad.parse::<Threshold>().is_err(), "{bad}");
        }
        assert_eq!("00.0200".parse::<Threshold>().unwrap().to_string(), "0.02");
    }
}
