# A respawn is a leave and an enter

## Problem

An object that was deleted, and at once created 40 m away, reached viewers as a move, and was drawn sliding there. Two stages skip versions. A feed tells only of the newest
state in a page, so a mirror may never hear of the deletion. And a viewer may have no frame between the two changes.

## Options

These were weighed on paper.

| option | verdict |
| --- | --- |
| Never skip a deletion, in feeds or in frames | It misses a viewer that was reconnecting, or whose server took a snapshot. |
| A flag in the update | Today's decoders would refuse it or ignore it, and every SDK would have to change. |
| SDKs take a long jump for a new object | A teleport is a move, and a respawn on the spot is not. |
| **Each record keeps the version of its creation, and feeds carry that** | Chosen. Whoever holds an earlier version holds an earlier life, however it got there. |

The view sends such a viewer a leave and an enter in one frame (`view/src/respawns.rs`). The format always allowed that, since leaves are applied first.
The record's new field is part of [the regions' format 8](stored-formats.md).

## Costs and limits

- A respawn is noticed through the index's mark for a changed parent, so that viewers pay nothing new for each update. The first respawn thus turns on the code for groups, even in a world that has none.
- A client that holds an attached object whose version its view doesn't know, and that moves to another view just as the object respawns, gets an update. The window is that in which the object is unplaced.

## Tests

`view/tests/view/respawns.rs` has the cases. One older test, in `exactness.rs`, asked for the move, and now asks for the leave and the enter.

## Two holes that had only been suspected

Each now has a test that failed.

- **A child that respawned during a change of server came as an update.** A child with no place, or one whose parent had been sent since, was known only to be at version 0 or later, and that says nothing of its life.
  A view now hands on the version at which the held life began, and being carried no longer makes the next view forget what it was told.
- **A late child hung on the new life of the viewer's own vehicle.** That parent was never held back, since the viewer's frames would wait with it. They now do, until the child's news comes or the child is lost.
  At first a new life that another child needed still didn't wait, for fear of taking that sibling for lost. Now the sibling is *held up*: it waits as it is, is never lost, and pins its own former parent in turn.
