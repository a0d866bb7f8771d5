# Cheaper bots

## The problem

The bots took half as many cores as the servers, so the concert didn't fit on 32 cores. The goal was 65% of that, with every frame still read and every check as strict. **It was missed: the city takes 80%, and the concert 89%.**

    meridian bench city --servers 16 --seconds 15 --seed 8817 --server-binary OLD
    meridian bench concert --servers 8 --seconds 15 --seed 8817 --server-binary OLD

Three runs of each in turn, on a quiet machine of 32 cores (AMD EPYC), with e585bbaf's servers throughout:

| `bot_cores` | e585bbaf | 3f4e6e9b | medians |
| --- | --- | --- | --- |
| city | 5.24, 5.14, 5.22 | 4.14, 4.19, 4.65 | 80% |
| concert | 8.57, 8.44, 8.41 | 7.55, 7.49, 7.78 | 89% |

Every run of the city was clean. Every run of the concert was invalid and overloaded, and its servers sent from 112 to 184 million updates a second, so its figure is rough.
Its slowest worker was behind with reading for 5 to 7% of the time before, and 5 to 15% after. Larger workers may have made that worse.

The cost elsewhere: state age in the city rose by 1 ms at the median and 2 at p99.9, since ordinary viewers' moves leave later. That counts against the servers, never for them.

## Where the time went

`perf record -e cpu-clock` on `city --side 4`: 77% was ordinary viewers, 18% writers and 5% witnesses. The kernel had 48%, nearly all in one `send` for each move (about 7 µs) and one `recv` for each frame (about 3).
On loopback a `send` also runs the server's side of TCP, which was 14% of the whole. No function had over 5%. The profile looks like waiting for memory: a bot and its socket have left the cache since their last turn.

**The floor** with a connection for each avatar is therefore near 45%. Reaching 65% means cutting the rest from 52 to 20.

## What was tried

Each pair ran at the same time on the same four busy cores (Xeon), with 2,000 viewers, once unless it says otherwise. The same program against itself differed by 2%, so these are rough.

| change | CPU, against the same without it | |
| --- | --- | --- |
| Less work for each change and frame: a list for unanswered changes, timestamps inline, a schedule that moves no tracks, faster digits and masks, timeouts and counts kept apart from the sessions, prefetching, and one thread | 89%: writers 74%, viewers 92% | kept |
| 2,000 viewers a worker, not 1,000 | 89% | 1,500 kept. On full cores, workers of 2,000 were 120 to 166 ms late at p99, against 15 to 38 |
| Waking every 5 ms, not 2 | 93% | 4 ms kept, for ordinary viewers only |
| With 2,000 a worker, waking every 10 ms and not 4 | no gain | |
| `send` for `sendmsg`, and numbers recorded in groups | about 98%, within the noise | kept |
| Reno for BBR on the bots' sockets | no gain | |
| Reading sixteen sockets before handling their news (514f63ba) | city 102% and 112%, concert 104%; with `--tls --links 40`, 94% | removed |

The parts of the first row were not timed one by one. In the profile, the client's tree and timestamps had about 5%, the scans of all sessions up to 3%, masking 1%, and the schedule with its copies up to 3%.

Wrong guesses: that prefetching would remove most of the viewers' own time, when it moved much of it into the prefetches; and that a quiet machine would show a larger gain than a busy one, since waking costs more there.

## Not tried

- **Decoding witnesses' frames, and formatting the history, after the run.** By the profile they are about 5% and 7% of what is left. Witnesses would no longer run the real client's set against the servers.
- **Encoding plain moves without Protobuf's general code**, perhaps 6%. It would write that logic twice.
- **Reading a socket only when its bot also sends**, so that both find it in the cache. Answers would wait up to 100 ms, and their times are checked.

The first two together would give about 66% in the city, and less of a gain in the concert.

## With packed frames

A bot that is no witness reads no symbol of a [packed frame](predicted-updates.md). It adds the frame's own count of updates, which witnesses check. It copies about half of the bytes, and a witness's set needs one search less for an update.
Nothing else was changed, and the bots were not timed again.

Two profiles say why, both with plain frames on four busy cores: `city --side 3`, and `concert --side 2 --scale 0.4 --fans 1500`.

| share of the bots' CPU | city | concert |
| --- | --- | --- |
| the kernel | 56% | 47% |
| of which copying frames | 2% | 3% |
| the skimmer | 3% | 2% |
| witnesses' fingerprints | 2% | 3% |
| any other function | under 3% | under 3% |

Sending takes a quarter of the concert's profile, and over half of that is the server's side of TCP. So the city can't get from 80% to 65% by reading less: it would have to lose 43% of all that is outside the kernel, in pieces of 1 or 2%.
The full concert has larger frames than this one, and should gain more from their being packed.

## A second try

A profile of the full city with TLS, with call graphs, put 49% of the bots' time outside the kernel. Sends took 27%, of which half is the server's side of TCP and its waking. Reads took 13%, with the acknowledgements that they send.
Ordinary viewers are four fifths of the whole, at about 24 µs for a move and a frame. Their 10 µs outside the kernel are mostly waits for memory.

So a connection's state moved from hash tables to an array by bot, where it can be fetched ahead. What is in flight for distant bots is taken out in batches, and a session keeps its first event, its floor and its newest waiting move in place.
Side by side on five busy cores, `city --side 2 --scale 1.25 --servers 1 --wobble 20` took 0.54 cores for 0.56, and with `--links 40` 0.58 for 0.60. That is one pair each, and barely outside the noise. We had guessed a tenth. **The goal is still missed.**

## A third try

Three builds ran at once on four cores, with `concert --side 2 --scale 0.2 --fans 1250 --servers 1 --tls --wobble 20 --slow-time 3`. Their servers took the same CPU within 1%.

| change | `bot_cores` |
| --- | --- |
| none | 0.816 |
| A plain move is encoded from a small message, a notice is not copied, a skimmer keeps or drops a binding unread, and the schedule reuses its lists | 0.772 |
| That, and huge pages for the workers' heaps | 0.721 |

The parts of the second row were not timed one by one. Huge pages cost a worker about 17 MB. **They were then removed** (e6eaf1e0 has them), since the request relied on mimalloc's layout. Two pairs with jemalloc's own setting were too disturbed to show a gain.
Boxing a session's merges made the session smaller, but its profile gained a percent of waiting for that box, so it was undone. A skimmer also no longer builds each entering object's extras and garments, which was not timed.

This is the build with mimalloc and huge pages against 0.1.0, each with its own servers, side by side on four cores. These are the workers' cores by `/proc`, with `--tls --wobble 20 --slow-time 3` and seeds 66111 to 66113:

| workload | 0.1.0 | now | |
| --- | --- | --- | --- |
| `city --side 3 --servers 2` | 0.423, 0.474, 0.507 | 0.321, 0.347, 0.372 | 76%, 73%, 73% |
| `concert --side 2 --scale 0.2 --fans 2400 --servers 1` | 0.618, 0.584, 0.551 | 0.399, 0.403, 0.388 | 65%, 69%, 70% |

The old concerts missed deadlines, and the other runs were clean. The full sizes were not compared. **The goal is still missed.** The kernel has 54% of what is left, and no function outside it has 3%.

## The bots' memory

`concert --fans 50000 --outfits 3 --motion human --links 40 --servers 24` could not have been played on 128 GB. With about 17,000 viewers in, the bots held 8.7 GB, and that grows with the square of the crowd.
A skimmer kept 20 bytes for an object in a list that doubled, a table of parents, and for good the room of the set that it had last brought from another server.

It now keeps each object as four varints, parent included, in chunks of 2 kB, and frees what it brought once all of that is rebound. With 18,300 viewers of the same seed, the bots held 2.7 GB. A server that relays frames uses the same skimmer.

That run was stopped in its set-up, with 26,000 viewers in after 49 s of a clock slowed 12 times, since its five busy cores would have needed half an hour more. The bots then held 5.4 GB. **Neither that crowd nor the full arena has been played to its end.**
With `--fans 10000 --scale 0.3 --outfits 3 --motion human --links 40 --servers 8 --seconds 3 --witnesses 60 --slow-time 6`, both were valid on those cores, and each was checked in under 20 s. Both missed many deadlines, and broke no other promise.
