# L8. A recovery that loses nothing brought deleted objects back

State: fixed.

**How it showed.** A region stopped with handoffs that their target had admitted, and that it had not heard confirmed. The objects were deleted, and after the retry limit their home forgot the ids. After a power cut,
`meridian recover --if-safe` restarted that home. The stopped region's old copies came back to life.

**Cause.** A recovered home took any id that it didn't know for one that was created in the lost end of its log, and chose whatever was offered for it.

**Fix.** A record that was created in the lost end began above every version that the home has collected, and was changed after the home's horizon. A copy from before a collected deletion did neither.
Each offer now says when its record was last changed, and the home drops one that fails both tests (`Offer::is_behind`, in `region/src/census.rs`). Ids in the home's own recovered table are known to be in use.
The version alone would not do, since the recovered log may end with a collection that was never committed.

There was a second way to the same end. A recovered home could collect a deletion while it still kept an old record of that id, waiting for another home's verdict. It now collects nothing until those records are settled.

**Tests.** In `region/tests/recovery.rs`: `a_recovery_that_loses_nothing_undoes_no_deletion` and `a_deletion_is_not_collected_while_its_home_keeps_an_old_record_for_want_of_another_homes_verdict`. Two tests beside them show that old objects, and those from the lost end, are still restored.

**Cost.** The regions' [format is now 4](../stored-formats.md#format-4). Offers that an older release made are judged as before, so let a recovery finish before an upgrade.
