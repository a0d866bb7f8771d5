# A holder names its term, and regions check that it is still logged in

## Problem

One player at a time may change an object that is not its own. A former holder's change must be refused if it commits after the transfer, and control must end with the session's grace.
Until now a session could refuse a change to somebody else's id by itself, from the token. Only the object's region knows who has control, so now any player can send a change to any id.

## Who may change it

1. **The session says which avatar asks**, and the region compares that with the holder. Clients need know nothing. But every refusal must then leave a receipt, or a late copy could be made once the player does have control.
   An object keeps 2,048 receipts of players, and then forgets them all. So a stranger could have had any avatar's own moves answered `FORGOTTEN`, with about 20 s of its message rate.
2. **The player also names a term**, the version at which its control began. This is a fencing token, as in Chubby. Terms only rise, so a change that is refused for its term can never be made, and needs no receipt.

We chose the second, by argument. A stranger's change leaves nothing behind, which `a_refused_stranger_leaves_nothing_behind` checks, and gets the same answer whether or not the id is in use.
The price is that a client must wait for a claim's answer before it moves the object.

A claim must come from a player that sees the object, which only its view knows. The session asks, and sends a no on to the region as a veto. Two servers may judge two copies of one claim
differently, and only the region can give an answer that stands.

## When it ends

1. **The session renews a lease** on each object. But a service gives control without the session's knowing, and a new server doesn't know what the last one held.
2. **The avatar lists what it holds**, and releases that when it goes. Each transfer would then have to change three records, in up to three regions.
3. **The object's region asks** at each sweep whether the holder's avatar still exists. The question follows the same pointers as a change does, and is answered only if there is no such avatar.

We chose the third. Nothing is stored but the holder, and every message may be lost or repeated. Control ends only on evidence, so a stopped region can't take it from anyone. It costs one message for each
holder in another region, four times in a grace period. The price is that control outlasts its avatar by up to a quarter of the grace.

`region/tests/control_model.rs` tries every order of competing writers, handoffs and late checks, and catches both planted bugs.

## What is left

A change that names a term goes to a region even for a hidden object, since it may be a retry of one that was made. So the time that its refusal takes can tell whether an id is in use. Holding refusals back to a fixed time would
not close that: answers are counted in order, so the answers behind would give it away.

## Wrong guesses

- We let a mirror say what an avatar sees even when the asking session's view was no longer there. But only the view knows which objects its client holds that the mirror has yet to be fed.
  At commit 9170048, `simulate 642602 --hostile` asked a server that had the avatar, but neither the view nor the object, and a claim of an object in plain sight was refused as `NotInControl`. The checker was right.
  Such a server now gives only a yes. A no must come from the session's next view, or after a move from the view of the new connection, so it takes longer.
  `a_mirror_whose_view_has_gone_confirms_a_sight_but_denies_none` tests that.
- The first version sent one check for each held object. A player that had claimed thousands would have cost thousands of messages at each sweep.
- The checker first took the end of control for an unanswered change, which is owed within 250 ms once it is known to be stored. Six of the first 600 seeds were reported `stale` for that.
