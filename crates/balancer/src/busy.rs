//! How busy a server's threads are. Crowds are shared out by [counting](crate::seats).

use meridian_mesh::Load;

/// The shares of their time that a server's threads need for their work. The front and the views
/// are each taken to have half of the machine's cores for whatever they can share out.
#[derive(Clone, Copy, Debug, Default)]
pub struct Busy {
    /// The thread that has the regions.
    pub host: Load,
    /// The thread that has the sockets and sessions.
    pub front: Load,
    /// The thread that has the views, as it takes in the feeds.
    pub feeds: Load,
    /// The same thread, as it serves the views that it has.
    pub frames: Load,
    /// The same thread, as it fills the sets of new views.
    pub arrivals: Load,
    /// How well the front and the views keep up. A thread that is kept from its CPU may do little, and
    /// still be behind.
    pub load: Load,
    /// The share of the views' steps that overran. They wait for the front, so that covers both threads.
    pub overruns: Load,
}
