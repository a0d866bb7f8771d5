//! A player's change waits while its server is cut off, and the player may be banned meanwhile.

use meridian_region::BanPage;

use super::*;

const SMALL_LAND: Land = Land { columns: 2, rows: 1, ..LAND };

impl Stage {
    fn ask_for_bans(&mut self) {
        let read = Pending::new(Operation::ReadBans(Stamp(0)), 0, false);
        let of = (ConnectionId::SERVER, Subject::Region(RegionId(0)));
        self.gateway.submit(self.now, of, read, |_| None);
    }

    /// The question must be all that leaves.
    fn tell_bans(&mut self) {
        let [batch] = self.flush();
        assert_eq!(batch.requests.len(), 1);
        let page = Answer::Bans(Box::new(BanPage { is_last: true, ..BanPage::default() }));
        let Self { gateway, front, now, .. } = self;
        gateway.handle_answers(*now, RegionId(0), batch.number, vec![page], front);
    }

    /// A cut has just healed, in which a change came.
    fn after_a_cut(length: Duration, is_player: bool) -> Self {
        let (mut gateway, connection) =
            (Gateway::new(ServerId(0), SMALL_LAND, 0), ConnectionId::new(1, 0));
        gateway.open(ConnectionId::SERVER, WriterId::new(0, false));
        gateway.open(connection, WriterId::new(2, is_player));
        let mut stage = Self { gateway, front: Front::default(), connection, now: Moment(0) };
        stage.ask_for_bans();
        stage.tell_bans();
        (stage.front.stopped, stage.front.electing) = (Some(RegionId(0)), Some(RegionId(1)));
        stage.ask_for_bans();
        let [] = stage.flush();
        stage.now = stage.now + length;
        stage.submit(1, PARENT, Edit::Delete);
        stage.front = Front::default();
        stage
    }
}

#[test]
fn it_leaves_only_if_its_session_outlasts_the_news_of_bans() {
    for is_banned in [false, true] {
        let mut stage = Stage::after_a_cut(Duration::from_secs(3), true);
        stage.tell_bans();
        stage.now = stage.now + timing::TICK;
        let [] = stage.flush();
        if is_banned {
            stage.gateway.close(stage.now, stage.connection);
        }
        stage.now = stage.now + timing::TICK;
        let orders = stage.gateway.flush((stage.now, Stamp(0)), &mut stage.front);
        assert_eq!(orders.is_empty(), is_banned);
    }
}

#[test]
fn a_service_does_not_wait_for_that_and_nor_does_a_player_after_a_mere_failover() {
    let [_, _] = Stage::after_a_cut(Duration::from_secs(3), false).flush();
    let [_, _] = Stage::after_a_cut(Duration::from_millis(300), true).flush();
}
