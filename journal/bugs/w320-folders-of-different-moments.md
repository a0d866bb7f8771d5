# W320. Folders of different moments run as one world, with a deal half made

State: open. A model tester found it on 0.3.0. No fix has been built.

**How it shows.** Five servers' folders were copied one after another, with a deal in between, and the site was put back. Nothing stopped, and the seller had her gold while the buyer still had his. A parcel split in the same way.

**The cause.** Regions notice a lost past by their tallies, and only handoffs are tallied. The steps of a deal and the copies of a ruling go from a front to each region, and leave nothing that two regions compare.

**What we considered.**

- *Count steps, as handoffs are counted.* Steps come twice, late and from several fronts, so two regions' counts need not agree.
- *Have a resent deal check its parts.* That mends one answer, and not the world.
- *Remember, for each other region, the newest of its stamps that this one has acted on, and put that in the tally.* A region whose log has passed over that stamp is at odds. This looks sound.
  But a verdict names its pledges without their regions, an `Honour` and a ruling's copy don't name their source's commit, and a region knows only which stamps it has *lately* passed over.
  A false alarm stops the whole world, so it needs the simulator's restores to have deals first.

**The test** is `a_region_that_is_put_back_to_before_its_part_of_a_deal_is_found_at_odds`, in `region/tests/deals.rs`, which is expected to fail.
