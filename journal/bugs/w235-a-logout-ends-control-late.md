# W235. A logout ends control after its holder is back

**State:** open. c9aa2778 has the same rule.

**How it showed.** In [the check of 0.3.0](../the-check-of-0-3.md#alarms-that-were-traced), on an overloaded machine, a holder logged out and was back within 4 s. It went on in its old term, which ended about 10 s after the logout.
The promise is that control doesn't end by itself while its holder is logged in. Nothing was lost, and no two players held the object.

**The cause.** The object's region asks the avatar's whether the holder is there (`region/src/holder_check.rs`). The answer that it is gone can arrive after a new login, and still ends the term.

**What would mend it.** No answer from another region can be current as it commits. So a term would have to belong to one stay of its holder, and a new stay's changes in it be refused. That alters what is stored, and it was found after the servers had been checked for the release.
Until then, a player that is refused as `NOT_IN_CONTROL` claims the object again. We left the promise as it is worded.

**The test** is `control_does_not_end_once_its_holder_has_logged_in_again`, which is expected to fail.
