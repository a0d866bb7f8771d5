# D202. Four more things that grew without a bound

**State:** three are fixed. A service's receipts still have no cap.

**Found by** model testers, who had seen each once or only read it. Each was then run on real processes, which shared three cores of a busy machine, in the dev profile. Each figure is one run.

## Objects on their way to a stopped region

200,000 of them kept a server at 83% of a core for as long as the stop lasted, where it had been at 5%. The mirror looked through all of its handoffs in each step to ask about the slow ones, and again for each page that counted admissions and each view that opened.

It now keeps them by lane (`feed/src/handoffs.rs`), and the server was at 19% in the first seconds. `Withheld::vouchers` had the same shape, and now names each region once.

## Many large parcels

4,096 parcels of 50 m on 1,024 regions take 1.1 s, and harm nobody. At 2 km each they need about 315,000 copies, which their session gave to the gateway all at once. That is over twice the backlog that counts as an overload, so 14 of 50 logins were refused, in 19 s.

Copies now wait at the session, as a number each, and 4,096 are on their way at a time (`session/src/rulings/copies.rs`). None of 43 logins was refused, and it took 14 s. Each keeper may always have four, or a few stopped ones would take all the room, and a parcel would not take effect elsewhere.
Each keeper still stores its copy, so the servers grew from 70 MB to 220.

The test is `the_copies_of_many_large_parcels_are_no_overload_and_pass_the_keepers_that_have_stopped`.

## A large subscriber could not reconnect

With ids of 53 bits, 250,000 attached objects make a Watch of 4.08 MB, which just fits in 4 MiB. With 300,000 the client was closed with `OVER_LIMIT`, though its floor vouched for the set.

A service's Watch may now have 16 MiB. That moves the limit to about 900,000 such objects, and doesn't remove it: a held set also crosses links in one piece, and those queue 32 MiB. To remove it, a Watch would have to come in parts.

The test is `a_services_watch_may_be_longer_than_any_other_message`.

## A service's receipts

A receipt stays with its object until its writer has read the answer and changed the object again, or for the ten minutes of the retry limit. One session can leave at most its window of 32,768, but sessions can follow each other.

| receipts on the object | a crossing and a read of it |
| --- | --- |
| none | 80 to 100 ms |
| 15,000, from one session that never said what it had read | 80 to 220 ms |
| 150,000, from ten | 300 to 720 ms |

`Record::carried_bytes` left receipts out, so neither a lane nor the window of handoffs counted them. It now counts all beyond the first 64, which `a_handoff_that_services_receipts_have_made_large_counts_as_large` holds. The crossing itself is no quicker.

We left the cap. It takes services that end with thousands of answers unread, for one object. A cap like the players' would answer a service's retry with `FORGOTTEN` within the retry limit, which it is promised never to get.
