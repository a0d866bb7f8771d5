# H22. A server whose disk crawled still counted as a copy

State: fixed.

**How it showed.** Each fsync of one server took 8 s. The server called itself slow, but kept all its votes. When another server crashed 80 s later, 6 of 16 regions stopped, and 3 were still stopped after 85 s.

**Cause.** [A disk counted as hung](bug-h12-failing-disk-counts-as-copy.md) only once a single write had taken 10 s.

**Fix.** The time of writes that take 2 s or more now adds up, to at most 15 s, and all other time is taken off again. A write counts from when the host hands it over, so a thread that sticks between two writes is noticed too. A large write has a second more for each 20 MB (`server/src/disk_delay.rs`). At 10 s the server stops giving its health, and is declared lost as one with a hung disk is.
Our first fix forgave a disk that had been idle for a while. But a lost server's disk is always idle, so it came back and was given copies again. Now the disk's thread makes a small write each second until nothing is left. Our second fix started afresh at any quick write, and so missed a disk on which only every other fsync took 8 s.

**Test.** `slow_writes_add_up_even_with_quick_ones_between_and_wear_off_with_time`, beside the fix.

**What stays.** A disk that takes 1.5 s over each write keeps its votes. If another server then fails, their common regions pause for up to 17 s at a time, until the failed one is replaced. A lower threshold would also condemn sound disks on machines that are short of CPU.
