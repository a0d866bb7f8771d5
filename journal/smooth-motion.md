# Smooth motion

## The problem

Of eight walkers at a steady 5 m/s, the interpolator drew one at anything from 0 to 10 m/s, and two or three with 30 ms of jitter. The goal was within 20% of the true speed in 99% of pictures, and no later than before.

**Our first guess, that frames lacked the server's time, was wrong.** Jitter on the viewer's link is the small part. A walker moves ten times a second, and a viewer is sent ten frames. If a move reaches the server just as a frame is made,
that frame has no news of the walker, and the next skips a version. The old glide then halted, and hurried. A frame's time says nothing of that. The missing fact was already in each update: **the version counts the writer's own beats.**

So the interpolators use no new bytes. A packed frame still tells the server's time, in one byte, and each SDK gives it to the game.

## The rule

`Cadence` learns the time of one version. A glide gets that time for each version that it covers, on top of what is left of the last glide. That reserve is steered, by at most 12% of a glide, toward the longest recent wait for a next state.
So a walker whose moves never miss a frame is drawn sooner than before, and one whose moves do is drawn later. Nothing is drawn beyond the newest state, so nothing overshoots through a wall.

## Figures

A model of 100 walkers at random phases, each for 30 s at 60 pictures a second, through the TypeScript SDK. Jitter is uniform. The delay is from the walker's true place to the drawn one, with no other latency.

| the walker's timer; jitter to the server, and from it | pictures over 20% off: before | after | worst walker | mean delay in ms: before | after |
| --- | --- | --- | --- | --- | --- |
| 100 ms; 2, 2 | 0 | 0 | 0 | 177 | 154 |
| 100 ms; 30, 0 | 13.6% | 0.07% | 1.0% | 193 | 191 |
| 100 ms; 0, 30 | 16.3% | 0.02% | 0.2% | 193 | 183 |
| 100 ms; 30, 30 | 28.4% | 0.14% | 1.3% | 211 | 218 |
| 101.5 ms; 30, 30 | 29.2% | 0.44% | 2.0% | 212 | **261** |

With jitter on one link the goal is met on average. In a walk's first 6 s, while the rhythm is being learnt, 0.26% of pictures were off, and the mean delay was 199 ms against 194. **A walker whose moves miss frames is drawn up to 65 ms later than before, and a timer that drifts against the tick makes every walker such a one.** That can't be helped without guessing ahead: a state that
is a tick late can be hidden only by a tick in hand. Guessing ahead would overshoot at every stop, which the guides promise that we don't do.

The model was written anew when the TypeScript interpolator moved its numbers to a table. Before and after, its last four rows gave 0.09, 0.02, 0.16 and 0.43% of pictures, at 190, 180, 216 and 262 ms. Release 0.1.0 gave 192, 190, 210 and 212 ms.

## What failed

| rule | 30 ms to the server: pictures off, worst walker, delay | why |
| --- | --- | --- |
| Keep the least reserve of the last 100 to 200 updates just above 0 | 0.03%, 1.3%, 275 ms | An error in the time of a version adds up in the reserve, and the old minimum forbids taking it out. The first gap after an enter is such an error |
| Aim at the peak of the updates' lateness | 0.46%, 6.1%, 192 ms | A late state is usually skipped, and the next one is on time. So the lateness looked like 0 just when the walker had halted |

## Limits

A version that is no move, such as a new property, counts as a beat. By the rule, such a glide is slower, and the next few are faster. Neither that nor human motion was measured.
