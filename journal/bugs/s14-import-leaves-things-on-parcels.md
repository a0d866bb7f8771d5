# S14. An import leaves visitors' things on parcels

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A visitor held a statue on another's parcel during an export. The import left it there.

**Cause.** An import brings no avatars, and put down whatever they held or drove where it was.

**Fix.** As a region is marked, it takes a copy of each such group through its players' logouts (`region/src/put_back.rs`). The file has the outcome as `put_back`. So the rule is written once.

**Test.** `what_a_visitor_held_or_drove_on_a_parcel_is_imported_where_a_logout_leaves_it`, in `crates/cli/tests/sdk/imported_rules.rs`.

**Cost.** In a world with parcels, a mark looks at each record, and copies the groups that players have brought near one. A file of format 2 doesn't say where its things came from, so those still stay where they were.

**A slip in the fix.** A file's area still went by where such a thing had been, so `--replace` deleted what an import had just put back (`what_an_import_puts_back_in_an_area_belongs_to_that_area`).
