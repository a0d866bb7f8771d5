# Finding a starved host out

**The problem.** A host judged its own slowness, at three heartbeats in a row. At a fiftieth of its CPU each of its turns took in all that had come during the last, so those three took seconds. Three rules hurried the verdict: a suspect proposed nothing, a late turn dropped entries, and a quick turn between slow ones didn't clear a suspect. ([D3](bugs/d3-overload-freezes-near-objects.md))

**The design.**

- The pacemaker looks at the host every 100 ms (`mesh/src/starvation.rs`). A look is a strike if the host was late for a quarter of it, the process got under a quarter of its usual CPU (at least 0.1 cores, and at most 0.5), and the host's thread got some CPU. Four in a row are a finding.
- The pulses carry the finding. Each partner that hears it counts the server as slow if most others are at ease. The host asks the same question as its next turn begins, with the heartbeats that have just come and before their messages.
- From the first strike on, a turn reads the messages of one packet (`host/src/host/starvation.rs`). Nothing is dropped, and a host that had only stalled is through the rest in a few more turns.

The three rules are gone. The three heartbeats remain for disks, networks and fronts, whose hosts take their turns on time.

## The numbers

Each cell has twelve simulated cities of `stories/overload.rs`: the mean of the near objects' longest pause in seconds, and in how many that was over 5 s.

| the rules | two of four servers at 2% | two of six at 2% | two of five at 5% | one of four at 1% | all four at 12% |
| --- | --- | --- | --- | --- | --- |
| The three old ones | 3.4; 1 | 4.7; 5 | 2.5; 0 | 1.1; 0 | 4.3; 1 |
| None | 8.6; 11 | 10.8; 12 | 4.1; 2 | 1.2; 0 | 4.4; 2 |
| The pacemaker's finding alone | 4.0; 1 | 4.9; 5 | 2.8; 0 | 1.1; 0 | 4.4; 2 |
| and no messages while suspected | 3.0; 0 | 3.9; 1 | 2.3; 0 | 1.1; 0 | 4.4; 2 |
| **and one packet's** | 3.0; 0 | 3.7; 0 | 2.2; 0 | 1.1; 0 | 4.4; 2 |

The next twelve cities, on which nothing was chosen:

| | | | | | |
| --- | --- | --- | --- | --- | --- |
| The three old rules | 4.7; 3 | 4.7; 4 | 3.2; 2 | 1.0; 0 | 4.2; 1 |
| **Now** | 3.1; 0 | 3.4; 0 | 2.2; 0 | 1.2; 0 | 4.2; 2 |
| Now, but partners don't judge | 3.2; 0 | 3.7; 0 | 2.4; 0 | 1.4; 0 | 4.2; 2 |

A squeeze of all servers is no better, since no verdict is wanted there. A lone starved server costs 0.2 s more in the second set.

## What failed, and what was not built

- **The finding alone was no better than the old rules.** A trace showed why: the turn of 2 s begins 300 ms after the onset, before any finding can be safe. So the old rules' worth was in the turns that they kept short, and not in the verdict's time.
- **Half a core as the mark of starving**, which the tables above had. Five real servers and four clients on five cores then had a server found slow for five turns of 85 ms.
- **Leaving out the peers whose heartbeats are old.** Those of a starved peer are, so a test found one starved server slow beside another, with one healthy witness.
- **Quicker looks** would catch that turn. But a few stalls of a virtual machine in a row would then cost a server 30 s of rest and all its views. Not built. For the same reason a host that gets no CPU at all earns no strike: that is a stall, and its partners have a timeout for it.
- **A verdict by the pacemaker alone** would go by heartbeats from before the turn. In a squeeze of all servers, each would find the others at ease. To hear newer ones it would have to read the links, and with them every entry.
- **`is_handing_over` stays.** It begins with the verdict, so it can't hurry that. It bounds how long a slow server puts off snapshots and other owners' entries, which a server that can give nothing away must not do for good.

**The cost.** The pacemaker reads two clocks at each wake. Without `/proc`, only the end of a turn shows that the host moves, so a finding can take as long as it did.
