# W47. A session that resumes in a restored site keeps states that were undone

**State:** fixed. [W304](w304-a-floor-does-not-name-its-history.md) has since replaced this design.

**Found by** a model tester of restores, on real processes.

**How it showed.** A whole site was put back from copies of its folders. A viewer that had waited, and then resumed, went on showing states from after the copy.

**Cause.** A floor was signed only with the secret and the cluster's number, which a backup has too. So its set was trusted, though the same versions now stood for other states.

**Fix.** The logs themselves show it. Each region remembers the stamps that it passed over at its last 16 changes of owner (`region/src/pauses.rs`), and tells each mirror with its snapshot. A floor says whether it is the stamp of a committed entry.
If that stamp lies in a pause of every region, no log has the entry (`feed/src/past.rs`). The view then writes no frame, and the session is closed with `BAD_TICKET`, since its versions would go back. The directory has no part in this.

**What failed.** A floor named its era: the cluster's origin, and whether the server had found its directory empty. For a strange era, the first frame dropped the whole set. But a directory that is only lost looks the same, and the audit then found drops for no cause, and enters at lower versions.

We put that fix back to trace the lower versions. One run had 959 drops for no cause, and 32 such enters, in the same second. The example was version 6 after "7", in the frame of the drops. The audit takes a leave of something in sight as word of its next deletion, if one has been submitted, and holds later enters to that version.
So a drop for no cause, with an enter of the same state, is also reported as out of order. That explains the report without any fault of the floor. A second run, which would have printed all 32, had no drops at all.

The present fix first read that fact from the set's bookmark, which a session drops when a view fails to open. Its test then failed about once in ten runs.
And in `477100075 --hostile --links internet` it closed viewers after a forced recovery, whose entries had been stamped before the clock was set. No pause now counts until a recovered region's next collection.

**A stopped or recovered region.** The entry may be that region's, so the set was still trusted. Viewers must outlast a power cut that leaves a region stopped, and a forced recovery, and the logs look the same then.
But no site is put back under a running process. So a server asks for proof of any floor from before its own start: some region must have run at that stamp. It waits 10 s for more regions, and then closes the session.
At first only a server that had found its directory empty did so. That was a guess, and wrong wherever the directory was kept or put back too.

At first a region that was just recovered gave no proof at all. That closed sessions in 13 of the simulator's first 26 seeds with a forced recovery. Its log now says where the recovery began, and speaks for all before that.

A floor may be a reading of the clock, after a read by id. The id's home is now asked to commit past it, or an orderly restart just then would leave no proof.

A region keeps 16 pauses, and at first claimed to have run at any stamp before those. After a restore and 20 restarts, eight of eight sessions resumed and were sent older versions. A region with 16 now gives no proof for what came before them.

**Tests.** `a_region_does_not_claim_to_have_run_in_a_pause_that_it_has_forgotten` in `crates/region/src/pauses.rs`. The four that begin `a_viewer_of_what_is_undone`, and `a_viewer_outlasts_a_restart_of_the_site_unless_that_has_undone_what_it_saw`, in `crates/cli/tests/operating/histories.rs`.

**Cost.** A snapshot has up to 300 bytes more, and a page of a feed one. After a restart of the whole site, a viewer that resumes waits for the region of its last entry, unless that has stopped.
If that region stays stopped or is recovered by force, and no other has a later entry, the viewer must log in again though nothing was put back.

**What is left.** If the site's clocks were put back too, the floor seems to be from after the servers' start, and the logs may run through its stamp again.
Only a floor that names its entry's owner and tenure could tell, and that adds bytes to each page and each frame.
