//! What it costs to move a view to another server, apart from the sockets and the first frames.

use std::{sync::Arc, time::Duration};

use anyhow::{Context, Result, bail};
use cpu_time::ThreadTime;
use meridian_gateway::ConnectionId;
use meridian_relay::{Body, Ending, FromView, Message, Relay, ViewId};
use meridian_view::{HeldSet, View, Viewer};
use meridian_world::{Land, ServerId, Stamp};

/// Sums over all moves.
#[derive(Default)]
pub struct Moves {
    count: u32,
    bytes: usize,
    exporting: Duration,
    relaying: Duration,
    opening: Duration,
}

impl Moves {
    /// A new viewer, which has been given the set of `viewer` by way of another server.
    pub fn reopen(&mut self, view: &mut View, viewer: &Viewer, land: Land) -> Result<Viewer> {
        let held = time(&mut self.exporting, || view.export(viewer, Stamp(0)));
        // No feed here would ever pass a higher floor.
        let held = HeldSet { floor: Stamp(0), ..held.context("a view had no set to hand over")? };
        let (held, bytes) = time(&mut self.relaying, || relay(held, land))?;
        let next = time(&mut self.opening, || view.add_viewer(viewer.avatar(), &held));
        (self.count, self.bytes) = (self.count + 1, self.bytes + bytes);
        Ok(next)
    }

    pub fn report(&self) {
        let Some(bytes) = self.bytes.checked_div(self.count as usize) else { return };
        let [exporting, relaying, opening] =
            [self.exporting, self.relaying, self.opening].map(|it| (it / self.count).as_micros());
        println!(
            "a move took {exporting} µs to export, {relaying} on two fronts for {} kB, and {opening} to open",
            bytes / 1000
        );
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

fn time<T>(spent: &mut Duration, work: impl FnOnce() -> T) -> T {
    let began = ThreadTime::now();
    let result = work();
    *spent += began.elapsed();
    result
}
