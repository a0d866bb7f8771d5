# H40. `recover` can't start a region whose servers have all gone

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A drill with two of five folders never took a change. One region had no server left, and all the recovered ones waited for it.

**Cause.** Only a server of a region's placement offers to start it empty. The coordinator moves no region while most servers are silent.

**Fix.** When such a region is named with `--accept-loss`, the command first has the silent servers declared lost, and waits for the new placement. It refuses while any running server still hears a silent one, since the region may then be running. Servers that a recovery went ahead without are lost as soon as every region runs, even if they are most of the cluster. Our first draft gave them the usual 30 s, during which the survivors were a minority, and greeted no client. `status` names the servers that stopped regions wait for.

**Test.** `a_region_whose_servers_have_all_gone_is_started_empty_on_another_if_it_is_named` in `crates/cli/tests/operating/waits.rs`, and the last in `crates/directory/src/member/tests/phases.rs`.

**Cost.** If the recovery then fails, the regions stay placed anew. A server that returns gets a share again.
