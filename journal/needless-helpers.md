# Helpers for a city with no crowd

## The problem

On [64 separate machines](packets-on-separate-machines.md#side-16-again-after-the-redesign), a city with no crowd enlisted 34 helpers. Its metrics, second by second, show how.

- Most of the servers that asked had 850 to 1,400 viewers, where the median had about 1,130. Their machines had lost some CPU, so a third of their steps overran. Their load was 40 to 60%, and nothing was late for want of room.
- Overruns count as a want of room, and half a second of that was enough to ask.
- Moving views is work, so the want grew. Server 25 went from a load of 47% to 169%, enlisted a helper each second, and ended with 358 of its 1,357 viewers.
- A team cuts its region into even patches, so it moved most of the views, where a tenth would have done.

We had also blamed the balancer for all of 21,000 shed views. But that counter took in walks across a border, at about 2.5 a second on each server, or a third of the total. It no longer does.

## The rule

Times can't tell a busy server from one that has lost its CPU. Counts can.

| by counts | gets help |
| --- | --- |
| A region with eight times a typical server's weight | At once, as before. |
| A region with five times, or more than all the peers together, or with a rush | After 0.5 s without room, while the peers are at ease. |
| A server with 1.5 times the typical weight | Once it has been full for 2 s. It passes on only its excess, with no patches. |
| Any other | None. If it is truly slow, [the verdict](one-verdict.md) moves all its work. |

A rush is an eighth of a typical server's weight within a second. Views that come from a failed server, or back to one that has returned, are no rush. Writers are no longer sent away from a front that is busy with viewers, unless it is full or has a crowd.

No server of that run was found slow, though round trips reached 36 ms against a limit of 40. But a server that rests sends its clients to its neighbours, whose networks may fill in turn. So each that rests for its network now raises that limit by 40 ms, up to 120. No run has needed that yet.

## What failed

| try | result |
| --- | --- |
| No rule for a rush | A crowd that gathers got its team late, and its helpers ended with 454 to 987 views. |
| A rush only in a region with 1.5 times a typical server's weight | A slow owner missed 5,000 deadlines before its region had grown so far. |
| A rush by weight alone | In the simulator one view stands for 200, so one walker was a rush. It now takes four. |
| Writers stay even beside a crowd | One state of a simulated concert was 2 ms late. |

## The price

A machine that loses half of its CPU keeps its viewers, and they are as late as it makes them, until its load reaches 250%.

## Beside a resting server

These rules made `217 --overload` fail. A slow server's views all went to one peer, which stayed at two and a half times its capacity for 3 s before it asked for help. The moves that followed lasted until 5.2 s after the fault.
A resting server's work stays for half a minute, so being full beside one is no hiccup.

| rule | that seed's recovery |
| --- | --- |
| none | 5.2 s |
| While a peer rests, a full server doesn't wait its 2 s | 2.3 s |
| **and a peer that goes to rest doesn't begin 3 s of unease** | 0.2 s |

Both were chosen on that one seed, and have not been measured on real processes. Help still needs half again the typical weight, and peers that are at ease.

## What the full size showed

In [the first try](full-size.md#verdicts-and-views-that-moved), 28 servers named helpers over two runs. There were two causes.

**Twelve did so as the world was being filled**, some at a load of 7%. Every region had a rush then. A region that has once been taken for a crowd stayed one, so it was cut into patches, and named more helpers whenever it was half a second without room.

**The rest had full fronts, and shed up to seven views in eight.** Server 213 shed about 350 views a second for eight seconds, and asked only 200 clients a second to follow, since that limit was for each step and its steps were long. With 900 connections to relay, it was as busy at 790 views as at 3,150.

| change | without it | with it |
| --- | --- | --- |
| A server whose front is the limit sheds a quarter of its views, and then waits 3 s | A front at 93% keeps 216 of 1,300 views | It keeps over 850 |
| A rush must bring twice as many views as the typical server gains meanwhile | 200 logins a second get a helper, while the others have 250 | They get none |
| A rush that stops at under half of a crowd's weight is a crowd no longer | A region of twice the typical weight goes on naming helpers | It is treated as a hot spot |

These are the balancer's own tests, each with all three changes off and on. In the first, a relayed connection is taken to cost twice as much for 1.5 s. Of 150 fresh simulated overloads, the same six missed deadlines either way.

- **We first compared a rush with five seconds of the others' growth.** A simulated concert that opened 2 s after the city had logged in then refused logins while it had room.
- **Not built: leaving relayed connections out of the front's measure.** Clients behind a load balancer never follow, so that front would seem to have room for ever.
- **A rehearsal on 16 machines didn't try the first rule.** We confined the server with 2,363 viewers, and its bots, to two or three cores. In three runs of four its logins made it a crowd, and it was down to under 1,300 views before anybody moved.
  In two of them the first two rules were in place, and 2,100 to 2,400 views moved in 20 s. That is how we found the third.
