# W12. A token that was renewed in time still ends the session

State: fixed.

**How it showed.** A player renewed its token 8 s before it expired, while its server was pushing it back. The session ended with `TOKEN_EXPIRED` all the same. In C, a token that was set while the client was still dialling was ignored.

**The cause.** To push a client back, a server stops reading its socket, so the renewal lay unread. The SDKs took that close as final, though they held a good token. The C library read no command before its first Welcome.

**The fix.** A server closes a pushed-back client whose token expires with `UNAVAILABLE`, which is not final. The next Hello then shows whether the client has a new token. Keeping the connection open instead would have let a
player outstay its token by flooding. The SDKs also connect again after `TOKEN_EXPIRED`, if their token is newer than that connection's Hello. The C library passes tokens on at once.

**The tests** are `a_player_whose_renewal_may_be_unread_is_asked_to_connect_again` in `server/tests/server/forbidden.rs`, "a session whose renewal was never read" in both SDKs' tests of a session, and `token_while_dialling` in `features.c`.

**The cost.** Such a player reconnects once.
