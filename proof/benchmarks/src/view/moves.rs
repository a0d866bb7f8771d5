//! What it costs to open a view again, by part, apart from the sockets.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use cpu_time::ThreadTime;
use meridian_gateway::ConnectionId;
use meridian_protocol::{
    frame::Skimmer,
    wire::{Request, Watch, request::Kind},
};
use meridian_relay::{Body, Ending, FromView, Message, Relay, ViewId};
use meridian_view::{DigestKey, HeldSet, View, Viewer};
use meridian_world::{Land, ServerId, Stamp};
use prost::Message as _;

use super::server::Tally;

/// How a new view learns of its client's set.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Way {
    /// The last view hands it on, as in a move by choice.
    Export,
    /// The client lists it, as after a server's death.
    Watch,
    /// There is none.
    Login,
}

/// Sums over all moves.
#[derive(Default)]
pub struct Moves {
    count: u32,
    /// The time and the bytes of each part, in the order in which they come.
    parts: Vec<(&'static str, Duration, usize)>,
}

impl Moves {
    /// A new viewer, which has been given the set of `viewer` by way of another server.
    pub fn reopen(
        &mut self,
        (view, land): (&mut View, Land),
        viewer: &Viewer,
        (way, client): (Way, &mut Skimmer),
    ) -> Result<Viewer> {
        let held = match way {
            Way::Export => {
                let held = self.time("the old view exports", || view.export(viewer, Stamp(0)));
                self.time("the client renumbers", || client.renumber());
                // No feed here would ever pass a higher floor.
                HeldSet { floor: Stamp(0), ..held.context("a view had no set to hand over")? }
            }
            Way::Watch => HeldSet { was_crowded: viewer.is_crowded(), ..self.watch(client)? },
            Way::Login => {
                *client = Skimmer::default();
                HeldSet::default()
            }
        };
        let (held, bytes) = self.time("two fronts pass the set", || relay(held, land))?;
        self.add("two fronts pass the set", Duration::ZERO, bytes);
        self.count += 1;
        Ok(self.time("the view opens", || view.add_viewer(viewer.avatar(), &held)))
    }

    fn watch(&mut self, client: &mut Skimmer) -> Result<HeldSet> {
        let request = self.time("the client lists its set", || {
            let (held_ids, held_versions) = client.renumber();
            let held_parents = client.parents_of(&held_ids);
            let watch = Watch { floor: Vec::new(), held_ids, held_versions, held_parents };
            Request { kind: Some(Kind::Watch(watch)) }.encode_to_vec()
        });
        self.add("the client lists its set", Duration::ZERO, request.len());
        let held = self.time("a front checks the Watch", || {
            let Some(Kind::Watch(watch)) = Request::decode(&request[..])?.kind else {
                bail!("the Watch was lost on the way");
            };
            let held = HeldSet::claimed(Stamp(0), (watch.held_ids, watch.held_versions));
            let held = held.with_parents(&watch.held_parents);
            std::hint::black_box(DigestKey::default().digest(&held));
            Ok(HeldSet { is_replayable: true, is_from_watch: true, ..held })
        });
        self.time("the client renumbers", || client.renumber());
        held
    }

    fn add(&mut self, part: &'static str, time: Duration, bytes: usize) {
        match self.parts.iter_mut().find(|(name, ..)| *name == part) {
            Some(sums) => *sums = (part, sums.1 + time, sums.2 + bytes),
            None => self.parts.push((part, time, bytes)),
        }
    }

    pub fn time<T>(&mut self, part: &'static str, work: impl FnOnce() -> T) -> T {
        let began = ThreadTime::now();
        let result = work();
        self.add(part, began.elapsed(), 0);
        result
    }

    /// Prints each part. The frames of the timed part would have come to `usual` if no view had moved.
    pub fn report(&self, tally: &Tally, usual: (Duration, usize)) {
        if self.count == 0 {
            return;
        }
        let (time, bytes) = tally.frames_cost();
        let later = (
            "later frames, beyond the usual",
            time.saturating_sub(usual.0 + tally.first_frames_time),
            bytes.saturating_sub(usual.1 + tally.first_frames_bytes),
        );
        let first = ("the first frames", tally.first_frames_time, tally.first_frames_bytes);
        println!("a move took, on average over {}:", self.count);
        for (part, time, bytes) in self.parts.iter().chain(&[first, later]) {
            let (time_us, size_kb) = ((*time / self.count).as_micros(), bytes / 1000);
            println!("  {part:32}{time_us:6} µs{:6} kB", size_kb / self.count as usize);
        }
    }
}

/// Passes a set from one front to another. Returns it, and the size of its packet.
fn relay(held: HeldSet, land: Land) -> Result<(Arc<HeldSet>, usize)> {
    let [mut sender, mut receiver] = [0, 1].map(|id| Relay::new(ServerId(id), 0, land));
    let view = ViewId { connection: ConnectionId::SERVER, number: 0 };
    let ending = Ending { frames: 0, held: Some(held.into()), avatar: None, next: None };
    let body = Body::FromView(FromView::Ended(ending.into()));
    sender.send(ServerId(1), Message { view, body });
    let (_, packet) = sender.poll_packet().context("no packet was sent")?;
    let bytes = packet.len();
    match receiver.handle_packet(ServerId(0), packet).and_then(|mut it| it.messages.pop()) {
        Some(Message { body: Body::FromView(FromView::Ended(ending)), .. }) => {
            Ok((ending.held.context("the set was lost on the way")?, bytes))
        }
        _ => bail!("the other front refused the set"),
    }
}
