//! How `status`, `drain` and `recover` reach a cluster: at its directory, or with a token at any server.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use meridian_directory::{Directory, Ledger, Order, Status};
use serde::de::DeserializeOwned;
use ureq::{Agent, Body, http::Response};

use crate::directory::Location;

/// The server may try each of the directory's members, and then waits for reports.
const PATIENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
#[command(next_help_heading = "Operator")]
#[group(skip)]
pub struct Args {
    /// Go through this server's admin port, with a token, and not straight to the directory.
    #[arg(long, env = "MERIDIAN_ADMIN", value_name = "HOST:PORT", requires = "token")]
    admin: Option<String>,
    /// An operator's token.
    #[arg(long, env = "MERIDIAN_TOKEN", hide_env_values = true)]
    token: Option<String>,
    #[command(flatten)]
    directory: Location,
}

pub enum Console {
    Directory(Directory),
    Server { agent: Agent, url: String, credentials: String },
}

impl Args {
    pub fn open(&self) -> Result<Console> {
        let (Some(address), Some(token)) = (&self.admin, &self.token) else {
            return Ok(Console::Directory(self.directory.open()?));
        };
        let config = Agent::config_builder().proxy(None).http_status_as_error(false);
        Ok(Console::Server {
            agent: config.timeout_global(Some(PATIENCE)).build().into(),
            url: format!("http://{}", address.trim_start_matches("http://").trim_end_matches('/')),
            credentials: format!("Bearer {token}"),
        })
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

fn read<T: DeserializeOwned>(url: &str, sent: Result<Response<Body>, ureq::Error>) -> Result<T> {
    let mut response = sent.with_context(|| format!("can't reach {url}; try another server"))?;
    if !response.status().is_success() {
        bail!("{url} says: {}", response.body_mut().read_to_string()?);
    }
    let answer = response.body_mut().with_config().limit(meridian_directory::MAX_ANSWER_BYTES);
    answer.read_json().with_context(|| format!("can't read the answer of {url}"))
}
