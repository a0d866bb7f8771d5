# Trying to break leases, stamps, lost children and respawns

The changes behind [feed leases](feed-leases.md), [running stamps](running-stamps.md), [parents and children](parents-and-children.md), [respawns](respawns.md), [takeovers](takeovers.md)
and [sleeps](sleeps-and-remounts.md) were read afresh, and given new cases. The machine had about five runnable threads for each core, and each real run was made once.

## What broke

Each has a test that failed before its fix.

**A lost child stayed on its parent's next life.** On seven real servers, a crate went from a bus to a ship whose region then stopped. The bus was deleted and created again, and viewers held the old crate on the new bus
until the region returned. A respawn was a rebind, which neither waits for children nor loses them. The new life is now held back while the old one is pinned, so the old one leaves as any deleted parent does.
We first meant to drop the child in the respawn's own frame. That would have widened both checkers, and missed a respawn in the 3 s before a region counts as stopped.
Two cases still leave a late child on the new life: if that is the viewer's own avatar or its vehicle, and if another held child is known to be on it.

**A leader had a lease beside its successor** after it had given a transfer up. The word to stand now names the log's end, and is void for a longer log. The lease returns with the next commit, since no shorter log can win then.
Waiting for the successor's answer instead would have closed private layers for as long as a dead successor was a voter.

**The C library drew a respawn sliding** if that fell in frames which a slow game had skipped, since its catch-up compared ids only. It now remembers which objects entered meanwhile. C# uses the same code.

## What held

- **Respawns through the TypeScript SDK.** On four servers, 40 ids were respawned, moved, attached and detached at random for 15 s, loose, in groups, and among 2,500 movers. Nine viewers stood, teleported, reconnected, subscribed or had a low budget.
  None got an update across two lives, an older version, a glide or a child without its parent. Rust's listener was only read, but the C library runs on the same set.
- **Twelve ways to delete, hide, publish or recreate a bus** while its crate was away in a stopped region. No private crate reached a public viewer.
- **Leaps of stamps.** The earlier plays seldom had most clocks ahead at once, so they hardly leapt. In 250 new ones all clocks jump ahead by years, four times. None had a wrong answer.
- **A follower that restarts** was expected to forget its leader's lease, and vote. It has a new id, and so no vote.
- **A sleep during a transfer** was expected to bring an old timestamp along. Both SDKs drop the transfer first. That, and takeovers, were only read.

Sixteen players with a private layer, on five real servers, in milliseconds:

| | 0.1.0 | with leases |
| --- | --- | --- |
| longest gap between frames: quiet, crossing borders, a drain | 110, 102, 120 | 105, 99, 106 |
| the same in three exports | 101 | 105 |
| a teleport until a private object is seen: median, worst | 50, 119 | 49, 109 |
| a first grant until the same | 50, 102 | 59, 101 |
| longest gap in crossing borders, with 75 ms each way to one server | 103 | 103 |
| the same with 150 ms | 106 | **519** |

The last is the price of a true bound on revocations. Players who stood in the middle of a region had no gap even then.

## The leap that stays

A server that has heard no other already holds its Greeting back for a second. So its wrong clock reaches stamps only if it starts cut off and stays so.

| way to remove that | why not |
| --- | --- |
| Issue the stamps from its disk | After ten minutes' downtime a fresh change would be `FORGOTTEN`, with every clock right |
| Cap a client's timestamp at the server's stamp | A late retry would seem young, and could be made twice |
| Greet nobody | After a power cut, the first server's clients would use up their patience, where they now wait |

From reading: such a server's timestamps can also be too old, if its wall clock is behind the stamps and it was down for over ten minutes. A change that is sent just before it rejoins would then be `FORGOTTEN`.
Overload still stretches a lease, as [the guide](../docs/building/layers.md#whose-layers-count) says.

## Verdicts on the changed checkers and tests

| change | verdict |
| --- | --- |
| The new cause for a leave | **Narrowed**, in the views too. It was allowed with a parent that was only out of sight. [D21](bugs/d21-parent-stands-still-for-a-lost-child.md) is the price |
| `may_be_beyond_a_stop` | **Narrowed.** A split of 200 ms counted, and so did a slow client's excuse beside a stop elsewhere. A storm still counts throughout |
| `Run::stops` | It names no regions, so it is wider than the truth. It excuses no deadline |
| `may_have_a_stop` | **Narrowed.** One flapping machine counted |
| `may_be_respawned` | As strict. It looks wide, but is only in a first pass, which the full check follows. A new test shows that |
| Riders | A rider's own ancestors are exempt as before, and all other parents are now held to `leaked` |
| `nor_is_it_seen_just_after_the_views_server_was_paused` | As strict on secrecy. The old one also asked for a needless delay |
| The lone address | It still counts exactly. The fifth attempt is the oldest, which now lives longer |
| Clients without features | They tested frames that are no longer made |
| Stories of carts, buses and D17 | They follow the new rules, and give the parent no excuse |
| Tests of kept parents and former children | Gone with their mechanisms. Of the feed's six on children in transit, one has a successor in the view's tests, and the rest rely on invariants and seeds |
| The concert of luck 3, and two listed seeds | **Laxer.** The concert is expected to fail again, and the seeds may miss one more kind of deadline. Each names an open bug |
| Bots and workloads | Every frame is still read, and both limits of validity stand, beside a third. A change now enters a simulated link at its scheduled time, and never sooner |
