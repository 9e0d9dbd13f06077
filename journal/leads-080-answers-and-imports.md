# What testing undoing and imports showed

A model tried the changes of 0.8.0 on folders, with stores that 0.6.0 and 0.7.0 wrote.

## Found

- [A reverted merge ends a withdrawal that 0.6.0 noted](bugs/reverted_merge_ends_a_withdrawal_that_060_noted.md).
- [A withdrawn part of deep ALAC returns](bugs/withdrawn_part_of_deep_alac_returns.md).
- [The restore of a cut brings back redacted words](bugs/restore_of_a_cut_brings_back_redacted_words.md).
- [An import after a revert builds on the reverted cut](bugs/import_after_a_revert_builds_on_the_reverted_cut.md).
- [A JSON number is rounded to a narrow column](bugs/json_number_is_rounded_to_a_narrow_column.md).

## Held

- Reruns of both releases' imports were unchanged: 33 kinds of audio whole, and 176 parts. So were 0.7.0's NeMo imports and its 264 parts of whole recordings.
- Of 199 seeded histories that an earlier release began as this one does, 196 ended alike. One gave the first find, and two the known mark of an earlier revert.
- 16 reverts, merges and restores gave the same answers on the stores of three releases.
- 10 ways of reading a collected commit gave its values or `NotFound`. 11 interrupted writes stored their values or none.

## Leads

- A TSV with one cell of `""` and one with quoted words now needs `--quoting` or `--no-quoting`. 0.7.0 imported it. This repeats, and is meant: its quoting is unclear.
- After remove, revert and the revert of the import, a copy's receiver frees the id or not, depending on copies made in between. This was not run again.
- Where `--replace` gives no audio, a reverted row's times refused the line. A later try imported it.
- The witness took either answer where a withdrawal may be renewed, and now demands one. No test builds MP4 fragments by hand any more.
- Untried: clusters, buckets, replaced sources, subsets, and the cells of pandas and Polars.
