# L48. `--replace` drops a balcony

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A house that somebody sat on came back without the balcony that reached over the area's edge.

**Cause.** An object that bore a rider was deleted alone. That put its parts down, and the balcony then stood outside the area.

**Fix.** It is deleted with its parts, like any other. [The proviso](l44-replace-deletes-a-boarded-vehicle.md) spares a ridden vehicle that is parked on it.

**Test.** `a_house_that_somebody_sits_on_comes_back_with_a_balcony_beyond_the_edge`, in `crates/cli/tests/operating/area_groups.rs`.

**Cost.** None.
