# Retrying over a link that flaps

## Problem

The goal is to be exact again within 3 s of one machine's failure. In simulation the median was 0.8 s, but the
longest was 9.6 s, and nearly all of the longest were a link that kept flapping. Cuts under 300 ms are too short
for a relay or an election, so they just lose letters. Batches and handoffs then back off, to 3 s and 2 s,
since silence may mean overload. A few unlucky retries left a change waiting long after the link was whole.

## Options

The longest pause of each run, over the first 500 seeds from 500,000 in which one machine's links flap:

| | median | p90 | p99 | longest |
| --- | --- | --- | --- | --- |
| Back off, whatever the cause (09ee246) | 1.3 s | 3.9 s | 6.5 s | 8.0 s |
| After a known loss, give a batch up in 150 ms (0246adb) | 0.8 s | 1.6 s | 2.2 s | 2.6 s |
| **After a known loss, repeat it, and take whichever answer comes first** (ed09983) | 0.8 s | 1.6 s | 2.1 s | 2.5 s |

A lower cap on the back-off was not tried. It would feed an overload, which is what the back-off is for.

## Choice

Each letter names the one before it, so its reader sees a gap, and says so in its next three heartbeats. While
either end knows of a loss, batches for that server are repeated every heartbeat, and handoffs stop backing off.
A gateway with over 8,192 errands waiting ignores the news, since then the cause is likely a full queue.

Real links are TCP, which hides short cuts, and loses letters only with its connection or from a full
queue. So the gain on real machines is likely smaller, and has not been measured.

## Wrong guesses

We expected to find a flapping server being given its regions and viewers back too soon. The longest pauses
had cuts too short for it to lose any.

The second row looked as good as the third, and passed the fixed seeds. But over a link that was slow as well
as lossy, it gave every batch up before its answer could come: in one second of seed 2005556, one change was
answered instead of 52. A storm excuses lateness, so nothing failed for that. It showed only because so many
unanswered changes tripped a flaw in the checker.
