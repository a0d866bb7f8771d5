# Making work take time in the simulator

In the simulator a step of a server took no virtual time, however much it did. So no seed could overload a server.
`simulate --overload` draws scenarios of its own in which work has a price.
