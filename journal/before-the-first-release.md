# Before 0.1.0

This was the changelog while versions went by commit. Each part was true when it was written, and later parts overrule earlier ones. The newest is first.

## Corrections since b03d9c58

The links between servers have format 16, so stop all the servers before you upgrade.
The data folder and the regions have format 7. A folder is converted in place, and b03d9c58 refuses it from then on.

- A forced recovery no longer hides that other regions were restored to different moments, which could give an object two owners (L23). All regions stop, and `meridian recover` asks to be run again.
- A folder from a test of a backup no longer passes over the live world if it has lost its `membership.json` (L24), if clocks were once ahead or the test's is behind (L25), or if the live world has had a recovery of its own (L26). Nor does it make live servers exit as replaced (H28).
- A server refuses to start if its `membership.json` is lost and its log has been through a forced recovery (L24). Give it an empty folder.
- A change that needs word of an absent child, such as a vehicle's deletion, is refused only if that child can't be found in a running region. It used to be refused if any region had stopped. Nor is an attachment refused because its writer's later creation of the parent was (W24).
- A subscriber no longer sees a parent leave and come back in an earlier state (W25), and more seldom holds an ancestor from outside its area for a frame too long (D17).
- A child that has changed parents no longer blinks when a feed starts again from a snapshot (W26, W28).
- A passenger that boards something on its own vehicle is no longer refused as `FORBIDDEN` because that object is held up on its way to another region (W27).
- A read that needs a stopped region is refused within about 60 ms, so it no longer holds up its client's other reads (H27).
- A server that was slow for a moment no longer leaves its regions frozen for some viewers for up to 10 s (H29).
- A server whose disk is far slower than its peers' has its copies moved to others, so that a further crash pauses nothing for long (H22). Regions get away from two very slow servers more often (D3).
- A server that can't find an object, because its home or its last known region has stopped, asks all the running regions at once. The first change to such an object is no longer late (D14), and is no longer refused in a large world. A request that went to such a region just as it stopped is answered within 3 s, where it could take over 5 s.
- A player's claims and attachments are judged in time while its connection moves, even if its avatar jumps just then (D15).
- A parent that is held for a child in a stopped region is kept up to date, also if the viewer reconnected before it was sent that child (D18).
- `meridian status` shows a halted server as `halted`, also if its name has gone to another folder.

## Corrections since d486b28

This release adds no features. It fixes the bugs that a review found, of which fourteen could lose acknowledged data, and those that the attacks on its fixes then found. [The journal](bugs/README.md) has each bug
with its state and what its fix cost, and [the README](../docs/reference/open-bugs.md) has those that are still open.

### How to upgrade

1. Let any forced recovery finish.
2. Stop all the servers, and an embedded directory. Copy their folders if you may want to go back, since d486b28 refuses a folder that this release has opened.
3. Start this release on the same folders. It converts them in place, and loses nothing. Use its commands too.

| format | was | is | what changed |
| --- | --- | --- | --- |
| Links between servers | 12 | 16 | Replicas name their authority and how far they have committed, snapshots go in parts, and heartbeats carry the wall clock, the speed of the disk, and whether slow servers hold a region up. Feeds carry more of each event, and greetings more of the world's history. |
| The data folder | 3 | 6 | It holds the new formats below, and `sightings.json`, which says when the server heard each region run. |
| The log | 2 | 4 | It has new kinds of record, for a copy's authority and for the parts of a snapshot. A snapshot remembers its region's restarts. |
| A region's entries and snapshots | 3 | 6 | Records, receipts and events keep more of their past, handoffs have checksums, and an attached object can travel without its group. [Older entries are replayed by the older rules](stored-formats.md#format-4). |
| The directory's records | 1 | 4 | They have a checksum, so they can no longer be edited by hand. They also list forced recoveries with their times, and note the first change after each restart. |
| The client protocol | 2 | 2 | Long messages come in parts to a client that has the feature `PARTS`, and a `Reading` names revoked layers. A client without that feature is served as before. A floor is 8 bytes longer. |

A world that b494d73 or 78aefb7 wrote, in the formats between these, is upgraded in the same way.

### What you may notice

- A restart after a power cut takes up to a second longer, and a server with a new disk starts 3 s later. An orderly stop takes at least 0.9 s, and up to 6 s more while another server is down.
- A region that was recovered by force takes changes again only once it has a second copy, if a server of another failure domain is running. `recover --if-safe` refuses in more cases, and says why.
- A server whose damaged log holds the only copy of a region refuses to start, and leaves the log as it found it. `last-file-before-repair` is replaced by `torn-end-of-raftlog` and `torn-end-of-rewrite`.
- A server without a token key refuses web pages from other machines, unless `--allow-origin` names them.
- TypeScript throws an `ArgumentError` for a misspelt, missing or mistyped argument. In C and C#, a member that is set without its bit in `fields` is `INVALID_ARGUMENT`. C#'s `Change.Data` is a `Payload?`, and a null array keeps the saved bytes.
- A service's deletion that names a term of control is refused if that term has ended. Rust's `Edit` has `DeleteInTerm` for it.
- Export an older cluster with its own release.
- A rider who has boarded by itself is left behind if it would have had a player's change refused.
- Servers judge tokens and caps by the time that most of them have. `meridian status` names a server whose clock is wrong.
- A request that needs a stopped region may be refused up to 3.5 s later, since the running regions are searched first.
- A region with two slow servers moves a copy to a healthy one until they recover. A server that is slow, resting or draining greets a client after 40 ms, and not 1 s.
- A server whose disk is far slower than the others' gives up its copies until the disk is well, if other servers can take them. While any disk is slow, each idle one makes an empty write once a second.
- The other copies of two servers that are very short of CPU may fall behind for up to a minute, while regions get away from them. A lone one's may for as long as it takes to hand its regions over.
- Two slow followers wait six times as long to replace a dead leader. A server that is short of CPU keeps its work while the others are short too.
- A change whose object is found by a search takes one commit more. After a lost shipment, a backlog of large handoffs takes one round trip more.
- A player's first use of control over each id that is not its own counts as ten messages more.
- A record takes 312 bytes of memory, where it took 240. The city takes about 6% more memory, and [about 8% more CPU](cost-of-the-fixes.md).
- If two groups of servers have contradicting histories, the one that has nothing to lose halts. If both have, all halt, and `meridian status` says how to choose. `salvage --all` reads a folder that was given up.
- Copies that have gone on from one backup halt the world when they meet, and so does a recovery that was forced on regions that never stopped. If regions were put back to different moments, all stop until recovery is forced.
- Each server writes over `sightings.json` four times a second, without waiting for the disk.
- `salvage` needs no running directory. An export to the standard output reports on the standard error.
- A world's config is refused if `regions` has more than two numbers, or the threshold more than 12 places.
- A replaced server that wakes exits. An order to recover lapses after 10 s.
- A new name waits to be admitted while regions are stopped and servers are silent. `/health` fails when one write to the log has taken 15 s.
- A player that sees or rides a private layer gets no frames while its avatar's region is silent. A floor from before the upgrade is refused, so clients start new sessions. A Watch must list `held_parents` if any object has a parent.
- A subscriber hears its own camera's events.
- One gateway sends one owner at most 1 MiB of data for each round trip of a commit, and a snapshot crosses at 512 kB for each round trip.
- `meridian recover` refuses a copy whose server can't hear another that is running. After a recovery that may have lost changes, terms of control leap as versions do, so a holder must read its new term.
- After a restart of regions, a recovery or a lost directory, each server syncs one small file before its first change. A server that can't save that file stops. Each start writes the end of the log again.
- A server whose disk spends most of its time on writes of 2 s or more is declared lost, as one with a hung disk is.
- While an object goes straight from one parent to another in a different region, changes to its old ancestors wait for the outcome, but for 3 s at most. If it is held up in a stopped region, those ancestors can't be deleted or change layer until that is back. A parent that an attachment keeps missing may cross its next border two or three commits late.
- A player that sees a private layer also gets no frames while the owner of its avatar's region has not heard from a majority for 500 ms. Further failures can put off refusals for a stopped region by up to 10 s.
- A subscriber always has an event's state first, for which extra frames may bring a parent in for a moment. If a fault makes that impossible, the event is missed.
- A parent that is in a set only for a child in a stopped region is kept up to date, under a handle of 2^30 or more.
- A viewer that reconnects within 2.5 s is told at once of all that has gone. A group's handoffs carry up to 64 kB of news of its former children.
- A client is told `pushed_back` whenever what it sends waits unread.
- The SDKs choose their three addresses on different hosts if they can, and take the third from half way round the list.
- The status tells regions that run with a silent owner from those that have stopped. It has the new keys `dispute` and `unheard`. Reports of `bench` and `check` have `lost_events`, and histories have [new lines](../docs/testing/history.md).
- `simulate --refresh-known-failures` is gone.

## Since the baseline

### Added

- **The checker judges players' rights and secrecy**, under the new keys `exceeded` and `revealed`. It believes a refusal only if the history shows its cause, and counts an avatar that expires early as `flicker`.
  Histories have new lines for this. One that an earlier release recorded with attachments or with players' tokens may not pass. ([guide](../docs/testing/history.md))
- `simulate --hostile` adds hostile players, a test of secrecy, and regions that stay stopped past the retry limit. `scripts/plant` checks the tests against known bugs.
- **The scoreboard.** `scripts/scoreboard` runs a fixed list of benchmarks and writes docs/testing/benchmarks.md, or compares two commits. `scripts/cluster-bench` runs a bench over several machines. ([guide](../docs/testing/benchmarking.md#the-scoreboard))
- Scripts can create an attached object, resize it, rotate it, delete a group whole, and have a player write its own objects. ([guide](../docs/testing/scripts.md#actionscsv))
- **Attacks get verdicts.** `meridian bench --attackers` has ten new attacks on rights, secrecy and caps, and fails if any attack succeeds. The plans `long-split`, `long-stop` and `two-slow` outlast an avatar's grace. ([guide](../docs/testing/benchmarking.md#attackers))
- **Slow steps.** Each server lists its slow steps at `/slow-steps` on the admin port and in the inspector, with what it was doing and whether its machine stalled it. ([guide](../docs/operating/monitoring.md#slow-steps))
- **Misses come with their causes.** `meridian bench` says which servers a late change went through, and where its time went. Its page plots each server's load and views, and
  `--metrics` keeps every server's metrics. ([guide](../docs/testing/benchmarking.md#why-a-deadline-was-missed))
- `meridian bench` takes `--wobble`, `--uneven`, `--faults hiccups`, `--fan-logins-per-s` and `--server-binary`. It reports `missed_share`, `skewed_misses`, `fault_trouble_ms` and
  `busy_shares`. `--slow-time` now slows the servers' threads too. ([guide](../docs/testing/benchmarking.md))
- **Fresher crowds, for a price.** `spend_all` in SetBudget, `spendsBudget` in the SDKs and `meridian serve --spend-budgets` spend a viewer's whole budget on distant objects.
- **Larger crowds.** A crowd's helpers pass its changes on to each other, so a team may have more than 16. New ground reaches a server in slices, and no longer stops its steps.
- The independent check (`scripts/audit`) uses and checks layers, cameras, thresholds, control, properties, events, subscriptions and attachments.
- **An example world**, which `meridian demo` serves at <http://127.0.0.1:9400>, with buttons that kill a server and start a crowd. The demo now
  starts a dead server again after 10 s. ([guide](../examples/town/README.md))
- **A container image** with no base image, which `scripts/image` builds. ([guide](../docs/operating/operations.md#in-a-container))
- **Attachments.** An object can hang from another, so a vehicle with its parts and riders moves by one change. Scripts have `attach` and `detach`, the workloads `fleet` and `fleet-loose`
  are new, and so is the cap `--max-carried`. ([guide](../docs/building/attachments.md))
- **Clients for game engines:** a C library ([guide](../docs/building/c.md)), and a C# package for Unity ([guide](../docs/building/csharp.md)). The Rust SDK gains `Observer`, and a panic in
  one of its tasks now ends the session with `Error::Panicked`.
- **Properties and events.** An object has up to 64 numbered properties, and viewers are sent only those that changed. It can emit events, such as chat.
  Clients can tell avatars from other objects. Scripts have both in `actions.csv`, and `meridian bench --chatters N` adds chat. ([recipes](../docs/building/recipes.md))
- **Area subscriptions.** A service can be sent every object in an area, with their events. `meridian bench --subscribers` adds one for each region. ([recipe](../docs/building/recipes.md#a-games-own-logic-subscriptions))
- **Security.** Login tokens with roles, caps on players, and TLS for clients and the directory.
  `meridian keys` and `meridian token`. ([guide](../docs/operating/security.md))
- **Layers**, which a token or a service grants and a service revokes for good. **Cameras**, **a viewer's own threshold**, and **control** of an object by one
  player at a time. ([guide](../docs/building/layers.md))
- **A TypeScript SDK** for browsers and Node. ([guide](../docs/building/sdk.md))
- **Crowds** spread over other servers. An overloaded server slows distant objects, then refuses
  logins, then pushes back on writers.
- **The inspector**, a live map of objects, viewers and servers. ([guide](../docs/building/inspector.md))
- **Monitoring.** `/metrics`, `/health`, `--log-format json` and alert rules. ([guide](../docs/operating/monitoring.md))
- **The audit**, a check of [the guarantees](../docs/concepts/guarantees.md) that shares no code with the rest. ([guide](../docs/testing/audit.md))
- `meridian bench --report`, a page that plots lag over time. `scripts/fuzz` tries every decoder.
- An operator's token is enough for `status`, `drain` and `recover`, by `--admin` and `--token`.
- `--links` puts the players far away, in `meridian bench`, the simulator and the audit. The bench also takes `--real-round-trip`,
  and reports the sizes of the servers' mirrors. ([guide](../docs/testing/benchmarking.md#players-who-are-far-away))
- The promise `flicker`, a new key of `violations`: a leave has a cause, whatever fails. In the audit it replaces `Dropped`.
  `order` now also forbids an update to the version that a viewer holds.
- `meridian bench --stay` keeps every client on the server that it first reached. The bench reports the share of frames that were relayed,
  and how many views were opened.
- `meridian bench --faults squeeze` takes CPU away from the servers for a while, and reports `recovery_ms` and what the overload cost.
  `--server-load` gives the servers cores in proportion to their load. Other plans slow one machine or its disk, kill a failure domain,
  or break every client's connection. ([guide](../docs/testing/benchmarking.md#overload))
- `meridian bench --slow-time N` slows every clock, so that one machine can rehearse a large world. The bench reports `busiest_thread_cores`.
  ([guide](../docs/testing/benchmarking.md#slowed-time))
- `moveLatest` and `move_latest` in the SDKs replace a move that is still unsent, so that a client builds no backlog while the cluster is slow.
  ([guide](../docs/building/sdk.md#moving-without-a-backlog))
- `simulate --overload` charges virtual time for work, and draws squeezes, slow machines and slow disks as its faults.
- The metric `views_displaced_total` counts views that changed server though their avatars kept to one region.
- `meridian bench --attackers N` adds hostile players. ([guide](../docs/testing/benchmarking.md#attackers))
- `meridian recover` says for each region whether it can lose anything, and afterwards lists the ids affected. `--if-safe` goes ahead only if nothing can be lost.
  The copies that it doesn't choose are kept until `--drop-old-copies`, and `meridian salvage` reads them. ([guide](../docs/operating/recovery.md#forcing-recovery))
- **A whole cluster can stand behind one address**, with `deploy/haproxy.cfg`. `--tls` also vouches for the name in `--client-url`, and
  `MERIDIAN_ADMIN_ADDRESS` sets `--admin`. ([guide](../docs/operating/operations.md#behind-one-address))
- The alert `ViewersUnplaced`, and metrics for views and relayed frames. ([guide](../docs/operating/monitoring.md#what-else-to-watch))
- The audit checks that a false Watch is refused, that a transfer has no gap, and that only its own server's failure costs a client its connection.
  `--relayed` and `--keep-connections` are new. Its records from before version 2 can't be read.
- A comparison with Colyseus, on the same bot scripts.

### Changed

- **A flood of silent connections delays honest clients less.** The time for a Hello is now shortened only when a server has no room for another connection, and the idlers are then dropped at once. ([why](control-loops.md#two-rules-for-a-flood-became-one))
- **A crowd that grows or leaves quickly delays fewer viewers.** A teleport out of a crowd costs less, a slow owner gives a growing crowd's region up sooner, and a new helper takes the region in over more steps.
  A server passes its views on more slowly, by up to half. ([why](rushes.md))
- **A crowd's failover is quicker.** Mirrors carry on with the new owner and need no snapshots, and the faster follower stands for election first. A slow server that returns doesn't take back a region that is too much for it.
  New helpers share one copy of the region's slices. The metric `feed_snapshots_total` and the fault plan `kill-crowd` are new, and `busiest-owner` now names the server that really owns the region. ([why](failover.md))
- **A region's snapshot no longer holds up its commits.** Owners and followers take it a part at a time, while the region goes on changing. ([why](failover.md#an-owners-snapshot))
- **A change costs about half as much** for its region's servers and for each mirror, and a move takes a quarter fewer bytes in a feed. `meridian-benchmarks intake` measures that. ([why](cost-of-a-change.md))
- **Moving a crowded view costs about half as much**, and almost none of that falls on the front threads. A crowded viewer's frames cost about a sixth less. `meridian-benchmarks view --moves-per-s` measures moves. ([why](crowded-viewers.md))
- **A full cluster refuses logins before those who are in become late.** The metric `steps_overrun_percent` and `meridian bench --give-up` are new. ([guide](../docs/operating/sizing.md#crowds-and-overload))
- **Crowds are shared out by measured time.** A region's usual server names its helpers, new views go where there is room, and a region leaves an owner that is too slow for it. ([guide](../docs/operating/sizing.md#crowds-and-overload))
- **The mirror and the views have a thread of their own**, and sockets are served on several threads. `step_seconds` now covers only the front's reading, and `views_step_seconds` and five `…_busy_percent` gauges are new.
  `/trace` has a new list, `feedings`. Servers can't talk to those of earlier versions.
- **A player may cause only what it could do directly**, also by way of a group. A held object can't be attached across layers, and comes off when its holder changes. A passenger steps off before it boards
  something in another region. Only an avatar has teleports. ([guide](../docs/building/attachments.md#what-a-player-may-do))
- A detached object stays on the layer where it was seen, also if that is the public one.
- **The data folder is in format 3**, and the links in format 12. Stop all servers to upgrade. ([guide](../docs/operating/upgrades.md#upgrades))
- **The client protocol is at version 2**, and clients of version 1 are refused. A client connects to any server. A teleport, a walk across a boundary and the failure of the server
  that works out its view cost it no round trip. The 250 ms hold for round trips of up to 120 ms. A token is renewed in place. ([protocol](../docs/reference/protocol.md), [journal](sessions-and-views.md))
- **Overload ends when its cause does.** Timeouts stretch while most servers are slow, queued moves of one object are committed as one, and a machine that is far slower
  than the rest gives its work away. Clients are told by `max_silence_ms`. The metrics `load_percent`, `slow` and `timeout_stretch_percent` are new. ([guide](../docs/operating/sizing.md#crowds-and-overload))
- A viewer leaves a draining server with no gap in its frames, even behind one address. Its Redirect has a `transfer` and the new field `leaving`. ([protocol](../docs/reference/protocol.md#moving-the-connection))
- Players outside the datacentre get a frame at least every 80 ms. Servers for distant players should have [two TCP settings](../docs/operating/operations.md#tcp-for-distant-players).
- After a login or a teleport, the nearest 200 objects come in a frame of their own, so a client on a slow link can show them first.
- **There is a retry limit of ten minutes.** Within it every change gets a true answer, and after it records of deleted ids and refused changes are
  collected. A creation may start above version 1. Clients must name a timestamp with their changes, as both SDKs do; one that doesn't gets
  `FORGOTTEN` once its session is ten minutes old. ([protocol](../docs/reference/protocol.md#the-retry-limit), [journal](retries.md))
- **With `--token-key`, every cap on players is on by default.** `none` turns one off, and `--no-caps` all. The rate is counted
  across the cluster, and includes Hellos, data and giants. `--min-avatar-size`, `--giant-size`, `--max-giants` and
  `--teleport-burst` are new. ([guide](../docs/operating/security.md#caps-on-players))
- A player's Watch may list 60,000 objects. No player can make a server mirror more, and idle connections to the admin port can't use up a server's files.
- **Links between servers are in format 6**, so restart all servers at once. Clients must then start new sessions. Data folders are upgraded in place to
  format 2, with nothing lost, and older releases then refuse them. ([journal](stored-formats.md))
- TLS uses X25519 or P-256 to exchange keys. P-384 is refused, since it made a handshake an attacker's cheapest way to use a server's CPU.
- `meridian bench` calls a run invalid if any one worker is slow to read its sockets, and by default starts as many workers as the load needs, however few cores there are.
- A login that is refused as `BUSY` waits, and asks the same server again.
- A slow machine borrows more threads. ([journal](slow-machines.md))
- A feed that loses a delivery is sent it again, and not a snapshot.
- `--inspector-key` is now `--operator-key`. Tokens signed with it can now drain and recover, so guard them accordingly.
- A service's window is 32,768 changes. If a majority of a region's servers restart and one has no copy, it waits for every server.
- A crowd of 20,000 holds on one machine, and the city takes less CPU. ([journal](cold-memory.md))
- A planned change of owner sends no snapshots, and load moves regions only from a server that is busy.
- `meridian serve` and `meridian directory` refuse to listen beyond the machine without a key,
  unless given `--insecure`. The admin port is on loopback by default.
- A planned change of owner keeps the commands that come meanwhile, and `/ready` stays true through it.
- A server that was long stalled or cut off rests before it takes work again.
- Servers keep one beat, and use no huge pages, which saves CPU and memory. ([journal](one-beat.md))
- `meridian drain` ends only once the server's copies have been dismissed.
- Under overload, steps and a host's rounds stay short, so that writes and heartbeats go on. ([journal](overload.md))
- Logins are refused only while rationing isn't enough. ([journal](backlogs.md))
- Hosts and disks take about a third less CPU. ([journal](write-path.md))
- An import goes region by region, and waits for one that is stopped.

### Fixed

- An attached object could leave a set for a moment, though it stayed in sight: during its group's handoff, during a snapshot, or when its viewer changed server.
- In a crowd, a near object that was in the set only as an ancestor was updated as seldom as a distant one.
- A drain could wait minutes for viewers that had ignored an earlier offer to move.
- A change that followed a player's login could be refused as `FORBIDDEN`, if an earlier login of its own had been refused.
- An overloaded region spent much of its time on moves that had been merged and sent again.
- A player who had been granted a layer could be refused the use of it as `FORBIDDEN`, after another login of its own was refused.
- A player can't publish a service's part of a draft by wearing the draft, or by hanging it from a camera.
- `meridian-benchmarks view` had stopped writing frames without saying so. It now fails if it has checked no set.
- An object no longer blinks out of a set when its region's feed is late and its former parent has appeared in another region.
- A claim, a boarding or a read could be refused for an object in plain sight, if it came just as the player's view left a server.
- An event could be lost, even for its emitter, if the emitter jumped and emitted again at once. A rider could miss its vehicle's event between two jumps, if its own data or layers changed meanwhile. ([journal](events.md#events-that-never-came))
- An event of a small attached object could be lost for a rider whose view changed servers just after it. ([journal](events.md#two-later-faults))
- A rider could hear an event that a fellow rider had emitted out of its range, if that rider came near within half a second. ([journal](events.md#two-later-faults))
- A viewer that changed servers could be sent a version from before a deletion that it had seen, if one log entry had made both. ([journal](ordering.md#wrong-guesses))
- A subscriber that changed servers could be sent an event twice, if the new server's feed was about a second late. ([journal](events.md))
- A player can't publish a service's part of a draft by wearing the draft, and a draft's parts stay private if it is deleted while it hangs from a camera.
- Under a cap on speed, a player gains no distance by being swung round pivots, by a change that was held up, or by riding a seat that is off the land when it comes off.
- A steady stream of pursuits no longer keeps a server from writing to its disk, which could stop a region from recovering.
- An attached object no longer blinks when its former parent is deleted just after it has left, or when its news comes before its new parent's.
- A child that is sent straight after its parent is no longer refused as `UNKNOWN_PARENT` when a region stops, and the parent is made after the client has reconnected.
- A child that is sent straight after its parent was deleted and created again now hangs from the new parent, and not from the old one.
- An export no longer hangs a child that was only seen hidden on a later, public version of its root.
- A client that resumes with a set or follows a redirect, and whose avatar is gone, is told so after 2 s and not 10.
- **Two regions could own one id**, if it was created again as a child while a region was stopped. If two records of one id ever meet, both are now kept, and `meridian status` and an alert say so. ([journal](one-birth.md))
- **A forced recovery that lost no log entry could undo attachments.** ([journal](census-of-groups.md))
- A claim that was over a cap showed whether a hidden object existed.
- **Connected players lost their avatars** in a long split, on slow servers, or while all their changes were refused. A region now asks every server about a silent session before it counts an absence. ([journal](avatar-expiry.md))
- An object whose id had its home in a stopped region could be refused as `UNAVAILABLE` for the whole outage, after crossing a border elsewhere, or if a writer's first move of it crossed one.
- Just after a change of server, an object could blink when it was attached, and a read or a claim of a held object could be refused.
- A vanished client's avatar could go up to a quarter of its grace early, if it had passed through a stopped region.
- **Riders missed events** at speed or after a jump, and a moving camera missed its own. ([the rule](../docs/reference/protocol.md#events))
- A child was refused as `UNKNOWN_PARENT` if its private parent was sent with the login, or if the answer to its parent's creation overtook the search for that parent. A client that retried a refused or unavailable login could be closed with `AVATAR_GONE`.
- **Hidden objects leaked.** A part that was taken off a hidden group could be sent when the group was published, and a replayed Watch showed whether a hidden object was nearby. So did the time that `NOT_IN_CONTROL` took, which is now at least 250 ms for an object that the player may not see. ([journal](hidden-objects.md))
- **The cap of 8 connections is now for the whole cluster.** A change of threshold is charged for each of them, and pings, fragments and tiny TLS records count against a player's rate. ([guide](../docs/operating/security.md#caps-on-players))
- Thousands of logins into one crowd no longer stall its server. New views wait in line, and logins are told to retry while the line is long.
- A visible object could leave a set and enter again when its viewer changed server, and a version could be sent twice.
- After a forced recovery, a retried change could be told a version that another change had been given.
- **A forced recovery made the cluster lose later changes**, and could leave an object in two regions. Now each id ends in one region or gone. The versions
  of restored objects leap. ([journal](forced-recovery.md))
- After a power cut, `/ready` is 200 on servers that can serve the working regions, even while others wait for an operator.

[The journal](bugs-found.md) has each bug, and what found it. The worst:

- In a large world, each change to what a server mirrors had every other look at all its objects. ([journal](whole-world.md))
- As a split cluster healed, objects that had changed region flickered.
- One lagging feed could stall every server that mirrored it, for up to a minute. ([journal](collapse.md))
- Under heavy overload, clients couldn't get back in, and lost their avatars. ([journal](the-door.md))
- After a blackout, a deleted object could come back into a viewer's set at an older version.
- During a failover, objects could leave and enter the set of a viewer that had changed server.
- An old disk could revive a region that had moved away.
- A garbled command from a peer could be committed, and stop its region for good.
- A client with a long backlog could change server for ever.
- A server that woke from a pause stalled its regions' leaders, and set off elections.
- A server with a damaged label or ledger refused to start, which could keep regions stopped.
- With a million objects a server, one lost link froze every server's viewers for minutes.
- An avatar could expire up to a quarter of its grace early.

## Baseline (e02dc49)

The whole main job on a replicated cluster: regions on Raft with handoff, feeds and mirrors, the
edge index, the client protocol and the Rust SDK, bots, the checker, and the `meridian` command.
