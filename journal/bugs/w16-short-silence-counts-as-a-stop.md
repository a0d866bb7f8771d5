# W16. A short silence was answered `UNAVAILABLE`

State: fixed.

**How it showed.** The simulator's [stricter check of that refusal](t3-excuses-too-wide.md) failed in `nor_do_two_slow_servers`. Changes were refused for regions whose owners the server had heard only a moment before.
The protocol says that `UNAVAILABLE` means 5 s with no majority.

**Cause.** A gateway notes when requests first had to wait for a region to have an owner. It forgot that time only when a new owner was announced, or a batch was answered. An owner that falls silent and is heard again is not new,
and a slow one may answer nothing in between. So the 5 s ran from an earlier silence, however long ago that had ended.

There was a second way (`simulate 50070319 --hostile --links internet`). A request that was led to a stopped region [searches the running ones](w4-stale-route-refuses-healthy-object.md), and was refused if it found nothing. But its object might be in a region that had lost its owner only a moment before.

**Fix.** The gateway forgets that time whenever it hears an owner. And it refuses nothing after a search while a region that the search missed has had no owner for under 5 s. [Later elections don't count](h24-pausing-server-puts-refusals-off.md).

**Tests.** That story and that seed, and `an_owners_earlier_silence_does_not_count_towards_a_stop` and the test of a search in `gateway/src/tests.rs`.

**Cost.** While an overloaded owner is heard only now and then, changes wait for it, and are no longer refused. A second failure puts off most refusals for a stopped region by up to 5 s.
