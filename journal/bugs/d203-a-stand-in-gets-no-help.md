# D203. A stand-in that had run out of time got no help

**State:** fixed. [One measure of capacity](../one-measure-of-capacity.md) has since replaced the rule below.

**How it showed.** In the simulator's `14200045 --overload` and `14200146 --overload`, a few states were late over 5 s after the overload. A third of the servers had been found slow, and rested for 30 s.
Most of their land went to one server, which had three times its usual views and a load of about 100 for as long as the run lasted. Its peers were at 5 to 22.

**The cause.** Such a server says that it has fewer seats, so as to get helpers. But the planner counts on a quarter of a server's seats for any crowd, and founds no team until another quarter is lacking. So only a region that took over half of the seats got help, and this one's work was spread over twelve.

**The fix.** A stand-in that has run out of time offers its heaviest region only the seats that are really free, and founds a team for any lack (`Slack::None`, in `balancer/src/plan.rs`). Once those views have gone, the next region is the heaviest.
State age at p99 fell from 203 ms to 154 in the first seed, and from 198 to 151 in the second. We didn't end the others' rest early instead, since an idle machine can't tell whether it is well.

That alone passed the trouble on. In `217 --overload`, the helpers still counted on all their rated seats, took too much, and ran out of time one after another. So the stand-in now takes its peers' seats to be as dear as it has found its own.
And on separate machines, stand-ins founded 15 teams though they had a crowd's fans to give up. One that has such fans now founds none. Nor does any while [over four servers are slow](../the-full-size-again.md#the-releases-runs).

Before those two rules, of 100 fresh overload seeds, the same one failed with and without the fix. In `15300012 --overload`, viewers are up to 0.9 s late as two rested servers take their work back, which is part of [D3](d3-overload-freezes-near-objects.md).

**The tests** are `a_stand_in_that_has_run_out_of_time_is_helped_though_none_of_its_regions_is_large`, the one after it, and the three seeds.
