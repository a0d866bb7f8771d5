# An avatar expires on evidence, and not on silence

## Problem

A region counted four sweeps in each grace period, and deleted any avatar whose session it had not heard from in five. An outside review made connected, healthy players lose their avatars in three ways:
a split of 45 s, two servers starved of CPU, and a seated player whose moves were all refused. In each, the session was alive and its word did not reach the record.

The split was not quite what it seemed. A region with two copies on the small side goes on running there. Its players had rightly been sent to the large side, and it counted their silence.

## Options

| option | why not |
| --- | --- |
| Mend each case: no sweeps in a minority, touches ahead of changes, refusals that count as touches | Any other way to lose or delay a touch would end an avatar again |
| Save the session's server in the avatar's record, and have that server report a departure | A commit for each move of a connection, and the record names the wrong server whenever that commit is the thing that is stuck |
| List every session in the heartbeats | Each server would hear of every player in the world, ten times a second |
| **Ask every server, but only about sessions that have been silent** | Chosen |

## Choice

Four times in each grace period, a region's owner takes a roll call (`crates/host/src/expiry.rs`). Touches and changes still show that a session is there, so in normal operation only vanished clients are asked about.
Each server answers how long ago it last had the session. The answer comes from a table, and doesn't wait behind the session's changes.

An absence counts only if every server in reach has answered, and those are over half of the failure domains. The avatar goes at its fifth absence in a row, and never within a grace period of any server's having had its client.
Control of objects ends with the avatar, so it needs nothing of its own. The last touch that a closing connection used to send is gone, since its server now remembers when it left.

The price is that avatars linger. None expires while a server is in reach but too slow to answer, or while only half of the cluster is in reach. So in a world of two servers with one dead, a vanished
client's avatar stays until the other is back or removed.

**What we got wrong.** A region with no avatars takes no roll calls. It first took any answer since its *last* roll call for presence, so a vanished rider that kept crossing borders never expired.

A second reader found two more mistakes:

- A failure domain counted as in reach if any one of its servers was. So both sides of a split could be a majority, if the split went through the domains. Each server now has a share of its domain's weight.
  The same count decides whether a server is cut off.
- A rider could meet the roll calls of several regions one after another, and so use up its grace in half the time, if its server had died too. A roll call in another region now counts only a whole interval after the last.

## Logins

Two refusals of legal logins had the same shape: a session was closed for having no avatar, on a timer that ran while it could not have had one. The 10 s for a login now start when the avatar's region first answers,
and no session is closed while a login awaits its answer. A third turned up while mending those. After a refused login the region knew the session, and the next touch was taken to mean that its avatar had gone.

## Tests

`proof/simulator/src/simulation/stories/avatars.rs` has the three cases, with a grace of 4 s, and `crates/node/src/front/login_tests.rs` the logins. The three cases fail on b2a2ed5.
