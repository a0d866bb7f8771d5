# W44. Keys that verify nothing, a key that is passed over, and line ends

State: fixed. Found by a model tester of the operator's tools, on real processes.

**How it showed.** A SIGHUP replaced a working key with one for P-384, and nobody could log in. A second key in a file was ignored. A carriage return in a token or in `secret` gave "can't reach".

**The cause.** The library read only a file's first key, and looked at neither its curve nor its length. Every failure of TLS to the directory had the same advice.

**The fix.** Every key in a file is read, and each must be able to verify a token, or the file is refused. Tokens and their secrets lose a byte order mark and the space around them. A directory that holds another secret is said to.

**What was given up.** The cluster's `secret` is not trimmed further. Its clients' authority derives from it, so a cluster whose copies all end in CRLF would lose their trust.

**The tests** are the last three in `access/tests/tokens.rs`, and `the_directory_serves_only_those_who_hold_the_secret` in `cli/tests/security.rs`.

**The cost.** A token secret that was saved with a byte order mark is now the key without it.

**What a tester broke.** A key that was appended to an unmarked secret of 0.2.0 was taken as a part of it, or the secret was passed over. Such a file is now refused (`a_key_beside_an_unmarked_secret_is_not_passed_over`).
