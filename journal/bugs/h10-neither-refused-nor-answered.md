# H10. Requests that needed a stopped region were neither refused nor answered

State: fixed.

**How it showed.** A new change to an object in a stopped region got no answer for the whole outage, though it had never reached that region. Other requests circled between two running regions, and each hop took a commit.

**Causes.** There were two.

- A running region passed the change on to the stopped one, where it was dropped. The gateway couldn't know that it had never arrived, so it could give no answer.
- A region committed a handoff, told the id's home of it, and stopped before the target had admitted it. The home sent requests to the target, and the target sent them back.

**Fix.** A host passes nothing on to a region that has no owner. It tells the gateway where the object went (`Host::pass_on`), so the gateway knows that the change had no effect, and can refuse it.

A departure is reported once the target has confirmed it (`Exchange::confirm`). Until then the home points to the source, which is the region that the request really needs.

**Tests.** `a_new_move_of_an_object_in_a_stopped_region_is_refused`, in `proof/simulator/src/simulation/stories/stopped_regions.rs`, and `a_home_is_told_where_a_record_went_only_once_it_has_got_there`, in `region/tests/stories.rs`. Two older tests now confirm their handoffs, so that they still get the reports that they are about.

**What remains.** A change that is passed on in the moment before a region is known to have stopped may have reached it. It waits, as every change in doubt must.
