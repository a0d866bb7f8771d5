# D1. Attachments missed the 250 ms on an idle cluster

State: partly fixed.

**How it showed.** A group that was created eight levels deep in one message took 600 to 700 ms to appear. Six attachments across regions were seen late, and a backlog of 150 took over 5 s. Most of the simulator's failing seeds had this cause.

**Cause.** An attachment takes several requests in turn: find the child, find the parent, send the group there, and ask for the outcome. The gateway acted on each answer only at its next step, so every request cost 20 ms and then waited for its region's slot.

**Fix.** The host wakes the front when an answer comes, and the gateway sends the next request at once (`Gateway::follow_up`). Such a request, and a handoff that carries an attachment, close their region's slot early. A parent that its writer has only just created is not searched for.
A view that ends because its avatar has teleported again is reopened without a pause.

**Tests.** `proof/simulator/src/simulation/stories/attachments.rs`. Of 1,467 seeds that had been listed as late, 45 still were after this fix and [D2](bug-d2-mutual-attachments.md)'s.

**Cost.** The links' format rose to 13. Fronts wake more often. An earlier trial of the same change took about a tenth more CPU in `churn`.

**What is left.** One writer's attachments of one object across regions are made in turn, since they must keep their order. So [a long enough queue of them is late](bug-queue-of-attachments.md).
A writer whose round trip is over 100 ms has so little to spare that even one can be some 20 ms late. The seeds that show that are in [known-failures.txt](../proof/simulator/tests/known-failures.txt).
