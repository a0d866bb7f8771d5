# A game's own rules

## Problem

A player 1.3 km away built inside another's house. A house couldn't be sold, since ownership was a range of ids in a token. A player overwrote what a service had put on its avatar, and undid a service's teleport with its next step.
A kicked player was back in 57 ms. A service that watches and repairs is too late, since viewers have seen the change by then.

The options that lost were dropped on paper.

## Owners

| option | verdict |
| --- | --- |
| A new token for each sale | The seller's old token works until it expires |
| Delete the object, and create it with one of the buyer's ids | Its children, its id and the game's own references to it are lost |
| **An account in the record** | Chosen |

A session can then no longer refuse a foreign id by itself, and a region's answer takes a time that tells whether and where the object is. Claims had the same problem, so this takes their path: the same fence, receipts, cost and 250 ms of padding.
That `FORBIDDEN` used to come at once.

## Reserved fields and movement

Both are behind one pointer in the extras, which is null for nearly every object, so the short path of a move gains a test of that pointer.

The first design forgot that a login sets every field. A player could have shed a wound or left a jail by logging in again. So an avatar's rules and the values that they protect stay in its record after a logout, beside its revoked layers.

| how to keep a service's move from being undone | verdict |
| --- | --- |
| Every move names the last version that its client saw | Bytes on every move, and no merging |
| Refuse moves for a fixed time | Wrong for any slower link |
| **Refuse them until the client acknowledges that version** | One more change, and only after a service's move. A login asks for it, so older clients go on as before |

The Rust SDK first acknowledged when its game had taken the whole frame. A game that moved on reading `Moved` was refused once more. Taking that news now counts.

## Parcels

| option | verdict |
| --- | --- |
| Objects of a special kind | An object has one region, and a parcel may lie across many |
| Judged by the session | Two servers could give one change two answers, and a session doesn't know where a child is |
| **A copy in each region within 500 m, in an R-tree** | A group reaches 500 m. A longer move goes to the target's region first, by the visit that attachments already make |

An avatar's move looks at no parcel, and nor does a service's change. A world that never had a parcel pays one test.

Anyone may drive through, and an expiry can't be refused. So a held or driven thing remembers its last clear place, and goes back there. Deleting it would have lost a player's work.

## Bans

| option | verdict |
| --- | --- |
| In the directory | A cluster runs without it, and an export wouldn't have them |
| At the account's home, read at each Hello | A commit for each connection, and open sessions would still have to be found |
| **In region 0, whose news each server reads once a second** | One small request a second for each server, and none for a Hello. A lost message only delays a ban |

That design had three holes. A server that started while region 0 was stopped gave up on the list, and let everybody in. A ban that was acknowledged just before the stop reached no server.
And a fresh fetch emptied the copy at its first page, so the bans on later pages lapsed for a moment.

| how to know the bans without region 0 | verdict |
| --- | --- |
| Refuse all players until it is back | After a power cut, one stopped region would close the world |
| Ask the other servers, or keep a file | Nobody can tell whether such a copy is complete, and the last second's bans are in none |
| Keep them in every region | 1,024 copies, and no ban while any region is stopped |
| Write to a majority of five regions, and read a majority | A keeper that had missed a lifting would bring the ban back, once the others had forgotten it |
| **Write to three regions, and read any one** | Nothing new is stored or sent. The price is that a ban is refused while any of the three is stopped, though the others take it |

Bans that were set before this are in region 0 alone, until they are set again. Parcels and objects' rules have no such hole, since each is in the log of the region that judges by it.

## What the simulator found

`--rules` has two services that set rules at random, and three hostile players.

Parcels and bans are ordered by stamps, which a server gives as it reads a request. In 4 of the first 1,810 seeds, a stalled server read a copy from a connection that its client had left. That copy got the newest stamp, and undid a ruling that had been acknowledged since.
A client now counts its attempts, and a region keeps each writer's newest for the retry limit.

One seed had a wrong reason for a refusal, and one showed that a halted rider could be carried to the land's edge. The other failures were gaps in the checker: moves that are merged, logins that are pinned, and things that are put back.

After that fix, 6 of 2,000 fresh seeds failed, all by two more gaps in the checker. A refused change that is sent again after a sale is refused as a stranger's, and a thing may be put back after a service's last change to it.

## Attacks

A player's program on a real cluster left objects on another's parcel in several ways, which thousands of seeds had not found. The checker then let a thing be put back anywhere, and didn't ask where it was left.

| the way | the fix |
| --- | --- |
| Pick up a pole beside the parcel, hang a sign far out on it elsewhere, and have it put back | A part is judged at the remembered place too. If it doesn't fit there, the present place is remembered instead, or else the part is refused. Taking the group apart afterwards would have broken honest cars |
| Delete the top of a held group. Each part went back to the top's place, with its children shifted | A part goes back to its own place |
| Log out with the held thing outside the parcel, and its child inside. A shortcut trusted the radius of a root that had only just come off, which was 0 | Only a change takes that shortcut |
| Carry in what a shop has put in one's hand, or what was picked up before the first parcel | A passage was made by a player's change, since only a change named an account. An avatar's record now has its account, so whatever is put in a hand gets one, by anyone and at any time |
| Delete the parent of a part that is off the land, which brings that to the edge with its children | All the rules assumed that coming off moves nothing. Now that is true near parcels: a child that would be shifted onto one comes off first, as a capped rider already did. A passage keeps how far off the land it began |

For the last, refusing such a part in advance was worked out first. It has to try each series of deletions, which is up to 256 for one object, and misses all that was built before the parcel.

A server that was paused between stamping a ruling's copy and sending it on could outwait the receipt, and undo a newer ruling. Now dropping a receipt raises the rulebook's horizon, and a receipt lasts one more retry limit, since the copy's stamp may be the later.
A signed timestamp in `SetRule` was written first, and dropped: a server that wakes reads no backlog anyway, and a wrong clock could have refused good rulings.

### Finding what one has sold

A session asks its view only about ids that the token lacks, so a maker could board a sold object from anywhere.

| option | verdict |
| --- | --- |
| Ask the view before every boarding | Delays each step into one's own car, and fails it while there is no view |
| The region sends the change back for the view's word | Later changes would overtake it |
| **The region applies the rule itself** | It has both objects at that commit, and the change brings the threshold |

A seller could also leave a part on the object, detach it later, and read where it fell.

| option | verdict |
| --- | --- |
| Refuse only a detachment that names no place | A new parent, a deletion under a grandchild, `ON_PARCEL` and the cap on speed each tell the place too |
| The seller's parts come off at the sale | A house would fall apart unless its root were sold last |
| The sale takes the parts along | A game would give away what it had not named |
| **A part of another's object is out of its player's reach** | One more condition in the check of ownership. It also stops a seller from stripping a sold house, or hanging more on it |

One way was left: a part that was lent to its own player fell off at its release, and could then be read. Refusing the release won't do, since a logout ends control too, and that entry names no account.
So such a part remembers who hung it, and stays on if it is by then a part of another's. A service that lends it anew, or a buyer who deletes its parent, still drops it where the seller can read it.

### A checker that asks where things are left

The checker now searches a thing's history for the place that it may go back to, and objects if it went elsewhere, or stayed on a closed parcel. From seed 1,000,000 the players scheme at this.
Of the first 600 such seeds, 21 failed. Three showed two more faults. A player that moved its object in another's hand made its own account count for it, and a part that fell by a change of control shifted its children.
The rest were gaps in the new check: merged moves, restored versions, and heights below the ground.
Seed 1,004,474 showed a third fault. A driver who sat on a guest was left behind with it, so the move was acknowledged and put back in one version. It is now refused.
Seed 1,005,004 showed a fourth: the short path of a service's plain move didn't end a passage, so the vehicle was later put back from where the service had put it.
In seed 1,006,844, a player that hung a part on a thing in another's hand again made its own account count.
In seed 1,001,265, a rider was let off as capped though its rule had been lifted. The checker was first made to allow that. Then lifting the rule dropped the allowance.
Seed 1,007,538 showed that this missed the cause, since a vehicle's rule leaves an allowance too. An allowance now says whether the cluster's cap was behind it, and none is dropped.

## Measured

`bench city --servers 16 --seconds 12 --tls` ran with and without `--owners --parcels 10000`, in turn, on 32 cores.

| pair | cores without | cores with | memory | the machine |
| --- | --- | --- | --- | --- |
| 1 | 8.96 | 9.26 | 2,828 to 3,730 MB | quiet |
| 2 | 11.46 | 12.40 | 2,902 to 4,043 MB | two to three cores were stolen, and both runs were invalid |
| 3 | 10.81 | 10.92 | 2,910 to 3,813 MB | two cores were stolen |

The quiet pair has 3.3% more CPU, against a goal of 3%, and a third more memory. The parcels don't show in a profile. The owners do: an object that had no extras gains a block of them in each copy and mirror, and each move misses the cache to find no parent there.
That was 1% of all samples in the regions, and 1% in the views. Commit 965c08b9 marked such extras in the pointer. On a small city, one run each, that took the cost from 4.3% of samples to 1.3%, though the last build had other changes too.
It was taken out, since a tagged pointer in every object is too much for two percent.

One connection set about 1,600 parcels a second, which is a window of 64 for each round trip. The Rust client now lets rulings use all 256 that a server allows. An import of 5,000 bans went from 3.5–3.6 s to 1.3–1.4 s (three alternating pairs, on three servers of a busy machine). The TypeScript SDK keeps 64.
