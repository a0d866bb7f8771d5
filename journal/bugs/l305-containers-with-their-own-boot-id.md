# L305. Containers with a `boot_id` each count as separate failure domains

**State:** fixed. The check `outside`, a model-run check of 0.3.0, found it.

**How it showed.** Three servers on one machine, each with a file mounted over `boot_id` as LXC does it, said that they kept three copies and that all was well.

**Cause.** [L201's fix](l201-containers-count-as-domains.md) believed whatever that file said. LXC and systemd-nspawn mount a random id over it, and gVisor makes one up.

**Fix.** An id counts only if it is shown to be the kernel's (`cli/src/kernel.rs`). The mount that covers it must be the kernel's `proc` in its own place, as Docker's read-only `/proc/sys` is. The kernel's `entropy_avail` and `poolsize` must lie beside it, which gVisor's source lacks. Otherwise a server with no `--domain` refuses to start, before it has converted anything.

One domain for all such servers was turned down: a world on three machines would silently drop to one copy at its upgrade.

**Test.** `only_the_kernels_own_boot_id_says_which_machine_this_is`. No real LXC, nspawn or gVisor was run.

**Cost.** An upgrade step. Virtual machines that share hardware, Kata's among them, still look like machines.
