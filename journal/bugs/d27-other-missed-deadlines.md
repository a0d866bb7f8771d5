# D27. Other missed deadlines

**State:** fixed for helpers, and partly for a server that is short of CPU.

**Found by** model testers, with benchmarks and recorded runs on real processes. A model-run review of 0.3.0 traced them.

**How it showed.** A server that was a little short of CPU stayed at a load of about 200 if the others were over two thirds busy. And 3,000 fans who came in a rush kept four servers, where two served those who came slowly.

**Cause.** A server gave away all of its work or none, and the others had no room for all. A rush is planned for as if it went on for 30 s, and a helper went only once the rest had three times the demand.

**Fix.** A short server cuts its seats, and gives up only the views that have none. Helpers go at a margin of 50%. [The journal](../one-measure-of-capacity.md) has the design.

**Tests.** `a_server_that_is_a_little_short_of_cpu_catches_up_though_the_others_are_two_thirds_busy` and `a_crowd_that_came_in_a_rush_keeps_no_more_helpers_than_one_that_came_slowly`, which were expected to fail.

**Cost.** The views of the helpers that go must move. In the balancer's test, a hot spot of 1,300 that fills in 10 s makes about 1,900 moves, where it made under 600.

**What is left.** In the first of the story's two cities the other servers turn out at 80 to 160, and not 70, so no seat is cut. That city passed in earlier builds by luck, and is still expected to fail.
To cut from a load of 150 while a bare majority keeps up did not mend it.

Four more tests are expected to fail:

- `two_more_cities_with_a_third_of_their_servers_on_that_quota...`: two of six cities miss deadlines after the 5 s that are excused. Of the four clean ones, three shed 22 to 37% of their views, and one 85%.
- `such_a_server_has_caught_up_or_been_found_slow_within_3_s`: in all eight cities its load is still 105 to 210 then. Before this fix all of its work had moved by then.
- `a_hot_spot_that_fills_in_ten_seconds_is_shared_with_few_moves_too` and `no_view_of_a_hot_spot...`: the cost above. Of its 1,913 moves, 721 are those of 222 views that move three or four times.

**The story of 256 servers with a third robbed** runs on servers with much room. At half their speed, as it first had them, it missed 30 deadlines by up to 21 ms just before the theft, and none after it. That setting has not been put back.
