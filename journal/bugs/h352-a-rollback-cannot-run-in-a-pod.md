# H352. A rollback can't be run in a pod

**State:** fixed. It was never in a release.

**Found by** a model tester of the operator's tools, with the pod's user and variables, and no Kubernetes.

**How it showed.** `import - --replace` refused, since it had nowhere to save its plan. The image has no shell, so nobody could follow the error's advice.

**Cause.** The root is read-only, and neither the image nor the manifest named a folder for state.

**Fix.** Both name one on the volume. It costs nothing.

**Test.** `a_rollback_in_a_pod_has_a_place_on_the_volume_for_its_plan`, in `cli/tests/operating/kubernetes.rs`, which only reads the two files.
