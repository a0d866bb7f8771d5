# W13. A recovery that was forced on a cut-off copy lost changes acknowledged after it

State: fixed.

**How it showed.** In `simulate 7500603 --hostile --links internet`, an object was shown after a forced recovery, left the set, and came back. It was worse than a flicker: its creation had been acknowledged, 0.6 s after the order, and was lost.

**Cause.** A drain had moved region 1 from server 4 to servers 1, 3 and 5, and server 4 was cut off before it could give up its copy. Then all lost power. Server 4 came back, heard nobody, and offered its copy.
The other three were running too, but a process waits a second before it restarts a region, so they offered nothing. The operator forced recovery on server 4. Half a second later the three restarted the region by themselves and took changes.
When the cut healed, the recovered copy overruled theirs.

Two things were wrong.

- The guide says that the missing servers must be really off, and neither the simulator's operator nor `meridian recover` checked that, though the directory shows which servers run. A cut-off copy that a move has left behind offers itself for as long as the cut lasts.
  So `recover --accept-loss` would choose it in any moment in which the region had no owner.
- The simulator's operator didn't list its recoveries in the map's history, as the directory does. Real servers would have stopped as soon as they read that list, so only the simulated ones went on until the cut healed.

**Fix.** A server that offers a copy now says which of the servers that it asked don't answer. If one of those reports to the directory, `recover` waits 5 s for the two to meet. Then it refuses, and names the server.
The simulator's operator follows the same rule, and lists each recovery in the history. The checker needed no change.
A server that is cut off from the directory as well still looks as if it were off, so the guide's warning stands. The simulator has no such server, and so no longer forces a recovery over one.

**Tests.** `no_recovery_is_forced_on_a_copy_that_cannot_hear_the_running_servers`, in the simulator's `stories/recoveries.rs`, scripts the seed's case. With the old operator it lost an object that was created over 2 s after the order.
`no_copy_is_chosen_while_its_server_is_cut_off_from_one_that_runs`, in `cli/tests/operating/recovery.rs`, holds the real command to the rule. The seed is among those that every change must pass.

**Cost.** While a partition divides a stopped region's servers, and both sides reach the directory, the operator must stop one side before forcing recovery. A report of a stopped region has one more optional key, `unheard`.
