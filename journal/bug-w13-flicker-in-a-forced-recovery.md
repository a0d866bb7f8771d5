# W13. An object that was shown during a forced recovery left a set, and came back

State: open.

**How it shows.** In `simulate 7500603 --hostile --links internet`, the checker reports one `flicker`. All three regions are recovered by force between 6.1 and 6.9 s, during a split. At 7.5 s, version 1 of an object is committed, and a viewer is sent it.
No writer is told of that version. At 9.8 s the census ends, the object is not found, and it leaves the set. Its creation is then made again, at a version that has leapt.

**Cause.** It has not been traced. We think that a copy from before the recovery committed that version, and that the recovery lost it, as one that accepts loss may. Then the leave has a cause, and the checker doesn't know of it.
But the version came after the recovery was ordered, so the servers may be at fault. The same seed passes at d486b28, where it takes another course. No other seed has shown it.

**Test.** `nothing_flickers_during_a_forced_recovery`, in `proof/simulator/tests/seeds.rs`, is expected to fail.
