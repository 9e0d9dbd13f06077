# A corrected start kept the old length in a whole recording

**Found by** a model that tested the importer.

**How it showed.** A new start with only `payload_start`, as the error advised, moved the exported end too.

**Cause.** The start was tied to `payload_start` alone. Beside an `onset`, the `offset` was also taken for the start.

**Fix.** Where the row has an end, a new start needs `payload_duration` too. The check gives columns the roles that an import does.

**Test.** `test_a_new_start_before_the_same_end_changes_the_length` in `tests/corpus/test_corpus_corrections.py`.
