# S13. Riders escape their movement rules

**State:** fixed.

**Found by** a model tester of a game's rules, on real processes.

**How it showed.** A frozen passenger was driven off. A logout on a parcel teleported a passenger, or sent a flag home. A login's turn swung a rider for free.

**Cause.** With a driver aboard only the driver paid. Nobody paid when a thing was put back, or when a login's place was pinned.

**Fix.** Whatever has a rule pays for itself, whoever drives (`region/src/toll.rs`). A rider that can't pay is left behind, also when its vehicle is put back. A thing that gains a slow part goes back no farther than where it gained it.

**What failed.** A tester still sent a flag home by having a service hang it on a backpack, and on a pole that reached off the land. Seed `1093 --rules` moved a halted vehicle: its driver sat on a guest, was left behind, and so paid nothing. All three are fixed.

**A pack inside a parcel.** It can't stay where it gained the slow part. So the part gets a passage of its own, and comes off when the pack goes back (`region/src/passage.rs`).

**A move within the pack.** A tester had a service hang a stand with the flag on a pack, and then move the flag from the stand to the pack. The stand had the passage, so the flag lost its share, and went back with the pack. Its player could do the same.
The rule had asked whether the part changes wholes. It now asks whether it would go back by another passage. A service's move gives the part its own. A player's begins the pack's again, or is refused if the pack is on the parcel.

**What the simulator then found,** in 3,000 new seeds with `--rules` and three old ones:

| seeds | fault | fix |
| --- | --- | --- |
| 7101290, 7101467, and 7200948 with `--links internet` | A thing that changed hands off the land was put at the edge with its slow riders | They come off first, as in any other fall |
| 2904 | After a long drive, a vehicle went back to where that drive began. Its region had not known the parcels at the end | The next move looks whether the vehicle stood clear |
| 7200474 with `--links internet` | What fell from the hand of a rider who was left behind stayed on the parcel | All that comes off is settled too |

**Test.** `crates/region/tests/carrying.rs`.

**Cost.** Entries of format 11 replay by the old rules, which `and_each_of_format_11` holds to 803 recorded ones.
