# W56. `meridian ban` goes by its own machine's clock

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** On a machine that was an hour behind, the command said "banned for 30m", and lifted the ban in force.

**Cause.** It added the length to its own clock.

**Fix.** The Welcome has the agreed time of day, and the command counts from that.

**Test.** `a_bans_length_counts_from_the_clusters_time_and_not_the_commands`, in `cli/tests/security.rs`.

**Cost.** One field in the protocol.
