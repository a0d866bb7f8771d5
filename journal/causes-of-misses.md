# Saying why a deadline was missed

**Later correction:** the separate machines of this entry were probably [short of packets](separate-machines.md#a-later-correction-the-machines-were-short-of-packets), so the causes given for their misses are our guesses of the time.

## The problem

Many runs in this journal end with "we didn't trace these". The checker knew that a state came late, but nothing knew where it had spent its time. So the concert's lateness on separate machines was put down to
the network, when one server had most of the viewers. An operator had the same problem: a histogram shows that some steps were slow, but not when, or doing what.

Whatever we built had to cost under 1% of the CPU, and must not let a server tell a witness from another viewer.

## The options

Only the last was built.

| option | verdict |
| --- | --- |
| Carry timestamps with every change, through the log and the feed | Exact. But it adds bytes to 400,000 changes a second at every hop, and changes the stored format and the wire. |
| Trace a sample of changes, chosen by id | Cheap, but misses are a few in a million, so a sample would almost never hold one. |
| Trace the witnesses' frames | The server would know who is being checked. |
| Record when each server took its steps and committed its entries, and infer each change's way from that | **Chosen.** It costs the same however many changes there are, and names no object and no client. |

The last works because changes travel in batches. A change is read at the first step after it arrives, and goes into the next entry of its region's log. A mirror has it at the first step that brings that
region's feed up to the entry's stamp. The bench knows when the change was sent and when it was seen, and to which servers its writer and its viewer were connected. [The guide](../docs/testing/benchmarking.md#why-a-deadline-was-missed) lists what this can't see.
The weakest part is the last stage, which is a remainder. In a collapsed concert it held 68 of a miss's 69 s, which says that the view was behind, but not why.

**We guessed wrong** that a `late` or `leaked` always waits for the change that made the object visible or invisible. A set can be right for seconds and then go wrong, and one such miss was reported as having taken 6 s.
A miss now waits for the last change that was overdue when it became a violation.

A slow step has its length and its thread's CPU time, and the difference is a stall. A server's own clock can't be the only witness to that, so the workers and meters also note when they wake late.

## What it costs

We profiled the servers and the bench's own process for 8 s of `city --servers 16 --seconds 10 --seed 5151`, which took 9.3 cores of a quiet EPYC (`perf record -g -F 499`).

| | share of all samples, with what it calls |
| --- | --- |
| Every reading of a clock, including those that were there before | 0.67% |
| Of that, readings of CPU time, which need a system call | 0.46% |
| `Stopwatch::stop`, which makes about half of those | 0.37% |
| The bench's own process, which reads every trace each second and hosts the directory | 0.21% |

No other function of the tracer had enough samples to be listed. So the record costs a server **under 0.7%**. Timing two builds in turn could not show so little, since runs of one build differ by 10%.

The cost is for each round, so it is a larger share of a light load. With `--scale 0.1`, on a busy Xeon, reading CPU times took 0.77%, and the admin thread 0.34% more to answer the bench each second. That was too much.
A thread now reuses a reading that is under 5 ms old, which brought the first figure to 0.39%. We haven't profiled the full load again since.

## What it showed first

In `city --side 4 --servers 6 --links 120 --faults hiccups --uneven`, all eight of the worst misses had gone through server 2, one of the two at half speed. Committing took 6 to 14 ms, as usual. That server's steps took 70 to 100 ms,
mostly in writing frames, and a change waited for them three times: to be read, in the feed, and for the viewer's turn.
