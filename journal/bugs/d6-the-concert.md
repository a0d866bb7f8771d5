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

These are in `proof/simulator/src/simulation/stories/crowds.rs`, and all pass. `the_reference_concert_keeps_its_deadlines_on_eight_servers` has done so since [the views step when their feeds have come](../the-shell.md).
The story of luck 3's concert [had blamed a server that was not in the crowd's team](../patches.md#d6s-slow-server).

The real concert [still misses deadlines](../the-shell.md#runs). So the bug stays open, and only `meridian bench` shows it.
