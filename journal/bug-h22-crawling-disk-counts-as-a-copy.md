# H22. A server whose disk crawled still counted as a copy

State: partly fixed.

**How it showed.** Each fsync of one server took 8 s. The server called itself slow, but kept all its votes. When another server crashed 80 s later, 6 of 16 regions stopped, and 3 were still stopped after 85 s.

**Cause.** [A disk counted as hung](bug-h12-failing-disk-counts-as-copy.md) only once a single write had taken 10 s.

**Fix.** The time of writes that take 2 s or more now adds up, to at most 15 s, and all other time is taken off again. A write counts from when the host hands it over, so a thread that sticks between two writes is noticed too. A large write has a second more for each 20 MB (`server/src/disk_delay.rs`). At 10 s the server stops giving its health, and is declared lost as one with a hung disk is.
Our first fix forgave a disk that had been idle for a while. But a lost server's disk is always idle, so it came back and was given copies again. Now the disk's thread makes a small write each second until nothing is left. Our second fix started afresh at any quick write, and so missed a disk on which only every other fsync took 8 s.

A candidate also used to stand again while the others were still saving their votes, which made those votes void. It now waits for as long as every voter that answers is saving its term (`replication/src/replica/election.rs`).

**Tests.** `slow_writes_add_up_even_with_quick_ones_between_and_wear_off_with_time`, beside the fix, and `an_election_waits_for_a_vote_that_is_being_saved_and_does_not_begin_again`, in `replication/src/tests/stories.rs`.

**What stays.** A disk that takes 1.5 s over each write keeps its votes. A lower threshold would also condemn sound disks on machines that are short of CPU. If another server then fails, their common regions pause for some writes of that disk, since an election and its first commit need three or four in a row.
Such pauses lasted up to 17 s with one such disk, before elections waited, and 12 to 38 s with two. Nothing is lost.
`a_region_goes_on_within_5_s_of_a_crash_that_leaves_two_disks_of_a_second_and_a_half`, also in `stories.rs`, is expected to fail.
