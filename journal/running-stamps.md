# Stamps run on at the steady clock's pace

## Problem

A server's stamp was the highest of its wall clock and all that it had heard. One clock that was a year ahead for a second therefore put every server's stamps a year ahead, and then they rose by only a microsecond an entry.
Events, holds and transfers last for so many microseconds of stamps, and the metric of feed lag is a difference of two. In the simulator, 5 s took 0 ms of stamps after such a glitch.

## Options

1. **Refuse stamps that are far ahead.** A stamp that is in a log or in a client's floor must be passed all the same, and servers would disagree on which to refuse.
2. **Follow only the time that most servers agree on.** That stops one wrong clock. It does nothing for a single server, for most clocks being wrong at once, or for a world whose stored stamps are already ahead.
3. **Run on from the highest stamp at the steady clock's pace.** Stamps then never stand still. But each glitch is still a leap, which ends every event and hold that is under way.

We built the second and the third together. `stories/clocks.rs` in the simulator asks for no leap with one wrong clock, which takes the second. It asks for the right pace and a true feed lag after all three were wrong, also through a restart of all, which takes the third.

On three real servers, with a library preloaded to set their clocks, one run each:

| after | before: pace, feed lag | now: stamps ahead by, pace, feed lag |
| --- | --- | --- |
| no fault | 1.00, 9.4 ms | 0 s, 1.00, 9.3 ms |
| one clock a year ahead for 1 s | 0.00, 0.0 ms | 0 s, 1.00, 9.2 ms |
| all three the same | 0.00, 0.0 ms | a year, 1.00, 9.0 ms |
| and then a restart of all | 0.00, 0.0 ms | a year, 1.00, 8.5 ms |

400 random plays, each with six jumps of up to a year either way that may overlap, gave nothing worse than a missed deadline (`SEEDS=400`, in `stories/clocks.rs`).

## Traps

- **A clock that runs on can gain.** The host reads the time once, and then takes packets, some of which were sent after that reading. Anchoring such a stamp to the old reading would put this server ahead, the next would follow, and so on round the cluster.
  So a stamp is anchored only to the next reading.
- **The median remembered too much.** It kept each peer's furthest reading for up to 10 s, in case later ones were held up. Two servers that were wrong for a second each, two seconds apart, would have been a majority in a third's eyes.
  Readings from before a clock's last jump are now dropped.
- **A front raised stamps to its own wall clock** whenever it issued a timestamp. Now they rise only when a client brings that timestamp back.

## Limits

A server that has just started and has heard no other still issues timestamps by its own wall clock, since stamps from its disk may be too old for the retry limit. If that clock is ahead and a client uses one, stamps leap, and then keep their pace.
While stamps are ahead of all wall clocks, servers agree on them only through packets. Feed lag then leaves out the least delay that a link has ever had.
