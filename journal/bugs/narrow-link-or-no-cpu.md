# A narrow link makes a viewer late, and a cluster with no CPU makes no progress

State: impossible for the 250 ms of a whole set. We were wrong to conclude that nothing could be done for a narrow link: see the end.

**A narrow link.** A set is exact, so every object that comes into sight must be sent. If those that a teleport brings take more bytes than the link carries in 250 ms, some of them are late, whatever the servers do.
They can only choose the order. The nearest 200 come first, and updates of distant objects are rationed. [The entry on real networks](../real-networks.md) has measurements.

**No CPU.** Every change needs work on two machines before it is acknowledged, and more before it is seen. With little enough CPU, any deadline is missed. The promises that hold whatever fails don't depend on time, and still hold.
This is no excuse for [D3](d3-overload-freezes-near-objects.md), where the servers have some CPU and spend it badly.

**A later correction.** The argument covers only what must enter a set. On a link of 300 kbit/s the nearest objects stayed 4 s old, and 14 s behind nginx, because old states queue in the network's buffers. With a budget that fits the link they were 97 ms old. The server could find that budget itself, so this part is an open bug.
