# S90. One recovered region lifts every ban, and opens parcels elsewhere

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** Region 0 lost its three disks, and was started empty. A ban was then gone on every server, though its last keeper had never stopped. A parcel over the whole land was in no export, though most regions still enforced it. And a player could build on it in regions that had lost nothing, with any id whose home had been emptied.

**Cause.** The census compared records, and not rulings. Servers believe the first keeper of the bans, exports have a parcel only from its arbiter, and a region that has not heard of any parcel looks for none.

**Fix.** As a region enters an epoch, it sends each region that has ever lost changes the rulings that both keep, and word that there are parcels (`Exchange::share_rulings`). These go ahead of its claims, so a census that has ended has them all. Only a region that has just been recovered takes them, and it tells no bans until its census ends.

**Tests.** `crates/region/tests/recovered_rulings.rs`.

**Cost.** Two more kinds of note between regions. While every keeper of the bans is stopped or in such a census, a server that starts admits no player.

**What is left.** A repeal is forgotten after the retry limit. So a copy that missed one, and is recovered later than that, keeps the old ruling. A lineage counts its losses in three bits, so a region is sent nothing at its eighth.

**What was not done.** The recovered region could have asked the others. But their answers could come after its census had ended, and undo a repeal that it had since forgotten.
