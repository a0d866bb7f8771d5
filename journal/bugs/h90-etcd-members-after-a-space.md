# H90. Members of etcd that follow a space are never used

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** `etcd://A, B/name` worked until the first member stopped. And an etcd 3.4 that was started with `--config-file` got the advice "is it running?".

**Cause.** The space became a part of the member's URL, and that failure passed for a member that was down. Such an etcd has its JSON gateway off.

**Fix.** Members are trimmed, and a 404 names the setting.

**Tests.** The last two in `crates/directory/src/member/tests/etcd.rs`.

**Cost.** None.
