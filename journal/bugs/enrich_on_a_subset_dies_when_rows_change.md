# A run on a subset died when its rows changed

**Found by** a model that tested `enrich`.

**It showed** as `InvalidInput`, "the addresses are not those of the branch's rows", once all that a subset kept of one import was corrected.

**Cause.** `rows_now` demanded a segment that the branch holds or has seen. A subset has not seen one of which it took a part.

**Fix.** It demands only that the address is that of a stored row, and answers with what the branch has under its id.

**Test.** `test_a_subsets_last_row_of_an_import_is_corrected_meanwhile` in `tests/enrich/test_enrich_goes_on.py`.
