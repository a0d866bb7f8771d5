# H302. A server blames a service for its own silence

**State:** fixed.

**Found by** `clients` and `known`, model-run checks of 0.3.0, and a model tester of the clients.

**How it showed.** After its server stalled for 2 s, a service never got another call. One that wrote 6 MB at once over 10 Mbit/s lost 20 calls. A restart cut a call off after 20 of its 30 s.

**Cause.** The desk measured silence by its clock, forgot a silent service, and probed only those that it remembered. Only an offer or a reply counted as life. The hand-over had one patience for regions and for calls.

**Fix.** Silence is counted in probes that were really sent, so a stall counts as one. A silent service is still probed. Any message counts as life, and so does input that the server keeps waiting. A hand-over that has only clients left waits for 35 s.

The other timeouts on clients were read for the same mistake. Each ends in a close after which the client connects again, and a step reads its sockets before it reviews them. One did blame a client: a connection whose session had moved on was sent nothing more, and was closed after 15 s for not reporting, with its calls.

**Tests.** Three in `talk/src/tests.rs`, from `a_servers_own_stall_interrupts_no_call_and_costs_no_service_its_place` on. The restart's 35 s are shown only on real processes.

**Cost.** A server may take 35 s to stop, so its supervisor must allow 45.

**What a tester of the fix found.** A service that was reading a long scan was taken for dead, since rounds were counted in which no probe could be sent. They no longer count while it reads: `a_service_that_is_working_off_a_long_answer_keeps_its_calls`. New calls are still `CONGESTED` while its connection is backed up.
