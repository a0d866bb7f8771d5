# L37. A repeated import leaves parcels open

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** An import of 2,000 parcels was interrupted by a stopped region. It was run again, as it asked, and succeeded. An export listed every parcel, but a stranger could build on 78.

**Cause.** Several regions keep a ruling, and one of them lists it. The import skipped each ruling that was listed, though the other keepers might lack it. Bans had the same gap, and so had the word to every region that the world has parcels.

**Fix.** An import makes a ruling again if the world lists the very same one, and so ends only once every keeper has answered. A different one for that area or account still stays. Rulings now also wait half a minute for a stopped region, as objects do.

**Test.** `an_import_completes_a_parcel_that_only_some_of_its_regions_have`, in `crates/cli/tests/sdk/imported_rules.rs`. Its first draft passed without the fix, because it made the parcel just after killing the servers, before the region had stopped.

**Cost.** A repeated import sends all its rulings again. That widened [L42](l42-import-undoes-acknowledged-rules.md), until that was fixed.
