# H15. A pause undoes a finished drain

State: fixed.

A drained server that was paused for 30 s was forgotten. When it woke it was admitted like a new one, and given copies. Stopping two such servers for good, as `drain` had said to, stopped regions.
The ledger now remembers the ids that it has forgotten, and such a server comes back draining. `drain --undo` gives it work. A starting server that the ledger omits also waits to be admitted, and doesn't run on its old map.

`meridian up` counted the servers that were left, and started `server-0` up to that number. After a drain of any but the last, it started the one that was gone and left out one that was needed.
It now starts the servers that the ledger lists, each on the ports that it had. New ones get numbers that have no folder.

The tests are `a_drained_server_that_was_forgotten_comes_back_draining` and `a_world_whose_first_server_was_drained_and_forgotten_starts_on_the_others`.
