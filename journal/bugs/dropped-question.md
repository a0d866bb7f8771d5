# A teleport that closely followed another waited 100 ms more

State: fixed.

**The cause.** A mirror asks a region nothing while an earlier question is on its way, and it dropped the later question. A teleport asks only once, so its first frame waited out all five of its steps.
On 256 simulated servers, 31 states were late for that. [The entry on distant servers](../distant-servers.md#a-teleport-that-waited-in-vain) has the figures.

**The fix.** The later question is kept, and leaves after the answer.

**Test.** `a_stamp_that_is_awaited_while_an_earlier_question_is_on_its_way_is_asked_after_the_answer`, in `crates/feed/src/tests/mirror.rs`.
