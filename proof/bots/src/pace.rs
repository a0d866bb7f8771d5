//! Spreading a worker's set-up evenly over a span.

use std::time::Duration;

use meridian_world::Moment;

/// Lets so many spawns begin in a span, from when it is first asked. With no span, all may at once.
pub struct Pace {
    apart: Duration,
    next: Option<Moment>,
}

impl Pace {
    pub fn new(spawns: usize, span: Duration) -> Self {
        Self { apart: span / spawns.max(1) as u32, next: None }
    }

    pub fn is_due(&mut self, now: Moment) -> bool {
        *self.next.get_or_insert(now) <= now
    }

    pub fn note_spawn(&mut self) {
        self.next = self.next.map(|next| next + self.apart);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_large_share_and_a_small_one_are_half_done_at_the_same_time() {
        for spawns in [10, 4000] {
            let (mut pace, mut begun) = (Pace::new(spawns, Duration::from_secs(20)), 0);
            for now in (7..17_000).map(|ms| Moment(ms * 1000)).take(10_000) {
                while pace.is_due(now) {
                    pace.note_spawn();
                    begun += 1;
                }
            }
            assert_eq!(begun, spawns / 2);
        }
    }
}
