# D2. Roots that attach to each other passed on the way

State: partly fixed.

**How it showed.** When roots in different regions were attached to each other in a ring, the answers often took over 250 ms on an idle cluster.

**Cause.** Each group is sent to its parent's region, so they all pass each other and go back. Only the toss of a coin broke the tie.

**Fix.** An order breaks it now. In any ring, some group is sent to a region with a higher number, and some to one with a lower. After a visit in vain the first kind waits, and longer each time (`Track::gives_way`).
For that, a region's answer now says which region gave it. The gateway had taken it for the region that it asked, which is wrong for a request that was passed on.

**Failed attempt.** At first the child with the lower id waited, and it stopped waiting if its parent seemed to be in its own region. With the wrong region, two groups then passed each other for ever. Ids are also the wrong order, since a parent need not be a root.

**Test.** `roots_that_are_attached_to_each_other_in_a_ring_are_answered_in_time`, in `proof/simulator/src/simulation/stories/attachments.rs`.
