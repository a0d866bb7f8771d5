# H36. Logins to a full place, and huge worlds, use up the memory

**State:** fixed. Logins and worlds that don't fit are refused, and sets fill in portions.

**Found by** a model tester of load, on real processes.

**How it showed.** 161 logins among 20,000 objects of 2 kB took 4 GB. An empty world of 256 × 256 regions took over 8 GB, and never became ready.

**Cause.** A view writes all of a new set at once, and nothing bounded what all clients together had left to read. Each region keeps a tally for each other.

**Fix.** A server adds up its clients' backlogs in each step. From 512 MiB it refuses logins with `BUSY`.

A view writes a heavy set in portions, the nearest first (`view/src/portions.rs`). One has up to 8 MiB, and those of one step 32 MiB together. Beyond that, or from those 512 MiB on, a portion has 256 KiB. The first always has the nearest 200 objects. An object that has just emitted never waits, so that its event is heard.

A new world has at most 4,096 regions. So many start in 23 s and 210 MB on one server, and 16,384 were not ready after 40 s and 3.4 GB. A larger world that exists already still opens, at the old cost.

**Test.** `no_login_is_taken_while_the_clients_have_too_much_left_to_read` and `a_heavy_set_waits_for_a_slow_reader_in_small_portions_once_its_server_is_short_of_memory` in `node`, `view/tests/view/portions.rs`, and `a_world_too_large_to_start_is_not_created_but_an_old_one_is_still_read` in `cli`.

**Cost.** One server takes about 50 logins a minute to such a place, if each client reads at 5 Mbit/s. While it is short of memory, even a fast reader's set fills at about 2.5 MB a second. Each further slow reader still takes a few small portions.

**What failed.** At first no view could begin from 1 GiB on. Others' backlogs then froze a walker at a border for over 10 s. With walkers exempt, 140 slow readers who were moved to a square of 40 MB grew their server by 3.7 GB: a teleport within a server opens no view, and a resumed session can't say whether it has walked. Nor does any view open when the objects come to the viewer. Only the view knows what is about to enter. With portions, those teleports take 0.8 to 0.9 GB, and nobody waits for a frame.
