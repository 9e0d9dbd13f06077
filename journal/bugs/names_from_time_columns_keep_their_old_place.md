# Times under names from `--time-columns` were corrected, and the row kept its old place

**Fixed since** by [corrections without guesses](../corrections-without-guesses.md). The key `import/time_columns` records the option. `tests/corpus/test_corpus_places.py` replaces those tests. What follows is of 0.6.0.

**Found by** a model that tested corrections. 0.5.0 keeps the old span too.

**How it showed.** Import with `--time-columns cue_in,cue_out --whole-recordings`, then correct both columns with `--replace` and no audio. The import succeeded, and an export played the old span. So it did after a correction that added an end or a start under a new name.

**Cause.** `without_stale_places` knew only the branch's columns with usual names. The store does not record which columns placed a row.

**Fix.** `corpus/places.py` takes the names from `--time-columns`. Without the option, a column counts if its old values agree with the rows' places, and no column of a usual name does. That only ever leads to a report. A time that is added must agree with the place.

**Weighed.** Recording the names in a column would change the rows of every such import, so that its rerun would conflict. Refusing every new number would stop ordinary corrections.

A row with no end cannot show which column would have it, so the branch's other rows are asked about each empty column that gets a number. If none has it filled, and the start has an unusual name, the number is reported. At first only rows with a place were asked, which refused a first `score` that others had.

**Open.** Beside a start of a usual name, where no row has an end yet, a first end is stored exactly as a first score is. The row still runs to the end of its recording, unless the option is repeated. So it does beside any start, if only cut clips have that column filled.

**Cost.** A correction of numbers on a branch with whole recordings reads the corrected rows. A first number in a row with no end can cost three scans of three columns, once for each such column. A number that happens to equal a place may be reported, and the report says what decides.

**Tests.** `test_new_times_under_chosen_names_do_not_keep_the_old_place` and those after it, two of which are expected failures, in `tests/corpus/test_corpus_corrections.py`.
