# A long enough queue of one writer's attachments is late

State: impossible.

**The argument.** One session's changes to an object take effect in order, and each has a true answer of its own. An attachment to a parent in another region is judged in that region, by a commit that has both groups.
The next can't be judged before that, since it may be refused or accepted according to where the first left the object. So a queue of them takes at least one commit each, and no fixed deadline holds for every length.
Moves escape this, because a region can make any number of them in one commit.

**How long a queue.** In the simulator, a service hung one object on parents in four other regions in turn, all in one message. The table has the time until the last answer, at worst in ten runs.

| attachments | links and fsyncs of up to 0.3 and 1 ms | of up to 1 and 5 ms |
| --- | --- | --- |
| 1 | 41 ms | 61 ms |
| 4 | 80 ms | 141 ms |
| 8 | 100 ms | 240 ms |
| 16 | 180 ms | 401 ms |
| 32 | 320 ms | 821 ms |
| 150 | 1.4 s | 3.6 s |

So each takes 10 to 25 ms. A viewer's tick and its round trip can take most of the 250 ms, so count on only two to four at once. After a fault, a backlog of over 150 on one object may outlast the 5 s.

**Not all that looks so is the queue.** In `510408 --tumble` a queue took 160 ms, and the change behind it took the object out of sight. The viewer then waited out a whole tick, and was 2 ms late.
An early turn went only to those who saw where the object had ended up. It now also goes to those who saw where it set out from.

**Test.** `and_so_is_one_that_is_hung_on_them_a_hundred_times_at_once`, in `proof/simulator/src/simulation/stories/attachments.rs`, is expected to fail.
