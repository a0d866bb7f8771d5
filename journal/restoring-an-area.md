# Restoring an area while players move

`import --area --replace` reads the world at one instant, and deletes afterwards. On a real cluster with 100,000 objects in the area, 17 objects were moved out of it while the command ran, and 9 of those were deleted, 200 m away.
A car that was only passing through was deleted under its driver.

| option | verdict |
| --- | --- |
| Delete each object at the version that was read | Not enough. A wheel keeps its version when its car drives off, and junk that keeps changing would never go |
| Read the whole world again until nothing differs | Each round takes 0.7 s at that size, and has the same gap |
| A region deletes "if still in this area" | Exact, but a new kind of change in the protocol and the log, for one command |
| **Delete the top of each group at its version, with its children. Read and judge again any that has changed** | Chosen. It costs nothing while the area is still |

The fifth retry names no version, so that a griefer can't keep junk by shaking it. Such an object is lost if it leaves in that one round trip.
A group that the file lacks and somebody rides is left alone, and named. A griefer can save one group so, until it is banned.
