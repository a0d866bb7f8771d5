//! Which servers hear each other, by their own reports.

use meridian_world::ServerId;

use crate::Health;

/// What the servers that have work, and report, say of their links.
pub(crate) struct Reach<'a>(Vec<(ServerId, &'a Health)>);

impl<'a> Reach<'a> {
    pub fn among(workers: impl Iterator<Item = (ServerId, &'a Health)>) -> Self {
        Self(workers.collect())
    }

    /// The servers that a newcomer must come to hear before it gets work, since they couldn't use
    /// its regions. One that has lost its way to the directory doesn't even know the newcomer.
    pub fn missed_by(&self, newcomer: &Health) -> Vec<ServerId> {
        let workers = self.0.iter().map(|(id, _)| *id);
        if workers.clone().all(|id| newcomer.unreached.contains(&id)) {
            return workers.collect();
        }
        let is_heard = |server: &ServerId| {
            self.0.iter().any(|(id, health)| id != server && !health.unreached.contains(server))
        };
        newcomer.unreached.iter().copied().filter(is_heard).collect()
    }
}
