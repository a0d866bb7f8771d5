# D18. A parent stood still for viewers that had reconnected before they saw it

State: fixed.

**How it showed.** In [the check of promises](../check-of-promises.md), five viewers saw a public vehicle or avatar stand still for 8 to 13 s of a split. Each held it only for a child that was in doubt in a stopped region.
Each had reconnected as the split began, and had been sent the two afterwards.

**Cause.** Such a parent is [kept up to date](w3-deleted-parent-stays.md), unless the set came in a Watch, since a player could replay an old Watch to follow another across the world.
That was one flag for the whole set, and it lasted until frames had named all of the Watch. In a split some objects are never named, so the flag also covered all that the viewer was shown later.

**Fix.** A view that hands such a set on lists the children that have been shown since the Watch (`shown_children`, in `view/src/held.rs`). Their ancestors are followed.
A child leaves that list once it is known to be out of sight, so that nothing in the Watch can keep it there.

**Tests.** `but_a_van_is_followed_for_a_rider_that_has_been_shown_since_the_watch`, in `view/tests/view/kept_parents.rs`. The test after it guards the secret.

**Cost.** The list is part of the links' format 16. If the view's own server dies, the list is lost with it, and the parent is treated as after a reconnect.
