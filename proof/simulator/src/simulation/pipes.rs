//! Clients' connections. Like TCP, each keeps order, waits out a cut, and loses its tail if it breaks.

use std::{
    collections::VecDeque,
    iter,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
        mpsc,
    },
};

use bytes::Bytes;
use meridian_node::Outlet;
use meridian_workloads::Latency;
use meridian_world::Moment;

use super::{Simulation, agenda::Event, network::Lane, servers::Output};
use crate::scenario::faults::Fault;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Way {
    ToServer,
    ToClient,
}

pub(super) enum Segment {
    /// A distant client's handshake for TCP or for TLS, or its answer.
    Handshake,
    /// The WebSocket upgrade, or its answer.
    Open,
    Message(Vec<u8>),
    Close,
}

pub(super) struct Pipes {
    all: Vec<Pipe>,
    /// What fronts have written to their outlets.
    written: (mpsc::Sender<Written>, mpsc::Receiver<Written>),
}

type Written = (usize, Vec<u8>);

impl Default for Pipes {
    fn default() -> Self {
        Self { all: Vec::new(), written: mpsc::channel() }
    }
}

impl Pipes {
    /// What the front calls a pipe, while it has it open.
    pub fn at_server(&self, pipe: usize) -> Option<meridian_node::ConnectionId> {
        self.all[pipe].at_server
    }

    /// Whether a message is on its way from `client` to `server`.
    #[cfg(test)]
    pub fn is_sending(&self, client: usize, server: usize) -> bool {
        let pipes = self.all.iter().filter(|pipe| (pipe.client, pipe.server) == (client, server));
        let mut segments = pipes.flat_map(|pipe| &pipe.segments[Way::ToServer as usize]);
        segments.any(|(_, segment)| matches!(segment, Segment::Message(_)))
    }
}

struct Pipe {
    client: usize,
    at_client: meridian_client::ConnectionId,
    server: usize,
    /// While the server has it open.
    at_server: Option<meridian_node::ConnectionId>,
    latency: Latency,
    /// How many round trips of handshakes must end before the one that the front hears of.
    handshakes_left: u32,
    is_closed_by_client: bool,
    /// For each way, what is in transit and when it is due.
    segments: [VecDeque<(Moment, Segment)>; 2],
    is_backed_up: Arc<AtomicBool>,
}

/// A front's end of a pipe.
pub(super) struct Spout {
    pipe: usize,
    written: mpsc::Sender<Written>,
    is_backed_up: Arc<AtomicBool>,
}

impl Outlet for Spout {
    fn send(&mut self, notice: &[u8], frame: Bytes) {
        self.written
            .send((self.pipe, [notice, &frame].concat()))
            .expect("the simulation outlives its fronts");
    }

    /// These worlds are too small to fill a socket's buffer, so one that is blocked counts as full.
    fn backlog_bytes(&self) -> usize {
        if self.is_backed_up.load(Relaxed) { 1 << 20 } else { 0 }
    }
}

impl Simulation<'_> {
    pub(super) fn dial(
        &mut self,
        client: usize,
        at_client: meridian_client::ConnectionId,
        server: usize,
    ) -> usize {
        let latency = self.scenario.latency(client);
        self.pipes.all.push(Pipe {
            client,
            at_client,
            server,
            at_server: None,
            latency,
            handshakes_left: if latency.is_local() { 0 } else { Latency::HANDSHAKES - 1 },
            is_closed_by_client: false,
            segments: Default::default(),
            is_backed_up: Arc::default(),
        });
        let pipe = self.pipes.all.len() - 1;
        self.shake_hands(pipe);
        pipe
    }

    /// Begins the next round trip that opening a connection takes.
    fn shake_hands(&mut self, index: usize) {
        let pipe = &mut self.pipes.all[index];
        if !pipe.is_closed_by_client {
            let segment =
                if pipe.handshakes_left == 0 { Segment::Open } else { Segment::Handshake };
            pipe.handshakes_left = pipe.handshakes_left.saturating_sub(1);
            self.transmit(index, Way::ToServer, segment);
        }
    }

    pub(super) fn transmit(&mut self, pipe: usize, way: Way, segment: Segment) {
        let latency = self.pipes.all[pipe].latency;
        let delay =
            if latency.is_local() { self.latency() } else { latency.one_way(self.dice.any()) };
        let due = self.agenda.now + delay;
        let Pipe { segments, is_closed_by_client, .. } = &mut self.pipes.all[pipe];
        *is_closed_by_client |= way == Way::ToServer && matches!(segment, Segment::Close);
        let segments = &mut segments[way as usize];
        if segments.is_empty() {
            self.agenda.at(due, Event::Pipe(pipe, way));
        }
        segments.push_back((due, segment));
    }

    /// Delivers the first segment in transit, if it can be.
    pub(super) fn pump(&mut self, index: usize, way: Way) {
        let blocked_until = self.blocked_until(&self.pipes.all[index], way);
        let pipe = &mut self.pipes.all[index];
        if way == Way::ToClient {
            pipe.is_backed_up.store(blocked_until.is_some(), Relaxed);
        }
        if let Some(until) = blocked_until {
            // Retransmission timers differ, so connections don't all wake at once.
            return self.agenda.at(until + self.dice.millis(0..200), Event::Pipe(index, way));
        }
        let segments = &mut pipe.segments[way as usize];
        let Some((_, segment)) = segments.pop_front() else { return };
        segments
            .front()
            .into_iter()
            .for_each(|(due, _)| self.agenda.at(*due, Event::Pipe(index, way)));
        let (client, at_client) = (pipe.client, pipe.at_client);
        if let Segment::Message(message) = &segment {
            self.digest(message);
        }
        match (way, segment) {
            (Way::ToServer, segment) => self.reach_server(index, segment),
            (Way::ToClient, Segment::Handshake) => self.shake_hands(index),
            (Way::ToClient, segment) => self.reach_client(client, at_client, segment),
        }
    }

    /// The server to which `client` has a connection that it reads, and that nothing blocks.
    pub(super) fn working_server(&self, client: usize) -> Option<usize> {
        let (url, pipes) = self.clients.connections(client)?;
        let mut pipes = pipes.map(|pipe| &self.pipes.all[pipe]);
        let works = |pipe: &&Pipe| {
            pipe.at_server.is_some()
                && !pipe.is_closed_by_client
                && super::url(pipe.server) == url
                && self.blocked_until(pipe, Way::ToServer).is_none()
        };
        pipes.find(works).map(|pipe| pipe.server)
    }

    /// Breaks all of a client's connections.
    pub(super) fn hang_up(&mut self, client: usize) {
        for index in 0..self.pipes.all.len() {
            if self.pipes.all[index].client == client && self.pipes.all[index].at_server.is_some() {
                self.snap(index, Way::ToClient);
                self.snap(index, Way::ToServer);
            }
        }
    }

    fn blocked_until(&self, pipe: &Pipe, way: Way) -> Option<Moment> {
        let cut = self.until(|fault| match fault {
            Fault::CutFromClients { servers }
            | Fault::Crash { servers, is_power_loss: true, .. } => servers.contains(&pipe.server),
            Fault::StalledClients { one_in } => pipe.client.is_multiple_of(*one_in),
            _ => false,
        });
        cut.max(self.front_wakes_at(pipe.server).filter(|_| way == Way::ToServer))
    }

    fn reach_server(&mut self, index: usize, segment: Segment) {
        let server = self.pipes.all[index].server;
        let Some(process) = &mut self.servers[server].process else {
            return self.transmit(index, Way::ToClient, Segment::Close);
        };
        if let Some(threads) = &mut process.threads {
            threads.receive_segment(index, segment);
        } else {
            self.hand_to_front(index, segment);
            self.flush_front(server);
        }
        self.flush_host(server);
    }

    /// Whether the client at the far end of a pipe has an avatar.
    pub(super) fn is_avatars(&self, pipe: usize) -> bool {
        self.scenario.roles.get(self.pipes.all[pipe].client).is_some_and(|it| it.avatar.is_some())
    }

    pub(super) fn hand_to_front(&mut self, index: usize, segment: Segment) {
        let pipe = &mut self.pipes.all[index];
        let is_backed_up = pipe.is_backed_up.clone();
        let Some(process) = &mut self.servers[pipe.server].process else { return };
        let now = process.clock(self.agenda.now);
        match (segment, pipe.at_server) {
            (Segment::Handshake, _) => self.transmit(index, Way::ToClient, Segment::Handshake),
            (Segment::Open, _) => {
                let spout =
                    Spout { pipe: index, written: self.pipes.written.0.clone(), is_backed_up };
                pipe.at_server = Some(process.front.handle_connect(now, spout));
            }
            (Segment::Message(message), Some(id)) => {
                process.front.handle_message(now, id, &message)
            }
            (Segment::Close, Some(id)) => {
                pipe.at_server = None;
                process.front.handle_disconnect(now, id);
            }
            (_, None) => {}
        }
    }

    pub(super) fn flush_front(&mut self, server: usize) {
        self.drain_front(server).into_iter().for_each(|output| self.deliver(server, output));
    }

    /// All that a front has to give out.
    pub(super) fn drain_front(&mut self, server: usize) -> Vec<Output> {
        let Some(process) = &mut self.servers[server].process else { return Vec::new() };
        let front = &mut process.front;
        let mut outputs = Vec::from_iter(iter::from_fn(|| front.poll_host()).map(Output::ToHost));
        outputs.extend(iter::from_fn(|| front.poll_views()).map(Output::ToViews));
        while let Some((to, packet)) = front.poll_packet() {
            outputs.push(Output::Packet(to.0 as usize, Lane::Fronts, packet));
        }
        for (pipe, message) in self.pipes.written.1.try_iter() {
            outputs.push(Output::ToClient(pipe, Segment::Message(message)));
        }
        while let Some(spout) = front.poll_closed() {
            self.pipes.all[spout.pipe].at_server = None;
            outputs.push(Output::ToClient(spout.pipe, Segment::Close));
        }
        outputs
    }

    /// The process has gone. After a power loss the news waits until the machine is back.
    pub(super) fn orphan_pipes(&mut self, server: usize) {
        for index in 0..self.pipes.all.len() {
            let pipe = &mut self.pipes.all[index];
            if pipe.server == server && pipe.at_server.take().is_some() {
                self.snap(index, Way::ToClient);
            }
        }
    }

    pub(super) fn reset_pipes(&mut self, percent: u32) {
        for index in 0..self.pipes.all.len() {
            if self.pipes.all[index].at_server.is_some() && self.dice.chance(percent) {
                self.snap(index, Way::ToClient);
                self.snap(index, Way::ToServer);
            }
        }
    }

    /// What was in transit is lost, and the next that this end hears is that the pipe is closed.
    fn snap(&mut self, pipe: usize, way: Way) {
        match self.pipes.all[pipe].segments[way as usize].front_mut() {
            Some((_, first)) => *first = Segment::Close,
            None => self.transmit(pipe, way, Segment::Close),
        }
    }
}
