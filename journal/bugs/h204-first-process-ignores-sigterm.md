# H204. As a container's first process, a command ignores SIGTERM

**State:** fixed. `containers.rs` in the command's tests shows it, on a machine that allows namespaces.

**Cause.** Linux drops a signal to a namespace's first process unless that has a handler. `serve` installed one only once it served, and most commands never did. A second signal was raised again with no handler, and so was dropped too.

**Fix.** The first process installs its handlers before any command runs, and exits with 128 plus the signal. A command that can end tidily takes the first signal over from then on.
