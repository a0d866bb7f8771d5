//! Packets for one machine, gathered into datagrams and let out again at the other end.
//!
//! A packet that waited less for its datagram waits longer at the other end, so each takes the
//! same time. The workers can then take exactly that off the delay that they add.

use std::{collections::VecDeque, mem, time::Duration};

use meridian_world::Moment;

/// A datagram begins with how long after its arrival its first packet is due, in microseconds.
const HEAD_BYTES: usize = 4;
/// Each packet has before it how long after the first it came, and its length.
const LABEL_BYTES: usize = 6;
/// What a datagram with one packet has besides it.
pub const OVERHEAD_BYTES: usize = HEAD_BYTES + LABEL_BYTES;

/// The packets that wait to leave for one machine.
pub struct Departures {
    delay: Duration,
    room_bytes: usize,
    datagram: Vec<u8>,
    first_at: Moment,
}

impl Departures {
    /// No datagram is longer than `room_bytes`, if no packet is with its overhead.
    pub fn new(delay: Duration, room_bytes: usize) -> Self {
        Self { delay, room_bytes, datagram: Vec::new(), first_at: Moment(0) }
    }

    pub fn is_empty(&self) -> bool {
        self.datagram.is_empty()
    }

    /// Returns the datagram that must leave now, if this packet doesn't fit in it.
    pub fn add(&mut self, now: Moment, packet: &[u8]) -> Option<Vec<u8>> {
        let fits = self.datagram.len() + LABEL_BYTES + packet.len() <= self.room_bytes;
        let full = if fits { None } else { self.take(now) };
        if self.is_empty() {
            self.first_at = now;
            self.datagram.extend([0; HEAD_BYTES]);
        }
        self.datagram.extend(((now - self.first_at).as_micros() as u32).to_le_bytes());
        self.datagram.extend((packet.len() as u16).to_le_bytes());
        self.datagram.extend(packet);
        full
    }

    /// The datagram, once its first packet has waited for the whole delay.
    pub fn poll(&mut self, now: Moment) -> Option<Vec<u8>> {
        if now < self.first_at + self.delay { None } else { self.take(now) }
    }

    fn take(&mut self, now: Moment) -> Option<Vec<u8>> {
        let due_in_us = (self.first_at + self.delay).0.wrapping_sub(now.0) as i32;
        *self.datagram.first_chunk_mut()? = due_in_us.to_le_bytes();
        Some(mem::take(&mut self.datagram))
    }
}

/// The packets that have come from one machine, and are not yet due. They stay in order.
#[derive(Default)]
pub struct Arrivals(VecDeque<Arrival>);

struct Arrival {
    first_due: Moment,
    datagram: Vec<u8>,
    /// How much of it has been let out.
    position: usize,
}

impl Arrivals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, now: Moment, datagram: &[u8]) {
        let Some(&head) = datagram.first_chunk() else { return };
        let first_due = Moment(now.0.saturating_add_signed(i32::from_le_bytes(head).into()));
        self.0.push_back(Arrival { first_due, datagram: datagram.to_vec(), position: HEAD_BYTES });
    }

    /// Hands over each packet that is due. The rest of a malformed datagram is dropped.
    pub fn release(&mut self, now: Moment, mut deliver: impl FnMut(&[u8])) {
        while let Some(arrival) = self.0.front_mut() {
            match next_packet(&arrival.datagram[arrival.position..]) {
                Some((after, _)) if now < arrival.first_due + after => return,
                Some((_, packet)) => {
                    deliver(packet);
                    arrival.position += LABEL_BYTES + packet.len();
                }
                None => _ = self.0.pop_front(),
            }
        }
    }
}

fn next_packet(bytes: &[u8]) -> Option<(Duration, &[u8])> {
    let (&after_us, rest) = bytes.split_first_chunk()?;
    let (&length, rest) = rest.split_first_chunk()?;
    let after = Duration::from_micros(u32::from_le_bytes(after_us).into());
    Some((after, rest.get(..u16::from_le_bytes(length).into())?))
}

#[cfg(test)]
mod tests {
    use super::*;

    const DELAY_MS: u64 = 16;

    /// Sends a packet of 100 bytes in each of 160 ms, over a network on which each datagram takes
    /// `network_ms` of its number. Returns how many there were, and how long each packet took.
    fn carry(room_bytes: usize, network_ms: impl Fn(usize) -> u64) -> (usize, Vec<u64>) {
        let mut departures = Departures::new(Duration::from_millis(DELAY_MS), room_bytes);
        let (mut arrivals, mut under_way) = (Arrivals::default(), VecDeque::new());
        let (mut datagrams, mut took_ms) = (0, Vec::new());
        for ms in 0..200 {
            let now = Moment(ms * 1000);
            let full = (ms < 160).then(|| departures.add(now, &[ms as u8; 100])).flatten();
            for datagram in full.into_iter().chain(departures.poll(now)) {
                assert!(datagram.len() <= room_bytes);
                under_way.push_back((ms + network_ms(datagrams), datagram));
                datagrams += 1;
            }
            while let Some((_, datagram)) = under_way.pop_front_if(|it| it.0 <= ms) {
                arrivals.add(now, &datagram);
            }
            arrivals.release(now, |packet| {
                assert_eq!(packet, [took_ms.len() as u8; 100]);
                took_ms.push(ms - u64::from(packet[0]));
            });
        }
        assert!(departures.is_empty() && arrivals.is_empty());
        (datagrams, took_ms)
    }

    #[test]
    fn every_packet_takes_the_same_time_whether_or_not_datagrams_fill_up() {
        assert_eq!(carry(60_000, |_| 1), (10, vec![DELAY_MS + 1; 160]));
        assert_eq!(carry(500, |_| 1), (40, vec![DELAY_MS + 1; 160]));
    }

    #[test]
    fn a_slow_datagram_is_not_overtaken_and_no_packet_is_early() {
        let (_, took_ms) = carry(60_000, |number| number as u64 % 2 * 9);
        assert_eq!((took_ms.len(), took_ms.iter().min()), (160, Some(&DELAY_MS)));
    }

    #[test]
    fn a_malformed_datagram_holds_up_no_other() {
        let mut departures = Departures::new(Duration::ZERO, 100);
        departures.add(Moment(0), b"whole");
        let (whole, mut arrivals) = (departures.poll(Moment(0)).unwrap(), Arrivals::default());
        (0..=whole.len()).for_each(|length| arrivals.add(Moment(0), &whole[..length]));
        let mut packets = Vec::new();
        arrivals.release(Moment(0), |packet| packets.push(packet.to_vec()));
        assert_eq!(packets, [b"whole"]);
    }
}
