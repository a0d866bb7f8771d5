# H14. After an orderly stop, no player is served while the directory is down

State: fixed.

All servers were stopped with SIGTERM, and started again with the directory down. Each had saved a ledger in which all were *restarting*, and so took no work. Only the coordinator could end that phase.

Now a server that finds the directory down, at its start or for 3 s, takes every restarting server to be serving, until a ledger brings other phases. One that really is off then looks like one that has crashed, which heartbeats show.
Tying the phase to the server's own process would not have been enough, since each server's map must also let the others serve.

The test is `servers_that_were_stopped_in_order_take_work_with_the_directory_down`.
