//! The gateway's way back to the clients whose errands it carries.

use meridian_region::{Answer, Errand};
use meridian_view::View;
use meridian_world::{Land, Moment, ObjectId, Refusal, RegionId, World};

use super::{
    ConnectionId,
    connection::{Connection, Connections},
    gateway::{Clients, Sighting},
    track::Pending,
};

/// Where the mirror last saw an object.
pub(super) fn locate(view: &View, land: &Land, id: ObjectId) -> Option<Sighting> {
    view.get(id).map(|object| (land.region_at(object.pose.place), object.version))
}

pub(super) struct Recipients<'a, O> {
    pub now: Moment,
    pub connections: &'a mut Connections<O>,
    pub view: &'a View,
    pub world: &'a World,
    pub adrift: &'a mut Vec<ConnectionId>,
}

impl<O> Clients for Recipients<'_, O> {
    fn reply(&mut self, to: ConnectionId, pending: Pending, answer: Option<Answer>) -> u64 {
        // An answer that nobody was sent is never read.
        let Some(connection) = self.connections.get_mut(to) else { return u64::MAX };
        // An object may have left a player's sight since it asked.
        if let (&Errand::Read(id), Some(Answer::Read(object))) = (&pending.errand, &answer)
            && !connection.may_learn(id, object.as_ref().map(|it| it.pose), self.view, self.world)
        {
            connection.give_reading(pending.number, Err(Refusal::Forbidden));
            return 0;
        }
        let ordinal = connection.reply(self.now, pending, answer);
        self.adrift.extend(connection.has_lost_its_avatar().then_some(to));
        ordinal
    }

    fn warn(&mut self, to: ConnectionId, stopped: RegionId) {
        if let Some(Connection { session: Some(session), notice, .. }) =
            self.connections.get_mut(to)
        {
            session.warn(stopped, notice);
        }
    }

    fn locate(&self, id: ObjectId) -> Option<Sighting> {
        locate(self.view, &self.world.land, id)
    }
}
