# L201. Three containers on one machine count as three failure domains

**State:** fixed.

**Found by** a model tester, on real processes with an address each.

**How it showed.** All three copies were on one machine, and `status` said "All is well".

**Cause.** The default domain was the text of `--host`, and a container has an address of its own.

**Fix.** A server that is given no domain reports its kernel's `boot_id`, which a machine's containers share. `create` and the coordinator give the running servers of one kernel one domain (`directory/src/machines.rs`). The domain keeps the name that the ledger has for it, which is at first a server's host. The ledger never holds the id.

**Options that were reasoned through, and not built.**

| the default domain | why not |
| --- | --- |
| The `boot_id` itself | Each reboot and the upgrade would rename a domain, and so set off a new plan. While a machine's servers came back one by one, they would count as two domains. |
| `/etc/machine-id`, or the host's name | A container has its own, or its image's. The second would make all machines one domain. |
| The first `boot_id`, kept in the data folder | A container that is added after a reboot would be another domain, and a volume that moves would take its domain along. |
| Each server looks up its neighbours as it starts | Servers that start together would miss each other. |

**Limits.** Virtual machines on one host have a kernel each, and still need `--domain`. Machines cloned from one memory snapshot share an id, and count as one, which `status` shows. `up`, `demo` and `bench` name a domain for each server, as before.

**Tests.** `servers_on_one_kernel_are_one_failure_domain_whether_they_found_the_world_or_join_it`, on real processes. Reboots, the upgrade and moves are in `machines.rs`.
