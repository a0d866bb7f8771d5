//! What one replica makes of a message that was made by hand: a late one, or one that is wrong.

use meridian_world::{Moment, RegionId, ServerId};
use raft::eraftpb::{self, MessageType};

use super::cluster::{Cluster, USUAL, ids};
use crate::{
    Message,
    entry::{Entry, Payload, Position, Snapshot},
    message::{Body, RaftMessage},
    survey::{Fence, Report},
    voters::ReplicaId,
};

/// The replica on server 1, in a region that server 0 has led for a second. Time stands still.
struct Follower(Cluster);

fn founder(server: u32) -> ReplicaId {
    ReplicaId::founder(ServerId(server))
}

impl Follower {
    fn new() -> Self {
        let mut cluster = Cluster::found(1, 5, &[&[0, 1, 2]], USUAL);
        cluster.run(1_000);
        Self(cluster)
    }

    fn without_a_leader() -> Self {
        let Self(mut cluster) = Self::new();
        cluster.isolate(1);
        cluster.run(2_000);
        Self(cluster)
    }

    /// Delivers a message over the link from `sender`, saves all, and returns the answers.
    fn tell_through(&mut self, sender: ServerId, message: Message) -> Vec<Body> {
        let now = Moment(self.0.now_ms * 1000);
        let replicas = self.0.replicas(1);
        replicas.handle_message(now, sender, message);
        while let Some(write) = replicas.poll_write() {
            replicas.handle_saved(crate::Saved::after(&[write]));
        }
        std::iter::from_fn(|| replicas.poll_message()).map(|(_, answer)| answer.body).collect()
    }

    fn tell(&mut self, from: ReplicaId, to: ReplicaId, body: Body) -> Vec<Body> {
        self.tell_through(from.server(), message(from, to, body))
    }

    fn report(&mut self) -> Report {
        match self.tell(founder(4), founder(1), question())[..] {
            [Body::Answer(report)] => report,
            ref other => panic!("{other:?}"),
        }
    }

    fn promises(&mut self, bidder: ReplicaId, surveyed: ReplicaId, fence: Fence) -> bool {
        match self.tell(bidder, surveyed, Body::Fence(fence))[..] {
            [Body::Promise(_)] => true,
            [Body::Refusal] => false,
            ref other => panic!("{other:?}"),
        }
    }

    /// The lowest fence that it may promise.
    fn fair_fence(&mut self) -> Fence {
        let Report { term, position, .. } = self.report();
        Fence { term: term + 1, position }
    }
}

fn message(from: ReplicaId, to: ReplicaId, body: Body) -> Message {
    Message {
        region: RegionId(0),
        lineage: 0,
        committed: Position::NONE,
        from,
        to,
        sender: Default::default(),
        body,
    }
}

/// From server 4, which holds nothing.
fn question() -> Body {
    Body::Ask(Report {
        replica: founder(4),
        term: 0,
        position: Position::NONE,
        has_copy: false,
        alone_since: None,
        is_preferred: false,
        is_voter: false,
        has_leader: false,
        is_saving: false,
        newest_server: ServerId(4),
    })
}

fn before(position: Position) -> Position {
    Position { index: position.index - 1, ..position }
}

#[test]
fn a_fence_is_promised_to_one_bidder_however_often_it_asks() {
    let mut follower = Follower::without_a_leader();
    let fence = follower.fair_fence();
    let promises = [2, 2, 0].map(|bidder| follower.promises(founder(bidder), founder(1), fence));
    assert_eq!(promises, [true, true, false]);
    assert!(!follower.promises(founder(2), founder(1), Fence { term: fence.term + 1, ..fence }));
}

#[test]
fn a_fence_is_refused_for_an_old_term_a_short_log_or_a_survey_of_another_replica() {
    let mut follower = Follower::without_a_leader();
    let fair = follower.fair_fence();
    for (surveyed, fence) in [
        (founder(1), Fence { term: fair.term - 1, ..fair }),
        (founder(1), Fence { position: before(fair.position), ..fair }),
        (ReplicaId::any_on(ServerId(1)), fair),
    ] {
        assert!(!follower.promises(founder(2), surveyed, fence), "{fence:?}");
    }
}

#[test]
fn a_fence_is_refused_while_there_is_a_leader() {
    let mut follower = Follower::new();
    let fence = follower.fair_fence();
    assert!(!follower.promises(founder(2), founder(1), fence));
    assert_eq!(follower.0.replicas(1).leader(RegionId(0)), Some(ServerId(0)));
}

#[test]
fn a_copy_is_deleted_only_if_it_is_unwanted_and_holds_no_more_than_its_dismissal_covers() {
    for (is_wanted, is_late) in [(false, false), (true, false), (false, true)] {
        let mut follower = Follower::new();
        let Report { position, term, .. } = follower.report();
        if !is_wanted {
            follower.0.replicas(1).set_placement(RegionId(0), &ids(&[0, 2, 3]));
        }
        let covered = if is_late { before(position) } else { position };
        follower.tell(founder(0), founder(1), Body::Dismissal(covered));
        let after = follower.report();
        assert_eq!(after.has_copy, is_wanted || is_late);
        assert_eq!((after.position, after.term), (position, term), "it remembers how far it came");
    }
}

#[test]
fn a_snapshot_without_what_was_committed_after_it_does_not_pass_for_a_copy() {
    let mut follower = Follower::new();
    let term = follower.report().term;
    let (position, voters) = (Position { term, index: 500 }, (0..3).map(founder).collect());
    let snapshot = Snapshot { position, voters, ..Snapshot::default() }.for_reader(founder(1));
    let snapshot = eraftpb::Message {
        msg_type: MessageType::MsgSnapshot,
        term,
        commit_term: term,
        commit: 600,
        snapshot: Some(snapshot).into(),
        ..Default::default()
    };
    follower.tell(founder(0), founder(1), Body::Raft(snapshot.into()));
    let report = follower.report();
    assert_eq!((report.has_copy, report.position), (false, Position { term, index: 600 }));
}

#[test]
fn a_heartbeat_commits_no_more_than_the_log_holds() {
    let mut follower = Follower::new();
    let Report { term, position, .. } = follower.report();
    let msg_type = MessageType::MsgHeartbeat;
    let beat = eraftpb::Message { msg_type, term, commit: 600, ..Default::default() };
    follower.tell(founder(0), founder(1), Body::Raft(beat.into()));
    assert_eq!(follower.0.status(1, 0).unwrap().committed, position.index);
}

#[test]
fn a_message_from_or_for_another_server_than_it_names_is_ignored() {
    for (sender, addressee) in [(3, 1), (4, 2)] {
        let message = message(founder(4), founder(addressee), question());
        assert_eq!(Follower::new().tell_through(ServerId(sender), message), []);
    }
}

#[test]
fn only_a_raft_message_that_a_replica_could_have_sent_is_unpacked_and_then_unchanged() {
    let (position, payload) = (Position { term: 3, index: 8 }, Payload::Data("cup".into()));
    let sound = eraftpb::Message {
        msg_type: MessageType::MsgAppend,
        from: 1,
        to: 2,
        term: 3,
        log_term: 2,
        index: 7,
        commit_term: 1,
        commit: 5,
        reject: true,
        reject_hint: 4,
        entries: vec![Entry { position, payload }.into()].into(),
        ..Default::default()
    };
    let carry = |message| RaftMessage::from(message).unpack(ReplicaId(1), ReplicaId(2));
    assert_eq!(carry(sound.clone()).as_ref(), Some(&sound));
    assert_eq!(&sound.entries[0].data[..], b"cup");
    for unsound in [
        eraftpb::Message { term: 0, ..sound.clone() },
        eraftpb::Message { index: 6, ..sound.clone() },
        eraftpb::Message { msg_type: MessageType::MsgSnapshot, ..sound.clone() },
    ] {
        assert_eq!(carry(unsound), None);
    }
}
