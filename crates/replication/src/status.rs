//! What an operator is told.

use meridian_world::{RegionId, ServerId};
use serde::{Deserialize, Serialize};

/// One server's view of one region.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Status {
    /// Which region.
    pub region: RegionId,
    /// The part that this server plays.
    pub role: Role,
    /// The leader, if one was heard lately.
    pub leader: Option<ServerId>,
    /// The servers of the voters, as last committed here.
    pub voters: Vec<ServerId>,
    /// Those of them that answer and still have their votes. Only the leader knows.
    pub working: Vec<ServerId>,
    /// Raft's term.
    pub term: u64,
    /// The last entry known to be committed.
    pub committed: u64,
    /// The last entry held. Forcing recovery here loses whatever was committed beyond it.
    pub last: u64,
    /// Whether this is the leader, and the voters are in place, answer, and have saved that they
    /// are the voters. From then on, a server that has left is no longer needed.
    pub is_settled: bool,
    /// Why the region can't go on from here, if it has no leader and can't elect one.
    pub obstacle: Option<Obstacle>,
    /// With an obstacle: the servers that may hold a copy, and that don't answer this one.
    pub unheard: Vec<ServerId>,
    /// What forcing recovery here could lose. `None` if it can't be forced here.
    pub risk: Option<Risk>,
    /// The number of the last forced recovery that `risk` allows for, or 0.
    pub last_recovery: u32,
    /// The number of the last forced recovery that this copy's log has been through, or 0.
    pub lineage: u32,
    /// If only [`Obstacle::PassedOver`] is in the way of a restart from here: the servers that
    /// have shown their copies, this one among them.
    pub could_restart_with: Option<Vec<ServerId>>,
}

/// Whether restarting a stopped region from one copy can lose committed entries, and why.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Risk {
    /// It can't, unless a disk that answers is an old one: every majority of the voters includes
    /// a copy that answers, and this is the best of those.
    MinorityAbsent,
    /// The voters that are silent or have no copy may have committed entries by themselves.
    MajorityAbsent,
    /// Some server remembers that more was committed than any copy that answers holds.
    Outdated,
    /// An earlier forced recovery chose another copy, which may have committed anything since.
    PassedOver,
    /// Another region remembers more of this one's past, or a third's, than that region's copies hold.
    OutOfStep,
    /// No server that answers has a copy, so the region would start empty.
    NoCopy,
}

/// The part that a server plays in a region's group.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    /// It takes proposals.
    Leader,
    /// It has a vote.
    Voter,
    /// It is new or restarted, and has no vote until it has caught up.
    Learner,
}

/// Why a server doesn't restart a region from its own copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Obstacle {
    /// There is nothing here to restart from.
    #[error("this server has no copy; start a server that has one")]
    NoCopy,
    /// Another server would do it better.
    #[error("server {0} has a copy at least as good; see its status")]
    BetterCopy(ServerId),
    /// Some server remembers that the log went further.
    #[error(
        "every copy that answers is out of date; start the servers that held the region last, \
         or force recovery and lose all that came later"
    )]
    Outdated,
    /// The region has gone on from another copy.
    #[error(
        "a recovery was forced on another copy; start the servers that held the region after that, \
         or force recovery again and lose all that they acknowledged"
    )]
    PassedOver,
    /// Their disks may hold committed entries that no other does.
    #[error(
        "waiting for servers {}; start them, or force recovery and lose what only they hold",
        list(.0)
    )]
    Unheard(Vec<ServerId>),
    /// More disks were lost than the group can mask.
    #[error(
        "servers {} came back empty; restore one's disk, or force recovery and lose what only they \
         held",
        list(.0)
    )]
    Emptied(Vec<ServerId>),
    /// The region's only voter has less than it once gave to this server.
    #[error(
        "server {0} had the only vote, and came back with an old disk; restore its newest disk, or \
         force recovery and lose what only that held"
    )]
    RolledBack(ServerId),
    /// This is the leader, and it has been [halted](crate::Replicas::halt).
    #[error("the regions were put back to different moments; force recovery of all of them")]
    OutOfStep,
}

/// Why recovery wasn't forced.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ForceError {
    /// The region runs, or is about to by itself.
    #[error("the region isn't stopped, so there is nothing to force")]
    NotStopped,
    /// It has been carried out, or would undo a recovery that was ordered after it.
    #[error("the order is no newer than the region's last forced recovery")]
    Overtaken,
    /// It would lose more than it must.
    #[error("recovery can't be forced here: {0}")]
    WrongServer(Obstacle),
}

fn list(servers: &[ServerId]) -> String {
    servers.iter().map(ServerId::to_string).collect::<Vec<_>>().join(", ")
}
