//! Removing the avatars whose clients have gone.

use meridian_world::{HashMap, ObjectId};
use serde::{Deserialize, Serialize};

use crate::{
    Effects, WriterId,
    commit::{Before, Commit, Unpublished},
    forest::Forest,
    record::{Login, Occasion},
};

/// An owner calls the roll this often in each grace period. Counting roll calls rather than reading a clock
/// means that an outage doesn't use the grace up.
pub const ROLL_CALLS_PER_GRACE: u8 = 4;

/// What all the servers in reach have said of one session.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Attendance {
    /// One has had it since the last roll call.
    Present,
    /// None has, but one had it less than a grace period ago.
    LeftLately,
    /// None has had it for a whole grace period.
    Absent,
}

/// The avatars that the region has not heard from since the last roll call, with their sessions.
pub(crate) fn silent_avatars(forest: &Forest) -> Vec<(ObjectId, WriterId)> {
    let logins = forest.iter().filter_map(|(id, it)| Some((id, it.body.as_ref()?.login?)));
    let silent = logins.filter(|(_, login)| login.silent_rounds > 0);
    let mut silent = Vec::from_iter(silent.map(|(id, login)| (id, login.writer)));
    silent.sort_unstable();
    silent
}

/// Counts one roll call, which may not have asked about this login. Returns whether its grace is over.
fn count(
    login: &mut Login,
    attendance: Option<Attendance>,
    now: Occasion,
    interval_ms: u32,
) -> bool {
    let rounds = match attendance {
        _ if login.silent_rounds == 0 => 1,
        Some(Attendance::Present) => 1,
        Some(_) if now.is_due_after(login.counted, interval_ms) => {
            login.silent_rounds.saturating_add(1)
        }
        _ => return false,
    };
    (login.silent_rounds, login.counted) = (rounds, now);
    attendance == Some(Attendance::Absent) && rounds > ROLL_CALLS_PER_GRACE
}

/// Counts a roll call against each avatar, and deletes those that are past their grace.
pub(crate) fn call_roll(
    commit: &mut Commit<impl Effects>,
    roll: Vec<(ObjectId, Attendance)>,
    interval_ms: u32,
) {
    let roll = HashMap::from_iter(roll);
    let now = Occasion::new(commit.here, commit.stamp);
    let logins = commit
        .forest
        .iter_mut()
        .filter_map(|(id, it)| Some((id, it.body.as_mut()?.login.as_mut()?)));
    let vanished = logins.filter_map(|(id, login)| {
        count(login, roll.get(&id).copied(), now, interval_ms).then_some(id)
    });
    let mut vanished = Vec::from_iter(vanished);
    // Replicas' tables differ in order, and their outboxes must not.
    vanished.sort_unstable();
    for id in vanished {
        // One that hung from another of them may have been handed off, and goes at a later roll call.
        let Some(record) = commit.forest.get_mut(id) else { continue };
        if record.is_in_group() {
            let before = Before::of(commit.forest, id);
            commit.forest.delete(id, &|_, _| false, &commit.land);
            commit.publish_groups(before);
        } else {
            let deletion = Unpublished::of(id, record);
            record.delete();
            commit.publish(&deletion);
        }
    }
}
