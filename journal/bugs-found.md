# Bugs found, and what found them

Each seed named here is in `proof/simulator/tests/failed-once.txt`, or in `seeds.rs` beside it if it is hostile. Some were traced message by
message. Others were put down to a bug by their faults, and passed once it was fixed.

| bug | found by | fix |
| --- | --- | --- |
| **A refused change had taken effect.** A batch was delivered twice. The first copy was applied and the object left; the second copy's "not here" came back first, so the gateway took the changes for unmade and refused them when the next region had stopped. The fix for overtaken letters, below, had let the copy through. | simulator, `replayed` in seed 8483, the only one of 15,000 | The mesh delivers no letter twice, even across a restart (9c6d1af) |
| An object that crossed borders more than once a round trip fell ever further behind, with no fault at all. Each crossing cut its batch short. | simulator, `stale` in calm seeds 257 and 291 | A run of changes makes one handoff. Over 2,000 seeds, errands that missed their object fell from 695,000 to 136,000 (a0e8a6c) |
| A session that was superseded while changing server stayed open for 10 s with a frozen set. The server couldn't tell it from one whose login had yet to come. | simulator, `diverged` in seed 1533 | The region says whether it has met the writer (8eb5e34) |
| A client whose avatar was moved by another bounced between two servers for ever. One went by the mirror, the other by the client's Hello, and neither kept it long enough to touch the avatar. | simulator, `diverged` in seed 661 | A redirected Hello goes by the mirror, and a new connection touches at once (f3528b6) |
| A cut-off server kept a client that had insisted on it for 5 s. | simulator, seeds 188 and 911 | It sends even those away (f3528b6) |
| Two of four servers, on one of three machines, didn't think themselves cut off, and refused their clients' changes. | simulator, `refused` in seed 872 | They count failure domains (f3528b6) |
| A server whose front was stuck went on saying that it was open, and was sent clients. | simulator, seeds 560 and 1914 | The host stops repeating a silent front's word (f3528b6) |
| A new client that first tried a long-dead machine waited 300 ms, so its first changes were late. | simulator, seeds 16 and 999 | It races another server after 50 ms (f3528b6) |
| Healing a partial partition caused a pause of 500 ms. Direct letters overtook relayed ones, which were dropped. | simulator, seeds 2613 and 3831 | Overtaken letters keep all but their feed messages (f3528b6) |
| A server that woke from a 7 s pause showed a new login a world 6 s old. | simulator, `stale` in seed 672 | Newcomers are held to a floor after a stall (7c37953) |
| One of two writers of a fast-moving object followed it through every region that it had been in, a round trip each. | simulator, `stale` in calm seeds 9860 and 11038 | The gateway takes the mirror's short cut (9c6d1af) |
| The short cut needs the object in the mirror. Without it, a gateway stayed one region behind two other writers for nine round trips. | simulator, calm seed 19714, the only one of 35,000 | After three misses, regions pass the batch on behind the handoff. That seed's slowest answer fell from 197 to 129 ms |
| A server in its first 100 ms, having heard no peer, welcomed clients that it couldn't serve. Counting domains, above, had brought this in. | simulator, seed 46998 | It starts out cut off |
| With a million objects a server, one lost link froze every front for minutes. For each region's snapshot, the mirror searched all its objects for those left out. | importing 4 million objects into four servers | It keeps each region's ids (9c30706) |
| **A client with a long backlog changed server 100 times a second, for ever.** Its old changes sent it to one server, and the newest place in its Hello sent it back, before any answer could be read. | simulator, never came to rest in seeds 104134 and 170654 | A client that was sent on twice is kept for 500 ms |
| An avatar could expire up to a quarter of its grace early. The grace ran from the last touch, not from when the client went. | simulator, `late` in calm seed 170981 | A closing connection touches the avatar |
| A server just back from a partition showed a new login a world 7 s old. | simulator, `stale` in seed 162025 | Until it has settled, newcomers are held to its clock |
| A server that woke from a 7 s pause stalled its regions' new leaders for 0.9 s. They sent it a megabyte for each queued heartbeat that it answered. | `bench --faults pause`, `stale` at the moment of waking | One answer counts for each heartbeat ([bots.md](bots.md)) |
| A rider's frames kept falling between its own change and its cargo's, for seconds on end. | `bench churn`, `late` under four fault plans | Riders get a shorter tick (cabea42) |
| A moving session that was taken over from afar stayed open for 570 ms with a frozen set. | `bench churn`, `late` with no fault | Its own futile changes no longer keep it open, and it is looked at every step |
| **A deleted object came back at an older version.** After a blackout, a new server dropped what a viewer held in a region that had no feed yet. The object had in fact been deleted, and an old outbox then brought it back. | simulator, `order` in seed 185318, the only one of about 85,000 | Dropping for want of a feed raises the viewer's floor. The flicker itself remains |
| A server just back from a partition refused a login at once, since the region had seemed stopped for 5 s. | simulator, `refused` in seed 203202 | Rejoining starts that count again |
| A handoff waited out a 2 s back-off, because its target had been won back by the same server. | simulator, seed 214771 | Any new feed restarts the handoffs to its region |
| **Half the world stayed stopped after a blackout.** A disk had been restored from a copy, unsynced, and the power loss left its label and its ledger empty. The server refused to start, and after a blackout a region waits for all three of its servers. | real power loss on six machines, in three clusters of three | Either file's damage is treated like a damaged log: the server starts, and is refilled (9046844) |
| The bench threw a whole history away unchecked if one region couldn't be read back. | the same run | That region counts as `diverged`, and the rest is checked (9690516) |
| A limit on the size of files ended a server without a word, and a failed write's cause was printed as a Rust struct. | `cli/tests/operating/full_disk.rs` | The signal is handled, and the cause is said in words |
| With two or three writers, a change could still spend too long chasing its object. | simulator, `stale` in one seed of 3,500, such as 302085 | Pursuit starts at the first miss, and doesn't wait for slots ([pursuit.md](pursuit.md)) |
| A pursuit was lost if a region on its way changed owner, which cost 400 ms. | simulator, calm seed 504222 once pursuits were common, and probably 1101668 | It is sent again when any owner changes (a96b8d7), and old owners pass commands on (3a4fb7f) |
| A flapping link kept changes waiting for up to 9.6 s, as retries backed off. | simulator, the longest pauses of every sweep | Servers notice lost letters ([lost-letters.md](lost-letters.md)) |
| That fix at first starved writers over a link that was slow as well as lossy. | simulator, seed 2005556, by way of a false alarm | A batch is repeated, not given up (ed09983) |
| A change waited 2.9 s for a retry, because its owner had lost the region and won it back. | simulator, seed 3003764, the only pause over 3 s in 100,000 seeds | Any new feed has batches for that server repeated |
| A leader took back its order to a successor after 100 ms. One that stood later deposed it and lost, and the region waited for an election. | reading, after a 1 s stall in `bench --faults lifetime`; then a story | The order stands for 500 ms (e39f6be, [planned-moves.md](planned-moves.md)) |
| Every new copy of a rebalance began at the same moment, and regions that weren't moving went stale. | a short `lifetime`, 77 `stale` at the new map | Leaders enrol learners a few at a time (e39f6be) |
| `/ready` went false on every server at each new map, so a load balancer would have dropped them all. | watching a rebalance | It stays true while the server is open (cc5bbbe) |
| A login was 11 ms late as a machine came back. One of its servers, still cut off, sent the client to another on the same machine. | simulator, `late` in seed 4042602 | A cut-off server names only servers of other failure domains |
| **After a blackout, an object seemed to come back from its deletion.** A new server dropped it for want of a feed and let it enter again, just as it was deleted. | the audit on etcd, `Order` once, seed 2444786417 | Only in part: a server that has just started waits for every region (a82c87f). A longer stop can still do it |
| The same flicker, on a server that took over a dead one's viewers before its regions had new owners. | counting in the simulator | A mirror is complete only when every region has spoken, or has stopped ([held-objects.md](held-objects.md)) |
| If a region's owner restarted and the region stayed without a majority, mirrors went on naming that server as its owner. So changes waited, and weren't refused as `UNAVAILABLE`. | reading, while making that fix | A region counts as stopped unless its owner's present subscription feeds it |
| **A region could fork** after it had moved: an old disk, a laggard and a former member that was wiped long before restarted it. | argument, then a model of moves and two stories on the real code | A member without a copy vouches for nothing ([rejoining.md](rejoining.md#a-region-that-has-moved)) |
| A failed fsync ended the server with the log engine's `unwrap()` and "a thread panicked". Nothing was lost, but nothing said to check the disk. | the first test that failed a real fsync | That panic is reported as the disk's failure |
| An object in mid-handoff still flickered at most failovers. A widened interest brought nothing from outboxes, and a mirror counted as complete while it withheld objects. | the audit, 131 drops with no cause, seed 430323941 | Both mended ([held-objects.md](held-objects.md)) |
| A session could hear of a newer login 39 ms later than the 2 s promised. | the same run | Avatars are touched every 1.7 s |
| Two servers of a crowd passed 700 viewers a second back and forth for ever. Each was heavy for one of its teams, and shed within another. | watching the metrics of `crowd-sudden` | Each team's surplus is its own |
| A server that heard nobody kept its regions for 2 s, and a crowd added 1.6 s to any failover. | the audit, 3.1 to 3.6 s against a goal of 3 | [three-seconds.md](three-seconds.md) |
| A backlog of changes to one object cost its square, in the gateway and again in each replica's receipts. | reading the code, after `surge` recovered slowly | [backlogs.md](backlogs.md) |
| A server with more than 32 equal writers shed none of them, however much they wrote. | watching the metrics of `stampede` | Small writers are shed too (64a1f12) |
| As a stopped region came back, an arriving viewer lost 90 of its objects for 22 ms, and wasn't told why. | the audit, `Dropped`, seed 430323941 | A snapshot is incomplete while any of it is withheld, even for an interest that was complete before. That this was the cause is inferred |
| On starved cores the bench reported `lost` and `diverged`. It had given up waiting, and read the world back while that was still being written. | `concert --fans 3000 --servers 6 --faults pause --seconds 24 --seed 771` at 0a3d24a. When we repeated it, every `lost` came over 30 s after the reading had begun | The run still fails, and now says how many changes were under way |
| The planner moved 30% of a city's regions though no server was busy, and viewers went stale as they followed. | `city` on 16 and 64 machines | Only busy servers give up regions ([separate-machines.md](separate-machines.md)) |
| A follower that woke was sent each snapshot 17 times, which stalled its leaders: the second pause. | faults on six machines, then a story | One snapshot a heartbeat (34d9df9) |
| **A crowd's region never kept an owner on 64 servers.** Each new one stalled for a second, and was deposed. | `concert --side 16` on 64 machines | Snapshots are paced, and fewer servers mirror a crowd. That [wasn't all of it](collapse.md) |
| A crowd's owner served as many viewers as its helpers, and held them all up. | `concert` on 18 machines | Feeding a large team counts as load (354fa05) |
| An object flickered for 100 ms during a drain. It was crossing between two regions of one server, whose snapshots came together. The first had left it out, and it was dropped before the second was read. | simulator, `late` in calm seed 10097284, one of 100,000 | What snapshots leave out is dropped only after the whole delivery |
| A login into a crowd took 390 ms, as two servers that disagreed about a new seat sent it to each other. Neither would keep it before 30 detours, though both had the crowd's feed. | simulator, `late` in calm seed 11097282, one of the next 100,000 | Only a server that lacks the feed holds out for so long |
| **Under overload, players lost their avatars.** Nobody could get in at the door, and slow steps passed for a stall. | `surge` on too few cores, 151 and 99 sessions | [the-door.md](the-door.md) |
| **A few slow machines brought a whole cluster down**, with steps of up to 49 s on healthy ones. | `city --side 16` on 32 machines | [collapse.md](collapse.md) |
| A rush of logins into a crowd cut its owner off from the other servers. | `concert --side 16` on 64 machines | The same |
| In a split cluster, a viewer that changed sides lost objects that it could still see. | the audit, `Dropped` | [held-objects.md](held-objects.md) |
| As a split healed, objects that had changed region left every set for 0.1 s. One region's snapshot came before the next one's. | the audit, `Dropped` 41 and 174 times | [The same](held-objects.md#orphans) |
| A server with a failing disk, restarting over and over, held up viewers' arrivals elsewhere for half a second. Mirrors waited for its answer, though it owned nothing. | simulator, `stale` in seed 13136645, one of 60,000 | A mirror waits for servers, and not only for regions, just while a region has stopped |
| A viewer with a hundredth of the usual budget got a change 0.6 s past its stretched limit of 25 s. The change had waited out a blackout, and then waited its turn. | simulator, `stale` in seed 13285147, one of the next 100,000 | 2.4 s after an outage, a low budget is sent all that it is owed |
| A viewer that was shed and needed over 100 ms to move never left. Each redirect cancelled the last. | the concert on 16 machines: 3,000 redirects a second, and 80 moves | It gets 2 s ([slow-machines.md](slow-machines.md)) |
| **Each change of interest cost a pass over every object in the world**, and a slow cluster made many. | the whole world on 128 machines | [whole-world.md](whole-world.md) |
| A viewer that changed server twice in 52 ms kept an object 11 ms too long. Each server began the wait before drops afresh. | simulator, `stale` in seed 13701079, one of 200,000 | There is no wait now. A view drops an object on evidence, and hands its evidence on to the next |
| **A mirror could take an object back to an older version.** A read by id had found an orphan gone. A lagging feed then told of an earlier end, which replaced the mirror's memory of the read, and a second lagging feed's older state was let in. | `feed/tests/order.rs`, once it played reads by id | The later of the two memories is kept |
| After all servers had been paused or restarted together, each held its Greeting back for a second, in favour of a healthier one that didn't exist. | the node's test of a server that wakes | A server holds back only if it is cut off, or a peer says that it is fitter |
| A player that teleported out and back waited 100 ms for a view. The new view took the version in between for news that the avatar had left, and ended. | simulator, most of 14 seeds in 30,000 with links, such as 30200384 | A view is told the version that all unanswered changes will make |
| After a cut or a pause, a server drew views to a mirror that was seconds behind. Its peers went by its last heartbeat from before, or it repeated its old offer. | simulator, seeds 30204520 and 110003321 | A lost peer's offer is forgotten, and a server whose health falls says so in that step |
| A distant viewer that had to leave a draining server got no frames for a round trip. | simulator, calm seeds 31001169 and 31002439 | Any server can adopt a view, so a drain uses a transfer too ([aimed-faults.md](aimed-faults.md#views-and-connections)) |
| A touch's late answer could take a session's idea of its avatar back to an older place, which cost 100 ms. | reading | The answer's place is ignored if newer news came meanwhile |
| **An object entered at a version from before its deletion.** It had been deleted and made again out of sight, a read by id found that, and a lagging mirror then told of the old one. | simulator, `order` in seed 32003473 | Any evidence that drops an object raises the viewer's floor, not only a deletion |
| **After a forced recovery, two changes were told the same version.** One was lost, and the other was in the uncommitted end of the surviving log. | simulator, `two_owners` in seeds 110022358 and 110126831 | The recovered copy's receipts leap, as its objects do |
| A Hello that was held up for 4 s took the view from a client that had given the move up, which then had to reconnect. | simulator, seeds 111217064 and 111016442 | A transfer is good for 3 s |
| A read by id waited a step before it was sent, so a deletion that a snapshot had hidden was shown late. | simulator, calm seed 110010513 | It leaves in the step that asks for it. That [wasn't all of it](aimed-faults.md#what-still-fails) |
| Two servers with different maps each left a region to the other, and a viewer had no view for 180 ms. | simulator, calm seed 113301514 | If nobody offers the region, the session follows the last view's advice |
| After a teleport, a viewer was sent the last second's events from its new place. | simulator, `leaked` in seed 1000000000184 when there were fewer features | [events.md](events.md#wrong-guesses) |
| A new subscriber was sent events of an object that wasn't in its set. The mirror had just lost it. | simulator, `stream` in seed 1000000003922 with `--links internet`, one of 2,000 then | The same. `view/tests/view/events.rs` holds both, since those seeds have changed |
| A new view kept a deleted object up to 200 ms too long. A read by id had found it alive, and counted for more than the mirror's later news. | `view/tests/view/exactness.rs`, once by chance | The newer of the two counts |
| **A child left a set though it stayed in sight.** Its group set out for a region whose feed was late. There the parent was deleted, and its id was created again in the first region, which carried the old child away. | simulator, `flicker` in hostile seed 9351463 | A child in mid-handoff counts as [left behind](attachments.md#a-parent-in-another-region-doesnt-carry-a-late-child) once the parent that it set out with is told of without it |
| **A viewer heard its own child from beyond an event's radius.** The viewer then turned, which swung the child off the land, where it counts as being at the edge and so was near. The view took two riders to be always equally far apart. | simulator, `wrong_state` in hostile seed 9420208 | Riders must be in range by their offsets too |
| **A child left a set when its viewer changed server.** A child changes layer with its root and keeps its version. The new mirror had the client's version on an older, hidden layer, and took it to be current. | simulator, `flicker` in seed 9252202 with `--hostile` | If the layers differ, an equal version isn't enough: the mirror must have passed the viewer's floor |
| **A former parent carried a child out of sight during a snapshot.** The two had parted while the feed was broken, so they came in different slices. Until the second came, the mirror placed the old child by the new parent. | simulator, `flicker` in seed 9451099 with `--hostile` | A child counts as left behind if a snapshot has told of its parent and not of it |
| A player's creation on a layer of its token was refused as `FORBIDDEN`, though its login was accepted. An earlier login had been refused, and the good one was waiting in the session behind another change. The session took the player to have no avatar, and sent all that was waiting on with no layers. | simulator, `refused` in hostile seed 9011320 | Changes that follow a waiting login go on waiting for the view. `node/src/front/login_tests.rs` has the story |
| The checker called a true `WRONG_VERSION` false. One log entry held nine unanswered changes that made and deleted an id, and then an answered creation at version 10. The checker took that creation to have skipped from version 0. | simulator, `refused` in hostile seed 9141594 | The servers were right. [The checker now believes such a refusal](test-changes.md#skipped-versions-in-a-young-world) |
| A crowded viewer's near object was updated as seldom as a distant one, if it was in the set only as an ancestor. The index's two short cuts to the nearest objects looked only at those that the rule itself had passed. | the audit, `Stale` in run H of [the fifth round](independent-check.md#the-fifth-round-2027-01-02) | Such ancestors are ranked by distance like the rest of the set. `index/tests/brute_force.rs` tests both short cuts |
| A drain could take minutes. A viewer that ignores transfers is offered one again after 5 s, and then after twice as long each time, up to 160 s. A draining server waited for that time before it told the viewer to leave. | the audit, in run D of [the fifth round](independent-check.md#the-fifth-round-2027-01-02) | A draining server doesn't wait, and marks every transfer as `leaving`. In an audit with 130 viewers, a drain and its undoing took 9 s, where they had taken 25 s. `stories/transfers.rs` has the story |
