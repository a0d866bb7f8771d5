# W19. A world's config was silently read as another

State: fixed.

**How it showed.** `regions = [1, 2, 3]` made a land of one by two regions. `threshold = 0.0200000000000000001` became 0.02, although the threshold is said to be exact. Neither can be changed once the world exists.

**Cause.** The TOML library fills an array of two and ignores the rest. And a threshold that was refused as text was read again from its float, which is meant for spellings such as `2e-2`, and the float had lost the last digits.

**Fix.** Both are errors that name their line. The float is used only if it holds every digit that was written (`world/src/config.rs`).

**Tests.** `a_mistake_is_named_with_its_line` and `a_threshold_may_be_written_as_any_toml_number`, in that file. Both first cases were also given to `meridian up`, which named the line and made no folder. `2e-2` still started a world.

**Cost.** Such a config must be mended before it is used again. A world's data folder has the values that it was created with, and opens as before.
