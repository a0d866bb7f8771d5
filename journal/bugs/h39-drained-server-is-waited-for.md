# H39. Regions wait for ever for a server that was drained

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A world of one copy was moved by a drain, and its new server was restarted 10 s after the old one had stopped. No region ran again.

**Cause.** A lone voter restarts only once it has heard every server in the map. The coordinator forgot a drained server only while every region ran.

**Fix.** The ledger notes when a drain has ended, and `meridian drain` waits for that note. Such a server is forgotten whether or not regions run, and after 4 s of silence if one reports waiting for it. A newcomer that never had work has the same note. Replication's rules are unchanged. We considered excusing such a server from the survey at once, but an old map would then excuse one whose drain had been taken back.

**Test.** `a_stopped_region_waits_for_a_draining_server_only_if_the_drain_never_ended`, in `crates/directory/src/member/tests/phases.rs`.

**Cost.** One more edit of the ledger for each drain. Only the coordinator can forget a server, so the wait lasts while the directory is down. If the directory is lost in those 30 s, start the drained server again or force recovery, as `status` says.
