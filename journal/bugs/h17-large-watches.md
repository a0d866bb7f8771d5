# H17. A player who saw over 40,300 objects lost its session at any failover

State: fixed.

**How it showed.** The player's Watch was closed with `OVER_LIMIT`, although the documents allow 60,000 objects. It needed only one attached object in the set. A set of over 60,000 met the same end with none.

**Cause.** The server counted two numbers for each object, and there are three once any has a parent. And nothing keeps a set below the limit on a Watch.

**Fix.** It counts three. The floor of a larger set also carries the set's size under a signature of its own, which is checked before the Watch is decoded (`session/src/long_watch.rs`). So only a client that really had such a set can make a server decode one.

At first no new size was signed while any object that the Watch had brought still lacked news, as one in a stopped region does. A set that grew large meanwhile lost its session as before.
Now such a floor vouches for all that the view has found in sight, and for up to 60,000 of the others.

**Tests.** Those in `long_watch.rs`, and `a_player_carries_on_however_many_objects_it_sees_and_though_one_is_attached` in `node/src/front/resume_tests.rs`.

**Cost.** Such a floor is 14 bytes longer. The limit of 4 MiB on any message still holds. That is 170,000 objects with the longest ids and versions and a parent for each, and about 800,000 with short ones.
