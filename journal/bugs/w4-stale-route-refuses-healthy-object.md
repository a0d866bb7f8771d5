# W4. An object in a running region was refused as `UNAVAILABLE`

State: fixed.

**How it showed.** A session created an object, and another moved it to a second region. The first region then stopped. The first session's changes and reads were refused, though a new session's were not.

**Cause.** The gateway believed its last answer about where the object was, however old.

**Fix.** Nothing that a gateway knows of an object's place is now a reason to refuse. Once a region has had no owner for 1.5 s, a request that was led there tries the running regions instead (`gateway/src/search.rs`).
It is refused only as such a search ends. At first a search followed its clues and then toured the other regions one at a time. [A survey of all at once](d14-search-for-an-object-is-slow.md) has replaced that tour.

**Failed attempt.** The first version believed a running home's pointer, and refused on the strength of a search up to a second old. The simulator's new [check of this refusal](t3-excuses-too-wide.md) caught both, in 29 of 1,200 hostile seeds.
The second let one player with a thousand searches use up all the tours, so that others were refused again. Tours are now shared out by connection, and are repeated ever more rarely.
A creation still made no tour, even if its running home had sent it on to a stopped region. It was refused together with all its writer's later changes, though the object was in a running one (`simulate 33002446 --hostile`). Now it tours too.

**Tests.** `an_object_is_changed_although_its_writer_last_met_it_in_a_region_that_has_stopped`, in `proof/simulator/src/simulation/stories/stopped_regions.rs`, that check in every seed, and the tests of many searches and of a creation in `gateway/src/tests.rs`.

**Cost.** With tours a refusal took up to 3.5 s longer, and in a world of over 150 regions a healthy object could still be refused. Surveys have neither cost.
