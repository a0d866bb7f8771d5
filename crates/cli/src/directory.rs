//! `meridian directory`: the embedded directory on its own, for servers on several machines.

use std::{net::SocketAddr, path::PathBuf};

use anyhow::ensure;
use meridian_directory::{Directory, EmbeddedService, EtcdTls};
use meridian_launcher::read_secret;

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
    #[arg(long, env = "MERIDIAN_INSECURE")]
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
}

impl Location {
    pub fn open(&self) -> anyhow::Result<Directory> {
        let identity = self.etcd_identity.clone();
        let tls = self.etcd_authority.clone().map(|authority| EtcdTls { authority, identity });
        Ok(Directory::at(&self.directory, self.secret()?.as_ref(), tls.as_ref())?)
    }

    pub fn secret(&self) -> anyhow::Result<Option<[u8; 32]>> {
        self.secret_file.as_deref().map(read_secret).transpose()
    }
}
