# L51. Imported values outlast their rule

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** A prisoner who was freed after a restore still logged in at the jail.

**Cause.** A region keeps protected values apart from those that services have set since the logout. The file had both in one, and the import set all as a service.

**Fix.** The file says which protected values are `lasting`, and the region files only those and the unprotected ones for the next login.

**Turned down.** Taking no protected value as lasting. A payment to a logged-out avatar would be lost if its reservation were lifted after a restore.

**Test.** `an_imported_value_outlasts_its_rule_only_if_it_was_set_after_the_logout`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** A field in export format 3.
