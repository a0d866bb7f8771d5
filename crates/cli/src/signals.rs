//! Ctrl-C, SIGTERM and the like.

use std::{
    io,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

use signal_hook::{consts, flag};

/// Notes the first signal, so that the program can end tidily. A second ends it at once.
pub struct StopRequest(Arc<AtomicBool>);

impl StopRequest {
    pub fn listen() -> io::Result<Self> {
        let is_made = Arc::new(AtomicBool::new(false));
        for signal in [consts::SIGINT, consts::SIGTERM] {
            flag::register_conditional_default(signal, is_made.clone())?;
            flag::register(signal, is_made.clone())?;
        }
        Ok(Self(is_made))
    }

    pub fn is_made(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }
}

/// Notes SIGHUP, which would otherwise end the process.
pub struct ReloadRequest(Arc<AtomicBool>);

impl ReloadRequest {
    pub fn listen() -> io::Result<Self> {
        let is_made = Arc::new(AtomicBool::new(false));
        flag::register(consts::SIGHUP, is_made.clone())?;
        Ok(Self(is_made))
    }

    /// Whether one has come since the last call.
    pub fn take(&self) -> bool {
        self.0.swap(false, Ordering::SeqCst)
    }
}

/// Makes a write beyond the limit on a file's size fail with an error that can be reported.
/// Otherwise it ends the process without a word.
pub fn survive_file_size_limit() -> io::Result<()> {
    flag::register(consts::SIGXFSZ, Arc::default()).map(drop)
}
