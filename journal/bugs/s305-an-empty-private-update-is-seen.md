# S305. An empty update of private properties reaches bystanders

**State:** fixed.

**Found by** `known`, a model-run check of 0.3.0.

**How it showed.** A game saved whichever of a player's private properties differed. When none did, the update took a version, and bystanders were sent it.

**Cause.** An update counted as private only if its list had a value.

**Fix.** A service's update with nothing but an empty list takes no version. For an object that is no avatar, such an update was the same on the wire as one that names nothing. The TypeScript and Rust SDKs now send empty `rules` with it. C and C# pass a count, so there an empty list is no list.

We first let every service's update that names nothing take no version. Several of our own tests use one to raise a version, so games may too.

**Tests.** `an_empty_list_of_private_properties_takes_no_version`.

**Cost.** None.

**What a tester of the fix found.** The fix had a deal refused as `BAD_DEAL` if a part had an empty list. Such a part is now taken as if it had none: `a_part_may_have_an_empty_list_of_private_properties`. An empty list with an expected version still takes one.
