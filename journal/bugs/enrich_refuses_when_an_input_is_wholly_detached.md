# A run was refused when its input was detached everywhere

**Found by** a model that tested `enrich`.

**It showed** as `NotFound` for the column, where the samples should be `skipped`.

**Cause.** A key leaves the schema with its last value, and `columns` was checked against the schema.

**Fix.** A key that the producer's record lists as an input need not be in the schema. A misspelt one is still `NotFound`.

**Test.** `test_an_input_that_is_detached_everywhere_is_skipped_and_a_misspelt_one_refused` in `tests/enrich/test_enrich_goes_on.py`.
