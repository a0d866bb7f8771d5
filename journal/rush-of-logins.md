# A rush of logins

## The problem

With an RSA certificate of 4,096 bits and one core, 1,347 of 1,500 players who came in 2 s never got in. A front did up to 32 handshakes between two steps, and counted that time as load.
So it took itself for overloaded, and refused as `BUSY` the logins whose handshakes it had just paid for. Each came back for another. It also did the handshakes of callers
that had given up while they waited in the kernel.

## The design

- **Handshakes take a step's spare time.** A front serves arriving sockets for 4 ms at a time, and lets in 16 more once all are served. The rest wait in the kernel.
  If its steps are slow anyway it may take half a step, so that an overloaded server still lets in the clients of one that has failed.
- **That time is no load.** Only the steps' own work can get logins refused.
- **A caller that has hung up gets no handshake.**

## Options

| option | why not |
| --- | --- |
| A thread of low priority for handshakes | It would starve in an overload, just when players must change server. Not built. |
| Slower redials in the SDKs alone | It was tried, and mended nothing: the refusals were the cause. An attempt that has been dropped now costs next to nothing. |
| Never answer `BUSY` after a handshake | Only the Hello tells a new login from a player who is changing server, and a full cluster must refuse the first. |

## Figures

The same 1,500 players in 2 s all got in, the last after 21.0 s. At an even pace they cost the server 18 s of CPU, so that is 1.17 times the work. This is one run, on a shared core.
The three changes were not measured apart.

They made 12,801 connections, since an SDK still adds an attempt every second while none is answered. Those took the server's CPU from 18 s to 20 s.

## A line that nobody gets through

Six servers and 120 players shared one core. The players made 13,274 attempts for 648 connections, and two of them got no Greeting for 40 s, so their avatars expired.
We guessed that a starved front accepts about one caller a step. Once the kernel's line is 4 s long, whoever reaches its head is just hanging up.

- We served the newest caller first, once the oldest had waited a second (0c571423). That lost, as the next section tells.
- **The grace begins again whenever most servers have had a line for a second, or have steps of 100 ms.** One such server isn't enough, since a client tries the others, and a flood on one port would keep every ghost in the world.
  Taking only that time off would be more exact, but the server that knows when a client left may have died.

With both, one more run of that seed lost no avatar. A login took 5.5 s at p90, where it had taken 8.9. But the slowest still took over 30 s, and the clients stalled as long themselves, so the line may not have been the only cause.

## Timing the handshakes, and not counting them

A front used to learn how many callers to let in from the time that the last ones took. But a caller whose first bytes have yet to come costs nothing, and the newest in a line is often such a one. So the count rose to 32, their handshakes then came together,
and a step that was 250 ms late got logins refused as `BUSY` again. A front now looks at the clock after each socket, and that control loop is gone. Arrivals no longer use the pool.

In the rush of 1,500, side by side on a very busy machine, 327 and 542 got in before, and 1,500 and 1,487 after. Those 13 ran out of their 30 s. About 200 logins were still refused once, though the load stayed under half. We didn't trace that.

**Then the newest-first line went.** It let in 1,388 and 1,478, beside 1,500 twice for the servers that had neither change. And it let in 1,354 and 1,500, beside 1,494 and 1,500 for the same code with the kernel's line.
A lottery leaves some players out until their patience ends, and our SDKs already give their oldest attempt longer. All these rushes took 22 to 32 s on a core that was shared, so they sat at that limit. In a later run even the same players over 20 s didn't all get in. The starved cluster again lost no avatar, and its slowest login took 14 s. The rush should be run again on a quiet machine.
