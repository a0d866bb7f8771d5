//! Creating a script's world on servers that run elsewhere.

use std::{
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, ensure};
use meridian_directory::{Directory, Error};
use meridian_world::World;

const PATIENCE: Duration = Duration::from_secs(300);
const PAUSE: Duration = Duration::from_millis(500);

/// Waits for the directory and the servers to start, and then until they are all ready. An error
/// of `on_wait` ends the wait.
pub fn create_world(
    directory: &Directory,
    world: &World,
    servers: usize,
    mut on_wait: impl FnMut() -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now() + PATIENCE;
    let ledger = loop {
        on_wait()?;
        match directory.create(world, servers, PAUSE) {
            Err(error @ Error::WorldExists(_)) => return Err(error.into()),
            Err(_) if Instant::now() < deadline => thread::sleep(PAUSE),
            created => break created?,
        }
    };
    await_ready(ledger.listings.into_values().map(|it| it.profile.admin_url), PATIENCE, on_wait)
}

pub(crate) fn await_ready(
    admin_urls: impl Iterator<Item = String>,
    patience: Duration,
    mut on_wait: impl FnMut() -> Result<()>,
) -> Result<()> {
    let deadline = Instant::now() + patience;
    let config = ureq::Agent::config_builder().proxy(None).timeout_global(Some(4 * PAUSE));
    let agent: ureq::Agent = config.build().into();
    for url in admin_urls.map(|url| format!("{url}/ready")) {
        while let Err(error) = agent.get(&url).call() {
            ensure!(
                Instant::now() < deadline,
                "{url} fails ({error}); see that server's log, and its --admin"
            );
            on_wait()?;
            thread::sleep(PAUSE);
        }
    }
    Ok(())
}
