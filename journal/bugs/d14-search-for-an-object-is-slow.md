# D14. The first change to an object whose home had stopped was late

State: fixed.

**How it showed.** In `meridian bench churn --scale 0.15 --servers 5 --seconds 60 --faults long-stop --seed 26`, a service's first changes to two objects in running regions were seen up to 35 ms late.
Some regions had been stopped for many seconds, and the homes of both ids were among them. With 100 regions such a change took up to 1.5 s.
With 144 regions and under load, some reads of such objects were even refused as `UNAVAILABLE`, since their search ran out of time.

**Cause.** A gateway finds an object by its own last answer, its mirror, the place that the change names, or else the id's home. With none of those, it [asked the running regions in turn](w4-stale-route-refuses-healthy-object.md), one in each 20 ms step at best.
It could not ask all at once, since each question took a commit, and every request for an object that really is in a stopped region makes the same search.

**Fix.** A *survey* has replaced that tour (`gateway/src/surveys.rs`). It is one message to each server that owns a region, and names up to 1,024 ids.
The server looks in all its regions, with no commit, and says which has each record, or where that was last sent. The request then goes there, and is served from the log as ever. So no change and no reading rests on a survey.

A refusal does, in part. It needs all of these:

- Every region that has an owner has answered the survey. An owner answers only while it is sure to be the only one. No time limit stands in for an answer.
- The newest pointer that any region has doesn't lead to a running region, or has been shown to be out of date. So an object that is between two regions is not missed. The argument is at the top of `gateway/src/search.rs`.
- After that the id's home, if it runs, has been asked through its log.
- No region has come back meanwhile, and [none that was missed may only be electing](w16-short-silence-counts-as-a-stop.md).

No client is told what a survey finds. A player's refusals are [held back](s7-unpadded-refusals.md) as before, and a search now ends well within that time.

With surveys the first case has no late change, and with 100 regions the slowest takes 0.12 s.

**A second cause** had a share in the few misses that came 5 s into a split. An owner that has lost its majority is heard for over a second more, and answers nothing. So a gateway's patience with that region grew to 3 s, and a request that had only guessed at the region began its search some 4.5 s after the fault.
A gateway now gives a batch up once its region has had no owner for 1.5 s. Such requests are answered within 3 s of the fault. If the owner was only slow, the batch is sent once more than it was.

**Two false refusals** then showed in hostile seeds, each of a change that old news had led to a stopped region.

- A new creation was refused although its home might only be electing. It now waits for that election.
- A change that named a parent was given up since the parent's creation seemed to have [waited 15 s for a stopped region](w6-forgotten-too-early.md), though that creation was still searching (`262006927 --hostile`).
  It is now given up only after that search has ended in vain, and while no region is electing.

**Tests.** `and_it_is_found_in_time_although_the_world_has_forty_regions` and the next two, in `proof/simulator/src/simulation/stories/stopped_regions.rs`, and `gateway/src/tests/searches.rs`.
In every seed the simulator now also checks that a service's read is refused only for a region that it needs.

**Cost.** The links' format is 16. While it has searches, a gateway sends each owner one survey a step, and fewer if there are over 80 owners: 13 a second with 256.
Its surveys cost all the owners together at most 32,768 lookups a step, one for each id in each region. That is 16,000 searches a second with 100 regions, and 1,600 with 1,024.
Searches beyond that wait, and are late. Each connection's first searches and its repeats take turns with those of all others.
