//! Looking inside a running server, from any other thread.

use std::sync::mpsc::{SyncSender, sync_channel};

use meridian_node::{Front, Host, Views};

use crate::{Client, Tracer, threads::Call};

/// Runs calls on a server's own threads. It doesn't keep the server alive.
#[derive(Clone)]
pub struct Probe {
    pub(crate) host_calls: SyncSender<Call<Host>>,
    pub(crate) front_calls: SyncSender<Call<Front<Client>>>,
    pub(crate) views_calls: SyncSender<Call<Views>>,
    pub(crate) tracer: Tracer,
}

impl Probe {
    /// Its record of where its time went.
    pub fn tracer(&self) -> &Tracer {
        &self.tracer
    }

    /// Waits for the host's thread to run `call`, which must be quick. `None` if it has stopped.
    pub fn with_host<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Host) -> T + Send + 'static,
    ) -> Option<T> {
        ask(&self.host_calls, call)
    }

    /// The same as [`Self::with_host`], for the front.
    pub fn with_front<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Front<Client>) -> T + Send + 'static,
    ) -> Option<T> {
        ask(&self.front_calls, call)
    }

    /// The same, for the mirror and the views.
    pub fn with_views<T: Send + 'static>(
        &self,
        call: impl FnOnce(&mut Views) -> T + Send + 'static,
    ) -> Option<T> {
        ask(&self.views_calls, call)
    }
}

fn ask<L, T: Send + 'static>(
    calls: &SyncSender<Call<L>>,
    call: impl FnOnce(&mut L) -> T + Send + 'static,
) -> Option<T> {
    let (reply, answer) = sync_channel(1);
    calls.send(Box::new(move |logic| _ = reply.send(call(logic)))).ok()?;
    answer.recv().ok()
}
