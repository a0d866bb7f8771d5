# W34. A takeover or a late view gives a refusal that is not true

**State:** fixed.

**Found by** a model tester of players' rights, on real processes. The simulator had shown the first.

**How it showed.** Just after a second login, the first session was `FORBIDDEN` a layer that both its token and its avatar had. And while a feed was late, a player that boarded a live bus in plain sight got `UNKNOWN_PARENT`.

**Cause.** A session that had been superseded counted as having no avatar, and so no layers. And a view said "not seen" from whatever its mirror had, however late that was. Claims and reads had the same fault.

**Fix.** A superseded session goes on asking its view until it is closed. Before a view says no, the owners of the regions around the avatar must echo the time of the question through their feeds (`feed/src/echoes.rs`, `view-server/src/denials.rs`). The wait is the same for a hidden object as for none.

**Tests.** In `proof/simulator/src/simulation/stories/refusals.rs`.

**What failed.** A lease would also prove that the owner still leads. But it takes a majority and an entry, so a player could make regions write, and one whose boarding was refused stood still for longer than `stories/distance.rs` allows.

A tester then had a second boarding share the refusal of a first, though the bus had been created between them. Each request now has its own question, and a no names the one that it answers.

A change that came with a login waited first for the view, and then for the echo, which made `400000895 --hostile --links internet` 7 ms late. A view now asks for the echo while it opens.

At first only the running regions within four of the avatar were asked. A giant can be seen from farther, and a region that is silent here may be running elsewhere. Now every region is asked from which the largest group could be seen, and an owner echoes only while it hears a majority.
The first test of the giant had failed for another reason: it boarded from where it stood, which made the group too wide.
Reading the object by id would spare the wait beside a stopped region, but would tell a player that a hidden object is there.

**Cost.** A refusal by sight takes one more round trip between servers, and at most one packet a step to each owner. While any region in sight has no owner it waits, and after 2 s is `UNAVAILABLE`, even for an unused id.

**A deposed owner's echo.** An echo took no majority, so an owner that had been deposed within the last half second could still give one. No run had shown that.
An echo now waits, as a lease does, until a majority has answered a probe that was drawn after the question came (`host/src/renewals.rs`). The probe goes in signs of life, which unlike heartbeats need no entry to carry them. So no player can make a region write, and `stories/distance.rs` holds.
The test is `an_owner_gives_no_echo_until_a_majority_has_said_since_that_it_has_no_successor`, in `host/src/host/fault_tests.rs`. A refusal by sight costs one more round trip, from each owner to its followers.

**The same mistake elsewhere.** A late view also [forbade a layer that had been granted](w120-granted-layer-is-forbidden.md).
An owner still answers a survey on having lately heard a majority. A stale answer can at worst end in `UNAVAILABLE` during that failover, for a change that is then never made.
