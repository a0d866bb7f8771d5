# W86. Two small differences between the SDKs

**State:** fixed.

**Found by** a model tester of the SDKs, on real processes.

**How it showed.** In C#, `LogOut()` on a client with no avatar answered `BadId`, and the session never ended. TypeScript and Rust close.
An owner's name of 5 MB ended a C or Rust session, where it should get `BAD_RULE`.

**Cause.** C had no logout but the deletion of the avatar, so C# deleted object 0. Rust checked the size of every field of a change but its owner.
No test held the four SDKs to the same cases. Going through all fields of free length found one more, in all four: the account that a message is sent to.

**Fix.** `meridian_log_out` deletes the avatar or, with none, ends the session, and C# calls it. An owner or an addressee of over 256 bytes is refused as `BAD_RULE` before it is sent.
Rust also counts owners when it cuts a Submit, and refuses a login with an illegal id as `BAD_ID`, where the server closed the connection.

**Left as it is.** A new token is no request, and a bad one of any size ends the session. An import's proviso that doesn't suit its change does too, as `write_with` says that it must suit.

**Test.** `sdk/oversized.txt` is read by a test in each SDK. `a_csharp_logout_with_no_avatar_succeeds_and_ends_the_session` is in `cli/tests/engines`.

**Cost.** One more function in the C library. Its ABI version stays, since nothing that was there has changed.
