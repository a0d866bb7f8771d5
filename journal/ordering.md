# Order across regions and servers

## Problem

A viewer must never get an older version after a newer one. But an object's versions come from
different regions over different links, one of which may stall for seconds, and the viewer itself
moves to a server whose feeds are behind its old one's. Neither the client nor the mirror can
remember every object that it ever saw.

## Options

| design | a change of server costs | a region without a majority |
| --- | --- | --- |
| Remember the highest version of every id | Memory without end, on both sides. | No effect. |
| A barrier: on each connection, every region proves that its feed is current | A round trip to every region in sight, always, even for a fresh login. | Hides its objects from every newcomer. |
| **A floor: the client brings the highest stamp that it may have seen** | Nothing for busy regions, which pass it within a slot. One empty entry for an idle one. | Hides its objects only from viewers with a higher floor. |

For an object in mid-handoff, which its target may have admitted and deleted since:

| design | cost |
| --- | --- |
| Every page carries all the sequence numbers admitted | Up to 1,024 numbers in each snapshot, and a page to every server for each admission, wanted or not. |
| **Ask the target, about handoffs that take over 100 ms** | Nothing in the usual case, as the target's own event settles it. |

For resuming a feed that has lost something:

| design | cost |
| --- | --- |
| From a log position | The owner must keep each object's earlier pose, to filter the old entries by area. |
| **Always from a snapshot, filtered by area** | About 60 bytes an object (estimate: 250 kB for a city region), and one path to test. |

A loss within the last 1.5 s is now mended by [sending the deliveries again](collapse.md). All else still takes a snapshot.

## Choice

The bold rows. Entries are stamped by a hybrid logical clock that every packet carries, so an
object's events have rising stamps wherever it goes. The mirror keeps the newest event by stamp. It
keeps a grave for 5 s, and then folds it into its own floor. A stranger from a feed below that floor
is withheld, and its region is asked to commit past it. An object in mid-handoff is shown to a
newcomer only if its own stamp passes the viewer's floor. Otherwise it waits the few tens of
milliseconds until it is admitted.

Feeds come from owners only. Feeds from any replica would help in partial partitions, but we
mask those below, in the mesh ([partial-partitions.md](partial-partitions.md)).

`crates/feed/tests/order.rs` plays 3,000 random worlds with stalls of up to 8 s. To see that it can
fail, each rule was taken out in turn:

| rule taken out | first seed that fails |
| --- | --- |
| graves | 0 (an older version) |
| the mirror's floor | 10 (an older version) |
| asking about slow handoffs | 0 (a ghost stays for ever) |
| an event without data must follow its own feed's | none of 3,000: it needs two stalled feeds and a forgotten grave, and is kept on argument alone |

## Wrong guesses

The first sketch gave a grave to whatever a snapshot left out, stamped like the snapshot. That is
wrong: the object may have been handed off, and its new owner's older event would be ignored for
good. Such an object gets no grave, and raises the floor instead.

We took a stamp to name one version of an object. But one entry may publish several, all with its own stamp. That does no harm while the mirror takes them all. In hostile seed 1083491, at 2b14d6e, an
entry changed an object, deleted it, and made it again far away. A mirror whose interest had just grown took the first of those versions, and then kept it as an orphan. A viewer that had
seen the object leave on another server came with that very stamp as its floor, and was sent the version from before the deletion. A deleted parent that stays for its children could do the same. So an
object that no feed vouches for must now have a stamp *above* the viewer's floor. That goes for one in mid-handoff too, where it costs only the usual wait for its admission.
