# The socket floor: one thread, woken every 20 ms

## Problem

Every viewer sends about ten inputs a second and gets ten frames. That costs CPU even if the frames
are free, so it is the floor under "viewers per core". We wanted the floor as a number, and to know
whether the server's way of using sockets gives any of it away.

## Options

We built a server that does nothing else, three ways (commit 07b184e). Each runs on one thread,
reads 48-byte inputs and writes ready-made frames, to clients in other processes over loopback.

- **Tasks.** A tokio task for each connection, woken by its input and by its timer.
- **Epoll.** Wake every 20 ms. Ask epoll once, read what has come, and write to a fifth of the
  connections.
- **io_uring.** The same rhythm, but one system call does a whole step: standing receives with
  deferred completion, registered files, and all the step's sends.

Clients a core, from the process's CPU time. Median and range of three runs, taken in turn:

| clients, frame | tasks | epoll | io_uring |
| --- | --- | --- | --- |
| 1,172, 2.4 kB | 6,270 (6,150–8,250) | 9,910 (9,430–11,430) | 9,220 (8,540–9,730) |
| 4,000, 2.4 kB | 6,580 (6,400–7,720) | 9,300 (8,850–10,230) | 9,430 (9,330–11,240) |
| 4,000, 13 kB | 6,010 (5,400–7,350) | 7,780 (7,590–9,570) | 8,580 (8,170–9,330) |

    meridian-benchmarks floor --style STYLE --clients N --frame-bytes B --seconds 3

This was a 32-core Xeon virtual machine with Linux 7.3. Builds were running beside it (load 3 to
11), which is why the ranges are wide.

A profile of the epoll version at 4,000 clients shows where the 10 µs of each frame and input go:

| share | in |
| --- | --- |
| 71% | `send`. Of that, 45 points are loopback delivering to the client in the sender's time |
| 20% | `recv`. Of that, 9 points are sending TCP's acknowledgement |
| 8% | `epoll_wait` |

## Choice

Epoll, which is how the server works. Tasks cost 30 to 60% more. io_uring is within the noise of
epoll, and would cost `unsafe`, a second path for other systems, and containers that forbid it. The
other two versions are removed.

The price is that an input waits up to 20 ms to be read.

Two things follow. Five times the bytes cost only a fifth more, so the thing to save is messages:
one write a viewer a tick, with answers riding along. And nearly half of this floor is the receiving
side of loopback. With a real network card the floor will differ; we haven't measured that.

## Wrong guesses

- We expected io_uring to win, since it makes one system call where epoll makes 1,600. But the time
  goes to TCP, not to entering the kernel.
- io_uring's first run did look 30% cheaper. It was falling behind: the kernel finishes only a few
  deferred receives beyond the number that the call waits for. The benchmark counts the inputs read,
  and called the run invalid. Once it read them all, the gain was gone.
