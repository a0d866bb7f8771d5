//! `meridian directory`: the embedded directory on its own, for servers on several machines.

use std::{net::SocketAddr, path::PathBuf};

use meridian_directory::{Directory, EmbeddedService, EtcdTls};

/// Where `meridian up` and `meridian directory` listen unless told otherwise.
const DEFAULT_ADDRESS: &str = "127.0.0.1:7399";

#[derive(clap::Args)]
pub struct Args {
    /// Where to listen. Whoever can reach it can edit the cluster, so keep it on a private network.
    #[arg(long, default_value = DEFAULT_ADDRESS, value_name = "IP:PORT")]
    listen: SocketAddr,
    /// The folder for its data.
    #[arg(long, value_name = "DIR")]
    data: PathBuf,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let service = EmbeddedService::start(&args.data, args.listen)?;
    println!("The directory listens at {}.", service.address());
    loop {
        std::thread::park();
    }
}

/// How other subcommands find the directory.
#[derive(clap::Args)]
#[command(next_help_heading = "Directory")]
pub struct Location {
    /// HOST:PORT of an embedded directory, or etcd://HOST:PORT,HOST:PORT/NAME.
    #[arg(long, env = "MERIDIAN_DIRECTORY", default_value = DEFAULT_ADDRESS, value_name = "ADDRESS")]
    directory: String,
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
        Ok(Directory::at(&self.directory, tls.as_ref())?)
    }
}
