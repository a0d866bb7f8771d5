//! What a change costs a client: submitting it, encoding it, and reading its answer.

use std::time::{Duration, Instant};

use meridian_client::{
    Change, Config, ConnectionId, Edit, ObjectId, Patch, Place, Session, Version, World,
};
use meridian_protocol::{
    join_notice,
    wire::{Greeting, Notice, Welcome},
};
use meridian_world::Moment;

const CHANGES: u64 = 5_000_000;
/// Answers come this many rounds after their changes.
const ROUNDS_IN_FLIGHT: u64 = 2;

fn main() {
    for (sessions, changes_a_round) in [(4, 3500), (25_000, 1)] {
        let spent = play(sessions, changes_a_round);
        let ns = spent.as_nanos() / u128::from(CHANGES);
        println!("{sessions} sessions, {changes_a_round} changes each a round: {ns} ns a change");
    }
}

fn play(sessions: u64, changes_a_round: u64) -> Duration {
    let mut sessions: Vec<_> = (0..sessions).map(welcomed).collect();
    let mut spent = Duration::ZERO;
    for round in 0..CHANGES / changes_a_round / sessions.len() as u64 {
        let mut answers = Notice::default();
        if let Some(answered) = round.checked_sub(ROUNDS_IN_FLIGHT) {
            for nth in 1..=changes_a_round {
                answers.push_answer(answered * changes_a_round + nth, Ok(Version(round)));
            }
        }
        let answers = message(&answers);
        let began = Instant::now();
        for session in &mut sessions {
            for id in (1..=changes_a_round).map(ObjectId) {
                let patch =
                    Patch { place: Some(Place::new(500_000, 500_000, 0)), ..Patch::default() };
                session.submit(Change { id, edit: Edit::Update(patch), expected: None }).unwrap();
            }
            hear(session, &answers);
        }
        spent += began.elapsed();
    }
    assert!(sessions.iter().all(|it| it.unanswered() as u64 == ROUNDS_IN_FLIGHT * changes_a_round));
    spent
}

fn welcomed(seed: u64) -> Session {
    let config = "name = 'town'\nregions = [4, 4]\nregion_side_m = 256\nthreshold = 0.02";
    let world = Some((&World::from_toml(config).unwrap()).into());
    let welcome = Some(Welcome { world, window: u32::MAX, ..Welcome::default() });
    let mut session = Session::new(Config::new(["ws://server"]), seed, Moment(0));
    let (greeting, timestamp) = (Some(Greeting::default()), vec![0; 18]);
    hear(&mut session, &message(&Notice { greeting, timestamp, ..Notice::default() }));
    hear(&mut session, &message(&Notice { welcome, ..Notice::default() }));
    session
}

fn message(notice: &Notice) -> Vec<u8> {
    let mut message = Vec::new();
    join_notice(notice, &mut message);
    message
}

fn hear(session: &mut Session, message: &[u8]) {
    session.handle_message(Moment(0), ConnectionId(1), message, |_, _| Ok(()));
    while session.poll_event().is_some() {}
    while session.poll_action().is_some() {}
}
