# H10. Requests circled between an id's home and a region that had yet to get its record

State: fixed.

**How it showed.** A region committed a handoff, told the id's home of it, and stopped before the target had admitted it. The home sent requests to the target, and the target sent them back. Both were running, so nothing was refused, and each hop took a commit.

**Cause.** A departure was reported as soon as it was committed.

**Fix.** It is reported once the target has confirmed it (`Exchange::confirm`). Until then the home points to the source, which is the region that the request really needs.

**Test.** `a_home_is_told_where_a_record_went_only_once_it_has_got_there`, in `region/tests/stories.rs`. Two older tests now confirm their handoffs, so that they still get the reports that they are about.
