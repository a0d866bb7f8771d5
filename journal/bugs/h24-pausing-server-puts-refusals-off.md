# H24. A server that kept pausing put a stopped region's refusals off

State: fixed.

**How it showed.** Two servers of five were down, and a third was paused for 3 s in every 4. Changes to objects in a stopped region were refused only after 9 to 26 s, and up to a third had no answer in 50 s.

**Causes and fixes.** There were four, all in the gateway.

1. A change [searches the running regions](w4-stale-route-refuses-healthy-object.md) before it is refused. It went to each of them itself, so one that met the paused server was in doubt, and could never be refused.
   Now only a read of the object goes, and the change follows once that has found it (`gateway/src/search.rs`).
2. A search that met a region which had just lost its owner waited there, and met the next pause when it went on. Now it skips that region, and tries it again later.
3. Nothing was refused [while any region was electing](w16-short-silence-counts-as-a-stop.md), and one nearly always was. Now a refusal waits only for the elections that were under way when it was first put off, and [a few later ones](w24-refused-for-a-region-that-is-not-needed.md).
4. At each pause the gateway's own server was in a minority. Whenever it was back in touch, it began to count every region's 5 s afresh. After an absence of 5 s or more it still does.
   After a shorter one it does so only once in each outage of a region, and not for a region that had stopped already.

The slowest refusal of that case now takes about 6 s, the region's 5 s included.

**Tests.** `a_server_that_keeps_pausing_does_not_put_refusals_off`, in `proof/simulator/src/simulation/stories/stopped_regions.rs`, and `a_server_that_keeps_losing_touch_with_the_others_still_refuses_for_a_stopped_region` and the one after it, in `gateway/src/tests.rs`.

**Cost.** A change whose object is found by a search takes one commit more.

A change can still be in doubt if its very first copy goes to the paused server, as to its id's home. That copy might yet be passed on and made. So the change waits, and its client is told which region it waits for.
