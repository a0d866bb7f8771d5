# W50. Commands ignore the operators' key

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** With `--operator-key`, `export`, `ban` and `object` refused a token from that key, and took one from `--token-key`.

**Cause.** Only the admin port knew of the key.

**Fix.** A key is trusted for some roles. With both flags, the client port takes operators only by `--operator-key`, and all others only by `--token-key`.

**Test.** `with_an_operators_key_each_key_signs_for_its_own_roles_in_every_command`, in `crates/cli/tests/security.rs`, and the test in `crates/cli/src/security.rs`.

**Cost.** A cluster with both flags now refuses an operator's token from `--token-key`, as the guide always said.
