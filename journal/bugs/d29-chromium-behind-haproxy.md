# D29. Chromium behind HAProxy pauses when a server hangs

**State:** fixed.

**Found by** a model tester of the SDK in browsers, on real processes.

**How it showed.** With one hung server behind HAProxy, a player in Chromium had no frames for 4 to 6 s.

**Cause.** A hung server's kernel still accepts connections, and HAProxy took two checks of 1 s to give it up. So the dial that a client makes after 1.5 s of silence could reach the same server.
The SDK dials again a second later. But a browser opens one WebSocket at a time to each address, so that attempt waited until the first had had its 4 s. [D28's rule](d28-firefox-waits-for-a-hung-server.md) covered only attempts that began together.

**Fix.**

- `deploy/haproxy.cfg` gives `/ready` 400 ms, so a hung server is out within 1.3 s. `/health` keeps 1 s, so a cluster that is slow all over still takes clients.
- For any other load balancer: if all attempts are to one URL, the oldest gives way after 1 s unless it has opened, and the next after 2 s. Later ones keep their full time. The other SDKs open their own sockets, which don't queue.

**Test.** `sdk/typescript/test/dialer.test.ts`. No test holds HAProxy to its time, since that takes a real clock.

**On real processes.** Chromium had a service's session on one of three servers, which was then stopped with SIGSTOP. Other dials turned the round robin so that it offered that server each time. These are the seconds until the session was served again, in three runs.

| | seconds |
| --- | --- |
| before | 5.7, 5.6, 5.7 |
| the SDK's rule alone | 2.8, 2.8, 2.8 |
| both | 1.6, 1.7, 1.5 |

**Cost.** With a single address, a link whose handshake takes over 1 s connects 1 s later. If it takes over 2 s, that is up to 3 s.
