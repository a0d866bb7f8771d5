//! `meridian directory`: the embedded directory on its own, for servers on several machines.

use std::{
    net::{SocketAddr, ToSocketAddrs},
    path::PathBuf,
};

use anyhow::{bail, ensure};
use clap::{Arg, ArgAction, ArgMatches, Command};
use meridian_directory::{Directory, EmbeddedService, EtcdTls};
use meridian_launcher::read_secret;

use crate::switch;

/// Where `meridian up` and `meridian directory` listen unless told otherwise.
const DEFAULT_ADDRESS: &str = "127.0.0.1:7399";

#[derive(clap::Args)]
pub struct Args {
    /// Where to listen.
    #[arg(long, default_value = DEFAULT_ADDRESS, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The folder for its data.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
    /// Serve only those who hold the cluster's secret. They reach it at tls://HOST:PORT.
    #[arg(long, env = "MERIDIAN_SECRET_FILE", value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Listen beyond this machine without a secret. Whoever reaches the port can edit the cluster.
    #[arg(long, env = "MERIDIAN_INSECURE", value_parser = switch::parse)]
    insecure: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let secret = args.secret_file.as_deref().map(read_secret).transpose()?;
    ensure!(
        secret.is_some() || args.insecure || args.listen.ip().is_loopback(),
        "anyone who reaches {} could edit the cluster; give --secret-file, or say --insecure",
        args.listen
    );
    let service = EmbeddedService::start(&args.data, args.listen, secret.as_ref())?;
    println!("The directory listens at {}{}.", secret.map_or("", |_| "tls://"), service.address());
    loop {
        std::thread::park();
    }
}

/// How other subcommands find the directory.
#[derive(clap::Args)]
#[command(next_help_heading = "Directory")]
pub struct Location {
    /// [tls://]HOST:PORT of an embedded directory, or etcd://HOST:PORT,HOST:PORT/NAME.
    #[arg(long, env = "MERIDIAN_DIRECTORY", default_value = DEFAULT_ADDRESS, value_name = "ADDRESS")]
    directory: String,
    /// The cluster's secret, which every server needs, and anyone who uses a directory at tls://.
    #[arg(long, env = "MERIDIAN_SECRET_FILE", value_name = "FILE")]
    secret_file: Option<PathBuf>,
    /// Reach etcd over TLS, trusting this authority.
    #[arg(long, env = "MERIDIAN_ETCD_AUTHORITY", value_name = "PEM")]
    etcd_authority: Option<PathBuf>,
    /// The certificate and private key to show to etcd.
    #[arg(long, env = "MERIDIAN_ETCD_IDENTITY", value_name = "PEM", requires = "etcd_authority")]
    etcd_identity: Option<PathBuf>,
    #[command(flatten)]
    insecure: Insecure,
}

/// The flag `--insecure`. A subcommand that has it already, for a risk of its own, keeps that one.
struct Insecure(bool);

impl clap::Args for Insecure {
    fn augment_args(command: Command) -> Command {
        command.defer(|command| {
            if command.get_arguments().any(|it| it.get_id() == "insecure") {
                return command;
            }
            let flag = Arg::new("insecure")
                .long("insecure")
                .env("MERIDIAN_INSECURE")
                .value_parser(switch::parse);
            let help = "Reach etcd on another machine without TLS, though others then can too";
            command.arg(flag.action(ArgAction::SetTrue).help(help).help_heading("Directory"))
        })
    }

    fn augment_args_for_update(command: Command) -> Command {
        Self::augment_args(command)
    }
}

impl clap::FromArgMatches for Insecure {
    fn from_arg_matches(matches: &ArgMatches) -> Result<Self, clap::Error> {
        Ok(Self(matches.get_flag("insecure")))
    }

    fn update_from_arg_matches(&mut self, matches: &ArgMatches) -> Result<(), clap::Error> {
        Self::from_arg_matches(matches).map(|new| *self = new)
    }
}

impl Location {
    pub fn open(&self) -> anyhow::Result<Directory> {
        let identity = self.etcd_identity.clone();
        let tls = self.etcd_authority.clone().map(|authority| EtcdTls { authority, identity });
        let directory = Directory::at(&self.directory, self.secret()?.as_ref(), tls.as_ref())?;
        if tls.is_none()
            && !self.insecure.0
            && let Some(member) = self.etcd_members().find(|member| !is_on_this_machine(member))
        {
            bail!(
                "etcd at {member} would be reached without TLS, so anyone who reaches it could edit \
                 the cluster; give --etcd-authority and --etcd-identity, or say --insecure"
            );
        }
        Ok(directory)
    }

    /// False if it is known to be on another machine.
    pub fn is_on_loopback(&self) -> bool {
        let embedded =
            Some(self.directory.trim_start_matches("tls://")).filter(|it| !it.contains("://"));
        let addresses = self.etcd_members().chain(embedded).flat_map(|it| it.to_socket_addrs());
        addresses.flatten().all(|it| it.ip().is_loopback())
    }

    fn etcd_members(&self) -> impl Iterator<Item = &str> {
        let members = self.directory.strip_prefix("etcd://").and_then(|it| it.split('/').next());
        members.into_iter().flat_map(|it| it.split(',')).map(str::trim)
    }

    pub fn secret(&self) -> anyhow::Result<Option<[u8; 32]>> {
        self.secret_file.as_deref().map(read_secret).transpose()
    }
}

/// No other name counts, since it may lead elsewhere by the time that it is dialled.
fn is_on_this_machine(address: &str) -> bool {
    match address.parse::<SocketAddr>() {
        Ok(address) => address.ip().to_canonical().is_loopback(),
        Err(_) => address.rsplit_once(':').is_some_and(|(host, _)| host == "localhost"),
    }
}

#[cfg(test)]
mod tests {
    use clap::Parser;

    use super::*;

    #[derive(Parser)]
    struct Status {
        #[command(flatten)]
        directory: Location,
    }

    #[derive(Parser)]
    struct Serve {
        #[command(flatten)]
        directory: Location,
        #[command(flatten)]
        security: crate::security::Security,
    }

    /// Opening a directory dials nothing.
    #[test]
    fn etcd_on_another_machine_needs_tls_or_insecure() {
        let pem = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&pem, rcgen::generate_simple_self_signed([]).unwrap().cert.pem()).unwrap();
        let authority = format!("--etcd-authority={}", pem.path().display());
        for (members, flag, is_allowed) in [
            ("192.0.2.1:2379", None, false),
            ("127.0.0.1:2379, etcd.invalid:2379/town", None, false),
            ("localhost.invalid:2379", None, false),
            ("127.0.0.1:2379,[::1]:2379, localhost:2379/town", None, true),
            ("192.0.2.1:2379", Some("--insecure"), true),
            ("192.0.2.1:2379", Some(&*authority), true),
        ] {
            let address = format!("--directory=etcd://{members}");
            let words = || ["meridian", &address].into_iter().chain(flag);
            for it in [Status::parse_from(words()).directory, Serve::parse_from(words()).directory]
            {
                let refusal = it.open().err().map(|error| error.to_string());
                assert_eq!(refusal.is_none(), is_allowed, "{members}: {refusal:?}");
                assert!(refusal.is_none_or(|it| it.contains("--insecure")));
            }
        }
    }
}
