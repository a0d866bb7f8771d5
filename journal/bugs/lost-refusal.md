# A forced recovery that can lose changes can lose a refusal too

State: impossible.

**How it shows.** A client is told that its change was refused. The region then loses the copies that hold that refusal, and an operator runs `meridian recover --accept-loss`. The change is made after all.
The simulator has shown it once in tens of thousands of hostile seeds: in `52002696 --hostile --links internet`, a refused creation is made by a second recovery, which chooses a copy that the first had passed over.

**Why no rule can do better.** A region has copies on A, B and C. A leads, and writes a change to its log. From then on it hears nothing from the others, which elect B. The client sends its change again.

1. In one run, A's entry had reached B and C. They commit it, and the client is told that its change is **acknowledged**.
2. In the other, it had not. Something else comes first in B's log, such as another client's change to the same object, and the client is told that its change is **refused**.

B and C are then destroyed, and the client has gone. A's disk and memory are the same in both runs, and nobody else knows the answer. A recovery from A that keeps the entry makes a refused change in the second run.
One that drops it loses an acknowledged change in the first, though the chosen copy has it. So each rule breaks one of the two promises, and only waiting for B or C keeps both. That is what the region does until an operator forces it.

**Which is given up.** A recovery keeps all that its copy has. A copy learns of a commit a moment after the entry, so under load the last entries of a survivor have nearly always been acknowledged. Dropping them would lose changes in most recoveries, to avoid a rare case.

**A second way, by reading.** A server that was cut off may still hold a copy of the change, which its writer then sent elsewhere. If the recovery has lost the refusal's receipt, that copy can be made.
The region could refuse as `FORGOTTEN` all that was submitted before the recovery. We didn't build that: every change that was waiting for the region would get an answer that says nothing, and the first way would remain.

**What is still promised.** A recovery that "loses nothing" has every committed entry, and so every refusal. The checker accepts a refused change only if the recovery could lose entries, was forced after the refusal, and itself committed the entry that made the change.

**The tests.** `a_lone_survivor_can_not_tell_whether_its_last_entry_was_committed_or_dropped`, in `replication/src/tests/impossible.rs`, plays both runs and finds A the same.
`a_refused_change_may_be_made_only_by_a_lossy_recovery_that_came_after_its_refusal`, in `checker/tests/promises/recovered.rs`, has the nearest cases that are still reported.
