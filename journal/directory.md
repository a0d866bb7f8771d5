# The directory: three operations, no leases, and nothing that waits for it

## Problem

A real cluster keeps its membership in etcd, and one machine must need nothing installed. Both must
run the same coordinator, a deposed coordinator must change nothing, and the world must go on with the
directory down. The first command in the README must not need `protoc`, which `etcd-client` does.

## Options

**The seam.** etcd offers leases and elections, which the embedded store would have had to imitate.
Without them the seam is *read a prefix*, *write if these revisions hold*, and *wait for a key*. A
silence is then a revision that stands still on the observer's own clock, and a fence is a guard on
the coordinator's key. Only this second design was built.

**Reaching etcd.** Its JSON gateway needs only an HTTP client, where gRPC needs generated code and a
runtime. Only the gateway was built. Its cost, with 256 memberships in one process and no regions
running, over 40 s on a busy machine:

| store | the store's CPU | edits of the ledger |
| --- | --- | --- |
| embedded | 0.06 cores, with all 256 clients | 0 |
| etcd 3.4.23, three members | 1.0 cores in all, and 0.3 for the clients | 0 |

That is a write and a read from each server each second, so it grows with the servers. The ledger for
256 servers and 1,024 regions is 55 kB.

## Choice

- **Servers write only their own reports.** The coordinator turns reports into edits, so servers that
  start together cost two edits, and a crash with a quick restart costs none.
- **The map is a wish.** Each region's log says where its replicas really are, so a stale or wrong
  map costs time and never safety. That is why any server may refill a directory that lost its data.
- **Silence isn't always death.** It counts for nothing while the coordinator can't read, nor while
  most servers are silent. A server whose threads hang stops its own reports.
- **30 s** of silence makes a server lost: half of the minute that a rebuild is allowed.
- **Founders are processes**, named by a random number. No later process can mistake its empty disk
  for a new world. They are struck from the map once the placement changes, since two founders with
  different placements would start two different groups.
- **Forced recovery is an order in the ledger**, tied to the survivor's process and its last entry.
  It needs no more rights than a drain. We believed that it couldn't fire twice, [but it could](bugs/l5-orders-never-lapse.md).

## Wrong guesses

A paused server was to be woken, and so to end, when its parent's death orphaned its process group.
At a load of 130 a test found one left behind. The likely cause is a parent that died before the stop
took effect. Now the server asks the kernel for SIGCONT on its parent's death.

An export can't trust the copy in a region's outbox, though it looks like the cheap way to catch an
object in mid-handoff: the target may have admitted and deleted it before the export began. Only
owners' copies count, and whatever they miss is read through its home.

## Random operators

`directory/src/member/tests/operators.rs` asks whether an operator who does what the status says always gets a whole cluster. Its first play had too little: it never put a directory or a folder back, and it started every stopped server unasked.
A second play adds those, outages of the directory, frozen servers and recoveries in mid-series, and starts only what the status names.

`SEEDS=50000..50400 cargo test -p meridian-directory operators` runs 400 seeds in memory, and 16 each on the embedded store and on etcd. The second play passed those, and `0..400`.
The first stopped at 50039, where `restore-directory` rightly named two groups of servers and the test's operator didn't act on that. It does now, and that seed passes. The first play also passed `50200..50400`.
Regions are a model in both, so they say nothing of replication's own waits.
