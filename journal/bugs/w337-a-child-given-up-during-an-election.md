# W337. A child was given up during an election

**Found by** the simulator, in `950016147 --tumble`.

**How it showed.** A child left a set for no cause, 1.6 s after it had set out for another parent.

**Cause.** A view waits only half a second for a child if one region has stopped and all others are heard. The new parent's region had just lost its owner. But that owner's last word, its resignation, counted as hearing from the region.

**Fix.** A region with no owner is not heard (`Mirror::lacks_only_stopped_regions`).

**Test.** `a_region_whose_owner_has_just_resigned_may_have_news_that_is_only_late`, in `feed`.

**Cost.** While one region has stopped, an election in another makes a lost child's parent wait up to half a second longer.

**A lead.** `6007710052 --hostile` had a flicker on 76d9467f: a child on a private layer left after a cut. It has passed on every later build, also before this fix, and was not traced.
