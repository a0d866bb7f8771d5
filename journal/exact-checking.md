# Checking attached objects without guessing

## Problem

A change that attaches or detaches an object may leave out its new pose. The region then works the pose out from where other objects are at the commit, and the answer
doesn't say what it found. The first checker for attachments tried every pose that the object could have got, in up to twelve rounds, since those other objects had been attached in the same way.
When the poses grew too many, it called the state *vague*, and a vague state fitted anything.

An outside review measured what that cost. The checker didn't judge `flicker` for 45% of attached objects' leaves. Servers that refused every attachment in place as too large passed 100 seeds
of 100, and so did servers that refused every claim. And some seeds kept the checker busy for minutes.

## Options

| option | what it needs | why not |
| --- | --- | --- |
| Go on guessing, with better bounds | Nothing | Any bound leaves the hardest cases unjudged, and those are where the bugs are |
| Put the pose in the answer | A change to the protocol | A child whose parent is deleted gets no answer at all |
| Run a model of the region beside it | The order of all commits | The bench can't see that order, and the model would be a second server |
| **Have the history report the pose, and verify it** | Two new kinds of line | Chosen |

## Choice

**Finding a pose is a search, but checking one is not.** So each object is traced by itself, and takes any pose that it can't know from a report. Once all are traced, the checker asks
whether that pose follows from the world as it was at some instant of the commit. It trusts no report: a pose that is a millimetre off is a `wrong_state`.

- The bench's bots report each state of an attached object that a witness is sent or a region stores. They also read an object after they have attached it in place.
- The simulator reports every commit, with its time. It applies each entry to a shadow of the region as soon as any replica knows that the entry is committed. An owner's own effects
  would not do, since an owner can die between the commit and the effects.

An **instant** is a version of each object such that all may have been current together. The rules are plain functions that ask an instant questions, such as "what is this object's parent?".
The instant settles only what it is asked, and the function is run again for each way in which the answers can fall. The same functions say whether a refusal had a cause,
and whether an accepted change had anything against it. So a rule can't be strict for one and lax for the other.

Runs with a forced recovery used to have a checker of their own for frames, which didn't judge attached objects at all. With the commits in the history, they use the usual one.

## Evidence

| | guessing (b2a2ed5) | verifying |
| --- | --- | --- |
| `simulate 2000000100099 --jobs 1` | stopped after 4 minutes | 0.4 s |
| `simulate 2000000100686 --jobs 1` | stopped after 4 minutes | 0.3 s |
| leaves not judged in `simulate 2000000000000 --count 300` | not counted | 19, in 3 seeds |

The first column is a release build, and the second a development build. Both ran on a busy machine. The leaves that are still not judged belong to objects with hundreds of unanswered changes in a row,
which the checker reports as untraced. That bound is older than attachments, and is still there.

Judging every leave found a blink at once, in 7 of the first 600 [hostile seeds](hostile-simulation.md): an object that was attached to a parent which the viewer didn't hold yet left the set for one frame.

## Wrong guesses

- **The first version asked about all of an object's descendants together.** After a long stall, one log entry holds many versions of many objects, which have no order. One seed then ran for ten minutes before we
  stopped it. Most rules are now asked of one descendant at a time. The caps on counts still ask of all.
- **We took a session's own login to fix what its view sees.** A view may be 250 ms old, and so may still be looking from where the last session stood.
- **We took a forced recovery to commit only new entries.** It also commits the end of the surviving log, which may make versions that the lost log had made differently. No client is told of those.

## What is still not exact

- A player's sight is judged over a window of time, since its view's word is not recorded.
- The cap on speed is not judged. Nor is the rule that a passenger must step off before it boards in another region, since the history doesn't say which region had an object.
- After a forced recovery, events, refusals and the rights that depend on other objects are not judged.
