# D16. A server that was told to stop kept regions that it had just been handed

State: fixed.

**How it showed.** One server was drained, and the drain was undone. Ten seconds later another got SIGTERM, and kept four regions for the whole 20 s of its stop. They then failed over, and deadlines were missed by up to 0.8 s, though a planned restart is no fault.

**Cause.** A server that is handed a region by a busy one prefers itself as that region's leader for 30 s, so that the region doesn't go round and round. It did so even when it was leaving. We found that by reading.

**Fix.** A server that is draining or stopping never prefers itself (`host/src/ceding.rs`).

**Test.** `but_a_server_that_is_leaving_keeps_none`, beside the fix.
