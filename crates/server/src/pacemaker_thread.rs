//! The thread that speaks for a host which is busy. It sleeps nearly all the time, so it is soon given a CPU.

use std::{
    io,
    sync::{Arc, Mutex, MutexGuard, atomic::Ordering::Relaxed},
    thread,
};

use anyhow::Result;
use meridian_node::{CpuUse, Pacemaker};
use meridian_placement::Map;
use mio::Registry;

use crate::{clock::process_time, peers::Peers, threads::Shared};

/// The links between hosts. The host's thread holds them only to read and to write, and never while it works.
pub struct HostLinks {
    pub main: Peers,
    pub express: Peers,
    pub pacemaker: Pacemaker,
}

impl HostLinks {
    pub fn lanes(&mut self) -> impl Iterator<Item = &mut Peers> {
        [&mut self.main, &mut self.express].into_iter()
    }
}

#[derive(Clone)]
pub struct SharedLinks(Arc<Mutex<HostLinks>>);

impl SharedLinks {
    /// Adds an express lane to the `main` one.
    pub fn open(mut main: Peers, map: &Map, registry: &Registry) -> io::Result<Self> {
        let (express, pacemaker) = (main.open_express_lane(map, registry)?, Pacemaker::default());
        Ok(Self(Arc::new(Mutex::new(HostLinks { main, express, pacemaker }))))
    }

    pub fn lock(&self) -> MutexGuard<'_, HostLinks> {
        self.0.lock().expect("no holder panics")
    }
}

pub fn run(links: &SharedLinks, shared: &Shared) -> Result<()> {
    while !shared.is_stopping.load(Relaxed) {
        let used = CpuUse { process: process_time(), host: shared.host_time().unwrap_or_default() };
        let due = {
            let HostLinks { main, pacemaker, .. } = &mut *links.lock();
            let now = shared.clock.now();
            if main.is_in_doubt() {
                pacemaker.excuse_host();
            }
            for (to, pulse) in pacemaker.poll_pulses(now, used) {
                main.send_at_once(to, pulse);
            }
            pacemaker.next_timeout()
        };
        thread::sleep(due - shared.clock.now());
    }
    Ok(())
}
