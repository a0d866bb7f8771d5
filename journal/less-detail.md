# Featured objects, and less detail at a distance

## The problem

In a stadium the ball moved once in 1.6 s, since only the nearest and the largest objects were kept fresh. In the city the opposite held: two thirds of the updates were for things over 50 m away, and nobody could decline them.

## One mechanism

A crowd's viewer already has a *near list*, with a turn in every tick, and other lists with rarer turns. Both features only say what is in which.

**Featured objects** join the near list, with their ancestors. A cell keeps a mask of them, so a world with none pays one test for each row of rationed viewers. If a row sees no more than 72, all its viewers get them all, and nothing is ranked.
The promise is for 64, and the rest is slack for a mirror that is a little behind.

The mark is not in frames. Clients of 0.1.0 refuse an extra that they don't know, and a viewer can do nothing with it.

**Less detail** rations a viewer that is not crowded. Its near list has 54 to 70 objects, and one more list *sweeps* the rest twice a second, by the server's clock. So a viewer that changes neighbourhood waits at most a tick longer.

| option | why not |
| --- | --- |
| 10, 5 or 2 times a second, by how large a thing looks | A model kept 37% of the updates. With enters and heads that comes to 5.5 kB/s by arithmetic, and the goal was 5. It also needs a second and third test of sight for each pair, and objects cross two more boundaries, with an insertion at each |
| The crowd's 32 lots, with a lap of 500 ms | Six lists would have a turn in each frame, with five changes each |
| **The nearest 50, and one sweep** | Chosen. It keeps 30% of the updates. The checker already ranked the nearest, and a viewer with little in sight loses little |

The first two were not built. The price of ranking by distance is that a distant ship is swept like a distant cup, unless it is featured.

## What it gains

    meridian bench city --servers 16 --seconds 6 --seed 90417 --witnesses 64 --slow-time 8 --wobble 20 [--less-detail]

One run each, at the same time on a busy machine. Both were valid and clean.

| | kB/s for a viewer | bytes an update | oldest state, ms |
| --- | --- | --- | --- |
| all detail | 10.73 | 4.61 | 216 |
| less detail | 4.68 | 6.83 | 663 |

Our wrong guess was that it would save CPU too. A frame of the view alone took 20.2 µs, against 19.0: ranking costs what the symbols did.
What is left of a frame is half changes, and half what no rationing touches: its notice, its enters, and insertions.

## What was checked

Seeds from 10^16 on have a swarm, of which none, a tenth or nearly all are featured, and viewers that turn less detail on and off. That reaches the featured objects' promise with 100 objects, where a crowd would take 1,500.
