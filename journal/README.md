# The journal

Why Meridian is built as it is. An entry has the problem, the options, the choice and our wrong
guesses. Its figures are those of the commit that it names, or of when it was written; the current
ones are in [docs/testing/benchmarks.md](../docs/testing/benchmarks.md). Start with [the job](the-job.md).

## The ten that matter most

1. [The edge index](edge-index.md) turns the query round, and keeps each set as a bit mask.
2. [Sessions and views](sessions-and-views.md) are apart, so a teleport needs no new connection.
3. [Handoff](handoff.md) moves one record with its receipts, so an object has one owner and a change is made once.
4. [Ordering](ordering.md) has a client carry one stamp, so its versions never go back.
5. [Rejoining](rejoining.md) trusts no restarted disk, so an old one can't undo a change.
6. [One identity](identity.md) lets an operator say which cluster is the true one, so no server guesses.
7. [Attachments](attachments.md) own a group as one thing, so a border can't split a bus.
8. [Threads and teams](threads-and-teams.md) share a crowd among servers without moving ownership.
9. [Predicted updates](predicted-updates.md) send only what a client could not have guessed, encoded once for its neighbours.
10. [Simulation](simulation.md) runs the real logic under faults, in virtual time.

[The bugs' stories](bugs/README.md) have a folder of their own.

## Every decision

Not every rival was built, so the last column says what each choice rests on.

| entry | what was decided | rivals |
| --- | --- | --- |
| [The job](the-job.md) | The number to watch is sight lag, at its worst. | argued |
| **Keeping the world** | | |
| [Handoff](handoff.md) | One record for each id, which moves through an outbox with its receipts. | argued; the choice is model-checked |
| [Handoff windows](handoff-windows.md) | Each pair of servers has a window, and nothing walks all lanes. | measured on a busy machine |
| [Parents and children](parents-and-children.md) | A view places a child only when both agree, and a lost child leaves with its parent. | simulated |
| [Respawns](respawns.md) | Each state names the version of its creation, so a new life is a leave and an enter. | simulated |
| [Attachments](attachments.md) | A group travels to its new parent with the request, and only views compose places. | argued; the choice is model-checked and measured |
| [Rights](rights.md) | A region judges a change by all that it would do, and a player's attachment ends with its control. | argued; each attack is a test |
| [A game's own rules](a-games-rules.md) | Owners, reserved fields and parcels are judged at the commit. | argued; the choice is measured |
| [Outfits](outfits.md) | An outfit is a value of its avatar. | argued; the choice is measured |
| [Calls and messages](calls.md) | They go from front to front, at most once, and touch no disk. | argued; the choice is measured |
| [One birth](one-birth.md) | Every record begins in one place, above its id's earlier lives. Two that meet are both kept. | argued; the choice is simulated |
| [Groups in a census](census-of-groups.md) | Doubtful records stay in their groups, and only verdicts travel. | the old design fails a random test that the new one passes; one rival argued |
| [Private properties](private-properties.md) | They are no part of the state that viewers are sent, and take no version. Also conditions and locks. | argued; planted leaks are caught |
| [Finding objects, and instances](instances.md) | A find is opened everywhere and then walked. A pin is in the avatar's record, which each creation reads. | measured; the rivals were argued |
| [A fair rollback](fair-rollback.md) | What has changed owner is spared, and a filter goes by the file and the world. | argued |
| [A faster tick](faster-tick.md) | A viewer's wish is one more bound on the tick that distance already shortened. | argued |
| [Deals](deals.md) | A trade is pledged in each record, and decided in one. The servers run it, and no SDK does. | measured; the rivals were argued |
| [One gate](one-gate.md) | The one way for writes, deals that wait their turn, and where outcomes live. |
| [A journal of edits](edits.md) | A region lists what each step has done to its records, in its own state. A cursor is a stamp and a number. | measured; the rivals were argued |
| [Stored formats](stored-formats.md) | Old log entries are replayed by a frozen copy of the old rules. | argued |
| [An export of one instant](one-instant.md) | Owners pause for one round trip, and mark their regions. | three rivals argued; the choice is tested |
| [Restoring an area](restoring-an-area.md) | A region deletes a group only if that still stands in the area. | argued; the choice is measured |
| [The speed of an import](import-speed.md) | Answers are awaited in order, and objects are sorted through files. | measured |
| [Retries](retries.md) | Each change carries a timestamp, and regions forget by counting, not by the clock. | argued; the choice is measured |
| [Pursuit](pursuit.md) | Regions pass a change on after its object, from the first miss. | simulated |
| [Work across regions in an overload](pursuits-in-an-overload.md) | A pursuit is repeated, and not given up. | no gain was measured |
| [Replication](replication.md) | The Raft library votes and matches logs. Time, the disk and learners are ours. | argued; the choice is measured |
| [Rejoining](rejoining.md) | No replica outlives its process, since a disk may lie. | model-checked |
| [Seats](seats.md) | After an orderly stop, the directory hands a server's votes to its next process, once. | three rivals argued; the choice is tested with random faults |
| [Damaged logs](damaged-logs.md) | Each copy is judged by itself, and kept only if it has provably lost nothing. | argued; the choice is tested with random damage |
| [Room for the log](room-for-the-log.md) | Regions that need the oldest file save themselves afresh. A full volume's log is packed before a start. | measured; the rivals were argued |
| [Trying to break logs, upgrades and exports](breaking-logs-upgrades-and-exports.md) | The margin of a cut grows on an uneven cluster, and both kinds of formats 4 and 5 open. | tested on real processes |
| [Upgrades](upgrades.md) | A server converts nothing until no older one runs, and most run its release. | argued |
| [Fitting into etcd](etcd-capacity.md) | Long lists leave the reports, and history lasts a minute. | measured |
| [Forced recovery](forced-recovery.md) | The world begins a new epoch, and each home takes a census of its ids. | simulated for versions, argued for the rest; the choice is model-checked |
| [The write path](write-path.md) | Followers apply in batches, a slot has one fsync, and small writers spread out. | measured together; two rivals argued |
| [Fewer packets from Raft](fewer-packets.md) | An owner's regions share two followers, and a step has one entry unless a client waits. | measured |
| [Packets by kind](packets-by-kind.md) | What has time to spare shares a packet. | simulated |
| [The second slot](the-second-slot.md) | It stays, since one slot costs distant players about 10 ms. | measured, in single runs |
| [Stalls under faults](stalls-under-faults.md) | A stuck link is bypassed, and a repair moves few copies. | traced |
| [Short moves](short-moves.md) | Plain moves are rows of bits, and a player's own has a short path. | measured |
| [A host's turn](a-hosts-turn.md) | Entries that clients wait for go first, and long jobs go in parts. It lists what is still in one piece. | measured |
| [Starved hosts](starved-hosts.md) | The pacemaker finds a starved host out, and its turns take one packet meanwhile. | simulated |
| [Long turns](long-turns.md) | Followers apply entries by a count of their work. | measured |
| [The routing table](routing-table.md) | Owners say what they own, and quiet feeds say nothing. | argued; the choice is measured |
| [One locator](one-locator.md) | A track has one state, and one way to find what it seeks. | argued; the choice is simulated |
| [Known losses](known-losses.md) | A batch is lost only once a later one has been answered. | simulated against one reliable channel |
| [Partial partitions](partial-partitions.md) | Relay through a third server. | argued |
| [Lost letters](lost-letters.md) | Retries back off for silence, but not for a known loss. | simulated |
| **Serving viewers** | | |
| [Ordering](ordering.md) | A client carries a floor from server to server. | argued; each rule was taken out in turn |
| [Running stamps](running-stamps.md) | Stamps run on at the steady clock's pace, and follow only the agreed time of day. | simulated; two rivals argued |
| [Held objects](held-objects.md) | A new server drops what a viewer holds only once every region has spoken. | measured; three rivals argued |
| [The edge index](edge-index.md) | Large cells, with parties of viewers inside them. | measured |
| [Frame encoding](frame-encoding.md) | Updates carry low bits, so one record serves every viewer. | measured |
| [Predicted updates](predicted-updates.md) | Clients keep lists of moving objects, with a predictor for each. | measured |
| [Neighbourhoods](neighbourhoods.md) | Neighbours take one turn, with a word for each object. It halves the bytes, and costs CPU unless they are dressed. | measured |
| [Districts](districts.md) | Sixteen cells share predictors, and a row of viewers touches less memory. | measured |
| [Where the concert tips](where-the-concert-tips.md) | Late pools wake threads that only wait for cores. Lots beat patches in short runs. | measured, in single runs |
| [Smooth motion](smooth-motion.md) | A glide keeps the pace of its object's versions. | modelled |
| [Pacing](pacing.md) | A client reports the frames that its game has taken. | measured, one run each |
| [Merging at the writer](merging-at-the-writer.md) | Without credit, an SDK keeps only each object's newest move. | measured in small, invalid runs |
| [Rounds](rounds.md) | A slow server does one bounded round at a time, with handshakes last. | simulated, and measured in single runs |
| [No slack from timing](no-slack-from-timing.md) | Five shorter waits between the beat and the socket gained nothing at full speed, and none was kept. | measured |
| [Stolen CPU](stolen-cpu.md) | A host measures what it is denied, and a server that lags for that gives its work away. The host no longer goes first. | simulated, with four rivals |
| [The first seconds of a squeeze](sudden-squeezes.md) | Views write no frames for a front that has not come back, and clients are warned at once. | simulated |
| [Hiccups and late steps](late-steps.md) | Two faults were fixed, but distant players have lost 10 ms of slack. | measured |
| [A rush of logins](rush-of-logins.md) | Handshakes take spare time, and don't count as load. | measured |
| [The shell around the views](the-shell.md) | Local views are polled on news, and step when their feeds have come. | measured, one run each |
| [Landing the crowd](landing-the-crowd.md) | Which of the crowd's prototypes went in, and where the concert's time goes. | measured, mostly in single runs |
| [The engine's cost](the-engines-cost.md) | Nine small changes take a tenth off a crowd's frame. The rest is spread thin. | measured, on a busy machine |
| [A second look at the engine](the-engines-second-look.md) | Where a frame goes, stage by stage. Another 5 to 7% comes off, and no cut halves it. | measured, on a busy machine |
| [Fewer instructions in a frame](fewer-instructions.md) | 3 to 7% comes off a frame, and a fifth with outfits. Narrower rows would gain only 7%. | measured, on a busy machine |
| [The start of motion](the-start-of-motion.md) | The promise has a crowd sent every change until it has made 15,000. The rest of the leap is smaller. | measured, on a busy machine |
| [The owner's thread](the-owners-thread.md) | Light records' moves are not appraised, and a move looks only at the mirrors near its cell. | measured |
| [Runs of moves](runs-of-moves.md) | A run of plain moves finds each record once, and a large snapshot is restored in parts. | measured |
| [The concert on separate machines](the-concert-on-separate-machines.md) | With two dozen helpers the run is valid, and the views never settle. | one run |
| [A crowd of 50,000](fifty-thousand.md) | Dressed, it stalls at 17,000 logins, with the machine two thirds idle. | one run |
| [Getting a dressed crowd in](dressed-crowds.md) | Eight kinds of work went by the attached objects, and now go by their wearers. | measured, mostly in single runs |
| [The concert at the edge](the-concert-at-the-edge.md) | Where a crowd's time goes, and how many fans one machine holds. | measured, mostly in single runs |
| [No cliff](no-cliff.md) | Pools borrow threads only from spare cores, and late steps stay short. | argued; the choice is measured |
| [Handing frames over](hand-over.md) | Frames go to the front as they are written. | simulated |
| [One measure of capacity](one-measure-of-capacity.md) | Seats follow the CPU that a server gets, a team has room for a death, and a rush gets in as fast as its team has time for. | simulated, and measured in single runs |
| [One planner](one-planner.md) | A crowd's team and patches follow from counted seats, and from no measure of time. | simulated, and measured in single runs |
| [Patches](patches.md) | A crowd is cut along a curve, and only a crowd gets helpers. | measured against lots, in runs that were all late |
| [Needless helpers](needless-helpers.md) | A server asks for help by its count of viewers. | traced |
| [Rationing](rationing.md) | In a crowd, distant objects go by lots in turn, not by priority. | measured |
| [Featured objects and less detail](less-detail.md) | Both only say what is in a viewer's near list. | argued; the choice is measured |
| [Crowds](crowds.md) | A crowd is split between servers by load, not by area. | measured |
| [A cluster with no room](no-room.md) | Logins are refused once no server has room and a quarter of all steps overrun. | measured against mean load and four other shares |
| [Threads and teams](threads-and-teams.md) | The views have their own thread, and a crowd is dealt out by lot to servers that have measured room. | measured against the old balancer, patches of land, and sending feeds directly |
| [Slow machines](slow-machines.md) | While steps overrun, a server borrows threads, and then gives up viewers. [Threads and teams](threads-and-teams.md) has replaced this. | measured |
| [Overload](overload.md) | Late steps are the signal, and a backlog is taken in pieces. | measured for pushing back, argued for the signal |
| [Backlogs](backlogs.md) | Logins are refused only when rationing fails, and a backlog leaves few receipts. | measured together; two rivals argued |
| [The overload rules](overload-rules.md) | Seven rules on one measure of load, none of which answers slowness with work. | measured against the old rules; one rival built |
| [Control loops](control-loops.md) | There are 34 that react to load, against a goal of 20. Nine of them read one policy. | measured, by switching 21 off in turn |
| [The door](the-door.md) | Arrivals always get a share of the time, and a strained server is sent nobody. | measured step by step, one run each |
| [One beat](one-beat.md) | Servers step together, so that fewer packets wake anyone. | measured |
| [Cold memory](cold-memory.md) | Fetch ahead, and keep each cell on one thread. The tick stays at 100 ms. | measured |
| [What one change costs](cost-of-a-change.md) | Regions and mirrors fetch their memory in bursts, and plain moves have short paths. | measured; four further options are noted |
| [What a crowded viewer costs](crowded-viewers.md) | A held set crosses fronts packed, and a crowded cell is served in few steps. A move costs half as much, and a frame a sixth less. | measured; five rivals built |
| [Reopening a fan](reopening-a-fan.md) | A floor says that its viewer was crowded, and arrivals share encoded states. Distant objects can't wait for their turn. | measured in single runs; the plan argued |
| [The socket floor](socket-floor.md) | One thread on epoll, woken every 20 ms. | measured |
| [Cheaper fronts and bots](cheaper-sockets.md) | A front with no slack shares short batches, and witnesses decode after the run. The kernel's part is at its floor. | measured |
| [Threads wait while cores are idle](idle-cores.md) | The late concert waits on run queues. Choosing where a pool wakes its hands made it worse, and was removed. | measured |
| [The steady concert](the-steady-concert.md) | Long frames are not copied, and rows share a rush's tracks. The steady cost is as it was, and huge pages failed again. | measured, mostly in single runs |
| [A bot's TLS records](a-bots-records.md) | Bots take their keys from rustls, and servers don't. | measured |
| [The fronts' CPU](the-fronts-cpu.md) | rustls seals the records, though our own code was 4% cheaper. jemalloc saves memory. | measured |
| [Sockets](sockets.md) | The kernel gives up on a link after 800 ms. | measured for links, argued for clients |
| [Finding a server](finding-a-server.md) | A client races its attempts. | simulated |
| [Sleeps and remounts](sleeps-and-remounts.md) | An SDK replaces a connection that it has not heard for a minute, and never sends a login that was cancelled. | argued; each fault has a test |
| [Takeovers](takeovers.md) | A view tells its session of a newer login, and that session takes no more requests. | argued; the choice is simulated |
| [Engines](engines.md) | The C library runs the Rust SDK on a thread, and the game polls its own copy of the set. | measured for decoding, argued for the rest |
| [Three seconds](three-seconds.md) | A deaf leader is ignored, and a crowd is hurried after a failure. | argued; the choice is measured |
| [Sessions and views](sessions-and-views.md) | Any server holds a client's connection, and its view runs where the land is mirrored. | measured against the old design; two rivals argued |
| [Players who are far away](distance.md) | How distance broke the deadlines, what separate sessions and views gained, and what still misses. | measured |
| [The held set](held-set.md) | A view that moves is told what the client holds, and doesn't send it again. | measured |
| [Socket moves](socket-moves.md) | The socket follows the view where it can, since relaying costs a fifth more. | measured |
| [The tick](tick.md) | Each viewer's tick is fitted to its round trip. | measured |
| [Arrivals](arrivals.md) | New views wait in line, so that a crowd's logins don't stall its server. | argued; the choice is measured |
| [Real networks](real-networks.md) | The nearest objects get a frame of their own, and operators widen TCP's first window. | measured, mostly one run each |
| **What a world is made of** | | |
| [Extras](extras.md) | All the new state is behind one pointer in an object's data. | argued; the choice is measured |
| [Properties](properties.md) | The view finds what changed, by comparing. | argued; the choice is measured |
| [Replayed moments](replayed-moments.md) | Extra frames replay the commits behind events, and each child in them needs proof of its tie. | simulated, two rivals argued |
| [Events](events.md) | An event is a change that takes no version, and a handoff repeats the last few. | two rivals simulated, the rest argued |
| [Layers](layers.md) | A viewer's threshold and layers are saved on its avatar, and a camera is an avatar that nobody sees. | measured for the index, argued for the rest |
| [Feed leases](feed-leases.md) | A mirror asks a region whether it has missed anything, and trusts the answer for 300 ms from the asking. | simulated; three rivals argued |
| [Control](control.md) | A holder names its term, and regions check that it is still logged in. | argued; the choice is model checked |
| [When an avatar expires](avatar-expiry.md) | A region's owner asks every server about a silent session, and counts only what they answer. | argued; the choice is simulated and measured |
| [Hidden objects](hidden-objects.md) | Each attached state carries its own layer, and a resumed set drops what is hidden and what is gone at one time. | argued; the choice is tested |
| [Subscriptions](subscriptions.md) | A subscriber is a camera in the middle of a region, with another rule. | argued |
| **Running a cluster** | | |
| [The directory](directory.md) | Three operations, no leases, and nothing waits for it. | argued; the choice is measured |
| [One identity for a cluster](identity.md) | The directory alone judges a folder, and a caller is dialled back. | argued; the choice is measured, and played at random |
| [Mistakes against that identity](identity-check.md) | A folder counts its seconds of work, so that an old copy can't take its name. | argued; the choice is played on real processes |
| [Liveness](liveness.md) | Partners watch each other, and announce a death. | simulated, and measured on six servers |
| [The redesign, measured](the-redesign-measured.md) | A late step's load is divided by the beats that it served. | three pairs of runs; one run for each variant |
| [One verdict on health](one-verdict.md) | CPU, disk and network are each compared with the peers'. | simulated |
| [Placement](placement.md) | Mend the blocks, and cut afresh only when they get ragged. | measured |
| [Planned moves](planned-moves.md) | Regions, copies and viewers move a few at a time, and commands are passed on. | measured step by step, one run each |
| [Carrying on](carrying-on.md) | A planned change of owner sends no snapshots. | argued; the choice is simulated |
| [Failover in a crowd](failover.md) | Mirrors carry on when an owner fails, new helpers share their slices, and the faster follower takes over. | slices measured; the rest simulated, and run five times |
| [Rushes](rushes.md) | A teleport drops a set without searching the mirror, a slow owner cedes early, and moves wait for their slices. | argued; the choices are measured, one or two runs each |
| [Separate machines](separate-machines.md) | Only busy servers give up regions, snapshots are paced, and a large crowd's owner only feeds. | argued; the choice is measured |
| [Collapse](collapse.md) | A lost delivery is sent again, heirs take a slow server's clients, and nothing looks at all the withheld. | argued; the choice is measured |
| [A crowd's feed](feed-tree.md) | Helpers share their events and pass them on in a tree that keeps nothing. New ground comes in slices. | measured against pages; topics argued |
| [The whole world](whole-world.md) | Distant regions look only at their landmarks, and a slow cluster mirrors no more than it must. | measured; three rivals argued |
| [Security](security.md) | A player's token names the ids that it owns. | argued; the cost of TLS is measured |
| [Token keys](token-keys.md) | Whatever may be a public key is never taken for a secret. | argued; each form is a test |
| [Hostile players](hostile-players.md) | Caps are on by default, one server adds up each player's rate, and no player enlarges a mirror. | argued; the choice is measured |
| [Observability](observability.md) | The logic keeps plain numbers, which are copied out. | argued; the choice is measured |
| [The inspector](inspector.md) | The page asks every server, and draws pixels. | measured for drawing, argued for the rest |
| [The example world](example-world.md) | Its service runs in the visitor's browser, and its buttons in the demo's own process. | argued |
| **Knowing that it works** | | |
| [Checking](checking.md) | A text history, checked pair by pair at every instant. | estimated; the choice is measured |
| [Simulation](simulation.md) | Many small runs of the real logic, in virtual time. | argued; the choice is measured |
| [Checking attached objects](exact-checking.md) | The history reports each state that depends on other objects, and the checker verifies it. | the first design was measured against the second |
| [Hostile players in the simulator](hostile-simulation.md) | Players improvise from the true world, the retry limit is shortened, and secrecy is tested in turns. | argued; the choice is measured |
| [Known failures](known-failures.md) | Bugs are planted by patches. Its way of replacing seeds [has been undone](bugs/t1-failing-seeds-were-swapped.md). | argued |
| [Simulated overload](simulated-overload.md) | Work has a price from a real profile, and each client stands for hundreds. | argued; the prices are measured |
| [Aiming faults](aimed-faults.md) | Scripted scenarios, rehearsed once without the fault. | argued; the choice is measured |
| [Bots](bots.md) | One conductor, workers of one kind each, and a proxy for partitions. | argued |
| [The scoreboard](scoreboard.md) | One fixed list of runs writes the page of results. Faults get more workers, and slowed time slows threads too. | argued; the choices are measured |
| [A load like real people's](lifelike-load.md) | A model of a person follows each script's route, and makes its moves as they are played. | argued; the choice is measured |
| [Hindered links](hindered-links.md) | One loopback address for each pair of servers, and real TCP pushes back on a narrow link. | argued; the choice is measured |
| [A quarter of the world on separate machines](packets-on-separate-machines.md) | Pings tell when a network is full, and bots can run beside their servers. One run in seven was valid. | measured |
| [A bench for the whole world](benching-the-whole-world.md) | The checker and the conductor each fit one small machine. | argued; the choice is measured |
| [The whole world on separate machines](full-size.md) | Both tries missed. They found a crash, starved links, and a team that grew without bound. A real loss of power lost nothing. | measured |
| [Why the full-size city moved its views](the-city-at-rest.md) | The coordinator moved regions onto small machines, which took that for a rush. A rush now goes by avatars, and the coordinator by seats. | inferred from one run, and simulated |
| [The full size, again](the-full-size-again.md) | Where the time goes in three more runs. The city missed one deadline in 900, and then one in 14 on worse machines. Nine in ten misses go through machines that lose CPU. | measured |
| [Evening a team out](evening-a-team-out.md) | Moves that aren't pressing are paced by the size of their sets, so a returning server makes nobody late. | measured |
| [Views that settle](views-that-settle.md) | Only a wrong patch is put right, and a team evens itself out as fast as its slack allows. | measured |
| [The full size in slowed time](the-full-size-in-slowed-time.md) | With the crowd's owner killed it misses 724 deadlines, all as that server returns. | measured in one run |
| [The full size, with seats](the-full-size-with-seats.md) | Where the time goes in two more runs. On equally robbed machines the city misses a seventh as many deadlines, and is still invalid. | measured in single runs |
| [Crowds, measured again](crowds-measured-again.md) | A concert's failover is clean on a fast machine, and takes 5 to 7 s on a slower one. What stands in the way of each goal. | measured |
| [Overdue beats](overdue-beats.md) | A step serves the most overdue viewers while it has time, and none is faked. Having distant objects give way sooner failed. | measured in single runs |
| [The line for first frames](the-line.md) | Displaced views go first, a move by choice waits for an invitation, a client dials one server, and answers wait for a late frame. | measured in single runs |
| [A crowd's failover](a-crowds-failover.md) | A busy server no longer hastens its crowd after a failure. | measured in single runs |
| [The packets that are left](packets-that-are-left.md) | Half of a server's packets with its peers are worth about 3% of a core, and stay. Heartbeats to idle peers are spread and bounded. | estimated, and simulated |
| [Fewer packets between distant servers](distant-servers.md) | A teleport asks only the regions that it needs, and the addressee watches a sparse stream. | simulated |
| [Where the time goes at full size](where-the-time-goes.md) | The city is late through a tail of slow machines, whose work moves too late. The concert is late throughout. Nothing was lost. | measured |
| [A rig for machines that carry few packets](the-rig.md) | Bots' packets cross in batches with a fixed delay, crowds have machines of their own, and the bench seats the machines itself. | measured |
| [Cheaper bots](cheaper-bots.md) | They take about 80% of the CPU that they did, against a goal of 65%. Most of the rest is the kernel's. | measured |
| [Causes of misses](causes-of-misses.md) | Servers record their steps and commits, and the bench infers a late change's way from those. | argued; the choice is measured |
| [Fuzzing](fuzzing.md) | A peer's commands are checked as they arrive. | argued; the choice is measured |
| [Mutants](mutants.md) | Types that carry the proof of a write, and tests where mutants survived. | measured, on a sample |
| [The independent check](independent-check.md) | The truth comes from the writers' side. | argued |
| [Stories of open bugs](stories-of-open-bugs.md) | An open bug gets a test that fails for its own reason, or a command that shows it. | measured |
| [Contradictions](contradictions.md) | Where two documents disagreed, the wrong one is mended, and no promise is weakened to fit a bug. | argued |
| [The manual](the-manual.md) | It is shortened by saying each fact once, and not by compressing sentences. | argued |

## Records

| page | what it lists |
| --- | --- |
| [Stored things](stored-things.md) | Every kind of stored thing against every path that it takes, with the test of each pair. |
| [Past runs](past-runs.md) | Benchmarks of earlier versions. [What the fixes of 0.1.0 cost](cost-of-the-fixes.md) has its own page. |
| [What the fixes since 0.2.0 cost](cost-of-the-fixes-since-0.2.md) | The city against 0.2.0, on a busy host and a quiet one. |
| [What the fixes of 0.2.0 cost](cost-of-0.2-fixes.md) | The city and the fleet against 0.1.0, on a busy host and a quiet one, and exports under load. |
| [Release 0.2.0, measured](release-0.2-measured.md) | Every closing run against 0.1.0, and what got worse. |
| [Release 0.3.0, measured](release-0.3-measured.md) | The city against c9aa2778, e02dc49 and Colyseus, and what the scoreboard lacks. |
| [What 0.3.0 missed](what-0.3-missed.md) | Each goal that was not met, or not shown. |
| [Checking release 0.3.0](release-0.3.md) | Old programs, old worlds, installing, and fresh seeds. |
| [Before 0.1.0](before-the-first-release.md) | What changed between the versions that came before the first release, and their formats. |
| [The bugs found](bugs-found.md) | Early bugs, with what found each. |
| [Changes to fault tests](test-changes.md) | Each change, and whether a second reading found it as strict. |
| [The check of every promise](check-of-promises.md) | What was run from outside, with [a verdict for each promise](verdicts.md). |
| [The independent check of 0.2.0](check-of-0.2.md) | Every run from outside, and a verdict for each new or changed promise. |
| [A check of 157 promises](check-after-0.2.md) | A verdict for each, after the first fixes since 0.2.0. |
| [The check of 0.3.0](the-check-of-0-3.md) | A verdict for each promise, and the result of each script that once showed a bug. |
| [One plan for a rollback](one-plan-for-a-rollback.md) | What `--replace` spares, where its plan is kept, and how a repeat finishes it. |
| [Full windows](full-windows.md) | Each kind of request at its largest, against a region of 70,000 objects. |
| [Narrower excuses](narrower-excuses.md) | What the checker no longer lets through, and where it accepts more. |
| [Breaking the fixes](breaking-the-fixes.md) | New cases that were aimed at each fix. |
| [Breaking the fixes of losses](breaking-the-fixes-of-losses.md) | A soak of 300 exports under faults, and attempts on eleven other fixes. |
| [Breaking the fixes of wrong answers](breaking-the-fixes-of-wrong-answers.md) | A second reading of the changed checks, an outside check, and an attempt on each fix. |
| [Breaking the crowd's changes](breaking-the-crowds-changes.md) | Dense crowds, the outside checker, killed folders of c9aa2778 and the town's reloads. |
| [Breaking the economy and rounds](breaking-the-economy-and-rounds.md) | Deals, private properties, locks, squeezed servers, bookings and bursts of attachments, on real processes. |
| [Breaking the journal and instances](breaking-the-journal-and-instances.md) | The journal of edits, pins, finds, rollbacks and starved servers, on real processes. |
| [Breaking views and leases](breaking-views-and-leases.md) | New cases for leases, stamps, lost children and respawns, and verdicts on the changed checkers. |
| [One gate](one-gate.md) | The one way for writes, deals that wait their turn, and where outcomes live. |
| [Floors name their history](floors-name-their-history.md) | How a resumed session finds out that its site was put back, without clocks. |
