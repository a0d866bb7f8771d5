# L44. `--replace` deletes a vehicle that is boarded while it runs

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A car was deleted under a player who had boarded after the world was read. The test also showed that whatever was hung on junk meanwhile went with it, even one of the file's objects.

**Cause.** The command judged riders and parts from its cut.

**Fix.** The deletion's proviso names the parts that may go, and those of them that must have no rider. The region refuses it if one has, and counts a rider who has set out for another parent. It puts down whatever else hangs there.

**Turned down.** Changing `DELETE_IN_AREA` itself, which is released.

**Test.** `a_car_that_is_boarded_meanwhile_stays_and_so_does_what_is_hung_on_junk`, in `crates/cli/tests/operating/area_groups.rs`.

**Cost.** A deletion carries its parts' ids.
