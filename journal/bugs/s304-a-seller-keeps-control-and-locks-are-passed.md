# S304. A seller keeps control, and locks are got round

**State:** fixed.

**Found by** `studio`, `known` and `economy`, model-run checks of 0.3.0.

**How it showed.** A seller who held her sword went on rewriting it after Bob had paid. An owner deleted a locked chest, and made it again elsewhere. A holder's release took a thing with a `place` lock off its parent.

**Cause.** Owners, control and locks were each added by themselves. No rule said what one does to another.

**Fix.** A change of owner ends the term, unless it names control. Any lock forbids a player's deletion. No player's change of control takes a `place`-locked thing off its parent, and that thing then counts as hung there by a service.

An old test showed a trap. If the buyer is the holder, and has hung the thing on what is now another's, the end of her term would drop it and show her where that is. So that is now judged by the new owner.

**Tests.** `a_change_of_owner_ends_the_holders_term_unless_it_names_control`, and three in `region/tests/locks.rs`.

**Cost.** Two upgrade steps for games.

**What a tester of the fix found.** A logout still took a locked thing off its parent. It now leaves it there, as a release does: `a_holders_logout_leaves_a_locked_thing_on_its_parent`.
