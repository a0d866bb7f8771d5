# H23. Handoffs to a stopped region slowed all of a server's others

State: fixed.

**How it showed.** A service moved 1,100 objects of 1 KiB into a stopped region. From then on, 2,000 such objects that crossed between two running regions had their next changes answered after 15 to 17 s, and not 0.1 s.

**Cause.** All of a server's handoffs share [a window of 1 MiB](h1-large-entry-sets-off-elections.md). Those to the stopped region were never confirmed, and filled it again whenever they were resent. Every other pair of regions was left with its 4 kB for each round trip.

**Fix.** A pair of regions whose handoffs are overdue gives its part of the window back. It resends only its own 4 kB until something is confirmed (`host/src/courier.rs`). The same crossing now takes 0.1 to 0.2 s.

**Test.** `a_target_that_confirms_nothing_gives_its_part_of_the_window_back`, in that file.

**Cost.** After a lost shipment, a backlog of large handoffs takes one round trip more. A burst for a stopped region still holds the window once, for 650 ms.
