# D12. Changes that waited for a stopped region made their server refuse logins

State: fixed.

**How it showed.** While one region was stopped, five services sent their unanswered changes to it again. Their server was nearly idle, but it refused all logins to healthy regions, slowed distant objects and stopped reading other writers, for as long as the region was stopped. Seventeen players could do the same within their caps.

**Cause.** A change that may already have been made is never refused, so it waits until its region runs again. 131,072 waiting changes counted as an overload, whatever they waited for.
And if the changes were to as many different objects, the gateway looked at every one in every step, which was a real overload.

**Fix.** Changes that wait for a region with no owner are no part of the backlog (`Gateway::backlog`). Once a region has stopped, the gateway looks at 2,048 of its objects at a time.

**Test.** `changes_that_wait_for_a_stopped_region_are_no_overload`, in `node/src/front/overload_tests.rs`. The second cause shows only as time, and was tried on real processes.

**What stays.** The bound on memory counts all changes. With 262,144 waiting, a writer that has 64 of its own waiting is not read until those are answered, and is told so.
