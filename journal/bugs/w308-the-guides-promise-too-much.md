# W308. The guides promise what the product doesn't do

**State:** fixed.

**Found by** `studio`, `economy`, `clients` and `record`, model-run checks of 0.3.0.

**How it showed.** A scan after a gap lacked logged-out players. A reload put a pinned player outside her home. A deal was made afresh after 750 s. Creations were listed by regions other than their homes.

**Cause.** The guides said more than was designed. The example of a home worked only because that was at the spawn point, and failed at its second run.

**Fix.** The guides say to export after a gap, and never to refund a deal for its age. The home is on empty land, forbids teleports, and cleans up.

**Tests.** `recipes.test.ts` runs the home twice.

**Cost.** None.
