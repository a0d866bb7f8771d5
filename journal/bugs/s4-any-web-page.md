# S4. Any web page can read and change the world of `meridian up` or `demo`

State: fixed.

**How it showed.** A client that named the origin `https://evil.example`, as a browser does for a page from there, scanned a region of a server on loopback and deleted an object.

**The cause.** A server without a token key takes every client for a service, and relied on loopback to keep strangers out. But a browser lets any site open a WebSocket to loopback. The upgrade never looked at `Origin`.

**The fix.** Without a token key, the upgrade is refused with 403 unless its `Origin` is missing, is this machine's, or is named by `--allow-origin` (`socket/src/origins.rs`). The origin `null` is refused, since a sandboxed frame
on any site has it. A name that is made to point at loopback doesn't help an attacker, because the origin is still that name. With tokens, any page may connect, as before.

**The test** is `a_server_without_tokens_lets_in_only_local_and_allowed_web_pages`, in `cli/tests/security.rs`.

**The cost.** A page that is served from another machine, to a server with `--insecure`, now needs the flag.
