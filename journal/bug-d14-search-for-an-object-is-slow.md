# D14. The first change to an object whose home has stopped can be late

State: open.

**How it shows.** In `meridian bench churn --scale 0.15 --servers 5 --seconds 60 --faults long-stop --seed 26`, a service's first changes to two objects in running regions were answered after about 200 ms, and were seen up to 35 ms late.
Some regions had been stopped for many seconds, and the homes of both ids were among them.

[The check of promises](check-of-promises.md) has since seen such a change take 0.9 s to show.

**Cause.** A gateway finds an object by its own last answer, its mirror, the place that the change names, or else the id's home. With none of those, it [asks the running regions in turn](bug-w4-stale-route-refuses-healthy-object.md), one in each 20 ms step at best.
So the more regions a world has, the later such a change can be. The writer's later changes to that object go straight there.

**Why it is open.** No fix has been built. Asking all regions at once would mend one search, but every request for an object that really is in a stopped region makes one too, and there can be 10,000 of those a second. They would load the running regions at the worst of times.
It needs a cheaper question, which each server can answer for all its regions without a commit, and for many ids at once.

**Test.** `and_it_is_found_in_time_although_the_world_has_forty_regions`, in `proof/simulator/src/simulation/stories/stopped_regions.rs`, is expected to fail.
