# W330. Seeds that lose or drop events, and others that are not traced

**State:** open.

**Found by** the pinned seeds, once [the extra frames were redesigned](w301-events-that-never-came.md) and the checker owed the events of short lives.

**How it showed.** The seeds under W330 in `known-failures.txt` passed on 0.3.0, and fail now. Six of their histories were given to 0.3.0's checker.

| how it fails | 0.3.0's checker | so |
| --- | --- | --- |
| An event never came (four of the six) | passes it | The stricter checker shows what is left of W301 |
| Events are dropped with no budget behind that (`9094276 --hostile`) | fails it too | The redesign, or other timing, brought it out |
| An object is wrongly in the set for one extra frame (`9244586 --hostile`) | fails it too | The same |

**None is traced, and no fix was tried.** The list used to take only missed deadlines. It now takes lost events too, so that these seeds stay in the tests with their exact symptoms.

**Fresh seeds that failed, and are not traced.** No list takes a refusal or a wrong state, and these are only here.

| seed | what it showed |
| --- | --- |
| `938000340 --tumble` | A childless parent stays for one extra frame |
| `930007915 --tumble` | An event is dropped, as W301's account says |
| `--tumble` 930000497, 930001705, 930002228, 930002534 and 930004128 | Commits are up to 300 ms late behind attachments, which looks like D1 and D2 |
| `933100019 --hostile --economy --instances --journal` | Events are dropped with no budget behind that |
| `936003682` | A viewer keeps an old version of an object for 20 s, in a run with faults |
