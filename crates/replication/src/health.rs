//! What a server's host makes of the servers' health, itself among them.

use meridian_world::ServerId;

/// All that replicas are told of who is well. By default everyone is.
#[derive(Clone, Debug, Default)]
pub struct Health {
    /// Servers that aren't ready for work. Their regions' leaders wait to hand over.
    pub unready: Vec<ServerId>,
    /// Servers that are heard, but can't be answered. A leader there can commit nothing, so its
    /// followers don't wait for it to find that out.
    pub deaf: Vec<ServerId>,
    /// Servers that say that they are far slower than the rest. Each hands over all that it leads.
    pub slow: Vec<ServerId>,
    /// The slow servers, heard or not, if there are two or more. For a few seconds they are *relieved*:
    /// sent only what it takes to move the regions that they hold up to new placements.
    pub slow_together: Vec<ServerId>,
    /// Servers that keep up with their work, which ends their relief.
    pub keeping_up: Vec<ServerId>,
    /// Whether some region, here or elsewhere, [is held up](crate::Replicas::is_held_up). Relief lasts
    /// for as long as that does, up to a minute.
    pub is_any_held_up: bool,
    /// What this server puts off, having just been found slow.
    pub thrift: Thrift,
}

/// How much of its work a slow server puts off, from least to most.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Thrift {
    /// Nothing.
    #[default]
    None,
    /// It takes no snapshots, and its logs grow instead.
    Snapshots,
    /// It keeps what CPU it has for its votes and for handing its regions over. So it also proposes
    /// nothing while it has a successor, and saves only what commits need.
    Entries,
}
