# D3. Overload freezes near objects for over 5 s

State: open.

**How it shows.** With two very slow servers, near objects have paused for up to 59 s. With every server on an eighth of the CPU that it needs, they have paused for 27 s. The promise is 5 s.

**Causes.** A region with two slow servers among its three commits nothing, and nothing moves a copy off a slow server.
When all are slow, a gateway gives up on a batch after 400 ms, sends a copy and ignores the first answer, and writers' backlogs wait unread in their sockets. That has not been traced further.

**Tests.** Both tests in `proof/simulator/src/simulation/stories/overload.rs` are expected to fail. No fix has been tried yet.
