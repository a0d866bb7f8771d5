# T5. Some tests can fail by chance

State: fixed. That is as far as any cause is known.

**How it showed.** It was found by reading. The bench's tests draw their seeds at random, the property tests draw their cases, and some tests depended on how much a machine gets done in a few seconds. The tests of real processes had never been run on two cores.

**What was tried.** All the Rust tests that use real time passed on two cores. The tests of real processes passed again with six busy loops on those two cores.
With twelve loops, and eight tests at a time, the bench's test of attacks failed in one run of two, since a cheat seemed to work. More such runs showed a second. The table has both. Since those were mended, the tests of real processes have passed in that way too.
Every property test passed with `PROPTEST_CASES=12800`, which is 50 times the usual number.

**Fix.** Each test that a slow machine could fail now waits for what it needs.

| test | what it assumed | now |
| --- | --- | --- |
| `every_attack_is_played_and_breaks_nothing` | 4 s are enough for 100 dials, and for each attack to get going | It plays for longer if the same counts weren't reached. No run may let an attack through. |
| The cheat `oversized_claims` | Any two different answers give a hidden object away | A round in which a change is `UNAVAILABLE` is given up, and counts as not played. |
| The cheat `free_pings` | The server has read the pings within half a second | A second read must be answered too, once the first has shown that it has. |
| Three tests of tokens in `forbidden.rs`, and one in the TypeScript SDK | A client connects and renews within its token's 5 s | They begin again with a longer token, but only if the first had run out before they were set up. |
| The Rust SDK's tests | No client is out of touch for a grace of 4 s | Only the tests of the grace and of faults have that one. |
| `a_cluster_that_stays_away…`, `only_a_trusted_server_is_spoken_to` | A running server answers within 1 or 2 s | They wait for it. |

One later failure was the embedded directory's. A test restarted it while another test was starting a process, which for a moment shared its lock, so its folder was "in use". It now gives up its lock and its port outright, and has a test for the lock.

Another was the bench's, on a machine with five times as much work as cores. `a_miss_is_traced_to_a_stall_that_nobody_told_the_bench_of` found no figure for the servers' memory.
By the code, that happens if the meter gets fewer than two samples in the timed part. It now goes on sampling until it has a figure, and has a test for that. We didn't make the failure happen again.

**What stays as it is.** A random seed or case that fails has found a bug, so they stay random. A property test saves such a case in a `proptest-regressions` file, which [is to be committed](../../CONTRIBUTING.md#testing).
The Rust SDK's tests of faults keep their grace of 4 s, since a failover that used it up would be a bug. `pauses_are_survived` failed once on an overloaded machine, and its output was lost. It has not failed since.
