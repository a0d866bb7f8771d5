# A narrow link makes a viewer late, and a cluster with no CPU makes no progress

State: impossible.

**A narrow link.** A set is exact, so every object that comes into sight must be sent. If those that a teleport brings take more bytes than the link carries in 250 ms, some of them are late, whatever the servers do.
They can only choose the order. The nearest 200 come first, and updates of distant objects are rationed. [The entry on real networks](../real-networks.md) has measurements.

**No CPU.** Every change needs work on two machines before it is acknowledged, and more before it is seen. With little enough CPU, any deadline is missed. The promises that hold whatever fails don't depend on time, and still hold.
This is no excuse for [D3](d3-overload-freezes-near-objects.md), where the servers have some CPU and spend it badly.
