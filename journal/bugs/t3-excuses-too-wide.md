# T3. The checker's excuses were too wide

State: fixed.

**How it showed.** Thousands of seeds passed while the servers had [W4](w4-stale-route-refuses-healthy-object.md), [W6](w6-forgotten-too-early.md) and [S2](s2-revoked-layer-in-a-split.md).

**Cause.** Each excuse had been added to quiet one seed, and covered far more than that seed. Runs with a forced recovery had a smaller checker, which judged no event, refusal, right or deadline.

**Fix.**

| what was believed | what is asked now |
| --- | --- |
| A flicker, if a feed was late | A late feed is no cause. |
| `FORGOTTEN` | The change itself must be past the retry limit. |
| `UNAVAILABLE`, during any fault | In every history, some trouble must have lasted 5 s, and by then there must be a split or an excuse for that very object. The bench now records its splits. The simulator also knows which regions each server could hear, and asks that one which the change needed had stopped (`simulation/outages.rs`). |
| `SUPERSEDED`, after any unanswered login | Another session's login must really have been made, and after this one's. The simulator's closes are judged too. |
| A rider that was left behind | Another player must have made the change. |
| An event that never came, as a missed deadline | It is counted in `lost_events` too, and no list of known failures can excuse it. |
| A frame from an avatar that has lost its layer, during a fault | In the simulator, no player may be sent a state that was made on a layer over 2 s after the player lost it. |
| Nearly anything after a forced recovery | The simulator records what each census loses or restores. The checker counts that as one more version of the id (`truth/rollbacks.rs`), and then judges all that it does in any other run. |

The bench's tests also look at its exit status, at `exceeded` and `revealed`, and at false refusals. From the hostile seed 50,000,000 on, each long split has a player who loses a layer on one side and plays on the other, often in a new session.

**Evidence.** With the first of these changes, 1,500 hostile seeds from 22000000 found W4 20 times in the servers of d486b28, and W6 189 times. With S2's fix taken out, 5 of the first 8 seeds with such a split fail (`scripts/plant proof/simulator/planted-bugs/a-silent-region-keeps-a-layer-open.patch`).
The narrower check of `UNAVAILABLE` found [W16](w16-short-silence-counts-as-a-stop.md).

**What no check can tell.**

- A player's change that waits for its view is refused as `UNAVAILABLE` after 2 s, with no region stopped. So a claim, or a change that names a parent or a private layer, may still get that answer in any fault.
- A change that was under way during a forced recovery may have been made in the lost part of the log. If it is answered with a version that has leapt, it counts as unanswered.
- If a recovery commits a version again with another content, or several unanswered changes make an id's first version, the id is not traced from there on. That befalls one or two objects in each such run. The smaller checker still holds its frames and its loss to the promises.
- Where one entry changes the parents of many objects that hang from each other, the checker may have to try every order of their versions. It once took the longest ways first, and so gave no verdict on about one hostile seed in 4,000.
  It now searches in rounds, the shortest ways first (`choices.rs`), and `400000914 --hostile --links internet` takes 5 s. A search that must rule out every way can still take very long.

**False alarms of the narrower checks.** Large sweeps showed these, none more than about once in 500 hostile seeds. All but the last have tests that the nearest real violation is still reported.

- `52002696 --hostile --links internet`. A region refused a creation. A later forced recovery chose an older copy, which had an earlier attempt at that creation and not the refusal, and so made it. [No rule can do better without losing more](lost-refusal.md).
  The checker accepts such a version only if the entry that made it was committed by the recovery itself, if that could lose entries, and if it was forced after the refusal.
- `53000983 --hostile`. A census restored a child that was on [an excursion](h9-bus-frozen-by-stopped-region.md), and lost its parent. The child was detached where it had stood, as it must be, but one version after its restoration. The checker now works that pose out.
- `55000572 --hostile --links internet`. A writer named a parent whose creation had been refused as `UNAVAILABLE`, before it had read that answer, and after the region was back. [The documents](../../docs/building/attachments.md#changes) let that be refused too.
- `260000277 --hostile`, and `261000262` with `--links internet`. A census restored such a child after its parent had been deleted with its children, so the child was deleted as it came back.
  The checker now asks that this is just what some deletion above it would have made of the restored state (`truth/groups/steps/restored.rs`).
- `260000709 --hostile`. A server that was cut off held copies of changes that their writer had then sent elsewhere. A recovery onto that server lost those changes, and it made them again, so each was in effect once.
  The checker accepts that only of a change that the recovery undid, that had waited long enough to be sent twice, and that overtakes nothing which its writer has changed since.
- `263000623 --hostile --links internet`. A recovery committed an old entry that attached a crate in place, to a vehicle whose later moves it had lost. Such a version may follow from the world at any instant of the version before it.
- `263001146 --hostile --links internet`. A census lost an avatar, and restored what it had carried 8 ms later, in another region. In between its player logged in again and hid, which seemed to hide that load too.
  A child that is about to be restored no longer counts as hanging from an object that has been lost or restored already.
- `260000725 --hostile`. A session was told of its lost avatar over 11 s after the loss, since a second recovery had made it connect again. Its time is now counted from the loss or from the end of the last fault, whichever is later.
- `54001608 --hostile`, at 851f27f. A change was refused as `UNAVAILABLE` after the census had ended in every home, but before the last verdict had reached its object's region. It did need that home. A census now counts until every region has all its verdicts, and a run that ends before that fails.
