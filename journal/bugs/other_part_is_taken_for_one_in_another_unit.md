# Another part is taken for the same one in another unit

**Found by** a model that tested the clients and connectors.

**The promise.** A row takes the branch's id only if it is the same part of its recording. Any other is new, or stops an import with `--replace`.

**How it shows.** A table with `start_ms` and `end_ms` cuts a 16 kHz recording into windows of 16 s. A second, with the same columns, cuts it into windows of 1 s.
Under `--whole-recordings`, its rows take the ids of the first, though they do not even overlap them. They are reported, with the advice to use `--replace`. That overwrites the long windows and drops their keys, with status 0.
Without that option the import stops for nothing, and suggests removing the other row. Release 0.7.0 added the rows.

**The cause.** `Spellings.of` reads the numbers in an id in all three units, and calls any fit a `"part"`: 16,000 ms are read as 16,000 samples. `_compare` takes that as sure, though the rows have different `payload_start`s, and their columns state the unit.

**Fix.** Times that fit in some unit are no longer believed where the row says otherwise, by its `payload_start` or by the same column with a unit in its name. So it is for withdrawn rows.

**Test.** `tests/corpus/test_corpus_respelt_parts.py::test_a_row_that_states_its_unit_is_not_read_in_another`. [The script](scripts/other_part_is_taken_for_one_in_another_unit.py) first showed it.
