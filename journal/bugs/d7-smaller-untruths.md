# D7. Smaller untruths

State: fixed.

- **`salvage` refused a copy of a running server's folder**, which the guide recommends. The tally of saved records had been copied after the log, so the log looked cut short. `salvage` now only reads the log, as of its last whole write,
  and warns if the tally is ahead. Each write says how many records came before it, so a copy that lacks an older file is still refused. The test is `a_copy_of_a_running_log_can_be_read_unless_it_lacks_an_older_file`.
- **Against `up --tls`, a command with no flags asked whether the directory was running.** It now says to give the `tls://` address and the secret, and `up` prints both. The test is
  `a_command_that_lacks_the_secret_is_not_told_that_the_directory_is_down`.
- **The help of `up --port` left out the ports for the admin and for peers.** It names them now.
- **operations.md gave the client protocol's format as 1.** It is 2.
- **Rust's `set_area` was queued only when it was awaited**, unlike every other request, so later changes could overtake it. It is queued when it is called, which the test of subscriptions in `cli/tests/sdk/events.rs` now relies on.
- **C's `ENDED` said that a request was not taken.** That is true of the call that returns it. The header and C#'s guide now say that an earlier change with no answer may have been made.
