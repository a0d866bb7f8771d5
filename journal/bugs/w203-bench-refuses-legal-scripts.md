# W203. The bench can't play a legal script whose avatars pass a cap

**State:** fixed.

**How it showed.** With an avatar under 1 m or over 5 m, `bench --script` said that the world must be empty. With `--serve-arg=--no-caps`, its checker reported `exceeded`. Fast avatars were refused during the run, and busy ones were not read.

**Cause.** Avatars became players with tokens, so the caps bound them. The format of scripts has no caps. The checker always took the defaults, and set-up only counted its refusals.

**Fix.** The bench works out which caps a script's avatars would pass, and widens those (`proof/bots/src/caps.rs`). The checker's caps are parsed from the arguments that the servers get. Set-up names its first refusal. The files may also be in UTF-16, or have quoted fields.

**Options not taken.**

- `--no-caps` for every script. An ordinary script would no longer pay for the caps on speed and rate, and its figures would flatter.
- The same fitting for built-in workloads. It would hide the day on which the defaults no longer leave room for them.

**Tests.** `a_script_is_played_whatever_caps_its_avatars_pass` and `a_refusal_in_set_up_is_named_with_its_id_and_its_cap` in `crates/cli/tests/bench.rs`, those beside `caps_for`, and those of files in `proof/workloads/tests/folder.rs`.

**Left.** What only `actions.csv` can ask, such as a player's hundredth object or a flood of events, still meets the default caps.
