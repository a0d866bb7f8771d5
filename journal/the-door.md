# Overload at the door

## Problem

Under heavy overload, sessions were closed with `AVATAR_GONE` though their players had never left: 151 in one run of
`surge`. We reproduced it with `surge --scale 0.7 --servers 4 --server-cores 1 --seconds 100 --seed 11`, which lost 99, and read every
server's metrics through it. No viewer at all changed server for over a minute, and one server's count fell steadily. Even refusals stopped.

- **The doorway had jammed.** A server handled 128 arrivals between two steps, however slow those were, and took in newcomers
  as fast as it finished old ones. So thousands of handshakes were half done, and all timed out. A client that lost its connection
  couldn't get back within its avatar's grace.
- **Each refused login knocked everywhere**, several times in each 2 s.
- **Slow steps passed for an absence.** That was judged between reviews, five steps apart. So a server with steps of 600 ms
  thought itself just woken, and hung up on quiet clients. That is our reading of how they lost their connections. We didn't trace one.

## Options

Each row adds to the one before. They ran on one core of a Xeon, as `surge --scale 0.5 --servers 4 --server-cores 1 --seconds 80 --seed 11`, once each.

| design | most MB | objects in the four mirrors, late in the surge | changes of server a second | misses over 5 s after the drop |
| --- | --- | --- | --- | --- |
| As it was (66c6bec) | 788 | 135,000 | 24 | none |
| Arrivals get a third of the time, old ones first. A refused login waits, and asks one server. Absence is judged at each step | 981 | 136,000 | 90 | 7,089 |
| Very slow steps count in full as strain. A strained server takes on no ground for strangers | 960 | 108,000 | 62 | 12 |
| **A strained server is sent nobody** | 648 | 54,000 | 21 | none |

With the second row the harsher run lost no avatar, where it had lost 99.

Keeping avatars alive by a path of their own, our first plan, was not built. It would not have helped: their clients weren't connected.
But an owner whose commits take over 250 ms now counts no silence, since then its touches may really be held up.

## Choice

All of them (4a5eac6). [past-runs.md](past-runs.md#overload) has the full runs.

## Wrong guesses

- **That touches waited behind a backlog of changes.** Commits took 20 ms throughout.
- **That a working door would only help.** It made things worse at first. The jam had been stopping crowd relief from doing harm: with every server
  overloaded, they passed whole writers to each other, and each move resent a backlog. A slow server even looked heavier than it was, since
  its writers were weighed by the review and not by the second.
- **That mirrors grow because clients race.** [We had tried twice](backlogs.md#wrong-guesses) to cure that. Most of it was those same moves.
