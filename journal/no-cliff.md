# No cliff: a late server must not make itself later

**The rule for threads is tested as a decision, and has been [measured only on a crowd that was past its tipping point](landing-the-crowd.md#what-has-landed-against-what-went-before).** Figures marked *elsewhere* are from prototypes on another machine.

## Problem

A pool woke as many threads as would end its batch on time, up to four. Shared work costs about a fifth more. So with eight servers and their bots on 32 cores, a little lateness woke 64 threads, the work grew, and every server became later.

| `concert --servers 8 --tls --wobble 20` | four threads a pool | `--threads=2` |
| --- | --- | --- |
| elsewhere | 4.9 million misses | 0.37 million |
| 20,000 fans for 20 s, with all the prototypes | 5.0 million, on 19.8 cores | 1.1, 0.08 and about 1 million, on 16 to 19 cores, with about 12% of the machine idle |

`--threads=2` also halves the cores that `Pool::cost_of` counts on, so the balancer saw other loads. These runs don't say how much of the gain came from that.

## Threads

A pool now goes by the idle time of its process's own cores, and by what is left of its quota (`server/src/spare_cores.rs`). On 32 cores it may have a second thread with half a core spare, a third with 8.5, and a fourth with 16.5. So the concert above should get two, and a server alone on four cores gets four.
The steps were chosen to give that result, and were not searched for. A reading is two small files of `/proc` and the quota, at most ten times a second, and only when a batch wants a thread. It took 0.1 to 0.2 ms on a busy machine of 32 cores.
Run alone on four of those cores, the module allowed one thread beside busy work of its own priority, and two, in 22 windows of 24, beside work of the lowest.

The other options were weighed, and not run:

| option | why not |
| --- | --- |
| Have the bench pass `--threads=2` | It mends the bench, and no user's cluster. |
| The count of runnable tasks in `/proc/loadavg` | It is of the whole machine, so it is wrong under `taskset` or a cpuset, and knows no quota. It would also fill every core, and no run on more than 24 of 32 was clean. |
| One thread for each idle core | Sixteen pools see the same four idle cores, and all take them. |
| How soon woken workers began | It learns only by waking threads that wait. |
| The caller's run delay alone | It says that the machine is full, and not how much is left. It is kept for one case: work of a low priority leaves no core idle, yet gives way. |

`Pool::set_starved` stays. A process that is stopped again and again from outside sees idle cores and no quota.

**What it costs.** On a machine that is full of other work of the same priority, a server no longer wins a larger share by waking more threads. And for up to 100 ms after a sudden load, a pool still goes by the calm before it.

## Threads that yield

With 20,000 fans on a full machine, the views and the fronts were stalled for 50 to 150 ms at a time, while five cores of 32 were idle on average. The pools' workers waited for a core three to five times as long as they ran.
The pools were rayon's, whose threads spin and call `sched_yield` before they sleep, and so does a caller that waits for one. We believe that this kernel, Linux 7.3, charges each yield the rest of a slice. We didn't show that apart.
`server/src/hands.rs` has threads that only sleep. It needs one `unsafe` block, to lend them borrowed work.

These are single runs of `concert --servers 8 --tls --wobble 20 --seconds 15 --seed 601`, on virtual machines with 32 threads of an AMD EPYC. **The two rows are from different machines**, and their hosts withheld up to 20 core-seconds in the first row, and none in the second.

| misses | by default | `--threads=2` | `--threads=1` | 17,000 fans |
| --- | --- | --- | --- | --- |
| rayon (e5f57f1c) | 7.6 million | 2.5 million | 190,000 | 504,000 |
| threads that only sleep (e4bbb74d) | 43,000 | | 28,000, with huge pages | none |

So more threads made it 40 times worse before, and now make little difference. While that host withheld 30 to 96 core-seconds, the new pool had 5.4 million by default, and 1.4 million with one thread. So a second thread still does harm when cores are really gone.

**Scarce cores.** With under a quarter of the cores spare, a batch now gets a second thread only if it would take over a whole step. In four pairs on one machine, without that rule and with it, the misses were 2.5 and 0.9 million, 0.4 and 1.2, 3.1 and 1.6, and with huge pages 0.26 and 0.05.
In the second and third pairs, the worse run was also the one whose host withheld more. So this is weak evidence.

**Late views slept.** After a long step the views' thread went to sleep until the next beat, before it had looked for the front's cue. With 14,000 fans, late views took 28 steps of 26 ms a second, and were idle for the rest. They now look first, and at full load wait for no feed. Neither was measured alone.

## Late steps stay short

A viewer is due every fifth step, and a late step used to serve all whose turns had passed. So a step of 60 ms had three steps' frames to write, and the frames a second stayed the same until a step was longer than a tick.
Views that were 10% short took ever longer steps, until one lasted about 110 ms. Its last frames showed a mirror that was 110 ms old, to viewers who had waited as long again. The front then had a whole tick's frames to send in one step, and so read as five times as loaded as it was. That set off the overload's rationing.

A step now serves only as many beats as should take 36 ms, by the server's load, and at least one (`Stride::portion`). The other beats *put every turn off* (`View::put_turns_off`). The view has two clocks for that.
Turns go by beats that were served, so neighbours stay together and keep their lists. All else goes by steps, so a crowd's distant objects come as often as ever. A server with time to spare still makes up a hiccup in one step.

| option | |
| --- | --- |
| [A step for each missed beat](where-the-concert-tips.md#a-step-for-each-missed-beat), back to back | Tried earlier. It made an idle server slower to get over a hiccup, which going by the load avoids. |
| Serve the viewers that have waited longest, up to a count | After one merged step all have waited equally long, and a cut by count parts districts. Not built. |
| **Put all turns off together** | About 30 lines. |

Six simulated cities of four servers, which all have a part of the CPU that they were using. These are the means of each city's state age at p99.9, and the sums of their misses, with no excuse for the overload.

| CPU | merged steps | short steps |
| --- | --- | --- |
| 90% | 743 ms; 29,071 | 367 ms; 3,165 |
| 75% | 900 ms; 35,090 | 448 ms; 15,408 |
| 60% | 1,133 ms; 32,761 | 703 ms; 21,934 |
| 50% | 1,315 ms; 28,062 | 1,063 ms; 17,632 |

So a tenth too little CPU still misses deadlines. Frames and their sending are under half of a server's work, so the tick grows by about a quarter, and the host and the front are late as well.
It does nothing for a deep overload: 8 of the 200 seeds from 9940000 with `--overload` failed with it and the hand-over, and 7 without.

**What it costs.** While a server is short of CPU, its viewers get fewer than ten frames a second. They did before too, at the same rate, and later.
