# H41. One clock at 1970 keeps the world stopped

State: fixed. Found by a model tester, on real processes.

**How it showed.** After a power cut, a server whose clock read 1970 could link to no peer, and its regions waited for it.

**The cause.** Derived certificates had the library's default dates, which begin in 1975.

**The fix.** They are valid from 1970 to 9999.

**The tests** are in `socket/src/tls.rs`.

**The cost.** None.
