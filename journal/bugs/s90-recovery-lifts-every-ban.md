# S90. One recovered region lifts every ban, and opens parcels elsewhere

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Region 0 lost its three disks, and was started empty. A ban was then gone on every server, though its last keeper had never stopped. A parcel over the whole land was in no export, though most regions still enforced it. And a player could build on it in regions that had lost nothing, with any id whose home had been emptied.

**Cause.** The census compared records, and not rulings. Servers believe the first keeper of the bans, exports have a parcel only from its arbiter, and a region that has not heard of any parcel looks for none.

**Fix.** As a region enters an epoch, it sends each region that has ever lost changes the rulings that both keep, and word that there are parcels (`Exchange::share_rulings`). These go ahead of its claims, so a census that has ended has them all. Only a region that has just been recovered takes them, and it tells no bans until its census ends.

**Tests.** `crates/region/tests/recovered_rulings.rs`.

**Cost.** Two more kinds of note between regions. While every keeper of the bans is stopped or in such a census, a server that starts admits no player.

## The second fix, in format 13

**A repeal was forgotten** after the retry limit, so a copy that had missed one kept the old ruling. Now none is ever forgotten. A ban that has been over for a week loses its reason and keeps its rank, since it may have replaced a longer one.
Freed areas leave the search tree. The other choice was to drop whatever an intact keeper lacks. That has to guess which keeper is intact, so we kept the data.

**An old arbiter spread its old ruling again.** If the copy had it as unsettled, the next collection gave it a stamp above the repeal. What is regained now takes its place in the docket.

**A lineage's count of losses wrapped to 0** at the eighth, which meant "never". It now goes from 7 to 1.

**Bans were unreadable while any region was stopped.** A reader suspected that of the first fix, and it was so. A recovered keeper waited for its whole census, even after a recovery that lost nothing, if it had ever lost anything.
It now waits only for the two other keepers, and only after a loss.

**Cost.** A row for each area and account that has ever had a ruling, in each keeper. Each server also has the bans' rows.

**What is left.** A repeal that format 12 had forgotten stays so, and a copy from before it still has the ruling. Seven lossy recoveries of one region, with no commit between any two, look to its state like a safe one.

**What was not done.** The recovered region could have asked the others. But their answers could come after its census had ended, and undo a repeal that it had since forgotten.
