# W235. A logout ends control after its holder is back

**State:** partly fixed. c9aa2778 has the same rule.

**How it showed.** In [the check of 0.3.0](../the-check-of-0-3.md#alarms-that-were-traced), on an overloaded machine, a holder logged out and was back within 4 s. It went on in its old term, which ended about 10 s after the logout.
The promise is that control doesn't end by itself while its holder is logged in. Nothing was lost, and no two players held the object.

**The cause.** The object's region asks the avatar's whether the holder is there (`region/src/holder_check.rs`). The answer that it is gone can arrive after a new login, and still ends the term.

On real processes with a link of 120 ms, `known`, a model-run check of 0.3.0, saw it in 27 of 1,164 returns.

**The fix.** No answer from another region can be current as it commits, so a term has to belong to one stay of its holder. The answer now says at which stamp the avatar was gone, and the object remembers the stamp of its holder's last change.
A change that follows a new login has a higher stamp than any moment before that login. So a term that has been used since belongs to the new stay, and the answer ends nothing.

| option | verdict, on paper |
| --- | --- |
| A term names its stay, and another stay's changes are refused | The object's region doesn't know the stay when a service gives control, and a session that reconnects would have to learn its own. Giving control to a player who is about to log in would stop working |
| The login waits until the term has ended | A stopped region would block logins |
| **A use outdates the answer** | Only the object's record changes |

A player could go on using the object without logging in, and so outdate every answer. So the answer also names the avatar's version. If that is still the same after such a use, the term ends.

**What is still open.** A holder who is back, and hasn't used the term yet, can still see it end. `control_does_not_end_once_its_holder_has_logged_in_again` is expected to fail. The guarantee was at first reworded to allow that. A model reader objected, and its wording is back.

**Tests.** `control_does_not_end_once_its_holder_has_logged_in_again_and_used_it` and `a_holder_that_stays_logged_out_does_not_keep_its_term_by_using_it`.

**Cost.** About 12 bytes in the record of an object that its holder has used.
