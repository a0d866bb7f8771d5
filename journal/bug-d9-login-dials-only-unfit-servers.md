# D9. A login took a second if none of the three servers that it dialled was fit

State: partly fixed.

**How it showed.** Seeds 7070487, 9102633 and 9154549 with `--hostile` had logins that took 750 to 1,060 ms, more than 5 s after any fault had begun. Everybody who should have seen those avatars was late.

**Cause.** A client dials three servers, and adds one more each second. A server that is not at its best holds its Greeting back, so that a fitter one is chosen. It did so for a whole second, even if it was only resting after its return, and could serve.

**Fix.** A server that is only slow, resting or draining holds its Greeting back for 40 ms (`Balancer::greeting_delay`). At first a slow one still waited the whole second, and 9102633 went on failing, since a server counts as slow for 30 s after it has recovered.

**Cost.** A client may now choose such a server if the fitter ones are over 40 ms slower to greet it. A slow or draining server then sends it on.

**What is left.** If all three servers hang or are cut off, a login still waits a second for its fourth attempt. A client can't tell a silent server from a distant one, so dialling again much sooner would multiply the handshakes of every distant player. That has not been tried.
It takes three such servers at once, so it helps to list a client's addresses so that neighbours are on different machines.

**Tests.** `a_login_is_in_time_although_every_server_that_it_dials_is_resting`, in `proof/simulator/src/simulation/stories/bystanders.rs`. The test after it shows what is left, and is expected to fail.
