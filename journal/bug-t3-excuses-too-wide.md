# T3. The checker's excuses were too wide

State: partly fixed.

**How it showed.** Thousands of seeds passed while the servers had [W4](bug-w4-stale-route-refuses-healthy-object.md), [W6](bug-w6-forgotten-too-early.md) and [S2](bug-s2-rider-lands-on-revoked-layer.md).

**Cause.** Each excuse had been added to quiet one seed, and covered far more than that seed.

**Fix.**

- A late feed no longer excuses a flicker.
- `FORGOTTEN` is believed only of a change that is itself past the retry limit.
- The simulator knows which regions each server could reach, so it now judges `UNAVAILABLE` (`simulation/outages.rs`). It does so for a service's change to a loose object that stayed in one region.
- The bench's tests also look at its exit status, at `exceeded` and `revealed`, and at false refusals.

**Evidence.** With these, 1,500 hostile seeds from 22000000 find W4 20 times in the servers of d486b28, and W6 189 times. They find S2 in none, so that has a scripted test.

**What is left.** A run with a forced recovery still judges no event, refusal or right. On real processes any `UNAVAILABLE` is still believed during a fault, since a history doesn't say which regions each server could reach.
