# Times under names from `--time-columns` are corrected, and the row keeps its old place (open)

**Found by** a model that tested corrections. 0.5.0 keeps the old span too.

**How it shows.** Import with `--time-columns cue_in,cue_out --whole-recordings`, then correct both columns with `--replace` and no audio. The import succeeds, and an export plays the old span.

**Cause.** `without_stale_places` knows times only by their usual names. It is not given `--time-columns`, and the store does not record which columns placed a row.

**Tried.** Nothing yet. Passing the option on would cover only the corrections that repeat it.

**Test.** `test_new_times_under_chosen_names_do_not_keep_the_old_place` in `tests/corpus/test_corpus_corrections.py`, a strict xfail.
