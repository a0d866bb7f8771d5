# H353. A player on a slow link is closed as she reads a heavy place

**State:** fixed. 0.3.0 had it too.

**Found by** a model tester of H310's fixes.

**How it showed.** Players at 100 kbit/s teleported among things with 1 kB of data each. All eight were closed as `TOO_SLOW` after 15 s, while they read.

**Cause.** The pacer times one frame. When it asked for a report with a later one, it forgot the bytes of the unreported frames before that. So a frame of 200 kB was given the time of a small one.

**Fix.** Those bytes are carried along, and count towards the client's time. A client that freezes just then is closed so much later.

**Test.** `a_client_has_time_for_a_large_frame_that_went_ahead_of_the_one_it_was_asked_to_report`, in `session/src/pacer/tests.rs`.
