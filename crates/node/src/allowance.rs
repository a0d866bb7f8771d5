//! How long a step may go on with first frames, once its running views have had theirs.
//!
//! A first frame costs as much as dozens of others. A login gets only time that the running views don't need. A
//! displaced viewer has no frames at all, so for its sake the others' come somewhat further apart. See journal/the-line.md.

use std::time::Duration;

use meridian_view_server::Arrival;

/// While displaced views wait, a beat may take so many steps' time. A tick of 150 ms still has the nearest objects in time.
const LONGEST_BEAT_IN_STEPS: f32 = 1.5;
/// Even a step that is longer than that gives them this part of what it took. In an overload
/// of all servers, they would otherwise get no frame until it ends.
const LEAST_SHARE: f32 = 0.25;

/// The time for this kind of `arrival`, if the running views `took` so long over beats that had been `given` so long.
pub(crate) fn allowance(arrival: Arrival, took: Duration, given: Duration) -> Duration {
    let share = took.mul_f32(LEAST_SHARE);
    match arrival {
        Arrival::Login => share.min(given.saturating_sub(took)),
        Arrival::Displaced => share.max(given.mul_f32(LONGEST_BEAT_IN_STEPS).saturating_sub(took)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn allowances_ms(arrival: Arrival) -> [u32; 4] {
        [8, 16, 20, 200].map(|took_ms| {
            let [took, given] = [took_ms, 20].map(Duration::from_millis);
            (1000.0 * allowance(arrival, took, given).as_secs_f32()).round() as u32
        })
    }

    #[test]
    fn a_login_never_makes_a_step_longer_than_its_beats() {
        assert_eq!(allowances_ms(Arrival::Login), [2, 4, 0, 0]);
    }

    #[test]
    fn a_displaced_view_may_make_it_half_as_long_again_and_gets_time_in_any_overload() {
        assert_eq!(allowances_ms(Arrival::Displaced), [22, 14, 10, 50]);
    }
}
