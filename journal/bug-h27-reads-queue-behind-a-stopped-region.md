# H27. A client's reads of running regions queue behind its reads of a stopped one

State: open.

**How it shows.** In a world of 100 regions, one service read 50 different objects of a stopped region each second. Its reads of objects in running regions then took 9 s, and that was still rising. Its changes, its frames and other clients were not held up.

**Cause.** The SDKs have 64 reads on their way at a time. A server [searches the running regions](bug-w4-stale-route-refuses-healthy-object.md) before it refuses a read, which can take 3.5 s.

**Why it is open.** No fix has been built. A client can't know which of its reads will be slow, and a server allows only 256 at once, so a larger window would just put the queue off. The search must become quicker, which is [D14](bug-d14-search-for-an-object-is-slow.md) too.
Until then, a service can make its doubtful reads on a second connection.

**Test.** `a_read_is_sent_although_many_earlier_ones_wait_for_a_stopped_region`, in `client/tests/session/requests.rs`, is expected to fail.
