# W350. The journal lists a service's deletion as the world's

**State:** fixed.

**Found by** a model tester of the core, on real processes: first in a deep overload, and then with two servers paused for 4 s.

**How it showed.** A crate set out from its cart for a parent in a region that stalled. A service deleted the cart with its children. The crate came back and was deleted, and its entry had `by: world`, as an expiry has.

**Cause.** What befalls a child that is away is done to its stand-in, and is listed only when the real record catches up. That step has no author, and an `Absence` kept none. A child that had come off, and whatever a player had done, went the same way.

**Fix.** An absence keeps the last editor of each stand-in that has taken a version, and the journal lists each replayed object under that (`region/src/absence.rs`). It does so even where the journal is off, since the child may come back to a region where it is on.
A deal now names itself before its part is made, and not after, so its name is there for the stand-ins too.

An absence from format 13 has no editors. So a deletion from before the upgrade, of a child that is away during it, is still listed as the world's.

**Tests.** `what_befalls_a_child_that_is_away_is_listed_under_whoever_did_it`, in `region/tests/journal.rs`. The checker knew the authors only of versions that an answer names. It now also refuses the world as the author of any deletion but an avatar's.
Without the fix, 2 of 700 seeds of `--tumble --journal` fail that, and 7 of about 100 busy docks. The tester's script and its control pass.

**Cost.** One byte for each absence, and an editor's name with the ids for each step that changes stand-ins.
