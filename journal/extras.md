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
