# W2. An old or stale directory gives two servers one id

State: fixed.

[One identity for a cluster](../identity.md) has since replaced the rules about histories, notes and clocks that this entry describes.

After a power cut the directory came back from a backup, or was filled by a server that had been off for a while. A new server started before the others, and was given the id of one that this ledger didn't know.
Both ran under that id for good, and regions stayed stopped.

The coordinator trusted whatever ledger it found to know the next free id.

Now a server compares its ledger with the directory's before it reports, and the one that has seen more servers join wins, whatever their revisions. A new name is admitted only while most of the servers that keep copies report, or every region has an owner.
Servers that a forced recovery went ahead without are left out of the count, and newcomers don't count towards the majority that declares servers lost.

Two folders can get one id all the same, if a one-server world is put back with its directory. At first only the newcomer exited then. An attack showed that this lost data: the restored server had shared its old log with that newcomer,
so it no longer doubted it, and it overwrote the true copies when they returned. So the history now has the first folder of every id. If two histories differ there, all servers halt and keep their copies, until [the operator chooses](l15-the-wrong-history-stands.md).
At first the side with more ids won. That let a stale majority, on which no region ran, admit a newcomer and then halt the true servers. So after the directory has lost its ledger, a new name waits for every server or every region.
And a side on which no region has run since it admitted its servers gives way.

The tests are `an_old_ledger_gives_no_newcomer_the_id_of_a_server_that_is_off`, `one_that_has_grown_again_halts_when_the_true_servers_return_and_either_can_be_kept`, and the random faults in `directory/src/member/tests`.

The cost is that a new name waits while most servers are silent and some region is stopped. The status says so. A server under a dead one's name doesn't wait.
