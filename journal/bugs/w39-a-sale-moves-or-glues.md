# W39. A sale glues a thing to a hand, or sends a car off its buyer's parcel

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A held thing that was sold stayed in its holder's hand for good. A car that was sold on its buyer's parcel went back when the seller logged out.

**Cause.** The record of who hung a thing, and its passage, both outlived the sale.

**Fix.** A sale brings both up to date. A thing stays where it was sold, if its owner may leave it there. So does a part of the seller's own thing, which comes off when that goes back.

**What failed.** Deciding once, at the sale, missed a buyer who was given the parcel afterwards. Going by the owner alone let a player leave a lent thing on its owner's parcel, which a test forbids. Remembering only that it was sold let her give him a tray far away, and leave it on his parcel with her statue on it.

**Test.** The tests of sales in `crates/region/tests/carrying.rs`.

**Cost.** None.
