# S350. An overload lets a superseded session write for up to 16 s

**State:** fixed.

**Found by** a model's reading of the code against 0.3.0's changelog, which promises 2 s "whatever the split, the pause or the reconnect". The protocol's page had excused it.

**How it showed.** In virtual time, a server in an overloaded cluster had not heard from the avatar's region for 2.1 s, and still made the session's change to a chest.

**Cause.** [The lease](s15-a-split-keeps-an-old-session.md) went by the clock for timeouts, which an overload slows up to eight times. That is right for a timeout, which guesses at a failure, and wrong for a promise.

**Fix.** The lease, and the moment at which each write came, go by the steady clock, as [a mirror's lease](../feed-leases.md#a-lease-must-not-stretch) does. A held change keeps the other clock's reading too, for its patience with the view.
A touch covers all that came before it was sent, however late its answer is. The excuse is gone from the protocol's page.

**Test.** `an_overload_does_not_lengthen_the_time_in_which_it_changes_other_objects_unvouched`, in `node/src/front/split_tests.rs`.

**Cost.** While answers take over 2 s, a session's change to another object waits for a touch first, and perhaps for the one that is under way before that. Its avatar's changes don't wait, nor do those of a service that has no avatar.

Sixty seeds of `--overload` gave the very same counts and pauses before and after, so they don't reach this. The outside checker's players do change other objects. It ran seven times on each program, on a busy machine, while each of six servers ran for 20 ms in every 600, for 14 s.

| | before | after |
| --- | --- | --- |
| the longest wait for an answer, in each run | 15.5 to 17.0 s | 14.4 to 17.1 s |
| the longest pause of a set | 16.5 to 17.6 s | 16.5 to 17.9 s |
| runs with any `UNAVAILABLE`, and how many of those in all | 1 run, 2 | 2 runs, 12 |
| runs with a pause that lasted over 7 s beyond the fault's end | 0 | 2 |

We didn't trace those twelve. Three of a tester's eight such runs of the earlier program had eleven. In both slow recoveries the machine had no core to spare, and seven runs can't tell that from the fix.

**A model tester of the fix** found that the old program made five changes of a replaced session, and the new one none of 606. No other session was refused.
In four pairs of deep overloads, changes to other objects waited longer: 3.9 to 4.7 s at the median, against 2.8 to 3.5. The machine was busy, and avatars' own changes were slower too in three pairs.
