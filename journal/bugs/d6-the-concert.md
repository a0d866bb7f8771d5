# D6. The concert misses deadlines at full speed

State: open.

**How it shows.** A crowd of 20,000 in one region misses deadlines, on one machine and on separate ones. The full size of 256 servers has never had a valid run. Both are limits of capacity.

## Logins that were refused for 8 s after a stall: a want of cores

A brief stall of all servers once seemed to make the cluster refuse logins for 8 s ([the runs](../threads-and-teams.md)). We have now stalled four real servers while fans logged in, with the servers and the bots together on four cores.

| fans | stall of all servers | the last refusal came |
| --- | --- | --- |
| 1,500 | a tenth of their CPU for 2 s | under 3 s after the end |
| 1,500 | SIGSTOP for 1 s | never |
| 1,500 | SIGSTOP for 2.5 s | **12 s after the end** |
| 660 | SIGSTOP for 2.5 s, twice | never |

A stop of over 1.5 s makes every client reconnect, and every view is opened again. In the third row that work filled the four cores: the bots were late, and a server with 73 viewers had a load of over 100. The refusals ended in the second in which the loads fell.
The last row is the control, with cores to spare. The earlier runs also shared a machine that was short of cores, and in the simulator the last refusal comes at most 1.5 s after a stall.

So logins were refused for as long as the servers really had no time. Nothing in the rule holds a refusal for longer: all that it looks at fades within half a second. A refused player waits 2 to 3 s before it tries again, so a login that is refused three times takes 8 s.

## Tests

These are in `proof/simulator/src/simulation/stories/crowds.rs`. `the_reference_concert_keeps_its_deadlines_on_eight_servers` is expected to fail, and `logins_are_taken_again_two_seconds_after_every_server_was_starved_for_one` passes.

`and_so_is_a_whole_concert` plays a smaller crowd. When we last played lucks 0 to 31, only luck 3 failed, and it broke no promise. It ended with 17 views on a server of half speed and at most 23 on any other, where the test allows two thirds as many.
Views are dealt by lot, and a server keeps those that it has until it is well over its target. Unrelated fixes changed the lots, and `and_so_is_the_concert_of_luck_3` passed for a while.
The cause was never fixed, and since feeds list children it shows again, with 17 views against 25. So the test is again expected to fail. It still holds the run to every promise.
