# W320. Folders of different moments run as one world, with a deal half made

State: partly fixed. A model tester found it on 0.3.0.

**How it shows.** Five servers' folders were copied one after another, with a deal in between, and the site was put back. Nothing stopped, and the seller had her gold while the buyer still had his. A parcel split in the same way.

**The cause.** Regions notice a lost past by their tallies, and only handoffs are tallied. The steps of a deal and the copies of a ruling go from a front to each region, and leave nothing that two regions compare.

**What we considered.**

- *Count steps, as handoffs are counted.* Steps come twice, late and from several fronts, so two regions' counts need not agree.
- *Have a resent deal check its parts.* That mends one answer, and not the world.
- *Remember, for each other region, the newest of its stamps that this one has acted on, and put that in the tally.* A region whose log has passed over that stamp is at odds. This looks sound.
  But a verdict names its pledges without their regions, an `Honour` and a ruling's copy don't name their source's commit, and a region knows only which stamps it has *lately* passed over.
  A false alarm stops the whole world, so it needs the simulator's restores to have deals first.

- **Send a handoff that carries nothing.** A region that honours a pledge sends the verdict's keeper a note, and one that keeps a ruling sends its arbiter one. Those are tallied like any handoff. No rule of the tallies changes, so there is no new way to a false alarm. This was built.

If the keeper's folder is from after the deal, it is at odds with a part's folder from before. If it is from before, it is at odds with a part's folder from after.

**Tests.** The two in `region/tests/deals.rs` that end in `is_found_at_odds`, and the last in `region/tests/rulings.rs`.

**Cost.** One note for each entry that honours pledges of another region's keeper, or keeps its rulings. That region commits the note, and the sender its confirmation. No answer waits for either.

## What is left

A note takes two or three commits. A folder that is copied between the verdict and the note's confirmation has nothing to compare, so that deal alone can go unnoticed. Any other deal, ruling or handoff of those regions between the two moments gives it away.
A note at each pledge too would narrow that to one commit, for twice the cost. Only a deal that waits for its notes could close it.
