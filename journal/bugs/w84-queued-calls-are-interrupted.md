# W84. A gentle stop in Rust, C or C# interrupts calls that the game never saw

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A C shop stopped taking calls, answered all that it had polled, and closed at the end of that frame. In four stops, 8 calls were `INTERRUPTED` though another shop ran. A Rust shop did the same to 23.

**Cause.** The last call that a closing service named was the last that its network task had read, not the last that its game had.

**Fix.** A call counts as read when a listener or a poll hands it over. One lock decides between that and handing it back, so no call reaches two services. Connections that the service has left hand theirs back too, as in TypeScript.

**Test.** `a_service_that_closes_leaves_the_calls_that_no_listener_has_had_to_another` in `cli/tests/sdk/talk.rs`, and `unpolled_call_goes_to_another_shop` in `features.c`.

**Cost.** A listener that is read after `close` gets no more calls. A C# handler that disposes of its client still interrupts the later calls of the same poll.
