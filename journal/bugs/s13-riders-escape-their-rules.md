# S13. Riders escape their movement rules

**State:** fixed, but for a slow part that a service hangs on a pack inside another's parcel. The pack can't stay there, and takes the part back with it. A test of that is expected to fail.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A frozen passenger was driven off. A logout on a parcel teleported a passenger, or sent a flag home. A login's turn swung a rider for free.

**Cause.** With a driver aboard only the driver paid. Nobody paid when a thing was put back, or when a login's place was pinned.

**Fix.** Whatever has a rule pays for itself, whoever drives (`region/src/toll.rs`). A rider that can't pay is left behind, also when its vehicle is put back. A thing that gains a slow part goes back no farther than where it gained it.

**What failed.** A tester still sent a flag home by having a service hang it on a backpack, and on a pole that reached off the land. Seed `1093 --rules` moved a halted vehicle: its driver sat on a guest, was left behind, and so paid nothing. All three are fixed.

**Test.** `crates/region/tests/carrying.rs`.

**Cost.** Entries of format 11 replay by the old rules, which `and_each_of_format_11` holds to 803 recorded ones.
