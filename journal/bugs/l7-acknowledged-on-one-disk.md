# L7. Changes are acknowledged on one disk

State: fixed.

**How it showed.** Three servers began in one failure domain, with one copy of each region, and were then given a domain each. One came back with its old folder while the directory was down.
It caught up properly and was given the lead. Then it removed the other two voters, as its old map asked. Separately, a region that had been recovered by force took changes at once, with its one copy.

**The cause.** A leader couldn't tell that its map was old. And nothing made a lone leader wait for a second copy.

**The fix, for old maps.** Every message between replicas carries the newest revision that its sender has heard of, and every record saves it. So a leader that has a majority knows of any map under which its voters were chosen, even after a power cut.
If its own map is older, and asks for fewer copies than the region has, it changes no voters at all. Also, a leader never gives up a domain's only copy unless three others remain, whatever the map says.
No planner asks for that, but a directory that has been restored and then edited can have a high revision and an old plan.

**The fix, for recovered regions.** After any restart that leaves one voter, the leader takes no changes until a server in another domain has a vote (`replica/lone.rs`). If the placement's servers don't come within half a second, it asks any other.
It goes on alone only if the region is meant to have one copy, or if no server of another domain could be reached at the restart. If all such servers go away while it waits, the region stops again, and the operator can decide again.

A leader also takes no change between the entry that adds a voter and its commit. The Raft library would let the old voters alone commit such a change, so a second voter could know that it was one and still lack it.

A forced recovery now also saves its new lineage and its lone voter in one record. Before, a crash between the two made the other servers set their copies aside, and left the region waiting for them.

**The tests** are `a_leader_with_an_old_map_gives_up_no_copy` in `replication/src/tests/old_folders.rs`, and `a_recovered_region_takes_no_change_until_it_has_a_second_copy` and those after it in `domains.rs`.

**The cost.** Adding a voter holds changes up for one commit. Each message between replicas is two or three bytes longer, and so is each record. A recovered region stays unavailable for as long as its second copy takes to make.
