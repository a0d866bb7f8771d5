//! Ctrl-C, SIGTERM and the like.

use std::{
    io, process,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, Ordering},
    },
};

use signal_hook::{consts, flag};

/// Whether the next signal to stop ends the process. Each such signal sets it.
static ENDS_AT_ONCE: OnceLock<Arc<AtomicBool>> = OnceLock::new();

/// Has a container's first process end at Ctrl-C or SIGTERM, as any other does. Linux drops the signals for which it has no handler.
pub fn stop_as_any_process_does() -> io::Result<()> {
    if process::id() == 1 { handle_stops().map(drop) } else { Ok(()) }
}

fn handle_stops() -> io::Result<&'static AtomicBool> {
    let ends_at_once = Arc::new(AtomicBool::new(true));
    if ENDS_AT_ONCE.set(ends_at_once.clone()).is_ok() {
        for signal in [consts::SIGINT, consts::SIGTERM] {
            match process::id() {
                1 => {
                    flag::register_conditional_shutdown(signal, 128 + signal, ends_at_once.clone())
                }
                _ => flag::register_conditional_default(signal, ends_at_once.clone()),
            }?;
            flag::register(signal, ends_at_once.clone())?;
        }
    }
    Ok(ENDS_AT_ONCE.wait())
}

/// Notes the first signal, so that the program can end tidily. A second ends it at once. A process has only one.
pub struct StopRequest(&'static AtomicBool);

impl StopRequest {
    pub fn listen() -> io::Result<Self> {
        let is_made = handle_stops()?;
        is_made.store(false, Ordering::SeqCst);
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
