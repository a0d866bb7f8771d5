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

Records [have since come to add up time](bugs/w10-avatars-expire-at-the-wrong-time.md), instead of counting roll calls. The rest of this entry describes the first design.

Four times in each grace period, a region's owner takes a roll call (`crates/host/src/expiry.rs`). Touches and changes still show that a session is there, so in normal operation only vanished clients are asked about.
Each server answers how long ago it last had the session. The answer comes from a table, and doesn't wait behind the session's changes.

An absence counts only if every server in reach has answered, and those are over half of the failure domains. The avatar goes at its fifth absence in a row, and never within a grace period of any server's having had its client.
Control of objects ends with the avatar, so it needs nothing of its own. The last touch that a closing connection used to send is gone, since its server now remembers when it left.

The price is that avatars linger. None expires while a server is in reach but too slow to answer, or while only half of the cluster is in reach. So in a world of two servers with one dead, a vanished
client's avatar stays until the other is back or removed.

**What we got wrong.** A region with no avatars takes no roll calls. It first took any answer since its *last* roll call for presence, so a vanished rider that kept crossing borders never expired.

A second reading found two more mistakes:

- A failure domain counted as in reach if any one of its servers was. So both sides of a split could be a majority, if the split went through the domains. Each server now has a share of its domain's weight.
  The same count decides whether a server is cut off.
- A rider could meet the roll calls of several regions one after another, and so use up its grace in half the time, if its server had died too. A roll call in another region now counts only a whole interval after the last.

## An outage between two roll calls

In hostile seeds 1044674 and 1074203, a vanished client's avatar went up to a quarter of its grace early. The server was wrong, and the simulator's record was right.
We had thought that the avatar's region kept its rhythm of roll calls through its own outage. In fact that region never stopped. The avatar was away for 40 s, on a handoff to a region that had stopped, and came back as soon as that one did.
The next roll call counted as a whole interval. It would have done so in a third region too, since over an interval had passed by the clock.

| option | why not |
| --- | --- |
| Require one more absence | Every avatar would linger, and two outages would still end one early |
| Count only the time since the avatar came to the region | A rider that crosses a border every second would stay for over ten times its grace |
| **The region that was stopped says so, in the avatars that it hands off** | Chosen |

An owner already starts its own interval again when it takes over, or after a stall of over 250 ms. For one interval after that, it now does the same for each avatar that it sends away, by marking it as counted there and then.
So each absence stands for a whole interval in which every region that had the avatar was running. No format has changed. A rider that leaves a region just after a failover may linger for up to two more intervals.

With only this change made to the failing commit, seed 1044674 runs as before and loses the avatar one interval later. Seed 1074203 passes too, but takes another course.
The scripted test is `nor_does_the_time_that_a_rider_spends_in_a_stopped_region_between_two_roll_calls`. Without the change, 12 of its 18 cases fail.

## Logins

Two refusals of legal logins had the same shape: a session was closed for having no avatar, on a timer that ran while it could not have had one. The 10 s for a login now start when the avatar's region first answers,
and no session is closed while a login awaits its answer. A third turned up while mending those. After a refused login the region knew the session, and the next touch was taken to mean that its avatar had gone.

A session that brings a set has 2 s and not 10, because its set stands still if the avatar is gone. A sweep of 100,000 hostile seeds showed that a set which came by a transfer, with no Watch, still stood for 10 s, and for 10 s more after each
further transfer (seeds 1003252 and 1072747, among others). A transfer now counts as bringing a set.

## Tests

`proof/simulator/src/simulation/stories/avatars.rs` has the three cases, with a grace of 4 s, and `crates/node/src/front/login_tests.rs` the logins. The three cases fail on b2a2ed5.

## On real processes

Three fault plans outlast the grace. Each row is one run, on a machine that was busy with other work, so only the counts of lost avatars can be compared. Add `--server-binary` for the old servers.

    meridian bench city --side 3 --scale 0.15 --servers 5 --seed 2503 --seconds 60 --faults long-split   # or long-stop
    meridian bench city --side 4 --scale 0.6 --servers 5 --seed 2503 --seconds 80 --faults two-slow

| plan | players | avatars lost by b2a2ed5 | avatars lost now | what still fails the run |
| --- | --- | --- | --- | --- |
| `long-split` | 396 | 136 | 0 | nothing |
| `long-stop` | 396 | 0 | 0 | 20 changes to one object were refused as `UNAVAILABLE`. That has since been mended |
| `two-slow` | 2,813 | 6, in each of two runs | 0 | a near object paused for 60 s, as it did on b2a2ed5. The limit is 5 s |

With 396 players, `two-slow` cost b2a2ed5 no avatar, even with a hundredth of the CPU.

The first two plans also found a fault in the gateway, in both versions. A change that reached a region just ahead of its object was sent on to the id's home. If that had stopped, the change stayed there, and about 370 later
changes to an object in a healthy region were refused. Such a change now goes back to the region that the object was handed to.

The 20 refusals in the table had another cause, which a second run with logging in the gateway showed. Object 4875 stood in region 6, 27 cm from region 7, and its first move took it over that border.
Its writer's server had neither changed it nor seen it, so it tried region 7, where the move ended. That region sent it to the id's home, region 8, which had stopped. All 20 moves were refused there.

If the home has no owner, a gateway that has never found the object now tries the three other regions round the corner nearest to the move's end, once each. That finds it after any move of under half a region's side.
With this change, one run of `long-stop` broke no promise. The scripted test is `an_object_whose_home_has_stopped_is_found_when_a_writers_first_move_takes_it_over_a_border`.

A longer move, or a change that names no place, still needs the home if the server doesn't know where the object is, as [the guarantees](../docs/concepts/guarantees.md) say. The checker is unchanged, and would not excuse such a refusal.
Asking every region would mend that, but each of the thousands of objects that really are in the stopped region would then cost a commit in every other region.

## Was this the flicker of the overloaded runs?

Two earlier runs had 14,829 and 3,774 `flicker`, and had lost 825 and 3,171 avatars. Their histories were not kept. We overloaded the servers of b2a2ed5 again, and listed the object of every flicker, with a line of
logging added to the checker.

    taskset -c 26-31 meridian bench concert --fans 10000 --servers 24 --seconds 80 --seed 331590368 --witnesses 24 --record DIR

| run | servers | sessions ended by `AVATAR_GONE` | `flicker` | of those, of a lost avatar |
| --- | --- | --- | --- | --- |
| the concert, on 6 cores | b2a2ed5 | 1 | 2 | 2 |
| `two-slow`, as above | b2a2ed5 | 6 | 23 | 23 |
| the concert, on 5 cores | b2a2ed5 | 4 | 0 | |
| the concert, on 4 cores | b2a2ed5 | 99 | not checked, since a worker failed | |
| the concert, on 6 cores | mended | 0 | 0 | |
| the concert, on 5 cores | mended | 0 | not checked: the checker ran out of memory | |
| `two-slow` | mended | 0 | 0 | |

So every flicker that we could reproduce, 25 of 25, was the deletion of a connected player's avatar. The checker was right, and we had been wrong to take these for false alarms. The earlier runs can't be proved to be the same,
and ours are far smaller. The concerts were all invalid as benchmarks, since the bots shared those cores. With 8 servers on 8 cores, the old servers lost no avatar and had no flicker.
