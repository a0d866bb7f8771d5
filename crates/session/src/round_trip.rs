//! How far away a client is, and whether it is still there.

use std::time::Duration;

use meridian_protocol::wire::Notice;
use meridian_world::Moment;

/// Each answer costs a read, so they are rare. The first soon follows the Greeting, in case a rush
/// of logins made that slow.
const FIRST_PING_AFTER: Duration = Duration::from_secs(1);
const PING_EVERY: Duration = Duration::from_secs(5);
/// A ping that no frame has taken along for this long is sent by itself.
const WAIT_FOR_A_FRAME: Duration = Duration::from_secs(1);
/// A client that owes a pong and says nothing gets a strike this often. Each comes with a ping, or after one.
const STRIKE_EVERY: Duration = PING_EVERY.saturating_add(WAIT_FOR_A_FRAME);
/// The last of so many comes 18 s after the first.
const MOST_STRIKES: u8 = 4;
/// A client that reads from one ping to the next within this time answers well within those 18 s.
const BRIEF_READING: Duration = Duration::from_secs(12);
/// No client is given longer for the notices between two pings.
const LONGEST_READING: Duration = Duration::from_secs(60);
/// A byte of a frame takes so long on the narrowest link that is promised any, of 100 kbit/s.
const SLOWEST_FRAME_BYTE: Duration = Duration::from_micros(80);
/// These pings count from 1 to this. Higher ones are the pacer's.
pub(crate) const LAST_PING: u32 = 127;

/// How much more time a client gets for a `run` of notices between two pings.
pub(crate) fn time_for_reading(run: Duration) -> Duration {
    if run > BRIEF_READING { run.min(LONGEST_READING) } else { Duration::ZERO }
}

/// The lesser of the last two measurements, since waiting at either end only ever adds to one.
pub(crate) struct RoundTrip {
    /// `None` from when the first measurement is discarded until there is a better one.
    samples: Option<[Duration; 2]>,
    has_believed_a_pong: bool,
    last_ping: u32,
    /// When the last ping was sent, until it is answered.
    sent_at: Option<Moment>,
    next_ping: Moment,
    /// Its strikes since it last said anything. They are absent until it is known to answer pings.
    strikes: Option<u8>,
    next_strike: Moment,
    /// The bytes of frames since the last ping, and the most between any two that it may have yet to read.
    frame_bytes: u32,
    longest_frame_run: u32,
}

impl RoundTrip {
    /// Starts from the time between the Greeting and the Hello.
    pub fn new(now: Moment, first: Duration) -> Self {
        Self {
            samples: Some([first; 2]),
            has_believed_a_pong: false,
            last_ping: 0,
            sent_at: None,
            next_ping: now + FIRST_PING_AFTER,
            strikes: None,
            next_strike: now,
            frame_bytes: 0,
            longest_frame_run: 0,
        }
    }

    pub fn get(&self) -> Duration {
        self.samples.map_or(Duration::ZERO, |[older, newer]| older.min(newer))
    }

    /// Whether a pong has measured it while the server was on time.
    pub fn is_confirmed(&self) -> bool {
        self.has_believed_a_pong
    }

    pub fn is_due(&self, now: Moment) -> bool {
        now >= self.next_ping
    }

    /// Makes a ping due, since the way to the client may have changed.
    pub fn doubt(&mut self, now: Moment) {
        (self.sent_at, self.next_ping) = (None, now);
    }

    /// A frame of so many `bytes` is about to be sent. Call it before any ping is added to that.
    pub fn note_frame(&mut self, bytes: usize) {
        self.frame_bytes = self.frame_bytes.saturating_add(bytes as u32);
        self.longest_frame_run = self.longest_frame_run.max(self.frame_bytes);
    }

    /// Adds a ping to a notice that is about to be sent, if one is due.
    pub fn ping(&mut self, now: Moment, notice: &mut Notice) {
        if self.is_due(now) {
            (self.last_ping, self.frame_bytes) = (self.last_ping % LAST_PING + 1, 0);
            (notice.ping, self.sent_at, self.next_ping) =
                (self.last_ping, Some(now), now + PING_EVERY);
        }
    }

    /// Adds a ping whether or not one is due. It puts off no other, or a frozen client that is sent much would never be probed.
    pub fn ping_besides(&mut self, now: Moment, notice: &mut Notice) {
        let next_ping = std::mem::replace(&mut self.next_ping, now);
        self.ping(now, notice);
        self.next_ping = next_ping;
    }

    /// Pings a client that gets no frames, and returns whether it has. A proxy's socket would stay open if that one vanished.
    /// Call it whenever the client is able to answer, since a ping that rode on a frame counts against it too.
    pub fn probe(&mut self, now: Moment, notice: &mut Notice) -> bool {
        let is_due = now >= self.next_ping + WAIT_FOR_A_FRAME && notice.ping == 0;
        if is_due {
            self.ping(now, notice);
        }
        if self.sent_at.is_some() && now >= self.next_strike {
            self.strikes.iter_mut().for_each(|it| *it = it.saturating_add(1));
            self.next_strike = now + STRIKE_EVERY;
        }
        is_due
    }

    /// The client is of a kind that answers pings.
    pub fn expect_answers(&mut self) {
        self.strikes = Some(0);
    }

    /// The client has said something.
    #[inline]
    pub fn note_life(&mut self) {
        self.strikes.iter_mut().for_each(|it| *it = 0);
    }

    /// Whether it should answer pings, and doesn't, though it has had this much more time to read up to one.
    pub fn is_dead(&self, reading: Duration) -> bool {
        let reading = reading + SLOWEST_FRAME_BYTE * self.longest_frame_run;
        let more = time_for_reading(reading).as_secs() / STRIKE_EVERY.as_secs();
        self.strikes >= Some(MOST_STRIKES + more as u8)
    }

    /// Whether that is the last ping that was sent.
    pub fn is_latest(&self, ping: u32) -> bool {
        ping == self.last_ping
    }

    /// Returns the measurement, if it is believed.
    ///
    /// A server that `is_late` would measure its own delay. It would then take its clients to be far
    /// away, write them more frames, and stay late for that reason alone.
    pub fn handle_pong(&mut self, now: Moment, ping: u32, is_late: bool) -> Option<Duration> {
        let then = self.sent_at.take_if(|_| ping == self.last_ping)?;
        self.longest_frame_run = self.frame_bytes;
        if !is_late {
            self.samples = Some([self.samples.map_or(now - then, |[_, newer]| newer), now - then]);
            self.has_believed_a_pong = true;
        } else if !self.has_believed_a_pong {
            (self.samples, self.next_ping) = (None, now + FIRST_PING_AFTER);
        }
        (!is_late).then(|| now - then)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In which tenth of a second a silent client is given up, if it is sent so many `bytes` at once, and then small frames.
    fn given_up_after(bytes: usize) -> Option<u64> {
        let mut round_trip = RoundTrip::new(Moment(0), Duration::ZERO);
        round_trip.expect_answers();
        round_trip.note_frame(bytes);
        (0..600).find(|tenth| {
            let now = Moment(tenth * 100_000);
            round_trip.note_frame(100);
            round_trip.ping(now, &mut Notice::default());
            assert!(!round_trip.probe(now, &mut Notice::default()));
            round_trip.is_dead(Duration::ZERO)
        })
    }

    #[test]
    fn a_silent_client_is_given_up_though_every_ping_rides_on_a_frame() {
        assert_eq!(given_up_after(0), Some(190));
    }

    #[test]
    fn it_has_time_to_read_the_frames_ahead_of_a_ping_at_100_kbit_a_second() {
        assert_eq!(given_up_after(400_000), Some(490));
    }

    #[test]
    fn one_slow_answer_is_ignored_and_two_are_believed() {
        let mut round_trip = RoundTrip::new(Moment(0), Duration::from_millis(300));
        let measured = [(1, 20), (6, 400), (11, 20), (16, 120), (21, 120)].map(|(at_s, ms)| {
            let (now, mut notice) = (Moment(at_s * 1_000_000), Notice::default());
            round_trip.ping(now, &mut notice);
            round_trip.handle_pong(now + Duration::from_millis(ms), notice.ping, false);
            round_trip.get().as_millis()
        });
        assert_eq!(measured, [20, 20, 20, 20, 120]);
    }

    #[test]
    fn nothing_that_a_late_server_measures_is_believed() {
        let mut round_trip = RoundTrip::new(Moment(0), Duration::from_millis(300));
        let pongs = [(1, 400, true), (3, 80, false), (8, 400, true), (13, 400, true)];
        let measured = pongs.map(|(at_s, ms, is_late)| {
            let (now, mut notice) = (Moment(at_s * 1_000_000), Notice::default());
            round_trip.ping(now, &mut notice);
            round_trip.handle_pong(now + Duration::from_millis(ms), notice.ping, is_late);
            round_trip.get().as_millis()
        });
        assert_eq!(measured, [0, 80, 80, 80]);
    }
}
