//! How a subcommand becomes a client of the cluster.

use std::{path::PathBuf, time::Duration};

use indicatif::{ProgressBar, ProgressStyle};
use meridian_client::{Client, Config, Error};

use crate::{directory::Location, security};

const PATIENCE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
#[command(next_help_heading = "Connection")]
pub struct Connection {
    /// A server's address for clients [default: ask the directory]
    #[arg(long, value_name = "URL")]
    server: Vec<String>,
    /// Where the cluster asks for one: an operator's token to read, or a service's to write too.
    #[arg(
        long,
        env = "MERIDIAN_TOKEN",
        default_value = "",
        hide_default_value = true,
        hide_env_values = true
    )]
    token: String,
    /// For wss://, the certificates to trust in place of the system's.
    #[arg(long, value_name = "PEM")]
    trust: Option<PathBuf>,
    #[command(flatten)]
    pub directory: Location,
}

impl Connection {
    /// The addresses that it would dial.
    fn servers(&self) -> anyhow::Result<Vec<String>> {
        match self.server.is_empty() {
            true => Ok(self.directory.open()?.client_urls(PATIENCE)?),
            false => Ok(self.server.clone()),
        }
    }

    /// The same, with those that the directory knows of but hasn't just heard from.
    pub fn known_servers(&self) -> anyhow::Result<Vec<String>> {
        if !self.server.is_empty() {
            return Ok(self.server.clone());
        }
        let reports = self.directory.open()?.last_reports()?;
        Ok(reports.into_iter().map(|it| it.profile.client_url).collect())
    }

    /// Connects, and does `work`.
    pub fn run<T>(&self, work: impl AsyncFnOnce(Client) -> anyhow::Result<T>) -> anyhow::Result<T> {
        let mut config = Config { patience: PATIENCE, ..Config::new(self.servers()?) };
        let read = |path: &PathBuf| {
            security::read_pem(path, meridian_pem::certificates)
                .map(|pem| String::from_utf8_lossy(&pem).into_owned())
        };
        config.trusted_pem = self.trust.as_ref().map(read).transpose()?;
        config.token.clone_from(&self.token);
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(async { work(Client::connect(config).await.map_err(advise)?).await })
    }
}

/// Names the flag that mends an error, which the SDK can't know of.
fn advise(error: Error) -> anyhow::Error {
    match &error {
        Error::Unreachable { last_problem } if last_problem.contains("UnknownIssuer") => {
            anyhow::anyhow!(
                "the server's certificate comes from an authority that isn't trusted \
                 ({last_problem}); give --trust with that authority's certificate, such as the \
                 authority.pem that `meridian keys` writes"
            )
        }
        _ => error.into(),
    }
}

/// A bar on the terminal that counts up to `total` of `unit`.
pub fn progress(total: usize, unit: &'static str) -> ProgressBar {
    let style =
        ProgressStyle::with_template("{wide_bar} {human_pos} of {human_len} {msg}, {eta} left");
    ProgressBar::new(total as u64)
        .with_style(style.expect("the template is valid"))
        .with_message(unit)
}
