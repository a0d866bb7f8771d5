# D6. The concert misses deadlines at full speed

State: open.

**How it shows.** A crowd of 20,000 in one region misses deadlines, on one machine and on separate ones. The full size of 256 servers has never had a valid run. Both are limits of capacity.
A brief stall of all servers also makes the cluster count as full, so that it refuses logins for 8 s ([the runs](threads-and-teams.md)). That part is a bug, and has not been worked on yet.

**Test.** `the_reference_concert_keeps_its_deadlines_on_eight_servers`, in `proof/simulator/src/simulation/stories/crowds.rs`, is expected to fail. The refused logins have no test of their own yet.
`and_so_is_a_whole_concert` plays a smaller crowd with three lucks. Of lucks 0 to 31, six failed before [D1](bug-d1-attachments-wait-a-step-at-each-hop.md) was fixed. Just after it one did, by giving a slow server too many views.
