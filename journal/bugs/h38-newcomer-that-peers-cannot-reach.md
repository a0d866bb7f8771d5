# H38. A newcomer gets regions though peers can't reach it

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A new server behind a closed port was planned for, and after a power cut regions waited for it. With one server cut off from the directory, a newcomer took regions, which that server then refused to write to and left out of its viewers' sets.

**Cause.** The coordinator gave work to any server that had run for 15 s, guessing that it waited only for a stopped region.

**Fix.** Each server reports which others it doesn't hear. A newcomer gets work once it hears every server that a working one hears (`directory/src/reach.rs`). It must also be ready, unless no working server is. Readiness alone would not do: a server that owns no region can be cut off from the directory too. `status` names whom the newcomer waits for.

That was not enough. A server that was off during the join, and returned with no directory, took its regions back, and the newcomer refused changes to them. So such a server now counts as slow, waiting for the directory, if half of its peers have a newer map (`host/src/verdict.rs`). It keeps its votes, and gives up its regions and clients.

**Test.** The first two in `crates/directory/src/member/tests/phases.rs`, and `a_server_that_cannot_learn_of_a_newcomer_leaves_its_work_to_peers_that_have` in `crates/host/src/host/membership.rs`.

**Cost.** While a running server can't reach the directory, no new server gets work. Mend that, or stop it.
