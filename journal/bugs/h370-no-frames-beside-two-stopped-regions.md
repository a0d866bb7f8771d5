# H370. After a power cut, a viewer of a running region gets no frames

**State:** fixed. **Found by** a model tester, on real processes.

**How it showed.** Five servers lost power, and four came back. A player resumed in a region that ran, and her steps were acknowledged. But she had no frame in 15 s, and no Close.

**Cause.** A view writes nothing until one of the two entries that a floor names is known to stand, and only a running region could say so. Her floor named two that had stopped. That is so for 5% of the time if she stands still in a quiet region, and always if her avatar has been moved since her last frame.

**Fix.** A stopped region usually still has a copy on some running server, and [that can vouch](../floors-name-their-history.md#a-lost-entry-needs-a-witness) for the entry. The host reads where each stint ends from its log, committed or not (`Region::end_of_stint`).
If no copy has either entry, the session is closed after 10 s, unless its own region is stopped too. The client can then log in again.

| other option | why not |
| --- | --- |
| Have a quiet region commit twice as often | It doubles those entries, and does nothing for an avatar that was moved |
| Write frames on trust | After a restore the viewer would keep undone states of any age |
| Only close | A restart that leaves one server out would end many sessions |

**Tests.** The two stories in `witnesses.rs`, the last in `feed/tests/handover.rs`, and one in `region/src/stints.rs`. The tester's script had 44 and 52 frames in 15 s, in its two cases.

**Cost.** While a viewer waits on a stopped region, its server asks every other four times in 5 s. Each that has a copy goes through that log's entries since its snapshot. That was not measured.
