# L52. An area takes a car that is put back, but not its parts

**State:** fixed.

**Found by** a model tester of earlier fixes, on real processes.

**How it showed.** A ridden car stood on another's parcel, 1,150 m from where an import would put it back. `--replace` of that second place deleted the car's parts, and the export of neither area had them.

**Cause.** Our own change, by which an area counts a root where it would be put back. Its parts were still sought only within 1,000 m of the area, by the places where they had been.

**Fix.** If anything is put back in an area, the file is read again for the parts of all that the area has, wherever they are.

**Test.** `a_group_that_would_be_put_back_from_afar_belongs_to_that_area_whole`, in `crates/backup/src/area.rs`.

**Cost.** For such an area, one more pass over the file for each level of the deepest such group. Noting every parent of the world in one pass would have taken memory in proportion to the world.
