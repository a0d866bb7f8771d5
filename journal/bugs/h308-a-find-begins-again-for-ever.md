# H308. A large find on a slow link began again for ever

**State:** fixed.

**Found by** `clients` and `review`, model-run checks of 0.3.0.

**How it showed.** A find of 21 MB over 800 kbit/s had no answer after 46 MB. By the code, any find was also refused as `UNAVAILABLE` at its tenth change of owner, though no region had stopped.

**Cause.** A region dropped a find that had not been paged for two minutes, and one lost region began the whole find again, with all that it had sent.

**Fix.** The session asks each waiting region for an empty page every 20 s. A find begins again as often as it must, after a pause that doubles up to 1 s. From its second attempt on it remembers what it has sent, so each attempt gets further. Opening only the lost region again would be wrong: an object may have left that for one which was already walked.

**Tests.** `session/src/finds/tests.rs`. They use the new interface, so they were not run on f7cf9b1f.

**Cost.** A find that has begun again keeps about 10 bytes for each object that it finds. One that lasts takes an entry in each waiting region every 20 s. An abandoned one is dropped after one minute, and not two.
