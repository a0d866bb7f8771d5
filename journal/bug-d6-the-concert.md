# D6. The concert misses deadlines at full speed

State: open.

**How it shows.** A crowd of 20,000 in one region misses deadlines, on one machine and on separate ones. The full size of 256 servers has never had a valid run. Both are limits of capacity.
A brief stall of all servers also seemed to make the cluster refuse logins for 8 s ([the runs](threads-and-teams.md)). We could not reproduce that.
In the simulator, all nine servers of a filling concert were left 1 to 50% of their CPU for 0.5 to 4 s, or were paused for 1 s. The last refusal came at most 1.5 s after the stall had ended, which is within the 5 s that are promised.
The real runs shared a machine that was short of cores, so their stall may simply have lasted that long. They have not been repeated.

**Test.** `the_reference_concert_keeps_its_deadlines_on_eight_servers`, in `proof/simulator/src/simulation/stories/crowds.rs`, is expected to fail. `logins_are_taken_again_two_seconds_after_every_server_was_starved_for_one`, beside it, passes.
`and_so_is_a_whole_concert` plays a smaller crowd with three lucks. Of lucks 0 to 31, six failed before [D1](bug-d1-attachments-wait-a-step-at-each-hop.md) was fixed. Just after it one did, by giving a slow server too many views.
