# The concert on separate machines

## The question

One machine now holds 20,000 fans. At [the full size](where-the-time-goes.md) the same crowd was late before any fault: its owner's host was 85% busy, three helpers were full, and machines that lost CPU kept their fans.
Since then [the owner is cheaper](the-owners-thread.md), [servers get seats by their cores](the-city-at-rest.md), and [a robbed machine gives its work away](stolen-cpu.md).

**Do those make the crowd hold on real networks and really stolen CPU, and what does its owner's death cost there?** One machine has neither.
The smallest rig that asks it has the whole crowd in a city of 8 × 8 regions. A machine's network carries the frames of 1,000 fans, so that takes 22 servers and six to spare, and 22 machines for the fans.
Machines that lose CPU are reported [as before](the-rig.md#machines-that-lose-cpu).
