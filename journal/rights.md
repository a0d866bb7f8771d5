# Rights are judged by effects

## Problem

A player's session checked each change's own fields against the player's token. With attachments, a change also moves, hides, reveals and deletes other objects, and nothing checked that.
An outside review of b2a2ed5 did all of these as an ordinary player:

- It hid a public cup for good, by hanging the cup on a private object and taking it off.
- It was sent a hidden object's data, by hanging the object on its avatar.
- It moved and deleted an object after control had passed to someone else, and put objects on a layer that had been revoked.
- It sent a whole vehicle, as a passenger, into a region that had stopped.
- It made 200 teleports in 20 s, where 8 are allowed, by changing vehicles.
- It cost a server 0.85 of a core, by moving a group with 34,000 receipts to and fro over a border.

`region/tests/rights.rs` began with 14 stories of this kind, and `server/tests/server/groups.rs` has five more over real sockets. All 19 fail on b2a2ed5. For the first file, that run
needed a few lines in the tests' kit to build requests in the old form.

## Where to judge

These were weighed on paper.

| option | verdict |
| --- | --- |
| More checks in the session | The session doesn't know what hangs from what, and what it learns is out of date by the commit. |
| A guard in the region for each attack | The review would find the next one. While writing the tests we found five more ourselves, which are under "Wrong guesses". |
| **Work out a plan, judge the plan, and make only what was judged** | Chosen. `Plan::of` alters nothing, `Permit::grant` judges the plan, and only a `Permit` can carry it out. |

## The four effects

**Moving.** A driver has no right over its van's wheels, so a check of each descendant would stop every vehicle. We keep an invariant instead: *whoever attached an object could move it, and still can*.
A service's right never ends, and nor does a rider's over its own avatar. A holder's does. The choices were then:

| when control of an attached object passes on | verdict |
| --- | --- |
| Refuse the former holder's moves | Its own avatar would be frozen by something that it can't put down. |
| Always detach the object | A turret would fall off its ship whenever a gunner sat down. |
| **Detach it if a player attached it** | Chosen. It costs one bit in the record. |

**Hiding and revealing.** The simplest rule was to refuse every attachment across layers. But a guest could then not board a private ferry, though it may hide on that layer directly. So a player
may alter the layer on which things are seen if it could do so for each of them. The hard cases are the changes that can't be refused: a logout, an expiry, and another player's deletion of the vehicle.
Each detaches something. So *detaching never changes who may see an object*. That also ends a complaint about b2a2ed5, where a gem that had been carried out of a private room vanished when it was dropped.
A rider still goes back to its own layer, but only if it could have done that directly.

**Deleting** spares whatever the player could not delete directly.

**Sending a group away.** An attachment across regions sends the child's whole group to the parent. The gateway checked that the parent's region was running, but the group then followed the parent's
forwarding pointer unchecked.

| option | verdict |
| --- | --- |
| Check each hop | A region can stop just after any check. A passenger could also keep a vehicle in flight with attachments that fail. |
| Send only the child | A refusal would have had an effect, as [the entry on attachments](attachments.md) explains. |
| **Only a writer that may move the root can send the group, and only a root follows a pointer** | Chosen. The price is that a passenger who changes ships over a border sends two changes, and is on neither ship for one commit. |

## Caps

Teleports were counted in each object's record. Counting them for each player across regions would need a central account, which is a second behind.
Instead only an avatar has teleports, and it pays for every move of its own player that carries it. That is exact, and needs no message.

A record kept up to 2,048 receipts of players, so an avatar with 16 things kept 34,000. That limit now holds at a handoff for an object together with all that a player has hung on it, and the oldest go first.
In the test, the handoff shrinks from 329,623 bytes to under 41,000. A limit for the whole group would have been simpler, but one passenger could then have cost the others their true answers.

## Wrong guesses

- **That attaching was the only way to change a layer.** Stepping off a vehicle does it too, and so does logging in again, as an avatar or as a camera. Each could take a held object along.
- **That control ends only by a service's change.** A player could release an object and attach it in the same change, and so keep it for ever.
- **That a turn is a change of the rotation field.** Hanging a long pole on something that faces away swings the pole's far end, with the field unchanged.

## What a second reading found

A second reading held the code against every other feature, and found nine faults. Each of the first seven now has a test that failed before its fix.

| fault | fix |
| --- | --- |
| **A follower skipped a scan before it had handed off the object that the scan's batch had just moved, and the owner didn't.** The replicas could then differ. The rewrite had brought this in. | Both take the same steps, and only the answer is skipped. |
| A claim of a hidden object could be answered `UNAVAILABLE`, and one of an unused id could not. | One function gives every such answer. |
| An object that was on a visit during an upgrade could leave its home's pointer out of date. | Its way back counts as a handoff. |
| A rider could be passed from root to root, each with 625 m saved up. | Riders have an allowance of their own for such rides. |
| Passengers used up the owner's limit on what it carries. | The count stops at each avatar. |
| A hat that a service had made with the player's own id kept her from going back to her layer. | Her own change knows her ids. |
| `salvage` left out the records that a census had put in doubt. | It lists them. |
| An upgrade took every attachment for a service's. | It now recognises riders, and things in a holder's hand. The guide says that the rest can't be told apart. |
| A login can't move a riding avatar straight to a parent in another region. | The guide says so. |

## What a third reading found

The review was repeated on the mended code. Each fault but the last has a test that failed before its fix.

| fault | fix |
| --- | --- |
| **An export could have a draft's child from before its deletion, and the root from after its publication.** An import then showed the child to everybody. | The export detaches a child whose private layer isn't its parent's. Doing that in the import would have changed the meaning of older files. |
| An export gave a gem in a public hand the gem's own hidden layer. | It follows the rule for detaching. |
| A turn was charged by a group's widest reach so far, and not by its present one. | The group is measured at each turn. That removed a special case. |
| An avatar to which a service had given over 16 things couldn't board. The checker had copied the mistake. | Boarding hangs nothing new, so it isn't counted. |
| A seat below the ground counts as on it, so moving it cost nothing, though its rider went 249 m. | An object with children pays for the way that its origin goes. |
| A change that had been held up set the avatar's allowance back to its own time, which refunded the walking since. | Only a change to the object itself does that, or one whose time is over 5 s before the allowance's own. |
| The recipe for throwing someone out of a layer didn't work for a rider. | The guide has it detach the avatar too. |

A fourth reading found no way to exceed a right or to learn a secret, and one fault in the first of these fixes. An export took apart a group that it had seen whole on two private layers.
Of two sightings of one version, it now keeps the one that came with the newest root.

## What a fifth reading found

Three of these four faults came from the fixes before them. Each has a test that failed before its fix.

| fault | fix |
| --- | --- |
| A player hung a seat 249 m below the ground, boarded it, and deleted its root. The seat was put on the ground, and lifted her with no teleport counted. | Under a cap on speed, such a rider is detached where it is. Refusing the deletion would have let any passenger keep a vehicle from being deleted. |
| An export detached the child of a part that had been taken off a draft and published. | All of a sighting's ancestors must be the newest, and not only its root. |
| An attachment to a new parent was refused as `UNAVAILABLE`, because an earlier one of the same object had needed a stopped region. | For a change that was never sent, the region is only a guess. |
| A grandchild whose news was late blinked when its former root changed layer. | A change of layer is noted for all descendants. |

## What a sixth reading found

All three let a player beat the cap on speed, and each has a test that failed before its fix.

| fault | fix |
| --- | --- |
| Turning was free within 5 m. So a player boarded a loose object 5 m ahead, turned it half round, and repeated that. | A rider's offsets count in full. |
| A held-up change to the avatar itself still set its allowance back, which refunded its driving. | An allowance is set back only when it is over 5 s ahead. So after a clock has run ahead by less, a player's steps may be refused for that long. |
| The fix for the seat below the ground covered deletions, and not an expiry or the end of control. | The rule moved into detaching itself, and the special case for deletions went. |

## What a seventh reading found

| fault | fix |
| --- | --- |
| Changes that had waited over 5 s for a stopped region looked like a clock that had gone back, and each refunded the player's allowance. | A change says how long it waited in the gateway, so the region can tell the two apart. Giving it a newer time would have had honest backlogs refused. |
| A child was refused as `UNAVAILABLE` because an earlier creation of its parent had been, though a later one was made. | A creation that a region answers clears that memory. |

## What an eighth reading found

| fault | fix |
| --- | --- |
| A player could ride another, and so be sent a hidden avatar, by hanging its own seat on an object of its own that a service had given the other to wear. The checker had the same gap. | Nothing that has a rider may be hung under another player's avatar. |
| The seventh reading's second fix let the answer to an *earlier* creation clear the memory of a refused one. | Only a later creation clears it. |

## What a ninth reading found

Both were gaps in [the fix for a child whose region's feed is late](attachments.md), and both made that child blink.

| fault | fix |
| --- | --- |
| A parent that was in mid-handoff had no region, so it still carried the child away. | Only the child need have a region. |
| Such a child was marked with the cameras' layer, which meant nothing once its former wearer had become a camera. | The child has a flag of its own. |

## What a tenth reading found

Both came from the same fix for late children, and both were wrong answers to the question whether a player sees an object.

| fault | fix |
| --- | --- |
| A claim of a part that stayed in the player's set was refused while the mirror couldn't place the part. | The view denies no sight of a held object that it can't place. |
| Between a feed's delivery and the next step, a former rider saw from where its vehicle had gone. | The question works out for itself whether either object was left behind. |

## What an eleventh reading found

Both revealed a hidden object, and the checker had the same gaps.

| fault | fix |
| --- | --- |
| A player published a service's part of her draft, by wearing the draft and then going public. | An avatar takes a service's object to another layer only if a service also put it on that avatar. |
| The parts of a draft that hung from a camera became public when the draft was deleted, and in an export. | They take the layer of whatever hangs directly from the camera. |

## What a twelfth reading found

The first three came from the eleventh reading's second fix. Detaching went by the layer of whatever hangs directly from a camera, while rights still went by the camera's own layer. Both now ask `Forest::group_layer`.

| fault | fix |
| --- | --- |
| A player published a service's part of her draft, if the draft hung from a camera, by changing the draft's layer and then detaching it. | Rights go by the group's layer. |
| A rider whose vehicle hung from a camera could become a camera while she carried something. | The same. |
| That rider's ordinary login was refused. | The same. |
| A player took another avatar public, if a service had seated it on the draft that she wore. | An avatar is no longer taken to be worn by itself. |

## A thirteenth reading found nothing

That reading also ran 36,710 random stories of two players and a service on the region's logic, with 944,373 accepted changes, and none broke a rule. The same stories caught three kinds of fault when the twelfth reading's fix was taken out.
The reading didn't cover the gateway, import, the SDKs or most of the view, and had two doubts, which are the last two points below.

## A login that is refused

A login replaces an avatar's layers with its token's. So when the token had none, the session stopped asking the view about them, even if that login was then refused. A player who had been granted a layer
was told `FORBIDDEN` when she hung something on her own object there (hostile seed 6089555, at 15e985f). The first fix asked again once the refusal had come, and a second reading showed that this missed a change that was sent before then.
Now only a login that is the session's first change is taken to mean that there are no layers.

## What is left

- A player's layers are known exactly only in its avatar's region. Elsewhere the region goes by the view's word, which can be 250 ms old when the change is sent. Making that exact would need a transaction across two regions.
- One object on its own can still take 2,048 receipts over a border with each move.
