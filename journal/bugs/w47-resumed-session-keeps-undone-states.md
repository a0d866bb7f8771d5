# W47. A session that resumes in a restored site keeps states that were undone

**State:** open.

**Found by** a model tester of restores, on real processes.

**How it showed.** A whole site was put back from copies of its folders. A viewer that had waited, and then resumed, went on showing states from after the copy.

**Cause.** A floor was signed only with the secret and the cluster's number, which a backup has too. So its set was trusted, though the same versions now stood for other states.

**Tried, and undone.** A floor names its era: the cluster's origin, and whether the server found its directory empty at its start. A server trusts the eras that it has lived through. For any other, the view begins with no set, and the session has the first frame drop all that the client holds.

That passed its test, and failed the audit with a directory that was only lost (`nor_when_it_has_grown`, in `short_run`). Viewers that resumed there got drops for no cause, and enters at lower versions. The drops are in the design, since a server can't tell the two cases apart. The lower versions were not traced. That is worse than this bug.

A fix needs a fact that only a site that was put back has, such as the operator's word in `restore-directory`.

Dropped on paper: ending such sessions. A server that restarts while the directory is lost looks just like one that was put back, and must interrupt nobody. The origin alone is not enough either, since a site that was put back serves before its directory is restored.

**Test.** `crates/node/src/front/restore_tests.rs`, which is expected to fail.
