# D28. A login in Firefox waits for one hung server

**State:** fixed.

**Found by** a model tester of browsers, on real processes.

**How it showed.** Three servers had one IP address, and the first in the list was hung. A login in Firefox took over 4 s.

**Cause.** Firefox opens one WebSocket at a time to each address, so the three attempts stood in a queue, and the first had 4 s.

**Fix.** The oldest attempt gives way after 700 ms, if it has not opened and another to the same host began together with it. The last of those keeps its full time, for very slow links. The other SDKs open their own sockets, which don't queue.

**Test.** "a hung server gives way to others of its host", in `sdk/typescript/test/session.test.ts`.

**Cost.** On a slow link, up to two attempts are given up early. Different names for one address are not noticed.
