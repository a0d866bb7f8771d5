//! The timings that depend on each other, in one place, with the order that they must keep.
//!
//! The first group goes by the steady clock. All the others go by a [`TimeoutClock`](crate::TimeoutClock),
//! which slows them down alike while most servers are overloaded, so their order holds then too.
//! A timing that nothing else depends on stays beside its use.

use std::time::Duration;

// The beat of the work.

/// A front reads its clients and writes frames this often, and a host looks at its timeouts.
pub const STEP: Duration = ms(20);
/// The longest that a viewer waits for its turn. Each session and view is also reviewed this often.
pub const TICK: Duration = times(5, STEP);
/// The least time between two log entries of a region.
pub const SLOT: Duration = ms(10);
/// All fronts begin their steps together, and have sent their changes by this long after. A slot
/// closes then, which leaves time to commit and publish its entry before the next step.
pub const SLOT_PHASE: Duration = ms(4);
/// How long a packet may wait for a host to look at it.
pub const HOP: Duration = ms(2);
/// The views look whether a beat's feeds have come this long after the beat, and then after each hop.
pub const FIRST_LOOK: Duration = ms(11);
/// By this long after the beat they step, whatever has come.
pub const LAST_LOOK: Duration = ms(19);
/// When a region changes owner its writers are already waiting, so for this long nothing is batched.
pub const HURRY: Duration = ms(150);
/// The slot meanwhile.
pub const HURRIED_SLOT: Duration = HOP;
/// From a change being submitted until every viewer has it.
pub const DEADLINE: Duration = ms(250);
/// The deadline is promised up to a round trip of 120 ms, and grows with any longer one. This has
/// room for jitter too.
pub const FARTHEST_ROUND_TRIP: Duration = ms(130);
/// What a change takes inside the cluster, apart from waiting for the viewer's turn: up to a step
/// until it is read, two until it is committed and mirrored, and the writing of the frame.
pub const TIME_INSIDE: Duration = ms(75);
/// A distant viewer's tick leaves this much of the deadline over, for a handoff, a change of owner or a late step.
pub const TIME_TO_SPARE: Duration = STEP;
/// A writer that is this near has over a step to spare, which its moves may spend on sharing a packet and an entry.
pub const NEAR_ROUND_TRIP: Duration = FARTHEST_ROUND_TRIP.saturating_sub(times(3, STEP));
/// A message that isn't pressing waits this long at most, for a packet that is leaving anyway.
pub const WAIT_FOR_PACKET: Duration = STEP.saturating_sub(HOP);
/// A mirror that needs a lease on a region's feed asks for a new one this often, in a cluster of any size.
pub const LEASE_RENEWAL: Duration = TICK;
/// The lease ends this long after it was asked for. No fault or overload keeps a revoked layer open for longer.
pub const FEED_LEASE: Duration = ms(300);
/// A frame that was written with no lease is dropped, unless one covers it within this time.
pub const LONGEST_WITHHOLDING: Duration = times(2, RECOVERY);

// Noticing a failure, from the quickest sign to the slowest.

/// A region's leader and its followers are *partners*, and speak this often. Any peer answers a question this soon.
pub const PARTNER_HEARTBEAT: Duration = times(2, STEP);
/// A server says how it is this often, to those that it works with. Raft's leaders speak as often.
pub const HEARTBEAT: Duration = ms(100);
/// If a partner is this quiet, its link is bypassed, its regions elect other owners, and all servers are told.
pub const LEADER_SILENCE: Duration = times(5, PARTNER_HEARTBEAT);
/// Each of those then asks for itself. A server that gives them no answer in this time is gone.
pub const SUSPECT_SILENCE: Duration = times(7, PARTNER_HEARTBEAT);
/// The link to any other server is bypassed once an answer is this late.
pub const LINK_SILENCE: Duration = times(3, HEARTBEAT);
/// A sparse stream of messages asks for an answer only this often.
pub const STREAM_QUESTION: Duration = times(4, HEARTBEAT);
/// One that its addressee watches asks this often, which is as often as an idle peer is asked.
pub const WATCHED_STREAM_QUESTION: Duration = times(40, HEARTBEAT);
/// A partner that is this quiet on every path is gone: its views and its clients are given up.
pub const PARTNER_SILENCE: Duration = times(2, LEADER_SILENCE);
/// A process can show that it lives for this long while its host takes no turn.
pub const HOST_STALL: Duration = ELECTION_TIMEOUT;
/// How long a region's leader may be silent before a follower stands for election, though its server is heard.
pub const ELECTION_TIMEOUT: Duration = times(6, HEARTBEAT);
/// Views wait this long for a late front, and then take one step without it.
pub const WAIT_FOR_FRONT: Duration = times(2, TICK);
/// After a gap between steps of this length, a mirror counts as old, and repeats its subscriptions.
pub const MIRROR_STALL: Duration = PEER_SILENCE.saturating_sub(HEARTBEAT);
/// Any other server is gone once its answer is this late.
pub const PEER_SILENCE: Duration = times(7, HEARTBEAT);
/// How long bytes may go unacknowledged before the kernel gives the link up.
///
/// Left alone, TCP doubles its wait after each loss, and would sleep through the end of a long
/// partition. A new connection finds the way open at once.
pub const LINK_PATIENCE: Duration = PEER_SILENCE.saturating_add(HEARTBEAT);
/// A process restarts no region for this long, so that every server that knows of it can reach it first.
pub const FIRST_RESTART: Duration = times(10, HEARTBEAT);
/// A client asks another server about its own after this long without a word.
pub const SPARE_AFTER: Duration = times(3, TICK);
/// A slow server puts a handshake off for this long. By then a spare's own server has usually warned its clients.
pub const WAIT_IN_LOBBY: Duration = ms(1000);
/// A client tries other servers after this long without a word, unless it has been told otherwise.
pub const CLIENT_SILENCE: Duration = ms(1500);
/// A server that keeps up speaks to each client at least this often.
pub const SIGN_OF_LIFE: Duration = part(3, CLIENT_SILENCE);
/// The least that a slow server asks its clients to bear in its place. If it then fails, they are still back in time.
pub const SILENCE_WHEN_SLOW: Duration = times(2, CLIENT_SILENCE);
/// A front that has announced nothing for this long is stuck, and its clients are leaving.
pub const FRONT_SILENCE: Duration = CLIENT_SILENCE;
/// A view on a server that is well has said nothing for this long only if the fronts' link is down.
pub const VIEW_SILENCE: Duration = FRONT_SILENCE.saturating_add(times(5, HEARTBEAT));
/// A server that was stalled or cut off for longer has lost its viewers, and has logs to catch up on.
pub const ABSENCE: Duration = CLIENT_SILENCE;
/// Deadlines hold again this long after a failure, or after an overload has ended.
pub const RECOVERY: Duration = ms(5000);
/// A mirror stops waiting for a region that has had no owner for this long. No failover takes so long.
pub const FEED_STOPPED_AFTER: Duration = RECOVERY.saturating_sub(ms(500));
/// Few failovers take longer. A request that has waited for one looks for its object in other regions.
pub const SEARCH_AFTER: Duration = ms(1500);
/// A survey of the running regions that has not had all its answers by then is made afresh.
pub const LONGEST_SURVEY: Duration = ms(3000);
/// The first pause between two rounds of a search. A request that can be refused doesn't wait it out.
pub const SEARCH_AGAIN_AFTER: Duration = ms(500);
/// A region with no owner for longer than any failover takes has lost its majority.
pub const REGION_STOPPED_AFTER: Duration = RECOVERY;
/// An attached object that has set out for a parent in another region is given that parent only by
/// an entry that is stamped within this time. It outlasts a failover. The request says by how much it and the next are stretched.
pub const EXCURSION_TIME: Duration = ms(2000);
/// Changes to the object's old ancestors wait for the outcome, but no longer than this.
pub const EXCURSION_HOLD: Duration = ms(3000);

// Coming back, and taking on work.

/// A server that has just come back attracts no viewers until it has stayed this long.
pub const PROBATION: Duration = ms(1500);
/// After an absence it rests for half as long as it was away, but no longer than this.
pub const LONGEST_REST_AFTER_ABSENCE: Duration = ms(3000);
/// A measure of load takes about this long to follow a change.
pub const LOAD_MEMORY: Duration = ms(500);
/// For so long after it is found slow, a server puts off whatever isn't needed to hand its regions over.
pub const HANDING_OVER_WHEN_SLOW: Duration = times(2, RECOVERY);
/// A slow machine may look well once it has no work. So it rests this long after it was last
/// behind, and twice as long each time that it is slow again soon after its return.
pub const FIRST_REST_WHEN_SLOW: Duration = ms(30_000);
/// The most that it doubles to.
pub const LONGEST_REST_WHEN_SLOW: Duration = times(32, FIRST_REST_WHEN_SLOW);
/// After the whole cluster was overloaded, its measures of work take this long to come down.
pub const SETTLING_AFTER_OVERLOAD: Duration = ms(3000);
/// A server with no crowd passes work on only once that has taken all of its time for this long.
pub const FULL_FOR: Duration = times(4, LOAD_MEMORY);
/// A helper retires only after this long without being needed.
pub const HELPER_CALM: Duration = ms(3000);
/// A writer that is sent to another server takes this long to leave its old one's load.
pub const WRITER_MOVE: Duration = ms(700);
/// A region stays mirrored this long after the last need of it. Other servers go on sending views
/// for a heartbeat or two after it is given up.
pub const REGION_LINGER: Duration = ms(2000);
/// A view or a connection that has just arrived is not sent on for the sake of load.
pub const SETTLING_IN: Duration = ms(1000);
/// A server that is cut off or stalled keeps its Greeting back this long. A client dials several
/// servers at once, so it gets a fitter one if it can reach any, and this one if it can't.
pub const GREETING_HELD_BACK: Duration = ms(1000);
/// One that is only slow, resting or draining can serve, and may be the best that the client has dialled.
/// So it gives the others a start that leaves a login in time.
pub const GREETING_HELD_BRIEFLY: Duration = times(2, STEP);

// Trying again.

/// After a batch has had no answer for this long, an empty one follows. If that is answered first, the batch was lost.
pub const FIRST_BATCH_PATIENCE: Duration = ms(400);
/// The time until the next empty one doubles up to this.
pub const LAST_BATCH_PATIENCE: Duration = ms(3000);
/// A batch or a handoff is repeated this soon over a link that is known to be losing envelopes.
pub const REPEAT_AFTER_LOSS: Duration = ms(90);
/// A handoff that isn't confirmed is sent again after this long, in case a loss has gone unnoticed.
pub const HANDOFF_PATIENCE: Duration = ms(1500);
/// That doubles with each repeat, up to this.
pub const LAST_HANDOFF_PATIENCE: Duration = ms(4000);
/// Longer than a planned change of owner takes. After that, commands are left to their senders.
pub const WAIT_FOR_SUCCESSOR: Duration = ms(250);
/// A subscription or a rewind that has had no effect is repeated this often.
pub const FEED_RETRY: Duration = HEARTBEAT;
/// A question that has had no answer is repeated this often.
pub const FEED_ASK_AGAIN: Duration = times(3, STEP);
/// A server that has turned a view down is asked again after about a heartbeat.
pub const VIEW_REFUSAL_PAUSE: Duration = HEARTBEAT;
/// How often a region is asked where an avatar is that no view has found.
pub const AVATAR_SEARCH: Duration = TICK;

// Taking a cut.

/// An owner that has paused for a cut goes on by itself, once its round trip to the coordinator is so much overdue.
/// Each attempt that fails for that reason doubles it for the next.
pub const CUT_PAUSE_MARGIN: Duration = times(2, STEP);
/// The least time between two attempts at a cut.
pub const REST_AFTER_CUT: Duration = DEADLINE;
/// An attempt is given up once no owner has replied for this long. No pause lasts longer.
pub const CUT_REPLY_TIMEOUT: Duration = RECOVERY;
/// Regions forget a cut that nobody has renewed for this long.
pub const CUT_KEPT_FOR: Duration = ms(60_000);

// Giving up on a client or a view.

/// How long a client has for its Hello.
pub const HELLO_TIME: Duration = ms(5000);
/// How long a viewer has to follow its Hello with a Watch, and to close a connection that has moved.
pub const WATCH_TIME: Duration = ms(10_000);
/// How long a session has to log in, counted from when its avatar's region can answer.
pub const LOGIN_TIME: Duration = ms(10_000);
/// The same for one that has brought a set, and so has logged in before.
pub const LOGIN_TIME_WITH_A_SET: Duration = ms(2000);
/// How long a client may leave what it is sent unread.
pub const MAX_BACKED_UP: Duration = ms(15_000);
/// A view whose session has said nothing for this long is forgotten. It has long had no credit.
pub const VIEW_ABANDONED_AFTER: Duration = ms(10_000);
/// An avatar's region hears at least this often that its client is there. A session is promised to
/// hear of a newer login within 2 s.
pub const MAX_TOUCH_INTERVAL: Duration = ms(1700);

// Deals.

/// A deal that has no verdict this long after a pledge is given up by the first region that notices. The request says by how much it is stretched.
pub const PLEDGE_PATIENCE: Duration = Duration::from_secs(3);
/// A deal's outcome is remembered for at least so much of its keeper's running time.
pub const VERDICT_KEPT_FOR: Duration = Duration::from_secs(60 * 60);

const _: () = {
    // A change makes four hops between its slot and a mirror, and they leave time for an fsync.
    rising(&[SLOT_PHASE, SLOT, SLOT_PHASE.saturating_add(times(4, HOP)), STEP]);
    // The views step once in each beat, after its slot.
    rising(&[SLOT_PHASE, FIRST_LOOK, LAST_LOOK, STEP]);
    // The farthest viewer still has a turn that is longer than a step.
    let taken = TIME_INSIDE.saturating_add(TIME_TO_SPARE).saturating_add(FARTHEST_ROUND_TRIP);
    rising(&[taken.saturating_add(STEP), DEADLINE]);
    // A broken link is bypassed before its server is given up. A region has its new owner by the time
    // that views are opened elsewhere, and those are running before any client gives up.
    rising(&[
        PARTNER_HEARTBEAT,
        HEARTBEAT,
        LEADER_SILENCE,
        SUSPECT_SILENCE,
        LINK_SILENCE,
        PARTNER_SILENCE,
        ELECTION_TIMEOUT,
        PEER_SILENCE,
        CLIENT_SILENCE,
        FEED_STOPPED_AFTER,
        RECOVERY,
    ]);
    // A lease outlasts one lost renewal, and the steps that the next takes to be confirmed and answered.
    rising(&[times(2, LEASE_RENEWAL).saturating_add(times(4, STEP)), FEED_LEASE]);
    // Views that wait for their front keep their mirror.
    rising(&[STEP, WAIT_FOR_FRONT, MIRROR_STALL]);
    // A spare is open by the time that a silent server is gone, and a server that is on time gives no cause for one.
    rising(&[times(2, TICK), SPARE_AFTER, PARTNER_SILENCE]);
    // One lost sign of life doesn't move a client.
    rising(&[TICK, times(2, SIGN_OF_LIFE), CLIENT_SILENCE, SILENCE_WHEN_SLOW, RECOVERY]);
    // A planned change of owner ends before anything is sent twice.
    rising(&[
        REPEAT_AFTER_LOSS,
        WAIT_FOR_SUCCESSOR,
        FIRST_BATCH_PATIENCE,
        LAST_BATCH_PATIENCE,
        REGION_STOPPED_AFTER,
    ]);
    // Running regions are searched before a request is refused.
    rising(&[SEARCH_AGAIN_AFTER, SEARCH_AFTER, LONGEST_SURVEY, REGION_STOPPED_AFTER]);
    rising(&[REPEAT_AFTER_LOSS, HANDOFF_PATIENCE, EXCURSION_TIME, RECOVERY]);
    rising(&[HANDOFF_PATIENCE, LAST_HANDOFF_PATIENCE, RECOVERY]);
    // No excursion is judged by ancestors that have moved on, and no wait for one outlasts its fault.
    rising(&[EXCURSION_TIME, EXCURSION_HOLD, RECOVERY]);
    // A server that is back has heard from all the others before it stands in for any, and is back
    // at work within the time for recovery.
    rising(&[
        PEER_SILENCE,
        PROBATION,
        PROBATION.saturating_add(LONGEST_REST_AFTER_ABSENCE),
        RECOVERY,
    ]);
    // The highest load comes down in about three times its memory, which leaves time to catch up.
    rising(&[times(3, LOAD_MEMORY), SETTLING_AFTER_OVERLOAD, RECOVERY, FIRST_REST_WHEN_SLOW]);
    // Views may come for a region until everyone has heard that it was given up.
    rising(&[PEER_SILENCE, REGION_LINGER]);
    // A stuck server is known to be so before its views' silence is put down to a link.
    rising(&[FRONT_SILENCE, VIEW_SILENCE, RECOVERY]);
    // A view outlasts any silence that its session can recover from.
    rising(&[RECOVERY, VIEW_ABANDONED_AFTER]);
};

const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

const fn times(count: u32, span: Duration) -> Duration {
    span.saturating_mul(count)
}

const fn part(count: u32, span: Duration) -> Duration {
    span.checked_div(count).expect("a span has some parts")
}

/// Stops the build unless each span is shorter than the next.
const fn rising(spans: &[Duration]) {
    if let [first, rest @ ..] = spans
        && let [second, ..] = rest
    {
        assert!(first.as_nanos() < second.as_nanos(), "these timings are out of order");
        rising(rest);
    }
}
