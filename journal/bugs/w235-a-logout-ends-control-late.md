# W235. A logout ends control after its holder is back

**State:** fixed. c9aa2778 has the same rule.

**How it showed.** In [the check of 0.3.0](../the-check-of-0-3.md#alarms-that-were-traced), on an overloaded machine, a holder logged out and was back within 4 s. It went on in its old term, which ended about 10 s after the logout.
The promise is that control doesn't end by itself while its holder is logged in. Nothing was lost, and no two players held the object.

**The cause.** The object's region asks the avatar's whether the holder is there (`region/src/holder_check.rs`). The answer that it is gone can arrive after a new login, and still ends the term.

On real processes with a link of 120 ms, `known`, a model-run check of 0.3.0, saw it in 27 of 1,164 returns.

**The first fix** had a use of the term outdate the answer. It left a holder who was back and idle, and needed a second rule against a player who used the object without logging in. Both rules are gone.

**The fix.** No answer from another region can be current as it commits, so the login has to come after it. The avatar's record notes which terms its answers may yet end, and a login waits until the objects' regions say that those are over.
An answer that is over 2 s old ends nothing, so a login waits for at most 2.5 s. No new answer is given while one waits.

| option | verdict, on paper |
| --- | --- |
| A term names its stay, and another stay's changes are refused | The object's region doesn't know the stay when a service gives control. Giving control to a player who is about to log in would stop working |
| The login waits until the term has ended | A stopped region would block logins |
| The login always waits for the answer's life | No third message, but 2.5 s for each player who is back just after a check |
| **It waits for the word, or for the answer's life** | Two commits as a rule, and bounded in any failure |

**Tests.** `control_does_not_end_once_its_holder_has_logged_in_again`, and the next three in `region/tests/control_model.rs`.

**Cost.** One more message for each holder that has gone. Control lasts for as long as an answer takes over 2 s to reach its region's log. An answer's age goes by stamps, so it is not bounded while they stand still after a clock has jumped.
