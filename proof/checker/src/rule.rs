//! The checker's own copy of the rule. It takes nothing from the servers' but the decimal's text.

use meridian_world::{Place, Threshold, World};

/// `size / distance > threshold`, where the threshold is `numerator / denominator`.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Rule {
    numerator: u128,
    denominator: u128,
    reach_per_mm: f64,
}

impl Rule {
    pub fn new(world: &World) -> Self {
        Self::of(world.threshold)
    }

    pub fn of(threshold: Threshold) -> Self {
        let text = threshold.to_string();
        let digits = text.bytes().filter(u8::is_ascii_digit);
        let numerator = digits.fold(0, |sum, digit| sum * 10 + u128::from(digit - b'0'));
        let denominator = 10u128.pow(text.split_once('.').map_or(0, |(_, tail)| tail.len() as u32));
        Self { numerator, denominator, reach_per_mm: denominator as f64 / numerator as f64 }
    }

    pub fn is_finer_than(&self, other: &Self) -> bool {
        self.numerator * other.denominator < other.numerator * self.denominator
    }

    #[inline]
    pub fn is_visible(&self, size_mm: u32, distance_squared: i64) -> bool {
        // Floats are good to fifteen digits, so they settle all but the nearest of calls.
        let reach_squared = (f64::from(size_mm) * self.reach_per_mm).powi(2);
        let slack = reach_squared - distance_squared as f64;
        if slack.abs() > reach_squared * 1e-9 {
            return slack > 0.0;
        }
        let needed = (distance_squared as u128).checked_mul(self.numerator.pow(2));
        needed.is_some_and(|needed| (u128::from(size_mm) * self.denominator).pow(2) > needed)
    }
}

/// Exact for places on any legal land.
#[inline]
pub(crate) fn distance_squared(a: Place, b: Place) -> i64 {
    let square = |a: u32, b: u32| i64::from(a.abs_diff(b).min(i32::MAX as u32)).pow(2);
    square(a.x, b.x).saturating_add(square(a.y, b.y)).saturating_add(square(a.z, b.z))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn it_agrees_with_the_servers_rule_at_the_very_edge(
            threshold in "[0-9]\\.[0-9]{0,4}[1-9]",
            size_mm in 1..=500_000u32,
        ) {
            let config = "name = ''\nregions = [1, 1]\nregion_side_m = 1\nthreshold =";
            let world = World::from_toml(&format!("{config} {threshold}")).unwrap();
            let edge = world.threshold.sight(size_mm).0;
            prop_assume!(edge < i64::MAX as u64);
            prop_assert!(Rule::new(&world).is_visible(size_mm, edge as i64));
            prop_assert!(!Rule::new(&world).is_visible(size_mm, edge as i64 + 1));
        }
    }
}
