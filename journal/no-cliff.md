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

## What is left: a merged step sheds no work

A viewer is due every fifth step, and a late step serves all whose turns have passed. So a step of 60 ms has three steps' frames to write, and the frames a second stay the same until a step is longer than a tick.
Views that are 10% short therefore take ever longer steps, until one lasts about 110 ms. The last frames of such a step show a mirror that is 110 ms old, to viewers who have waited as long again.

[Handing frames over as they are written](hand-over.md) would spare the first of them that wait. The mend would be to serve only two or three beats' viewers in a step, the longest-waiting first, and to take in the feeds again before the rest. It is not built. `View::step` must know its viewers before any frame is written, so the cut has to go by a count, and a viewer that is put off may no longer share its row's lists.
