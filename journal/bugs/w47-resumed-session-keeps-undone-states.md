# W47. A session that resumes in a restored site keeps states that were undone

**State:** fixed.

**Found by** a model tester of restores, on real processes.

**How it showed.** A whole site was put back from copies of its folders. A viewer that had waited, and then resumed, went on showing states from after the copy.

**Cause.** A floor was signed only with the secret and the cluster's number, which a backup has too. So its set was trusted, though the same versions now stood for other states.

**Fix.** A floor names its era: the cluster's origin, and whether the server found its directory empty at its start. A server trusts the eras that it has lived through. For any other, the view begins with no set, and the session has the first frame drop all that the client holds.

Dropped on paper: ending such sessions. A server that restarts while the directory is lost looks just like one that was put back, and must interrupt nobody. The origin alone is not enough either, since a site that was put back serves before its directory is restored.

**Test.** `crates/node/src/front/restore_tests.rs`.

**Cost.** After a restore, each floor has four more bytes. A viewer that reconnects to a server that started while the directory was lost may be sent its whole set once. A site that is put back together with its directory, against the guide, is not noticed.
