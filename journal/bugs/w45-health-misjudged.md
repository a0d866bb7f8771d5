# W45. `/ready` and the status misjudge health

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** With 200,000 bans, a restarted server said that it was ready, and turned players away for seconds. With the embedded directory's disk full, nobody could join, and the status said that all was well. Servers took a healthy embedded directory for down every few minutes.

**Cause.** Readiness left the bans out. Reports need no disk, so they went on, and the coordinator's failed edits showed nowhere. The store stopped serving a connection after 60 idle seconds without closing it, and servers used it again.

**Fix.** A server is ready only once it has read the bans, unless all their keepers have stopped. Nor is it ready if it misses regions while its map is known to lack a server. An embedded store that fails to save refuses every write until a trial of the same size succeeds, as a full etcd does. So the metric and the alert work for both. If any server is silent, `status` tries a write, and gives that error in place of a list of silent servers. The store closes what it no longer serves, and a server drops a connection that is closed or has been idle for 30 s. We didn't retry on a fresh connection, since a repeated write can take its own success for a failure.

**Test.** `a_server_is_ready_only_once_it_has_read_the_bans_and_lets_players_in` in `crates/cli/tests/operating/waits.rs`, `a_directory_that_cannot_save_says_so_until_it_can` in `crates/launcher/tests/directory.rs`, and `a_connection_that_the_store_has_ended_does_not_make_it_look_down` in `crates/directory/src/store/remote.rs`. The last ends the connection by a restart, and doesn't wait out the minute.

**Cost.** A rolling restart waits for each server to read the bans. `status` may write one empty key.
