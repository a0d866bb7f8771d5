# W35. Fresh changes are `FORGOTTEN` after a server has started cut off

State: fixed. The journal had admitted it, and a model tester showed it on real processes.

**How it showed.** A server was down for 12 minutes, and started an hour behind, with no network. A client that it greeted then had new changes answered `FORGOTTEN`.

**The cause.** Its timestamps came from its own clock and its old disk, and were past the others' retry limit.

**The fix.** A server greets nobody until it has had half of its cluster in reach, or a running region. The first version lacked the second case, so the lone survivor of a forced recovery took no clients after a restart. A timestamp is replaced at once when stamps leap. Exactly half must suffice, or one server of two could never run alone, so such a half can still issue old timestamps while it is cut off.

**The tests** include `nor_does_one_that_starts_cut_off_issue_any_from_long_ago` in the simulator.

**The cost.** That of [L29](l29-a-wrong-clock-voids-bans.md).
