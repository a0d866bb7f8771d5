# H200. One stray folder halts the true servers for good

**State:** fixed.

**How it showed.** `nor_if_it_comes_in_a_power_cut_and_the_directory_is_the_last_to_start` failed now and then. One folder had been through a forced recovery in a test of a backup. After a power cut the directory started last.
A true server that read it before the stray one did met that one, wrote `passed-over`, and stayed halted after the stray folder was gone.

**Cause.** [L33](l33-given-up-servers-acknowledge.md) made a confirmed server heed a peer that has no directory, and gave that word the same weight as a confirmed peer's. The only guard was that the process had known the peer before, which a restart forgets.
So the outcome hung on who reached the directory first.

**Fix.** The two words are two states (`Word`, in `directory/src/passed_over.rs`). Both halt the server, and both outlast a restart. An unjudged peer's also ends once this server's directory has heard from that peer:
it has a report that the folder with that identity has halted, or live reports from another folder under its name. The outcome is then the one that the directory would have given, had it been first.

| option | verdict |
| --- | --- |
| Ignore an unjudged peer. | Given-up servers with their old directory would acknowledge beside true ones whose directory is down. |
| Stand still while that peer answers, and save nothing. | The true peer halts within a second and closes its port, and the given-up servers would go on. |
| Save which peers a folder has known. | Given-up servers have known them all too. |
| End any halt when the directory turns the peer away. | Tried for L33, and broken: an old directory turns the true servers away too. So a confirmed peer's word still stands whatever this directory says. |

**Tests.** `servers_that_met_a_stray_folder_before_the_directory_did_go_on_once_that_has_turned_it_away` forces the order on real processes. `member/tests/drills.rs` has two on `an_unjudged_peers_word`, and `peers/tests.rs` has the gate's.

**Cost.** A server that hears an unjudged peer halts at once and starts afresh, where it used to stand still for up to 5 s first. While halted for this, it reads two more keys with each report.

**What is left.** Suppose that the true servers restart with no directory, and are then given the old one, which still has the given-up servers. That directory turns the true ones away, and the given-up ones run.
That was already so if it answered before the two sides met, and nothing tells it from a stray folder. A `passed-over` that an earlier release wrote doesn't say which word it holds, so it counts as the lasting one.
