//! The links between servers.

use std::time::Duration;

use bytes::Bytes;
use meridian_node::LinkEvent;
use meridian_world::{Moment, ServerId, timing};

use super::{Simulation, agenda::Event, servers::Input};
use crate::scenario::faults::Fault;

/// Two servers' hosts have one link, and their fronts another. The faults that seeds draw strike both alike.
#[derive(Clone, Copy)]
pub(super) enum Lane {
    Hosts,
    Fronts,
}

pub(super) struct Network {
    /// By sender, receiver and lane: when the last packet arrives, so that the next can follow it.
    last_arrivals: Vec<Vec<[Moment; 2]>>,
    /// By sender and receiver, if bytes take time: when the last one will have left. The lanes share that time.
    busy_until: Vec<Vec<Moment>>,
    #[cfg(test)]
    pub meter: Option<super::packet_meter::PacketMeter>,
}

impl Network {
    pub fn new(servers: usize) -> Self {
        Self {
            last_arrivals: vec![vec![[Moment(0); 2]; servers]; servers],
            busy_until: vec![vec![Moment(0); servers]; servers],
            #[cfg(test)]
            meter: None,
        }
    }
}

impl Simulation<'_> {
    pub(super) fn latency(&mut self) -> Duration {
        Duration::from_micros(self.dice.roll(20..=self.scenario.most_latency_us).into())
    }

    /// A process has ended. Unless its machine went with it, each peer that can hear of that dials it in vain.
    pub(super) fn end_links(&mut self, dead: usize) {
        for server in (0..self.servers.len()).filter(|&it| it != dead) {
            let is_hidden = self.until(|fault| match fault {
                Fault::Crash { servers, is_power_loss, .. } => {
                    *is_power_loss && servers.contains(&dead)
                }
                Fault::Cut { from, to, .. } => [(dead, server), (server, dead)]
                    .iter()
                    .any(|(one, other)| from.contains(one) && to.contains(other)),
                _ => false,
            });
            if is_hidden.is_none() {
                let last = self.network.last_arrivals[dead][server][Lane::Hosts as usize];
                let at = last.max(self.agenda.now) + self.latency() + self.latency();
                let input = Input::Link(LinkEvent::Refused(ServerId(dead as u32)));
                self.agenda.at(at, Event::Server { server, incarnation: None, input });
            }
        }
    }

    pub(super) fn send_packet(
        &mut self,
        sender: usize,
        (receiver, lane): (usize, Lane),
        packet: Bytes,
    ) {
        let mut leaves_at = self.agenda.now;
        #[cfg(test)]
        if let Some(meter) = &mut self.network.meter {
            meter.count(leaves_at, sender, receiver, lane);
        }
        let (mut copies, mut most_delay_ms) = (1, 0);
        for (span, fault) in self.mischief.active(self.scenario) {
            match fault {
                Fault::Cut { from, to, is_both_ways, is_held } => {
                    let is_cut = |a, b| from.contains(&a) && to.contains(&b);
                    if is_cut(sender, receiver) || *is_both_ways && is_cut(receiver, sender) {
                        if !is_held {
                            return;
                        }
                        leaves_at = leaves_at.max(span.end);
                    }
                }
                #[cfg(test)]
                &Fault::BrokenRelay { from, to }
                    if (from, to) == (sender, receiver) && matches!(lane, Lane::Fronts) =>
                {
                    return;
                }
                #[cfg(test)]
                Fault::SlowLinks { servers, delay }
                    if servers.contains(&sender) || servers.contains(&receiver) =>
                {
                    leaves_at = leaves_at + *delay;
                }
                &Fault::Noise { loss_percent, duplicate_percent, most_delay_ms: most } => {
                    if self.dice.chance(loss_percent) {
                        return;
                    }
                    copies += u32::from(self.dice.chance(duplicate_percent));
                    most_delay_ms = most.max(most_delay_ms);
                }
                _ => {}
            }
        }
        if let Some(bytes_per_s) = self.scenario.link_bytes_per_s {
            let busy_until = &mut self.network.busy_until[sender][receiver];
            let sending = Duration::from_secs(packet.len() as u64) / bytes_per_s;
            let begins = leaves_at.max(*busy_until);
            *busy_until = begins + sending;
            leaves_at = *busy_until;
            let steps = (1..).map(|step| begins + timing::STEP * step);
            for at in steps.take_while(|at| *at < leaves_at && matches!(lane, Lane::Hosts)) {
                let input = Input::Link(LinkEvent::Receiving(ServerId(sender as u32)));
                self.agenda.at(at, Event::Server { server: receiver, incarnation: None, input });
            }
        }
        let arrival = (leaves_at + self.latency())
            .max(self.network.last_arrivals[sender][receiver][lane as usize]);
        self.network.last_arrivals[sender][receiver][lane as usize] = arrival;
        for _ in 0..copies {
            let input = Input::Packet(sender, lane, packet.clone());
            let arrival = arrival + self.dice.millis(0..most_delay_ms);
            self.agenda.at(arrival, Event::Server { server: receiver, incarnation: None, input });
        }
    }
}
