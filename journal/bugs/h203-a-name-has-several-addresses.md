# H203. With a name as `--host`, healthy servers are taken for dead

**State:** fixed, but for a name that stands for loopback on its own machine. That is refused, or logged. The tests are in `server/src/peers/tests.rs` and the command's `containers.rs`.

**Cause.** A server listens at one address of its name, its peers dialled them all in turn, and any refusal meant death. Debian lists a machine's own name under 127.0.1.1, so its server listened there. And a server's default name changed with its address, so its own folder was refused.

**Fix.** A peer remembers where a server last answered. It dials there first, and only a refusal there means death. A server prefers an address that isn't loopback, and takes its default name from its folder.

Listening on every interface would have mended the first two at once. But it would open ports, the admin's among them, on networks that the operator never named.
