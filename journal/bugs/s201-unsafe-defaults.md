# S201. Five unsafe defaults

**State:** fixed.

| default | fix | what else we weighed |
| --- | --- | --- |
| A token whose `exp` was in milliseconds never expired. | A time of 10^12 or more is refused, by name. | Reading it as milliseconds would be a guess. A cap on a token's life would refuse services' long tokens, which the guide allows. The end of the year 9999, a common "never", still works. |
| Exports, data folders and the launcher's logs were readable by all. | `meridian-files` makes every new file and folder its owner's alone. A log's folder is also closed to others when it is opened. | A umask would be one line, but `meridian keys` writes a public file, and the library's other users would not get it. An existing data folder is the operator's, and may be shared, so only `log` is changed. |
| Under the shipped unit, SIGHUP said "reloaded" and kept a leaked key, since it read systemd's copy again. | The unit reads the key in place, through a group. A server that was given a copy refuses to reload, and says why. | A static user would have moved the state folder. |
| Plain etcd beyond loopback needed no `--insecure`. | It does. | |
| The load balancer's recipe opened the admin port, so operators' tokens crossed the network in the clear. | Another machine finds no operator's route there, unless `--trust-admin-network`. A command asks with `OPTIONS` first, as browsers do, so the token is never sent. | A second port for health would have left those who followed the old recipe exposed. TLS from the cluster's own authority would be refused by the inspector's browser. |

**Tests.** `cli/tests/security.rs` and `access/tests/tokens.rs` have those that failed at c9aa2778. The unit was not run under systemd.
