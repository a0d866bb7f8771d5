# L43. An import gives a logged-out avatar's id to an object

**State:** fixed.

**Found by** a model tester of the operator's tools, on real processes.

**How it showed.** The import erased the avatar's rules. Once regions refused that creation, it stopped half way instead, and so did each further run.

**Cause.** It checked ids only against live objects.

**Fix.** Before it changes anything, it checks that no id would be both an avatar's and another object's. `--replace` names such an id and goes on. So does any import if the id is taken meanwhile.

**Test.** `an_id_is_taken_by_a_logged_out_avatar_and_an_object_is_given_no_avatars_rules`, in `crates/cli/tests/operating/stored_rules.rs`.

**Cost.** One more pass over the world's temporary file.
