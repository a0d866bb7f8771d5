# Predicted updates

## The problem

Bytes to viewers cost about 80 times as much as the cores. A plain update took 11.7 bytes in `city --wobble 20`, where the noise itself is 3.2: three coordinates of 41 values, and a yaw of 729.
Four of those bytes only name the object and the version. The goals, with every byte counted, were 4.7 bytes with wobble, 2.0 without, 4.7 with `--motion human`, and 6.0 in the concert. Nothing may be rounded.

## The design

A client keeps ordered lists of its moving objects. A turn walks a list, so a symbol needs no handle, and its version is implied. It carries only what a predictor missed. [The format](../docs/reference/frames.md#packed-frames) has the rules.
Four choices keep the two ends from parting:

- **An entry has its own copy of the state**, and only its list changes that. Plain records, enters and other lists never touch it.
- **Any predictor can be taken to any state**, even another object's older version. So a handle can be given out again at once, and a list needs no care when an object leaves, is deleted or is created again.
- **A turn must end exactly at its list's end.** A lost turn or a missing reset then usually makes a malformed frame, and not a wrong state. There is no checksum: it would be work for each viewer and symbol.
- **One piece of logic encodes and decodes.** `Motion` is written against a `Channel`, which either sends the number that it is given or returns the one that it reads.

A packed frame says so in its first byte. The rival was an extension of a plain frame, but a skimmer would then have had to read every plain update to find the count of predicted ones, and enters could not have changed.

That count is a lower bound, since a server can't cheaply know when two lists bring one version. The bots that are no witnesses add it up and read no symbol. `Set` refuses a frame that overstates it, and the server can't tell the two apart. So `bytes_per_update` can only be too high.

## Choosing the predictor

We drew 2,000 objects from each workload, in proportion to how many of 200 viewers saw them, and sampled each one's moves as a viewer would: once in 100 ms, or in 1.6 s for a crowd's distant objects, with 10 ms of jitter.
Each model was tuned by coordinate descent on seed 4101. Seed 9377 was used only to check the result, and gave the same bytes within 0.02.

### How low can human motion go?

Bits for the six fields, with no head, on a model for this motion alone. Each row was tuned by itself.

| model | bits |
| --- | --- |
| everything below | 37.6 |
| the same with an ideal entropy coder, for each field and scale | 36.7 |
| without predicting the slower axis from the faster | 38.2 |
| without predicting z from the distance covered | 38.3 |
| without yaw from the course, pitch from the climb, and roll from the turn | 38.7 |
| with those three, but with fixed weights | 37.9 |
| without a miss in one field widening the next one's code | 37.7 |
| without carrying on part of the last miss (acceleration) | 37.8 |
| without free fields when they are still | 39.9 |

So the best that we found leaves **4.6 bytes** of misses. To say which objects changed takes another 0.3, and enters, insertions and heads about 1 more. **The goal of 4.7 is out of reach on this motion** unless something is rounded.
This is no proof, but nothing that we added gained over 1.1 bits. Angles are 22 of the 38 bits, since a game sends 16 bits of an unsteady hand.

Our wrong guess was that yaw would follow from the course. It gains under half a bit: a body turns toward its velocity at the end of a step, and a place tells only the mean over the step. The three hints need an arctangent in every decoder, and were left out.

### One predictor for all motion

Bits for the fields, with remarks. Each row was tuned by itself, for a weighted sum of the columns.

| model | plain | wobble | human | concert, distant |
| --- | --- | --- | --- | --- |
| **two styles, which the server chooses** | 4.3 | 28.8 | 40.5 | 38.7 |
| only the straight style | 4.6 | 30.4 | 43.7 | 38.8 |
| always beginning steered, which then seldom switched | 5.7 | 32.9 | 40.7 | 41.4 |
| one gain that both ends adapt by the signs of the misses, and no lag | 4.5 | 30.7 | 41.5 | 39.9 |
| no lag: the line goes through the last value | 4.7 | 30.2 | 40.3 | 39.1 |
| no pace from the faster axis | 4.3 | 29.2 | 41.4 | 39.0 |
| a surprise in x doesn't widen y and the yaw | 4.6 | 29.2 | 40.5 | 40.4 |
| left out: expecting a second surprise after a corner | 4.4 | 28.8 | 40.5 | 39.1 |
| left out: keeping the stride through one odd change | 4.3 | 28.8 | 40.6 | 39.0 |

Each row after the first is without the rule that it names. The last two rules were not worth their state, and the real coder has neither.
With the choice of style on the server, a decoder has no heuristics, and a better judge needs no new format.

A Rice code with a Golomb tail needs no escape, and on human motion is within a bit of the ideal coder. An arithmetic coder would gain that bit, but its output can't be encoded once and joined for each viewer.

### The result

The real coder on seed 9377, with the symbols for unchanged entries and for insertions, but no enters or heads:

| motion | plain records | packed | of which changes, unchanged entries, insertions (bits) |
| --- | --- | --- | --- |
| `city` | 7.1 | 0.92 | 5.7, 0.8, 0.8 |
| `city --wobble 20` | 11.0 | 3.94 | 29.9, 0.8, 0.9 |
| `city --motion human` | 12.4 | 5.24 | 39.7, 1.1, 1.2 |
| `concert --wobble 20`, near | 11.0 | 3.84 | 30.2, 0.2, 0.4 |
| the same, distant | 11.1 | 5.77 | 40.7, 0.3, 5.1 |
| `concert --motion human`, distant | 14.0 | 9.19 | 69.8, 0.1, 3.7 |

An insertion takes about 9 bytes with a new predictor, and 17 with one that has learnt something.

**The price is CPU.** On one busy core of an EPYC, with everything in the cache, a change takes 55 to 75 ns to encode, once for a group, and 2 ns to join for each viewer. It takes 60 to 75 ns to decode, where a plain record takes 20.
The profile is flat, at about 700 instructions. Changing an entry in its new place, and fixing the fields' order at compile time, took a sixth off decoding. Compiling for x86-64-v3 gained too little to see.

A speed is kept in 16 bits, so that a predictor fits one cache line. Whatever goes over 8.2 m in one version is still exact, but by arithmetic costs about 3 bytes more.

### On real servers

    meridian bench city --side 3 --servers 2 --seconds 10 --seed 7742 --witnesses 40 --slow-time N

One run each, all valid and clean, with N at 3 or 4. Every byte to viewers is counted.

| motion | bytes an update | goal for the whole `city` |
| --- | --- | --- |
| straight | 1.75 | 2.0 |
| `--wobble 20` | 4.82 | 4.7 |
| `--motion human` | 6.20 | 4.7 |

By their layout, a frame's notice, its head and its WebSocket header take about 55 bytes. That is 0.3 of an update in this small city, whose frames have 190 updates.
28 of those bytes are the floor. It can't be sent less often, since its tag vouches for the set as this very frame leaves it. Sending only the bytes that differ from the last floor would save about 9, which is 0.04 an update. That was not built.

## A second round

The city took 4.74 bytes and the concert 6.4. So we had a decoder count the bits of each kind of symbol, in `meridian-benchmarks view` with `--wobble 20 --seed 881`.

| share of a frame | `city --side 3` | `concert` |
| --- | --- | --- |
| changes with no remark | 80% | 58% |
| changes with one | 0.2% | 11% |
| insertions | 7% | 18% |
| heads, enters and leaves | 8% | 10% |
| plain records | 2.4% | 1.4% |

We had expected insertions to come from enters. Most came from objects that start again after a rest. Each paid for a plain record, then for an insertion of all that its predictor had learnt from that one change.
Now an object gets its entry at its first move, which took the city from 4.51 bytes to 4.38, without notices. With that, and a distant entry kept through 12 idle turns and not 2, the concert went from 6.40 to 6.20.

Then we tuned the model again, on traces of real lists. These are the bits of a change that each rule saves, by itself:

| rule | wobble | human | concert, distant |
| --- | --- | --- | --- |
| The server says where a line ends, and the new line's order follows from the old speed | 0.02 | 0 | 0.73 |
| A remark has short forms for a new stride and for a waking | 0 | 0.16 | 0.76 |
| At a jolt, a flag says whether the yaw leaps | 0 | 0.02 | 0.35 |
| An angle's first order is 9, and not 10 | 0.03 | −0.04 | 0.14 |
| The judge is quicker to call motion steered | −0.03 | 0.18 | 0 |
| **All, in the real coder** | **30.14 to 30.28** | **42.22 to 41.82** | **44.77 to 42.85** |

These failed, each tuned by itself:

- A code with three equally likely buckets gained 0.2 bits on wobble, which is uniform, and lost 0.4 to 0.6 on the others.
- A scale that follows the quotient, and not the width, gained 0.45 bits without wobble and nothing elsewhere.
- Lines of up to 30 changes, and wider codes for young lines, gained under 0.1.

So the city's changes stay 4.7 bits above their noise, and 1 of those is the symbol's kind. Human motion is as far from its goal as it was.

With [districts](districts.md) too, these are the bytes of an update. Each is one run on a busy machine, and real servers had slowed clocks.

| run | before | after | goal |
| --- | --- | --- | --- |
| real, `city --servers 16 --wobble 20` | 4.74, on other seeds at full speed | 4.61 | 4.7 |
| real, the same at `--side 3` | 4.79 | 4.64 | |
| real, the same at `--side 4` | 4.76 | 4.78, in an invalid run that missed deadlines | |
| real, `city --side 4 --motion human` | 6.20, at side 3 | 5.95 | 4.7 |
| the view alone, `concert --wobble 20` | 6.40 | 6.09 | 6.0 |
| the same with `--outfits 10` | | 6.64 | 7.0 |

So lateness can still cost more than this round gained. The new rules for changes cost the city 0.02 bytes, and were kept for what they save in crowds and on human motion.

**Encoding is no faster.** We took the divisions and the clamps out of each field, and a change still has 680 instructions: about 90 for each of four fields, 230 before them, and 60 after.

## A third round

In a concert, a third of the distant changes were jolts, though a walker turns a corner only once in four. A change that spans a corner has some of each line in it, so the speed that it teaches is wrong, and the next change jolts too.
But the yaw has already told the angle. So the old course is now turned by that.

Bytes an update in `meridian-benchmarks view`, on seed 4471, for `concert --servers 1 --one-in 300` and `city --side 2 --servers 1 --one-in 4`. Each row has one change.

| change | concert | wobble | human | straight | |
| --- | --- | --- | --- | --- | --- |
| none | 5.98 | 4.44 | 5.84 | 1.37 | |
| Turn the course at a corner | 5.84 | 4.44 | 5.84 | 1.41 | |
| The same, only if a change spans several versions | 5.84 | 4.44 | 5.84 | 1.37 | kept |
| An insertion's scales are differences, and a new line has no lag | 5.94 | 4.43 | 5.84 | 1.37 | kept |
| One code for all numbers, in place of three | 5.98 | 4.44 | 5.86 | 1.37 | kept, for a shorter format |
| A roll's speed is not carried on | 5.98 | 4.44 | 5.83 | 1.37 | left out |
| Before, on the fresh seed 9182 | 5.90 | 4.40 | 5.77 | 1.34 | |
| **After, with [the new enters](#enters)** | **5.71** | **4.39** | **5.78** | **1.33** | |

The concert's figure depends on who is sampled. One viewer in 40 on seed 66120 takes 5.91. One whole patch (`--servers 8 --only 3`, seed 4471) went from 6.51 to 6.23. None of these has notices.

**Human motion's floor**, estimated from the generator: a move draws a direction, an effort and a delay, which show as about 9, 6 and 4 bits. Rounding and whims add about 7. That is 3.3 bytes, or 4.4 with today's enters, insertions and symbols.
So 4.7 is above the floor, but only for a decoder that repeats the generator's own formulas, which no real player follows. Our best general model leaves 4.6 bytes where that one leaves 3.3.

**A second encoder failed** (ab3973e8). It took a steady change's four fields side by side, with vector instructions. With a warm cache, the best of many passes went from 54 ns a change to 35 for near objects, and from 64 to 60 for distant ones.
Four fifths of a crowd's changes are distant, so that is about a tenth of a core, for logic that is written twice. The same instructions gained nothing for the one encoder.

## Enters

The goal for a login or a teleport was 70% of its bytes. **It was missed.** Bytes an enter, for the whole sets of one avatar in 97, 30 s into seed 313:

| workload | plain | packed | an estimate of the floor |
| --- | --- | --- | --- |
| `city` | 47.7 | 41.0 (86%) | 34.2 (72%) |
| `city --motion human` | 47.8 | 43.4 (91%) | 35.5 (74%) |
| `concert` | 49.5 | 42.3 (86%) | 34.8 (70%) |

Each of the bench's objects has 24 random bytes of data, which is half of its enter. The floor counts those, a place anywhere within sight, the size, the id as one of a sorted set, and a version and angles for whatever has moved. It has no handle, which takes 2 bytes.
Sorting a frame's enters by id and coding each from the last would give about 78%, by arithmetic. It was not built: such enters can't be encoded once for a group, they would no longer come nearest first, and each decoder would need a second form.

**An attempt reached 83%.** An enter now says only whether its data's length and mask are as in the last one, and its numbers have a tighter code. With `--moves-per-s 50 --empty-handed --wobble 20 --seed 9182`, a login in one patch of the city takes 39,032 bytes, against 46,740 in plain frames.
With 20 a second in the concert, it takes 387,864 against 466,505. A teleport to another server also dropped each old object in 2 bytes, and now drops them all in one run, so by arithmetic it takes 80%.

With handles, and in the order of distance, the city's floor is about 37.1 bytes, or 78%. These were estimated, and not built:

| option | gain | why not |
| --- | --- | --- |
| Predict y from x, z and the last enter's distance | 2% | A square root in every decoder |
| Let a small id be its own handle | 4% | It helps only games with small ids, and lengthens leaves and insertions |
| Keep a frame's bits together, with no padding | 1% | The offset of the data costs an ordinary frame as much |

## What was checked

- Property tests take a copy, inserted at any time, through any motion, and an entry from one object to another.
- The TypeScript decoder gave the same 295,589 states as the Rust one, for real traces and for 3,000 wild ones.
- Both decoders are fuzzed from the shared vectors.

## What a client pays

The goal was to decode a concert viewer's second no slower than before. It seemed to be missed by 10 to 25%, except in a browser that interpolates. [Both findings were wrong](#measured-again).

    meridian-benchmarks view concert --servers 1 --one-in 404 --seconds 14 --wobble 20 --seed 6021 --replay-to ...

That viewer sees 20,000 objects and has 11,700 events a second, in 140 kB of plain frames or 76 kB of packed ones. The two sets of SDKs ran at the same time, on four cores of a very busy machine, and one program differed from itself by up to 20%.

| ms of CPU a second | 23b1e360, plain | packed, at first | packed, now |
| --- | --- | --- | --- |
| C | 9.1 to 11.4 | 13.4 to 14.9 | 11.0 to 14.3 |
| C# | 13.7, 15.2 | 18.2 | 17.5 |
| a browser with an interpolator | 139, 89 | 101 | 73 |

Without an interpolator the browser's figures were too noisy to use, so the TypeScript set was timed alone in Node, with the cache flushed between frames: 2.2 µs an event before, 2.6 at first, and 2.4 now.

Our wrong guess was that the arithmetic would matter. It is 45 ns of the 1,000 that an event takes in C. The rest is waiting for memory, and a list is one more thing to wait for.

| change | gain |
| --- | --- |
| An entry remembers where its object is kept, and needs no hash map | 5% of decoding with a warm cache. Cold, by itself, it made plain frames slower, until their slots were all found before any was read |
| The C library guesses an object's index from a table, skips two sines for what is level, and the list is read ahead | about 10% together |
| A TypeScript list is one typed array, and not three objects an entry | 8% |
| Its objects are read in a loop of their own first | up to 10% |
| Also reading the set's map first | none, removed |
| In C, batches of 16 in place of 64, or loads in place of prefetches | 10% worse, removed |
| The interpolator changes a glide in place | probably most of the browser's gain, but not timed alone |

What is left is that the C library keeps the set twice, once on each thread, and touches five cache lines for a move on the game's side.

A second attempt gained nothing (cfaa8c00). It sent for each object a few moves ahead, with real prefetches in the set too, gave the hints four ways, and cut a move's five lines to four.
With four of each at once on a busy machine, that took 13.0 ms a second, against 12.6 before and 10.1 for 0.1.0. The last two changes alone took 12.9 and 14.3, against 12.1 and 13.5.
In the profile the time had only moved to the loops with the prefetches. Our guess is that these wait for page tables, which only a tight burst overlaps.

### Measured again

**The C library is faster than 0.1.0's, if both are built alike.** We first measured 13.8 ms against 12.4, and the profile had calls to functions of one line. A local setting had turned link-time optimisation off for the new one alone. That may explain the figures above too.

We had meanwhile put all that a move touches in three adjacent cache lines (f1574c39). That took decoding from 11.1 ms to 10.1, but a game that draws every object from 43 ms to 92. It was removed.

**The browser was the slow one**: 65 and 80 ms against 48 and 34, or 100 and 121 against 65 and 69 with an interpolator. V8's log of deoptimisations said why. Once one object has had a floating-point result in a field, V8 allocates that field apart in every object of the same shape.
These are ms a second in Node, on a busy machine, two runs each:

| change | before | after |
| --- | --- | --- |
| Versions and long codes stay small integers; one reader for a frame's enters; a `DataView` | 55, 48 | 50, 40 |
| The interpolator keeps its fractions in one table | 103, 92 | 85, 83 |
| Its poses have their keys in another order, and so another shape | 85, 83 | 74, 67 |
| Instead they are built from `{}`, since a game may rely on the order | 110, 80 | 77, 90 |

The last row is within the noise. The final SDKs and 0.1.0's ran at the same time on four busy cores, with the command above and seeds 7311 to 7313:

| ms of CPU a second | 0.1.0 | now |
| --- | --- | --- |
| C | 11.8, 11.7, 12.6 | 10.7, 10.9, 10.2 |
| C# | 16.6, 16.2, 18.3 | 15.3, 14.9, 14.9 |
| Chromium | 38, 48, 47 | 38, 34, 45 |
| Chromium with an interpolator | 71, 100, 70 | 74, 75, 81 |

So the goal is met in C and C#. The browser is level within the noise, and with an interpolator was slower in two runs of three.
