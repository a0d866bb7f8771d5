# L1. One old disk rolls back all three copies

State: fixed.

**How it showed.** A world began on one server and grew to three. The first server was then started on a copy of its data folder from before the growth.
It restarted every region alone and answered from the old data. When it met the other two, they took its log in place of their own.

**The cause.** A region with one voter restarts once it has heard every server in the map. The map in that folder was as old as the log, and named nobody else.
A restart raises the term by a thousand, so the old log then outranked the true one.

**The fix** is in `replication/src/replica/lone.rs`.

- A lone voter's restart is *provisional*. The voter saves the position that it restarted from. It follows no leader, and teaches no other server until every server in its map has answered, as well as the newest server that any of those knows of.
- A lone voter sends only what it has saved. So a server that holds anything beyond that position proves the disk old. The voter then sets its copy aside, where `meridian salvage` can read it, and its other provisional regions stop until they have asked every server.
- Heartbeats carry the map's revision. When a server that isn't in the map has a newer one, provisional regions stop, and the server turns clients away until it has a new map. No region restarts in a process's first second, so that such heartbeats come first.
- A provisional region also stops when a new map names a server that is already at work, and that it never saw join. It goes on once that server has answered. The first draft lacked this, and went on acknowledging changes for as long as the others were down.
- Until a server that is new in the map has answered, the host exchanges only replication's messages with it. So no handoff, feed or answer from a false history reaches it.
- Only the lone voter itself restarts from a log that names it alone. Before, a former learner could, and so get around all of the above.

**A second cause**, which [the wider random faults](t4-faults-missed-old-maps.md) found. A report that had been on its way since before the disk was put back counted as hearing from its sender.
From a server that makes no promise, only an answer to this very replica's question counts now.

**The tests** are in `replication/src/tests/old_folders.rs`. `a_disk_from_when_the_world_had_one_server_gives_way_and_keeps_what_it_took` is the case above.

**The cost.** The log has format 3, and still reads format 2. Every restart after a power cut takes up to a second longer, as does the start of a world of one server. A dead server delays a one-copy region's next move until it is forgotten.
If a server joins a one-server world that has lost its own way to the directory, the world stops until the directory answers.

**What can't be helped.** An old server that nobody can reach serves until it meets another, since it looks just like a world that never grew.
Nor can it be told, if its map sends the region to other servers, and every server in that map is just as ignorant of what came later. An example is a machine that is restored with its directory, and is given new servers while the true ones are away. It then shares its log with them. When the true servers return, [all halt until the operator chooses](l15-the-wrong-history-stands.md).
