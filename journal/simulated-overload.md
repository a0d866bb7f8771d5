# Making work take time in the simulator

In the simulator a server's step took no virtual time, however much it did. So no seed could overload a server, and
[the rules for overload](overload-rules.md) could be tried only on real processes, at over a minute a run. `simulate --overload`
draws scenarios of its own in which work has a price. One takes about 0.6 s, and replays exactly. Seeds without the flag mean what they always did.

    cargo run --bin simulate -- 0 --count 600 --overload
    MERIDIAN_LOG=meridian_simulator=trace cargo run --bin simulate -- 217 --overload    # each step's load, views and mirror

## The model

- **The world** is the bench's own `city` script, on 3 to 9 servers, with a 150th to a 300th of its population. Each client and
  object is charged as that many real ones, so a simulated server needs about the 0.43 cores that a real one does.
- **The threads** are driven as in the real server. A turn takes all waiting input, the logic runs, and its output is held back until the
  work is paid for. Clients are read once a step, and only if the front wants their input.
- **The CPU** works like a container's quota. The servers are measured for 2 s, and each machine then gets an allowance of which the busiest needs 60%.
  Unlike in the bench, where all servers share the same cores, an idle server's allowance is of no use to a busy one.
- **The faults**, in twenty seeds: nine squeeze every machine to between 12 and 60% of what it used, for 1 to 30 s. Two squeeze a third of them, two add a
  crash to a squeeze, and one breaks every connection. Three slow one machine and two slow one disk, with the busiest at 30%, since one standby may get all
  the sick one's work. One has no fault, to show that the prices alone make nobody late.
- **A seed fails** if it breaks any promise, which includes being late 5 s after the overload. It also fails if a near object pauses for over 5 s, or an avatar is lost.

We argued against two other designs, and built neither. Timing the real calls would not replay. Charging by the bytes of packets would need no
counters, but in so thin a world most bytes are headers and heartbeats.

## The prices

`proof/simulator/calibrate city --side 4 --servers 4` profiles a real run, and sorts its samples by kind of work. We ran it once at full size,
and once with `--scale 0.005`, which leaves what a server pays however little it has to do. The difference is what grows with the
load. Each price is a cost divided by how often the simulator counts that work in the same world. These are 7f5b59c's, on a quiet 32-core EPYC.

| work | nearly empty | full size | counted a second | price |
| --- | --- | --- | --- | --- |
| a step of the front | 10.2 | 63.6 | 50 | 200 µs; the growth goes to frames |
| a turn of the host | 7.8 | 21.1 | 430 | 18 µs; the growth goes to requests |
| a packet between servers | 8.2 | 20.9 | 880 | 9 µs; the growth goes to logged bytes |
| an fsync | 6.4 | 15.2 | 55 | 235 µs, with the log's fixed cost; the growth goes to logged bytes |
| a logged byte | 6.6 | 19.4 | 4.6 million | 7 ns |
| a request, at its owner | 0.5 | 20.6 | 26,000 | 1.3 µs |
| a published byte | 0.4 | 4.9 | 770,000 | 6 ns |
| a mirrored byte | 0.5 | 21.4 | 770,000 | 27 ns |
| a change, at the front | 1.1 | 30.6 | 26,000 | 1.1 µs |
| reading an avatar's socket | 0.2 | 7.5 | 7,800 | 0.9 µs |
| working out a frame | 1.0 | 75.9 | 11,700 | 11 µs |
| writing to an avatar's socket | 1.2 | 125.4 | 11,700 | 10.6 µs |

The two middle columns are thousandths of a core for one server, and add up to 44 and 427. Three rarer prices are rougher. A third run, with `--faults reconnect`,
gave 75 µs for a connection and 300 µs for opening a view. Adding an object to a mirror, 4 µs, is from [an earlier entry](collapse.md).

## What it found

Each row is seeds 0 to 599. The first is the server of 90e1464, with today's prices and scenarios.

| servers | seeds that fail | of those, late after 5 s | longest recovery |
| --- | --- | --- | --- |
| the old rules | 147 | 118 | 23 never came to rest |
| the new rules, as first written | 24 | 12 | late until the load ended |
| a resting server is no yardstick (8673774) | 19 | 6 | the same |
| the next two fixes (0cc4892, fe8953a) | 15 | 3 | the same |

- **Servers were found slow one after another.** One that has given its work away is idle, so it looked well, and the next stood out against it. In a mild
  squeeze of four servers, all four ended up resting (seed 101). Now a resting server counts as behind, and comes back once most of the others are overloaded.
- **An idle server proves nothing either.** One that had just come back made two busy ones stand out (seed 281). Now heartbeats say how much CPU a server
  uses, and a starved one compares itself with those that get more than it does.
- **A late server made itself more work.** It measures a client's round trip with a ping, whose answer waits for its own slow steps. So it took every client
  to be far away, wrote each a frame every 60 ms in place of 100, and stayed late after the squeeze had ended (seed 322). Now a late server believes no measurement.

## Since the views have had their own thread

| seeds that miss a deadline | before | with the thread and the new balancer |
| --- | --- | --- |
| of `0 --count 500` | 11 | 16 |
| of `7100000 --count 600` | 19 | 24 |

One cause was found and removed. A server that was too slow to keep in touch counted as cut off, and not as slow. So it sent only a fifth of its clients away in a step,
and that step's sign of life kept the rest for 1.5 s more (seed 130). Now any unfit server whose steps are late sends them all away at once.
That seed later failed again, with a pause of 5.2 s. The front heard that its server was slow as a step began, and then read a backlog for 2.1 s before it told anyone.
Now a late front reads no client in that one step, and the pause is 4.6 s. Over the 60 seeds from 100 to 900 that throttle one server to 12% or less, the mean pause went from 1.89 s to 1.86.
Redirecting as soon as the news came changed nothing, since a step's output leaves only after its reading.

Six of the other seven new failures in the first row are pauses of 5.0 to 5.8 s in a general squeeze, where 5 s are allowed. In the seventh (seed 291), two of six servers are throttled, and a pause lasts as long as that does.
The six are the tail of a general shift. In seeds 0 to 399, the geometric mean of a run's longest pause rose from 1.31 s to 1.52 in a squeeze, and from 2.43 s to 2.80 in one with a crash.
Our guess is that a frame now waits for one more of the front's long steps. None of these trials removed the shift, so none was kept:

| trial | seeds that miss, of 0 to 499 |
| --- | --- |
| No helpers are named, and no writers move | 17 |
| The views wait three times as long for a late front | 16 |
| The views write no frames until the front has stepped | 14 |
| The front also takes frames in the middle of its step | 17 |
| Late views make up one of the steps that they missed | 20 |
| A server must stand out at six heartbeats, and not three | 17 |
| The front waits for overloaded views, as they wait for it | 13, and 21 of the other 600. The means were 1.50 s and 2.63 |

The last is the most promising, and has not been tried on real processes.

## Crowds

    cargo test -p meridian-simulator --lib stories::crowds

In two stories a crowd logs in to one region, at 1,000 a second, and each simulated fan stands for 100. On every third server all work takes twice as long.
One has 15,000 fans on nine servers. The other is the whole concert, with its stage, 10,000 fans and twelve servers. Each plays lucks 0 to 2, in a few seconds.
No server may ever hold more views than it could write frames for. At the end, the fullest slow server may hold at most two thirds as many as the fullest fast one. No promise may be broken, and nothing is excused.

### A concert has its own prices

At the city's prices the whole concert missed deadlines, and the fault was the model's. The owner's host was 84 to 92% busy, where [a real one](cost-of-a-change.md) is 38% busy.
A new helper paid 5.3 µs for each object, and most of that went on the clock of new views. The balancer counts that clock four times, so each helper that loaded its mirror had more helpers named, until all eleven were.
Now a mirror's growth goes on the feeds' clock, in every scenario, as it does in a real server. The stories of crowds have these prices, and seeds with `--overload` keep the city's.

| work | city | concert | where that comes from |
| --- | --- | --- | --- |
| a published byte | 6 ns | 2 ns | Sending takes a third of a real owner's 38%. It encodes a change once, however many mirror it. |
| a request, at its owner | 1,300 ns | 450 ns | It is about what is left of the 38%. The simulated owner is now about 35% busy, or 63% on a slow server. |
| a byte of a replica's snapshot | 7 ns | 2 ns | A snapshot of some 4 MB costs a real owner's host about 7 ms. |
| a mirrored byte | 27 ns | 18 ns | A real helper takes 320 ns for a change of 17.5 bytes. |
| an object added to a mirror, with its 49 bytes | 5.3 µs | 2.5 µs | `meridian-benchmarks intake concert` gives 1.4 µs, and a real helper takes 1.8 times what that benchmark gives for a change. |

The clock alone was not the cause, as we had guessed. With only that mended, all of lucks 0 to 15 still failed. A frame keeps the city's price, though [a fan's costs about twice that](crowded-viewers.md), because real frames are shared among threads and simulated ones are not.

### What the stories catch

Each of these is in `proof/simulator/planted-bugs`, for `scripts/plant`.

| planted bug | the fans alone | the whole concert |
| --- | --- | --- |
| The usual server takes every new view, and sheds them slowly | all three lucks fail, with up to 9,100 views on one server | all three fail |
| Room goes by the size of the views' sets, and not by time | all three fail | all three fail |
| A team stops at two helpers, while others are idle | all three fail | it passes |

### What is left

Of lucks 0 to 31, the fans alone pass all. The whole concert fails six, each with 1 to 7 stale states. In the three that we traced, a slow server had just been named a helper, and its own city viewers were up to 41 ms late.
A slice of a snapshot has the same size for every mirror, and takes a slow one about 26 ms, which is more than a step. Real servers probably do the same. A mirror could ask for smaller slices while its steps are late, but would then be ready later.

Two limits that count things matter here. A snapshot's slice is scaled down with the crowd. The 128 neighbours who are served in one step are not, so a crowd on one spot is served all in one step, and is late as a real one would not be.

## What it can't see

- Limits that count things, such as the length of a queue, are never reached in so thin a world. Only a step's intake and the load of a crowd are scaled down.
- A set has about five objects, so slowing the distant ones saves nothing. Prices are also the same in a large batch as in a small one, where real servers
  acknowledge two or three times as many changes for each core when squeezed. Both make it harsher than the real thing.
- With so few viewers, one server may have five times as many as another. That is harsher too.
- Memory, the kernel's buffers, and threads borrowed to write frames.
- With `--links internet`, 17 of 300 seeds failed. In at least four of them the cause was the simulator's own: prices begin before the farthest clients have finished logging in.
