# A subscriber is a camera in the middle of a region

## Problem

A service wants every object in an area, of any size and on any layer, with their events. It must survive all that a viewer does, and must not
make any server's mirror grow without bound.

## Options

1. **Feeds to the service**, straight from the regions. No mirror grows. But the SDKs would have to merge regions' feeds, and follow handoffs and failovers.
   That is the hardest code that we have, twice more.
2. **An interest of its own**, on whichever server the service reached. Any area will do, but that server's mirror grows by as much as it is asked for.
3. **A camera with another rule**, whose area stays close to one region. Its view runs where that region's viewers are, on a mirror that has the area anyway.

## Choice

The third. The area is a part of the camera's state, so a frame's avatar version names it, and it survives whatever a camera does. Views, held sets,
frames, events and the checker are a viewer's. What is new is one more cell in the index, which lists every object while anyone subscribes.

The quota is one region and 16 m for each session. A mirror has every object that close to its regions, so no subscription enlarges it. A test in
`balancer/src/margins.rs` holds that. A service that wants more opens a session for each region, and those spread over the servers by themselves.

A subscriber has no budget, so only its socket can slow it. Its frame costs a pass over the mirror, which is fine for a few services, and is why players can't subscribe.

The simulator catches a subscriber that goes by the world's rule: `--bug subscribe-by-rule`.
