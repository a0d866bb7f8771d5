# H36. Logins to a full place, and huge worlds, use up the memory

**State:** fixed, by refusing what doesn't fit, but for teleports.

**Found by** a model tester of load, on real processes.

**How it showed.** 161 logins among 20,000 objects of 2 kB took 4 GB. An empty world of 256 × 256 regions took over 8 GB, and never became ready.

**Cause.** A view writes all of a new set at once, and nothing bounded what all clients together had left to read. Each region keeps a tally for each other.

**Fix.** A server adds up its clients' backlogs in each step. From 512 MiB it refuses logins with `BUSY`, and takes back the credit of logins that have had no frame. From 1 GiB no view of its clients begins at all. The same logins now take 0.8 GB.

A new world has at most 4,096 regions. So many start in 23 s and 210 MB on one server, and 16,384 were not ready after 40 s and 3.4 GB. A larger world that exists already still opens, at the old cost.

**Test.** `no_login_is_taken_while_the_clients_have_too_much_left_to_read` in `node`, and `a_world_too_large_to_start_is_not_created_but_an_old_one_is_still_read` in `cli`.

**Cost.** One server takes about 50 logins a minute to such a place, if each client reads at 5 Mbit/s.

**Not tried.** Writing a set only as fast as its client reads would admit far more of them.

**What a tester broke.** At 1 GiB every new view waited, so others' backlogs froze a walker at a border for over 10 s. Only logins and teleports wait now.

**What a tester broke.** 140 slow readers who were moved to a square of 40 MB grew their server by 3.7 GB. The bound is asked only when a view opens, and passes over a set that a client brings. So it misses teleports within one server, and resumed sessions.
