# Outfits

## Problem

Clothes were attached objects. The 17th was refused, putting on 24 held the wearer's moves up for 2.8 s, and a logout, an expiry or a restore left them all on the ground.
A hundred riders with 15 each would be a group of 1,600 objects, which crosses every border as one.

## Options

Only the last was built. The figures for the others are arithmetic.

| | memory for 40 | a login | a logout, an expiry, a restore | what else it needs |
| --- | --- | --- | --- | --- |
| Higher caps on attached objects | 40 records of 320 bytes, each with 160 of links and 152 of extras: 25 kB | 40 creations, by way of 40 homes | still leaves them | nothing |
| Attached objects that are marked as worn | the same | the same, or a commit across 41 regions | 40 deletions | an exception in each rule of groups, loads and layers |
| **A value of the avatar**, as its properties are | about 3 kB, and the data | one commit | nothing to do | room in frames |

A garment that has no id can't be taken, traded or left behind, and no rule of groups has to know of it. The price is that it can't be seen from farther than its wearer, emit, or carry anything.
A banner or a torch is still an attached object.

## In frames

A garment travels as a numbered value beside the properties, from 64 up. So the code that sends only changed properties sends only changed garments, and an avatar's enter has its outfit.
A client of release 0.1.0 takes a number over 63 for a malformed frame, so plain frames leave garments out. The cap of 2,048 bytes keeps a dressed crowd's enters within twice what properties already allow a player.

## What is stored

Outfits, rules and the mark of a featured object went into the format together, so that it rose once. They follow an object's other extras only if it has any of them, so older logs and snapshots read as they are.

Each is one pointer, and that first made every object with extras larger. Making the set of layers one thin pointer, and a list in the links a boxed slice, paid for it.
A record has 320 bytes, its links 160 and its extras 152, as before.

## Measured

A ferry of 200 parts with 100 riders was first reported clean. But a group had at most 256 objects, so that ferry can't have had all its riders, and a true refusal breaks no promise. A group may now have 384.
Not counting riders was the other choice, which would have left a handoff's size without a bound.

| run | result |
| --- | --- |
| `ferry --side 2 --scale 0.05 --garments 15 --servers 5 --tls --faults mixed`, once, in time slowed twice | No promise was broken and no change refused, with all 159 viewers checked. The longest pause was 876 ms |
| The scoreboard's `undressed` and `dressed`, side by side: 300 logins, 120 ms away | Both were clean. With 40 garments a login took 515 ms instead of 509, and answers 199 ms at p99 either way |

On three busy cores, `dressed` was invalid in all three runs, since the bots fell behind. A witness hashes every garment at each update.
