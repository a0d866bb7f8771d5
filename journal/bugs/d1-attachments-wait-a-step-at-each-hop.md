# D1. Attachments missed the 250 ms on an idle cluster

State: partly fixed. What is left is impossible.

**How it showed.** A group that was created eight levels deep in one message took 600 to 700 ms to appear. Six attachments across regions were seen late, and a backlog of 150 took over 5 s. Most of the simulator's failing seeds had this cause.
For a writer with a round trip of 120 ms, even one attachment could be some 20 ms late.

**Causes.** An attachment took several requests in turn: find the child, find the parent, send the child there, and ask for the outcome.

- The gateway acted on each answer only at its next step, so every request cost 20 ms and then waited for its region's slot.
- Each look for the parent took a commit, and so did learning that it had to be looked for. That made five commits where two would do.
- The mirror's word of where the parent was could be 50 ms old. A visit to the wrong region wasted three commits more.

**Fix.** The host wakes the front when an answer comes, and the gateway sends the next request at once (`Gateway::follow_up`). Such a request, and a handoff that carries an attachment, close their region's slot early.

Owners now say where a parent is without a commit, and pass the question from one to the next (`host/src/host/search.rs`). That is safe, since a lead is checked when the child gets there. The word that there is no such parent still comes from the log.
The gateway asks before the change leaves, unless the parent seems to be beside the child, or its writer has only just met it, or some region has no owner (`Gateway::search_first`).

**Tests.** `proof/simulator/src/simulation/stories/attachments.rs`, and `a_parent_is_looked_for_before_its_child_leaves` in `gateway/src/tests.rs`. With `--hostile --links internet`, 1 of 1,500 new seeds missed a deadline, where 5 did before the last two fixes.
With every feature and `--links 120`, none of 1,500 did.

**Cost.** The links' format has risen. Fronts wake more often: a trial of that took about a tenth more CPU in `churn`. An attachment within one region, to a parent that the gateway's mirror lacks, takes two more hops between servers.

At first that search began at the parent's home. If the home had just stopped, an attachment within a running region waited for 2 s. Now it begins in the child's region, and is given up if it has no answer in time, or leads to a region with no owner.
The test is `an_attachment_within_a_running_region_does_not_wait_for_its_parents_home`, in `stopped_regions.rs`.

**What is left.** One writer's attachments of one object across regions are made in turn, since they must keep their order. So [a long enough queue of them is late](queue-of-attachments.md), and for a distant writer two or three may be enough.
Such a queue forms while a distant player's connection opens. It is the cause in the seeds 24001856, 28000258, 31001025 and 32000242, with `--hostile --links internet`.
