# L36. A command for a drill acts on the live world

State: fixed. Found by a model tester of the operator's tools, on real processes.

**How it showed.** With `MERIDIAN_ADMIN` set, `meridian drain --directory DRILL` drained a live server. `recover` chose its cluster alike. So did the drill's own recipe, which sets `MERIDIAN_DIRECTORY`.

**The cause.** A server's address always beat the directory's, wherever either came from.

**The fix.** A flag beats a variable. If both are flags or both variables, the command asks each for the status, and goes on only if they share a running process (`cli/src/console.rs`). The other commands have only `--server`, which has no variable.

**What was given up.** Identities can't be compared instead: a drill with a copy of the directory may still have the live one.

**The tests** are `a_command_for_a_drill_does_not_go_to_the_live_server_that_the_shell_names`, in `cli/tests/operating/drill.rs`.

**The cost.** With both variables set, a command takes two more looks at the status, of a second or two each, and needs the directory's credentials.
