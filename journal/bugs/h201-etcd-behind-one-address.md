# H201. With etcd behind one address, a death during an orderly restart stops every region

**State:** fixed. `launcher/tests/directory.rs` shows it.

**Cause.** A stopping server's note names the members of etcd that saw it, and most of those must show it again. Each address was taken for one member. So behind a balancer the note named one, and was void if another answered the next process.

**Fix.** etcd is asked for its members, and each is read at the address that it advertises. Those may be of no use from outside, so a balancer is also dialled a dozen times, on fresh connections. An answer counts only if its member is listed, and if its metrics are that member's own.
