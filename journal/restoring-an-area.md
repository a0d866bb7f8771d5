# Restoring an area while players move

`import --area --replace` reads the world at one instant, and deletes afterwards. On a real cluster with 100,000 objects in the area, 17 objects were moved out of it while the command ran, and 9 of those were deleted, 200 m away.
A car that was only passing through was deleted under its driver.

| option | verdict |
| --- | --- |
| Delete each object at the version that was read | Not enough. A wheel keeps its version when its car drives off, and junk that keeps changing would never go |
| Read the whole world again until nothing differs | Each round takes 0.7 s at that size, and has the same gap |
| Delete the top of each group at its version, with its children. Read and judge again any that has changed | Built first. The fifth retry named no version, so that a griefer couldn't keep junk by shaking it. Such an object was lost if it left in that one round trip |
| **A region deletes "if still in this area"** | Chosen. It is exact, and takes one round trip however the object moves |

The last had been turned down as a new kind of change for one command. It took one verb and one check in the region, and the command lost its reads and retries.
It is a verb and not a field, since a server that didn't know the field would delete without the condition.

One of the file's own objects that is outside the area is deleted if the region finds it [still the same thing](bugs/l41-replace-deletes-a-lookalike.md), to be created again. Children used to go before their parents, which [took vehicles apart](bugs/l38-area-restore-takes-groups-apart.md).
A group that the file lacks and somebody rides is left alone, and named too. A griefer can keep things in this way until it is banned.
