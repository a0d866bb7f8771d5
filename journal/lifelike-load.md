# A load like real people's

## The problem

The bench flattered the servers in three ways, each found by a trial outside it. Without `--tls` its avatars had no tokens, and a move cost its region 0.54 µs where a player's costs 2.3.
Nobody wore anything, and a dressed crowd's frame costs 157 µs where a bare one's costs 19.5. And everything went in straight lines, so a predicting encoder could win on the bench and nowhere else.

## Human motion

A script keeps its routes, and one action at a spawn, `human,SEED`, has a model of a person follow the route. The moves are made as they are played. Two rivals were argued, and not built.

- **A key for every move.** The whole world makes about 500 million moves in a run, which is 12 GB of keys.
- **Noise added by the workers**, as `--wobble` is. It can't add a move while someone stands, or change when a move is sent. Nor would the benchmarks without sockets get it.

The model stays inside the box around its route. That keeps it on the land without knowing the land, and keeps each crowd's shape, from a seat to a tower.

**Our wrong guess was that moving the avatars would do.** `city --side 2` then took 10.2 bytes an update, less than with wobble. Objects make about half of a city's updates, and theirs were still perfect lines.
With objects steered too, it took 13.3. The whole `city`, on the first release's servers and 32 quiet cores, one run each:

| motion | changes a second | bytes an update | kB/s a viewer | server cores | bot cores | entropy of a move, avatar and object |
| --- | --- | --- | --- | --- | --- | --- |
| straight | 397k | 7.7 | 17.9 | 10.7 | 5.6 | 0.5 and 0.6 bytes |
| `--wobble 20` | 396k | 11.6 | 26.5 | 10.2 | 5.4 | 3.8 and 3.9 |
| `--motion human` | 460k | 13.0 | 35.4 | 11.9 | 7.0 | 4.2 and 6.4 |

The entropy is of order zero, for each field apart, after the better of "no change" and "the same change again". In bits, an avatar has 6.5 in x and in y, 3.4 in z, 11.3 in yaw and 5.8 in pitch.
An object has 8.2, 8.1, 4.2, 12.3 and 6.8, and 11.9 in roll. Objects leave more because most send only 1 to 5 times a second.

**So a constant-velocity predictor can't reach the goal of 4.7 bytes on this motion.** One that knows that yaw follows the velocity, and roll the turn, might. We saw these figures after choosing the model, and didn't soften it.
The model is invented, and no recording of real players stands behind it.

## Outfits

A player creates its own outfit under its avatar, on its own connection, right behind its login. So set-up waits for the dressing, and the timed part begins with everyone dressed.
The rival was a service that attaches things during the warm-up, as for the fleet. The concert would need 200,000 attachments in a few seconds, and the run would measure that queue. It was not built.
Set-up first counted each garment as a login under way, and so kept few logins going. Counting players took it from 4.2 s to 1.0, for 590 avatars with ten things.
The price is that the players' cap of 16 applies, and the bench says so before it starts. The sizes and offsets are those of the trial that found the 157 µs.

## The arena

An avatar is seen from 75 to 105 m, so 40,000 who nearly all see each other must sit within about 84 m. A real stadium is over twice as wide, and its fans would see under half of each other.
A real ball would be seen from 11 m, so ours is 1.5 m big. Fans shift in their seats even without human motion, since a still crowd wouldn't make a viewer crowded.

## What was checked

- The earlier scripts are unchanged. Fifteen workloads and one mix of options, at three seeds, gave the same folders as the first release, byte for byte.
  `churn` can't be written out, so we also linked both versions of the crate into one program: all 24.9 million changes of the sixteen workloads were equal, in order.
- Each of the 18 workloads ran with `--motion human --outfits 5 --side 3 --scale 0.04` on three of the first release's servers. Seventeen were clean.
  `storm` had 48 states up to 12 ms late, all behind one write to the disk that took 129 ms, on a machine that was compiling.
