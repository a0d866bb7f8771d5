# H20. A stranger can crash a server that was built with debug assertions

State: fixed.

**How it showed.** A fuzzer of the clients' port killed a development build within a thousand connections. It takes no token: a client is closed for a bad message, and then sends bytes that are no TLS record.
Release builds don't have the assertion that failed.

**The cause.** A closed socket is read until it ends, so that its last messages aren't lost. Those bytes were still decrypted. A bad record calls for an alert, and rustls asserts that no alert follows its goodbye.

**The fix.** A stream that has said goodbye discards what it reads, without decrypting it.

**The test** is `what_comes_after_a_goodbye_is_discarded_even_if_it_is_not_tls`, in `socket/tests/loopback.rs`.
