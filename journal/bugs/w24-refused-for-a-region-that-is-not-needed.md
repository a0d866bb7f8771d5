# W24. A change can be refused for a stopped region that it doesn't need

State: fixed.

## A second election

**How it showed.** In `simulate 262006927 --hostile`, a region was stopped for 41 s. Just after it was back, one of its servers was paused, which stopped it again, and another server crashed.
Six changes to a crate were refused as `UNAVAILABLE`, though the crate was in the next region, which had not been stopped for 5 s. The changes had no effect, and nothing was lost.

**Cause.** The crate's own region had no owner for 1.3 s. It then had one that never answered, and 2.7 s later had none again. A refusal was put off only for the elections that were under way when it was first put off,
so that [a server which keeps pausing](h24-pausing-server-puts-refusals-off.md) can't put it off for ever. The second election didn't count.

**Fix.** An election that begins up to 5 s later counts too, if it is in the region where the object was last known to be (`Detour::awaits_election`). Our first fix counted those of every region that had never answered the search, and brought H24 back.

**Cost.** Where faults overlap, such a refusal can come up to 5 s later.

**Tests.** `no_change_is_refused_for_a_region_that_its_object_has_left`, in `proof/simulator/tests/seeds.rs`, and one beside the fix.

## A deletion was given up if any region had stopped

**How it showed.** A crate goes from a bus to a ship in another region, whose owner dies before it has told the bus. A third region has stopped. The bus's deletion was then refused as `UNAVAILABLE`, though the bus and the crate were both in running regions.

**Cause.** The bus [can't be deleted](../../docs/building/attachments.md#changes) until it has word of the crate. Its region said only that some child was overdue, and the gateway gave the change up if *any* region had stopped.
But the word can be late for other reasons. The ship's region may be slow. And a region's question and its answer only follow pointers, so both are lost if they pass through the stopped home of the crate or of the bus.
It would not have been enough to name the region that the crate was sent to. The crate may have gone on from there, and with a stopped home the deletion would then have waited for the whole outage.

**Fix.** The region now names the child, and the gateway looks for that child [as for any other object](d14-search-for-an-object-is-slow.md) (`gateway/src/inquiry.rs`).

- If some region's log serves a read of the child, the excursion is over. That is just what a region concludes when its own question gets there. The gateway sends the bus's region the same word as the child's would have, and then the change.
- If the search ends in vain at a stopped region, the gateway sends the change again. It vetoes the change only if that same child is still overdue. The changes that were waiting behind it need no search of their own.

If several children are absent, the gateway looks for one at a time, while the region goes on asking after all of them. A deletion needs them all.

**Tests.** The simulator's `stories/lost_words.rs` kills the ship's owner at 24 moments, of which 10 lose the word. Before the fix, each of those 10 had its deletion refused if the port was slow, if the bus's home had stopped, or if the crate's had. None is refused now.
A fourth story stops the ship's region, and demands that twenty deletions are all refused within a second.

**Cost.** The links are in format 16. A refusal that is due takes a search, and the writer's later changes to the bus wait for that.
But the region now names the child as soon as its usual 3 s are over. It used to ask by itself until 7 s after the child had set out, and for at least 80 ms. That is a rule of the regions' format 7.

### Two seeds were the simulator's mistake

`262006027 --hostile` and `263006745 --hostile --links internet` were taken for this bug, but their refusals were right.

| seed | what happened | why the simulator complained |
| --- | --- | --- |
| 262006027 | A child left region 3 at 5.905 s, and region 2 hung it on its new parent at 5.913 s. The split had begun at 5.912 s, so region 3 never had the word. It refused the deletion at 16.6 s. | The child set out again at 6.3 s, and the simulator remembered only each child's last excursion. |
| 263006745 | A child left region 2 at 5.575 s, and region 3 hung it on its new parent at 5.580 s, just as the split stopped that region. Region 2 refused the deletion at 23.7 s. | The simulator took any word to have arrived within 10 s. |

The simulator [now reads](../test-changes.md#the-word-of-an-excursion) from the parent's committed record whether the word has come. Both seeds are kept, in `no_deletion_is_refused_for_a_child_whose_news_needs_no_stopped_region`.

## A region refused a visitor by itself

**How it showed.** We found it by reading. A passenger from another region boards that bus, which is full if the crate is still on it. The boarding was refused as `UNAVAILABLE`, though the crate was in a running region.

**Cause.** Such an attachment is judged in the bus's region, where no gateway waits for an answer. That region took a child that had been absent for 7 s to be in a stopped region.

**Fix.** The region sends the passenger back with the crate's name (`Links::obstacle`). The passenger's own region passes that on to the gateway when it next tries the same parent, and the gateway looks for the crate as above. So no region refuses a change for an absent child by itself any more.

**Tests.** The last two stories in `lost_words.rs`, and `a_visitor_that_fits_only_without_the_crate_is_refused_by_nobody_but_its_gateway` in `region/tests/excursions.rs`.

**Cost.** The field and the rule are part of [the regions' format 7](../stored-formats.md#format-7). A refusal that is due takes two visits and a search.

## A later creation's refusal took an earlier change with it

**How it showed.** In a hostile seed with busy docks, a writer attached a crate to a cart, and 3 s later tried to create the cart's id. The attachment waited behind other changes to the crate. The creation was refused for a stopped region, and so then was the attachment, which needed none.

**Cause.** A gateway that has refused a creation also refuses the changes that name that id as a parent, until the writer has read the refusal. It didn't check that the creation had been sent first.

**Fix.** It keeps each such refusal with its sequence number, and counts only the earlier ones (`Writers::creation`).

**Test.** `but_not_a_child_that_was_sent_before_the_refused_creation`, in `gateway/src/tests.rs`.

## Only the first of several children was named

An attachment to a full group may fit without any one of several absent children. The region named only the first, and the change was refused if that one was in a stopped region.
That refusal is needless if another of them has left for good, its word was lost, and the region's own questions about it lead through a stopped region too. The refusal has no effect, and the change can be sent again.

**Fix.** The region names them all, and a visitor that is turned back carries all the names. The gateway looks for each in turn, and sends the change again after each search. It vetoes the change only when every child that is
still overdue has been sought in vain. We had thought that the region must also say whether the change needs all of them or any. It needn't, since it judges the change afresh each time.

**Cost.** A refusal that is due takes one search for each absent child.

**Tests.** `if_either_of_two_crates_would_make_room_the_one_that_has_gone_is_named_too`, in `region/tests/excursions.rs`, and `a_change_is_vetoed_only_once_each_overdue_child_has_been_sought_in_vain`, in `gateway/src/tests/searches.rs`.
