# A removed clip came back with an import of its folder

**Found by** a model that tested imports after removals. 0.5.0 has it too.

**How it showed.** A corpus was imported, and one clip removed. An import of its folder of clips, without `--replace`, added that clip again.

**Cause.** The importer gave the row its old id, and relied on the store to refuse it. The store refuses only an equal row, and this one had other columns.

**Fix.** Without `--replace`, the importer reports such a row and leaves it out.

**Test.** `test_a_removed_clip_stays_out_though_it_comes_with_other_columns`, in `tests/corpus/test_corpus_two_readings.py`.
