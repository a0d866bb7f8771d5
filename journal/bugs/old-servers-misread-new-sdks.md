# Older servers misread the requests of 0.3.0

**State:** fixed.

**Found by** a model tester of the clients.

**How it showed.** Against 0.2.0 and c9aa2778, private properties and locks were acknowledged and not saved, and a false condition passed. A `find` gave all of region 0, so the guide's example deleted another player's things.

**Cause.** Those were plain new fields, with no feature, and Protobuf skips what it doesn't know.

**Fix.** Before the first such request on a connection, the SDKs send a `Journal` for a region off the land. An older server closes for that unknown kind, and reads no further. The SDK then ends the session as `WRONG_PROTOCOL`, and says to upgrade.

| option | verdict, on paper |
| --- | --- |
| A feature in the Welcome | 0.3.0's Welcome is like c9aa2778's, so 0.3.0's servers would be locked out. Changes also follow the Hello at once, and would have to wait |
| Ask, and wait for the answer | A round trip after every failover. A resent change can't be refused truthfully anyway |
| **A request that an older server closes for** | No wait, and it holds if the servers are put back in the middle of a session |

A server of 0.1.0 skips rules and outfits too. Its Welcome lacks `RULES`, so those need the guard only there. If one has gone before such a Welcome, the session ends with it in doubt.

**Tests.** `crates/client/tests/session/old_servers.rs` and `sdk/typescript/test/old-servers.test.ts`. The tester's script was run against the programs of 0.2.0, c9aa2778 and 0.3.0.

**Cost.** One request of 11 bytes, and its refusal, on each connection of a session that uses those fields.
