# Narrowing the checker's excuses for rules and recoveries

## Problem

[Second readings](test-changes.md) found six of the checker's excuses wider than their causes. A wide excuse can hide a real fault, and one did.

## Choice

Each has a story in `proof/checker/tests/promises`, in `rules.rs` or `recovered.rs`, that the wide excuse let through.

| excuse | it allowed | it now needs |
| --- | --- | --- |
| Fallen parts | `NOT_OWNER` for a hidden thing that was ever under a thing that was ever another's | A fall off what was then another's and hidden, no change since that names its parent, layer or owner, and a player who lacks the layer. If all that is sure, the refusal is demanded |
| Slow parts | Any change by a service to renew a passage, if the part ever had a rule | A change of its parent or its rule, while it has one |
| Parts that come off | A fall under an ancestor that ends at the land's edge, or near any parcel of the run | An ancestor that is off the land, or goes back to beyond it. A rider's needs a parcel at that commit |
| `WRONG_KIND` | Any id of which something was saved | A rule or a value that has not been cleared |
| A restored orphan | One more version, in any world with parcels | That it stood on a parcel, and is where it would go back to |
| A change that is made again | Any that followed a late one | That its client also lost its server meanwhile. Histories now say so |
| A restored record with no object | Any refused login of that id | That the avatar was logged in just before |

That an object may end at any later version after a recovery had been narrowed already. `a_parcel_lets_no_object_end_at_a_later_version_for_nothing` passed at once.

The narrower excuse for fallen parts found a wrong refusal within 1,000 seeds, which is what is left of W38.

## Three false alarms, and a new rule

These make the checker accept more. The seeds need `--rules --links internet`.

| seeds | what the checker lacked |
| --- | --- |
| 7200645, 7201161, 7201181 | A thing is put down, which rounds its pose, before it is put back and its riders come off. They were 1 mm or one step of an angle out. The checker now rounds in the same way, and still demands the exact pose |
| 7200365 | A rider's load came off beyond the edge first, so it no longer kept the rider from its own layer |
| 7201311 | A vehicle goes back to where it last stood clear, which it may have become by losing a part |
| none | A part that a service has slowed or sold on a parcel comes off, and goes back to its own place |

Our first mend of the rounding also let a slow rider be shifted to the edge, and so passed three seeds that show a real fault. Running the new checker against the old servers showed that.
