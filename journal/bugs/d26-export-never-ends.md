# D26. An export never ends while a server stalls

**State:** fixed.

**Found by** the author of exports, as a limit. A model tester showed it on real processes.

**How it showed.** One server of three stalled for a second in every four. An export that took ten seconds failed after ten attempts.

**Cause.** Only an owner had a region's mark, so each change of owner lost the cut.

**Fix.** Marks are in the log. An owner proposes one as it pauses, and a seal when it is told to go on. A mark counts only if its seal is the very next entry, so no other owner can have acknowledged anything between them. Every copy applies both.

**Turned down.** Proposing the mark when the word comes. One owner could acknowledge a change after its own mark, whose effect another put before its mark.

**Test.** `a_cut_is_read_as_it_was_though_one_of_its_owners_has_died`, in `crates/cli/tests/operating/one_instant.rs`, and `crates/region/tests/cuts.rs`.

**Cost.** Three small entries in each region for a cut, and one more every 10 s. Followers save the records that change too. A paused owner proposes nothing, so a change that meets the pause waits for its commit afterwards. A region that stays stopped still fails an export.
