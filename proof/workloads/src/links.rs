//! How far each player is from the datacentre.

use std::{fmt, num::NonZeroU32, str::FromStr, time::Duration};

use rand::{RngExt, SeedableRng, rngs::Xoshiro256PlusPlus};
use serde::{Deserialize, Serialize};

/// The shares of `internet`, as percentages of the players and their round trips in milliseconds.
const INTERNET: [(u32, u16); 5] = [(20, 20), (30, 40), (25, 80), (15, 120), (10, 200)];
const INTERNET_JITTER: Duration = Duration::from_millis(5);

/// The round trips of all the avatars' connections. Services are always in the datacentre.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Links {
    /// Nobody is delayed.
    #[default]
    Local,
    /// Everyone has this round trip, in milliseconds.
    Fixed(u16),
    /// A mix of round trips from 20 to 200 ms, with jitter.
    Internet,
}

/// One client's path to every server. The default is no delay at all.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Latency {
    round_trip: Duration,
    /// Each round trip takes up to this much longer.
    jitter: Duration,
    bytes_per_s: Option<NonZeroU32>,
}

impl Links {
    /// The path of one player. The same `seed` and `player` always get the same one.
    pub fn latency(self, seed: u64, player: u64) -> Latency {
        let (round_trip_ms, jitter) = match self {
            Self::Local => (0, Duration::ZERO),
            Self::Fixed(round_trip_ms) => (round_trip_ms, Duration::ZERO),
            Self::Internet => {
                let mut random = Xoshiro256PlusPlus::seed_from_u64(seed.rotate_left(32) ^ player);
                let percentile = random.random_range(0..100);
                let mut total = 0;
                let share = INTERNET.iter().find(|(percent, _)| {
                    total += percent;
                    percentile < total
                });
                (share.expect("the shares add up to 100").1, INTERNET_JITTER)
            }
        };
        Latency {
            round_trip: Duration::from_millis(round_trip_ms.into()),
            jitter,
            bytes_per_s: None,
        }
    }

    /// No player's round trip is shorter than this.
    pub fn shortest_round_trip(self) -> Duration {
        match self {
            Self::Local | Self::Fixed(_) => self.longest_round_trip(),
            Self::Internet => Duration::from_millis(INTERNET[0].1.into()),
        }
    }

    /// No player's round trip is longer than this, jitter included.
    pub fn longest_round_trip(self) -> Duration {
        match self {
            Self::Local => Duration::ZERO,
            Self::Fixed(round_trip_ms) => Duration::from_millis(round_trip_ms.into()),
            Self::Internet => Duration::from_millis(INTERNET[4].1.into()) + INTERNET_JITTER,
        }
    }
}

impl Latency {
    /// Opening a connection takes a round trip each for TCP, TLS and the WebSocket upgrade.
    pub const HANDSHAKES: u32 = 3;

    /// The round trip without its jitter, which is what the checker is told.
    pub fn round_trip(self) -> Duration {
        self.round_trip
    }

    /// The same path, on which the client can be sent only so much, or else any amount.
    pub fn narrowed_to(self, bytes_per_s: Option<NonZeroU32>) -> Self {
        Self { bytes_per_s, ..self }
    }

    /// The most that the client can be sent, if its link is narrow.
    pub fn bytes_per_s(self) -> Option<NonZeroU32> {
        self.bytes_per_s
    }

    /// Whether nothing is delayed.
    pub fn is_local(self) -> bool {
        self.round_trip.is_zero()
    }

    /// How long one message takes in one direction. `luck` is any random number.
    pub fn one_way(self, luck: u64) -> Duration {
        let jitter_us = luck % (self.jitter.as_micros() as u64 / 2 + 1);
        self.round_trip / 2 + Duration::from_micros(jitter_us)
    }
}

impl FromStr for Links {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text {
            "local" => Ok(Self::Local),
            "internet" => Ok(Self::Internet),
            number => (number.parse().map(Self::Fixed))
                .map_err(|_| "give `local`, `internet`, or a round trip in whole milliseconds"),
        }
    }
}

impl fmt::Display for Links {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Local => f.write_str("local"),
            Self::Fixed(round_trip_ms) => round_trip_ms.fmt(f),
            Self::Internet => f.write_str("internet"),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_internet_has_its_published_shares() {
        let round_trips: Vec<_> =
            (0..20_000).map(|player| Links::Internet.latency(7, player).round_trip()).collect();
        for (round_trip_ms, percent) in [(20, 20), (40, 30), (80, 25), (120, 15), (200, 10)] {
            let count = round_trips.iter().filter(|it| it.as_millis() == round_trip_ms).count();
            assert!(count.abs_diff(percent * 200) < 200, "{count} at {round_trip_ms} ms");
        }
    }

    #[test]
    fn only_the_internet_has_jitter_and_it_adds_up_to_5_ms_to_a_round_trip() {
        for (profile, most_us) in [("local", 0), ("80", 0), ("internet", 5000)] {
            let latency = profile.parse::<Links>().unwrap().latency(7, 1);
            let extras = (0..10_000).map(|luck| 2 * latency.one_way(luck) - latency.round_trip());
            assert_eq!(extras.max(), Some(Duration::from_micros(most_us)));
        }
    }
}
