# All the new state is behind one pointer

## Problem

Parents, layers, control, a viewer's settings, properties and areas all belong to an object. They must pass
through the log, snapshots, handoffs, feeds, mirrors and held sets. A world that uses none of them must stay
within 3% of its CPU and bytes, and a mirror's entry is exactly two cache lines, with no room.

## Options

1. **A field for each in `Object`.** The plainest, but every record, page and entry grows.
2. **A table beside each store**, by id. Nothing grows, but every path must carry two things, and keep them in step.
3. **One optional pointer, inside the object's data.** The opaque bytes were a pointer and a length. With the length
   moved behind the pointer, there is room for a second one.

## Choice

The third. `Data` is the opaque bytes and an optional `Extras`, in the same 16 bytes as before. Each path already knew
that data seldom changes, and sent it only to those who lacked it. So all the new state took those paths as they were.

Frames are unchanged for an object without extras. An avatar has one shared `Extras`, and tells so to the clients that ask.

The price is that a change to any extra sends the whole `Data` to the mirrors. [Properties](properties.md) says why that will do.

## What it costs

**The bytes are within 3%, and the CPU is not shown to be.** We compared 1876b7e, with [the line for arrivals](arrivals.md) added, against 1d8042b. The 105 commits between them also
changed overload control and the gateway, so we can't say what the features' own share is. The machine was quiet, with 32 cores for servers and bots together.

    meridian bench city --servers 16 --seconds 10 --seed 19401      # and 19402, 19403
    meridian bench concert --servers 8 --seconds 10 --seed 19401

| | before | after |
| --- | --- | --- |
| `city`: cores | 8.83, 8.21, 8.33 | 8.94, 8.85, 9.39 |
| `city`: bytes an update | 7.695, 7.703, 7.665 | 7.697, 7.706, 7.666 |
| `concert`: cores | 18.1, 18.3, 18.5 | 18.2, 18.4, 18.4 |
| `concert`: million updates a second | 164, 166, 165 | 79, 88, 118 |
| `concert`: bytes an update | 9.4, 9.3, 9.3 | 11.1, 10.9, 10.2 |

Every `city` run kept every promise. Every `concert` run, before and after, was overloaded and missed deadlines by seconds, so those rows compare two overloads.
