//! The `meridian-audit` command.

use std::path::PathBuf;
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::Parser;
use meridian_audit::check::{Scope, check, trace};
use meridian_audit::client::Access;
use meridian_audit::cluster::{self, Plan};
use meridian_audit::record::Record;
use meridian_audit::workload::{self, Load};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Checks a Meridian cluster against its promises, from the outside
#[derive(Parser)]
enum Command {
    /// Start a cluster on this machine, load it, inject faults, and check what the clients saw
    Local {
        #[command(flatten)]
        plan: Plan,
        #[command(flatten)]
        load: Load,
        #[command(flatten)]
        scope: Scope,
    },
    /// Load a running cluster, whose world must be empty, and record what the clients see
    Record {
        /// Where to write the record
        file: PathBuf,
        /// The servers, as ws://HOST:PORT or wss://HOST:PORT
        #[arg(long, required = true, value_delimiter = ',')]
        urls: Vec<String>,
        /// A service's login token, if the cluster asks for one
        #[arg(long, env = "MERIDIAN_TOKEN", default_value = "", hide_env_values = true)]
        token: String,
        /// The cluster's shared secret for tokens. Without it, the players act as services
        #[arg(long, value_name = "FILE")]
        token_key: Option<PathBuf>,
        /// The certificate authority to trust for wss://
        #[arg(long, value_name = "PEM")]
        authority: Option<PathBuf>,
        /// How long to write for. All faults must be healed by then
        #[arg(long, default_value_t = 60)]
        seconds: u64,
        #[command(flatten)]
        load: Load,
    },
    /// Check a record against the promises
    Check {
        /// The record
        file: PathBuf,
        /// A file with a line for each fault: START END WHAT, in seconds since 1970
        #[arg(long, value_name = "FILE")]
        faults: Option<PathBuf>,
        /// Write the first violation of each promise in each second to this file
        #[arg(long, value_name = "FILE")]
        evidence: Option<PathBuf>,
        #[command(flatten)]
        scope: Scope,
    },
    /// Show all that a record says of one object
    Trace {
        /// The record
        file: PathBuf,
        /// The object
        id: u64,
        /// Show too what this session was told of it
        #[arg(long)]
        session: Option<usize>,
    },
}

#[tokio::main]
async fn main() -> Result<ExitCode> {
    // Every viewer has a socket of its own.
    let maximum = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let has_passed = match Command::parse() {
        Command::Local { plan, load, scope } => {
            println!("{load:?} on {} servers", plan.servers);
            let (record, folder) = cluster::run(plan, load).await?;
            let report = check(&record, scope);
            println!("{report}");
            let has_passed = report.has_passed();
            if !has_passed {
                let folder = folder.keep();
                record.save(&folder.join("record"))?;
                std::fs::write(folder.join("evidence"), report.evidence())?;
                println!("The record and the servers' logs are in {}", folder.display());
            }
            has_passed
        }
        Command::Record { file, urls, token, token_key, authority, seconds, load } => {
            println!("{load:?}");
            let mut access = Access::new(urls, token, authority.as_deref())?;
            if let Some(path) = token_key {
                access = access.with_token_key(&path)?;
            }
            let period = async { tokio::time::sleep(Duration::from_secs(seconds)).await };
            workload::play(access, load, period).await?.save(&file)?;
            true
        }
        Command::Trace { file, id, session } => {
            println!("{}", trace(&Record::load(&file)?, id, session).join("\n"));
            true
        }
        Command::Check { file, faults, evidence, scope } => {
            let mut record = Record::load(&file)?;
            if let Some(path) = faults {
                let lines = std::fs::read_to_string(path).context("reading the faults")?;
                let lines = lines.lines().filter(|line| !line.trim().is_empty());
                record.faults = lines.map(str::parse).collect::<Result<_>>()?;
            }
            let report = check(&record, scope);
            println!("{report}");
            if let Some(path) = evidence {
                std::fs::write(path, report.evidence()).context("writing the evidence")?;
            }
            report.has_passed()
        }
    };
    Ok(if has_passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}
