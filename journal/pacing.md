# Pacing: a viewer is sent what its link and its game can take

## The problem

A client that couldn't keep up was sent a queue of old states. The only brake was the server's own socket: no frames while 32 kB wait beyond the kernel's 64.
That is seconds of a narrow link, and it sees nothing of a proxy's buffers or of the game's. At 300 kbit/s among 1,000 walkers the nearest objects stayed 4 s old,
and 14 s behind nginx, where a budget that was guessed right gave 97 ms. A game that took 75 ms a frame and hitched once was 12 s behind a minute later: its late pongs
made it look far away, so it was sent frames more often. At 3% loss among 1,400 walkers, the nearest objects were late from 48% to 98% of the time.

## The design

The client reports how many frames its game has taken (`Submit.frames_taken`). The count rides on its moves, and goes alone only when the server asks.
A client without the feature is asked with a ping, which every SDK since 0.1.0 answers.

- **A client that keeps up is left alone.** The server times one frame at a time, and asks only if no report has come 150 ms after one was due. A walker sends no extra packet.
  A viewer that stands still sends about three a second. One that has only pings sends about one.
- **It is paced** once a reply is 300 ms overdue, or three in a row are 100 ms late. Then only a round trip of frames may be unreported, which the view's credit enforces.
- **Its budget is 70% of what gets through.** A frame keeps the limit busy from the later of the last report and its own earliest possible one. Bytes over that time is the rate.
- **A cut that doesn't help is undone.** If frames have halved and still take as long, the time is a fixed cost. The game then gets fewer frames, and whole ones.
- **With a low budget the near set shrinks**, down to 24 objects in every frame. Before, all 208 were sent together as seldom as the rest, and saved-up budget went in bursts.
- **BBR** for every client that isn't on loopback.

## Options

| option | why not |
| --- | --- |
| A smaller socket buffer, or `TCP_NOTSENT_LOWAT` | It sees neither a proxy nor the game. Not built. |
| A window for every client, always | Under loss, each stall would withhold the very frames that TCP delivers with the repair, and cost another round trip. It would also need a report of every frame, and a poll of the view for each. Not built. |
| A window alone, with the full budget | A whole frame of 1,000 walkers takes 250 ms at 300 kbit/s, and two are on the way. Not built. |
| The client measures its game's time, and says it | It can't tell a cost for each object from one for each frame, and old clients say nothing. Not built. |

## Figures

One server with TLS, the TypeScript SDK in Node, and real TCP between network namespaces. The links have a round trip of 80 ms, and drop what would queue for over 200 ms.
The player walks among 1,000 walkers and 700 props. Each row is one run of 20 s, after 10 s of warming up, on a busy machine. Ages are of the nearest 20 walkers.

| case | age at p99 | own answers at p99 | told that it is no longer throttled, after the cause's end |
| --- | --- | --- | --- |
| 300 kbit/s | 285 ms | 242 ms | 2.6 s |
| the same, behind nginx | 254 ms | 224 ms | 1.6 s |
| the same, with the SDK of 0.1.0 | 257 ms | 234 ms | over 5 s. It was 1.7 s in three earlier runs |
| a game that takes 130 ms a frame, on loopback | 189 ms | 174 ms | 0.9 s |
| the same, with the SDK of 0.1.0 | 540 ms | 536 ms | 1.1 s |

At 3% loss among 1,400 walkers, three players' nearest 20 were over 250 ms old for 0.6% to 0.9% of the time. With plain frames that was 1.4% to 1.9%, and nobody was told `throttled`,
so that gain is BBR's alone. The near set's change was never measured apart from pacing.

**A login at 100 kbit/s used to keep reconnecting.** A client hears only whole messages, and one of 8 to 16 kB can take over its 1.5 s there. With 1,700 objects, four logins took their servers for silent
14 times in 22 s, and two never had their sets. So until a client has reported a frame, and while it is paced, frames go in parts of 1 to 4 kB, each in its own TLS record.
In four runs all 16 then had their sets in 7.1 to 7.5 s. Three reconnected once, at the same moment of one run on a very busy machine, and we don't know why.
At 60 kbit/s that took 12 s, and near objects were still 12 s behind. The price is up to 64 sends for a first frame.

## What failed

- **Growing the budget by a fixed factor while frames were quick.** A view that owes for its first set sends far less than its budget, so the budget climbed to three times the link, and then
  one frame of 10 kB lost packets. Behind nginx the p99 was 620 to 670 ms. Growth is now bounded by the measured rate.
- **Trusting a ping for the round trip.** nginx put the ping in one packet with the frame behind it, so it came 40 ms late, and the link looked twice as fast. Any quicker report now lowers the round trip.
- **Sending that ping just ahead of a frame.** A server sends all that it has for a socket at once, so the ping waited for the frame. The p99 went from 250 to 790 ms. It now goes when the last report comes.
- **Letting a frame spend what was saved since the last.** With two frames allowed on the way, a large one and a tiny one went together, and the long gap paid for the next large one.
  Behind nginx the p99 stayed at 760 ms. A frame now spends at most a tick and a half of the budget.
- **Lifting the budget at once when a cost looked fixed.** Frames of one size, draining from a queue, look the same. In the model, a link of 8 kB/s then had waits of 2.7 s.
- **Finding a fixed cost by the quickest of three reports.** An old SDK answers two pings together, so every other frame seemed to take no time. Its budget sank to the least, and its p99 was 3.3 s,
  where no pacing had given 0.66 s. Reports are now judged in pairs.
- **Waiting for an old client's first pong before pacing it.** That pong stood behind its first set, and the queue was 4.5 s by then. The Welcome now has a ping.
- **Holding frames back altogether.** A view keeps events for a second, so a hitch of two would have lost chat that the socket used to keep. A silent client gets a small frame every 0.6 s.
  So a game that needs longer than that for every frame still falls behind, until its socket fills.
- **Reporting at each poll in C**, on paper. A service that polls once a second finds the newest state today, and would have found one a second old. Only a game whose batches grow is paced.
- **Going by growing batches alone**, also on paper. Batches of 1, 9, 10 and 11 made that service count as behind, and it never has the idle poll that would end that. So the verdict is undone when batches
  of half the size take as long. A game that was behind and then showed a loading screen would have been closed after 15 s, so one that hasn't polled for 5 s holds no report back.

## Limits

A server whose own steps overrun can't time its clients, so it begins to pace nobody. One that has pushed a client back doesn't pace it either, since its reports wait unread.
