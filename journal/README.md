# The journal

Why Meridian is built as it is. An entry has the problem, the options, the choice and our wrong
guesses. Its figures are those of the commit that it names, or of when it was written; the current
ones are in [docs/testing/benchmarks.md](../docs/testing/benchmarks.md). Start with [the job](the-job.md).

Not every rival was built, so the last column says what each choice rests on.

| entry | what was decided | rivals |
| --- | --- | --- |
| [The job](the-job.md) | The number to watch is sight lag, at its worst. | argued |
| **Keeping the world** | | |
| [Handoff](handoff.md) | One record for each id, which moves through an outbox with its receipts. | argued; the choice is model-checked |
| [Attachments](attachments.md) | A group travels to its new parent with the request, and only views compose places. | argued; the choice is model-checked and measured |
| [Rights](rights.md) | A region judges a change by all that it would do, and a player's attachment ends with its control. | argued; each attack is a test |
| [One birth](one-birth.md) | Every record begins in one place, above its id's earlier lives. Two that meet are both kept. | argued; the choice is simulated |
| [Groups in a census](census-of-groups.md) | Doubtful records stay in their groups, and only verdicts travel. | the old design fails a random test that the new one passes; one rival argued |
| [Stored formats](stored-formats.md) | Old log entries are replayed by a frozen copy of the old rules. | argued |
| [Retries](retries.md) | Each change carries a timestamp, and regions forget by counting, not by the clock. | argued; the choice is measured |
| [Pursuit](pursuit.md) | Regions pass a change on after its object, from the first miss. | simulated |
| [Replication](replication.md) | The Raft library votes and matches logs. Time, the disk and learners are ours. | argued; the choice is measured |
| [Rejoining](rejoining.md) | No replica outlives its process, since a disk may lie. | model-checked |
| [Forced recovery](forced-recovery.md) | The world begins a new epoch, and each home takes a census of its ids. | simulated for versions, argued for the rest; the choice is model-checked |
| [The write path](write-path.md) | Followers apply in batches, a slot has one fsync, and small writers spread out. | measured together; two rivals argued |
| [Partial partitions](partial-partitions.md) | Relay through a third server. | argued |
| [Lost letters](lost-letters.md) | Retries back off for silence, but not for a known loss. | simulated |
| **Serving viewers** | | |
| [Ordering](ordering.md) | A client carries a floor from server to server. | argued; each rule was taken out in turn |
| [Held objects](held-objects.md) | A new server drops what a viewer holds only once every region has spoken. | measured; three rivals argued |
| [The edge index](edge-index.md) | Large cells, with parties of viewers inside them. | measured |
| [Frame encoding](frame-encoding.md) | Updates carry low bits, so one record serves every viewer. | measured |
| [Rationing](rationing.md) | In a crowd, distant objects go by lots in turn, not by priority. | measured |
| [Crowds](crowds.md) | A crowd is split between servers by load, not by area. | measured |
| [A cluster with no room](no-room.md) | Logins are refused once no server has room and a quarter of all steps overrun. | measured against mean load and four other shares |
| [Threads and teams](threads-and-teams.md) | The views have their own thread, and a crowd is dealt out by lot to servers that have measured room. | measured against the old balancer, patches of land, and sending feeds directly |
| [Slow machines](slow-machines.md) | While steps overrun, a server borrows threads, and then gives up viewers. [Threads and teams](threads-and-teams.md) has replaced this. | measured |
| [Overload](overload.md) | Late steps are the signal, and a backlog is taken in pieces. | measured for pushing back, argued for the signal |
| [Backlogs](backlogs.md) | Logins are refused only when rationing fails, and a backlog leaves few receipts. | measured together; two rivals argued |
| [The overload rules](overload-rules.md) | Seven rules on one measure of load, none of which answers slowness with work. | measured against the old rules; one rival built |
| [Control loops](control-loops.md) | There are 33 that react to load, against a goal of 14. Two became one, and no other was shown to be needless. | measured, by switching 21 off in turn |
| [The door](the-door.md) | Arrivals always get a share of the time, and a strained server is sent nobody. | measured step by step, one run each |
| [One beat](one-beat.md) | Servers step together, so that fewer packets wake anyone. | measured |
| [Cold memory](cold-memory.md) | Fetch ahead, and keep each cell on one thread. The tick stays at 100 ms. | measured |
| [What one change costs](cost-of-a-change.md) | Regions and mirrors fetch their memory in bursts, and plain moves have short paths. | measured; four further options are noted |
| [What a crowded viewer costs](crowded-viewers.md) | A held set crosses fronts packed, and a crowded cell is served in few steps. A move costs half as much, and a frame a sixth less. | measured; five rivals built |
| [The socket floor](socket-floor.md) | One thread on epoll, woken every 20 ms. | measured |
| [Sockets](sockets.md) | The kernel gives up on a link after 800 ms. | measured for links, argued for clients |
| [Finding a server](finding-a-server.md) | A client races its attempts. | simulated |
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
| [Events](events.md) | An event is a change that takes no version, and a handoff repeats the last few. | two rivals simulated, the rest argued |
| [Layers](layers.md) | A viewer's threshold and layers are saved on its avatar, and a camera is an avatar that nobody sees. | measured for the index, argued for the rest |
| [Control](control.md) | A holder names its term, and regions check that it is still logged in. | argued; the choice is model checked |
| [When an avatar expires](avatar-expiry.md) | A region's owner asks every server about a silent session, and counts only what they answer. | argued; the choice is simulated and measured |
| [Hidden objects](hidden-objects.md) | Each attached state carries its own layer, and a resumed set drops what is hidden and what is gone at one time. | argued; the choice is tested |
| [Subscriptions](subscriptions.md) | A subscriber is a camera in the middle of a region, with another rule. | argued |
| **Running a cluster** | | |
| [The directory](directory.md) | Three operations, no leases, and nothing waits for it. | argued; the choice is measured |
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
| [Causes of misses](causes-of-misses.md) | Servers record their steps and commits, and the bench infers a late change's way from those. | argued; the choice is measured |
| [Fuzzing](fuzzing.md) | A peer's commands are checked as they arrive. | argued; the choice is measured |
| [Mutants](mutants.md) | Types that carry the proof of a write, and tests where mutants survived. | measured, on a sample |
| [The independent check](independent-check.md) | The truth comes from the writers' side. | argued |

Five pages are lists rather than decisions: [past runs](past-runs.md), [the bugs found](bugs-found.md), with what found each,
[the changes to fault tests](test-changes.md), with a second reader's verdicts, [the check of every promise](check-of-promises.md), and [the attempts to break the fixes](breaking-the-fixes.md) below. [What those fixes cost in the city](cost-of-the-fixes.md) has been measured too.

## The bugs of the last review

A review of d486b28 found most of these, and the attempts to break their fixes found the rest. Each entry says how the bug showed, what caused it, what was done and which test shows it.

| bug | what went wrong | state |
| --- | --- | --- |
| **Lost data** | | |
| [L1](bugs/l1-old-disk-rolls-world-back.md) | One old disk rolls back all three copies. | fixed |
| [L2](bugs/l2-two-votes-in-one-domain.md) | A move puts two of a region's three votes in one failure domain. | fixed |
| [L3](bugs/l3-torn-rewrite-ruins-log.md) | A power cut during a rewrite ruins the log. | fixed |
| [L4](bugs/l4-woken-server-evicts-replacement.md) | A hung server that wakes shuts down its healthy replacement. | fixed |
| [L5](bugs/l5-orders-never-lapse.md) | An order to start a region empty never lapses. | fixed |
| [L6](bugs/l6-earlier-recovery-forgotten.md) | An earlier forced recovery is forgotten. | fixed |
| [L7](bugs/l7-acknowledged-on-one-disk.md) | Changes are acknowledged on one disk. | fixed |
| [L8](bugs/l8-safe-recovery-undoes-deletions.md) | A recovery that loses nothing brought deleted objects back. | fixed |
| [L9](bugs/l9-uncommitted-entries-win.md) | A change that was acknowledged just after a forced recovery lost to entries that were never committed. | fixed |
| [L10](bugs/l10-files-not-synced.md) | Files and folders aren't synced. | fixed |
| [L11](bugs/l11-start-destroys-damaged-log.md) | Starting on a damaged log destroys what was intact. | fixed |
| [L12](bugs/l12-export-drops-revocations.md) | An export reports success, and leaves out a player's revocations. | fixed |
| [L13](bugs/l13-sdks-save-something-else.md) | Two SDKs report success for changes that saved something else. | fixed |
| [L14](bugs/l14-deletion-ignores-term.md) | A deletion ignores the term of control that it names. | fixed |
| [L15](bugs/l15-the-wrong-history-stands.md) | After a restore from a backup, or with a wrong clock, the wrong history can stand. | fixed |
| [L16](bugs/l16-full-disk-ruins-log.md) | A full disk ruined the log, one restart later. | fixed |
| [L17](bugs/l17-restart-undoes-failed-fsync.md) | A restart after a failed fsync left a hole in the log. | fixed |
| [L18](bugs/l18-old-map-hides-domains.md) | A leader with an old map commits in one failure domain. | fixed |
| [L19](bugs/l19-restored-site-meets-later-server.md) | A site that was restored from a backup takes a later server's copy for its own. | fixed |
| [L20](bugs/l20-regions-restored-to-different-moments.md) | Regions that were restored to different moments swallow later changes. | fixed |
| [L21](bugs/l21-export-to-a-pipe.md) | An export to a pipe reports success, and can't be imported. | fixed |
| [L22](bugs/l22-recovery-from-a-test-of-a-backup.md) | A recovery that was forced in a test of a backup passes over the live world. | fixed |
| [L23](bugs/l23-recovery-hides-different-moments.md) | A recovery hides that regions were restored to different moments, and two of them own one object. | fixed |
| [L24](bugs/l24-tested-folder-without-its-ledger.md) | A tested folder that has lost its ledger passes over the live world. | fixed |
| [L25](bugs/l25-wrong-clocks-hide-a-test.md) | Clocks that were once wrong hide a test of a backup. | fixed |
| [L26](bugs/l26-test-gives-up-the-live-world.md) | A test of a backup gives up the live world's own recovery. | fixed |
| **Wrong answers** | | |
| [W1](bugs/w1-flipped-ledger-spreads.md) | One flipped bit in a ledger changes the world's threshold on every server. | fixed |
| [W2](bugs/w2-two-servers-one-id.md) | An old or stale directory gives two servers one id. | fixed |
| [W3](bugs/w3-deleted-parent-stays.md) | A deleted parent stayed in sets, and entered newcomers' sets. | partly fixed |
| [W4](bugs/w4-stale-route-refuses-healthy-object.md) | An object in a running region was refused as `UNAVAILABLE`. | fixed |
| [W5](bugs/w5-refused-term-is-made-later.md) | A change that was refused as `NOT_IN_CONTROL` was made afterwards. | fixed |
| [W6](bugs/w6-forgotten-too-early.md) | `FORGOTTEN` answered changes that were well inside the retry limit. | fixed |
| [W7](bugs/w7-deletion-forgotten-early.md) | A child that was deleted with its parent was forgotten within 30 s. | fixed |
| [W8](bugs/w8-claim-told-wrong-term.md) | A claim that was resent after a recovery was told a version that was not its term. | fixed |
| [W9](bugs/w9-lost-events.md) | Events were lost with no fault, or came without their state. | fixed |
| [W10](bugs/w10-avatars-expire-at-the-wrong-time.md) | Avatars expired too early, too late or never. | fixed |
| [W11](bugs/w11-one-wrong-clock.md) | One wrong clock ended good sessions, or lifted the caps. | fixed |
| [W12](bugs/w12-renewed-token-expires.md) | A token that was renewed in time still ends the session. | fixed |
| [W13](bugs/w13-flicker-in-a-forced-recovery.md) | A recovery that was forced on a cut-off copy lost changes acknowledged after it. | fixed |
| [W14](bugs/w14-busy-scans-refused.md) | Scans were refused with no fault, if there had been many. | fixed |
| [W15](bugs/w15-departed-object-stays.md) | An object that had left a region just before that stopped stayed where it was. | fixed |
| [W16](bugs/w16-short-silence-counts-as-a-stop.md) | A short silence was answered `UNAVAILABLE`. | fixed |
| [W17](bugs/w17-rider-left-in-the-wrong-place.md) | A rider on another rider's load was left behind in the wrong place. | fixed |
| [W18](bugs/w18-a-pause-counts-as-a-stop.md) | A server counted its own pause as a region's stop. | fixed |
| [W19](bugs/w19-config-takes-bad-input.md) | A world's config was silently read as another. | fixed |
| [W20](bugs/w20-child-overtakes-its-parent.md) | A child that passed through a region overtook its parent's news. | fixed |
| [W21](bugs/w21-dropped-for-an-old-place.md) | A child was dropped for where its new parent had once been. | fixed |
| [W22](bugs/w22-refused-before-any-region-has-stopped.md) | A change was refused for an absent child before any region had stopped. | fixed |
| [W23](bugs/w23-parent-and-child-change-places.md) | An object out of sight was sent when it had changed places with its child. | fixed |
| [W24](bugs/w24-refused-for-a-region-that-is-not-needed.md) | A change can be refused for a stopped region that it doesn't need. | partly fixed |
| [W25](bugs/w25-parent-leaves-before-its-last-state.md) | A parent left a subscriber's set too early, and came back. | fixed |
| [W26](bugs/w26-child-on-a-parent-from-before-a-gap.md) | A child was placed on its parent as that was before a gap in the feed. | fixed |
| [W27](bugs/w27-forbidden-for-a-parent-that-may-return.md) | A passenger was forbidden to board a crate on its own vehicle. | fixed |
| [W28](bugs/w28-lost-child-goes-with-its-parent.md) | A child that a snapshot lacked was carried off with its former parent. | fixed |
| **Security** | | |
| [S1](bugs/s1-forged-parents.md) | One player froze other players' views with false parents in a Watch. | fixed |
| [S2](bugs/s2-revoked-layer-in-a-split.md) | A revoked layer stayed open for as long as a split lasted. | fixed |
| [S2](bugs/s2-rider-lands-on-revoked-layer.md) | A rider landed on a layer that the same change revoked. | fixed |
| [S3](bugs/s3-layers-without-a-login.md) | A token without a layer went on seeing that layer. | fixed |
| [S4](bugs/s4-any-web-page.md) | Any web page can read and change the world of `meridian up` or `demo`. | fixed |
| [S5](bugs/s5-strangers-use-up-connections.md) | Strangers with no secret can kill a server, or shut the directory. | fixed |
| [S6](bugs/s6-stowaway.md) | A stowaway had a driver's legal changes refused. | fixed |
| [S7](bugs/s7-unpadded-refusals.md) | The order of two refusals showed that a hidden id was in use. | fixed |
| [S8](bugs/s8-deposed-owner-vouches-for-a-layer.md) | An owner that was cut off kept a revoked layer open. | fixed |
| **Crashes and hangs** | | |
| [H1](bugs/h1-large-entry-sets-off-elections.md) | One large entry sets off elections without end. | fixed |
| [H2](bugs/h2-snapshot-is-one-packet.md) | A snapshot is one packet, and one write. | fixed |
| [H3](bugs/h3-large-scan-never-arrives.md) | A large scan or frame never arrives, and is asked for again for ever. | fixed |
| [H4](bugs/h4-sdks-wait-on-dead-server.md) | The SDKs sit on a dead server for up to 60 s. | fixed |
| [H5](bugs/h5-pinned-parent-freezes-viewer.md) | A distant stopped region froze a healthy viewer's whole set. | fixed |
| [H6](bugs/h6-stuck-views-block-logins.md) | Views that couldn't begin locked players out of healthy regions. | fixed |
| [H7](bugs/h7-neglected-regions.md) | Nobody served the views of a region that had its majority. | fixed |
| [H8](bugs/h8-damaged-log-never-starts.md) | One damaged log file keeps a server from ever starting. | fixed |
| [H9](bugs/h9-bus-frozen-by-stopped-region.md) | Objects in running regions stood still while another region was stopped. | fixed |
| [H10](bugs/h10-neither-refused-nor-answered.md) | Requests that needed a stopped region were neither refused nor answered. | fixed |
| [H11](bugs/h11-viewer-waits-for-ever.md) | A viewer waited for ever, and was told nothing. | fixed |
| [H12](bugs/h12-failing-disk-counts-as-copy.md) | A server with a hung or failing disk still counts as a copy. | fixed |
| [H13](bugs/h13-restart-while-one-is-dead.md) | With one server dead, a restart of another stops their regions. | fixed |
| [H14](bugs/h14-restart-without-directory.md) | After an orderly stop, no player is served while the directory is down. | fixed |
| [H15](bugs/h15-drain-undone.md) | A pause undoes a finished drain. | fixed |
| [H16](bugs/h16-late-report-kills-server.md) | A restarted server exits when a paused etcd wakes. | fixed |
| [H17](bugs/h17-large-watches.md) | A player who saw over 40,300 objects lost its session at any failover. | fixed |
| [H18](bugs/h18-typescript-endless-loops.md) | Two TypeScript calls loop for ever. | fixed |
| [H19](bugs/h19-power-cut-during-forced-recovery.md) | A power cut during a forced recovery leaves the region waiting for the operator. | fixed |
| [H20](bugs/h20-garbage-after-goodbye.md) | A stranger can crash a server that was built with debug assertions. | fixed |
| [H21](bugs/h21-slow-watch-never-arrives.md) | A viewer with a large set and a narrow uplink reconnected for ever. | fixed |
| [H22](bugs/h22-crawling-disk-counts-as-a-copy.md) | A server whose disk crawled still counted as a copy. | partly fixed |
| [H23](bugs/h23-stopped-region-holds-the-handoff-window.md) | Handoffs to a stopped region slowed all of a server's others. | fixed |
| [H24](bugs/h24-pausing-server-puts-refusals-off.md) | A server that kept pausing put a stopped region's refusals off. | fixed |
| [H25](bugs/h25-reads-of-a-stopped-region-starve-the-rest.md) | Reads that waited for a stopped region kept deleted objects in everybody's sets. | fixed |
| [H26](bugs/h26-salvage-needs-a-directory.md) | `salvage` needs a directory, just when there is none. | fixed |
| [H27](bugs/h27-reads-queue-behind-a-stopped-region.md) | A client's reads of running regions queued behind its reads of a stopped one. | fixed |
| [H28](bugs/h28-tested-folder-stops-live-servers.md) | A tested folder makes the live servers exit. | fixed |
| [H29](bugs/h29-recalled-server-feeds-nobody.md) | A server that had been slow for a moment fed no new mirror for 10 s. | fixed |
| **Deadlines, and other promises** | | |
| [D1](bugs/d1-attachments-wait-a-step-at-each-hop.md) | Attachments missed the 250 ms on an idle cluster. | partly fixed |
| [D2](bugs/d2-mutual-attachments.md) | Roots that attach to each other passed on the way. | partly fixed |
| [D3](bugs/d3-overload-freezes-near-objects.md) | Overload freezes near objects for over 5 s. | partly fixed |
| [D4](bugs/d4-reconnection-keeps-deleted-objects.md) | A reconnection kept a deleted object for 360 ms, and two for 480. | fixed |
| [D5](bugs/d5-edge-of-sight.md) | A pair at the edge of sight stays wrong if its writers are at different distances. | tried and failed |
| [D6](bugs/d6-the-concert.md) | The concert misses deadlines at full speed. | open |
| [D7](bugs/d7-smaller-untruths.md) | Smaller untruths. | fixed |
| [D8](bugs/d8-unexplained.md) | Things that were seen and never explained. | partly fixed |
| [D9](bugs/d9-login-dials-only-unfit-servers.md) | A login took a second if none of the three servers that it dialled was fit. | fixed |
| [D10](bugs/d10-misses-as-moves-coincide.md) | A viewer can be late when several moves coincide. | partly fixed |
| [D11](bugs/d11-writer-not-told-of-push-back.md) | A starved server leaves writers unread, and doesn't tell them. | fixed |
| [D12](bugs/d12-held-changes-count-as-overload.md) | Changes that waited for a stopped region made their server refuse logins. | fixed |
| [D13](bugs/d13-parent-outlasts-child-by-a-frame.md) | A subscriber held a parent from outside its area for one frame too long. | fixed |
| [D14](bugs/d14-search-for-an-object-is-slow.md) | The first change to an object whose home had stopped was late. | fixed |
| [D15](bugs/d15-claim-waits-for-a-moving-connection.md) | A claim can be late if the avatar jumps just as the connection moves. | fixed |
| [D16](bugs/d16-stopping-server-keeps-its-regions.md) | A server that was told to stop kept regions that it had just been handed. | fixed |
| [D17](bugs/d17-ancestors-outlast-their-child-by-a-frame.md) | Ancestors from outside a subscriber's area stayed for one frame too long. | partly fixed |
| [D18](bugs/d18-kept-parent-stands-still-after-a-reconnect.md) | After a reconnect in a split, a parent that was shown only later stood still. | fixed |
| [D19](bugs/d19-low-budget-after-a-stalled-writer.md) | A low budget adds its wait to that of a stalled writer. | open |
| [D20](bugs/d20-moves-wait-behind-a-refused-deletion.md) | A vehicle's moves wait behind a deletion that is refused for its cargo. | open |
| **Holes in the tests** | | |
| [T1](bugs/t1-failing-seeds-were-swapped.md) | Failing seeds were swapped, and not fixed. | partly fixed |
| [T2](bugs/t2-checker-overlooks-a-lost-object.md) | The checker passed the loss of an object that it could not trace. | fixed |
| [T3](bugs/t3-excuses-too-wide.md) | The checker's excuses were too wide. | fixed |
| [T4](bugs/t4-faults-missed-old-maps.md) | Replication's random faults never had an old map or a failure domain. | fixed |
| [T5](bugs/t5-tests-that-can-fail-by-chance.md) | Some tests can fail by chance. | fixed |
| **What can't be fixed** | | |
| | [A forced recovery that can lose changes can lose a refusal too](bugs/lost-refusal.md). | impossible |
| | [A narrow link makes a viewer late, and a cluster with no CPU makes no progress](bugs/narrow-link-or-no-cpu.md). | impossible |
| | [After a power cut, a region waits for all three of its servers](bugs/power-cut-waits-for-all.md). | impossible |
| | [A long enough queue of one writer's attachments is late](bugs/queue-of-attachments.md). | impossible |
| | [Two old disks of three can lose a change](bugs/two-old-disks.md). | impossible |
