# W304. A session resumes with undone states, or is told falsely that the world was put back

State: fixed, with the limits in [the design](../floors-name-their-history.md#what-is-left). It was found by `known`, `record` and `seeds`, a model-run check of 0.3.0.

**How it showed.** A site was put back with its clocks, and a viewer's lamp went from version 2 to 1. A player whose only news since the copy was its gold resumed with that gold. And after a plain crash, or beside a stopped region, a session was closed with `BAD_TICKET`.

**The cause.** A floor was only a stamp, so servers guessed from gaps in the logs' stamps whether it was a real entry's. Clocks that go back fill those gaps, and the stamp of a read lies in one. Private properties came with no floor.

**The fix.** Each owner gives its stint a random name, and a floor names two entries by stint and stamp. Private properties come in a frame's header, with an empty frame if need be.

**The tests.** Those of `region/src/stints.rs` and `view-server/src/history.rs`, the last in `feed/tests/handover.rs`, and `a_viewer_that_has_been_told_nothing_but_undone_private_properties_is_closed`. Four seeds, with the simulator's excuse gone.

**The cost** is in the design.

**What a tester of the fix found.** In a quiet world, two regions changed in a viewer's last frame. The site was put back to a copy of 15 s before, with two servers gone, and recovered with `--accept-loss`. In 2 of 4 runs the viewer resumed, and kept an undone state. `keep_abreast`'s commit brings no frame, so the floor's second milestone stays old. An empty frame alone would leave a gap until it came. So the floor names the runner-up while the avatar's region is over 2 s behind that, and an empty frame follows once it has caught up.
The test is `the_floor_of_a_viewer_in_a_quiet_world_names_no_entry_that_is_long_outdated`.
