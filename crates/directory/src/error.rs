//! What can go wrong with the directory.

use std::{io, path::PathBuf};

use meridian_placement::Halt;
use meridian_world::ServerId;

/// Why a request to the directory failed, or why a server may not join.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum Error {
    #[error(
        "`{0}` is no directory's address; write HOST:PORT, tls://HOST:PORT or etcd://HOST:PORT,HOST:PORT/NAME"
    )]
    BadAddress(String),
    #[error("a directory at tls:// asks for the cluster's secret; give --secret-file")]
    NeedsSecret,
    #[error("can't reach the directory at {address} ({problem}); {advice}")]
    Unreachable { address: String, problem: String, advice: &'static str },
    #[error("can't serve the directory at {address} ({problem}); is another cluster running?")]
    CannotListen { address: String, problem: io::Error },
    #[error("can't use {path}: {problem}")]
    File { path: PathBuf, problem: io::Error },
    #[error("{0} is in use by another process; stop that one, or choose another folder")]
    FolderInUse(PathBuf),
    #[error("{what} is damaged ({problem}); remove it, and run `meridian restore-directory`")]
    Damaged { what: String, problem: String },
    #[error("{what} is in format {found}, but this program reads {known}; use a matching release")]
    UnknownFormat { what: String, found: u32, known: u32 },
    #[error(
        "the cluster runs an older release, which couldn't read what this program would write; use \
         that release's command, or upgrade the servers first"
    )]
    NotUpgraded,
    #[error(
        "the directory holds no world yet; make one with `meridian create`, or run \
         `meridian restore-directory` if it has lost one"
    )]
    NoWorld,
    #[error("the directory already holds the world `{0}`; use another directory for a new one")]
    WorldExists(String),
    #[error("only {found} of {wanted} servers came forward to found the world; start the rest")]
    TooFewFounders { found: usize, wanted: usize },
    #[error(
        "this data folder belongs to the world {ours}, but the directory holds {theirs}; \
         name the right directory, or an empty folder"
    )]
    OtherWorld { ours: String, theirs: String },
    #[error(
        "this data folder belongs to server {id}, named `{name}`; \
         start it with that name, or with an empty folder"
    )]
    OtherServer { id: ServerId, name: String },
    #[error(
        "this data folder and the directory disagree about the config of the world {0}, so one of \
         them is damaged; if other servers run well, delete membership.json from this folder, and \
         otherwise empty the directory and run `meridian restore-directory`"
    )]
    OtherConfig(String),
    #[error("a server named `{name}` is already running, as process {pid}; choose another name")]
    NameTaken { name: String, pid: u32 },
    #[error(
        "the name `{name}` or the id {id} has been given to another data folder, so this one is out \
         of date; leave this server off, or start it with an empty folder and another name"
    )]
    Replaced { id: ServerId, name: String },
    #[error(
        "this data folder was replaced and is out of date, and so is the one that `{other}` runs on. \
         Together they could undo acknowledged changes. Start the servers that replaced them, or \
         wait until `{other}` is ready. To accept the risk, delete membership.json from this folder"
    )]
    SecondOutdatedFolder { other: String },
    #[error(
        "this data folder is an older copy of the one that `{name}` has run on at {address}. For a \
         drill, or to put a whole world back, give it an empty --directory and run `meridian \
         restore-directory`. To replace one lost server of several, start with an empty folder"
    )]
    OlderCopy { name: String, address: String },
    #[error("this server has halted: {0}")]
    Halted(Halt),
    #[error(
        "the directory lacks the ledger that `{server}` goes by; if this is the right directory for \
         that server, see that it is empty, and run `meridian restore-directory`"
    )]
    LedgerLost { server: String },
    #[error(
        "nothing was changed, since the directory holds the world `{0}`, and only an empty one is \
         restored. For a drill, use a directory of its own. If this one was put back from a backup \
         and `meridian status` asks for a restore, empty it first"
    )]
    NotEmpty(String),
    #[error(
        "no server with a world in its data folder answers in this directory; start the servers \
         with this --directory, and try again"
    )]
    NothingToRestore,
    #[error(
        "nothing was changed, since these servers don't report to this directory, and may know more \
         than the others: {}. Start them, or repeat the command with --without-missing",
        .0.join(", ")
    )]
    ServersMissing(Vec<String>),
    #[error(
        "nothing was changed, since these groups of servers have been through different restores or \
         recoveries, the last through the most: {0:?}. Stop all but the group to go on from, and try \
         again. Servers that had only fallen behind it can be started afterwards"
    )]
    SeveralClusters(Vec<Vec<String>>),
    #[error("nothing was changed, since the directory was written to meanwhile; try again")]
    RestoreOvertaken,
    #[error("no server reports to the directory; see `meridian status`, or name one with --server")]
    NoServers,
    #[error("no server has the name or id `{0}`; `meridian status` lists them")]
    UnknownServer(String),
    #[error("the world has no region {0}; `meridian status` says how many it has")]
    UnknownRegion(u32),
    #[error(
        "without `{name}` there would be {domains} failure domains for {copies} copies; \
         add a server first"
    )]
    TooFewDomains { name: String, domains: usize, copies: usize },
}

pub(crate) const IS_IT_RUNNING: &str = "is it running?";

impl Error {
    pub(crate) fn file(path: impl Into<PathBuf>) -> impl FnOnce(io::Error) -> Self {
        move |problem| Self::File { path: path.into(), problem }
    }
}
