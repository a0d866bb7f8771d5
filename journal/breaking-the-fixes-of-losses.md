# Breaking the fixes of losses

A model that wrote none of these fixes tried to break them, on real processes and going by the guides. The program was built from 6a9281d3, and the controls ran c9aa2778.

**It found no loss.** It found one stop that needs an operator, one test check that had become weaker, two ways in which the town could still lock a cup, and three small faults. The check and one of those ways are fixed.

## The soak of exports (L200)

**The world.** Four servers held four regions, with 10,000 standing objects of 900 bytes, a fifth of them children. A region took six or seven pages. Every server was killed once before the first export, and so had read its copies from its own snapshots.

**The writers.** Six made one change at a time: creations, children, new parents, border crossings, owners, and deletions of objects and groups. Half of their creations used an id again, if one was free. A seventh set parcels and bans. An eighth kept changing a property of the standing objects.

**The faults.** A proxy read the export's pages. After a random number of them it held the next requests back, and the owner of an unfinished region was killed, restarted, drained, killed and wiped, or killed along with another server. The requests went on once an owner had changed. About one export in five was not held back.

**The check.** An export had to have each standing object once, with its parent, place and data. For each of the seven writers it had to have exactly one state that the writer's objects had had, and all seven states had to have held at one instant.
Each whole file was then imported into a fresh world. That world's own export had to be the same, but for versions.

| program | seeds | exports | met a change of owner mid-read | whole, and imported | failed with an error | wrong |
| --- | --- | --- | --- | --- | --- | --- |
| fixed | 20012 to 20015 | 200 | 158 | 200 | 0 | 0 |
| c9aa2778 | 20012 | 30 | 27 | 29 | 0 | **1** |
| fixed, harsher | 20016, 20017 | 100 | 91 | 100 | 0 | 0 |
| c9aa2778, harsher | 20016 | 50 | 46 | 33 | 0 | **17** |

An export met a change if a region had given some pages and not its last, and the servers then named another owner for it. Those that were not held back are never counted, though some may have met one.
The first 200 had 64 kills, 50 restarts, 34 drains, 23 wipes and 29 double kills. Servers installed 273 snapshots, and groups crossed 31,257 borders. A seed fixes the faults and the changes, but not their timing.

**The first control was weak.** Copies differ in order only by the records that change while a snapshot is being encoded, and the first load changed few. The harsher one has two more writers that rewrite the standing objects' data without a pause. The old program's wrong files lacked up to 325 objects, and had up to 334 twice.

**Not reached.** No export had to begin again with a new cut, and none failed, so the soak says nothing of those two paths. It had no avatars, and no TLS for clients.

**False starts.** Earlier runs were thrown away for faults of the script: its clients ignored redirects and so held a drain up, its proxy didn't join the parts of long pages, and its fresh servers lacked a secret. No export in them was wrong.

## The other fixes

| fix | what was tried | outcome |
| --- | --- | --- |
| L140 | 8 orders of events during a slow import, each in a world upgraded from c9aa2778 and from 0.2.0. The parent's id went to a lookalike in the same place, to an object in another region, to a child, or to an avatar. The middle of three ids was taken. All servers restarted meanwhile. The parent only moved away, or moved away and back. Once, a slow `--replace` met a kill. | No child hung on a stranger, and each taken id was named. A parent that had only moved got its child. |
| L60 | `--replace` in the same two worlds, with a file from before the upgrade and one from after, twice over, and against a lookalike. | No lookalike was touched. Carried objects were fetched, except with 0.2.0's file, where they were named. |
| L90 | The drill's recipe as typed, on upgraded folders. Two restores at once. A directory from a backup, then a power cut, then the guide's way to empty it. | One of the two restores won. A directory with a ledger was refused both times, and the emptied one gave every object back. |
| L201 | An upgrade of three hosts on one machine: with the changelog's step, without it, and without it under five power cuts. Then a fourth server, and domains given one by one. | The step kept three copies. Without it there was one, as `status` said, and three again at the end. None of 22,137 acknowledged objects was lost. |
| L202 | 5 replacements of all three servers, gated only by `/ready`, under writes: with SIGKILL, under the same names, and with the newcomer restarted, the directory killed, or the directory lost and restored meanwhile. A drain that was undone and repeated, and a power cut right after its folder was deleted. 9 rolling restarts, and 5 stops of all servers within 2 s. | None of the 15 newcomers was ready while a region lacked a copy, and nothing was lost. All 24 of the last stops exited with 0. But see the stop below. |
| L203 | Another program's key that expired with its lease, one that is not text, and `/meridian0` put and deleted just before all servers restarted. An upgrade from c9aa2778. An etcd with client certificates, set up by the guide's variables. | Each history was still there after 100 s. Compaction began again once the owner had compacted. Over TLS, an etcd of Meridian's own was compacted, and `status` warned at 10 of 16 MiB. |
| H200 | Two true servers were halted by a stray folder, and then 8 sequels: the stray one was given the right directory, at its own address or another; an empty or the true folder took its name; a power cut came before or after it was judged; the file `passed-over` was deleted; the directory was lost. | The halt ended in all 8. In the first two, regions then waited for a third server, as after any power cut. With c9aa2778's folders, 3 tries brought no halt about. |
| S74 | 5 suspends of 3 to 36 s, 3 of them of the region's owner. The old session had queued a change and a deletion, and a service a read. | Nothing was changed, and the read got no answer. At c9aa2778 the old session deleted the object in the first 4, and the script broke in the fifth. |
| S200 | 10 starts without a key, with IPv6, a user name in the URL, a name that begins like loopback, and only `--operator-key`. HAProxy before `meridian up`, in TCP and HTTP mode, from another network namespace. | The 8 public ones were refused, and the 2 private ones were not. Both proxied clients got 403. |
| S201 | The admin port from another namespace, over IPv4 and IPv6, with a relay that recorded three commands. 9 forms of `exp` and `nbf`. A new key and SIGHUP. The modes of new files. Plain etcd with 7 commands. | Operators' paths answered 403, and no token crossed the link. Times in smaller units were refused, the old key stopped working, and others can read no data or secret. All 7 commands refused. |
| W203 | 7 runs of 6 scripts: an avatar that grows from 1 mm to 500 m, also with `--no-caps`; one that spawns late; a rocket; two changing giants; and a player's object of 30 m. | All were played, and no promise was broken. |

The systemd unit was only read, and checked with `systemd-analyze verify`. No real machine was suspended: a preloaded library held the monotonic clock back.

The changelog was compared with these fixes' changes to the guides and flags. Each break that was found has its upgrade step.

## Two later fixes

These ran on 4d393e22.

**W47's forgotten pauses held.** Four viewers waited while the site was put back and then restarted 14, 15 or 16 more times, which is about as many pauses as a region keeps. Another site had been restarted 18 times before the copy. All 16 sessions were closed.
With nothing put back, all 8 sessions resumed: after 8 restarts, and after 2 that followed 18 earlier ones.

**W202's unanswered claim had two gaps.** The town's own `Player` ran in Node, and reloaded during a claim in five ways, four times each. Before the fix all 20 cups stayed locked.

| the reload | cups locked with the fix, in two runs | after the change below, in one run |
| --- | --- | --- |
| plain, after two presses of the key, or repeated after 300 ms | 0 of 24 | 0 of 12 |
| after a teleport | 4 of 8 | 0 of 4 |
| repeated within 10 ms | 0 of 8 | 1 of 4 |

The page noted where it stood at the reload. It now notes where it made the claim. The browser's test now teleports too, and on the old page it was still waiting for the cup after 60 s.
In the last row the second page used the note up before it had seen the cup. [That was mended later](bugs/w202-reload-leaves-a-cup-locked.md).

## What it found

**[A newcomer's crash can stop regions](bugs/h207-newcomer-takes-the-last-live-copies.md) whose two old servers never failed.** It is the same at c9aa2778, and [the limits](../docs/concepts/limits.md) allow it. But it lies on the path that [the guide](../docs/operating/operations.md#deleting-a-disk) gives to an orchestrator that can't drain.

1. Stop one of three servers without a drain, and delete its disk.
2. Start a fourth. Within 5 s it has taken copies from the two *live* servers, though the stopped one's are not rebuilt for 30 s. In 8 of 16 regions, the only voters are now the newcomer and one old server.
3. Kill the newcomer once, and start it again. Those 8 regions wait for the deleted server.

`meridian recover --if-safe` starts them, and nothing was lost. A plan that takes no copy from a live server while its region is a copy short might avoid this. That was not tried.

Three small faults:

- On the server's own machine, `--admin` is refused if it names a second address of an interface, such as a floating one. The caller then has the first address, so it counts as another machine. The first address and loopback work.
- A command that comes through a proxy says only "403 Forbidden", and not the server's reason.
- `MERIDIAN_INSECURE` must be `true` or `false`. With `1` or nothing in it, `status` now fails too, where c9aa2778's ignored it.

## The changed tests

| change | as strict? |
| --- | --- |
| The launcher's `check` accepts exit status 3 from a server that it told to stop. | **No, and now narrowed.** It accepted 3 from any such stop, also in a whole cluster, where 3 would be a false alarm. Now a test must call `allow_last_copies` first. Five do: four have killed another server, and one has only two. The bench never does. |
| `item.rs`: the lookalike is no longer a known failure. | Stricter. It keeps two cases and turns the third round, and a second test shows that the helper can answer yes. |
| The directory's tests call `restore_as_told`. | Yes. No seed or final check has changed, and two places now also assert the refusal. The helper waits 5 virtual seconds more, so each seed plays other draws than before. |
| The test of a restore from older copies. | Stricter: the same case, and a long drill. |
| `waits.rs` empties the directory before its restore. | Stricter: it asserts the refusal first. |
| The steady clock is `CLOCK_BOOTTIME`. | No test changed. A tool that skews only `CLOCK_MONOTONIC` no longer reaches a server's leases, and would pass without testing them. |
| Tokens in `forbidden.rs` and `load_balancer` end at `Claims::LATEST_S`, and not at `u64::MAX`. | Yes. [The list of changed tests](test-changes.md) doesn't name these two. |
