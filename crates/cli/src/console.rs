//! How `status`, `drain` and `recover` reach a cluster: at its directory, or with a token at any server.

use std::{cmp::Ordering, time::Duration};

use anyhow::{Context, Result, bail, ensure};
use meridian_directory::{Directory, Ledger, Order, Status};
use serde::de::DeserializeOwned;
use ureq::{Agent, Body, http::Response};

use crate::{directory::Location, sources::Sourced, token};

/// The server may try each of the directory's members, and then waits for reports.
const PATIENCE: Duration = Duration::from_secs(30);

pub type Args = Sourced<Flags>;

#[derive(clap::Args)]
#[command(next_help_heading = "Operator")]
#[group(skip)]
pub struct Flags {
    /// Go through this server's admin port, with a token, and not straight to the directory.
    #[arg(long, env = "MERIDIAN_ADMIN", value_name = "HOST:PORT")]
    admin: Option<String>,
    /// An operator's token.
    #[arg(long, env = "MERIDIAN_TOKEN", hide_env_values = true, value_parser = token::parse)]
    token: Option<String>,
    #[command(flatten)]
    directory: Location,
}

pub enum Console {
    Directory(Directory),
    Server { agent: Agent, url: String, credentials: String },
}

impl Args {
    /// The two ways may lead to different clusters, as in a shell that has been pointed at a drill.
    pub fn open(&self) -> Result<Console> {
        let directory = || anyhow::Ok(Console::Directory(self.flags.directory.open()?));
        let Some(address) = &self.flags.admin else { return directory() };
        match self.source_of("admin").cmp(&self.source_of("directory")) {
            Ordering::Less => directory(),
            Ordering::Greater => self.flags.server(address),
            Ordering::Equal => {
                let server = self.flags.server(address)?;
                let status = server.status()?;
                directory().and_then(|it| check_same_cluster(&status, &it.status()?)).context(
                    "both a server (--admin or MERIDIAN_ADMIN) and a directory (--directory or \
                     MERIDIAN_DIRECTORY) are named; give just the one that you mean as a flag",
                )?;
                Ok(server)
            }
        }
    }
}

/// A copy of a cluster has the same names and may have the same identity, but has other processes.
fn check_same_cluster(one: &Status, other: &Status) -> Result<()> {
    let mut processes = one.servers.iter().filter_map(|server| server.incarnation);
    let is_in_other = |process| other.servers.iter().any(|it| it.incarnation == Some(process));
    ensure!(processes.any(is_in_other), "they belong to different clusters");
    Ok(())
}

impl Flags {
    fn server(&self, address: &str) -> Result<Console> {
        let token = self.token.as_ref().context("--admin needs an operator's --token")?;
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent: Agent = config.timeout_global(Some(PATIENCE)).build().into();
        let url = format!("http://{}", address.trim_start_matches("http://").trim_end_matches('/'));
        // The token travels in the clear, so first ask whether the server takes one from here.
        accepted(&url, agent.options(format!("{url}/cluster/status")).call())?;
        Ok(Console::Server { agent, url, credentials: format!("Bearer {token}") })
    }
}

impl Console {
    pub fn status(&self) -> Result<Status> {
        match self {
            Self::Directory(directory) => Ok(directory.status()?),
            Self::Server { agent, url, credentials } => {
                let request = agent.get(format!("{url}/cluster/status"));
                read(url, request.header("authorization", credentials).call())
            }
        }
    }

    pub fn give(&self, order: &Order) -> Result<Ledger> {
        match self {
            Self::Directory(directory) => Ok(directory.give(order)?),
            Self::Server { agent, url, credentials } => {
                let request = agent.post(format!("{url}/cluster/orders"));
                read(url, request.header("authorization", credentials).send_json(order))
            }
        }
    }
}

fn accepted(url: &str, sent: Result<Response<Body>, ureq::Error>) -> Result<Response<Body>> {
    let mut response = sent.with_context(|| format!("can't reach {url}; try another server"))?;
    if !response.status().is_success() {
        bail!("{url} says: {}", response.body_mut().read_to_string()?);
    }
    Ok(response)
}

fn read<T: DeserializeOwned>(url: &str, sent: Result<Response<Body>, ureq::Error>) -> Result<T> {
    let mut response = accepted(url, sent)?;
    let answer = response.body_mut().with_config().limit(meridian_directory::MAX_ANSWER_BYTES);
    answer.read_json().with_context(|| format!("can't read the answer of {url}"))
}
