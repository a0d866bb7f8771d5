# L15. After a restore from a backup, or with a wrong clock, the wrong history can stand

State: open.

**How it shows.** These are what is left of [L1](bug-l1-old-disk-rolls-world-back.md) and [L6](bug-l6-earlier-recovery-forgotten.md). They were found by reading, and have not been run on real processes.
In each, two groups of servers acknowledge changes while neither can reach the other. When they meet, one group's changes leave the world. That group halts or sets its copies aside, so `meridian salvage` should still read them.

- A one-server world is restored from a backup with its directory, while the true servers are off, and is then grown onto at least as many new servers. The true servers are the ones that halt.
- The directory is put back to before a forced recovery, while every server that knows of the recovery is off. The old servers then restart the region, and what they acknowledge is set aside later.
- Two forced recoveries contradict each other. The later one is meant to stand, but wall clocks decide which that is.

**Cause.** All that any running server could know has been put back or is out of reach, as with [two old disks](bug-two-old-disks.md). Some of the changes must then go, and the servers guess which.

**What has not been tried.** In the first and the last case, both groups could halt and ask the operator which is to stand. That wouldn't save both groups' changes, but it would end the guess.

**Tests.** Both tests in `placement/tests/history.rs` are expected to fail. They show the first and the last case. The second has no test.
