# W233. An event came from out of range after a run of frames

State: fixed.

**Found by** the outside checker, which had up to six `wrong_event`s in a deep squeeze.

**Cause.** A viewer hears an object that it has come with, if it has moved far enough "in its last two frames". The view counted turns. A turn with many enters is a run of frames, which is usual in a squeeze, where a turn also covers a long way.
In each of the seven reports that were kept, the two frames before the event were seen from one place.

**Why our own checkers passed it.** Both remembered the last three *different* places, however long ago those were.

**Fix.** Each frame of a run counts. Both checkers now count frames too. Changing the protocol's words to "turns" was the other option, but a client can't tell where a turn ends.

**Test.** `and_it_lasts_for_two_frames_even_if_those_are_of_one_turn`, in `view/tests/view/events.rs`.

## The two refusals in `starved`

The same checker called two answers of `UNAVAILABLE` wrong, since they came 0.9 s into a fault. They were a player's reads, which had been sent 4.2 s before that fault and had waited for 5.1 s. The cluster was still behind from the fault before, on a machine with no time to spare.
So they were not early. The run's record was not kept, and doesn't say what they waited for. A player's read is refused after 5 s without word from its view, whether or not a region has stopped, and that fits the time exactly.
[The guide](../../docs/building/layers.md) says that a late feed does so. The protocol's table of refusals left it out, and now has it.
