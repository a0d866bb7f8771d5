//! Some servers, and their loads.

use meridian_mesh::Work;
use meridian_world::ServerId;

/// Each member with its load: the usual server first, and then the helpers by id.
#[derive(Default)]
pub(crate) struct Team(pub Vec<(ServerId, Work)>);

impl Team {
    pub fn total(&self) -> Work {
        self.0.iter().map(|(_, load)| load).sum()
    }

    pub fn mean(&self) -> Work {
        self.total() / self.0.len().max(1) as Work
    }

    pub fn lightest(&self) -> Work {
        self.0.iter().map(|(_, load)| *load).min().unwrap_or(0)
    }

    pub fn has(&self, server: ServerId) -> bool {
        self.0.iter().any(|(member, _)| *member == server)
    }

    /// Draws a member, with odds in proportion to how far it is below `ceiling`.
    pub fn draw(&self, ceiling: Work, lot: u64) -> Option<ServerId> {
        let room = |load: &Work| ceiling.saturating_sub(*load);
        let mut ticket = lot.checked_rem(self.0.iter().map(|(_, load)| room(load)).sum())?;
        let holds_ticket = |(_, load): &&(_, Work)| {
            let is_it = ticket < room(load);
            ticket = ticket.saturating_sub(room(load));
            is_it
        };
        self.0.iter().find(holds_ticket).map(|(server, _)| *server)
    }
}
