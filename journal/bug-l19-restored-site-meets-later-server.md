# L19. A site that was restored from a backup takes a later server's copy for its own

State: open.

**How it shows.** Three servers and their directory are restored from a backup, and take changes. Then a fourth server is switched on, which had joined the first world after the backup. It is admitted.
At the next failover to it, that region silently becomes the first world's. In one run on real processes, 26 of 100 acknowledged objects were gone, and nothing was set aside. It showed in three runs of three, and in one of three at b494d73.

It takes a restart of the first world after the backup. Seven runs that lacked that restart, or the failover, lost nothing.

**Cause.** With no forced recovery on either side, the two [histories](bug-l15-the-wrong-history-stands.md) don't contradict each other. Both worlds restarted into the same terms, so Raft takes the fourth server's log for a match, and gives it a vote.
Unlike with [two old disks](bug-two-old-disks.md), the evidence exists: each side has a note of a run that the other lacks.

**Fixes that have yet to be tried.** Two histories could contradict each other if each has a note for one region that the other lacks. Or a restart could leap by a random number of terms, so that two worlds' logs never match.
The first must not halt a healthy world whose owners have noted the same run twice.

**What to do meanwhile.** If you restore most of a region's servers from backups, empty every other server of the old world before it starts.

**Test.** `two_worlds_that_each_went_on_from_one_backup_are_in_dispute`, in `placement/tests/history.rs`, is expected to fail.
