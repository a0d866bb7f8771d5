# H42. The wrong servers are declared lost, or none is

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A server that took 20 s to fail at each start was never replaced. After an orderly stop of seven servers, the first three declared the rest lost. So did those whose cut from the directory healed a second earlier. `create` founded a world on servers that had been stopped.

**Cause.** Uptime counted as work. Servers that had stopped in order didn't count as silent. Silence was counted while most were silent, and only the verdict waited. `create` kept every report since it began.

**Fix.** A report says whether its server has got to work, and when. A try has succeeded only once the server is ready, or has worked for 15 s while no other is ready. A server is lost after 30 s of starting. While most servers that keep copies are not at work, the counts begin again. Once enough founders have reported, `create` waits for each to report once more.

**Test.** Four in `crates/directory/src/member/tests/phases.rs`, and `a_world_is_founded_only_on_servers_that_still_run` in `crates/launcher/tests/directory.rs`.

**Cost.** A healthy server that needs over 30 s to read its log while most others work has its copies rebuilt. `create` takes up to half a second longer.
