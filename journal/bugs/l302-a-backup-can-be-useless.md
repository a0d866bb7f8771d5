# L302. A backup can be useless

**State:** fixed.

**Found by** the reports `operator` and `clients` of a model-run check of 0.3.0, on real processes.

**How it showed.** An earlier release's `export --server` replaced a good file with one that had no gold, locks or pins. And one avatar's saved values could pass 4,096 bytes, after which `import` refused every export.

**Cause.** A client skips the fields that it doesn't know, and a server gave a cut to anybody. The import checked an avatar's values together, and the region in two parts.

**Fix.** A client names the feature `WHOLE_CUTS`. Any other is closed, with the reason, at the first page that has something which 0.2.0 didn't know. An import trims such an avatar's unreserved values, names them, and loads all else.

**Turned down.** Letting 0.3.0's command read everything. It sends the very same Hello and requests as 0.2.0's and c9aa2778's, so a server can't tell them apart. A loud failure is better than a file without gold.

**Test.** `a_client_that_may_drop_a_part_of_a_cut_is_sent_away_and_told_why`, and `saved_values_that_an_earlier_release_let_outgrow_their_room_cost_only_the_one_that_is_named`.

**Cost.** 0.3.0's `export` and `import` work only in a world that has none of those things, though they would drop nothing.
