# W80. A login that was turned away and cancelled is sent after all

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** A TypeScript client was turned away as `BUSY`, and its game called `logOut()`. It went on dialling, logged in 5 s later, superseded the player's other session, and deleted the avatar.

**Cause.** TypeScript sends the login behind its Hello, and counted it as sent even when the Hello was refused.

**Fix.** A Close in place of the Welcome makes that connection's new changes unsent again. Rust, C and C# send no login before a Welcome.

**Test.** `a login is never sent again if the game logs out…`, in `parting.test.ts`.

**Cost.** None.
