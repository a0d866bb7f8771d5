# S9. A public key is taken for a shared secret

State: fixed. Found by a model tester of security, on real processes; [the journal](../token-keys.md) had admitted part of it.

**How it showed.** A server took a P-256 point, an RSA modulus and four more forms of a public key as its `--token-key`. Whoever knew that key could sign a service's token with it.

**The cause.** Any file in which no key was recognised counted as a secret. No list of forms can be complete.

**The fix.** Nothing is a secret by default, and the code that looked for disguised keys is gone. `meridian keys` begins its secret with `meridian-secret-`, and an operator names any other as `secret:FILE` (`access/src/key_file.rs`).

The `token.key` of an earlier release is 64 hex digits, as an Ed25519 key can be. Such a key is a point of prime order, which one random string in sixteen is. So that one form is taken if it provably is no such point.

**What was given up.** Refusing every unmarked file is simpler, but stops every upgrade. Taking any 64 hex digits leaves the hole open for the form in which Ed25519 keys are most often shown.

**The tests** are `a_bare_public_key_is_taken_for_no_secret` in `access/tests/tokens.rs`, and `a_file_is_a_shared_secret_only_if_it_or_the_operator_says_so` in `cli/tests/security.rs`.

**The cost.** An operator with a secret of their own, or with the one old `token.key` in sixteen, must write `secret:` before its name. The server says so before it touches its folder. Tokens stay valid. Three libraries check the keys.
