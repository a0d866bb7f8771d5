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

/// Those of the `servers`, each a name and an admin URL, that are not ready within this time, and what each answers.
pub(crate) fn unready(
    servers: impl Iterator<Item = (String, String)>,
    patience: Duration,
) -> Vec<String> {
    let deadline = Instant::now() + patience;
    let failure = |(name, url)| {
        let left = deadline.saturating_duration_since(Instant::now());
        await_ready([url].into_iter(), left, || Ok(()))
            .err()
            .map(|error| format!("{name}: {error}"))
    };
    servers.filter_map(failure).collect()
}

fn await_ready(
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

#[cfg(test)]
mod tests {
    use std::{
        io::{BufRead, BufReader, Write},
        net::TcpListener,
    };

    use super::*;

    /// The URL of a server that gives one answer.
    fn answering(status: u16) -> String {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        thread::spawn(move || {
            let (mut stream, _) = listener.accept().unwrap();
            BufReader::new(&stream).lines().find(|line| line.as_ref().unwrap().is_empty());
            write!(stream, "HTTP/1.1 {status} X\r\ncontent-length: 0\r\n\r\n").unwrap();
        });
        url
    }

    #[test]
    fn every_server_that_is_not_ready_is_named_with_its_answer() {
        let servers = [("a", 503), ("b", 200), ("c", 503)];
        let servers = servers.map(|(name, status)| (name.to_owned(), answering(status)));
        let unready = unready(servers.into_iter(), Duration::ZERO);
        assert_eq!(Vec::from_iter(unready.iter().map(|it| &it[..1])), ["a", "c"]);
        assert!(unready[0].contains("503"), "{unready:?}");
    }
}
