# W307. Small faults for operators

**State:** fixed. The checks `known` and `journal`, model-run checks of 0.3.0, listed them.

| how it showed | cause | fix | test |
| --- | --- | --- | --- |
| `MERIDIAN_INSECURE=1`, `0` or nothing failed every command. | clap takes only `true` and `false` for a switch. | One parser for every switch that has a variable (`cli/src/switch.rs`). clap's `FalseyValueParser` was turned down, since `flase` would turn `--insecure` on. | `every_flag_that_a_variable_may_set_takes_1_and_0_and_nothing`, which walks all commands |
| `--admin` at an interface's second address was refused on the server's own machine. | The caller then has the first address. | The port asks the system from where its own programs would come. Trying to bind the caller's address was turned down, since with `ip_nonlocal_bind` that admits anyone. | `a_program_that_dials_a_second_address_of_its_own_machine_is_known_by_the_first` |
| A proxied command said only "403 Forbidden". | The Rust SDK dropped the answer's body. | It adds the first line. | `a_command_that_is_turned_away_over_http_is_told_the_reason` |
| `bench --script` met the default caps through `actions.csv`. | Only avatars' keys were weighed. | Players' objects, properties and actions are too. | `the_caps_make_room_for_what_only_actions_can_ask` |

**Cost.** One unconnected socket for each connection to the admin port.
