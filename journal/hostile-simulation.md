# Hostile players in the simulator

## Problem

An outside review broke most of the rules for players by attaching things, made two regions own one id, and lost connected players' avatars. The simulator had found none of that, in hundreds of thousands of seeds.
Its players were polite, it knew nothing of their rights, it excused any expiry during a fault, and none of its faults lasted over 9 s.

## Options and choices

**What the players do.** A script that is drawn before the run can't know who holds what, so most of its changes would be refused for dull reasons. Here a seed decides only when each player acts, and with what luck.
The player then looks at the true world, hidden objects included, and picks a deed that mostly suits it. Three players and a service meet around a corner where regions touch, beside the usual workload.
The price is that a seed asks different things of different servers. That was nearly so already.

A *replay* here is an old change that is submitted again, or a connection that the player breaks so that its client resends. No player replays the raw bytes of an old Watch: the bench's attackers do that.

**Who judges them.** The oracle of rights is part of [the checker](exact-checking.md), and not of the simulator. The checker needed the same rules to tell a true refusal from a false one, and the bench gets them too.

**How long a stop lasts.** The retry limit is ten minutes, and a usual seed covers about 20 s. But regions count the limit in collections, so the simulator's hosts collect every 1.5 s and not every 30 s. They then forget after 33 s.
One seed in five stops a region for about 40 s, by killing, pausing or cutting off two of its servers. Ids are deleted there just before, created again elsewhere once their homes have forgotten them, some as children, and created once more afterwards.

**Where faults fall among attachments.** From the seed 200,000,000 on, a service also shifts crates between vehicles on both sides of a border, above all in the last 50 ms before each fault begins or ends (`scenario/hostile/docks.rs`).
The vehicles meanwhile drive on, hide, and are deleted and made again, in front of four more players.

**When an avatar may expire.** Every 50 ms the simulator notes whether each client has a working connection to a server that can reach its avatar's region, and whether that region runs. The checker counts the grace from that.

**How secrecy is compared.** Hidden objects share logs, links and stamps with all others, so two runs never keep the same times.

| option | why not |
| --- | --- |
| Compare every byte | Handles, stamps and the grouping of frames all differ, and none of that is a secret |
| Give hidden objects a network and logs of their own | It would test another system |
| **Let the players take turns** | Chosen |

Two players and a public service act one at a time, and each turn is answered and shown before the next begins. Meanwhile, in one run only, another service is busy with hidden objects, and half of the ids that the players pick at random are those.
Some turns hide an object in one run and delete it in the other, or publish a draft whose child was deleted a moment before. After each turn, all the answers, readings, states and events that the players have had must be the same, and so must their sets.

This doesn't compare *when* a player is told, and it has no faults, since those would make the answers differ. Under faults, the checker's `revealed` judges every state, event and reading by its layer.
One refusal can't be hidden: an id that is in use can't be created again. A player may create only its own ids, so the test's hidden ids are in no player's token.

### Busy docks

An ordinary hostile seed spends most of its time on things that have long been right. From the seed 5,000,000,000 on, the world has little but the docks (`scenario/hostile/busy_docks.rs`). Each seed draws how many vehicles, crates and viewers there are, and how fast they change.
Changes come in bursts, and many objects are at the edge of sight. Short faults overlap throughout, and most seeds also stop one region after another. These seeds have no test of secrecy.

## Evidence

`simulate 0 --count 300 --hostile` on the servers of b2a2ed5, with the first version of these players and no test of secrecy:

| seeds | what went wrong |
| --- | --- |
| 170 | A player exceeded a right, as [the rules](../docs/building/attachments.md#what-a-player-may-do) now stand |
| 13 | An avatar expired before its grace had run |
| 1 | An id that was created again during a long stop had two contents at one version |
| 1 | A viewer was sent a child that had never been public |

On the servers that had been mended for all of that, it found the following within the next 3,000 seeds. Each was put right, or is among [the known failures](known-failures.md).

- An object blinked when it was attached to a parent that the viewer didn't hold, and when the parent that it had just left was deleted.
- After a reconnection, a claim or a boarding was refused for an object that the player held.
- An avatar expired a quarter of the grace too early, after its region's servers had been paused.
- An event was judged by a place that its object had left before emitting it.

`simulate 0 --count 400 --hostile` took 310 s of CPU in a development build, which is 0.8 s a seed with its test of secrecy.

### Large sweeps

Each row is `simulate FIRST --count 100000 --hostile`, on seeds that had never been run, and takes about 23 core-hours. Three earlier sweeps reported 32 wrong answers in 24,000 seeds, 4 in 30,000 and 26 in 100,000.

| first seed | commit | seeds reported as wrong | seeds that only miss a deadline |
| --- | --- | --- | --- |
| 2000000 | dfcc72e | 4 | 802 |
| 3000000 | af0f957 | 1 | 617 |
| 4000000 | c20d459 | 0 | 679 |
| 6000000 | 15e985f | 3. One was [a false refusal](rights.md#a-login-that-is-refused), and two were the checker's mistakes | 624 |
| 7000000 | 645b8b7 | 1, which was [the checker's mistake](test-changes.md#an-unanswered-revocation-that-is-an-ids-first-version) | 659 |

The last of those was not repeated after the checker was mended. Its one seed then passed.

A sweep with the new balancer, at 67a703c, ran 157,100 seeds: the first 1,500 to 5,000 of each 10,000, from 9000000 to 9489999. **Six were reported as wrong.** 1,293 only missed a deadline, and are [listed](../proof/simulator/tests/late-seeds.txt).
That is 0.82%, against 0.62 to 0.80% in the sweeps above.

Five of the six were [bugs in the servers](bugs-found.md), and one was [the checker's mistake](test-changes.md#skipped-versions-in-a-young-world). All are fixed, and their seeds are tests.
The first fix to the checker was itself wrong, and raised three false alarms in the next 6,000 seeds. After that was put right, these ran:

| seeds | commit | reported as wrong | only miss a deadline |
| --- | --- | --- | --- |
| 4,000 from 13100000, and 20,000 from 13200000 | 18ff2f1 and ddf9792 | 0 | 194 |
| 6,000 from 14200000 | 39fde8c | 0 | 56 |
| 100,000 from 14000000, without `--hostile` | 39fde8c | 0 | 0 |

30,000 hostile seeds are too few to show that faults as rare as those six are gone.

**One clean sweep proves less than it seems to.** All three seeds of the fourth row fail at c20d459 too, whose own sweep was clean. Faults that show once in 100,000 seeds probably remain, in the servers and in the checker.

### Sweeps with the narrower checker

These ran while the last bugs were being fixed, each batch on the newest code. They have 28,000 new hostile seeds, of which 13,250 had `--links internet`. The first two rows are from 54000000 and 55000000.
The rest are from between 260000000 and 264000000, and so have the crates and vehicles.

| commits | seeds | only late | graver | what the graver ones were |
| --- | --- | --- | --- | --- |
| 851f27f | 4,000 | 4 | 2 | [False alarms](bugs/t3-excuses-too-wide.md) |
| 6c7c34f | 2,000 | 3 | 0 | |
| 76757aa, f2089f9 | 2,000 | 3 | 4 | False alarms after forced recoveries |
| 60ae45b | 2,500 | 4 | 3 | [W20](bugs/w20-child-overtakes-its-parent.md), [W21](bugs/w21-dropped-for-an-old-place.md) and [W22](bugs/w22-refused-before-any-region-has-stopped.md), all fixed |
| c2393e3, cad19b6, 23d5f83 | 3,500 | 0 | 1 | A false alarm after a forced recovery |
| 034eb50, 7f91694, 64a14e9 | 1,500 | 0 | 1 | A false alarm after a forced recovery |
| 9f45fb4 | 2,000 | 1 | 1 | [W23](bugs/w23-parent-and-child-change-places.md), fixed |
| a484cb3, 854e4b2 | 3,000 | 1 | 1 | A flicker that the first fix of W20 had caused, fixed |
| 5698d47, 198b387 | 3,500 | 7 | 1 | A refusal, listed under [W24](bugs/w24-refused-for-a-region-that-is-not-needed.md) |
| a665a9d | 4,000 | 4 | 2 | Two more refusals, also under W24 |
| **all** | **28,000** | **27** | **16** | 8 false alarms, 5 bugs that are fixed, and 3 refusals, of which one has since been fixed |

The last two rows have all of those fixes. In their 7,500 seeds nothing was lost, no right was exceeded, nothing hidden was told, and no event was lost in normal time. But the aim was 30,000 seeds in a row with no wrong answer, and **that was not reached**.
Bugs in the servers showed about once in 4,000 seeds to the end, so more probably remain where attachments across regions meet faults.

With every feature and `--links 120`, 2,000 seeds from 2000260000000 ran on the commits from 034eb50 on. One was late, 2000260001847 at a665a9d, and none was graver.

**The late seeds.** All but one had `--links internet`, and that one was a false alarm. We have not traced the rest step by step. In those of the last four rows, the first miss was by about 0.1 s at most.
At a665a9d they are 263007030, 263007097, 263007671 and 263007812, which [have since been traced](bugs/t1-failing-seeds-were-swapped.md#later-seeds).

**Five batches are not counted**, with 1,500 seeds, since they didn't end within 8 minutes or more. In four we found the checker [trying every order of one large entry](bugs/t3-excuses-too-wide.md), and the fifth was not examined.
Two of them were run again seed by seed. 498 passed, and 262002792 and 263002022 at 9f45fb4 have no verdict.

### Sweeps after b03d9c58

These are 32,376 new seeds from 400000100 on, each run alone with a time limit of one to four minutes. The busy docks are from 5400010000 on, and a third of them had `--links internet`, as had half of the ordinary hostile seeds.
The *others* are ordinary hostile seeds, `--tumble`, and a few with every feature and distant players. The middle rows ran on work in progress, and the busy docks took their present form only during the third row.

| servers | busy docks | others | only late | no verdict | graver | what the graver ones were |
| --- | --- | --- | --- | --- | --- | --- |
| b03d9c58 | 0 | 3,136 | 4 | 1 | 0 | |
| b03d9c58 | 4,867 | 540 | 1 | 0 | 2 | Refusals like those of [W24](bugs/w24-refused-for-a-region-that-is-not-needed.md) |
| With the first fixes of W24 and D14 | 5,033 | 560 | 5 | 8 | 5 | W24, [W26](bugs/w26-child-on-a-parent-from-before-a-gap.md), [W27](bugs/w27-forbidden-for-a-parent-that-may-return.md) twice, and [H29](bugs/h29-recalled-server-feeds-nobody.md) |
| Eight builds, as the other fixes came in | 7,640 | 5,977 | 7 | 0 | 9 | [W28](bugs/w28-lost-child-goes-with-its-parent.md), two needless refusals, four [false alarms](test-changes.md#the-ancestors-of-an-absent-child), and two clusters that took over 35 s to bring their copies back to [disks that had crawled](bugs/h22-crawling-disk-counts-as-a-copy.md) |
| 48079355, which has all the fixes | 2,594 | 2,029 | 2 | 0 | 0 | |

The seeds with no verdict have one since [the checker's searches](test-changes.md#the-checkers-searches) were changed. Nothing was lost, no right was exceeded and nothing hidden was told in any run.
Only one of the 16 graver seeds was not one of the busy docks, and that was a false alarm. Flickers like W26 and W28 showed twice in 20,000 busy seeds, so **the last row is too short to show that none is left**.

## Wrong guesses

- The test of secrecy first delayed packets at random, and out of order. 18 seeds of 300 then differed between their two runs. In those that we read, one run was only late. Its links now keep order, and runs that differ get 3 s more to agree.
- The checker first reported the refusals of a session whose avatar had been taken over. Such a session sees nothing, so those are true.
