# W23. An object out of sight was sent when it had changed places with its child

State: fixed.

**How it showed.** In `simulate 263002300 --hostile --links internet`, four viewers were sent a later state of a tiny crate that none of them could see. They held it only because a larger crate hung from it.
The larger one had since gone to a vehicle, and the tiny one had been hung on the larger. The news of both was late, in a network that lost 30% of its packets.

**Cause.** A view may send [a former parent's news](w3-deleted-parent-stays.md) of an object that is out of sight, if the client still has something hanging from it. But the same frame also sent the object's new ancestors, and one of those was that very child.

**Fix.** A child that the frame takes away doesn't count (`Corrections::add`, in `view/src/corrections.rs`). The two stay as the client has them until there is news of the child itself.

**Tests.** `a_parent_is_not_sent_for_the_sake_of_a_child_that_its_own_news_takes_away`, in `view/tests/view/late_children.rs`, and that seed. Both failed before the fix.
