# Shortening the manual

## Problem

The guides had grown to 64,400 words, and the goal for 0.3.0 was under 50,000. Earlier cuts had been made by compressing sentences, until some could not be decoded, such as "One that is left among two true ones halts."
So the manual had to lose a quarter of its words while its hardest sentences became longer.

## Options

These were weighed on paper, and only the last was carried out.

| option | verdict |
| --- | --- |
| Compress further | That is how the unreadable sentences came about. |
| Replace the example programs with links | They are what a newcomer reads first, and tests keep them true. |
| Shorten the specifications of frames and of the arithmetic | The audit's client is written from them, so every step is needed. |
| **Say each fact once, and leave out what no user acts on** | Chosen. |

## What went where

| from the manual | to |
| --- | --- |
| Limits that both `limits.md` and a guide stated | One of the two |
| The line of help for each metric, most flags, and most of the protocol's fields | `/metrics`, `--help` and the schema, which already had them |
| The margins by which the directory admits a folder, and the life of an order to recover | [A page beside the directory](../crates/directory/README.md) |
| What each of the checker's keys counts, and the tests of single promises | [The checker's page](../proof/checker/README.md) |
| The keys of the bench's JSON | [The bots' page](../proof/bots/README.md) |
| The figures of the crowds' workloads | [The workloads' page](../proof/workloads/README.md) |
| The rig's past runs, ties between clocks, and how a restored site judges a resuming viewer | Nowhere new: [the rig](the-rig.md), [W11](bugs/w11-one-wrong-clock.md) and [W47](bugs/w47-resumed-session-keeps-undone-states.md) had them |

About 2,350 words moved to pages beside the code, so that much of the saving is no real cut.

## How we checked

A script listed each name in backticks, and each figure with a unit, that the old pages or those of c9aa2778 had and the new ones lacked. The first draft had dropped some thirty names of metrics, the verbs of cuts and an export's rarer fields.
Programs depend on those, so they went back in. Another script looked every flag up in `--help`, and every name in the source.

Neither script can see a rule that is reworded wrongly. Comparing the two texts found several, such as an event's range, which had lost the condition that the object has children. More may remain.

## A second cut

The fixes after 0.3.0 took the guides to 50,788 words, by `find docs -name '*.md' | xargs cat | wc -w`. [The limits that were missing](contradictions.md#limits) added about 430. The cut brought them to about 48,850.

Little was left that was said twice, so most of the saving is again a move, with a link in its place. No code block changed, and the script of the first cut found every name still there, but for the paths of two tests.

| from the manual | to |
| --- | --- |
| Putting back across layers, parts of sold things, and other rare cases of rules | [Beside the region](../crates/region/README.md) |
| How caps are added up, and changes that wait for a view | [Beside `access`](../crates/access/README.md) |
| Rounds, and when a server is lost | The pages of [the balancer](../crates/balancer/README.md) and [the directory](../crates/directory/README.md) |
| What an import gives an avatar, and damage that costs a whole log | Beside [`backup`](../crates/backup/README.md) and [`replication`](../crates/replication/README.md) |
| The glossary's words of the code | [Beside the crates](../crates/README.md) |
| Which test plays which fault, a rig's tunnels, and the scoreboard's verdicts | The pages of [the tests](../proof/README.md), [the bots](../proof/bots/README.md) and [the scoreboard](../benchmarks/scoreboard/README.md) |
