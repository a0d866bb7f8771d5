# W3. A deleted parent stayed in sets, and entered newcomers' sets

State: fixed, by [letting a lost child leave with its parent](../parents-and-children.md). That changed a promise, since the argument at the end shows that no server could keep them all.
Every mechanism below has been removed. The two tests that were expected to fail pass in `view/tests/view/lost_children.rs`.

**How it showed.** A crate came off a cart, and its region stopped before a neighbouring mirror had heard of that. The cart went on, and was deleted in a running region. It stayed in its viewers' sets, and was sent to players who logged in later.
A viewer that was reconnecting also kept a deleted bus, if a crate had been thrown from the bus into a stopped region.

**Cause.** A client may never hold a child without its parent, and the child may not leave without a cause. So whoever holds both needs the child's news, and only the stopped region had that. Meanwhile the mirror kept the parent in its index, for everyone.

**Fix.** The mirror takes a deleted parent out at the next step, so nobody new is sent it. For those who hold it, the child's news now goes wherever the parent's does.

1. The commit that takes an object off leaves its new state with each of its former ancestors (`region/src/former_children.rs`). If it has gone to another parent, the states of its new ancestors are there too.
   The ancestor keeps that for as long as a deletion is remembered, which is ten minutes of running time. After two it keeps only the child's place, size and layer, since with the usual grace a viewer that was away is back by then. It goes along in handoffs, and stays in the record of the ancestor's own deletion.
2. Each handoff and each snapshot repeats the newest 8 kB of that news to mirrors. A mirror that lacks it takes it, and treats the child as an orphan until the child's own feed speaks.
3. A view whose child has waited for half a second reads the former children of the child's ancestors, by their ids (`view/src/admission/former_parents.rs`). If the child was deleted or went out of sight, it is dropped.
   Otherwise that one client is sent the child's new state (`view/src/corrections.rs`). Either way the parent is free to leave.
4. A parent that must stay is kept up to date, even out of sight and beyond the mirror's reach, by reads of its id (`view/src/admission/kept_parents.rs`). It used to stand still for as long as the child's region was stopped.
   That is not done for a set that came in a Watch. At first it was, and a player who replayed an old Watch could follow another player across the world.
5. A viewer that goes away drops both for the last place that the child really had (`view/src/last_places.rs`).

Our first fix had only the second step, for 5 s and 8 kB, and only for a child that was put on the ground. It did nothing for a viewer that came back later, or to another mirror.

**Tests.** The simulator's `stories/former_children.rs` has a child of over 8 kB that is put down, moved to another parent, put out of sight or deleted. Its parent comes to the viewer at once, late or never, or the viewer is away for 7 s.
`view/tests/view/late_children.rs`, `kept_parents.rs` beside it, and `region/tests/former_children.rs` have the rest. The stories also found [W15](w15-departed-object-stays.md).

**Cost.** A group's records and handoffs grow by about 40 bytes for each object that has left it in the last ten minutes, and by its state for two. That is at most 1,024 objects and 64 kB of states, beyond those of the newest commit.
Things that players hang count for at most 256 and 8 kB of those. At first the news didn't count towards [the window of handoffs](h1-large-entry-sets-off-elections.md), and 3,000 chests that crossed a border together made one entry of 180 MB.

## A child that is in doubt

[The fix of H9](h9-bus-frozen-by-stopped-region.md) brought this bug back in another form. It let a bus go on while its crate was on its way to a ship in a stopped region, and that included being deleted or hidden.
Nobody then knows whether the crate came off, so there is no news to send, and its viewers kept the bus until the region was back.

Such a change alters the crate too, so it now needs the crate's region (`old-formats/src/stranding.rs`). No ancestor of an absent child is deleted, and none takes it to another layer.
Such a change waits while the region asks after the child, until 3 s after that set out. It is then refused as `UNAVAILABLE` if its gateway [finds the child to be behind a stopped region](w24-refused-for-a-region-that-is-not-needed.md#a-deletion-was-given-up-if-any-region-had-stopped). At first the region refused it by itself, which in 4 of 400 hostile seeds was before any region had stopped for 5 s. A change that fits the limits only without the child now waits in the same way.
The bus can still move, cross borders, board something on its own layer, and take any other change. But once it has visited a parent on another layer in vain, it sets out for no other region's parent until the child is heard of.

A revocation can't be refused. So the bus also says on which layer the crate set out, if the crate's version has been on no other (`region/src/sole_layer.rs`). A viewer that loses that layer drops both.

**Tests.** `and_it_is_deleted_or_hidden_only_if_its_viewers_can_drop_it` and `a_player_that_loses_the_layer_of_the_bus_drops_it_and_the_crate`, in the simulator's `stories/stopped_regions.rs`, and several in `region/tests/excursions.rs`.

**Cost.** This gives up some availability for a right answer. If the ancestor is an avatar, it can't log out, expire, or log in again on another layer until the region is back. Its writer's later changes to it wait behind each refusal. The rule is part of region format 6.

**The other way.** The bus's region could decide each such attachment, on a vote from the ship's, and would then always know the outcome. That adds two commits to attachments that [barely keep their deadline](d1-attachments-wait-a-step-at-each-hop.md), and was not built.

## What is left

A viewer that holds both can still keep a deleted or hidden parent while the child's region is stopped. The child must have come off before, and that news must have missed the viewer, as when it was away. It also takes one of these:

- the parent's record is in a stopped region too, and the viewer's mirror didn't get the news with a handoff;
- the news is beyond the limits above; or
- the child went to a parent that the viewer doesn't hold, before the viewer's floor. The viewer may have seen that parent deleted since, and must not be sent it again.

**No server can drop the parent then.** Take two runs that differ only inside the stopped region. In the first, the child has been deleted there. In the second, it stands beside the viewer and always has. Every running server holds the same in both, so the viewer is sent the same frames.
The first run wants both objects gone. In the second, the child may not leave, since nothing has put it out of sight. It may be held only in a state that was accepted, and the only such states that can be sent name the parent. So the parent may not leave either.
Nor could the deletion have been refused, since it may have been made while every region ran.

The three cases follow from limits that we chose. We could copy the news to more regions, keep more of it, or remember what each viewer has been shown.
But any number of regions can stop, and a parent can have any number of former children, so with any limits some such run remains.

Two more cases leave a parent as it was last seen, though it is not deleted. Each has two runs of its own.

- **The viewer has reconnected**, and the parent is out of its sight. In one run the viewer is honest, and is owed the parent's states. In the other it replays an old Watch, whose child was deleted long ago, and [may be told nothing](../../docs/operating/security.md) of where the parent is. Only the stopped region knows which.
- **The viewer has lost the parent's layer**, after it has been sent a newer state of the parent than a child that is in doubt has had. The child's version has also been on another layer, as when the bus was hidden after the crate was last changed. If its attachment was never made, both should leave.
  If it was made, on a public ship in sight, the child has no [cause to leave](../../docs/building/attachments.md#who-sees-what).

Of the promises that conflict, we break the one about time. The other choices are a leave with no cause, a child without its parent, or a secret told, and clients are promised that none of those happens whatever fails. The parent stays as it was last seen, only for viewers that held it, and goes as soon as the region is back.
`a_deleted_parent_leaves_though_nothing_is_known_of_its_child`, in `late_children.rs`, and `an_honest_viewer_that_has_reconnected_still_follows_the_van`, in `kept_parents.rs`, show it, and are expected to fail.
