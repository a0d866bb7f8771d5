# W10. Avatars expired too early, too late or never

State: fixed.

**How it showed.**

- If a client's server restarted at once, its avatar went up to 1.7 s before the grace was over.
- A vanished rider lingered if its vehicle crossed borders, and could dodge every roll call by rocking round a corner.
- After one clock had been ahead for a second, such a rider stayed for good, with all that it controlled.
- A drain put off both expiry and the end of control.

**Cause.** A record counted roll calls, and each stood for a quarter of the grace. Every region and every new owner had a rhythm of its own, and stamps were used to tell whether a quarter had passed. A restarted server answered as if it had never had the session.

**Fix.** The record now adds up time (`region/src/expiry.rs`).

- The owner begins each entry with how long the region has run since the last one, by its steady clock (`host/src/stopwatch.rs`). A planned handover carries that on, and an outage isn't counted.
- An avatar's silence goes by that count, and is carried over borders as a length.
- A roll call cuts the silence down to the time for which the servers can vouch. A server that has restarted or failed vouches for nothing before that moment.
- A region also calls the roll for avatars and held objects that have just left it, and the outcome follows them.
- There are sixteen roll calls in a grace period, and holders are checked at every other one.

**Tests.** In `proof/simulator/src/simulation/stories/avatars.rs`: `a_rider_and_its_control_end_on_time_however_often_they_cross_borders`, `and_though_stamps_stand_still_because_a_clock_was_once_ahead`,
`a_server_that_restarts_at_once_does_not_vouch_for_the_time_before` and `a_drain_puts_off_neither_an_expiry_nor_the_end_of_control`. All four fail on d486b28.

**Cost.** An owner looks through its records for silent avatars four times as often, and checks on holders twice as often. An election adds 0.6 s to the grace of the region's avatars.
While stamps stand still, the few milliseconds of each handoff aren't counted.
