# Three ways in which hidden objects leaked

## An old child under a new root

**Problem.** Only a group's root has a layer, so a mirror gave each child the layer of the newest root that it had. But two regions' feeds arrive in either order. A builder deleted a part of a hidden draft, moved the draft
to another region, and published it. A mirror that heard the second region first showed the deleted part to everyone. An outside review did that 8 times in 10, with one link delayed by 200 ms.
`proof/simulator/src/simulation/stories/drafts.rs` does it every time.

| option | why not |
| --- | --- |
| Take a child out of the index while its feed is not its root's | Every handoff of a group would risk a leave with no cause |
| Keep a child's old layer while its feed is not its root's | A late feed can also bring a *new* version of the child, made while the root was hidden, of which the mirror never hears |
| Only send the whole group whenever its root changes layer | It needs the next option too, for the same reason |
| **That, and send the group's layer with each attached state** | Chosen. It costs one byte for each state in a feed, and one to five more for an attached one |

A child is shown only to viewers who may see both its own state's layer and its parent's. 

We first had the mirror pass a root's new layer on to its children, if one unbroken feed told of both. A second reading found that a child which the mirror was withholding then kept its old layer for good.
Now the region tells of the whole group, and the mirror infers nothing.

That reading also found the same leak by way of the viewer's own avatar. A rider is sent its vehicle on any layer, so a former rider whose news was late was sent a hidden version that it had never ridden.
A viewer that may not see its group's layer now gets frames only while one feed vouches for its avatar and for all that the avatar rides.

One case errs on the safe side. If an old child and its new root are on two different private layers, the child is shown to nobody until its own feed catches up, even to a viewer who may see both layers.

## The time of a drop

**Problem.** A client may send the same Watch again and again. A hidden object that the mirror had was dropped in the first frame, and any other only after a read by id. So a player could tell that a hidden object was nearby.
In `crates/node/src/front/hostile_tests.rs` that was step 1 against step 4.

| option | why not |
| --- | --- |
| Let each floor be used once | Servers would have to share a list of used floors, and a client that loses a connection just after its Watch must send it again |
| Treat a hidden object as one that the mirror lacks | Needed, but not enough: a read takes one hop for an unused id, and two or three for an object in another region |
| **That, and drop all such objects 160 ms after their reads began** | Chosen. It applies only to sets that came in a Watch, so a view that moves between servers is as quick as before |

The wait first began when the view opened, so a client could use it up by logging in late. And a reading was forgotten before the wait was over, so a quick read was made twice. The second reading found both.

The wait is now skipped for a Watch that [the mirror of its last frame still remembers](bugs/d4-reconnection-keeps-deleted-objects.md), since that mirror knows of every object in it alike.

A Watch's list of parents was not signed, so a client could reach the same quick path by claiming that the object had a parent. That was closed too, and the list [is now signed](bugs/s1-forged-parents.md).

## What shared encodings remember

**Problem.** Neighbours share each object's predictor, and an insertion copies the speed that it has learnt. Our first fix began a track again when its object got a new layer or parent. That missed a child whose *root* changed layer.
So we wrote a test that plays two pasts which differ only in hidden motion, and compares every byte. It failed in three ways, and not one:

| how the object is revealed | what told of its past |
| --- | --- |
| Its root comes off a private layer | Its predictor |
| The viewer is granted the layer | Its predictor, which the viewers who had the layer had kept alive |
| Any way at all, in plain frames too | Which fields its next records carried, and whether it got an entry at once |

**The rule** is now about the memory, and not about the events that could reveal it. A track notes the layer on which it was given each state, and begins again if that differs. A record's drift is set to the widest at the same moment.
The memory of a private object is only for viewers that have had their layers since before it began (`view/src/clearance.rs`).

| for a viewer that has just been granted a layer | why not |
| --- | --- |
| Begin the private tracks again at once | In a private crowd with steady logins every turn would be all insertions |
| Keep it out of all lists for a while | Players who merely have a layer for their home would pay for public objects |
| **Plain records for private objects, until those tracks next begin again** | Chosen. That is at most once in 2.4 s, so a newcomer waits for under 5 s |

A predictor may still have learnt from states that were on the viewer's layers, but a little beyond its sight. To prevent that, each viewer would need predictors of its own.

## What a slower viewer could still learn

That test had only viewers who get every update, and a dancer who walks on. With less detail, low budgets, and a dancer who rests or chats, the two pasts differed in four more ways.

| what told of the past | now |
| --- | --- |
| Changes of data keep an object "moving" for as long as they go on. So its entry told of a move from any time before a grant | A private object has an entry only if its last change was of its pose alone |
| An insertion is cut to a drift that remembers up to 5 s, or for ever, and a clearance covers 2.4 s | A private object's insertion carries the whole pose. We didn't measure the bytes |
| An update repeats data that has changed since the viewer's last turn, even if the object entered after that | [Closed](#when-the-data-changed) |
| The order and length of public objects' updates, beside a throttled neighbour who sees the layer | [Kept](#a-neighbours-budget), and listed in the guide |

We first blamed the last on the count of changes that decides whether records are shared, but equal counts changed nothing. Two suspects were innocent: the longer stay in lists whose turns are far apart, and a key that passes to another object.

## When the data changed

**The missing fact was when a viewer got the object.** Without it, data counted as lacking if it had changed since the viewer was last owed nothing. Looking for every reader of that time found two more ways to ask,
and the test now fails on each without its fix:

- A view that moved told the next one to send the data again.
- A Watch signs its ids, but not their versions. A client could claim any older version, and see whether the rebind had data. By halving, it could find the version of the last change.

| option | why not |
| --- | --- |
| Send all private data again after each grant | It doubles a login into a private crowd, out of a throttled viewer's budget |
| Pay all debts at a grant | Up to 200 kB at once, for a viewer that may have 4 kB a second |
| Note the step of every enter | A table for each viewer, as large as its set |
| **Note only those private enters whose data is newer than the viewer's oldest debt, until that debt is paid** | Chosen (`Reveals`). A viewer with no recent grant pays one comparison a frame |

A root's new layer needs no note. It now counts as new data for the whole group, as it always did for the root. A claimed version is not believed of a private object,
so after a reconnection one that has changed since its enter is sent with its data.

A row also sent a record of new data to all its seats if any of them lacked that. Each seat is now asked for itself.

## A neighbour's budget

With a neighbour who sees the layer and has 20 kB a second, 14 of the test's 16 plots still differ. With 4 kB none does. We charged that neighbour the same made-up bytes in both pasts, and all 16 were equal.
So the one thing that gets through is how much budget the neighbour has left. That decides how many public objects are in its near list, and so whose predictors its district keeps.

We judged that this tells of the neighbour, and of no hidden object. It has no id, place or value in it, and the neighbour's link, its own choice of budget and its public events move it in the same way.
The only cure is to share nothing between viewers whose layers differ. A world that gives each player a layer for its home would then encode every change once for each viewer.
Keeping apart only those who are throttled doesn't help, since their leaving would show.

## What else we looked at

We timed a read, a boarding and a claim, for an unused id and for a hidden object in each of four regions. The first two were alike. The claim was refused after 5 steps for the unused id, and after 11 for an object
in another region, since a change that names a term must go to the id's region in case an earlier copy was made there. The guide had listed that as a limit. Such refusals are now held back until 250 ms have passed
(`crates/session/src/padding.rs`). Holding the reply back in the gateway would have been simpler, but the player's later changes to that object would have waited too.

Handles still show roughly how many objects a server mirrors. [The guide](../docs/building/layers.md#what-a-player-can-learn-of-a-hidden-object) lists that, and what a fault can show.
