//! Why a server takes no part in its cluster.

use meridian_world::{RegionId, ServerId};

use crate::Identity;

/// A halted server keeps its data and stays up, so that the status and the metrics can say why.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message is its own documentation")]
pub enum Halt {
    #[error(
        "its data folder has been through a restore, a move or a forced recovery that this directory \
         doesn't list. If the folder is from a drill or was given up, {START_EMPTY}. If it is the \
         directory that was put back to an earlier state, empty that, and \
         run `meridian restore-directory`"
    )]
    Stray,
    #[error(
        "its name or its id belongs to another server in this directory, so one of the two joined a \
         backup of the world. To keep the world that runs, {START_EMPTY}. To keep this side instead, \
         stop every server, empty the directory, start this one, run `meridian restore-directory \
         --without-missing`, and then start the rest of its side"
    )]
    IdTaken,
    #[error(
        "its copy of region {region} has forked from that of server {server}, so one of them has run \
         from a backup. To keep the world that runs, {START_EMPTY}. To keep this side instead, stop \
         every server, move the other side's folders aside, and start them all again"
    )]
    Forked { region: RegionId, server: ServerId },
    #[error(
        "its copy of region {region} has been through a restart that servers {} and {} don't \
         remember. Either its data folder is from a test, or both of theirs are old or empty. If \
         it is from a test, start the server on its true folder, or {START_EMPTY}. If it is the true \
         one, stop every server, put their newest folders back, and start them all again. If those \
         are lost, make an empty file named `true-folder` in this folder, and restart this server",
        .servers[0], .servers[1]
    )]
    ForgottenRestart { region: RegionId, servers: [ServerId; 2] },
    #[error(
        "other servers say that its data folder is replaced, out of date or of another cluster, and \
         only the directory can tell. Start the directory, or run `meridian restore-directory` if \
         that is lost"
    )]
    Unconfirmed,
    #[error(
        "server {server} has been through a forced recovery that this directory doesn't list, which \
         may have given this server's copies up. Start this server with that one's --directory. If \
         that one is from a drill, stop it, delete the file `passed-over` from this server's data \
         folder, and restart this server"
    )]
    PassedOver { server: ServerId, identity: Identity },
    #[error(
        "server {server} has told of a forced recovery that may have given this server's copies up, \
         but had reached no directory. Start that server with the right --directory. If that is this \
         server's, this one then goes on by itself, and otherwise start this one with it too. If \
         that server is gone and its folder was from a drill, start an empty one under its name, or \
         delete the file `passed-over` from this server's data folder and restart this server"
    )]
    UnjudgedPeer { server: ServerId, identity: Identity },
    #[error(
        "its directory is empty, while that of the other servers holds the world. Start it with \
         the same --directory as they have"
    )]
    OtherDirectory,
}

const START_EMPTY: &str = "move this folder aside and start the server with an empty one \
    (`meridian salvage --all` reads the old one)";
