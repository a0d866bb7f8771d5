//! How far a run's avatars are from the servers, and how much their links carry.

use std::{fmt, num::NonZeroU32, str::FromStr, time::Duration};

use meridian_workloads::{Latency, Links};
use meridian_world::ObjectId;
use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};

const BYTES_A_KBIT: u32 = 125;

/// What `--links` says, such as `internet` or `80,5%@300kbit`.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkProfile {
    /// Everyone's round trips.
    pub links: Links,
    /// Those whose links are narrow too.
    pub narrow: Option<NarrowShare>,
}

/// Some of the players, who can be sent only so much.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct NarrowShare {
    percent: f64,
    bytes_per_s: NonZeroU32,
}

/// The round trips of a run's avatars. The default is none at all.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Distances {
    /// The delay that the workers add.
    pub links: Links,
    /// Those whose links the workers make narrow.
    pub narrow: Option<NarrowShare>,
    /// Decides which avatar gets which of the profile's links.
    pub seed: u64,
    /// What the real network between the workers and the servers has. The workers don't add it.
    pub real_round_trip: Duration,
}

impl Distances {
    /// What a worker must add to the connections of `avatar`. A service has no avatar.
    pub(crate) fn latency(&self, avatar: Option<ObjectId>) -> Latency {
        let Some(ObjectId(player)) = avatar else { return Latency::default() };
        // Inverted, so that this draw has nothing to do with that of the round trip.
        let mut dice = Xoshiro256PlusPlus::seed_from_u64(!self.seed.rotate_left(32) ^ player);
        let narrow = self.narrow.filter(|share| dice.random_bool(share.percent / 100.0));
        self.links.latency(self.seed, player).narrowed_to(narrow.map(|share| share.bytes_per_s))
    }

    /// What `--links` said.
    pub(crate) fn profile(&self) -> LinkProfile {
        LinkProfile { links: self.links, narrow: self.narrow }
    }

    /// What the checker is told of `avatar`, unless it is in the datacentre.
    pub(crate) fn round_trip(&self, avatar: Option<ObjectId>) -> Option<Duration> {
        let round_trip = self.latency(avatar).round_trip() + self.real_round_trip;
        Some(round_trip).filter(|it| avatar.is_some() && !it.is_zero())
    }
}

impl NarrowShare {
    fn parse(text: &str) -> Option<Self> {
        let (percent, kbit) = text.trim().strip_suffix("kbit")?.split_once("%@")?;
        Some(Self {
            percent: percent.parse().ok().filter(|it| (0.0..=100.0).contains(it))?,
            bytes_per_s: NonZeroU32::new(kbit.parse::<u32>().ok()?.checked_mul(BYTES_A_KBIT)?)?,
        })
    }
}

impl FromStr for LinkProfile {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (links, narrow) = match text.split_once(',') {
            Some(both) => both,
            None if text.contains('%') => ("local", text),
            None => return Ok(Self { links: text.parse()?, narrow: None }),
        };
        let narrow = NarrowShare::parse(narrow)
            .ok_or("narrow links are a share of the players and a rate, as in 80,5%@300kbit")?;
        Ok(Self { links: links.parse()?, narrow: Some(narrow) })
    }
}

impl fmt::Display for LinkProfile {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.links.fmt(f)?;
        let Some(NarrowShare { percent, bytes_per_s }) = self.narrow else { return Ok(()) };
        write!(f, ",{percent}%@{}kbit", bytes_per_s.get() / BYTES_A_KBIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_profile_reads_as_it_is_written() {
        for text in ["local", "40", "internet,2.5%@300kbit", "80,100%@2000kbit"] {
            assert_eq!(text.parse::<LinkProfile>().unwrap().to_string(), text);
        }
        assert_eq!("5%@300kbit".parse::<LinkProfile>(), "local, 5%@300kbit".parse());
        for wrong in ["80,", "80,101%@300kbit", "80,5%@0kbit", "5%@300", "far,5%@300kbit"] {
            assert!(wrong.parse::<LinkProfile>().is_err(), "{wrong}");
        }
    }

    #[test]
    fn the_narrow_share_is_the_same_near_and_far_and_has_no_service_in_it() {
        let LinkProfile { links, narrow } = "internet,20%@300kbit".parse().unwrap();
        let distances = Distances { links, narrow, seed: 7, ..Distances::default() };
        let all = (1..50_000).map(|id| distances.latency(Some(ObjectId(id))));
        for round_trip_ms in [20, 200] {
            let alike = all.clone().filter(|it| it.round_trip().as_millis() == round_trip_ms);
            let narrow = alike.clone().filter(|it| it.bytes_per_s() == NonZeroU32::new(37_500));
            assert!((18..=22).contains(&(100 * narrow.count() / alike.count())));
        }
        assert_eq!(distances.latency(None), Latency::default());
    }
}
