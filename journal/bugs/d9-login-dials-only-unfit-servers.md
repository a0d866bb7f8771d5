# D9. A login took a second if none of the three servers that it dialled was fit

State: fixed.

**How it showed.** Seeds 7070487, 9102633 and 9154549 with `--hostile` had logins that took 750 to 1,060 ms, more than 5 s after any fault had begun. Everybody who should have seen those avatars was late.

**Cause.** A client dials three servers, and adds one more each second. A server that is not at its best holds its Greeting back, so that a fitter one is chosen. It did so for a whole second, even if it was only resting after its return, and could serve.

**Fix.** A server that is only slow, resting or draining holds its Greeting back for 40 ms (`Balancer::greeting_delay`). At first a slow one still waited the whole second, and 9102633 went on failing, since a server counts as slow for 30 s after it has recovered.

A client also took the first three addresses of its list. If those were on one machine, and that hung or was cut off, the login waited a second for its fourth attempt.
Now the SDKs dial different hosts if they can, and take the third address from half way round the list. So the three are never all on one host, if there is another. Nor are they all in one rack, if the list names the racks
in turn, or one after the other with none that has over half of the servers.

**Cost.** A client may now choose such a server if the fitter ones are over 40 ms slower to greet it. A slow or draining server then sends it on.

**The limit.** A client knows nothing of racks but its list. For any three that it might dial, some list has just those three in one rack, and only dialling every server would be proof against that.
Nor can it try more in time, since it can't tell a silent server from a distant one. So [the guide](../../docs/operating/operations.md) says how to order the list.

**Tests.** `a_login_is_in_time_although_every_server_that_it_dials_is_resting` and the test after it, in `proof/simulator/src/simulation/stories/bystanders.rs`. The choice of addresses is tested in `client/tests/session/dialling.rs`, and in TypeScript's `session.test.ts`.
