# Leads from testing the clients

A model read the clients, the command line, `enrich`, copies and exports, and tried to break their promises. Most of this ran on 0.7.0, and the last third of the random histories on the first fixes.

## Found

Each account says whether it is still open.

| kind | bug |
| --- | --- |
| Wrong answer | [A withdrawal from a third store is lost](bugs/withdrawal_from_a_third_store_is_lost_unreported.md) |
| Wrong answer | [One torn line leaves quotes in a whole TSV](bugs/one_torn_line_leaves_quotes_in_a_whole_tsv.md) |
| Wrong answer | [`link/../store` is another folder](bugs/store_named_through_a_link_and_dots_is_another_folder.md) |
| Wrong answer | [`enrich` retries on inputs that `fn` has changed](bugs/enrich_retries_on_inputs_that_fn_has_changed.md) |
| Wrong answer | [A filter rounds its number for an exact column](bugs/filter_text_rounds_its_number_for_an_exact_column.md) |
| Wrong answer | [A Series of records is not checked](bugs/series_of_records_passes_by_the_checks_of_cells.md) |
| Stop | [`enrich` dies if `fn` holds the interpreter](bugs/enrich_dies_if_fn_holds_the_interpreter_past_the_timeout.md) |
| Stop | [Such a `fn` locks a folder](bugs/fn_that_holds_the_interpreter_locks_a_folder.md) |
| Stop | [`enrich` crashes on a `Path` in `sys.path`](bugs/enrich_crashes_on_a_path_object_in_the_module_path.md) |
| Refusal | [`remove --op-id` is not replayed once its branch is deleted](bugs/rerun_of_remove_fails_once_its_branch_is_deleted.md) |
| Refusal | [JSON numbers cannot join a narrow column](bugs/json_numbers_cannot_join_a_narrow_column.md) |

## What held

- 177 random tables, with nested types and reserved names, were copied, exported in four formats and imported back. Exports that refused a column or left a row out were not compared.
- 238 histories in which `fn` corrects, removes, reverts and merges during its own run, 65 of them on three nodes. Values, stale values and counts were right.
- 77 histories of 50 steps with three chained producers, branches, subsets, `gc` and a backup. `stale` agreed with a model.
- Seven rounds of import, `enrich`, copy, export and `sql` on three nodes, under 39 kills and pauses. The first three commands were also killed and rerun.
- Eight commands whose cluster fell silent ended with status 4. Nine ended with status 1, within 9 s of Ctrl-C.
- Of 1,082 tables from five CSV writers, 20 were refused. The others read back, but for the cases below.
- 173 settings of Accelerate on two ranks repeated no row, and left none out without `even` or `drop_last`.
- Ids of 1,024 bytes, types 24 deep, filters with a million values, `batch_bytes` with skewed sizes, and linked audio in loaders' workers.

## Seen, with no script

- Of three equal copies at once, two end with "there is already a pin". The pin is right.
- `SourceChanged` from a loader's worker has an empty `id` and `place`, since PyTorch makes it anew from its text.
- One lost linked clip ends `enrich` with `SourceChanged`, and sound samples stay missing.
- A TSV keeps the quotes around a cell that has only a bare CR as its reason for them. A first cell loses a leading U+FEFF on any line.
- In CSV, 19-digit integers become text with no note, as does a 16-digit one beside a fraction. `-0`, which Arrow writes, stops the import.
- Some exports do not import back: an empty one in three formats, one with a key whose whole name is over 200 bytes, and one with over 4,096 columns.
- A shuffled scan gave a batch of 198 MB, where a few compressible rows were large.
- Text of 300 comparisons joined by `or` can be counted, but is refused as a subset.
- With Accelerate's `split_batches` and no dispatching, `len(loader)` can be off by one. That may be Accelerate's own count.

## Not tried

- By reading, a client that is suspended for longer than its timeout fails the calls that were under way.
- By reading, one address with a bad certificate, or with another cluster behind it, gives `Unauthorized` though the other nodes are well.
- By reading, a scan that was begun before a fork may hang in the child. One try passed.
- Random histories over three stores, copies with limited tokens, TLS, Lightning, torchdata, and links to buckets.

## Tried later

| lead | result |
| --- | --- |
| A bare CR, and `-0` | [Fixed](bugs/cells_that_csv_writers_make_are_misread.md) |
| A bad certificate | [Fixed](bugs/one_bad_certificate_refuses_calls.md). Another cluster behind an address with no TLS was not tried. |
| Exports | [Fixed](bugs/empty_export_or_one_with_a_long_key_does_not_import.md), for a long key and for no rows. |
| U+FEFF | It repeats, and is meant: files that were joined each bring their mark. |
| Long integers; 300 comparisons | Both repeat, and were left. No digit is lost, and a list with `in` serves. |
| A shuffled scan; a scan across a fork; a suspended client | Not seen again, in one, five and three tries. |
