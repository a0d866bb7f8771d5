# Bulk writes on a slow link are forgotten

**State:** fixed.

**Found by** a model tester of the clients.

**How it showed.** With no fault, 1,729 of 10,000 creations of 1 KB over 100 kbit/s were answered `FORGOTTEN`, and an import failed. Over 10 Mbit/s, a service's signs of life queued behind 6 MB of its changes, and 20 calls failed.

**Cause.** The window counted changes, and not bytes. A change was dated as it went onto the socket, and aged there.

**Fix.** The SDKs send at most 1 MiB of changes, and 1 MiB of deals and rules, beyond the newest one that has been answered. A server reads in order, so that answer shows that all before it have been read.

| option | verdict, on paper |
| --- | --- |
| Go by what the socket has yet to write | It doesn't see the kernel's buffers or a proxy's, which hold megabytes |
| Bound all unanswered bytes | Changes that wait for one region would add up, and stop those for the others |
| **Bound the bytes after the newest answer** | It holds from end to end, and needs nothing of the server |

**Tests.** "Only a megabyte is sent beyond what the server is known to have read", in both SDKs' tests of flow.

**Cost.** One session writes at most 1 MiB for each answer's delay, which is 20 MB/s at 50 ms. If a whole megabyte in a row waits for a failover, later changes wait too.

**What a tester of the fix found.** With 2.9 MB of resent changes in doubt for a stopped region, a write to a healthy region was never sent. The notice of a stop freed only one more megabyte. Lifting the bound for the rest of that connection brought `FORGOTTEN` back on slow links.
So after such a notice, a full megabyte is followed by a read of the id 0. Any server answers or refuses that without the stopped region, and so shows that it has read all before it. That costs one round trip a megabyte.
