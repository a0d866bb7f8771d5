# S80. A superseded session writes again if it never read its Welcome

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A TypeScript login was made, and its link died before the Welcome. Another session took the avatar. The first came back 6 s later, and a new change of its own overwrote the second's.

**Cause.** Only a Welcome's ticket marked a session as resumed. With a Greeting's, it got the lease of a new session, which nobody can have superseded.

**Fix.** A resent Submit marks it too, so its changes to other objects wait for word from its avatar's region.

**Test.** `a_superseded_session_that_never_read_its_welcome_changes_nothing_when_it_returns`, in `node/src/front/takeover_tests.rs`.

**Cost.** After a login that was sent twice, the first changes to other objects wait for one read, as after any reconnect.
